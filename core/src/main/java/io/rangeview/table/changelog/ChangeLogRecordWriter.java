package io.rangeview.table.changelog;

import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.ScratchBuffer;
import java.util.List;

/** Encodes a {@link ChangeLogRecord} entry by entry, while each is still in the processor's cache. Not thread-safe. */
public final class ChangeLogRecordWriter {
    /** The header is known last, so the entries start behind room for the longest. */
    private static final int MAX_HEADER_BYTES = 64;

    private static final int ESTIMATED_ENTRY_BYTES = 256;
    private static final int ESTIMATED_CHANGE_BYTES = 24;

    private final ByteWriter writer;
    private final ByteSlice slice = new ByteSlice();

    /** The results refer to {@code scratch} unless the record outgrows it. */
    public ChangeLogRecordWriter(ScratchBuffer scratch) {
        writer = scratch.createWriter();
        writer.ensureCapacity(MAX_HEADER_BYTES + ESTIMATED_ENTRY_BYTES);
        writer.truncate(MAX_HEADER_BYTES);
    }

    /** Returns the encoding of the entry's {@link EntryChanges#recentWrite}, if it has one. It is valid until the next call. */
    public ByteSlice addEntry(EntryChanges changes) {
        if (changes.rowChanges().size() > 1) {
            // Doubling the buffer would take twice the memory for an entry of megabytes.
            writer.ensureCapacity(estimateSize(changes.rowChanges()));
        }
        changes.writeTo(writer, slice);
        return slice;
    }

    /** Returns the encoding of {@code record}, whose entries are the added ones. */
    public ByteSlice finishRecord(ChangeLogRecord record) {
        record.writeTrailer(writer);
        int endOffset = writer.getLength();
        writer.truncate(0);
        // The room also covers the bytes that a variable-length integer overwrites behind its end.
        record.writeHeader(writer);
        int startOffset = MAX_HEADER_BYTES - writer.getLength();
        System.arraycopy(writer.getArray(), 0, writer.getArray(), startOffset, writer.getLength());
        return slice.setBytes(writer.getArray(), startOffset, endOffset - startOffset);
    }

    private static int estimateSize(List<RowChange> rowChanges) {
        int byteCount = ESTIMATED_ENTRY_BYTES;
        for (RowChange rowChange : rowChanges) {
            byteCount += ESTIMATED_CHANGE_BYTES + Long.BYTES + rowChange.rowKey().length;
            for (byte[] value : rowChange.oldKeyValues().values()) {
                byteCount += Long.BYTES + value.length;
            }
            for (SegmentChange change : rowChange.segmentChanges()) {
                byte[] removedKey = change.removedKey();
                byteCount += ESTIMATED_CHANGE_BYTES + (removedKey == null ? 0 : removedKey.length);
            }
        }
        return byteCount;
    }
}
