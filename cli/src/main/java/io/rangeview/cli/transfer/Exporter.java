package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.data.ByteUtils;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import io.rangeview.cli.console.FailureMessages;
import io.rangeview.cli.console.ProgressPrinter;
import io.rangeview.cli.transfer.TableLayout.ColumnKind;
import io.rangeview.cli.transfer.TableLayout.TableColumn;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes all rows of a table or view. Worker threads each fetch and encode one page of a token interval. The calling
 * thread appends the pages as they arrive and alone updates the position, so the two always agree.
 */
public final class Exporter {
    private static final int SPLITS_PER_WORKER = 8;
    private static final int FIRST_PAGE_ROWS = 100;
    private static final int MAX_PAGE_ROWS = 5000;
    private static final long TARGET_PAGE_BYTES = 1 << 20;

    private final RetryingSession session;
    private final List<TableColumn> columns;

    /** The columns whose TTLs are selected after {@link #columns}, and must be null. */
    private final List<TableColumn> ttlCheckedColumns;

    private final RowEncoder encoder;
    private final String query;
    private final String identity;
    private final PrintWriter log;

    private record Page(
            int splitIndex, ByteArrayOutputStream content, int rowCount, byte @Nullable [] nextPagingState) {}

    /** Exports all columns if {@code columnNames} is empty. With {@code refusesTtl}, a value that has a TTL stops the export. */
    public Exporter(
            RetryingSession session,
            TableLayout table,
            List<String> columnNames,
            FileFormat format,
            boolean refusesTtl,
            PrintWriter log) {
        this.session = session;
        this.columns = columnNames.isEmpty() ? table.columns() : findColumns(table, columnNames);
        this.ttlCheckedColumns =
                columns.stream().filter(column -> refusesTtl && !column.isKey()).toList();
        this.encoder = new RowEncoder(format, columns);
        List<TableColumn> partitionKey = table.columns().stream()
                .filter(column -> column.kind() == ColumnKind.PARTITION_KEY)
                .toList();
        String token = "token(" + TableLayout.joinNames(partitionKey) + ")";
        String selectors = Stream.concat(
                        columns.stream(), ttlCheckedColumns.stream().map(ExpiryColumns::createExpiryColumn))
                .map(Exporter::formatSelector)
                .collect(Collectors.joining(", "));
        this.query =
                "SELECT " + selectors + " FROM " + table.name() + " WHERE " + token + " > ? AND " + token + " <= ?";
        this.identity = format + " " + table.id() + " " + query;
        this.log = log;
    }

    /** Returns the row count, with that of the runs that this one resumed. */
    public long exportRows(ExportOutput output, int concurrency, boolean isResumed)
            throws IOException, InterruptedException {
        PreparedStatement statement = prepareQuery();
        ExportPosition position;
        if (isResumed) {
            position = output.resumeFromCheckpoint(identity);
            log.println("Resuming after " + position.getRowCount() + " rows.");
        } else {
            position = ExportPosition.createStart(concurrency * SPLITS_PER_WORKER);
            output.startAnew();
            output.getStream().write(encoder.encodeHeader());
        }
        ExecutorService workers = Executors.newFixedThreadPool(
                concurrency, Thread.ofPlatform().daemon().factory());
        try {
            copyPages(statement, position, output, new ExecutorCompletionService<>(workers), concurrency);
        } catch (ExecutionException failure) {
            if (failure.getCause() instanceof TransferException refusal) {
                output.startAnew();
                throw refusal;
            }
            String advice = output.saveCheckpoint(identity, position) ? "; continue with --resume" : "";
            throw new TransferException(FailureMessages.describeFailure(failure) + advice, failure);
        } finally {
            workers.shutdownNow();
        }
        output.publishFile();
        return position.getRowCount();
    }

    /** Cassandra 4.0 has no TTL() of a collection, and the TTLs of a wide table exceed the columns of a result. */
    private PreparedStatement prepareQuery() {
        try {
            return session.session().prepare(query);
        } catch (InvalidQueryException failure) {
            if (ttlCheckedColumns.isEmpty()) {
                throw failure;
            }
            throw new TransferException(
                    "cannot check the values for TTLs (" + failure.getMessage()
                            + "); pass --drop-ttl to export them as if they had none",
                    failure);
        }
    }

