package io.rangeview.storage.blob;

import io.rangeview.storage.CorruptionException;
import java.nio.file.Path;

/** A complete, immutable file of {@link BlobRecord}s. Thread-safe. */
record BlobFile(int number, Path path, long byteCount, NativeFile content) {
    /** Reads a record into {@code buffer}, or into a new array if that is too short. */
    BlobRecord readRecord(int offset, int length, byte[] buffer) {
        BlobRecord record = new BlobRecord(buffer.length >= length ? buffer : new byte[length]);
        if (!content.readFully(offset, record.bytes(), length) || !record.isIntact(length)) {
            throw createCorruption(offset);
        }
        return record;
    }

    /** Returns the location of the record that starts at {@code offset}. */
    BlobReference locateRecord(int offset) {
        BlobRecord header = new BlobRecord(new byte[BlobRecord.HEADER_BYTES]);
        if (!content.readFully(offset, header.bytes(), BlobRecord.HEADER_BYTES)
                || offset + header.getLength() > byteCount) {
            throw createCorruption(offset);
        }
        return new BlobReference(number, offset, (int) header.getLength());
    }

    private CorruptionException createCorruption(int offset) {
        return new CorruptionException("the record at offset " + offset + " of " + path + " is damaged");
    }
}
