package io.rangeview.bench.workload;

import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import io.rangeview.bench.history.PageQuery;
import io.rangeview.bench.history.ShipmentIds;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.bench.history.WriteOutcome;
import io.rangeview.bench.history.WriteRecord;
import io.rangeview.bench.report.RequestErrors;
import io.rangeview.bench.report.StatisticsCollector;
import io.rangeview.bench.report.StatisticsCollector.Counter;
import io.rangeview.bench.report.StatisticsCollector.Latency;
import io.rangeview.bench.workload.CheckedReader.ReadResult;
import io.rangeview.bench.workload.CheckedReader.ViewReadKind;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Sends one session's share of the writes and page reads from its own thread. Answers arrive on driver threads. */
final class TrafficGenerator {
    private static final int WRITES_PER_DRIVER_PAGE = 10;
    private static final int WRITES_PER_DEPOT_PAGE = 150;
    private static final int MAX_BUILDING_VIEW_READS = 64;
    private static final Duration RESERVED_ROWS_DELAY = Duration.ofMillis(1);
    private static final Duration MAX_PARK_DURATION = Duration.ofMillis(100);

    /** Keeps a closed loop from spinning while requests fail at once. */
    private static final Duration CLOSED_LOOP_ERROR_DELAY = Duration.ofMillis(100);

    private final ShipmentClient client;
    private final RunState state;
    private final WriteRecord record;
    private final StatisticsCollector statistics;
    private final RowSelector selector;
    private final RandomGenerator random;
    private final TrafficOptions options;
    private final int sessionCount;
    private final CheckedReader reader;
    private final WriteSampler sampler;
    private final int maxInFlight;
    private final Semaphore inFlight;
    private final Semaphore buildingViewReads = new Semaphore(MAX_BUILDING_VIEW_READS);
    private final Thread thread =
            Thread.ofPlatform().name("nilo-generator").daemon().unstarted(this::runLoop);
    private volatile boolean isStopRequested;

    TrafficGenerator(
            ShipmentClient client,
            RunState state,
            RowSelector selector,
            RandomGenerator random,
            TrafficOptions options,
            int sessionCount) {
        this.client = client;
        this.state = state;
        this.record = state.getRecord();
        this.statistics = state.getStatistics();
        this.selector = selector;
        this.random = random;
        this.options = options;
        this.sessionCount = sessionCount;
        this.reader = new CheckedReader(client, state);
        this.sampler = new WriteSampler(state, reader, options, sessionCount);
        this.maxInFlight = Math.ceilDiv(options.maxInFlight(), sessionCount);
        this.inFlight = new Semaphore(maxInFlight);
    }

    void start() {
        thread.start();
    }

    void requestStop() {
        isStopRequested = true;
    }

    /** Waits, after {@link #requestStop}, until every request has completed, unless the client itself has failed. */
    void waitUntilIdle() throws InterruptedException {
        thread.join();
        state.throwIfClientFailed();
        inFlight.acquire(maxInFlight);
        inFlight.release(maxInFlight);
        buildingViewReads.acquire(MAX_BUILDING_VIEW_READS);
        buildingViewReads.release(MAX_BUILDING_VIEW_READS);
        state.throwIfClientFailed();
        sampler.waitUntilIdle();
    }

    private void runLoop() {
        try {
            double intervalNanos = options.isClosedLoop() ? 0 : 1e9 * sessionCount / options.writesPerSecond();
            // The random phase keeps the sessions from sending at the same instants.
            long startNanos = System.nanoTime() + (long) (random.nextDouble() * intervalNanos);
            for (long writeIndex = 0; ; writeIndex++) {
                long scheduledNanos = startNanos + (long) (writeIndex * intervalNanos);
                if (!waitUntil(scheduledNanos)) {
                    return;
                }
                sendWrite(scheduledNanos);
                if (writeIndex % WRITES_PER_DRIVER_PAGE == 0) {
                    sendPageRead(ShipmentView.BY_DRIVER, scheduledNanos);
                }
                if (writeIndex % WRITES_PER_DEPOT_PAGE == WRITES_PER_DRIVER_PAGE / 2) {
                    sendPageRead(ShipmentView.BY_DEPOT, scheduledNanos);
                }
            }
        } catch (RuntimeException | Error failure) {
            state.recordClientFailure(failure);
        }
    }

