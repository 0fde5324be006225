package io.rangeview.cli.transfer;

import java.nio.file.Path;
import java.util.Locale;

/** The formats of import and export files. */
public enum FileFormat {
    CSV,
    /** CSV whose separator is a tab. */
    TSV,
    /** One JSON object a line. */
    JSONL;

    /** Returns {@link #CSV} for an unknown extension. */
    public static FileFormat inferFormat(Path file) {
        return switch (getExtension(file)) {
            case "jsonl", "ndjson", "json" -> JSONL;
            case "tsv" -> TSV;
            default -> CSV;
        };
    }

    /** Returns it in lower case, and empty if the name has none. */
    static String getExtension(Path file) {
        String name = String.valueOf(file.getFileName()).toLowerCase(Locale.ROOT);
        return name.contains(".") ? name.substring(name.lastIndexOf('.') + 1) : "";
    }
}
