package io.rangeview.query.write;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.term.Scope;
import io.rangeview.request.Condition;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Groups the operations of one execution of a batch by partition. */
final class BatchMutations {
    private record Partition(int tableId, List<byte[]> key, List<RowOperation> operations) {}

    private final Map<byte[], Partition> partitionsByPrefix = new TreeMap<>(Arrays::compareUnsigned);
    private final Map<Integer, Table> tablesById = new HashMap<>();
    private final List<Condition> conditions = new ArrayList<>();

    private final Map<byte[], Condition> conditionsByRow = new TreeMap<>(Arrays::compareUnsigned);

    private long byteCount;

    void addStatement(CompiledWrite write, Scope scope) {
        tablesById.put(write.table().id(), write.table());
        long timestampMicros = write.using().evaluateTimestampMicros(scope);
        for (CompiledWrite.Mutation mutation : write.evaluateMutations(scope)) {
            byteCount = WriteSizes.addMutation(byteCount, mutation);
            byte[] prefix = RowKeys.encodePartitionPrefix(write.table(), mutation.partitionKey());
            Partition partition = partitionsByPrefix.computeIfAbsent(
                    prefix, _ -> new Partition(write.table().id(), mutation.partitionKey(), new ArrayList<>()));
            for (RowOperation operation : mutation.operations()) {
                partition
                        .operations()
                        .add(
                                timestampMicros == QueryOptions.NO_TIMESTAMP
                                        ? operation
                                        : new RowOperation.Timestamped(timestampMicros, operation));
            }
            mutation.conditions().forEach(condition -> addCondition(write.table(), prefix, condition));
        }
    }

    Table getTable(int tableId) {
        return Objects.requireNonNull(tablesById.get(tableId));
    }

    List<Condition> getConditions() {
        return conditions;
    }

    /**
     * Omits the partitions without operations, unless {@code isConditional}. The first one logs the batch and recognizes its
     * resend, so the order does not depend on table ids, which {@code TRUNCATE} changes.
     */
    List<PartitionWrite> createWrites(long schemaVersion, WriteTimestamp timestamp, boolean isConditional) {
        List<Partition> partitions = partitionsByPrefix.values().stream()
                .filter(partition -> isConditional || !partition.operations().isEmpty())
                .sorted(Comparator.comparing(
                        partition -> getTable(partition.tableId()),
                        Comparator.comparing(Table::keyspace).thenComparing(Table::name)))
                .toList();
        return partitions.stream()
                .map(partition -> new PartitionWrite(
                        partition.tableId(),
                        schemaVersion,
                        partition.key(),
                        partition.operations(),
                        timestamp,
                        partitions.size() == 1))
                .toList();
    }

    private void addCondition(Table table, byte[] partitionPrefix, Condition condition) {
        Condition earlierCondition =
                conditionsByRow.put(RowKeys.encodeRowKey(table, partitionPrefix, condition.clustering()), condition);
        if (earlierCondition != null && !getForm(earlierCondition).equals(getForm(condition))) {
            throw createInvalid("a batch cannot have both " + getForm(earlierCondition) + " and " + getForm(condition)
                    + " on one row");
        }
        conditions.add(condition);
    }

    private static String getForm(Condition condition) {
        if (condition instanceof Condition.RowExists exists) {
            return exists.isExpected() ? "IF EXISTS" : "IF NOT EXISTS";
        }
        return "a comparison";
    }
}