    /** Returns false if a stop was requested. */
    private boolean waitUntil(long deadlineNanos) {
        long remainingNanos = deadlineNanos - System.nanoTime();
        while (remainingNanos > 0 && !isStopRequested) {
            LockSupport.parkNanos(Math.min(remainingNanos, MAX_PARK_DURATION.toNanos()));
            remainingNanos = deadlineNanos - System.nanoTime();
        }
        return !isStopRequested;
    }

    /** Takes a permit, and returns the time from which the request's latency counts. */
    private long acquirePermit(long scheduledNanos) {
        inFlight.acquireUninterruptibly();
        return options.isClosedLoop() ? System.nanoTime() : scheduledNanos;
    }

    private void sendWrite(long scheduledNanos) {
        long startNanos = acquirePermit(scheduledNanos);
        int row = waitForWritableRow();
        if (row == RowSelector.NO_ROW) {
            inFlight.release();
            return;
        }
        int version = record.beginWrite(row);
        state.getHistoryWriter().recordSend(row, version);
        client.getSession().executeAsync(client.bindWrite(row, version)).whenComplete((result, error) -> {
            try {
                handleWriteResult(row, version, startNanos, result, error);
            } catch (RuntimeException | Error failure) {
                state.recordClientFailure(failure);
            }
            if (error != null && options.isClosedLoop()) {
                CompletableFuture.delayedExecutor(CLOSED_LOOP_ERROR_DELAY.toMillis(), TimeUnit.MILLISECONDS)
                        .execute(inFlight::release);
            } else {
                inFlight.release();
            }
        });
    }

    private int waitForWritableRow() {
        int row = selector.selectRow();
        while (row == RowSelector.NO_ROW && waitUntil(System.nanoTime() + RESERVED_ROWS_DELAY.toNanos())) {
            row = selector.selectRow();
        }
        return row;
    }

    private void handleWriteResult(
            int row, int version, long startNanos, AsyncResultSet result, @Nullable Throwable error) {
        long completionNanos = System.nanoTime();
        statistics.recordLatency(Latency.WRITE, completionNanos - startNanos);
        if (error != null) {
            Throwable cause = RequestErrors.unwrapError(error);
            WriteOutcome outcome = RequestErrors.getWriteOutcome(cause);
            Counter counter = outcome == WriteOutcome.REFUSED ? Counter.REFUSED_WRITES : Counter.UNKNOWN_WRITES;
            statistics.recordError(counter, "write", cause);
            state.getHistoryWriter().recordCompletion(row, outcome, completionNanos);
            record.completeWrite(row, outcome, completionNanos);
            record.releaseRow(row);
            return;
        }
        statistics.addCount(Counter.ACKNOWLEDGED_WRITES, 1);
        if (!result.getExecutionInfo().getErrors().isEmpty()) {
            statistics.addCount(Counter.RETRIED_REQUESTS, 1);
        }
        state.getHistoryWriter().recordCompletion(row, WriteOutcome.ACKNOWLEDGED, completionNanos);
        record.completeWrite(row, WriteOutcome.ACKNOWLEDGED, completionNanos);
        sampler.handleAcknowledgement(row, version, completionNanos);
    }

    private void sendPageRead(ShipmentView view, long scheduledNanos) {
        if (state.isViewBuilt(view)) {
            long startNanos = acquirePermit(scheduledNanos);
            reader.readView(ViewReadKind.PAGE, drawPageQuery(view)).thenAccept(result -> {
                if (result != ReadResult.SKIPPED) {
                    statistics.recordLatency(Latency.PAGE_READ, System.nanoTime() - startNanos);
                }
                inFlight.release();
            });
        } else if (state.isViewRead(view) && buildingViewReads.tryAcquire()) {
            // A server may hold these reads until its timeout, so they do not use the writes' permits.
            reader.readView(ViewReadKind.PAGE, drawPageQuery(view)).thenRun(buildingViewReads::release);
        }
    }

    /** Starts at a random position that leaves about a full page, or at the start of a smaller partition. */
    private PageQuery drawPageQuery(ShipmentView view) {
        int key = record.getModel().drawKey(view, random);
        int partitionSize =
                record.getPartition(view, key).getSize() * record.getShare().clientCount();
        double maxStartFraction = Math.max(0, 1 - (double) view.getPageRowLimit() / Math.max(1, partitionSize));
        PageQuery query = PageQuery.ofPage(
                view, key, (int) (random.nextDouble() * maxStartFraction * ShipmentIds.MAX_SHIPMENT_ID));
        return random.nextInt(100) < options.manifestPagePercent() ? query.withManifest() : query;
    }
}
