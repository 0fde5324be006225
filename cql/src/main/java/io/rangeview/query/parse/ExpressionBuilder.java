package io.rangeview.query.parse;

import static io.rangeview.query.api.QueryException.createUnsupported;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.parse.Expression.Literal;
import io.rangeview.query.parse.Expression.LiteralKind;
import io.rangeview.schema.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/**
 * Builds the names, expressions and restrictions of one statement. Bind markers are numbered as they are built, so
 * callers build clauses in source order.
 */
final class ExpressionBuilder {
    private final @Nullable String clientKeyspace;
    private int markerCount;
    private boolean usesClientKeyspace;

    ExpressionBuilder(@Nullable String clientKeyspace) {
        this.clientKeyspace = clientKeyspace;
    }

    int getMarkerCount() {
        return markerCount;
    }

    boolean usesClientKeyspace() {
        return usesClientKeyspace;
    }

    static String buildIdentifier(CqlParser.IdentifierContext context) {
        Token token = context.getStart();
        String text = token.getText();
        String name = token.getType() == CqlLexer.QUOTED_IDENTIFIER
                ? text.substring(1, text.length() - 1).replace("\"\"", "\"")
                : text.toLowerCase(Locale.ROOT);
        QueryLimits.checkLimit("the length of a name", name.length(), QueryLimits.MAX_IDENTIFIER_LENGTH);
        return name;
    }

    static List<String> buildIdentifiers(List<CqlParser.IdentifierContext> contexts) {
        List<String> names = new ArrayList<>(contexts.size());
        for (CqlParser.IdentifierContext context : contexts) {
            names.add(buildIdentifier(context));
        }
        return names;
    }

    static String buildColumnName(CqlParser.ColumnReferenceContext context) {
        if (context.getChildCount() > 1) {
            throw createUnsupported("elements of collections and fields of user types");
        }
        return buildIdentifier(context.identifier());
    }

    static List<Ordering> buildOrderings(List<CqlParser.OrderingContext> contexts) {
        List<Ordering> orderings = new ArrayList<>(contexts.size());
        for (CqlParser.OrderingContext context : contexts) {
            orderings.add(new Ordering(buildIdentifier(context.identifier()), context.DESC() != null));
        }
        return orderings;
    }

    static Literal buildLiteral(CqlParser.ConstantContext context) {
        Token token = context.getStop();
        if (token.getType() == CqlLexer.STRING) {
            return new Literal(LiteralKind.STRING, unquoteString(token.getText()));
        }
        LiteralKind kind = switch (token.getType()) {
            case CqlLexer.INTEGER -> LiteralKind.INTEGER;
            case CqlLexer.BOOLEAN -> LiteralKind.BOOLEAN;
            case CqlLexer.UUID -> LiteralKind.UUID;
            case CqlLexer.HEX -> LiteralKind.HEX;
            case CqlLexer.DURATION -> LiteralKind.DURATION;
            case CqlLexer.NULL -> LiteralKind.NULL;
            default -> LiteralKind.FLOAT;
        };
        String text = context.getChildCount() == 1 ? token.getText() : context.getText();
        return new Literal(kind, text.toLowerCase(Locale.ROOT));
    }

    static String unquoteString(String text) {
        return text.startsWith("$$")
                ? text.substring(2, text.length() - 2)
                : text.substring(1, text.length() - 1).replace("''", "'");
    }

    TableName buildTableName(CqlParser.TableNameContext context) {
        String name = buildIdentifier(context.name);
        if (context.keyspace != null) {
            return new TableName(buildIdentifier(context.keyspace), name);
        }
        if (clientKeyspace == null) {
            throw QueryException.createInvalid(
                    "no keyspace is specified for " + name + "; run USE keyspace, or write keyspace." + name);
        }
        usesClientKeyspace = true;
        return new TableName(clientKeyspace, name);
    }

    List<Relation> buildRelations(CqlParser.@Nullable WhereContext context) {
        List<Relation> relations = new ArrayList<>();
        if (context != null) {
            for (CqlParser.RelationContext relation : context.relation()) {
                relations.add(buildRelation(relation));
            }
        }
        return relations;
    }

