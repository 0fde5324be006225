package io.rangeview.bench.history;

import java.util.Locale;

/** The {@code large_cells} option of Rangeview's views. */
public enum LargeCellMode {
    COPY,
    REFERENCE;

    /** Returns the option as CQL text. */
    public String formatOption() {
        return "large_cells = '" + name().toLowerCase(Locale.ROOT) + "'";
    }
}
