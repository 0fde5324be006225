package io.rangeview.query.write;

import io.rangeview.coordinator.Database;
import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.QueryResult;
import io.rangeview.request.Condition;
import io.rangeview.request.ConditionResult;
import io.rangeview.request.Conditions;
import io.rangeview.request.PartitionWrite;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends a write with conditions, and shapes its result as Cassandra does. The first column is {@code [applied]}. If it
 * is false and the conditions met stored values, the other columns hold them: every column for {@code IF EXISTS} and
 * {@code IF NOT EXISTS}, otherwise the compared columns, in a batch after the primary key.
 *
 * <p>A static column that is not compared counts as null unless a statement with a condition changes a static column, and a regular column unless a statement names a row.
 */
final class ConditionalWriter {
    private final List<ColumnSpecification> appliedColumn;
    private final List<ColumnSpecification> allColumns;
    private final List<Column> resultColumns;

    /** The result columns that can have a value, and the columns that show whether a row has content. */
    private final List<Column> readColumns;

    /** {@code writes} are on one table. */
    ConditionalWriter(List<CompiledWrite> writes, boolean isBatch) {
        Table table = writes.getFirst().table();
        List<ConditionClause> clauses = writes.stream()
                .map(CompiledWrite::condition)
                .filter(Objects::nonNull)
                .toList();
        Set<Column> columns = new LinkedHashSet<>(isBatch ? table.getPrimaryKey() : List.of());
        clauses.forEach(clause -> columns.addAll(clause.getColumns()));
        boolean testsExistence =
                clauses.stream().anyMatch(clause -> clause.comparisons().isEmpty());
        resultColumns = testsExistence ? table.getColumns() : List.copyOf(columns);

        if (writes.stream()
                .anyMatch(write -> write.condition() != null
                        && !write.staticUpdates().updates().isEmpty())) {
            columns.addAll(table.staticColumns());
        }
        columns.addAll(table.clusteringKey());
        columns.addAll(table.partitionKey());
        boolean namesRows = writes.stream()
                .anyMatch(write -> write.restrictions().getClusteringPrefixLength()
                                == table.clusteringKey().size()
                        || write.kind() == CompiledWrite.OperationKind.DELETE_RANGES);
        if (testsExistence && namesRows) {
            columns.addAll(table.regularColumns());
        }
        readColumns = List.copyOf(columns);

        appliedColumn =
                List.of(new ColumnSpecification(table.keyspace(), table.name(), "[applied]", ScalarType.BOOLEAN));
        allColumns = new ArrayList<>(appliedColumn);
        for (Column column : resultColumns) {
            allColumns.add(new ColumnSpecification(table.keyspace(), table.name(), column.name(), column.type()));
        }
    }

    CompletableFuture<QueryResult> sendWrite(Database database, PartitionWrite write, List<Condition> conditions) {
        List<Integer> columnIds = readColumns.stream().map(Column::id).toList();
        return database.writeIf(write.withConditions(new Conditions(conditions, columnIds)))
                .thenApply(this::createResult);
    }

    private QueryResult createResult(ConditionResult result) {
        byte[] isApplied = Values.encodeFields(List.of(Values.encodeBoolean(result.isApplied())));
        if (result.rows().isEmpty()
                || (!result.mayHaveUnreadRow() && !hasContent(result.rows().getFirst()))) {
            return new QueryResult.Rows(appliedColumn, 1, List.of(isApplied), null, List.of());
        }
        int[] readIndexes =
                resultColumns.stream().mapToInt(readColumns::indexOf).toArray();
        List<byte[]> chunks = new ArrayList<>();
        for (List<byte @Nullable []> row : result.rows()) {
            List<byte @Nullable []> values = new ArrayList<>(readIndexes.length);
            for (int index : readIndexes) {
                values.add(index < 0 ? null : row.get(index));
            }
            chunks.add(isApplied);
            chunks.add(Values.encodeFields(values));
        }
        return new QueryResult.Rows(allColumns, result.rows().size(), chunks, null, List.of());
    }

    /** Returns false for the row of a partition's static cells if none of those that were read has a value. */
    private boolean hasContent(List<byte @Nullable []> row) {
        boolean hasClustering = false;
        for (int index = 0; index < row.size(); index++) {
            Column column = readColumns.get(index);
            if (row.get(index) != null && column.kind() != ColumnKind.PARTITION_KEY) {
                return true;
            }
            hasClustering |= column.kind() == ColumnKind.CLUSTERING;
        }
        return !hasClustering;
    }
}
