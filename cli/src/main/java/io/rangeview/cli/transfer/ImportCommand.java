package io.rangeview.cli.transfer;

import io.rangeview.cli.client.CqlSessions;
import io.rangeview.cli.command.CommandException;
import io.rangeview.cli.transfer.TableLayout.TableColumn;
import io.rangeview.cli.value.Notation;
import io.rangeview.cli.value.TimestampFormat;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "import",
        description = {
            "Write the rows of a CSV or JSON Lines file to a table.",
            "Of rows with the same key, the last wins. Invalid lines are reported by number, and the exit code is then 1."
        })
public final class ImportCommand extends TransferCommand {
    private static final int MIN_CONCURRENT_BATCH_COUNT = 16;

    @Option(
            names = "--columns",
            split = ",",
            paramLabel = "NAME",
            description = "The columns of a CSV file that has no header.")
    List<String> columnNames = new ArrayList<>();

    @Option(names = "--ignore-extra-columns", description = "Skip columns that the table lacks.")
    boolean ignoresExtraColumns;

    @Option(
            names = "--separator",
            paramLabel = "CHARACTER",
            description = "The CSV separator (default: comma, semicolon, tab or |, whichever the header has).")
    @Nullable
    Character separator;

    @Option(
            names = "--encoding",
            paramLabel = "NAME",
            defaultValue = "UTF-8",
            description = "The encoding of a file without a byte order mark (default: ${DEFAULT-VALUE}).")
    Charset charset;

    @Option(
            names = "--null",
            paramLabel = "TEXT",
            description = "A CSV field with this text is null, like an empty one.")
    @Nullable
    String nullText;

    @Option(
            names = "--literal-backslashes",
            description = "Store CSV text such as a\\nb as written, although it looks escaped.")
    boolean hasLiteralBackslashes;

    @Option(
            names = "--escape",
            paramLabel = "CHARACTER",
            description = "Precedes a quote or itself in a quoted CSV field, as the backslash of DSBulk does.")
    @Nullable
    Character escape;

    @Option(
            names = "--blob-format",
            paramLabel = "FORMAT",
            defaultValue = "hex",
            description = "hex, as in 0xcafe, or base64, as DSBulk writes (default: ${DEFAULT-VALUE}).")
    Notation.BlobFormat blobFormat;

    @Option(
            names = "--apostrophes",
            paramLabel = "ACTION",
            description = "keep or remove the apostrophe of CSV text such as '=1 (default: remove only in an export).")
    ApostropheRule.@Nullable Action apostropheAction;

    @Option(names = "--skip-titles", description = "Skip the lines above the CSV header, even if they look like rows.")
    boolean skipsTitles;

    @Option(names = "--date-order", paramLabel = "ORDER", description = "dmy or mdy, for dates such as 01/02/2030.")
    Notation.@Nullable DateOrder dateOrder;

