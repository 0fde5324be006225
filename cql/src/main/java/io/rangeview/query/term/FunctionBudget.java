package io.rangeview.query.term;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.runtime.Clock;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes and the work of the functions and compound literals of one request. The terms outside the selectors share
 * one allowance, and the selectors get one for each row. Calls must not overlap.
 *
 * <p>Work is computed from the values, so a refusal does not depend on the load. A unit is at most about a nanosecond.
 */
public final class FunctionBudget {
    private static final long WORK_UNITS_PER_SLICE = 1 << 22;

    /** A view has few filters, which are stored in the schema. */
    private static final int VIEW_FILTER_DIVISOR = 128;

    private final @Nullable Clock clock;
    private final LongConsumer memoryReserver;
    private final int limitDivisor;
    private long byteCount;
    private long reservedBytes;
    private long workUnits;
    private long sliceWorkUnits;
    private boolean hasStartedRow;
    private @Nullable Long deadlineNanos;

    /** Creates the budget of a request. {@code memoryReserver} takes each growth of the bytes that it holds, or throws. */
    public FunctionBudget(Clock clock, LongConsumer memoryReserver) {
        this(clock, memoryReserver, 1);
    }

    private FunctionBudget(@Nullable Clock clock, LongConsumer memoryReserver, int limitDivisor) {
        this.clock = clock;
        this.memoryReserver = memoryReserver;
        this.limitDivisor = limitDivisor;
    }

    public static FunctionBudget createForViewFilter() {
        return new FunctionBudget(null, _ -> {}, VIEW_FILTER_DIVISOR);
    }

    /** Counts work that is about to be done. */
    public void addWork(long addedWorkUnits) {
        workUnits += addedWorkUnits;
        QueryLimits.checkLimit(
                "the work of functions and operators, in units of about a nanosecond,",
                workUnits,
                QueryLimits.MAX_FUNCTION_WORK_UNITS / limitDivisor);
    }

    /** Returns whether any value has been built, and has reserved memory. */
    public boolean hasReservedBytes() {
        return reservedBytes > 0;
    }

    /** Counts a value that was built. */
    void addBytes(int addedByteCount) {
        byteCount += addedByteCount;
        QueryLimits.checkLimit(
                "the size in bytes of the values that functions and literals build",
                byteCount,
                QueryLimits.MAX_FUNCTION_BYTES / limitDivisor);
        if (byteCount > reservedBytes) {
            memoryReserver.accept(byteCount - reservedBytes);
            reservedBytes = byteCount;
        }
    }

    /** The values of the previous row are garbage, so this row uses their reservation. Those of the statement remain. */
    void startRow() {
        reservedBytes = hasStartedRow ? reservedBytes : 0;
        hasStartedRow = true;
        sliceWorkUnits += workUnits + byteCount;
        workUnits = 0;
        byteCount = 0;
        if (sliceWorkUnits >= WORK_UNITS_PER_SLICE && clock != null) {
            sliceWorkUnits = 0;
            finishSlice(clock.getMonotonicNanos());
        }
    }

    @SuppressWarnings("ThreadPriorityCheck") // Selectors run on virtual threads, which nothing else preempts.
    private void finishSlice(long nowNanos) {
        if (deadlineNanos == null) {
            deadlineNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(QueryLimits.SCAN_TIMEOUT_MILLIS);
        } else if (nowNanos - deadlineNanos > 0) {
            throw new QueryException(
                    QueryException.Kind.READ_TIMEOUT,
                    "the selectors exceeded " + QueryLimits.SCAN_TIMEOUT_MILLIS + " ms; use a smaller page");
        }
        Thread.yield();
    }
}
