package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import com.datastax.oss.driver.api.core.servererrors.UnauthorizedException;
import io.rangeview.cli.client.ServerWarnings;
import io.rangeview.cli.command.TablePart;
import io.rangeview.cli.console.FailureMessages;
import io.rangeview.cli.console.ProgressPrinter;
import io.rangeview.cli.transfer.TableLayout.ColumnKind;
import io.rangeview.cli.transfer.TableLayout.TableColumn;
import io.rangeview.codec.ErrorTag;
import io.rangeview.query.api.QueryLimits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes all rows of a table or view. Worker threads each fetch and encode one page of a token interval. The calling
 * thread appends the pages as they arrive and alone updates the position, so the two always agree.
 *
 * <p>The token intervals are read at different times. So a view whose rows can move between partitions is derived from its base table.
 */
public final class Exporter {
    private static final int SPLITS_PER_WORKER = 8;

    /** A filtered page ends only when it is full or its token interval is read, so those are short. */
    private static final int BASE_SPLIT_COUNT = 1024;

    private final RetryingSession session;
    private final TableLayout table;
    private final List<TableColumn> selectedColumns;
    private final TablePart part;
    private final List<TableColumn> columns;
    private final ExportCheck check;
    private final RowEncoder encoder;
    private final boolean selectsToken;
    private final boolean scansView;
    private final String query;
    private final String identity;
    private final PrintWriter log;
    private final ServerWarnings warnings = new ServerWarnings();

    /** @param page null if the server requires a restart of the unfinished partition */
    private record PageOutcome(int splitIndex, @Nullable ExportPage page, int nextRowCount) {}

    /**
     * One pass over the token intervals of {@code part}. With {@code selectsToken}, each row ends with its view token.
     *
     * @param identity that of its checkpoints
     */
    private record Scan(
            PreparedStatement statement,
            TablePart part,
            boolean selectsToken,
            @Nullable DeferredPartitions partitions,
            String identity) {}

    public Exporter(RetryingSession session, TableLayout table, ExportOptions options, PrintWriter log) {
        this.session = session;
        this.table = table;
        this.part = options.part();
        TableLayout readableTable = table.withReadableColumns();
        this.columns = options.columnNames().isEmpty()
                ? readableTable.columns()
                : findColumns(readableTable, options.columnNames());
        this.check = new ExportCheck(readableTable, columns, options.refusesTtl());
        this.encoder = new RowEncoder(options.format(), columns, options.isForSpreadsheet());
        this.selectedColumns = Stream.concat(columns.stream(), check.getExtraColumns().stream())
                .toList();
        String selectors = RowSelection.formatSelectors(selectedColumns);
        String source = " FROM " + table.name() + " WHERE " + table.formatTokenRestriction();
        this.selectsToken =
                table.isView() && columns.size() + check.getExtraColumns().size() < QueryLimits.MAX_SELECTOR_COUNT;
        this.query = "SELECT " + selectors + (selectsToken ? ", " + table.formatToken() : "") + source;
        this.identity = options.format() + " " + table.id() + " SELECT " + selectors + source + " " + part + " "
                + options.isForSpreadsheet() + " " + TableLayout.joinNames(columns);
        this.scansView = options.scansView();
        this.log = log;
    }

    /** Returns the row count, with that of the runs that this one resumed. */
    public long exportRows(ExportOutput output, int concurrency, boolean isResumed)
            throws IOException, InterruptedException {
        Scan tableScan = new Scan(prepareQuery(), part, selectsToken, null, identity);
        Scan derivingScan = prepareDerivingScan();
        Scan firstScan = Objects.requireNonNullElse(derivingScan, tableScan);
        ExportPosition position;
        if (isResumed) {
            position = output.resumeFromCheckpoint(firstScan.identity());
            log.println("Resuming after " + position.getRowCount() + " rows.");
        } else {
            position = ExportPosition.createStart(
                    derivingScan == null ? concurrency * SPLITS_PER_WORKER : BASE_SPLIT_COUNT);
            output.startAnew();
            output.getStream().write(encoder.encodeHeader());
        }
        if (!position.isBaseScan()) {
            runScan(firstScan, position, output, concurrency);
            position.startBaseScan(BASE_SPLIT_COUNT);
        }
        if (!position.getDeferredTokens().isEmpty()) {
            runScan(prepareBaseScan(position.getDeferredTokens()), position, output, concurrency);
        }
        output.publishFile(log);
        return position.getRowCount();
    }

