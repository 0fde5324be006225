package io.rangeview.table.changelog;

import io.rangeview.codec.ByteWriter;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.WriteSet;

/** Encodes change log records in format 1, which the product only reads. */
public final class FormatOneChangeLog {
    private FormatOneChangeLog() {}

    /** Replaces every record of the range with its encoding in format 1. */
    public static void rewriteRecords(Store store, RangeKeyspace keyspace) {
        WriteSet writes = new WriteSet();
        try (StoreIterator records = new ChangeLog(store, keyspace).openIterator(0, false)) {
            while (records.next()) {
                writes.put(
                        Family.CHANGE_LOG, records.getKey(), encodeRecord(ChangeLogRecord.decode(records.getValue())));
            }
        }
        store.write(writes);
    }

    private static byte[] encodeRecord(ChangeLogRecord record) {
        ByteWriter writer = new ByteWriter();
        writer.writeVarLong(record.firstIndex())
                .writeLong(record.previousChain())
                .writeVarLong(record.lastTerm());
        writer.writeLong(record.leaderTimeMicros()).writeVarLong(record.byteOffset());
        return writer.writeList(record.entries(), FormatOneChangeLog::writeEntry)
                .toByteArray();
    }

    private static void writeEntry(EntryChanges changes, ByteWriter writer) {
        writer.writeLong(changes.chain()).writeBoolean(changes.outcome() != null);
        if (changes.outcome() != null) {
            changes.outcome().writeTo(writer);
        }
        writer.writeList(changes.rowChanges(), FormatOneChangeLog::writeRowChange);
    }

    private static void writeRowChange(RowChange change, ByteWriter writer) {
        writer.writeBytes(change.rowKey()).writeLong(change.digestDelta());
        writer.writeList(change.segmentChanges(), FormatOneChangeLog::writeSegmentChange);
    }

    private static void writeSegmentChange(SegmentChange change, ByteWriter writer) {
        writer.writeVarLong(change.viewId()).writeVarLong(change.viewRange());
        writer.writeLong(change.digestDelta()).writeNullableBytes(change.removedKey());
    }
}