    @Option(
            names = "--timestamp-format",
            paramLabel = "FORMAT",
            description =
                    "For times that are one number: epoch-millis, epoch-seconds, or a pattern such as yyyyMMddHHmm.")
    @Nullable
    TimestampFormat timestampFormat;

    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            defaultValue = "UTC",
            description = "The zone of timestamps that name none, such as Europe/Oslo (default: ${DEFAULT-VALUE}).")
    ZoneId timeZone;

    @Option(
            names = "--truncate-key-timestamps",
            description = "Truncate timestamps in keys to milliseconds, although distinct keys can then become equal.")
    boolean truncatesKeyTimestamps;

    @Option(
            names = "--decimal-separator",
            paramLabel = "CHARACTER",
            description = "A point or a comma, for numbers such as 1,234.")
    @Nullable
    Character decimalSeparator;

    @Option(
            names = "--max-errors",
            paramLabel = "N",
            defaultValue = "100",
            description = "Stop when more lines than this are rejected (default: ${DEFAULT-VALUE}).")
    long maxRejectedCount;

    @Option(
            names = "--concurrency",
            paramLabel = "N",
            defaultValue = "1000",
            description = "The most rows in flight. Lower it on a busy cluster (default: ${DEFAULT-VALUE}).")
    int concurrency;

    @Option(
            names = "--checkpoint",
            paramLabel = "FILE",
            description = "Where to save the position (default: FILE.checkpoint).")
    @Nullable
    Path checkpointFile;

    @Option(
            names = "--append-only-lists",
            description =
                    "For --keep-writetime. Until the import ends, the application changes a list only by appending to it,"
                            + " replacing it or deleting it.")
    boolean hasAppendOnlyLists;

    @Option(names = "--no-row-markers", description = "For --keep-writetime. " + NO_ROW_MARKERS_DESCRIPTION)
    boolean omitsRowMarkers;

    @Option(
            names = "--ignore-export-age",
            description =
                    "For --keep-writetime. Import rows that were exported more than 9 days ago, although values that were deleted since can return.")
    boolean ignoresExportAge;

    @Override
    void checkOptions() throws IOException {
        if (!keepsWriteTime && (hasAppendOnlyLists || omitsRowMarkers || ignoresExportAge)) {
            throw createUsageError(
                    "--append-only-lists, --no-row-markers and --ignore-export-age need --keep-writetime");
        }
        checkOptionRange("--max-errors", maxRejectedCount, 0, Long.MAX_VALUE);
        checkOptionRange("--concurrency", concurrency, 1, 8000);
        if (decimalSeparator != null && decimalSeparator != '.' && decimalSeparator != ',') {
            throw createUsageError("--decimal-separator must be a point or a comma, got '" + decimalSeparator + "'");
        }
        if (escape != null && (escape.equals(getSeparator()) || escape == '\r' || escape == '\n')) {
            throw createUsageError("--escape must differ from the separator and the line ends, got '" + escape + "'");
        }
        if (!isStandardStream() && !Files.exists(file)) {
            throw new NoSuchFileException(file.toString());
        }
        if (Files.isDirectory(file)) {
            throw new CommandException(file + " is a directory");
        }
    }

    @Override
    int transferRows(RetryingSession session, TableLayout table) throws IOException, InterruptedException {
        boolean isRegularFile = !isStandardStream() && Files.isRegularFile(file);
        Path checkpointPath = Objects.requireNonNullElse(checkpointFile, Path.of(file + ".checkpoint"));
        var notation = new Notation(
                dateOrder, timeZone, decimalSeparator, false, truncatesKeyTimestamps, blobFormat, timestampFormat);
        var options = new InputOptions(
                getFormat(),
                charset,
                getSeparator(),
                columnNames,
                nullText,
                ignoresExtraColumns,
                hasLiteralBackslashes,
                escape,
                apostropheAction,
                skipsTitles,
                notation);
        String optionText = options + " " + List.of(keepsTtl, keepsWriteTime, omitsRowMarkers);
        ImportCheckpoints checkpoints = isRegularFile
                ? ImportCheckpoints.createForFile(checkpointPath, file, table, optionText, getErrorOutput())
                : ImportCheckpoints.createDisabled(getErrorOutput());
        var limits = new Importer.Limits(concurrency, maxRejectedCount);
        var importer = new Importer(createSink(session, table), table, limits, checkpoints, getErrorOutput());
        Importer.Result result;
        try (InputStream input = isStandardStream() ? System.in : Files.newInputStream(file)) {
            result = importer.importRows(input, isRegularFile ? Files.size(file) : 0, options, isResumed);
        }
        getOutput().println(describeResult("Imported", result.importedRowCount()));
        if (result.rejectedRowCount() > 0) {
            throw new CommandException(result.rejectedRowCount()
                    + (result.rejectedRowCount() == 1 ? " line was" : " lines were")
                    + " rejected; correct the file or the options and import it again");
        }
        return ExitCode.OK;
    }

    /** Escapes cannot be found without the separator, so {@code --escape} implies that of the format. */
    private @Nullable Character getSeparator() {
        if (separator != null || escape == null) {
            return separator;
        }
        return getFormat() == FileFormat.TSV ? '\t' : ',';
    }

    private RowSink createSink(RetryingSession session, TableLayout table) {
        if (table.isView()) {
            throw new TransferException(table.name() + " is a view; import into its base table");
        }
        // Cassandra warns of batches on several partitions, and refuses large ones.
        int maxWriteCount =
                CqlSessions.isRangeview(session.session()) ? Math.ceilDiv(concurrency, MIN_CONCURRENT_BATCH_COUNT) : 1;
        var batcher = new WriteBatcher(session, maxWriteCount);
        if (!keepsWriteTime) {
            return new RowInserter(session, table, batcher, InstantSource.system());
        }
        List<TableColumn> lists =
                table.columns().stream().filter(TableColumn::isMultiCellList).toList();
        if (!lists.isEmpty() && !hasAppendOnlyLists) {
            throw new TransferException(
                    "write times cannot order a prepend, a removal or a change by index in the list column "
                            + TableLayout.joinNames(lists)
                            + "; pass --append-only-lists if the application makes none until the import ends");
        }
        return new RowMerger(
                table,
                CellWriter.createWriter(session, table, !omitsRowMarkers, batcher),
                !ignoresExportAge,
                getErrorOutput());
    }
}
