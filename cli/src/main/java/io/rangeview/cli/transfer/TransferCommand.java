package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.CqlSession;
import io.rangeview.cli.console.Quantities;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What {@code import} and {@code export} share: the file and the session. */
abstract class TransferCommand extends TableCommand {
    @Parameters(paramLabel = "FILE", description = "The file, or - for standard input or output.")
    Path file;

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "csv, tsv or jsonl (default: by the file's extension, else csv).")
    @Nullable
    FileFormat format;

    @Option(
            names = "--keep-ttl",
            description = "The file also holds when each value expires. Pass it to export and import.")
    boolean keepsTtl;

    @Option(
            names = "--keep-writetime",
            description =
                    "The file also holds the write time and the expiry of each cell, so its import undoes no later write or"
                            + " delete. Pass it to export and import.")
    boolean keepsWriteTime;

    @Option(names = "--resume", description = "Continue an interrupted run from its checkpoint.")
    boolean isResumed;

    private final long startNanos = System.nanoTime();

    @Override
    public final Integer call() throws IOException, InterruptedException {
        Duration retryTimeout = getRetryTimeout();
        if (isResumed && isStandardStream()) {
            throw createUsageError("--resume needs a file");
        }
        // Path has replaced the two slashes of a URL by one.
        if (file.toString().matches("[A-Za-z][A-Za-z0-9+.-]+:/.*") && !Files.isDirectory(file.getName(0))) {
            throw createUsageError("FILE must be a local path, because only backups support S3; pass - and use a pipe");
        }
        checkOptions();
        try (CqlSession session = connection.openCqlSession(REQUEST_TIMEOUT)) {
            TableLayout table = TableLayout.loadLayout(session, tableName.keyspace(), tableName.name());
            return transferRows(new RetryingSession(session, retryTimeout), addTimeColumns(table));
        }
    }

    private TableLayout addTimeColumns(TableLayout table) {
        if (table.hasCounters() && (keepsWriteTime || keepsTtl)) {
            throw new TransferException(
                    table.name()
                            + " has counters, which do not expire and cannot be merged by write time; omit --keep-ttl and --keep-writetime");
        }
        if (keepsWriteTime) {
            return table.withWriteTimeColumns();
        }
        return keepsTtl ? table.withExpiryColumns() : table;
    }

    abstract void checkOptions() throws IOException;

    /** Returns the exit code. */
    abstract int transferRows(RetryingSession session, TableLayout table) throws IOException, InterruptedException;

    final FileFormat getFormat() {
        return format == null ? FileFormat.inferFormat(file) : format;
    }

    final boolean isStandardStream() {
        return file.toString().equals("-");
    }

    final String describeResult(String verb, long rowCount) {
        String duration = Quantities.formatSeconds(Duration.ofNanos(System.nanoTime() - startNanos));
        return String.format(Locale.ROOT, "%s %,d %s in %s.", verb, rowCount, rowCount == 1 ? "row" : "rows", duration);
    }
}
