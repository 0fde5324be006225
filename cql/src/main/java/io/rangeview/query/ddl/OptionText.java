package io.rangeview.query.ddl;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;

/** Writes and reads the canonical CQL text in which the schema stores the values of options. */
public final class OptionText {
    private OptionText() {}

    public static String quoteText(String text) {
        return "'" + text.replace("'", "''") + "'";
    }

    /** Sorts the entries by key. */
    public static String formatMap(Map<String, String> entries) {
        StringJoiner text = new StringJoiner(", ", "{", "}");
        new TreeMap<>(entries).forEach((key, value) -> text.add(quoteText(key) + ": " + quoteText(value)));
        return text.toString();
    }

    /** Returns the content of each string literal in {@code text}: one for a text, and two for each entry of a map. */
    static List<String> parseStrings(String text) {
        List<String> strings = new ArrayList<>();
        int start = text.indexOf('\'');
        while (start >= 0) {
            int end = text.indexOf('\'', start + 1);
            while (text.startsWith("''", end)) {
                end = text.indexOf('\'', end + 2);
            }
            strings.add(text.substring(start + 1, end).replace("''", "'"));
            start = text.indexOf('\'', end + 1);
        }
        return strings;
    }
}
