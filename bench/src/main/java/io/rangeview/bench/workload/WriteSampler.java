package io.rangeview.bench.workload;

import io.rangeview.bench.history.PageQuery;
import io.rangeview.bench.history.RowHistory;
import io.rangeview.bench.history.ShipmentModel;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.bench.history.WriteRecord;
import io.rangeview.bench.report.RequestErrors;
import io.rangeview.bench.report.StatisticsCollector.Latency;
import io.rangeview.bench.workload.CheckedReader.ReadResult;
import io.rangeview.bench.workload.CheckedReader.ViewReadKind;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Follows a sample of one session's acknowledged writes with base reads, SERIAL view reads and lag probes. */
final class WriteSampler {
    private static final int WRITES_PER_BASE_READ = 500;
    private static final int MOVES_PER_SERIAL_READ = 200;
    private static final int MAX_PENDING_SAMPLES = 2_048;
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration MAX_PROBE_BACKLOG = Duration.ofSeconds(1);
    private static final Duration MIN_POLL_DELAY = Duration.ofNanos(500_000);
    private static final Duration POLL_DELAY_AFTER_ERROR = Duration.ofMillis(100);
    private static final int LAG_PER_POLL_DELAY = 8;

    private final RunState state;
    private final WriteRecord record;
    private final CheckedReader reader;
    private final boolean isSerialReadEnabled;
    private final long probeIntervalNanos;
    private final AtomicLong nextProbeNanos = new AtomicLong(System.nanoTime());
    private final Semaphore pendingSamples = new Semaphore(MAX_PENDING_SAMPLES);

    WriteSampler(RunState state, CheckedReader reader, TrafficOptions options, int sessionCount) {
        this.state = state;
        this.record = state.getRecord();
        this.reader = reader;
        this.isSerialReadEnabled = options.isSerialReadEnabled();
        int probeRate = options.lagProbesPerSecond();
        this.probeIntervalNanos = probeRate == 0 ? 0 : TimeUnit.SECONDS.toNanos(sessionCount) / probeRate;
    }

    /** Starts the reads that are due, and releases the row's reservation at once or after its lag probe. */
    void handleAcknowledgement(int row, int version, long acknowledgementNanos) {
        if (ThreadLocalRandom.current().nextInt(WRITES_PER_BASE_READ) == 0 && pendingSamples.tryAcquire()) {
            releaseOnCompletion(reader.readBaseRow(row));
        }
        boolean isProbed = switch (record.getModel().getOperation(row, version)) {
            case DRIVER_MOVE -> sampleMove(ShipmentView.BY_DRIVER, row, version, acknowledgementNanos);
            case DEPOT_MOVE -> sampleMove(ShipmentView.BY_DEPOT, row, version, acknowledgementNanos);
            default -> false;
        };
        if (!isProbed) {
            record.releaseRow(row);
        }
    }

    void waitUntilIdle() throws InterruptedException {
        pendingSamples.acquire(MAX_PENDING_SAMPLES);
        pendingSamples.release(MAX_PENDING_SAMPLES);
    }

