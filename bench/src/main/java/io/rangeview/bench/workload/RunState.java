package io.rangeview.bench.workload;

import io.rangeview.bench.checker.ViolationCollector;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.bench.history.WorkloadException;
import io.rangeview.bench.history.WriteRecord;
import io.rangeview.bench.report.StatisticsCollector;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The state that all sessions of one run share. Thread-safe. */
final class RunState {
    private final WriteRecord record;
    private final HistoryWriter historyWriter;
    private final StatisticsCollector statistics = new StatisticsCollector();
    private final ViolationCollector violations = new ViolationCollector(null);
    private final ReadGate readGate = new ReadGate();
    private final Set<ShipmentView> readViews = ConcurrentHashMap.newKeySet();
    private final Set<ShipmentView> builtViews = ConcurrentHashMap.newKeySet();
    private final AtomicReference<Throwable> clientFailure = new AtomicReference<>();
    private volatile @Nullable DriverSubscriptions subscriptions;

    RunState(WriteRecord record) {
        this.record = record;
        this.historyWriter = new HistoryWriter(record);
    }

    WriteRecord getRecord() {
        return record;
    }

    HistoryWriter getHistoryWriter() {
        return historyWriter;
    }

    StatisticsCollector getStatistics() {
        return statistics;
    }

    ViolationCollector getViolations() {
        return violations;
    }

    ReadGate getReadGate() {
        return readGate;
    }

    @Nullable
    DriverSubscriptions getSubscriptions() {
        return subscriptions;
    }

    void setSubscriptions(@Nullable DriverSubscriptions newSubscriptions) {
        subscriptions = newSubscriptions;
    }

    void startReadingView(ShipmentView view) {
        readViews.add(view);
    }

    void markViewBuilt(ShipmentView view) {
        builtViews.add(view);
        readViews.add(view);
    }

    void stopReadingView(ShipmentView view) {
        readViews.remove(view);
        builtViews.remove(view);
    }

    boolean isViewRead(ShipmentView view) {
        return readViews.contains(view);
    }

    boolean isViewBuilt(ShipmentView view) {
        return builtViews.contains(view);
    }

    /** Keeps an exception of the client's own background code, so that a run cannot pass with checks skipped. */
    void recordClientFailure(Throwable failure) {
        clientFailure.compareAndSet(null, failure);
    }

    void throwIfClientFailed() {
        Throwable failure = clientFailure.get();
        if (failure != null) {
            throw new WorkloadException(
                    "the client failed with " + failure.getClass().getName(), failure);
        }
    }
}
