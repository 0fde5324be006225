package io.rangeview.query.parse;

import static io.rangeview.query.api.QueryException.createInvalid;
import static io.rangeview.query.api.QueryException.createUnsupported;
import static io.rangeview.query.parse.ExpressionBuilder.buildColumnName;
import static io.rangeview.query.parse.ExpressionBuilder.buildIdentifier;

import io.rangeview.query.parse.Statement.ColumnValue;
import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;

/** Builds a {@link Statement} from a parse tree. Reads and writes are built here, the rest by the other builders. */
final class StatementBuilder {
    private static final Expression NO_EXPIRY = new Expression.Literal(Expression.LiteralKind.INTEGER, "0");

    private final ExpressionBuilder expressions;

    StatementBuilder(ExpressionBuilder expressions) {
        this.expressions = expressions;
    }

    Statement buildStatement(CqlParser.StatementContext context) {
        ParseTree tree = context.getChild(0);
        return switch (tree) {
            case CqlParser.SelectContext select -> buildSelect(select);
            case CqlParser.InsertContext insert -> buildInsert(insert);
            case CqlParser.UpdateContext update -> buildUpdate(update);
            case CqlParser.DeleteContext delete -> buildDelete(delete);
            case CqlParser.UseContext use -> new Statement.Use(buildIdentifier(use.identifier()));
            case CqlParser.CreateRoleContext role -> RoleStatementBuilder.buildCreateRole(role);
            case CqlParser.AlterRoleContext role -> RoleStatementBuilder.buildAlterRole(role);
            case CqlParser.DropRoleContext role -> RoleStatementBuilder.buildDropRole(role);
            case CqlParser.ChangeGrantContext grant -> RoleStatementBuilder.buildChangeGrants(grant);
            case CqlParser.ListRolesContext _ -> new RoleStatement.ListRoles();
            default -> new SchemaStatementBuilder(expressions).buildStatement(tree);
        };
    }

    private Statement buildSelect(CqlParser.SelectContext context) {
        if (context.GROUP() != null) {
            throw createUnsupported("GROUP BY");
        }
        if (context.PER() != null) {
            throw createUnsupported("PER PARTITION LIMIT");
        }
        List<Statement.Selector> selectors = new ArrayList<>();
        for (CqlParser.SelectorContext selector : context.selector()) {
            String alias = selector.identifier() == null ? null : buildIdentifier(selector.identifier());
            selectors.add(new Statement.Selector(expressions.buildExpression(selector.expression()), alias));
        }
        return new Statement.Select(
                expressions.buildTableName(context.tableName()),
                selectors,
                expressions.buildRelations(context.where()),
                ExpressionBuilder.buildOrderings(context.ordering()),
                context.limit == null ? null : expressions.buildOperand(context.limit));
    }

    private Statement buildInsert(CqlParser.InsertContext context) {
        if (context.JSON() != null) {
            throw createUnsupported("INSERT JSON");
        }
        refuseCondition(context.condition());
        List<String> names =
                ExpressionBuilder.buildIdentifiers(context.identifiers().identifier());
        List<Expression> values = expressions.buildExpressions(context.expressions());
        if (names.size() != values.size()) {
            throw createInvalid("INSERT has " + names.size() + " columns and " + values.size() + " values");
        }
        List<ColumnValue> columnValues = new ArrayList<>(names.size());
        for (int index = 0; index < names.size(); index++) {
            columnValues.add(new ColumnValue(names.get(index), values.get(index)));
        }
        return new Statement.Insert(
                expressions.buildTableName(context.tableName()), columnValues, buildTimestamp(context.using()));
    }

    private Statement buildUpdate(CqlParser.UpdateContext context) {
        refuseCondition(context.condition());
        Expression timestamp = buildTimestamp(context.using());
        List<ColumnValue> assignments = new ArrayList<>();
        for (CqlParser.AssignmentContext assignment : context.assignment()) {
            if (assignment.value == null) {
                throw createUnsupported("counter and collection updates");
            }
            String columnName = buildColumnName(assignment.columnReference());
            assignments.add(new ColumnValue(columnName, expressions.buildExpression(assignment.value)));
        }
        return new Statement.Update(
                expressions.buildTableName(context.tableName()),
                timestamp,
                assignments,
                expressions.buildRelations(context.where()));
    }

    private Statement buildDelete(CqlParser.DeleteContext context) {
        refuseCondition(context.condition());
        List<String> columnNames = new ArrayList<>();
        for (CqlParser.ColumnReferenceContext column : context.columnReference()) {
            columnNames.add(buildColumnName(column));
        }
        return new Statement.Delete(
                expressions.buildTableName(context.tableName()),
                columnNames,
                buildTimestamp(context.using()),
                expressions.buildRelations(context.where()));
    }

    private @Nullable Expression buildTimestamp(CqlParser.@Nullable UsingContext context) {
        if (context == null) {
            return null;
        }
        Expression timestamp = null;
        for (CqlParser.UsingOptionContext option : context.usingOption()) {
            Expression value = expressions.buildValue(option.constant(), option.marker());
            if (option.TTL() != null && !value.equals(NO_EXPIRY)) {
                throw createUnsupported("USING TTL, other than the literal 0");
            }
            if (option.TIMESTAMP() != null) {
                if (timestamp != null) {
                    throw createInvalid("USING has more than one TIMESTAMP");
                }
                timestamp = value;
            }
        }
        return timestamp;
    }

    private static void refuseCondition(CqlParser.@Nullable ConditionContext condition) {
        if (condition != null) {
            throw createUnsupported("conditional writes (IF)");
        }
    }
}
