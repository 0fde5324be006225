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
import org.jspecify.annotations.Nullable;

/** Groups the operations of one execution of a batch by partition. */
final class BatchMutations {
    private record Partition(
            int tableId, List<byte[]> key, List<RowOperation> operations, List<Condition> conditions) {}

    private final Map<byte[], Partition> partitionsByPrefix = new TreeMap<>(Arrays::compareUnsigned);
    private final Map<Integer, Table> tablesById = new HashMap<>();
    private final Map<byte[], Condition> conditionsByRow = new TreeMap<>(Arrays::compareUnsigned);

    private long byteCount;

    void addStatement(CompiledWrite write, Scope scope) {
        tablesById.put(write.table().id(), write.table());
        long timestampMicros = write.using().evaluateTimestampMicros(scope);
        for (CompiledWrite.Mutation mutation : write.evaluateMutations(scope)) {
            byteCount = WriteSizes.addMutation(byteCount, mutation);
            byte[] prefix = RowKeys.encodePartitionPrefix(write.table(), mutation.partitionKey());
            Partition partition = partitionsByPrefix.computeIfAbsent(
                    prefix,
                    _ -> new Partition(
                            write.table().id(), mutation.partitionKey(), new ArrayList<>(), new ArrayList<>(0)));
            for (RowOperation operation : mutation.operations()) {
                partition
                        .operations()
                        .add(
                                timestampMicros == QueryOptions.NO_TIMESTAMP
                                        ? operation
                                        : new RowOperation.Timestamped(timestampMicros, operation));
            }
            mutation.conditions().forEach(condition -> checkConditionForm(write.table(), prefix, condition));
            partition.conditions().addAll(mutation.conditions());
        }
    }

    Table getTable(int tableId) {
        return Objects.requireNonNull(tablesById.get(tableId));
    }

    /**
     * Omits the partitions without operations and conditions. The first one logs the batch and recognizes its
     * resend, so the order does not depend on table ids, which {@code TRUNCATE} changes.
     */
    List<PartitionWrite> createWrites(
            long schemaVersion, WriteTimestamp timestamp, @Nullable ConditionalWriter conditionalWriter) {
        List<Partition> partitions = partitionsByPrefix.values().stream()
                .filter(partition -> !partition.operations().isEmpty()
                        || !partition.conditions().isEmpty())
                .sorted(Comparator.comparing(
                        partition -> getTable(partition.tableId()),
                        Comparator.comparing(Table::keyspace).thenComparing(Table::name)))
                .toList();
        List<PartitionWrite> writes = new ArrayList<>(partitions.size());
        for (Partition partition : partitions) {
            if (getTable(partition.tableId()).isCounterTable()) {
                // The order of a batch's statements has no effect, so an increment adds to the count of an INSERT.
                partition.operations().sort(Comparator.comparing(CounterRules::isIncrement));
            }
            PartitionWrite write = new PartitionWrite(
                    partition.tableId(),
                    schemaVersion,
                    partition.key(),
                    partition.operations(),
                    timestamp,
                    partitions.size() == 1);
            writes.add(
                    conditionalWriter == null ? write : conditionalWriter.addConditions(write, partition.conditions()));
        }
        return writes;
    }

    private void checkConditionForm(Table table, byte[] partitionPrefix, Condition condition) {
        Condition earlierCondition =
                conditionsByRow.put(RowKeys.encodeRowKey(table, partitionPrefix, condition.clustering()), condition);
        if (earlierCondition != null && !getForm(earlierCondition).equals(getForm(condition))) {
            throw createInvalid("a batch cannot have both " + getForm(earlierCondition) + " and " + getForm(condition)
                    + " on one row");
        }
    }

    private static String getForm(Condition condition) {
        if (condition instanceof Condition.RowExists exists) {
            return exists.isExpected() ? "IF EXISTS" : "IF NOT EXISTS";
        }
        return "a comparison";
    }
}
