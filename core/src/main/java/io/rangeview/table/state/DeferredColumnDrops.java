package io.rangeview.table.state;

import io.rangeview.schema.Column;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.transaction.IntentTable;
import java.util.ArrayList;
import java.util.List;

/**
 * The dropped columns whose cells an archived range still stores and writes, because a transaction part that precedes the drop is unapplied.
 * A restore of a time before the drop can include that part, and needs its rows with those cells. No new request can name the columns.
 */
final class DeferredColumnDrops {
    private final List<Drop> drops = new ArrayList<>(0);

    /** The {@code columns} that the schema entry at {@code index} has removed from one table. */
    record Drop(int tableId, long index, List<Column> columns) {}

    boolean isEmpty() {
        return drops.isEmpty();
    }

    /** Adds the columns of {@code oldTable} that {@code newTable} lacks, if there are any. */
    void addDrop(Table oldTable, Table newTable, long index) {
        if (newTable.countDroppedColumns() > oldTable.countDroppedColumns()) {
            drops.add(new Drop(
                    oldTable.id(),
                    index,
                    oldTable.getColumns().stream()
                            .filter(column -> newTable.findColumn(column.id()) == null)
                            .toList()));
        }
    }

    /** Removes the drops that need not wait any longer, and returns the ids of their tables. */
    List<Integer> removeDueDrops(Schema schema, IntentTable intents) {
        List<Drop> dueDrops = drops.stream()
                .filter(drop -> !schema.isArchived() || !hasEarlierPart(drop, intents))
                .toList();
        drops.removeAll(dueDrops);
        return dueDrops.stream().map(Drop::tableId).toList();
    }

    /** Returns {@code schema} with the deferred columns. */
    RangeSchema extendSchema(RangeSchema schema) {
        RangeSchema extendedSchema = schema;
        for (Drop drop : drops) {
            extendedSchema = extendedSchema.withStoredColumns(drop.tableId(), drop.columns());
        }
        return extendedSchema;
    }

    List<Drop> listDrops() {
        return List.copyOf(drops);
    }

    void addDrops(List<Drop> storedDrops) {
        drops.addAll(storedDrops);
    }

    private static boolean hasEarlierPart(Drop drop, IntentTable intents) {
        return intents.getIntents().stream()
                .takeWhile(intent -> intent.index() < drop.index())
                .anyMatch(
                        intent -> intent.partId() != null && intent.partition().tableId() == drop.tableId());
    }
}
