package io.rangeview.query.write;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.query.plan.Plan;
import io.rangeview.query.restriction.KeyRestrictions;
import io.rangeview.query.term.Scope;
import io.rangeview.query.term.Term;
import io.rangeview.request.Condition;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An {@code INSERT}, {@code UPDATE}, {@code DELETE} or {@code MERGE} that yields row operations once values are bound.
 *
 * @param json null unless the statement is {@code INSERT JSON}
 * @param copy null unless the statement is {@code MERGE}
 */
record CompiledWrite(
        Table table,
        OperationKind kind,
        CellUpdates staticUpdates,
        CellUpdates rowUpdates,
        KeyRestrictions restrictions,
        @Nullable ConditionClause condition,
        UsingClause using,
        @Nullable JsonRow json,
        @Nullable Term copy) {

    enum OperationKind {
        INSERT,
        /** Also the deletion of cells. */
        UPDATE,
        /** Without clustering values, the deletion of partitions. */
        DELETE_ROWS,
        DELETE_RANGES
    }

    /**
     * What one execution does to one partition.
     *
     * @param operations may be empty
     */
    record Mutation(List<byte[]> partitionKey, List<RowOperation> operations, List<Condition> conditions) {}

    /** Returns whether the statement increments counters. Increments commute, so they have no timestamp and apply in log order. */
    boolean hasIncrements() {
        return rowUpdates.hasIncrements() || staticUpdates.hasIncrements();
    }

    /** Returns whether each column of the partition key equals a bind marker, so that no function generates it. */
    boolean hasBoundPartitionKey() {
        return json == null && !restrictions.getPartitionKeyIndexes().isEmpty();
    }

    List<Mutation> evaluateMutations(Scope boundScope) {
        Scope scope = json == null ? boundScope : json.decodeRow(boundScope);
        List<List<byte[]>> partitionKeys = restrictions.evaluatePartitionKeys(scope);
        for (int index = 0; index < partitionKeys.size(); index++) {
            checkPartitionKey(partitionKeys.get(index));
        }
        if (kind == OperationKind.DELETE_RANGES) {
            return createRangeDeletions(scope, partitionKeys);
        }
        List<List<byte[]>> clusterings = restrictions.evaluateClusteringPrefixes(scope, partitionKeys.size());
        List<RowOperation> operations = copy == null
                ? createRowOperations(scope, clusterings)
                : CopyDecoder.decodeOperations(
                        table, clusterings.getFirst(), copy.evaluateRequired(scope, "the operand of MERGE"));
        List<Condition> conditions =
                condition == null ? List.of() : condition.evaluateConditions(scope, clusterings.getFirst());
        List<Mutation> mutations = new ArrayList<>(partitionKeys.size());
        for (int index = 0; index < partitionKeys.size(); index++) {
            mutations.add(new Mutation(partitionKeys.get(index), operations, conditions));
        }
        return mutations;
    }

    List<List<byte[]>> evaluatePartitionKeys(Scope boundScope) {
        return restrictions.evaluatePartitionKeys(json == null ? boundScope : json.decodeRow(boundScope));
    }

    private void checkPartitionKey(List<byte[]> key) {
        if (key.size() == 1 && key.getFirst().length == 0) {
            throw createInvalid("the value of partition key "
                    + table.partitionKey().getFirst().name() + " must not be empty");
        }
    }

    private List<RowOperation> createRowOperations(Scope scope, List<List<byte[]>> clusterings) {
        List<RowOperation> operations = new ArrayList<>(clusterings.size());
        if (kind == OperationKind.DELETE_ROWS) {
            clusterings.forEach(clustering -> operations.add(new RowOperation.DeleteRow(clustering)));
            return operations;
        }
        int ttlSeconds = using.evaluateTtlSeconds(scope, table);
        long readMicros = using.evaluateReadMicros(scope);
        if (!staticUpdates.updates().isEmpty()) {
            // As in Cassandra, a static counter is incremented for each row that the statement names.
            int upsertCount = staticUpdates.hasIncrements() ? clusterings.size() : Math.min(1, clusterings.size());
            staticUpdates.appendUpserts(
                    scope, Collections.nCopies(upsertCount, List.of()), false, ttlSeconds, readMicros, operations);
            if (restrictions.getClusteringPrefixLength() == 0) {
                return operations;
            }
        }
        boolean hasMarker = kind == OperationKind.INSERT && !table.isCounterTable();
        rowUpdates.appendUpserts(scope, clusterings, hasMarker, ttlSeconds, readMicros, operations);
        return operations;
    }

    private List<Mutation> createRangeDeletions(Scope scope, List<List<byte[]>> partitionKeys) {
        List<Mutation> mutations = new ArrayList<>(partitionKeys.size());
        for (List<KeyRange> ranges : restrictions.evaluateRowRanges(scope, partitionKeys)) {
            List<RowOperation> operations = ranges.stream()
                    .<RowOperation>map(RowOperation.DeleteRange::new)
                    .toList();
            mutations.add(new Mutation(partitionKeys.get(mutations.size()), operations, List.of()));
        }
        return mutations;
    }

    /** Implements {@link Plan#countColumns}. */
    int countColumns() {
        return condition == null && json == null ? 0 : table.getColumns().size();
    }
}
