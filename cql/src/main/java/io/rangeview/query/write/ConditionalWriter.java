package io.rangeview.query.write;

import io.rangeview.coordinator.Database;
import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.QueryResult;
import io.rangeview.schema.Column;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.table.Condition;
import io.rangeview.table.ConditionResult;
import io.rangeview.table.Conditions;
import io.rangeview.table.PartitionWrite;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends a write with conditions, and shapes its result as Cassandra does. The first column is {@code [applied]}. If it
 * is false and the conditions met stored values, the other columns hold them: every column for {@code IF EXISTS} and
 * {@code IF NOT EXISTS}, otherwise the compared columns, in a batch after the primary key.
 */
final class ConditionalWriter {
    private final List<Integer> resultColumnIds = new ArrayList<>();
    private final List<ColumnSpecification> appliedColumn;
    private final List<ColumnSpecification> allColumns;

    /** {@code writes} are on one table. */
    ConditionalWriter(List<CompiledWrite> writes, boolean isBatch) {
        Table table = writes.getFirst().table();
        appliedColumn =
                List.of(new ColumnSpecification(table.keyspace(), table.name(), "[applied]", ScalarType.BOOLEAN));
        allColumns = new ArrayList<>(appliedColumn);
        for (Column column : listResultColumns(table, writes, isBatch)) {
            resultColumnIds.add(column.id());
            allColumns.add(new ColumnSpecification(table.keyspace(), table.name(), column.name(), column.type()));
        }
    }

    CompletableFuture<QueryResult> sendWrite(Database database, PartitionWrite write, List<Condition> conditions) {
        return database.writeIf(write.withConditions(new Conditions(conditions, resultColumnIds)))
                .thenApply(this::createResult);
    }

    private QueryResult createResult(ConditionResult result) {
        byte[] isApplied = Values.encodeFields(List.of(Values.encodeBoolean(result.isApplied())));
        if (result.rows().isEmpty()) {
            return new QueryResult.Rows(appliedColumn, 1, List.of(isApplied), null, List.of());
        }
        List<byte[]> chunks = new ArrayList<>();
        for (List<byte @Nullable []> row : result.rows()) {
            chunks.add(isApplied);
            chunks.add(Values.encodeFields(row));
        }
        return new QueryResult.Rows(allColumns, result.rows().size(), chunks, null, List.of());
    }

    private static Collection<Column> listResultColumns(Table table, List<CompiledWrite> writes, boolean isBatch) {
        Set<Column> columns = new LinkedHashSet<>(isBatch ? table.getPrimaryKey() : List.of());
        for (CompiledWrite write : writes) {
            ConditionClause condition = write.condition();
            if (condition == null) {
                continue;
            }
            if (condition.comparisons().isEmpty()) {
                return table.getColumns();
            }
            columns.addAll(condition.getColumns());
        }
        return columns;
    }
}