    /** Returns the scan of the base table that gives all rows of the view, or null if the table or view is read itself. */
    private @Nullable Scan prepareDerivingScan() {
        if (!table.isView()
                || !table.supportsCopies()
                || scansView
                || !DeferredPartitions.hasMutablePartitionKey(session.session(), table)) {
            return null;
        }
        if (DeferredPartitions.isAggregateView(session.session(), table)) {
            log.println(
                    "warning: " + table.name()
                            + " is read in parts, so a row that moves to another group during the export can count twice or never");
            return null;
        }
        try {
            var partitions = new DeferredPartitions(session.session(), table, selectedColumns, null);
            if (!partitions.isQuerySupported(session.session())) {
                log.println("warning: until all nodes have release 0.6, a row that moves to another partition of "
                        + table.name() + " during the export can be missing or repeated");
                return null;
            }
            PreparedStatement statement = session.session().prepare(partitions.getQuery());
            return new Scan(statement, part, false, partitions, identity + " from the base table");
        } catch (UnauthorizedException _) {
            log.println("warning: without SELECT on the base table of " + table.name()
                    + ", a row that moves to another partition during the export can be missing or repeated");
            return null;
        }
    }

    private Scan prepareBaseScan(List<Long> deferredTokens) {
        log.println("Scanning the base table for " + deferredTokens.size()
                + " of the view's partitions, whose rows kept moving.");
        var partitions = new DeferredPartitions(session.session(), table, selectedColumns, deferredTokens);
        PreparedStatement statement = session.session().prepare(partitions.getQuery());
        return new Scan(statement, TablePart.WHOLE, false, partitions, identity);
    }

    private void runScan(Scan scan, ExportPosition position, ExportOutput output, int concurrency)
            throws IOException, InterruptedException {
        ExecutorService workers = Executors.newFixedThreadPool(
                concurrency, Thread.ofPlatform().daemon().factory());
        List<SplitWriter> writers = IntStream.range(0, position.getSplitCount())
                .mapToObj(index -> new SplitWriter(
                        output, position, index, scan.part().getBoundary(index, position.getSplitCount())))
                .toList();
        try {
            copyPages(scan, position, output, writers, new ExecutorCompletionService<>(workers), concurrency);
            if (scan.partitions() != null) {
                scan.partitions().checkViewName(session.session());
            }
        } catch (ExecutionException failure) {
            if (failure.getCause() instanceof TransferException refusal) {
                output.startAnew();
                throw refusal;
            }
            String advice = output.saveCheckpoint(scan.identity(), position) ? "; continue with --resume" : "";
            throw new TransferException(FailureMessages.describeFailure(failure) + advice, failure);
        } finally {
            workers.shutdownNow();
            for (SplitWriter writer : writers) {
                writer.close();
            }
        }
    }

    /** Cassandra 4.0 has no TTL() of a collection, and the TTLs of a wide table exceed the columns of a result. */
    private PreparedStatement prepareQuery() {
        try {
            return session.session().prepare(query);
        } catch (InvalidQueryException failure) {
            if (columns.contains(TimeColumns.EXPORT_TIME)) {
                throw CellReader.createWriteTimeRefusal(failure);
            }
            if (check.getExtraColumns().isEmpty()) {
                throw failure;
            }
            throw new TransferException(
                    "cannot check the values for TTLs (" + failure.getMessage()
                            + "); pass --drop-ttl to export them as if they had none",
                    failure);
        }
    }

    private void copyPages(
            Scan scan,
            ExportPosition position,
            ExportOutput output,
            List<SplitWriter> writers,
            CompletionService<PageOutcome> pages,
            int concurrency)
            throws IOException, InterruptedException, ExecutionException {
        var progress = new ProgressPrinter(log);
        var waitingSplits = new ArrayDeque<>(IntStream.range(0, position.getSplitCount())
                .filter(index -> !position.getSplit(index).isFinished())
                .boxed()
                .toList());
        int pageRowCount = PageSizes.FIRST_ROW_COUNT;
        int runningCount = 0;
        while (runningCount > 0 || !waitingSplits.isEmpty()) {
            for (; runningCount < concurrency && !waitingSplits.isEmpty(); runningCount++) {
                int splitIndex = waitingSplits.removeFirst();
                byte[] pagingState = writers.get(splitIndex).getPagingState();
                var request = scan.statement()
                        .bind(
                                writers.get(splitIndex).getLowerToken(),
                                scan.part().getBoundary(splitIndex + 1, position.getSplitCount()))
                        .setPagingState(pagingState == null ? null : ByteBuffer.wrap(pagingState))
                        .setPageSize(pageRowCount);
                pages.submit(() -> fetchPage(scan, splitIndex, request));
            }
            Future<PageOutcome> completedPage = pages.poll(1, TimeUnit.SECONDS);
            if (completedPage != null) {
                PageOutcome outcome = completedPage.get();
                ExportPage page = outcome.page();
                runningCount--;
                if (page == null) {
                    writers.get(outcome.splitIndex()).restartPartition();
                } else {
                    writers.get(outcome.splitIndex()).writePage(page);
                    if (page.nextPagingState() != null) {
                        pageRowCount = outcome.nextRowCount();
                    }
                }
                if (!position.getSplit(outcome.splitIndex()).isFinished()) {
                    waitingSplits.addFirst(outcome.splitIndex());
                }
                if (output.isCheckpointDue()) {
                    output.saveCheckpoint(scan.identity(), position);
                }
            }
            if (progress.isReportDue()) {
                progress.reportProgress(String.format(
                        Locale.ROOT, "%,d rows (%d%%)", position.getRowCount(), position.getFinishedPercentage()));
            }
        }
    }

