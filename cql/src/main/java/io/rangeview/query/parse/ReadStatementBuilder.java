package io.rangeview.query.parse;

import static io.rangeview.query.parse.NameBuilder.buildIdentifier;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.parse.Statement.Describe.Target;
import java.util.ArrayList;
import java.util.List;

/** Builds {@code SELECT} and {@code DESCRIBE} from a parse tree. */
record ReadStatementBuilder(ExpressionBuilder expressions) {
    Statement buildSelect(CqlParser.SelectContext context) {
        List<Statement.Selector> selectors = new ArrayList<>();
        for (CqlParser.SelectorContext selector : context.selector()) {
            String alias = selector.identifier() == null ? null : buildIdentifier(selector.identifier());
            selectors.add(new Statement.Selector(expressions.buildExpression(selector.expression()), alias));
        }
        String functionName = context.tableFunction == null ? null : buildIdentifier(context.tableFunction);
        if (functionName != null && !functionName.equals("changes")) {
            throw QueryException.createInvalid("FROM takes a table or changes(table), got " + functionName + "(...)");
        }
        return new Statement.Select(
                expressions.buildTableName(context.tableName()),
                functionName != null,
                context.JSON_MODIFIER() != null,
                context.DISTINCT_MODIFIER() != null,
                selectors,
                RelationBuilder.buildWhere(context.where(), expressions),
                expressions.buildExpressions(context.groupBy),
                NameBuilder.buildOrderings(context.ordering()),
                context.partitionLimit == null ? null : expressions.buildOperand(context.partitionLimit),
                context.limit == null ? null : expressions.buildOperand(context.limit),
                context.FILTERING() != null);
    }

    static Statement buildDescribe(CqlParser.DescribeContext context) {
        CqlParser.DescribeTargetContext target = context.describeTarget();
        CqlParser.TableNameContext name = target.tableName();
        CqlParser.IdentifierContext keyspace = name == null ? target.keyspace : name.keyspace;
        return new Statement.Describe(
                getTarget(target),
                keyspace == null ? null : buildIdentifier(keyspace),
                name == null ? null : buildIdentifier(name.name),
                context.INTERNALS() != null);
    }

    private static Target getTarget(CqlParser.DescribeTargetContext context) {
        if (context.getChild(0) instanceof CqlParser.TableNameContext) {
            return Target.ANY;
        }
        int tokenType = context.getStart().getType();
        return switch (tokenType) {
            case CqlLexer.FULL -> Target.FULL_SCHEMA;
            case CqlLexer.ONLY -> Target.ONLY_KEYSPACE;
            case CqlLexer.MATERIALIZED -> Target.VIEW;
            default -> Target.valueOf(CqlLexer.VOCABULARY.getSymbolicName(tokenType));
        };
    }
}
