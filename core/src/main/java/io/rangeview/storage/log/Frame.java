package io.rangeview.storage.log;

import io.rangeview.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;

/** The records and callbacks of one group commit. Its position in the log is fixed before it is filled. */
final class Frame {
    record Waiter(Executor executor, Runnable callback) {}

    private final long sequence;
    private final int offset;
    private final ByteWriter buffer;
    private final List<Waiter> waiters = new ArrayList<>();
    private int entryCount;

    /** Takes over {@code buffer} and discards its content. */
    Frame(long sequence, int offset, ByteWriter buffer) {
        this.sequence = sequence;
        this.offset = offset;
        this.buffer = buffer;
        buffer.truncate(0);
        buffer.writeRaw(new byte[SegmentFormat.FRAME_HEADER_BYTES]);
    }

    RecordLocation addRecord(LogRecord record) {
        int start = buffer.getLength();
        SegmentFormat.writeRecord(record, buffer);
        if (record instanceof LogRecord.Append append) {
            entryCount += append.entries().size();
        }
        return new RecordLocation(sequence, Math.addExact(offset, start), buffer.getLength() - start);
    }

    boolean contains(RecordLocation location) {
        return location.sequence() == sequence && location.offset() >= offset && location.offset() < getEndOffset();
    }

    byte[] copyRecord(RecordLocation location) {
        int start = location.offset() - offset;
        return Arrays.copyOfRange(buffer.getArray(), start, start + location.length());
    }

    int getPayloadBytes() {
        return buffer.getLength() - SegmentFormat.FRAME_HEADER_BYTES;
    }

    /** Returns the offset of the next frame. A frame without records is not written. */
    int getEndOffset() {
        return getPayloadBytes() == 0 ? offset : offset + buffer.getLength();
    }

    boolean isFirstInSegment() {
        return offset == SegmentFormat.SEGMENT_HEADER_BYTES;
    }

    long getSequence() {
        return sequence;
    }

    int getOffset() {
        return offset;
    }

    ByteWriter getBuffer() {
        return buffer;
    }

    List<Waiter> getWaiters() {
        return waiters;
    }

    int getEntryCount() {
        return entryCount;
    }
}
