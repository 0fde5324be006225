package io.rangeview.query.read;

import io.rangeview.codec.ByteReader;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.plan.ResultMemory;
import io.rangeview.schema.Column;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Table;
import io.rangeview.table.ReadRequest;
import io.rangeview.table.ReadResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Executes {@code ORDER BY} over several partitions: it reads the first rows of each key range and sorts them in
 * memory. As in Cassandra, the result cannot be paged, so it must fit in one page.
 */
final class SortingReader {
    /** The estimated heap that a decoded value takes besides its bytes. */
    private static final int VALUE_OVERHEAD_BYTES = 32;

    private final RowOrder order;
    private final RangeScanner.Source source;
    private final ResultBuilder builder;
    private final ResultMemory.Reservation reservation;
    private final int sortKeyOffset;
    private final int pageSize;

    /** At most one more than the page size, which is enough to detect a result that does not fit. */
    private final long rowLimit;

    /** Each row holds the selection's inputs, then the values of the ordering columns. */
    private final List<List<byte @Nullable []>> rows = new ArrayList<>();

    private long byteCount;

    SortingReader(Execution execution, Table table, Selection selection, RowOrder order, long statementLimit) {
        List<ReadRequest.Selector> selectors = new ArrayList<>(selection.inputs());
        for (Column column : order.columns()) {
            selectors.add(new ReadRequest.Selector(column.id(), false));
        }
        this.order = order;
        this.reservation = execution.resultMemory().createReservation();
        this.source = new RangeScanner.Source(
                execution,
                table.id(),
                selectors,
                order.isReversed(),
                execution.clock().getMonotonicNanos());
        this.builder = new ResultBuilder(selection, execution.scope());
        this.sortKeyOffset = selection.inputs().size();
        this.pageSize = execution.options().pageSize();
        this.rowLimit = pageSize > 0 ? Math.min(statementLimit, pageSize + 1L) : statementLimit;
    }

    CompletableFuture<QueryResult> readRanges(List<KeyRange> ranges) {
        CompletableFuture<?> lastScan = CompletableFuture.completedFuture(null);
        for (KeyRange range : ranges) {
            lastScan = lastScan.thenCompose(_ -> new RangeScanner(source, List.of(range), rowLimit, this::addResult)
                    .scanFrom(new ScanPosition(0, range)));
        }
        return lastScan.thenApply(_ -> buildResult()).whenComplete((_, _) -> reservation.releaseBytes());
    }

    private boolean addResult(ReadResult result) {
        int valueCount = source.selectors().size();
        long addedByteCount = result.rows().length + (long) VALUE_OVERHEAD_BYTES * valueCount * result.rowCount();
        byteCount += addedByteCount;
        reservation.addBytes(addedByteCount);
        ResultBuilder.checkMemory(reservation);
        ResultBuilder.checkResultSize(byteCount);
        builder.addWarnings(result.warnings());
        ByteReader reader = new ByteReader(result.rows());
        for (int index = 0; index < result.rowCount(); index++) {
            rows.add(RowCodec.readRow(reader, valueCount));
        }
        return true;
    }

    private QueryResult buildResult() {
        int rowCount = (int) Math.min(rows.size(), rowLimit);
        if (pageSize > 0 && rowCount > pageSize) {
            throw QueryException.createInvalid("cannot page a query with ORDER BY and IN on the partition key; add a"
                    + " LIMIT of at most the page size, " + pageSize + ", or turn paging off");
        }
        rows.sort(this::compareRows);
        rows.subList(0, rowCount).forEach(builder::addRow);
        return builder.buildResult(null);
    }

    private int compareRows(List<byte @Nullable []> left, List<byte @Nullable []> right) {
        for (int index = 0; index < order.columns().size(); index++) {
            Column column = order.columns().get(index);
            byte[] leftValue = Objects.requireNonNull(left.get(sortKeyOffset + index));
            byte[] rightValue = Objects.requireNonNull(right.get(sortKeyOffset + index));
            int comparison = Integer.signum(column.type().compare(leftValue, rightValue));
            if (comparison != 0) {
                return column.isDescending() == order.isReversed() ? comparison : -comparison;
            }
        }
        return 0;
    }
}
