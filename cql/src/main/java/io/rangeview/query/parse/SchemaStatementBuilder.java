package io.rangeview.query.parse;

import static io.rangeview.query.api.QueryException.createInvalid;
import static io.rangeview.query.api.QueryException.createUnsupported;
import static io.rangeview.query.parse.ExpressionBuilder.buildLiteral;
import static io.rangeview.query.parse.NameBuilder.buildIdentifier;
import static io.rangeview.query.parse.NameBuilder.buildIdentifiers;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.parse.Expression.Literal;
import io.rangeview.query.parse.SchemaStatement.Alteration;
import io.rangeview.query.parse.SchemaStatement.ColumnDefinition;
import io.rangeview.query.parse.SchemaStatement.PrimaryKey;
import io.rangeview.query.parse.SchemaStatement.TableOptions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;

/** Builds a {@link SchemaStatement} from a parse tree. */
final class SchemaStatementBuilder {
    private final ExpressionBuilder expressions;

    SchemaStatementBuilder(ExpressionBuilder expressions) {
        this.expressions = expressions;
    }

    SchemaStatement buildStatement(ParseTree tree) {
        return switch (tree) {
            case CqlParser.CreateKeyspaceContext context ->
                new SchemaStatement.CreateKeyspace(
                        buildIdentifier(context.identifier()),
                        context.ifNotExists() != null,
                        buildProperties(context.properties().property()));
            case CqlParser.DropKeyspaceContext context ->
                new SchemaStatement.DropKeyspace(buildIdentifier(context.identifier()), context.ifExists() != null);
            case CqlParser.CreateTableContext context -> buildCreateTable(context);
            case CqlParser.CreateViewContext context -> buildCreateView(context);
            case CqlParser.AlterViewContext context -> buildAlterView(context);
            case CqlParser.DropTableContext context ->
                new SchemaStatement.DropTable(
                        expressions.buildTableName(context.tableName()),
                        context.ifExists() != null,
                        context.VIEW() != null);
            case CqlParser.CreateIndexContext context -> buildCreateIndex(context);
            case CqlParser.DropIndexContext context ->
                new SchemaStatement.DropIndex(
                        expressions.buildTableName(context.tableName()), context.ifExists() != null);
            case CqlParser.TruncateContext context ->
                new SchemaStatement.Truncate(expressions.buildTableName(context.tableName()));
            case CqlParser.AlterKeyspaceContext context ->
                new SchemaStatement.AlterKeyspace(
                        buildIdentifier(context.identifier()),
                        context.ifExists() != null,
                        buildProperties(context.properties().property()));
            case CqlParser.AlterTableContext context ->
                new SchemaStatement.AlterTable(
                        expressions.buildTableName(context.tableName()),
                        context.ifExists() != null,
                        buildAlteration(context.alteration()));
            case CqlParser.CreateTypeContext context ->
                new SchemaStatement.CreateType(
                        expressions.buildTableName(context.tableName()),
                        context.ifNotExists() != null,
                        checkFields(buildColumns(context.columnDefinition())));
            case CqlParser.AlterTypeContext context ->
                new SchemaStatement.AlterType(
                        expressions.buildTableName(context.tableName()),
                        context.ifExists() != null,
                        buildTypeAlteration(context.alteration()));
            case CqlParser.DropTypeContext context ->
                new SchemaStatement.DropType(
                        expressions.buildTableName(context.tableName()), context.ifExists() != null);
            default -> throw new IllegalArgumentException("no builder for " + tree.getClass());
        };
    }

    private SchemaStatement buildCreateTable(CqlParser.CreateTableContext context) {
        List<ColumnDefinition> columns = new ArrayList<>();
        List<PrimaryKey> primaryKeys = new ArrayList<>();
        for (CqlParser.TableElementContext element : context.tableElement()) {
            if (element.primaryKey() != null) {
                primaryKeys.add(buildPrimaryKey(element.primaryKey()));
                continue;
            }
            columns.add(buildColumn(element.columnDefinition()));
            if (element.PRIMARY() != null) {
                primaryKeys.add(new PrimaryKey(List.of(columns.getLast().name()), List.of()));
            }
        }
        if (primaryKeys.size() != 1) {
            throw createInvalid("a table must have exactly one PRIMARY KEY, got " + primaryKeys.size());
        }
        return new SchemaStatement.CreateTable(
                expressions.buildTableName(context.tableName()),
                context.ifNotExists() != null,
                columns,
                primaryKeys.getFirst(),
                buildTableOptions(context.tableOptions()));
    }

