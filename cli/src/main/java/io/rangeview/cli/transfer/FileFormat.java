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
        String name = file.toString().toLowerCase(Locale.ROOT);
        return switch (name.substring(name.lastIndexOf('.') + 1)) {
            case "jsonl", "ndjson", "json" -> JSONL;
            case "tsv" -> TSV;
            default -> CSV;
        };
    }
}
