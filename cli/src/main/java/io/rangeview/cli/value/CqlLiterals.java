package io.rangeview.cli.value;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.DataTypes;
import com.datastax.oss.driver.api.core.type.MapType;
import com.datastax.oss.driver.api.core.type.TupleType;
import com.datastax.oss.driver.api.core.type.UserDefinedType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.parse.CqlLexer;
import io.rangeview.query.parse.Expression;
import io.rangeview.query.parse.StatementParser;
import io.rangeview.query.parse.WriteStatement;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Rewrites the CQL literal of a collection, tuple or user type, as cqlsh's {@code COPY TO} writes it, as JSON. */
final class CqlLiterals {
    private static final Pattern JSON_FRACTION = Pattern.compile("-?(?:0|[1-9]\\d*)\\.\\d+(?:[eE][+-]?\\d+)?");

    /** The source texts of the tokens in their order, by the text that the parser gives them. That is in lower case, unless quoted. */
    private final Map<String, Queue<String>> sourceTexts = new HashMap<>();

    private final boolean hasComment;

    private CqlLiterals(String text) {
        var lexer = new CqlLexer(CharStreams.fromString(text));
        lexer.removeErrorListeners();
        List<? extends Token> tokens = lexer.getAllTokens();
        // The lexer skips only whitespace and comments.
        hasComment = countNonWhitespace(text)
                != tokens.stream()
                        .mapToLong(token -> countNonWhitespace(token.getText()))
                        .sum();
        for (Token token : tokens) {
            boolean isQuoted = token.getType() == CqlLexer.QUOTED_IDENTIFIER;
            String sourceText =
                    isQuoted ? CqlIdentifier.fromCql(token.getText()).asInternal() : token.getText();
            sourceTexts
                    .computeIfAbsent(
                            isQuoted ? sourceText : sourceText.toLowerCase(Locale.ROOT), _ -> new ArrayDeque<>(1))
                    .add(sourceText);
        }
    }

    private static long countNonWhitespace(String text) {
        return text.chars()
                .filter(character -> !Character.isWhitespace(character))
                .count();
    }

    /**
     * Returns null if {@code text} is no such literal. Every scalar but a fraction or NaN becomes a JSON string.
     *
     * @throws IllegalArgumentException if the literal has a comment, which may be data
     */
    static @Nullable String convertToJson(String text, DataType type) {
        CqlLiterals literals;
        JsonNode json;
        try {
            var insert = (WriteStatement.Insert)
                    StatementParser.parseStatement("INSERT INTO k.t (c) VALUES (" + text + ")", null)
                            .statement();
            literals = new CqlLiterals(text);
            json = literals.convertExpression(insert.values().getFirst(), type);
            if (insert.values().size() != 1 || !json.isContainerNode()) {
                return null;
            }
        } catch (QueryException | IllegalArgumentException _) {
            return null;
        }
        if (literals.hasComment) {
            throw ScalarParser.createFailure(
                    text, type, "an unquoted --, // or /* starts a comment; quote or remove it");
        }
        return json.toString();
    }

    private JsonNode convertExpression(Expression expression, DataType type) {
        return switch (expression) {
            case Expression.Literal(Expression.LiteralKind kind, String text) -> convertLiteral(kind, text, type);
            case Expression.ListLiteral(List<Expression> elements) -> convertElements(elements, type);
            case Expression.SetLiteral(List<Expression> elements)
            when elements.isEmpty() && (type instanceof MapType || type instanceof UserDefinedType) ->
                JsonNodeFactory.instance.objectNode();
            case Expression.SetLiteral(List<Expression> elements) -> convertElements(elements, type);
            case Expression.Tuple(List<Expression> elements) -> convertElements(elements, type);
            case Expression.MapLiteral(List<Expression> keysAndValues) -> convertEntries(keysAndValues, type);
            default -> throw new IllegalArgumentException("expected a literal");
        };
    }

    private JsonNode convertLiteral(Expression.LiteralKind kind, String text, DataType type) {
        if (kind == Expression.LiteralKind.STRING) {
            return JsonNodeFactory.instance.textNode(text);
        }
        String sourceText = takeSourceText(text);
        if (kind == Expression.LiteralKind.NULL) {
            return JsonNodeFactory.instance.nullNode();
        }
        if (text.equals("nan")) {
            return JsonNodeFactory.instance.rawValueNode(new RawValue("NaN"));
        }
        if (kind != Expression.LiteralKind.FLOAT || !text.contains(".")) {
            return JsonNodeFactory.instance.textNode(sourceText);
        }
        // A string would be read with the file's decimal separator.
        if (JSON_FRACTION.matcher(text).matches()) {
            return JsonNodeFactory.instance.rawValueNode(new RawValue(sourceText));
        }
        return ValueTypes.isNumber(type)
                ? JsonNodeFactory.instance.rawValueNode(
                        new RawValue((text.startsWith("-") ? "-" : "") + new BigDecimal(text).abs()))
                : JsonNodeFactory.instance.textNode(sourceText);
    }

    private String takeSourceText(String parsedText) {
        Queue<String> texts = sourceTexts.get(parsedText);
        return texts == null || texts.isEmpty() ? parsedText : texts.remove();
    }

    private ArrayNode convertElements(List<Expression> elements, DataType type) {
        ArrayNode array = JsonNodeFactory.instance.arrayNode();
        for (Expression element : elements) {
            array.add(convertExpression(element, getSubtype(type, type instanceof TupleType ? array.size() : 0)));
        }
        return array;
    }

    private ObjectNode convertEntries(List<Expression> keysAndValues, DataType type) {
        ObjectNode object = JsonNodeFactory.instance.objectNode();
        for (int index = 0; index < keysAndValues.size(); index += 2) {
            String key = convertKey(keysAndValues.get(index), type);
            int subtypeIndex = type instanceof UserDefinedType userType
                    ? new NameMatcher(userType.getFieldNames()).findIndex(key)
                    : 1;
            if (object.replace(key, convertExpression(keysAndValues.get(index + 1), getSubtype(type, subtypeIndex)))
                    != null) {
                throw new IllegalArgumentException("duplicate key");
            }
        }
        return object;
    }

    /** An unquoted field name is in lower case, as in CQL. The key of a map keeps its case. */
    private String convertKey(Expression key, DataType containerType) {
        boolean isField = containerType instanceof UserDefinedType;
        DataType keyType = isField ? DataTypes.TEXT : getSubtype(containerType, 0);
        String parsedText = switch (key) {
            case Expression.ColumnName(String name) -> name;
            case Expression.Literal(Expression.LiteralKind kind, String text)
            when kind != Expression.LiteralKind.STRING && ValueTypes.isText(keyType) -> text;
            default -> null;
        };
        if (parsedText != null) {
            String sourceText = takeSourceText(parsedText);
            return isField ? parsedText : sourceText;
        }
        JsonNode json = convertExpression(key, keyType);
        return json.isTextual() ? json.textValue() : json.toString();
    }

    /** Returns text if {@code type} has no subtype at {@code index}. {@link ValueParser} then reports the mismatch. */
    private static DataType getSubtype(DataType type, int index) {
        List<DataType> subtypes = ValueTypes.listSubtypes(type);
        return index >= 0 && index < subtypes.size() ? subtypes.get(index) : DataTypes.TEXT;
    }
}