    /** Returns whether a lag probe took over the row's reservation. */
    private boolean sampleMove(ShipmentView view, int row, int version, long acknowledgementNanos) {
        boolean isSerialReadDue =
                isSerialReadEnabled && ThreadLocalRandom.current().nextInt(MOVES_PER_SERIAL_READ) == 0;
        boolean isProbeDue = probeIntervalNanos > 0 && acknowledgementNanos - nextProbeNanos.get() >= 0;
        if (!(isSerialReadDue || isProbeDue) || !state.isViewBuilt(view)) {
            return false;
        }
        RowHistory history = record.getCurrentHistory(row);
        int oldKey = history.findAcknowledgedKey(view, version - 1);
        int newKey = record.getModel().getKey(view, row, version);
        if (oldKey == newKey) {
            return false;
        }
        if (isSerialReadDue) {
            startSerialRead(view, oldKey, row);
            startSerialRead(view, newKey, row);
        }
        DriverSubscriptions subscriptions = state.getSubscriptions();
        if (subscriptions != null && !subscriptions.followsMove(view, oldKey, newKey)) {
            return false;
        }
        // After a failed write, the old key is uncertain.
        if (!isProbeDue || history.hasFailedWrite() || !pendingSamples.tryAcquire()) {
            return false;
        }
        long earliestNanos = acknowledgementNanos - MAX_PROBE_BACKLOG.toNanos();
        nextProbeNanos.updateAndGet(nanos -> (nanos - earliestNanos < 0 ? earliestNanos : nanos) + probeIntervalNanos);
        CompletableFuture<Boolean> newKeyPoll = subscriptions != null
                ? limitProbe(subscriptions.waitForRow(newKey, row, true))
                : pollUntil(ReadResult.NOT_EMPTY, PageQuery.ofRow(view, newKey, row), acknowledgementNanos);
        CompletableFuture<Boolean> oldKeyPoll = subscriptions != null
                ? limitProbe(subscriptions.waitForRow(oldKey, row, false))
                : pollUntil(ReadResult.EMPTY, PageQuery.ofRow(view, oldKey, row), acknowledgementNanos);
        releaseOnCompletion(newKeyPoll
                .thenCombine(oldKeyPoll, Boolean::logicalAnd)
                .thenAccept(isMeasured -> {
                    if (isMeasured) {
                        state.getStatistics().recordLatency(Latency.VIEW_LAG, System.nanoTime() - acknowledgementNanos);
                    }
                    record.releaseRow(row);
                }));
        return true;
    }

    private static CompletableFuture<Boolean> limitProbe(CompletableFuture<Boolean> probe) {
        return probe.completeOnTimeout(true, PROBE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    }

    private void startSerialRead(ShipmentView view, int key, int row) {
        if (key == ShipmentModel.NO_KEY || !pendingSamples.tryAcquire()) {
            return;
        }
        long startNanos = System.nanoTime();
        releaseOnCompletion(reader.readView(ViewReadKind.SERIAL, PageQuery.ofRow(view, key, row))
                .thenAccept(result -> {
                    if (result != ReadResult.SKIPPED) {
                        state.getStatistics().recordLatency(Latency.SERIAL_READ, System.nanoTime() - startNanos);
                    }
                }));
    }

    /** Completes with false if the probe was abandoned because reads are suspended. */
    private CompletableFuture<Boolean> pollUntil(ReadResult expected, PageQuery query, long acknowledgementNanos) {
        if (query.key() == ShipmentModel.NO_KEY) {
            return CompletableFuture.completedFuture(true);
        }
        return reader.readView(ViewReadKind.LAG_PROBE, query).thenCompose(result -> {
            if (result == ReadResult.SKIPPED) {
                return CompletableFuture.completedFuture(false);
            }
            long lagNanos = System.nanoTime() - acknowledgementNanos;
            if (result == expected || lagNanos > PROBE_TIMEOUT.toNanos()) {
                return CompletableFuture.completedFuture(true);
            }
            Duration minDelay = result == ReadResult.FAILED ? POLL_DELAY_AFTER_ERROR : MIN_POLL_DELAY;
            long delayNanos = Math.max(minDelay.toNanos(), lagNanos / LAG_PER_POLL_DELAY);
            Executor timer = CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS);
            return CompletableFuture.completedFuture(query)
                    .thenComposeAsync(_ -> pollUntil(expected, query, acknowledgementNanos), timer);
        });
    }

    private void releaseOnCompletion(CompletableFuture<?> sample) {
        sample.whenComplete((_, failure) -> {
            if (failure != null) {
                state.recordClientFailure(RequestErrors.unwrapError(failure));
            }
            pendingSamples.release();
        });
    }
}
