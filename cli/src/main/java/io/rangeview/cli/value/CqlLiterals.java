package io.rangeview.cli.value;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.parse.Expression;
import io.rangeview.query.parse.StatementParser;
import io.rangeview.query.parse.WriteStatement;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rewrites the CQL literal of a collection, tuple or user type, as cqlsh's {@code COPY TO} writes it, as JSON. */
final class CqlLiterals {
    private CqlLiterals() {}

    /** Returns null if {@code text} is no such literal. Every scalar but a fraction becomes a JSON string. */
    static @Nullable String convertToJson(String text) {
        try {
            var insert = (WriteStatement.Insert)
                    StatementParser.parseStatement("INSERT INTO k.t (c) VALUES (" + text + ")", null)
                            .statement();
            JsonNode json = convertExpression(insert.values().getFirst());
            return insert.values().size() == 1 && json.isContainerNode() ? json.toString() : null;
        } catch (QueryException | IllegalArgumentException _) {
            return null;
        }
    }

    private static JsonNode convertExpression(Expression expression) {
        return switch (expression) {
            // A string would be read with the file's decimal separator.
            case Expression.Literal(Expression.LiteralKind kind, String text)
            when kind == Expression.LiteralKind.FLOAT && text.contains(".") ->
                JsonNodeFactory.instance.rawValueNode(
                        new RawValue((text.startsWith("-") ? "-" : "") + new BigDecimal(text).abs()));
            case Expression.Literal(Expression.LiteralKind kind, String text) ->
                kind == Expression.LiteralKind.NULL
                        ? JsonNodeFactory.instance.nullNode()
                        : JsonNodeFactory.instance.textNode(text);
            case Expression.ListLiteral(List<Expression> elements) -> convertElements(elements);
            case Expression.SetLiteral(List<Expression> elements) -> convertElements(elements);
            case Expression.Tuple(List<Expression> elements) -> convertElements(elements);
            case Expression.MapLiteral(List<Expression> keysAndValues) -> convertEntries(keysAndValues);
            default -> throw new IllegalArgumentException("expected a literal");
        };
    }

    private static ArrayNode convertElements(List<Expression> elements) {
        return JsonNodeFactory.instance
                .arrayNode()
                .addAll(elements.stream().map(CqlLiterals::convertExpression).toList());
    }

    private static ObjectNode convertEntries(List<Expression> keysAndValues) {
        ObjectNode object = JsonNodeFactory.instance.objectNode();
        for (int index = 0; index < keysAndValues.size(); index += 2) {
            if (object.replace(convertKey(keysAndValues.get(index)), convertExpression(keysAndValues.get(index + 1)))
                    != null) {
                throw new IllegalArgumentException("duplicate key");
            }
        }
        return object;
    }

    private static String convertKey(Expression key) {
        if (key instanceof Expression.ColumnName(String fieldName)) {
            return fieldName;
        }
        JsonNode json = convertExpression(key);
        return json.isTextual() ? json.textValue() : json.toString();
    }
}
