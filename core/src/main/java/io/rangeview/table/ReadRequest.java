package io.rangeview.table;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.schema.KeyRange;
import java.util.List;

/**
 * A scan of the rows of a base table or view, in key order.
 *
 * @param keys a non-empty range of the table's row keys; within one partition if {@code isReversed}
 * @param selectors the values to return for each row; empty to count rows
 * @param rowLimit the most rows to return; positive
 * @param isSerial whether a view read must see every acknowledged write; base reads always do
 * @param bucketCount 1, or the number of reads of a view's buckets that the coordinator merges. Each row then ends with
 *     its stored key, as one more value, and the result has that share of the usual byte limit
 */
public record ReadRequest(
        int tableId,
        long schemaVersion,
        KeyRange keys,
        boolean isReversed,
        List<Selector> selectors,
        int rowLimit,
        boolean isSerial,
        int bucketCount)
        implements Encodable {

    /** Creates a request whose result is not merged with others. */
    public ReadRequest(
            int tableId,
            long schemaVersion,
            KeyRange keys,
            boolean isReversed,
            List<Selector> selectors,
            int rowLimit,
            boolean isSerial) {
        this(tableId, schemaVersion, keys, isReversed, selectors, rowLimit, isSerial, 1);
    }

    /** One value of each result row: a column's value, or with {@code isWriteTime} a base cell's bigint timestamp. */
    public record Selector(int columnId, boolean isWriteTime) implements Encodable {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarLong(columnId).writeBoolean(isWriteTime);
        }

        static Selector readFrom(ByteReader reader) {
            return new Selector(reader.readVarInt(), reader.readBoolean());
        }
    }

    public ReadRequest withKeys(KeyRange newKeys) {
        return new ReadRequest(tableId, schemaVersion, newKeys, isReversed, selectors, rowLimit, isSerial, bucketCount);
    }

    /** Returns the read of {@code storedKeys} in one of {@code newBucketCount} buckets. */
    public ReadRequest createBucketRead(KeyRange storedKeys, int newRowLimit, int newBucketCount) {
        return new ReadRequest(
                tableId, schemaVersion, storedKeys, isReversed, selectors, newRowLimit, isSerial, newBucketCount);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(tableId).writeVarLong(schemaVersion);
        keys.writeTo(writer);
        writer.writeBoolean(isReversed).writeList(selectors, Selector::writeTo);
        writer.writeVarLong(rowLimit).writeBoolean(isSerial).writeVarLong(bucketCount);
    }

    public static ReadRequest readFrom(ByteReader reader) {
        return new ReadRequest(
                reader.readVarInt(),
                reader.readVarLong(),
                KeyRange.readFrom(reader),
                reader.readBoolean(),
                reader.readList(Selector::readFrom),
                reader.readVarInt(),
                reader.readBoolean(),
                reader.readVarInt());
    }
}