    private SchemaStatement buildCreateView(CqlParser.CreateViewContext context) {
        CqlParser.SelectContext select = context.select();
        checkViewClauses(select);
        List<String> columnNames = new ArrayList<>();
        List<Statement.Selector> aggregates = new ArrayList<>();
        for (CqlParser.SelectorContext selector : select.selector()) {
            Expression expression = expressions.buildExpression(selector.expression());
            if (expression instanceof Expression.FunctionCall) {
                aggregates.add(new Statement.Selector(
                        expression, selector.AS() == null ? null : buildIdentifier(selector.identifier())));
            } else if (selector.AS() == null && expression instanceof Expression.ColumnName column) {
                columnNames.add(column.name());
            } else {
                throw createInvalid(
                        "a materialized view can select only columns, without aliases, and the aggregates count and sum");
            }
        }
        List<String> groupBy = new ArrayList<>();
        for (Expression expression : expressions.buildExpressions(select.groupBy)) {
            if (!(expression instanceof Expression.ColumnName column)) {
                throw createInvalid("a materialized view can group only by columns");
            }
            groupBy.add(column.name());
        }
        List<Relation> relations = RelationBuilder.buildWhere(select.where(), expressions);
        if (expressions.getMarkerCount() > 0) {
            throw createInvalid("a materialized view cannot have bind markers");
        }
        TableName view = expressions.buildTableName(context.tableName());
        TableName baseTable = buildNameBeside(view, select.tableName());
        return new SchemaStatement.CreateView(
                view,
                context.ifNotExists() != null,
                baseTable,
                columnNames,
                aggregates,
                relations,
                groupBy,
                buildPrimaryKey(context.primaryKey()),
                buildTableOptions(context.tableOptions()));
    }

    /** A view has one row for each matching base row or group, in the order of its key. */
    private static void checkViewClauses(CqlParser.SelectContext select) {
        if (select.tableFunction != null) {
            throw createUnsupported("a materialized view of a change stream");
        }

        if (select.ORDER() != null) {
            throw createUnsupported("ORDER BY in a materialized view; use WITH CLUSTERING ORDER BY");
        }
        if (!select.LIMIT().isEmpty() || select.DISTINCT_MODIFIER() != null || select.JSON_MODIFIER() != null) {
            throw createUnsupported("LIMIT, DISTINCT and JSON in a materialized view; use them when reading it");
        }
        if (select.FILTERING() != null) {
            throw createUnsupported("ALLOW FILTERING in a materialized view; its filters do not need it");
        }
    }

    private SchemaStatement buildCreateIndex(CqlParser.CreateIndexContext context) {
        TableName table = expressions.buildTableName(context.table);
        if (context.name != null
                && context.name.keyspace != null
                && !buildIdentifier(context.name.keyspace).equals(table.keyspace())) {
            throw createInvalid("an index must be in the keyspace of its table " + table);
        }
        if (context.indexTarget().size() != 1) {
            throw createInvalid("an index must have exactly one column, got "
                    + context.indexTarget().size() + "; create one for each column, or a materialized view");
        }
        if (context.CUSTOM() != null && context.className == null) {
            throw createInvalid("CREATE CUSTOM INDEX needs a USING clause");
        }
        CqlParser.IndexTargetContext target = context.indexTarget().getFirst();
        return new SchemaStatement.CreateIndex(
                table,
                context.ifNotExists() != null,
                context.name == null ? null : buildIdentifier(context.name.name),
                buildIdentifier(target.column),
                target.part == null ? null : buildIdentifier(target.part),
                context.className == null
                        ? null
                        : buildLiteral(context.className).text(),
                context.properties() == null
                        ? List.of()
                        : buildProperties(context.properties().property()));
    }

    private SchemaStatement buildAlterView(CqlParser.AlterViewContext context) {
        TableName view = expressions.buildTableName(context.name);
        if (context.newName != null) {
            return new SchemaStatement.RenameView(
                    view, context.ifExists() != null, buildNameBeside(view, context.newName), context.SWAP() != null);
        }
        if (!(context.alteration() instanceof CqlParser.OptionsAlterationContext options)) {
            String action = context.alteration().getStart().getText().toUpperCase(Locale.ROOT);
            throw createUnsupported(
                    "ALTER MATERIALIZED VIEW " + action + "; alter the base table, or create another view");
        }
        return new SchemaStatement.AlterView(
                view,
                context.ifExists() != null,
                buildProperties(options.properties().property()));
    }

