package io.rangeview.query.parse;

import java.util.List;
import org.jspecify.annotations.Nullable;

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

    /** A statement about one user type. */
    sealed interface TypeStatement extends SchemaStatement {
        TableName type();

        @Override
        default String keyspace() {
            return type().keyspace();
        }
    }

    /** A column, or a field of a user type, which is never static. */
    record ColumnDefinition(String name, TypeName type, boolean isStatic) {}

    record Renaming(String oldName, String newName) {}

    /** The change that an {@code ALTER TABLE} or {@code ALTER TYPE} makes. A type has only additions and renamings. */
    sealed interface Alteration {
        record Add(List<ColumnDefinition> columns, boolean isConditional) implements Alteration {}

        record Drop(List<String> columnNames, boolean isConditional) implements Alteration {}

        record Rename(List<Renaming> renamings, boolean isConditional) implements Alteration {}

        record SetOptions(List<Property> properties) implements Alteration {}
    }

    record PrimaryKey(List<String> partitionKey, List<String> clusteringKey) {}

    record TableOptions(List<Ordering> clusteringOrder, List<Property> properties) {}

    record CreateKeyspace(String keyspace, boolean isConditional, List<Property> properties)
            implements SchemaStatement {}

    record AlterKeyspace(String keyspace, boolean isConditional, List<Property> properties)
            implements SchemaStatement {}

    record DropKeyspace(String keyspace, boolean isConditional) implements SchemaStatement {}

    record CreateTable(
            TableName table,
            boolean isConditional,
            List<ColumnDefinition> columns,
            PrimaryKey primaryKey,
            TableOptions options)
            implements TableStatement {}

    /**
     * @param columnNames with {@code aggregates}, empty for {@code *}
     * @param aggregates the selectors that are function calls
     */
    record CreateView(
            TableName table,
            boolean isConditional,
            TableName baseTable,
            List<String> columnNames,
            List<Statement.Selector> aggregates,
            List<Relation> relations,
            List<String> groupBy,
            PrimaryKey primaryKey,
            TableOptions options)
            implements TableStatement {}

    record AlterTable(TableName table, boolean isConditional, Alteration alteration) implements TableStatement {}

    record AlterView(TableName table, boolean isConditional, List<Property> properties) implements TableStatement {}

    /** With {@code isSwap}, the view that has {@code newName} takes the name {@code table}. */
    record RenameView(TableName table, boolean isConditional, TableName newName, boolean isSwap)
            implements TableStatement {}

    record DropTable(TableName table, boolean isConditional, boolean isView) implements TableStatement {}

    record Truncate(TableName table) implements TableStatement {}

    /**
     * @param name null if the statement gives none
     * @param part the function around the column, such as {@code keys}, or null
     * @param className the text of the {@code USING} clause, or null
     */
    record CreateIndex(
            TableName table,
            boolean isConditional,
            @Nullable String name,
            String columnName,
            @Nullable String part,
            @Nullable String className,
            List<Property> properties)
            implements TableStatement {
        /** Returns the given name, or the one that Cassandra tries first. */
        public String getPreferredName() {
            return name != null ? name : (table.name() + "_" + columnName + "_idx").replaceAll("\\W", "");
        }
    }

    record DropIndex(TableName index, boolean isConditional) implements SchemaStatement {
        @Override
        public String keyspace() {
            return index.keyspace();
        }
    }

    record CreateType(TableName type, boolean isConditional, List<ColumnDefinition> fields) implements TypeStatement {}

    record AlterType(TableName type, boolean isConditional, Alteration alteration) implements TypeStatement {}

    record DropType(TableName type, boolean isConditional) implements TypeStatement {}
}
