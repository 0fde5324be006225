package io.rangeview.client.stream;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A point in the change stream of a whole table: one cursor for each range. Immutable. */
public final class StreamPosition {
    private static final String FORMAT_TAG = "rangeview-changes-1";
    private static final int HEADER_FIELD_COUNT = 3;
    private static final Pattern FIELD = Pattern.compile("[^\\s\\uFEFF]+");

    private final long generation;
    private final List<String> cursors;

    StreamPosition(long generation, List<String> cursors) {
        this.generation = generation;
        this.cursors = List.copyOf(cursors);
    }

    /** @throws IllegalArgumentException unless {@code text} is a whole result of {@link #formatText} */
    public static StreamPosition parseText(String text) {
        List<String> fields =
                FIELD.matcher(text).results().map(MatchResult::group).collect(Collectors.toList());
        int cursorCount = fields.size() - HEADER_FIELD_COUNT;
        if (cursorCount <= 0
                || !fields.get(0).equals(FORMAT_TAG)
                || !fields.get(1).matches("[0-9]{1,18}")) {
            throw new IllegalArgumentException("it is not a position in a change stream");
        }
        if (!fields.get(2).equals(String.valueOf(cursorCount))) {
            throw new IllegalArgumentException("it has " + cursorCount + " cursors, and should have " + fields.get(2));
        }
        return new StreamPosition(Long.parseLong(fields.get(1)), fields.subList(HEADER_FIELD_COUNT, fields.size()));
    }

    public String formatText() {
        return FORMAT_TAG + " " + generation + " " + cursors.size() + "\n" + String.join("\n", cursors) + "\n";
    }

    /** Returns this position with {@code cursor} for the range at {@code rangeIndex}. No truncation may lie between the two. */
    public StreamPosition withCursor(int rangeIndex, String cursor) {
        List<String> newCursors = new ArrayList<>(cursors);
        newCursors.set(rangeIndex, cursor);
        return new StreamPosition(generation, newCursors);
    }

    long getGeneration() {
        return generation;
    }

    List<String> getCursors() {
        return cursors;
    }
}
