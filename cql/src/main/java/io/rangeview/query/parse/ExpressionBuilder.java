package io.rangeview.query.parse;

import static io.rangeview.query.api.QueryException.createUnsupported;
import static io.rangeview.query.parse.NameBuilder.buildIdentifier;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.parse.Expression.Literal;
import io.rangeview.query.parse.Expression.LiteralKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/**
 * Builds the table names and expressions of one statement. Bind markers are numbered as they are built, so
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

    static Literal buildLiteral(CqlParser.ConstantContext context) {
        return buildLiteral(context.getStart());
    }

    static Literal buildLiteral(Token token) {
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
        return new Literal(kind, token.getText().toLowerCase(Locale.ROOT));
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
        return buildSum(context, 0, context.getChildCount());
    }

    Expression buildOperand(CqlParser.OperandContext context) {
        return switch (context) {
            case CqlParser.ConstantOperandContext operand -> buildLiteral(operand.constant());
            case CqlParser.MarkerOperandContext operand -> buildMarker(operand.marker());
            case CqlParser.TypeHintOperandContext operand -> buildTypeHint(operand);
            case CqlParser.CompoundOperandContext operand -> buildCompoundLiteral(operand.compoundLiteral());
            case CqlParser.FunctionOperandContext operand ->
                buildSuffixes(
                        buildFunctionCall(operand.functionCall()),
                        operand.functionCall().columnSuffix());
            case CqlParser.ColumnOperandContext operand -> buildColumnReference(operand.columnReference());
            default -> new Expression.Negation(buildOperand(context.getChild(CqlParser.OperandContext.class, 0)));
        };
    }

    Expression buildColumnReference(CqlParser.ColumnReferenceContext context) {
        return buildSuffixes(new Expression.ColumnName(buildIdentifier(context.identifier())), context.columnSuffix());
    }

    /** Builds {@code constant} if there is one, otherwise {@code marker}. */
    Expression buildValue(CqlParser.@Nullable ConstantContext constant, CqlParser.MarkerContext marker) {
        return constant != null ? buildLiteral(constant) : buildMarker(marker);
    }

    Expression buildMarker(CqlParser.MarkerContext context) {
        String name = context.identifier() == null ? null : buildIdentifier(context.identifier());
        return new Expression.Marker(markerCount++, name);
    }

    /** Builds the children from {@code start} to {@code end}, exclusive, which alternate between operands and operators. */
    private Expression buildSum(CqlParser.ExpressionContext context, int start, int end) {
        QueryLimits.checkLimit(
                "the number of operators in an expression", (end - start) / 2, QueryLimits.MAX_OPERATOR_COUNT);
        Expression sum = null;
        char sumOperator = '+';
        Expression product = buildOperand((CqlParser.OperandContext) context.getChild(start));
        for (int index = start + 1; index < end; index += 2) {
            char operator = context.getChild(index).getText().charAt(0);
            if (operator == ':') {
                throw createEntryError(context);
            }
            Expression operand = buildOperand((CqlParser.OperandContext) context.getChild(index + 1));
            if (operator == '+' || operator == '-') {
                sum = sum == null ? product : new Expression.Arithmetic(sumOperator, sum, product);
                sumOperator = operator;
                product = operand;
            } else {
                product = new Expression.Arithmetic(operator, product, operand);
            }
        }
        return sum == null ? product : new Expression.Arithmetic(sumOperator, sum, product);
    }

    private Expression buildSuffixes(Expression container, List<CqlParser.ColumnSuffixContext> suffixes) {
        QueryLimits.checkLimit("the nesting depth", suffixes.size() + 1L, QueryLimits.MAX_NESTING_DEPTH);
        Expression value = container;
        for (CqlParser.ColumnSuffixContext suffix : suffixes) {
            value = buildSuffix(value, suffix);
        }
        return value;
    }

    private Expression buildSuffix(Expression value, CqlParser.ColumnSuffixContext context) {
        if (context.identifier() != null) {
            return new Expression.Field(value, buildIdentifier(context.identifier()));
        }
        if (context.range == null) {
            return new Expression.Element(value, buildExpression(context.first));
        }
        Expression first = context.first == null ? null : buildExpression(context.first);
        if (context.range.getType() == CqlLexer.INTEGER_AND_DOTS) {
            first = new Literal(LiteralKind.INTEGER, context.range.getText().replace(".", ""));
        }
        return new Expression.ElementSlice(value, first, context.last == null ? null : buildExpression(context.last));
    }

    private Expression buildTypeHint(CqlParser.TypeHintOperandContext context) {
        QueryLimits.checkLimit("the nesting depth", context.getChildCount(), QueryLimits.MAX_NESTING_DEPTH);
        Expression value = switch (context.children.getLast()) {
            case CqlParser.CompoundLiteralContext literal -> buildCompoundLiteral(literal);
            case CqlParser.FunctionCallContext call -> buildSuffixes(buildFunctionCall(call), call.columnSuffix());
            case CqlParser.ColumnReferenceContext reference -> buildColumnReference(reference);
            default -> buildValue(context.constant(), context.marker());
        };
        for (CqlParser.TypeHintContext hint : context.typeHint().reversed()) {
            value = new Expression.TypeHint(NameBuilder.buildHintedType(hint), value);
        }
        return value;
    }

    private Expression buildCompoundLiteral(CqlParser.CompoundLiteralContext context) {
        CqlParser.ExpressionsContext elements = context.expressions();
        return switch (context.getStart().getText()) {
            case "(" -> new Expression.Tuple(buildExpressions(elements));
            case "[" -> new Expression.ListLiteral(buildExpressions(elements));
            default ->
                elements == null || findColonIndex(elements.expression(0)) < 0
                        ? new Expression.SetLiteral(buildExpressions(elements))
                        : buildMapLiteral(elements);
        };
    }

    private Expression buildMapLiteral(CqlParser.ExpressionsContext context) {
        List<Expression> keysAndValues = new ArrayList<>();
        for (CqlParser.ExpressionContext entry : context.expression()) {
            int colonIndex = findColonIndex(entry);
            if (colonIndex < 0) {
                throw createEntryError(entry);
            }
            keysAndValues.add(buildSum(entry, 0, colonIndex));
            keysAndValues.add(buildSum(entry, colonIndex + 1, entry.getChildCount()));
        }
        return new Expression.MapLiteral(keysAndValues);
    }

    private Expression buildFunctionCall(CqlParser.FunctionCallContext context) {
        if (context.keyspace != null && !buildIdentifier(context.keyspace).equals("system")) {
            throw createUnsupported(UnsupportedFeatures.USER_FUNCTIONS);
        }
        String name = context.name == null ? "token" : buildIdentifier(context.name);
        List<Expression> arguments =
                context.wildcard != null ? List.of(new Expression.Wildcard()) : buildExpressions(context.expressions());
        if (context.AS() == null) {
            return new Expression.FunctionCall(name, arguments);
        }
        if (!name.equals("cast") || arguments.size() != 1) {
            throw StatementParser.createSyntaxError(
                    context.AS().getSymbol(), "unexpected 'AS' outside CAST(value AS type)");
        }
        return new Expression.Cast(arguments.getFirst(), NameBuilder.buildType(context.type()));
    }

    private static int findColonIndex(CqlParser.ExpressionContext context) {
        for (int index = 1; index < context.getChildCount(); index += 2) {
            if (context.getChild(index).getText().equals(":")) {
                return index;
            }
        }
        return -1;
    }

    private static QueryException createEntryError(CqlParser.ExpressionContext context) {
        return StatementParser.createSyntaxError(
                context.getStart(), "expected ':' once in each entry of a map or user type literal, and nowhere else");
    }
}
