package io.rangeview.query.parse;

import static io.rangeview.query.api.QueryException.createUnsupported;

import io.rangeview.schema.Operator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the relations of {@code WHERE} and {@code IF} clauses from a parse tree. */
final class RelationBuilder {
    private RelationBuilder() {}

    static List<Relation> buildWhere(CqlParser.@Nullable WhereContext context, ExpressionBuilder expressions) {
        return context == null ? List.of() : buildRelations(context.relation(), expressions);
    }

    static List<Relation> buildRelations(List<CqlParser.RelationContext> contexts, ExpressionBuilder expressions) {
        List<Relation> relations = new ArrayList<>(contexts.size());
        for (CqlParser.RelationContext context : contexts) {
            relations.add(buildRelation(context, expressions));
        }
        return relations;
    }

    private static Relation buildRelation(CqlParser.RelationContext context, ExpressionBuilder expressions) {
        if (context.relation() != null) {
            return buildRelation(context.relation(), expressions);
        }
        Operator operator = buildOperator(context);
        CqlParser.ColumnReferenceContext column = context.columnReference();
        if (column == null) {
            return new Relation(
                    context.TOKEN() != null ? Relation.Kind.TOKEN : Relation.Kind.COLUMN_TUPLE,
                    NameBuilder.buildIdentifiers(context.identifiers().identifier()),
                    operator,
                    expressions.buildExpression(context.expression()));
        }
        Expression part = column.getChildCount() == 1 ? null : expressions.buildColumnReference(column);
        return new Relation(
                part == null ? Relation.Kind.COLUMN : Relation.Kind.COLUMN_PART,
                List.of(NameBuilder.buildIdentifier(column.identifier())),
                operator,
                operator.isNullTest()
                        ? new Expression.Tuple(List.of())
                        : expressions.buildExpression(context.expression()),
                part);
    }

    private static Operator buildOperator(CqlParser.RelationContext context) {
        CqlParser.OperatorContext operator = context.operator();
        if (operator == null) {
            if (context.LIKE() != null) {
                throw createUnsupported(
                        "LIKE and other text search; use a slice of a clustering column, or index a set of words");
            }
            if (context.IS() != null) {
                return context.NOT() == null ? Operator.IS_NULL : Operator.IS_NOT_NULL;
            }
            return context.KEY() != null ? Operator.CONTAINS_KEY : Operator.CONTAINS;
        }
        return switch (operator.getStart().getText()) {
            case "=" -> Operator.EQUAL;
            case "!=" -> Operator.NOT_EQUAL;
            case "<" -> Operator.LESS;
            case "<=" -> Operator.LESS_OR_EQUAL;
            case ">" -> Operator.GREATER;
            case ">=" -> Operator.GREATER_OR_EQUAL;
            default -> operator.NOT() == null ? Operator.IN : Operator.NOT_IN;
        };
    }
}
