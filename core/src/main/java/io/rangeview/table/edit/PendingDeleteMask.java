package io.rangeview.table.edit;

import io.rangeview.request.ElementUpdate;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.ElementStamps;
import io.rangeview.table.row.RowMutation;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Applies the unfinished range deletes of one table to the rows that are read, so that a delete takes effect with its first
 * entry. No accepted write changes the result, because one that a later step would remove is refused.
 */
public final class PendingDeleteMask {
    /** Nothing has expired at this time. The reader hides expired values, at its own time. */
    private static final long NO_EXPIRY_MICROS = 0;

    private final RowBuffer buffer;
    private final BaseTable table;
    private final Collection<PendingDelete> deletes;
    private @Nullable RemainderIndex index;

    public PendingDeleteMask(RowBuffer buffer, BaseTable table, Collection<PendingDelete> deletes) {
        this.buffer = buffer;
        this.table = table;
        this.deletes = deletes;
    }

    /** Returns the mask of the entry that is being applied. One of format 3 sees the stored rows. */
    public static PendingDeleteMask createForEntry(
            Collection<PendingDelete> deletes, RowBuffer buffer, BaseTable table) {
        boolean isMasked = buffer.getBudget().getEntryFormat().isAtLeast(EntryFormat.FORMAT_4);
        return new PendingDeleteMask(buffer, table, isMasked ? deletes : List.of());
    }

    /** @throws RequestException if {@code write} names a list index in a row from which a later step removes values */
    public void checkListIndexes(PartitionWrite write, byte[] partitionPrefix) {
        if (deletes.isEmpty()) {
            return;
        }
        for (RowOperation operation : write.operations()) {
            if (MemoryCosts.unwrapOperation(operation) instanceof RowOperation.Upsert upsert
                    && upsert.elementUpdates().stream().anyMatch(update -> namesListIndex(table, update))) {
                byte[] key = RowKeys.encodeRowKey(table.getTable(), partitionPrefix, upsert.clustering());
                if (findMutation(key, buffer.getRecord(key)) != null) {
                    throw table.createRefusal(
                            RequestException.Kind.OVERLOADED,
                            "it changes a list by index in a row that an earlier delete has not reached yet. Retry the write");
                }
            }
        }
    }

    public static boolean namesListIndex(BaseTable table, PartitionWrite write) {
        return write.operations().stream()
                .anyMatch(operation -> MemoryCosts.unwrapOperation(operation) instanceof RowOperation.Upsert upsert
                        && upsert.elementUpdates().stream().anyMatch(update -> namesListIndex(table, update)));
    }

    public static boolean namesListIndex(BaseTable table, ElementUpdate update) {
        Column column = table.findColumn(update.columnId());
        return update.kind() == ElementUpdate.Kind.SET
                && column != null
                && column.type() instanceof CollectionType type
                && type.kind() == CollectionType.Kind.LIST;
    }

    /** Returns what later steps will do to the live values of {@code record}, or null if they leave it alone. */
    @Nullable
    RowMutation findMutation(byte[] key, byte @Nullable [] record) {
        List<WriteOrder> orders = record == null ? List.of() : listOrders(key);
        if (orders.isEmpty()) {
            return null;
        }
        BaseRow oldRow = BaseRow.decode(record);
        if (orders.stream().anyMatch(order -> removesAllValues(order, oldRow))) {
            return RowMutation.createDelete(key, List.of());
        }
        RowEditor editor = new RowEditor(buffer, table, key, WriteTimestamp.NONE, NO_EXPIRY_MICROS);
        orders.forEach(editor::applyDeleteStep);
        BaseRow newRow = editor.buildRow();
        byte[] newRecord = newRow.encode();
        return Arrays.equals(record, newRecord)
                ? null
                : RowMutation.createUpdate(key, newRecord, oldRow.cells(), newRow.cells(), editor);
    }

    /** Returns whether one delete removes all values of {@code row}, and took effect before the first of them expired. */
    public boolean removesRowBeforeExpiry(byte[] key, BaseRow row) {
        return listOrders(key).stream()
                .anyMatch(
                        order -> TimeUnit.MICROSECONDS.toSeconds(order.leaderTimeMicros()) < row.getFirstExpirySeconds()
                                && removesAllValues(order, row));
    }

    /** Returns the first unfinished delete that has yet to reach the row at {@code key}, or null. */
    public @Nullable PendingDelete findDelete(byte[] key) {
        return listOrders(key).isEmpty()
                ? null
                : deletes.stream()
                        .filter(delete -> delete.remainders().stream()
                                .anyMatch(remainder -> remainder.keys().contains(key)))
                        .findFirst()
                        .orElse(null);
    }

    /**
     * Returns the built row at {@code key} without what was dropped or has expired by {@code timeMicros}, and with {@code appliesDeletes} without
     * what later steps remove. The caller charges what it keeps of it.
     */
    public RowEditor buildRemainingRow(byte[] key, long timeMicros, boolean appliesDeletes) {
        RowEditor editor = new RowEditor(buffer, table, key, WriteTimestamp.NONE, timeMicros);
        if (appliesDeletes) {
            listOrders(key).forEach(editor::applyDeleteStep);
        }
        buffer.getBudget().releaseBytes(editor.finishCharges());
        return editor;
    }

    /** Returns whether {@code write} concerns a row that a later step has yet to reach. */
    public boolean overlapsWrite(PartitionWrite write, byte[] partitionPrefix) {
        if (deletes.isEmpty()) {
            return false;
        }
        return write.operations().stream().anyMatch(operation -> overlapsOperation(operation, partitionPrefix));
    }

    private boolean overlapsOperation(RowOperation operation, byte[] partitionPrefix) {
        return switch (operation) {
            case RowOperation.Upsert upsert -> overlapsRow(partitionPrefix, upsert.clustering());
            case RowOperation.DeleteRow(List<byte[]> clustering) ->
                table.isStaticClustering(clustering)
                        ? overlapsKeys(KeyRange.ofPrefix(partitionPrefix))
                        : overlapsRow(partitionPrefix, clustering);
            case RowOperation.DeleteRange(KeyRange keys) -> overlapsKeys(keys);
            case RowOperation.Timestamped timestamped -> overlapsOperation(timestamped.operation(), partitionPrefix);
        };
    }

    private boolean overlapsRow(byte[] partitionPrefix, List<byte[]> clustering) {
        return !listOrders(RowKeys.encodeRowKey(table.getTable(), partitionPrefix, clustering))
                .isEmpty();
    }

    private boolean overlapsKeys(KeyRange keys) {
        return deletes.stream()
                .flatMap(delete -> delete.remainders().stream())
                .anyMatch(remainder -> !remainder.keys().intersect(keys).isEmpty());
    }

    List<WriteOrder> listOrders(byte[] key) {
        if (deletes.isEmpty()) {
            return List.of();
        }
        if (index == null) {
            index = new RemainderIndex(deletes);
        }
        return index.listOrders(key);
    }

    /** Decides the common case from the record alone, without loading a collection. */
    private static boolean removesAllValues(WriteOrder order, BaseRow row) {
        for (Cell cell : row.cells()) {
            if (cell.isValue() && !removesValue(order, cell)) {
                return false;
            }
        }
        return order.overrides(row.liveness());
    }

    private static boolean removesValue(WriteOrder order, Cell cell) {
        return cell.elementStamps() == null
                ? order.overrides(cell.stamp())
                : ElementStamps.decode(cell.elementStamps()).valueStamps().stream()
                        .allMatch(order::overrides);
    }
}
