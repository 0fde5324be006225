package io.rangeview.query.parse;

import static io.rangeview.query.api.QueryException.createInvalid;
import static io.rangeview.query.parse.NameBuilder.buildIdentifier;

import io.rangeview.query.api.BatchKind;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.parse.WriteStatement.Assignment;
import io.rangeview.query.parse.WriteStatement.Condition;
import io.rangeview.query.parse.WriteStatement.Using;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Builds a {@link WriteStatement} or {@link BatchStatement} from a parse tree. */
record WriteStatementBuilder(ExpressionBuilder expressions) {
    BatchStatement buildBatch(CqlParser.BatchContext context) {

        Using using = buildUsing(context.using());
        if (using.readTime() != null) {
            throw createInvalid("a batch cannot have USING READTIME; put it on the statements");
        }
        List<WriteStatement> statements = new ArrayList<>();
        for (CqlParser.WriteContext write : context.write()) {
            statements.add(buildWrite(write));
        }
        BatchKind ordinaryKind = context.UNLOGGED() == null ? BatchKind.LOGGED : BatchKind.UNLOGGED;
        return new BatchStatement(context.COUNTER() == null ? ordinaryKind : BatchKind.COUNTER, using, statements);
    }

    WriteStatement buildWrite(CqlParser.WriteContext context) {
        return switch (context.getChild(0)) {
            case CqlParser.InsertContext insert -> buildInsert(insert);
            case CqlParser.UpdateContext update -> buildUpdate(update);
            default -> buildDelete(context.delete());
        };
    }

    WriteStatement buildMerge(CqlParser.MergeContext context) {
        return new WriteStatement.Merge(
                expressions.buildTableName(context.tableName()),
                expressions.buildMarker(context.marker()),
                context.CHUNK() != null,
                RelationBuilder.buildWhere(context.where(), expressions));
    }

    private WriteStatement buildInsert(CqlParser.InsertContext context) {
        TableName table = expressions.buildTableName(context.tableName());
        Condition condition = context.IF() == null ? null : new Condition.Existence(false);
        if (context.JSON() != null) {
            Expression json = context.STRING() == null
                    ? expressions.buildMarker(context.marker())
                    : ExpressionBuilder.buildLiteral(context.STRING().getSymbol());
            return new WriteStatement.InsertJson(
                    table, json, context.UNSET() != null, condition, buildUsing(context.using()));
        }
        List<String> names = NameBuilder.buildIdentifiers(context.identifiers().identifier());
        List<Expression> values = expressions.buildExpressions(context.expressions());
        if (names.size() != values.size()) {
            throw createInvalid("INSERT has " + names.size() + " columns and " + values.size() + " values");
        }
        return new WriteStatement.Insert(table, names, values, condition, buildUsing(context.using()));
    }

    private WriteStatement buildUpdate(CqlParser.UpdateContext context) {
        Using using = buildUsing(context.using());
        List<Assignment> assignments = new ArrayList<>();
        for (CqlParser.AssignmentContext assignment : context.assignment()) {
            assignments.add(buildAssignment(assignment));
        }
        return new WriteStatement.Update(
                expressions.buildTableName(context.tableName()),
                using,
                assignments,
                RelationBuilder.buildWhere(context.where(), expressions),
                buildCondition(context.condition()));
    }

    private Assignment buildAssignment(CqlParser.AssignmentContext context) {
        Expression target = expressions.buildColumnReference(context.columnReference());
        if (context.expression() == null) {
            Expression column = new Expression.ColumnName(buildIdentifier(context.identifier()));
            return new Assignment(
                    target, new Expression.Arithmetic('+', column, ExpressionBuilder.buildLiteral(context.getStop())));
        }
        Expression value = expressions.buildExpression(context.expression());
        return context.compoundOperator == null
                ? new Assignment(target, value)
                : new Assignment(
                        target,
                        new Expression.Arithmetic(
                                context.compoundOperator.getText().charAt(0), target, value));
    }

    private WriteStatement buildDelete(CqlParser.DeleteContext context) {
        List<Expression> targets = new ArrayList<>();
        for (CqlParser.ColumnReferenceContext column : context.columnReference()) {
            targets.add(expressions.buildColumnReference(column));
        }
        Using using = buildUsing(context.using());
        if (using.ttl() != null) {
            throw new QueryException(QueryException.Kind.SYNTAX, "DELETE takes USING TIMESTAMP, but no TTL");
        }
        if (using.readTime() != null) {
            throw createInvalid("DELETE takes USING TIMESTAMP, but no READTIME");
        }
        return new WriteStatement.Delete(
                expressions.buildTableName(context.tableName()),
                targets,
                using,
                RelationBuilder.buildWhere(context.where(), expressions),
                buildCondition(context.condition()));
    }

    private Using buildUsing(CqlParser.@Nullable UsingContext context) {
        if (context == null) {
            return Using.NONE;
        }
        Map<Integer, Expression> operands = new HashMap<>();
        for (CqlParser.UsingOptionContext option : context.usingOption()) {
            Expression value = expressions.buildValue(option.constant(), option.marker());
            if (operands.put(option.getStart().getType(), value) != null) {
                throw createInvalid(
                        "USING has more than one " + option.getStart().getText().toUpperCase(Locale.ROOT));
            }
        }
        return new Using(operands.get(CqlLexer.TIMESTAMP), operands.get(CqlLexer.TTL), operands.get(CqlLexer.READTIME));
    }

    private @Nullable Condition buildCondition(CqlParser.@Nullable ConditionContext context) {
        if (context == null) {
            return null;
        }
        return context.EXISTS() != null
                ? new Condition.Existence(true)
                : new Condition.Comparisons(RelationBuilder.buildRelations(context.relation(), expressions));
    }
}
