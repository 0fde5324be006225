package io.rangeview.query.write;

import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.plan.Plan;
import io.rangeview.query.restriction.KeyRestrictions;
import io.rangeview.query.restriction.KeyTerms;
import io.rangeview.query.term.Scope;
import io.rangeview.query.term.Term;
import io.rangeview.schema.Column;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.table.PartitionWrite;
import io.rangeview.table.RowOperation;
import io.rangeview.table.RowOperation.Assignment;
import io.rangeview.table.WriteTimestamp;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Turns bound values into one {@link PartitionWrite} for each partition. It validates all before it sends any. */
record WritePlan(
        Table table,
        OperationKind kind,
        List<CellUpdate> updates,
        KeyRestrictions restrictions,
        @Nullable Term timestamp,
        List<ColumnSpecification> variables)
        implements Plan {

    enum OperationKind {
        INSERT,
        /** Also the deletion of cells. */
        UPDATE,
        DELETE_ROWS,
        DELETE_RANGES
    }

    record CellUpdate(Column column, Term value, boolean isInViewKey) {}

    @Override
    public List<ColumnSpecification> getVariables() {
        return variables;
    }

    @Override
    public List<Integer> getPartitionKeyIndexes() {
        return restrictions.getPartitionKeyIndexes();
    }

    @Override
    public CompletableFuture<QueryResult> executeStatement(Execution execution) {
        return WriteDispatcher.sendWrites(execution.database(), createWrites(execution));
    }

    private List<PartitionWrite> createWrites(Execution execution) {
        List<List<byte[]>> partitionKeys = restrictions.evaluatePartitionKeys(execution.scope());
        List<List<RowOperation>> operationLists = kind == OperationKind.DELETE_RANGES
                ? createRangeDeletions(execution.scope(), partitionKeys)
                : Collections.nCopies(
                        partitionKeys.size(), createRowOperations(execution.scope(), partitionKeys.size()));
        WriteTimestamp writeTimestamp = evaluateTimestamp(execution);
        boolean isRefusable = partitionKeys.size() == 1;
        List<PartitionWrite> writes = new ArrayList<>(partitionKeys.size());
        long byteCount = 0;
        for (int index = 0; index < partitionKeys.size(); index++) {
            List<byte[]> key = partitionKeys.get(index);
            if (key.size() == 1 && key.getFirst().length == 0) {
                String name = table.partitionKey().getFirst().name();
                throw QueryException.createInvalid("the value of partition key " + name + " must not be empty");
            }
            List<RowOperation> operations = operationLists.get(index);
            if (!operations.isEmpty()) {
                writes.add(new PartitionWrite(
                        table.id(), execution.schemaVersion(), key, operations, writeTimestamp, isRefusable));
                byteCount += WriteSizes.getMaxEncodedBytes(writes.getLast());
                QueryLimits.checkLimit("the size of the write in bytes", byteCount, PartitionWrite.MAX_BYTES);
            }
        }
        return writes;
    }

    private List<RowOperation> createRowOperations(Scope scope, int partitionCount) {
        List<List<byte[]>> clusterings = restrictions.evaluateClusteringPrefixes(scope, partitionCount);
        List<Assignment> assignments = evaluateAssignments(scope);
        if (kind == OperationKind.UPDATE && assignments.isEmpty()) {
            return List.of();
        }
        List<RowOperation> operations = new ArrayList<>(clusterings.size());
        for (List<byte[]> clustering : clusterings) {
            operations.add(
                    kind == OperationKind.DELETE_ROWS
                            ? new RowOperation.DeleteRow(clustering)
                            : new RowOperation.Upsert(clustering, kind == OperationKind.INSERT, assignments));
        }
        return operations;
    }

    private List<List<RowOperation>> createRangeDeletions(Scope scope, List<List<byte[]>> partitionKeys) {
        List<List<RowOperation>> operationLists = new ArrayList<>(partitionKeys.size());
        for (List<KeyRange> ranges : restrictions.evaluateRowRanges(scope, partitionKeys)) {
            List<RowOperation> operations = new ArrayList<>(ranges.size());
            for (KeyRange range : ranges) {
                operations.add(new RowOperation.DeleteRange(range));
            }
            operationLists.add(operations);
        }
        return operationLists;
    }

    private List<Assignment> evaluateAssignments(Scope scope) {
        List<Assignment> assignments = new ArrayList<>(updates.size());
        for (CellUpdate update : updates) {
            byte[] value = update.value().evaluate(scope);
            if (value != null && update.isInViewKey()) {
                KeyTerms.checkLength(value, update.column());
            }
            if (!QueryOptions.isUnset(value)) {
                assignments.add(new Assignment(update.column().id(), value));
            }
        }
        return assignments;
    }

    private WriteTimestamp evaluateTimestamp(Execution execution) {
        byte[] value = timestamp == null ? QueryOptions.UNSET : timestamp.evaluate(execution.scope());
        if (QueryOptions.isUnset(value)) {
            long driverMicros = execution.options().timestampMicros();
            return driverMicros == QueryOptions.NO_TIMESTAMP
                    ? WriteTimestamp.NONE
                    : WriteTimestamp.ofDriver(driverMicros, execution.client().writerId());
        }
        if (value == null || Values.decodeInteger(value) == Long.MIN_VALUE) {
            throw QueryException.createInvalid("USING TIMESTAMP must not be null or " + Long.MIN_VALUE);
        }
        return WriteTimestamp.ofExplicit(Values.decodeInteger(value));
    }
}
