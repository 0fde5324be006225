package io.rangeview.cli.transfer;

import io.rangeview.cli.console.InputText;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the records of an import file in order, and skips empty ones. */
interface RowSource {
    /** Admits the largest row, 16 MiB, in hexadecimal. */
    int MAX_RECORD_LENGTH = 40 << 20;

    /** A record whose values are still text. Any thread may call {@code parser}, which can throw {@link TransferException}. */
    record UnparsedRow(long characterCount, Supplier<InputRow> parser) {}

    /**
     * Returns the next record that starts at {@code firstLineNumber} or later, or null at the end of the file.
     *
     * @throws TransferException if the start of the next record cannot be determined
     */
    @Nullable
    UnparsedRow readRow(long firstLineNumber) throws IOException;

    static RowSource openSource(InputStream input, TableLayout table, InputOptions options, PrintWriter log)
            throws IOException {
        BufferedReader reader = InputText.openReader(input, options.charset());
        return options.format() == FileFormat.JSONL
                ? new JsonLinesSource(reader, table, options)
                : new CsvSource(reader, table, options, log);
    }
}
