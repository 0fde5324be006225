package io.rangeview.query.ddl;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.parse.SchemaStatement;
import io.rangeview.query.plan.SchemaLookup;
import io.rangeview.query.term.TermCompiler;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.IndexDefinition;
import io.rangeview.schema.IndexDefinition.Target;
import io.rangeview.schema.Names;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** {@code CREATE INDEX} and {@code DROP INDEX}. */
public final class IndexChanges {
    private IndexChanges() {}

    /** Returns what {@code CREATE INDEX} has in parentheses, such as {@code keys(attributes)}. */
    public static String formatTarget(IndexDefinition index, Table baseTable) {
        Column column = index.getColumn(baseTable);
        String name = Names.formatName(column.name());
        return column.type() instanceof CollectionType ? getPartName(index.target()) + "(" + name + ")" : name;
    }

    static Schema createIndex(Schema schema, SchemaStatement.CreateIndex statement) {
        Table table = SchemaLookup.getTable(schema, statement.table());
        if (table.isCounterTable()) {
            throw createInvalid("cannot index counter table " + statement.table());
        }
        if (table.isView()) {
            throw createInvalid("cannot index materialized view " + statement.table() + "; index its base table");
        }
        if (statement.name() != null && schema.findIndex(table.keyspace(), statement.name()) != null) {
            return skipIfConditional(
                    schema, statement.isConditional(), "index " + statement.name() + " already exists");
        }
        Column column = new TermCompiler(schema, table).getColumn(statement.columnName());
        IndexDefinition index = new IndexDefinition(
                chooseName(schema, statement),
                column.id(),
                resolveTarget(table, column, statement.part()),
                IndexOptions.parseClassName(statement.className()),
                IndexOptions.parseOptions(statement.properties()));
        Table view = index.createView(
                schema.nextTableId(),
                table,
                IndexOptions.parseMaxStalenessMillis(index.options()),
                IndexOptions.parseBucketCount(index.options()));
        for (Table other : schema.listIndexesOf(table.id())) {
            if (other.getIndex().withName(index.name()).equals(index)) {
                return skipIfConditional(
                        schema,
                        statement.isConditional(),
                        "index " + index.name() + " is a duplicate of existing index "
                                + other.getIndex().name());
            }
        }
        ViewChanges.checkViewCount(schema, table);
        return schema.withTable(view);
    }

    static Schema dropIndex(Schema schema, SchemaStatement.DropIndex statement) {
        Table index = schema.findIndex(statement.keyspace(), statement.index().name());
        return index == null
                ? skipIfConditional(schema, statement.isConditional(), "index " + statement.index() + " does not exist")
                : schema.withTables(schema.tables().stream()
                        .filter(table -> table.id() != index.id())
                        .toList());
    }

    private static Schema skipIfConditional(Schema schema, boolean isConditional, String cause) {
        if (!isConditional) {
            throw createInvalid(cause);
        }
        return schema;
    }

    private static String chooseName(Schema schema, SchemaStatement.CreateIndex statement) {
        String name = statement.getPreferredName();
        for (int suffix = 1; schema.findIndex(statement.keyspace(), name) != null; suffix++) {
            name = statement.getPreferredName() + "_" + suffix;
        }
        SchemaNames.checkSyntax(name, QueryLimits.MAX_TABLE_NAME_LENGTH);
        return name;
    }

    private static Target resolveTarget(Table table, Column column, @Nullable String part) {
        String subject = "column " + column.name() + " of type " + column.type().getCqlName();
        if (table.partitionKey().equals(List.of(column))) {
            throw createInvalid("cannot index the only partition key column " + column.name());
        }
        if (!column.type().isOrdered()) {
            throw createInvalid("cannot index " + subject + ", which holds a duration");
        }
        if (!(column.type() instanceof CollectionType collection)) {
            if (column.type().isMultiCell()) {
                throw createInvalid("cannot index " + subject + ", a non-frozen user type");
            }
            if (part != null) {
                throw createInvalid("cannot index " + part + "() of " + subject + ", which is not a collection");
            }
            return Target.WHOLE_VALUE;
        }
        List<Target> targets = listTargets(collection);
        List<String> partNames = targets.stream().map(IndexChanges::getPartName).toList();
        int partIndex = partNames.indexOf(Objects.requireNonNullElse(part, getPartName(Target.VALUES)));
        if (partIndex < 0) {
            throw createInvalid("an index of " + subject + " must be on "
                    + partNames.stream()
                            .map(name -> name + "(" + column.name() + ")")
                            .collect(Collectors.joining(" or ")));
        }
        return targets.get(partIndex);
    }

    private static List<Target> listTargets(CollectionType collection) {
        if (collection.isFrozen()) {
            return List.of(Target.WHOLE_VALUE);
        }
        return collection.kind() == CollectionType.Kind.MAP
                ? List.of(Target.VALUES, Target.KEYS, Target.ENTRIES)
                : List.of(Target.VALUES);
    }

    private static String getPartName(Target target) {
        return target == Target.WHOLE_VALUE ? "full" : target.name().toLowerCase(Locale.ROOT);
    }
}
