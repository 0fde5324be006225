package io.rangeview.bench.workload;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import io.rangeview.bench.checker.TotalsChecker;
import io.rangeview.bench.checker.TotalsChecker.DepotTotals;
import io.rangeview.bench.checker.ViolationCollector;
import io.rangeview.bench.checker.ViolationKind;
import io.rangeview.bench.report.RequestErrors;
import io.rangeview.bench.report.StatisticsCollector.Counter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads the whole totals view as one page, and checks it. During traffic it does so from its own thread, at {@code SERIAL} every other time. */
final class TotalsReader {
    private static final Duration MIN_INTERVAL = Duration.ofMillis(250);

    /** A check visits every row, so it takes only this share of a core. */
    private static final int INTERVAL_PER_CHECK_TIME = 10;

    private final ShipmentClient client;
    private final RunState state;
    private final PreparedStatement statement;
    private CountDownLatch stopSignal = new CountDownLatch(0);
    private @Nullable Thread thread;

    /** Returns once the view answers. */
    TotalsReader(ShipmentClient client, ShipmentSchema schema, RunState state) {
        this.client = client;
        this.state = state;
        this.statement = client.prepareStatement(schema.formatTotalsRead(), true);
        Retries.callWithRetries("read the totals", () -> readTotals(true));
    }

    void startReads() {
        CountDownLatch signal = new CountDownLatch(1);
        stopSignal = signal;
        thread = Thread.ofPlatform().name("nilo-totals").daemon().start(() -> runLoop(signal));
    }

    void requestStop() {
        stopSignal.countDown();
    }

    void waitUntilIdle() throws InterruptedException {
        if (thread != null) {
            thread.join();
        }
    }

    /** Checks the totals after all writes have completed, and returns the number of groups. */
    long checkFinalTotals(ViolationCollector violations) {
        List<DepotTotals> page = Retries.callWithRetries("read the totals", () -> readTotals(true));
        reportViolations(
                new TotalsChecker(state.getRecord(), System.nanoTime()).findViolations(page), "final read", violations);
        return page.size();
    }

    private void runLoop(CountDownLatch signal) {
        try {
            long intervalNanos = 0;
            for (boolean isSerial = true; !signal.await(intervalNanos, TimeUnit.NANOSECONDS); isSerial = !isSerial) {
                intervalNanos = Math.max(MIN_INTERVAL.toNanos(), INTERVAL_PER_CHECK_TIME * checkTotals(isSerial));
            }
        } catch (InterruptedException | RuntimeException | Error failure) {
            state.recordClientFailure(failure);
        }
    }

    /** Returns the nanoseconds that the check has taken after the read. */
    private long checkTotals(boolean isSerial) {
        var kind = isSerial ? CheckedReader.ViewReadKind.SERIAL : CheckedReader.ViewReadKind.PAGE;
        long startNanos = System.nanoTime();
        if (!state.getReadGate().tryBeginRead()) {
            return 0;
        }
        List<DepotTotals> page;
        try {
            page = readTotals(isSerial);
        } catch (DriverException error) {
            Counter counter = RequestErrors.isRefusal(error) ? Counter.REFUSED_READS : Counter.FAILED_READS;
            state.getStatistics().recordError(counter, "totals read", error);
            return 0;
        } finally {
            state.getReadGate().endRead();
        }
        long answerNanos = System.nanoTime();
        List<String> violations =
                new TotalsChecker(state.getRecord(), kind.computeCutoffNanos(startNanos)).findViolations(page);
        if (System.nanoTime() - startNanos <= CheckedReader.MAX_CHECKED_READ_DURATION.toNanos()) {
            reportViolations(violations, isSerial ? "SERIAL read" : "read", state.getViolations());
            state.getStatistics().addCount(Counter.CHECKED_READS, 1);
        }
        return System.nanoTime() - answerNanos;
    }

    private List<DepotTotals> readTotals(boolean isSerial) {
        return client.getSession()
                .execute(statement
                        .bind()
                        .setPageSize(Integer.MAX_VALUE)
                        .setConsistencyLevel(isSerial ? ConsistencyLevel.SERIAL : ConsistencyLevel.LOCAL_QUORUM))
                .map(row -> new DepotTotals(row.getInt(0), row.getLong(1), row.getLong(2)))
                .all();
    }

    private static void reportViolations(List<String> descriptions, String readName, ViolationCollector violations) {
        descriptions.forEach(description -> violations.reportViolation(
                ViolationKind.WRONG_TOTAL, readName + " of " + Workload.TOTALS_VIEW_NAME + ": " + description));
    }
}
