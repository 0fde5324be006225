package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.CqlSession;
import io.rangeview.cli.client.CqlSessions;
import io.rangeview.cli.command.QualifiedName;
import io.rangeview.cli.command.SourceConnectionArguments;
import io.rangeview.cli.command.TablePart;
import io.rangeview.cli.console.ProgressPrinter;
import io.rangeview.cli.transfer.TableLayout.TableColumn;
import io.rangeview.cli.value.ValueTypes;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "compare",
        description = {
            "Compare the values and TTLs of a table with those in a source cluster, while both take the same writes.",
            "Prints the key of each row that differs, and then exits 1."
        })
public final class CompareCommand extends TableCommand {
    @Mixin
    SourceConnectionArguments sourceConnection;

    @Option(names = "--source-table", paramLabel = "KS.T", description = "The table in the source (default: --table).")
    @Nullable
    QualifiedName sourceTableName;

    @Option(names = "--part", paramLabel = "I/N", description = PART_DESCRIPTION)
    TablePart part = TablePart.WHOLE;

    @Option(
            names = "--fix",
            description = "Overwrite or delete what differs from the source. Only while the source takes every write.")
    boolean fixesDifferences;

    @Option(names = "--no-row-markers", description = "For --fix. " + NO_ROW_MARKERS_DESCRIPTION)
    boolean omitsRowMarkers;

    @Option(
            names = "--settle-time",
            paramLabel = "SECONDS",
            defaultValue = "5",
            description =
                    "The longest time that a write takes to reach both clusters, plus the clock skew of the clients (default: ${DEFAULT-VALUE}).")
    int settleSeconds;

    @Option(
            names = "--max-differences",
            paramLabel = "N",
            defaultValue = "1000",
            description = "Stop when more rows than this differ (default: ${DEFAULT-VALUE}).")
    long maxDifferenceCount;

    @Option(
            names = "--concurrency",
            paramLabel = "N",
            defaultValue = "8",
            description = "Token intervals that are compared at once (default: ${DEFAULT-VALUE}).")
    int concurrency;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Duration retryTimeout = getRetryTimeout();
        checkOptionRange("--settle-time", settleSeconds, 1, 3600);
        checkOptionRange("--max-differences", maxDifferenceCount, 0, Long.MAX_VALUE);
        checkOptionRange("--concurrency", concurrency, 1, 256);
        try (CqlSession source = sourceConnection.openCqlSession(REQUEST_TIMEOUT);
                CqlSession target = connection.openCqlSession(REQUEST_TIMEOUT)) {
            compareTables(new RetryingSession(source, retryTimeout), new RetryingSession(target, retryTimeout));
        }
        return ExitCode.OK;
    }

    private void compareTables(RetryingSession source, RetryingSession target) throws InterruptedException {
        TableLayout sourceTable =
                loadBaseTable(source.session(), Objects.requireNonNullElse(sourceTableName, tableName), "source");
        TableLayout targetTable = loadBaseTable(target.session(), tableName, "target");
        checkEqualColumns(sourceTable, targetTable);
        boolean isSameCluster = !Collections.disjoint(
                source.session().getMetadata().getNodes().keySet(),
                target.session().getMetadata().getNodes().keySet());
        if (isSameCluster && sourceTable.name().equals(targetTable.name())) {
            throw new TransferException("--source-host and --host belong to the same cluster");
        }
        TableLayout table = targetTable.withWriteTimeColumns();
        var report = new ComparisonReport(table, maxDifferenceCount, getOutput());
        var comparer = new TableComparer(
                new CellReader(source, sourceTable.replaceColumns(table.columns())),
                new CellReader(target, table),
                table,
                Duration.ofSeconds(settleSeconds),
                fixesDifferences ? createFixer(target, table) : null,
                report);
        try {
            comparer.compareRows(part, concurrency, new ProgressPrinter(getErrorOutput()));
        } catch (TransferException failure) {
            throw new TransferException(failure.getMessage() + "; it read " + report.describeCounts(), failure);
        }
        getOutput().println("Compared " + report.describeCounts() + ".");
        if (report.hasDifferences()) {
            throw new TransferException(
                    fixesDifferences
                            ? "the tables differed; compare them again to verify the fixes"
                            : "the tables differ; --fix makes the target equal to the source");
        }
    }

    /** Refuses any target but Rangeview, so that swapped hosts cannot damage a Cassandra source. */
    private RowFixer createFixer(RetryingSession target, TableLayout table) {
        if (!CqlSessions.isRangeview(target.session())) {
            throw new TransferException("--fix writes to --host, which is not a Rangeview node");
        }
        return new RowFixer(target, table, !omitsRowMarkers && !table.hasCounters());
    }

    private static TableLayout loadBaseTable(CqlSession session, QualifiedName name, String clusterRole) {
        try {
            TableLayout table = TableLayout.loadLayout(session, name.keyspace(), name.name());
            if (table.isView()) {
                throw new TransferException(table.name() + " is a view; compare its base table");
            }
            return table;
        } catch (TransferException failure) {
            throw new TransferException("in the " + clusterRole + ", " + failure.getMessage(), failure);
        }
    }

    private static void checkEqualColumns(TableLayout source, TableLayout target) {
        List<String> differentNames = Stream.concat(source.columns().stream(), target.columns().stream())
                .filter(column -> !hasColumn(source, column) || !hasColumn(target, column))
                .map(column -> column.name().asCql(true))
                .distinct()
                .toList();
        if (!differentNames.isEmpty()) {
            throw new TransferException("the source and the target differ in the definition of column "
                    + String.join(", ", differentNames));
        }
        if (!TableLayout.joinNames(source.getPrimaryKey()).equals(TableLayout.joinNames(target.getPrimaryKey()))) {
            throw new TransferException("the source and the target differ in the order of their key columns");
        }
    }

    private static boolean hasColumn(TableLayout table, TableColumn expected) {
        return table.columns().stream()
                .anyMatch(column -> column.name().equals(expected.name())
                        && column.kind() == expected.kind()
                        && ValueTypes.haveEqualStructure(column.type(), expected.type())
                        && column.isMultiCell() == expected.isMultiCell());
    }
}
