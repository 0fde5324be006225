package io.rangeview.cli.value;

import com.datastax.oss.driver.api.core.type.DataType;
import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Collects the numbers of a row that depend on the decimal separator, also inside collections. Not thread-safe. */
public final class NumberFinder {
    /** The start of a JSON or CQL string that may be a number with a point or a comma. */
    private static final Pattern QUOTED_NUMBER_PREFIX =
            Pattern.compile("[\"'](?:[^\".,:]{1,64}+[.,][\\d\"']|[.,]\\d++[\"'])");

    private final List<String> numbers = new ArrayList<>();
    private final ValueParser valueParser;

    public NumberFinder(Notation notation) {
        this.valueParser = new ValueParser(notation, text -> numbers.add(ValueTypes.stripSpaces(text)));
    }

    /** A quick test that spares most JSON texts a second parse. */
    public static boolean mayHaveQuotedNumber(String json) {
        return QUOTED_NUMBER_PREFIX.matcher(json).find();
    }

    /** Returns the numbers in {@code text}, a value of the composite {@code type}, up to its first error. */
    public List<String> listNumbers(String text, DataType type) {
        numbers.clear();
        try {
            if (mayHaveQuotedNumber(text)) {
                valueParser.parseText(text, type);
            }
        } catch (IllegalArgumentException _) {
            // The import rejects this row.
        }
        return List.copyOf(numbers);
    }

    /** Returns the numbers in the value at the current token of {@code parser}. An invalid value throws {@link IllegalArgumentException}. */
    public List<String> readNumbers(JsonParser parser, DataType type) throws IOException {
        numbers.clear();
        valueParser.readJson(parser, type);
        return List.copyOf(numbers);
    }
}