    List<Expression> buildExpressions(CqlParser.@Nullable ExpressionsContext context) {
        List<Expression> expressions = new ArrayList<>();
        if (context != null) {
            for (CqlParser.ExpressionContext expression : context.expression()) {
                expressions.add(buildExpression(expression));
            }
        }
        return expressions;
    }

    Expression buildExpression(CqlParser.ExpressionContext context) {
        if (context.getChildCount() > 1) {
            throw createUnsupported("arithmetic, which includes counter and collection updates");
        }
        return buildOperand(context.operand(0));
    }

    Expression buildOperand(CqlParser.OperandContext context) {
        return switch (context) {
            case CqlParser.ConstantOperandContext operand -> buildLiteral(operand.constant());
            case CqlParser.MarkerOperandContext operand -> buildMarker(operand.marker());
            case CqlParser.TypeHintOperandContext operand ->
                new Expression.TypeHint(
                        buildIdentifier(operand.identifier()), buildValue(operand.constant(), operand.marker()));
            case CqlParser.TupleOperandContext operand -> new Expression.Tuple(buildExpressions(operand.expressions()));
            case CqlParser.FunctionOperandContext operand -> buildFunctionCall(operand);
            case CqlParser.ColumnOperandContext operand ->
                new Expression.ColumnName(buildColumnName(operand.columnReference()));
            default -> throw createUnsupported("literals of collections and user types");
        };
    }

    /** Builds {@code constant} if there is one, otherwise {@code marker}. */
    Expression buildValue(CqlParser.@Nullable ConstantContext constant, CqlParser.MarkerContext marker) {
        return constant != null ? buildLiteral(constant) : buildMarker(marker);
    }

    private Expression buildMarker(CqlParser.MarkerContext context) {
        String name = context.identifier() == null ? null : buildIdentifier(context.identifier());
        return new Expression.Marker(markerCount++, name);
    }

    private Expression buildFunctionCall(CqlParser.FunctionOperandContext context) {
        if (context.AS() != null) {
            throw createUnsupported("CAST");
        }
        if (context.keyspace != null && !buildIdentifier(context.keyspace).equals("system")) {
            throw createUnsupported("user-defined functions; compute in the client");
        }
        return new Expression.FunctionCall(
                context.name == null ? "token" : buildIdentifier(context.name),
                context.wildcard != null
                        ? List.of(new Expression.Wildcard())
                        : buildExpressions(context.expressions()));
    }

    private Relation buildRelation(CqlParser.RelationContext context) {
        if (context.relation() != null) {
            return buildRelation(context.relation());
        }
        if (context.columnReference() == null) {
            return new Relation(
                    context.TOKEN() != null ? Relation.Kind.TOKEN : Relation.Kind.COLUMN_TUPLE,
                    buildIdentifiers(context.identifiers().identifier()),
                    buildOperator(context.operator()),
                    buildExpression(context.expression()));
        }
        List<String> columnNames = List.of(buildColumnName(context.columnReference()));
        if (context.operator() != null) {
            Operator operator = buildOperator(context.operator());
            return new Relation(Relation.Kind.COLUMN, columnNames, operator, buildExpression(context.expression()));
        }
        if (context.IS() == null) {
            throw createUnsupported(context.LIKE() != null ? "LIKE" : "CONTAINS on collections");
        }
        return new Relation(Relation.Kind.COLUMN, columnNames, Operator.IS_NOT_NULL, new Expression.Tuple(List.of()));
    }

    private static Operator buildOperator(CqlParser.OperatorContext context) {
        return switch (context.getStart().getText()) {
            case "=" -> Operator.EQUAL;
            case "!=" -> Operator.NOT_EQUAL;
            case "<" -> Operator.LESS;
            case "<=" -> Operator.LESS_OR_EQUAL;
            case ">" -> Operator.GREATER;
            case ">=" -> Operator.GREATER_OR_EQUAL;
            default -> Operator.IN;
        };
    }
}
