package io.rangeview.query.parse;

import io.rangeview.schema.CqlType;
import java.util.List;

/** A statement that changes the schema. {@code isConditional} means {@code IF EXISTS} or {@code IF NOT EXISTS}. */
public sealed interface SchemaStatement extends Statement {
    /** Returns the keyspace that the statement changes. */
    String keyspace();

    /** A statement about one table or view. */
    sealed interface TableStatement extends SchemaStatement {
        TableName table();

        @Override
        default String keyspace() {
            return table().keyspace();
        }
    }

    record ColumnDefinition(String name, CqlType type) {}

    record PrimaryKey(List<String> partitionKey, List<String> clusteringKey) {}

    record TableOptions(List<Ordering> clusteringOrder, List<Property> properties) {}

    record CreateKeyspace(String keyspace, boolean isConditional, List<Property> properties)
            implements SchemaStatement {}

    record DropKeyspace(String keyspace, boolean isConditional) implements SchemaStatement {}

    record CreateTable(
            TableName table,
            boolean isConditional,
            List<ColumnDefinition> columns,
            PrimaryKey primaryKey,
            TableOptions options)
            implements TableStatement {}

    /** @param columnNames empty for {@code *} */
    record CreateView(
            TableName table,
            boolean isConditional,
            TableName baseTable,
            List<String> columnNames,
            List<Relation> relations,
            PrimaryKey primaryKey,
            TableOptions options)
            implements TableStatement {}

    record AlterView(TableName table, boolean isConditional, List<Property> properties) implements TableStatement {}

    record DropTable(TableName table, boolean isConditional, boolean isView) implements TableStatement {}

    record Truncate(TableName table) implements TableStatement {}
}
