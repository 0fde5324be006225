package io.rangeview.query.ddl;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.parse.Expression;
import io.rangeview.query.parse.Property;
import java.util.Locale;
import java.util.Map;

/** Reads the value of an option. As in Cassandra, a number or boolean may be quoted. */
final class PropertyValues {
    private static final int MAX_VALUE_LENGTH = 8192;

    private PropertyValues() {}

    static String getText(Property property) {
        Expression.Literal value = property.value();
        if (value == null || value.kind() == Expression.LiteralKind.NULL) {
            throw createTypeError(property, "a single value");
        }
        checkLength(property, OptionText.quoteText(value.text()));
        return value.text();
    }

    static Map<String, String> getMap(Property property) {
        if (property.value() != null) {
            throw createTypeError(property, "a map");
        }
        checkLength(property, OptionText.formatMap(property.entries()));
        return property.entries();
    }

    static boolean getBoolean(Property property) {
        return switch (getText(property).toLowerCase(Locale.ROOT)) {
            case "true" -> true;
            case "false" -> false;
            default -> throw createTypeError(property, "true or false");
        };
    }

    static int getInteger(Property property) {
        try {
            return Integer.parseInt(getText(property));
        } catch (NumberFormatException exception) {
            throw createTypeError(property, "an integer");
        }
    }

    static int getInteger(Property property, int minValue, int maxValue) {
        int value = getInteger(property);
        if (value < minValue || value > maxValue) {
            throw createTypeError(property, "from " + minValue + " to " + maxValue);
        }
        return value;
    }

    static double getDouble(Property property) {
        try {
            return Double.parseDouble(getText(property));
        } catch (NumberFormatException exception) {
            throw createTypeError(property, "a number");
        }
    }

    static QueryException createTypeError(Property property, String expectedValue) {
        return createError(
                "option " + property.name() + " must be " + expectedValue + ", got " + property.sourceText());
    }

    static QueryException createError(String message) {
        return new QueryException(QueryException.Kind.CONFIGURATION, message);
    }

    /** Limits the text that {@code DESCRIBE} prints, so that its output is always accepted. */
    private static void checkLength(Property property, String canonicalText) {
        if (canonicalText.length() > MAX_VALUE_LENGTH) {
            throw createError("option " + property.name() + " is longer than " + MAX_VALUE_LENGTH + " characters");
        }
    }
}