    /** An unqualified name is in the keyspace of {@code view}. */
    private TableName buildNameBeside(TableName view, CqlParser.TableNameContext context) {
        return context.keyspace == null
                ? new TableName(view.keyspace(), buildIdentifier(context.name))
                : expressions.buildTableName(context);
    }

    private static PrimaryKey buildPrimaryKey(CqlParser.PrimaryKeyContext context) {
        List<String> partitionKey = context.single != null
                ? List.of(buildIdentifier(context.single))
                : buildIdentifiers(context.identifiers().identifier());
        return new PrimaryKey(partitionKey, buildIdentifiers(context.clustering));
    }

    private static ColumnDefinition buildColumn(CqlParser.ColumnDefinitionContext context) {
        return new ColumnDefinition(
                buildIdentifier(context.identifier()), NameBuilder.buildType(context.type()), context.STATIC() != null);
    }

    private static List<ColumnDefinition> buildColumns(List<CqlParser.ColumnDefinitionContext> contexts) {
        return contexts.stream().map(SchemaStatementBuilder::buildColumn).toList();
    }

    private static Alteration buildAlteration(CqlParser.AlterationContext alteration) {
        return switch (alteration) {
            case CqlParser.AddAlterationContext context ->
                new Alteration.Add(
                        buildColumns(context.columnDefinitions().columnDefinition()), context.ifNotExists() != null);
            case CqlParser.DropAlterationContext context ->
                new Alteration.Drop(buildIdentifiers(context.identifiers().identifier()), context.ifExists() != null);
            case CqlParser.RenameAlterationContext context ->
                new Alteration.Rename(
                        context.renaming().stream()
                                .map(SchemaStatementBuilder::buildRenaming)
                                .toList(),
                        context.ifExists() != null);
            case CqlParser.OptionsAlterationContext context ->
                new Alteration.SetOptions(buildProperties(context.properties().property()));
            default -> throw createUnsupported("changing the type of a column or field; add a new one");
        };
    }

    private static SchemaStatement.Renaming buildRenaming(CqlParser.RenamingContext context) {
        return new SchemaStatement.Renaming(buildIdentifier(context.oldName), buildIdentifier(context.newName));
    }

    private static Alteration buildTypeAlteration(CqlParser.AlterationContext context) {
        Alteration alteration = buildAlteration(context);
        switch (alteration) {
            case Alteration.Add add -> checkFields(add.columns());
            case Alteration.Rename _ -> {}
            default -> throw StatementParser.createSyntaxError(context.getStart(), "expected ADD or RENAME");
        }
        return alteration;
    }

    private static List<ColumnDefinition> checkFields(List<ColumnDefinition> fields) {
        if (fields.stream().anyMatch(ColumnDefinition::isStatic)) {
            throw new QueryException(QueryException.Kind.SYNTAX, "a field of a user type cannot be STATIC");
        }
        return fields;
    }

    private static TableOptions buildTableOptions(CqlParser.@Nullable TableOptionsContext context) {
        List<Ordering> clusteringOrder = new ArrayList<>();
        List<CqlParser.PropertyContext> properties = new ArrayList<>();
        if (context != null) {
            for (CqlParser.TableOptionContext option : context.tableOption()) {
                if (option.COMPACT() != null) {
                    throw createUnsupported("COMPACT STORAGE; remove the option");
                }
                if (option.property() != null) {
                    properties.add(option.property());
                }
                clusteringOrder.addAll(NameBuilder.buildOrderings(option.ordering()));
            }
        }
        return new TableOptions(clusteringOrder, buildProperties(properties));
    }

    private static List<Property> buildProperties(List<CqlParser.PropertyContext> contexts) {
        Map<String, Property> properties = new LinkedHashMap<>();
        for (CqlParser.PropertyContext context : contexts) {
            Property property = buildProperty(context);
            if (properties.put(property.name(), property) != null) {
                throw createInvalid("option " + property.name() + " is given twice");
            }
        }
        return List.copyOf(properties.values());
    }

    private static Property buildProperty(CqlParser.PropertyContext context) {
        Literal value = null;
        if (context.constant() != null) {
            value = buildLiteral(context.constant());
        } else if (context.word != null) {
            value = new Literal(Expression.LiteralKind.STRING, buildIdentifier(context.word));
        }
        Map<String, String> entries = new LinkedHashMap<>();
        for (CqlParser.MapEntryContext entry : context.mapEntry()) {
            entries.put(
                    buildLiteral(entry.key).text(), buildLiteral(entry.value).text());
        }
        String sourceText = context.getText().substring(context.name.getText().length() + "=".length());
        return new Property(buildIdentifier(context.name), value, entries, sourceText);
    }
}