    private void copyPages(
            PreparedStatement statement,
            ExportPosition position,
            ExportOutput output,
            CompletionService<Page> pages,
            int concurrency)
            throws IOException, InterruptedException, ExecutionException {
        var progress = new ProgressPrinter(log);
        var waitingSplits = new ArrayDeque<>(IntStream.range(0, position.getSplitCount())
                .filter(index -> !position.getSplit(index).isFinished())
                .boxed()
                .toList());
        int pageRowCount = FIRST_PAGE_ROWS;
        int runningCount = 0;
        while (runningCount > 0 || !waitingSplits.isEmpty()) {
            for (; runningCount < concurrency && !waitingSplits.isEmpty(); runningCount++) {
                int splitIndex = waitingSplits.removeFirst();
                byte[] pagingState = position.getSplit(splitIndex).pagingState();
                var request = statement
                        .bind(position.getBoundary(splitIndex), position.getBoundary(splitIndex + 1))
                        .setPagingState(pagingState == null ? null : ByteBuffer.wrap(pagingState))
                        .setPageSize(pageRowCount);
                pages.submit(() ->
                        encodePage(splitIndex, session.executeStatement(request).get()));
            }
            Future<Page> completedPage = pages.poll(1, TimeUnit.SECONDS);
            if (completedPage != null) {
                Page page = completedPage.get();
                runningCount--;
                page.content().writeTo(output.getStream());
                position.addPage(page.splitIndex(), page.rowCount(), page.nextPagingState());
                if (page.nextPagingState() != null) {
                    waitingSplits.addFirst(page.splitIndex());
                    pageRowCount = Math.clamp(
                            TARGET_PAGE_BYTES
                                    * page.rowCount()
                                    / (page.content().size() + 1),
                            1,
                            MAX_PAGE_ROWS);
                }
                if (output.isCheckpointDue()) {
                    output.saveCheckpoint(identity, position);
                }
            }
            if (progress.isReportDue()) {
                progress.reportProgress(String.format(
                        Locale.ROOT, "%,d rows (%d%%)", position.getRowCount(), position.getFinishedPercentage()));
            }
        }
    }

    private Page encodePage(int splitIndex, AsyncResultSet result) throws IOException {
        List<List<byte @Nullable []>> rows = new ArrayList<>(result.remaining());
        long nowSeconds = Instant.now().getEpochSecond();
        for (Row row : result.currentPage()) {
            checkNoTtl(row);
            List<byte @Nullable []> values = new ArrayList<>(columns.size());
            for (int index = 0; index < columns.size(); index++) {
                byte[] value = copyBytes(row.getBytesUnsafe(index));
                boolean isExpiry = columns.get(index).kind() == ColumnKind.EXPIRY;
                values.add(isExpiry ? ExpiryColumns.convertTtl(value, row.getType(index), nowSeconds) : value);
            }
            rows.add(values);
        }
        var content = new ByteArrayOutputStream();
        encoder.writeRows(rows, content);
        return new Page(
                splitIndex,
                content,
                rows.size(),
                copyBytes(result.getExecutionInfo().getPagingState()));
    }

    private void checkNoTtl(Row row) {
        for (int index = 0; index < ttlCheckedColumns.size(); index++) {
            int ttlIndex = columns.size() + index;
            if (ExpiryColumns.hasTtl(copyBytes(row.getBytesUnsafe(ttlIndex)), row.getType(ttlIndex))) {
                throw new TransferException(
                        "a value of column " + ttlCheckedColumns.get(index).name()
                                + " has a TTL, which the file would lose; pass --keep-ttl to export and import, or --drop-ttl");
            }
        }
    }

    private static byte @Nullable [] copyBytes(@Nullable ByteBuffer buffer) {
        return buffer == null ? null : ByteUtils.getArray(buffer);
    }

    private static String formatSelector(TableColumn column) {
        return column.kind() == ColumnKind.EXPIRY
                ? ExpiryColumns.formatTtlSelector(column)
                : column.name().asCql(true);
    }

    /** Appends the expiry columns of the named columns, if {@code table} has them. */
    private static List<TableColumn> findColumns(TableLayout table, List<String> names) {
        List<TableColumn> namedColumns =
                names.stream().map(name -> findColumn(table, name)).toList();
        Stream<TableColumn> expiryColumns = namedColumns.stream()
                .map(ExpiryColumns::createExpiryColumn)
                .filter(column -> table.columns().contains(column) && !namedColumns.contains(column));
        return Stream.concat(namedColumns.stream(), expiryColumns).toList();
    }

    private static TableColumn findColumn(TableLayout table, String name) {
        int index = table.createMatcher().findIndex(name);
        if (index < 0) {
            throw new TransferException(table.describeUnknownColumn(name));
        }
        return table.columns().get(index);
    }
}
