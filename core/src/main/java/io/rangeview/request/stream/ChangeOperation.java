package io.rangeview.request.stream;

import java.util.Locale;

/** The kind of a row in the result of a {@link ChangeRequest}. */
public enum ChangeOperation {
    INSERT,
    UPDATE,
    DELETE,
    EXPIRE,
    TRUNCATE,
    /** No change. Every write to the range that was acknowledged before the read precedes it. */
    END,
    /** No change. It has the first cursor of a range. */
    START;

    private final String text = name().toLowerCase(Locale.ROOT);

    public String getText() {
        return text;
    }

    boolean coversWholeRange() {
        return this == TRUNCATE || this == END || this == START;
    }
}
