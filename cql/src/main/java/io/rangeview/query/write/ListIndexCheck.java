package io.rangeview.query.write;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.coordinator.Database;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.api.QueryResult;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.Table;
import io.rangeview.table.read.ListUpdateResolver;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * Refuses a write to several partitions before any of it is sent if it names a list index that does not exist. A replica
 * can refuse only its own partition. The lists are read one after another.
 */
final class ListIndexCheck {
    /** The updates that one statement makes to one list, of which at least one names an index. */
    private record IndexUse(StoredCell cell, List<ElementUpdate> updates) {}

    private ListIndexCheck() {}

    /** Calls {@code sender} once every list index in {@code writes} has been found to exist. */
    static CompletableFuture<QueryResult> checkAndSend(
            Database database,
            List<PartitionWrite> writes,
            IntFunction<Table> tablesById,
            Supplier<CompletableFuture<QueryResult>> sender) {
        List<IndexUse> uses = listUses(writes, tablesById);
        if (uses.isEmpty()) {
            return sender.get();
        }
        CompletableFuture<Void> checks = CompletableFuture.completedFuture(null);
        for (IndexUse use : uses) {
            checks = checks.thenCompose(_ -> use.cell().readValue(database))
                    .thenAccept(values -> checkIndexes(use, values));
        }
        return checks.thenCompose(_ -> sender.get());
    }

    /** Refuses a logged batch that names a list index, which another write could remove once the batch is committed. */
    static void refuseIndexes(List<PartitionWrite> writes, IntFunction<Table> tablesById) {
        List<IndexUse> uses = listUses(writes, tablesById);
        if (!uses.isEmpty()) {
            throw createInvalid("a logged batch of several partitions cannot change list "
                    + uses.getFirst().cell().column().name()
                    + " by index, because a concurrent write may remove that index; assign the whole list, or use an"
                    + " UNLOGGED batch or a batch of one partition");
        }
    }

    private static List<IndexUse> listUses(List<PartitionWrite> writes, IntFunction<Table> tablesById) {
        List<IndexUse> uses = new ArrayList<>();
        for (PartitionWrite write : writes) {
            for (RowOperation operation : write.operations()) {
                collectUses(operation, write, tablesById.apply(write.tableId()), uses);
            }
        }
        return uses;
    }

    private static void collectUses(RowOperation operation, PartitionWrite write, Table table, List<IndexUse> uses) {
        RowOperation plainOperation =
                operation instanceof RowOperation.Timestamped timestamped ? timestamped.operation() : operation;
        if (!(plainOperation instanceof RowOperation.Upsert upsert)
                || upsert.elementUpdates().isEmpty()) {
            return;
        }
        int[] indexedColumnIds = upsert.elementUpdates().stream()
                .filter(update -> update.key() != null)
                .mapToInt(ElementUpdate::columnId)
                .distinct()
                .toArray();
        for (int columnId : indexedColumnIds) {
            Column column = Objects.requireNonNull(table.findColumn(columnId));
            if (column.type() instanceof CollectionType type && type.kind() == CollectionType.Kind.LIST) {
                List<ElementUpdate> updates = upsert.elementUpdates().stream()
                        .filter(update -> update.columnId() == columnId)
                        .toList();
                uses.add(new IndexUse(
                        StoredCell.locateCell(
                                table, write.schemaVersion(), write.partitionKey(), upsert.clustering(), column),
                        updates));
                QueryLimits.checkLimit(
                        "the number of indexed lists in a write to several partitions",
                        uses.size(),
                        QueryLimits.MAX_CHECKED_LIST_COUNT);
            }
        }
    }

    private static void checkIndexes(IndexUse use, Optional<byte[]> storedList) {
        Column column = use.cell().column();
        List<byte[]> storedValues =
                storedList.map(((CollectionType) column.type())::decodeElements).orElse(List.of());
        ListUpdateResolver.resolveUpdates(column, storedValues, use.updates(), error -> {
            throw createInvalid(error);
        });
    }
}
