package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.ExecutionInfo;
import com.datastax.oss.driver.api.core.cql.Row;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Iterates over the rows of a token interval in token order, and fetches one page ahead. Not thread-safe. */
final class RowCursor {
    private final RetryingSession session;
    private final BoundStatement query;
    private final CellReader reader;
    private final ArrayDeque<ScannedRow> rows = new ArrayDeque<>();
    private List<ByteBuffer> lastStaticKey = List.of();
    private @Nullable CompletableFuture<Page> nextPage;

    record ScannedRow(long token, CellRow row) {}

    /** The TTLs in {@code result} count from {@code receivedSeconds}. */
    private record Page(AsyncResultSet result, long receivedSeconds) {}

    RowCursor(RetryingSession session, BoundStatement query, CellReader reader) {
        this.session = session;
        this.query = query;
        this.reader = reader;
        this.nextPage = fetchPage(null, PageSizes.FIRST_ROW_COUNT);
    }

    /** Returns null after the last row. */
    @Nullable
    ScannedRow readRow() {
        while (rows.isEmpty() && nextPage != null) {
            Page page = nextPage.join();
            ExecutionInfo execution = page.result().getExecutionInfo();
            int nextRowCount = PageSizes.getNextRowCount(page.result().remaining(), execution.getResponseSizeInBytes());
            nextPage = execution.getPagingState() == null ? null : fetchPage(execution.getPagingState(), nextRowCount);
            for (Row row : page.result().currentPage()) {
                addRecord(row.getLong(row.size() - 1), reader.decodeRow(row, page.receivedSeconds()));
            }
        }
        return rows.poll();
    }

    /** Each record of a partition repeats its static cells, which count once. */
    private void addRecord(long token, List<CellRow> cellRows) {
        if (cellRows.size() > 1 && !cellRows.getFirst().key().equals(lastStaticKey)) {
            lastStaticKey = cellRows.getFirst().key();
            rows.add(new ScannedRow(token, cellRows.getFirst()));
        }
        rows.add(new ScannedRow(token, cellRows.getLast()));
    }

    private CompletableFuture<Page> fetchPage(@Nullable ByteBuffer pagingState, int rowCount) {
        return session.executeStatement(query.setPagingState(pagingState).setPageSize(rowCount))
                .thenApply(result -> new Page(result, Instant.now().getEpochSecond()));
    }
}
