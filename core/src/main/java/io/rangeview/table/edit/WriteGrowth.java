package io.rangeview.table.edit;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.table.entry.BaseTable;
import org.jspecify.annotations.Nullable;

/**
 * What stored writes can add to a partition, whatever its rows hold when they run.
 *
 * @param rowBytes to one row
 * @param elementCount the elements and element tombstones of one row
 * @param tombstoneCount the range tombstones of the partition
 * @param tombstoneBytes the bounds of those
 * @param copiesList whether one of the writes copies list elements, which an earlier edit of the list can forbid
 */
public record WriteGrowth(
        long rowBytes, long elementCount, long tombstoneCount, long tombstoneBytes, boolean copiesList)
        implements Encodable {
    public static final WriteGrowth NONE = new WriteGrowth(0, 0, 0, 0, false);

    /** The reference of an element to its stamp, and the position of a list element. */
    private static final long ELEMENT_OVERHEAD_BYTES = 16;

    /** A range delete adds its tombstone, and may divide another. */
    private static final int TOMBSTONES_PER_DELETE = 2;

    /** @param encodedBytes the size of {@code write} */
    public static WriteGrowth fromWrite(BaseTable table, PartitionWrite write, int encodedBytes) {
        long elementCount = 0;
        long tombstoneCount = 0;
        long tombstoneBytes = 0;
        boolean copiesList = false;
        for (RowOperation operation : write.operations()) {
            RowOperation statement = MemoryCosts.unwrapOperation(operation);
            if (statement instanceof RowOperation.Upsert upsert) {
                boolean isCopy = upsert.readMicros() != RowOperation.NO_READ_TIME;
                for (RowOperation.Assignment assignment : upsert.assignments()) {
                    Column column = table.findColumn(assignment.columnId());
                    elementCount += MemoryCosts.countElements(column, assignment.value());
                    copiesList |= isCopy && isList(column);
                }
                for (ElementUpdate update : upsert.elementUpdates()) {
                    Column column = table.findColumn(update.columnId());
                    elementCount += update.kind() == ElementUpdate.Kind.SET
                            ? 1
                            : MemoryCosts.countElements(column, update.value());
                    copiesList |= isCopy && isList(column);
                }
            } else if (statement instanceof RowOperation.DeleteRange range) {
                tombstoneCount += TOMBSTONES_PER_DELETE;
                tombstoneBytes += TOMBSTONES_PER_DELETE
                        * ((long) range.keys().start().length + range.keys().end().length);
            }
        }
        return new WriteGrowth(
                encodedBytes + ELEMENT_OVERHEAD_BYTES * elementCount,
                elementCount,
                tombstoneCount,
                tombstoneBytes,
                copiesList);
    }

    private static boolean isList(@Nullable Column column) {
        return column != null
                && column.type() instanceof CollectionType type
                && type.kind() == CollectionType.Kind.LIST;
    }

    public WriteGrowth addGrowth(WriteGrowth other) {
        return new WriteGrowth(
                rowBytes + other.rowBytes,
                elementCount + other.elementCount,
                tombstoneCount + other.tombstoneCount,
                tombstoneBytes + other.tombstoneBytes,
                copiesList || other.copiesList);
    }

    /** Returns what the writes add to the partition's other rows: only range tombstones. */
    public WriteGrowth withoutRows() {
        return tombstoneCount == 0 ? NONE : new WriteGrowth(0, 0, tombstoneCount, tombstoneBytes, false);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(rowBytes).writeVarLong(elementCount);
        writer.writeVarLong(tombstoneCount).writeVarLong(tombstoneBytes).writeBoolean(copiesList);
    }

    public static WriteGrowth readFrom(ByteReader reader) {
        return new WriteGrowth(
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readBoolean());
    }
}
