package io.rangeview.storage.log;

/** The {@code length} bytes at {@code offset} of the segment {@code sequence}, record header included. */
record RecordLocation(long sequence, int offset, int length) {}