    private PageOutcome fetchPage(Scan scan, int splitIndex, BoundStatement request)
            throws IOException, InterruptedException, ExecutionException {
        try {
            return encodePage(
                    scan, splitIndex, session.executeStatement(request).get());
        } catch (ExecutionException failure) {
            if (failure.getCause() instanceof InvalidQueryException refusal
                    && ErrorTag.EXPIRED_PAGE.isTagOf(refusal.getMessage())) {
                return new PageOutcome(splitIndex, null, 0);
            }
            throw failure;
        }
    }

    private PageOutcome encodePage(Scan scan, int splitIndex, AsyncResultSet result) throws IOException {
        warnings.addPage(result);
        warnings.printNewWarnings(log);
        List<List<byte @Nullable []>> rows = new ArrayList<>(result.remaining());
        long nowSeconds = Instant.now().getEpochSecond();
        DeferredPartitions partitions = scan.partitions();
        int fetchedRowCount = result.remaining();
        long skippedByteCount = 0;
        long lastToken = 0;
        int lastPartitionIndex = 0;
        for (Row row : result.currentPage()) {
            if (partitions != null && !partitions.containsRow(row)) {
                skippedByteCount += countBytes(row);
                continue;
            }
            check.checkRow(row);
            if (scan.selectsToken() && row.getLong(row.size() - 1) != lastToken) {
                lastToken = row.getLong(row.size() - 1);
                lastPartitionIndex = rows.size();
            }
            rows.add(
                    partitions == null
                            ? RowSelection.convertRow(row, columns, nowSeconds)
                            : partitions.convertRow(row, columns, nowSeconds));
        }
        int finalRowCount = scan.selectsToken() && result.hasMorePages() ? lastPartitionIndex : rows.size();

        var page = new ExportPage(
                encodeRows(rows.subList(0, finalRowCount)),
                encodeRows(rows.subList(finalRowCount, rows.size())),
                lastToken,
                RowSelection.copyBytes(result.getExecutionInfo().getPagingState()));
        return new PageOutcome(
                splitIndex, page, PageSizes.getNextRowCount(fetchedRowCount, page.getByteCount() + skippedByteCount));
    }

    private static long countBytes(Row row) {
        return IntStream.range(0, row.size())
                .mapToObj(row::getBytesUnsafe)
                .filter(Objects::nonNull)
                .mapToLong(ByteBuffer::remaining)
                .sum();
    }

    private ExportPage.Rows encodeRows(List<List<byte @Nullable []>> rows) throws IOException {
        var content = new ByteArrayOutputStream();
        encoder.writeRows(rows, content);
        return new ExportPage.Rows(content, rows.size());
    }

    /** Appends the time columns of the named columns, if {@code table} has them. */
    private static List<TableColumn> findColumns(TableLayout table, List<String> names) {
        List<TableColumn> namedColumns = names.stream()
                .map(name -> findColumn(table, name))
                .filter(column -> column.kind() != ColumnKind.EXPORT_TIME && column.kind() != ColumnKind.ROW_TIME)
                .toList();
        List<CqlIdentifier> identifiers =
                namedColumns.stream().map(TableColumn::name).toList();
        Stream<TableColumn> timeColumns = table.columns().stream().filter(column -> switch (column.kind()) {
            case EXPIRY, WRITE_TIME ->
                identifiers.contains(TimeColumns.getSourceName(column)) && !namedColumns.contains(column);
            case ROW_TIME, EXPORT_TIME -> true;
            default -> false;
        });
        return Stream.concat(namedColumns.stream(), timeColumns).toList();
    }

    private static TableColumn findColumn(TableLayout table, String name) {
        int index = table.createMatcher().findIndex(name);
        if (index < 0) {
            throw new TransferException(table.describeUnknownColumn(name));
        }
        return table.columns().get(index);
    }
}
