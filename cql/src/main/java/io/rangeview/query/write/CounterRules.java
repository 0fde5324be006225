package io.rangeview.query.write;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.query.api.BatchKind;
import io.rangeview.query.parse.Expression;
import io.rangeview.query.parse.WriteStatement;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.Column;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a statement may do to a counter table. These are Cassandra's rules, except that a {@code DELETE} may have a timestamp, and a type hint lets an {@code INSERT} set counters. */
final class CounterRules {
    private CounterRules() {}

    static void checkStatement(WriteStatement statement, Table table) {
        if (!table.isCounterTable()) {
            return;
        }
        if (statement.condition() != null) {
            throw createInvalid("a write to counter table " + statement.table() + " cannot have an IF condition");
        }
        if (!(statement instanceof WriteStatement.Delete) && !statement.using().equals(WriteStatement.Using.NONE)) {
            throw createInvalid(
                    "a write to counter table " + statement.table() + " cannot have USING TTL or TIMESTAMP");
        }
        if (statement instanceof WriteStatement.InsertJson
                || (statement instanceof WriteStatement.Insert insert && !hasOnlyHintedCounters(insert, table))) {
            throw createInvalid("cannot INSERT into counter table " + statement.table()
                    + "; use UPDATE, or to replace the counts, write each as (counter) VALUE");
        }
    }

    static void checkAssignment(CellUpdate update) {
        if (update.column().isCounter()
                && update.kind() != ElementUpdate.Kind.ADD
                && update.kind() != ElementUpdate.Kind.REMOVE) {
            throw createInvalid("UPDATE can change counter %1$s only by %1$s = %1$s + N or %1$s = %1$s - N"
                    .formatted(update.column().name()));
        }
    }

    static void checkBatch(BatchKind kind, UsingClause using, List<CompiledWrite> writes) {
        boolean isCounterBatch = kind == BatchKind.COUNTER
                || writes.stream().anyMatch(write -> write.table().isCounterTable());
        if (!isCounterBatch) {
            return;
        }
        if (kind == BatchKind.LOGGED) {
            throw createInvalid("a logged batch cannot write to a counter table; use BEGIN COUNTER BATCH");
        }
        if (using.timestamp() != null) {
            throw createInvalid("a batch on counter tables cannot have USING TIMESTAMP");
        }
        for (CompiledWrite write : writes) {
            if (!write.table().isCounterTable()) {
                throw createInvalid("a batch on counter tables cannot write to "
                        + write.table().getQualifiedName() + ", which has no counters");
            }
        }
    }

    static ElementUpdate createIncrement(Column column, byte @Nullable [] operand, boolean isSubtracted) {
        if (operand == null) {
            throw createInvalid("the increment of counter " + column.name() + " must not be null");
        }
        if (isSubtracted && Values.decodeInteger(operand) == Long.MIN_VALUE) {
            throw createInvalid("cannot subtract " + Long.MIN_VALUE + " from counter " + column.name()
                    + ", because its negation overflows");
        }
        byte[] increment = isSubtracted ? Values.encodeBigint(-Values.decodeInteger(operand)) : operand;
        return new ElementUpdate(column.id(), ElementUpdate.Kind.INCREMENT, null, increment);
    }

    /** Requires an operation on a counter table, which has no other element updates. */
    static boolean isIncrement(RowOperation operation) {
        return operation instanceof RowOperation.Upsert upsert
                && !upsert.elementUpdates().isEmpty();
    }

    private static boolean hasOnlyHintedCounters(WriteStatement.Insert insert, Table table) {
        List<Expression> values = IntStream.range(0, insert.values().size())
                .filter(index -> {
                    Column column = table.findColumn(insert.columnNames().get(index));
                    return column != null && column.isCounter();
                })
                .mapToObj(insert.values()::get)
                .toList();
        return !values.isEmpty() && values.stream().allMatch(Expression.TypeHint.class::isInstance);
    }
}
