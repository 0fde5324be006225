package io.rangeview.cli.console;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jline.utils.WCWidth;

/** Prints rows under a header, with each column as wide as its longest value. */
public final class TextTable {
    private final List<String> header;
    private final List<List<String>> rows = new ArrayList<>();
    private final int[] columnWidths;

    public TextTable(List<String> header) {
        this.header = List.copyOf(header);
        this.columnWidths = header.stream().mapToInt(TextTable::measureWidth).toArray();
    }

    public TextTable(String... header) {
        this(List.of(header));
    }

    public void addRow(Object... values) {
        if (values.length != header.size()) {
            throw new IllegalArgumentException("expected " + header.size() + " values, got " + values.length);
        }
        List<String> row = Arrays.stream(values).map(String::valueOf).toList();
        for (int index = 0; index < values.length; index++) {
            columnWidths[index] = Math.max(columnWidths[index], measureWidth(row.get(index)));
        }
        rows.add(row);
    }

    public void printTable(PrintWriter output) {
        output.println(formatRow(header));
        List<String> rules = Arrays.stream(columnWidths).mapToObj("-"::repeat).toList();
        output.println("-" + String.join("-+-", rules) + "-");
        // println would flush each row.
        rows.forEach(row -> output.append(formatRow(row)).append(System.lineSeparator()));
        output.flush();
    }

    /** Keeps each row on one line, and keeps stored escape sequences from reaching the terminal. */
    public static String escapeControlCharacters(String text) {
        if (isPrintableAscii(text)) {
            return text;
        }
        StringBuilder escaped = new StringBuilder(text.length());
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character == '\n') {
                escaped.append("\\n");
            } else if (Character.isISOControl(character)) {
                escaped.append("\\x%02x".formatted((int) character));
            } else {
                escaped.append(character);
            }
        }
        return escaped.toString();
    }

    private String formatRow(List<String> row) {
        var line = new StringBuilder();
        for (int index = 0; index < row.size(); index++) {
            String value = row.get(index);
            line.append(index == 0 ? " " : " | ").append(value).repeat(' ', columnWidths[index] - measureWidth(value));
        }
        return line.toString().stripTrailing();
    }

    private static boolean isPrintableAscii(String text) {
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character < ' ' || character > '~') {
                return false;
            }
        }
        return true;
    }

    /** Returns the number of terminal columns: two for a CJK character or an emoji, none for a combining mark. */
    private static int measureWidth(String value) {
        if (isPrintableAscii(value)) {
            return value.length();
        }
        return value.codePoints()
                .map(codePoint -> Math.max(0, WCWidth.wcwidth(codePoint)))
                .sum();
    }
}
