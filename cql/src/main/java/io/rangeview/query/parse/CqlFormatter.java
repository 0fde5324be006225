package io.rangeview.query.parse;

import static io.rangeview.schema.Names.formatName;

import io.rangeview.schema.Names;
import io.rangeview.schema.Operator;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes expressions and restrictions as CQL text. */
public final class CqlFormatter {
    private CqlFormatter() {}

    /** Formats restrictions of whole columns as a {@code WHERE} clause without its keyword. */
    public static String formatRelations(List<Relation> relations) {
        return relations.stream().map(CqlFormatter::formatRelation).collect(Collectors.joining(" AND "));
    }

    public static String formatExpression(Expression expression) {
        return switch (expression) {
            case Expression.Literal literal ->
                literal.kind() == Expression.LiteralKind.STRING
                        ? "'" + literal.text().replace("'", "''") + "'"
                        : literal.text();
            case Expression.Marker marker -> marker.name() == null ? "?" : ":" + formatName(marker.name());
            case Expression.ColumnName column -> formatName(column.name());
            case Expression.FunctionCall call -> call.name() + formatList(call.arguments());
            case Expression.Wildcard _ -> "*";
            case Expression.Tuple tuple -> formatList(tuple.elements());
            case Expression.ListLiteral list -> "[" + formatElements(list.elements()) + "]";
            case Expression.SetLiteral set -> "{" + formatElements(set.elements()) + "}";
            case Expression.MapLiteral map -> formatEntries(map.keysAndValues());
            case Expression.Element element ->
                formatExpression(element.collection()) + "[" + formatExpression(element.key()) + "]";
            case Expression.ElementSlice slice ->
                formatExpression(slice.collection()) + "[" + formatBound(slice.first()) + ".."
                        + formatBound(slice.last()) + "]";
            case Expression.Field field -> formatExpression(field.value()) + "." + formatName(field.name());
            case Expression.TypeHint hint -> "(" + hint.type() + ")" + formatExpression(hint.value());
            case Expression.Cast cast -> "cast(" + formatExpression(cast.value()) + " as " + cast.type() + ")";
            case Expression.Arithmetic(char operator, Expression left, Expression right) ->
                formatExpression(left) + " " + operator + " " + formatExpression(right);
            case Expression.Negation negation -> formatNegation(formatExpression(negation.value()));
        };
    }

    private static String formatRelation(Relation relation) {
        Operator operator = relation.operator();
        String names = relation.columnNames().stream().map(Names::formatName).collect(Collectors.joining(", "));
        String left = relation.kind() == Relation.Kind.COLUMN_TUPLE ? "(" + names + ")" : names;
        String text = left + " " + operator.getSymbol();
        return operator.isNullTest() ? text : text + " " + formatExpression(relation.operand());
    }

    /** Two adjacent minus signs would start a comment. */
    private static String formatNegation(String operand) {
        return (operand.startsWith("-") ? "- " : "-") + operand;
    }

    private static String formatList(List<Expression> expressions) {
        return "(" + formatElements(expressions) + ")";
    }

    private static String formatElements(List<Expression> expressions) {
        return expressions.stream().map(CqlFormatter::formatExpression).collect(Collectors.joining(", "));
    }

    private static String formatEntries(List<Expression> keysAndValues) {
        StringJoiner text = new StringJoiner(", ", "{", "}");
        for (int index = 0; index < keysAndValues.size(); index += 2) {
            text.add(
                    formatExpression(keysAndValues.get(index)) + ": " + formatExpression(keysAndValues.get(index + 1)));
        }
        return text.toString();
    }

    private static String formatBound(@Nullable Expression bound) {
        return bound == null ? "" : formatExpression(bound);
    }
}
