package io.rangeview.query.parse;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The syntax tree of a statement. It is immutable and independent of the schema. */
public sealed interface Statement
        permits Statement.Select, Statement.Write, Statement.Use, SchemaStatement, RoleStatement {

    record Selector(Expression expression, @Nullable String alias) {}

    /** @param selectors empty for {@code *} */
    record Select(
            TableName table,
            List<Selector> selectors,
            List<Relation> relations,
            List<Ordering> orderings,
            @Nullable Expression limit)
            implements Statement {}

    record ColumnValue(String columnName, Expression value) {}

    /** {@code INSERT}, {@code UPDATE} or {@code DELETE}. */
    sealed interface Write extends Statement {
        TableName table();

        /** Returns the operand of {@code USING TIMESTAMP}. */
        @Nullable
        Expression timestamp();
    }

    record Insert(
            TableName table,
            List<ColumnValue> values,
            @Nullable Expression timestamp) implements Write {}

    record Update(
            TableName table, @Nullable Expression timestamp, List<ColumnValue> assignments, List<Relation> relations)
            implements Write {}

    /** @param columnNames empty to delete whole rows */
    record Delete(
            TableName table,
            List<String> columnNames,
            @Nullable Expression timestamp,
            List<Relation> relations) implements Write {}

    record Use(String keyspace) implements Statement {}
}
