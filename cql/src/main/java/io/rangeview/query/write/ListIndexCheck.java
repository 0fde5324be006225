package io.rangeview.query.write;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.codec.ByteReader;
import io.rangeview.coordinator.Database;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.api.QueryResult;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.table.ElementUpdate;
import io.rangeview.table.PartitionWrite;
import io.rangeview.table.ReadRequest;
import io.rangeview.table.RowOperation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * Refuses a write to several partitions before any of it is sent if it names a list index that does not exist. A replica
 * can refuse only its own partition, and no part of a logged batch. The lists are read one after another.
 */
final class ListIndexCheck {
    private record IndexUse(ReadRequest read, Column column, int index, int addedCount) {}

    private ListIndexCheck() {}

    /** Calls {@code sender} once every list index in {@code writes} has been found to exist. */
    static CompletableFuture<QueryResult> checkAndSend(
            Database database,
            List<PartitionWrite> writes,
            IntFunction<Table> tablesById,
            Supplier<CompletableFuture<QueryResult>> sender) {
        List<IndexUse> uses = new ArrayList<>();
        for (PartitionWrite write : writes) {
            for (RowOperation operation : write.operations()) {
                collectUses(operation, write, tablesById.apply(write.tableId()), uses);
            }
        }
        if (uses.isEmpty()) {
            return sender.get();
        }
        CompletableFuture<Void> checks = CompletableFuture.completedFuture(null);
        for (IndexUse use : uses) {
            checks = checks.thenCompose(_ -> readSize(database, use.read()))
                    .thenAccept(size -> checkIndex(use, size + use.addedCount()));
        }
        return checks.thenCompose(_ -> sender.get());
    }

    private static void collectUses(RowOperation operation, PartitionWrite write, Table table, List<IndexUse> uses) {
        RowOperation plainOperation =
                operation instanceof RowOperation.Timestamped timestamped ? timestamped.operation() : operation;
        if (!(plainOperation instanceof RowOperation.Upsert upsert)) {
            return;
        }
        // For each list, what the earlier updates of the statement have added to its size.
        Map<Integer, Integer> addedCounts = new HashMap<>();
        for (ElementUpdate update : upsert.elementUpdates()) {
            Column column = Objects.requireNonNull(table.findColumn(update.columnId()));
            if (!(column.type() instanceof CollectionType type) || type.kind() != CollectionType.Kind.LIST) {
                continue;
            }
            byte[] key = update.key();
            if (key != null) {
                ReadRequest read = createRead(write, table, upsert.clustering(), column);
                uses.add(new IndexUse(
                        read, column, (int) Values.decodeInteger(key), addedCounts.getOrDefault(column.id(), 0)));
                QueryLimits.checkLimit(
                        "the number of list indexes in a write to several partitions",
                        uses.size(),
                        QueryLimits.MAX_CHECKED_INDEX_COUNT);
            }
            addedCounts.merge(column.id(), getAddedCount(update), Integer::sum);
        }
    }

    /** Counts nothing for a removal by value, so an index after one is checked only by the replica. */
    private static int getAddedCount(ElementUpdate update) {
        byte[] value = update.value();
        if (value == null) {
            return -1;
        }
        return update.kind() == ElementUpdate.Kind.ADD || update.kind() == ElementUpdate.Kind.PREPEND
                ? new ByteReader(value).readInt()
                : 0;
    }

    private static ReadRequest createRead(PartitionWrite write, Table table, List<byte[]> clustering, Column column) {
        KeyRange keys = KeyRange.ofPrefix(RowKeys.encodeRowKey(table, write.partitionKey(), clustering));
        List<ReadRequest.Selector> selectors =
                List.of(new ReadRequest.Selector(column.id(), ReadRequest.Selector.Kind.VALUE, column.isStatic()));
        ReadRequest read = new ReadRequest(table.id(), write.schemaVersion(), keys, false, selectors, 1, false);
        return column.isStatic() ? read.withStaticOnlyRows() : read;
    }

    private static CompletableFuture<Integer> readSize(Database database, ReadRequest read) {
        return database.read(read).thenCompose(result -> {
            KeyRange remainingKeys = result.remainingKeys();
            if (result.rowCount() == 0 && remainingKeys != null) {
                return readSize(database, read.withKeys(remainingKeys));
            }
            ByteReader row = new ByteReader(result.rows());
            return CompletableFuture.completedFuture(result.rowCount() == 0 || row.readInt() < 0 ? 0 : row.readInt());
        });
    }

    private static void checkIndex(IndexUse use, int size) {
        if (use.index() < 0 || use.index() >= size) {
            throw createInvalid(ElementUpdate.describeIndexError(use.column().name(), use.index(), size));
        }
    }
}
