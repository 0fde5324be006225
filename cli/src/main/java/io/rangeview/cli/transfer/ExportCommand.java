package io.rangeview.cli.transfer;

import io.rangeview.cli.command.TablePart;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "export",
        description = {
            "Write the rows of a table or view to a CSV or JSON Lines file, in no particular order.",
            "The file is replaced when the export is complete."
        })
public final class ExportCommand extends TransferCommand {
    private static final Set<String> COMPRESSED_EXTENSIONS =
            Set.of("gz", "gzip", "tgz", "bz2", "xz", "zst", "zstd", "lz4", "snappy", "br", "zip", "7z", "tar");
    private static final Set<String> FOREIGN_EXTENSIONS = Set.of(
            "parquet", "pq", "orc", "avro", "arrow", "feather", "xlsx", "xlsm", "xlsb", "xls", "ods", "xml", "html",
            "yaml", "yml", "sql", "cql", "sqlite", "db", "pdf");

    @Option(names = "--columns", split = ",", paramLabel = "NAME", description = "The columns (default: all).")
    List<String> columnNames = new ArrayList<>();

    @Option(
            names = "--concurrency",
            paramLabel = "N",
            defaultValue = "8",
            description = "Token intervals that are read at once (default: ${DEFAULT-VALUE}).")
    int concurrency;

    @Option(names = "--drop-ttl", description = "Export expiring values without their TTL, instead of stopping at one.")
    boolean dropsTtl;

    @Option(
            names = "--scan-view",
            description =
                    "Read a view itself, not its base table. A row that moves to another partition meanwhile can be missing or repeated.")
    boolean scansView;

    @Option(names = "--part", paramLabel = "I/N", description = PART_DESCRIPTION)
    TablePart part = TablePart.WHOLE;

    @Option(
            names = "--spreadsheet",
            description =
                    "Write CSV in which a spreadsheet keeps text such as 00150, and numbers of over 15 digits, unchanged.")
    boolean isForSpreadsheet;

    @Override
    void checkOptions() {
        if ((keepsTtl || keepsWriteTime) && dropsTtl) {
            throw createUsageError("--drop-ttl excludes --keep-ttl and --keep-writetime");
        }
        if (isForSpreadsheet && getFormat() == FileFormat.JSONL) {
            throw createUsageError("--spreadsheet needs the format csv or tsv");
        }
        checkOptionRange("--concurrency", concurrency, 1, 256);
        String extension = FileFormat.getExtension(file);
        if (COMPRESSED_EXTENSIONS.contains(extension)) {
            throw createUsageError(
                    "export does not compress, so it writes no ." + extension + " file; pass - and use a pipe");
        }
        if (format == null && FOREIGN_EXTENSIONS.contains(extension)) {
            throw createUsageError(
                    "the extension ." + extension + " names another format; export writes .csv, .tsv and .jsonl");
        }
    }

    @Override
    int transferRows(RetryingSession session, TableLayout table) throws IOException, InterruptedException {
        boolean refusesTtl = !keepsTtl && !keepsWriteTime && !dropsTtl;
        var options = new ExportOptions(getFormat(), columnNames, part, refusesTtl, isForSpreadsheet, scansView);
        var exporter = new Exporter(session, table, options, getErrorOutput());
        // System.out would hide a closed pipe or a full disk.
        try (ExportOutput output = isStandardStream()
                ? ExportOutput.wrapStream(new FileOutputStream(FileDescriptor.out))
                : ExportOutput.openFile(file)) {
            long rowCount = exporter.exportRows(output, concurrency, isResumed);
            getErrorOutput().println(describeResult("Exported", rowCount));
        }
        return ExitCode.OK;
    }
}
