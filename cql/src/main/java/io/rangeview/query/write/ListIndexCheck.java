package io.rangeview.query.write;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.codec.ByteReader;
import io.rangeview.coordinator.Database;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.api.QueryResult;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.table.read.ListUpdateResolver;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * Refuses a write to several partitions before any of it is sent if it names a list index that does not exist. A replica
 * can refuse only its own partition. The lists are read one after another.
 */
final class ListIndexCheck {
    /** The updates that one statement makes to one list, of which at least one names an index. */
    private record IndexUse(ReadRequest read, Column column, List<ElementUpdate> updates) {}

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
            checks = checks.thenCompose(_ -> readList(database, use.read(), use.column()))
                    .thenAccept(values -> checkIndexes(use, values));
        }
        return checks.thenCompose(_ -> sender.get());
    }

    /** Refuses a logged batch that names a list index, which another write could remove once the batch is committed. */
    static void refuseIndexes(List<PartitionWrite> writes, IntFunction<Table> tablesById) {
        List<IndexUse> uses = listUses(writes, tablesById);
        if (!uses.isEmpty()) {
            throw createInvalid("a logged batch of several partitions cannot change list "
                    + uses.getFirst().column().name()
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
                uses.add(new IndexUse(createRead(write, table, upsert.clustering(), column), column, updates));
                QueryLimits.checkLimit(
                        "the number of indexed lists in a write to several partitions",
                        uses.size(),
                        QueryLimits.MAX_CHECKED_LIST_COUNT);
            }
        }
    }

    private static ReadRequest createRead(PartitionWrite write, Table table, List<byte[]> clustering, Column column) {
        KeyRange keys = KeyRange.ofPrefix(RowKeys.encodeRowKey(table, write.partitionKey(), clustering));
        List<ReadRequest.Selector> selectors =
                List.of(new ReadRequest.Selector(column.id(), ReadRequest.Selector.Kind.VALUE, column.isStatic()));
        ReadRequest read = new ReadRequest(table.id(), write.schemaVersion(), keys, false, selectors, 1, false);
        return column.isStatic() ? read.withStaticOnlyRows() : read;
    }

    private static CompletableFuture<List<byte[]>> readList(Database database, ReadRequest read, Column column) {
        return database.read(read).thenCompose(result -> {
            KeyRange remainingKeys = result.remainingKeys();
            if (result.rowCount() == 0 && remainingKeys != null) {
                return readList(database, read.withKeys(remainingKeys), column);
            }
            ByteReader row = new ByteReader(result.rows());
            int length = result.rowCount() == 0 ? -1 : row.readInt();
            return CompletableFuture.completedFuture(
                    length < 0 ? List.of() : ((CollectionType) column.type()).decodeElements(row.readRaw(length)));
        });
    }

    private static void checkIndexes(IndexUse use, List<byte[]> storedValues) {
        ListUpdateResolver.resolveUpdates(use.column(), storedValues, use.updates(), error -> {
            throw createInvalid(error);
        });
    }
}
