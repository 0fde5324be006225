package io.rangeview.query.parse;

import io.rangeview.schema.Operator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Writes names, expressions and restrictions as CQL text. */
public final class CqlFormatter {
    private static final Pattern UNQUOTED_NAME = Pattern.compile("[a-z][a-z0-9_]*");

    /** The words that {@code Cql.g4} does not accept as an identifier. */
    private static final Pattern RESERVED_WORD = Pattern.compile(
            "allow|alter|and|as|asc|begin|by|columnfamily|create|delete|desc|describe|drop|false|from|grant|if|in"
                    + "|index|infinity|insert|into|is|keyspace|limit|materialized|modify|nan|not|null|on|or|order"
                    + "|primary|revoke|schema|select|set|table|to|token|true|truncate|update|use|using|view|where|with");

    private CqlFormatter() {}

    /** Quotes {@code name} if it needs quotes. */
    public static String formatName(String name) {
        boolean needsQuotes = !UNQUOTED_NAME.matcher(name).matches()
                || RESERVED_WORD.matcher(name).matches();
        return needsQuotes ? '"' + name.replace("\"", "\"\"") + '"' : name;
    }

    /** Formats restrictions of single columns as a {@code WHERE} clause without its keyword. */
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
            case Expression.TypeHint hint -> "(" + hint.typeName() + ")" + formatExpression(hint.value());
        };
    }

    private static String formatRelation(Relation relation) {
        Operator operator = relation.operator();
        String text = formatName(relation.columnNames().getFirst()) + " " + operator.getSymbol();
        return operator == Operator.IS_NOT_NULL ? text : text + " " + formatExpression(relation.operand());
    }

    private static String formatList(List<Expression> expressions) {
        return expressions.stream().map(CqlFormatter::formatExpression).collect(Collectors.joining(", ", "(", ")"));
    }
}
