package io.rangeview.table.changelog;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The keys and digest deltas of a change to one base record.
 *
 * @param rowHash the term of the new record in its table's digest, or {@link #UNKNOWN_HASH}
 * @param largeColumns includes each column whose large cell the change wrote or removed
 * @param oldKeyValues by column id, the old key values of each view whose change {@linkplain SegmentChange#hasDerivedKey needs them}
 */
public record RowChange(
        byte[] rowKey,
        long digestDelta,
        long rowHash,
        ColumnMask largeColumns,
        List<SegmentChange> segmentChanges,
        Map<Integer, byte[]> oldKeyValues)
        implements Encodable {
    /** Change log records before format 3 have no row hashes. */
    public static final long UNKNOWN_HASH = -1;

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeBytes(rowKey).writeLong(digestDelta).writeLong(rowHash).writeVarLong(largeColumns.bits());
        writer.writeVarLong(segmentChanges.size());
        boolean hasDerivedKey = false;
        for (int index = 0; index < segmentChanges.size(); index++) {
            SegmentChange change = segmentChanges.get(index);
            change.writeTo(writer);
            hasDerivedKey |= change.hasDerivedKey();
        }
        if (hasDerivedKey) {
            writer.writeVarLong(oldKeyValues.size());
            oldKeyValues.forEach(
                    (columnId, value) -> writer.writeVarLong(columnId).writeBytes(value));
        }
    }

    static RowChange readFrom(ByteReader reader, int formatVersion) {
        byte[] rowKey = reader.readBytes();
        long digestDelta = reader.readLong();
        long rowHash = formatVersion < 3 ? UNKNOWN_HASH : reader.readLong();
        ColumnMask largeColumns = formatVersion == 1 ? ColumnMask.ALL : new ColumnMask(reader.readVarLong());
        List<SegmentChange> changes = reader.readList(input -> SegmentChange.readFrom(input, formatVersion));
        return new RowChange(
                rowKey,
                digestDelta,
                rowHash,
                largeColumns,
                changes,
                hasDerivedKey(changes) ? readValues(reader) : Map.of());
    }

    private static Map<Integer, byte[]> readValues(ByteReader reader) {
        Map<Integer, byte[]> valuesByColumnId = new TreeMap<>();
        for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
            valuesByColumnId.put(reader.readVarInt(), reader.readBytes());
        }
        return valuesByColumnId;
    }

    private static boolean hasDerivedKey(List<SegmentChange> changes) {
        for (SegmentChange change : changes) {
            if (change.hasDerivedKey()) {
                return true;
            }
        }
        return false;
    }
}
