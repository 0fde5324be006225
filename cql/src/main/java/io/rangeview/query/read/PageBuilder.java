package io.rangeview.query.read;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.plan.ResultMemory;
import io.rangeview.query.term.ChunkedOutput;
import io.rangeview.request.ReadResult;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Accumulates one page of a {@code SELECT}'s result.
 *
 * <p>A page never ends early without a row, because the Python driver takes an empty page for the last.
 */
final class PageBuilder implements RowOutput {
    private static final int MAX_WARNING_COUNT = 8;

    private final CompiledSelect select;
    private final Execution execution;
    private final long rowLimit;
    private final boolean isPaged;
    private final ResultMemory.Reservation reservation;
    private final List<String> warnings = new ArrayList<>(0);

    /** The rows that needed no decoding, as they were read. A page has either these or {@link #writer}. */
    private final List<byte[]> chunks = new ArrayList<>(1);

    private @Nullable ChunkedOutput writer;
    private int rowCount;
    private long byteCount;
    private long dueNanos;
    private boolean hasDueTime;

    /** With {@code isPaged}, the page may end before it has {@code rowLimit} rows. */
    PageBuilder(CompiledSelect select, Execution execution, long rowLimit, boolean isPaged) {
        this(select, execution, rowLimit, isPaged, execution.resultMemory().createScanReservation());
    }

    PageBuilder(
            CompiledSelect select,
            Execution execution,
            long rowLimit,
            boolean isPaged,
            ResultMemory.Reservation reservation) {
        this.select = select;
        this.execution = execution;
        this.rowLimit = rowLimit;
        this.isPaged = isPaged;
        this.reservation = reservation;
    }

    static void checkResultSize(long byteCount) {
        if (byteCount > QueryLimits.MAX_RESULT_BYTES) {
            throw createInvalid("the result is above the limit of " + QueryLimits.MAX_RESULT_BYTES
                    + " bytes; use paging, a smaller page or a LIMIT");
        }
    }

    @Override
    public void addResult(ReadResult result, RowLayout layout) {
        if (!select.isPassThrough) {
            RowOutput.super.addResult(result, layout);
        } else if (result.rowCount() > 0) {
            chunks.add(result.rows());
            rowCount += result.rowCount();
            addBytes(result.rows().length);
        }
    }

    @Override
    public void addRow(List<byte @Nullable []> row) {
        if (writer == null) {
            writer = new ChunkedOutput();
        }
        long oldLength = writer.getLength();
        select.selection.writeRow(execution.scope().withRow(row), writer);
        rowCount++;
        addBytes(writer.getLength() - oldLength);
    }

    @Override
    public void addWarnings(List<String> newWarnings) {
        for (String warning : newWarnings) {
            if (warnings.size() < MAX_WARNING_COUNT && !warnings.contains(warning)) {
                warnings.add(warning);
            }
        }
    }

    @Override
    public long getRemainingRowCount() {
        return rowLimit - rowCount;
    }

    @Override
    public boolean isFull() {
        return rowCount >= rowLimit || (isPaged && (byteCount >= QueryLimits.PAGE_BYTES || reservation.isExhausted()));
    }

    @Override
    public boolean isDue() {
        return hasDueTime && rowCount > 0 && execution.clock().getMonotonicNanos() - dueNanos >= 0;
    }

    /** Lets a paged result end from the monotonic time {@code nanos} on. */
    void setDueNanos(long nanos) {
        dueNanos = nanos;
        hasDueTime = isPaged;
    }

    /** Counts memory that is held for this page. */
    void addBytes(long addedByteCount) {
        byteCount += addedByteCount;
        reservation.addBytes(addedByteCount);
        checkResultSize(byteCount);
        if (isPaged) {
            return;
        }
        reservation.checkNodeLimit("the result");
        if (reservation.exceedsUnpagedLimit()) {
            throw new QueryException(
                    QueryException.Kind.OVERLOADED,
                    "the node has no memory left for a large result that cannot be paged");
        }
    }

    int getRowCount() {
        return rowCount;
    }

    /** Every page must be released, whether or not it was built. */
    void releaseMemory() {
        reservation.releaseBytes();
    }

    QueryResult buildResult(@Nullable PagingState nextState) {
        return new QueryResult.Rows(
                select.selection.columns(),
                rowCount,
                writer == null ? chunks : writer.finishChunks(),
                nextState == null ? null : nextState.encodeState(),
                warnings);
    }
}
