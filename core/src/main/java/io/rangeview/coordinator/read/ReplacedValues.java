package io.rangeview.coordinator.read;

import static java.util.Objects.requireNonNull;

import io.rangeview.runtime.ClusterClock;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.ViewDefinition;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.table.read.ReferencedCell;
import io.rangeview.table.replica.ShortLivedValues;
import io.rangeview.table.row.ViewFunction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Periodic snapshots of the base store, in which a retained view snapshot finds the referenced values that were replaced since. Its
 * rows would otherwise be derived again, possibly under a key of another page. A snapshot is closed once it pins
 * obsolete memory. {@link ShortLivedValues} has the values that lived only between two snapshots. One per shard; only the shard's loop calls {@link #updateSnapshots}.
 */
public final class ReplacedValues {

    /** The default {@code max_staleness}, and the lag of a view. */
    private static final long MAX_AGE_MICROS = TimeUnit.SECONDS.toMicros(10);

    private static final long MIN_INTERVAL_MICROS = TimeUnit.MILLISECONDS.toMicros(50);

    /** Each search may read a large value from the disk. */
    private static final int MAX_SEARCHED_SNAPSHOT_COUNT = 16;

    private static final long SAMPLE_INTERVAL_MICROS =
            TimeUnit.NANOSECONDS.toMicros(ShortLivedValues.MAX_LIFETIME_NANOS) / 2;

    private final ShardRuntime runtime;
    private final ShortLivedValues shortLivedValues;
    private final Deque<TimedSnapshot> snapshots = new ConcurrentLinkedDeque<>();
    private boolean isUpdating;

    private static final class TimedSnapshot {
        final long monotonicMicros;
        final StoreSnapshot snapshot;
        private boolean isClosed;

        TimedSnapshot(long monotonicMicros, StoreSnapshot snapshot) {
            this.monotonicMicros = monotonicMicros;
            this.snapshot = snapshot;
        }

        synchronized byte @Nullable [] findValue(ReferencedCell cell) {
            return isClosed ? null : cell.findValue(snapshot);
        }

        synchronized void close() {
            isClosed = true;
            snapshot.close();
        }
    }

    public ReplacedValues(ShardRuntime runtime, ShortLivedValues shortLivedValues) {
        this.shortLivedValues = shortLivedValues;
        this.runtime = runtime;
    }

    /** Opens a snapshot if a view of {@code schema} needs them, and closes the outdated ones. */
    public void updateSnapshots(Schema schema, Store baseStore) {
        Set<Integer> tableIds = schema.getViews().stream()
                .filter(view -> needsSnapshots(schema, view))
                .map(view -> requireNonNull(view.view()).baseTableId())
                .collect(Collectors.toUnmodifiableSet());
        shortLivedValues.setTableIds(tableIds);
        shortLivedValues.removeExpiredValues(runtime.getNowNanos(), TimeUnit.MICROSECONDS.toNanos(MAX_AGE_MICROS));
        boolean isNeeded = !tableIds.isEmpty();
        if (!isUpdating && (isNeeded || !snapshots.isEmpty())) {
            isUpdating = true;
            runtime.foregroundWorkers().run(() -> rotateSnapshots(baseStore, isNeeded), () -> isUpdating = false);
        }
    }

    /** Returns the value that {@code cell} had near or before the cluster time {@code timeMicros}, or null. It blocks on the disk. */
    byte @Nullable [] findValue(ReferencedCell cell, long timeMicros) {
        byte[] shortLivedValue = shortLivedValues.findValue(cell.cell());
        if (shortLivedValue != null) {
            return shortLivedValue;
        }
        ClusterClock clock = runtime.clusterClock();
        long monotonicMicros = Math.clamp(timeMicros, 0, clock.getTimeMicros()) - clock.getOffsetMicros();

        Stream<TimedSnapshot> nearestSnapshots = snapshots.stream()
                .sorted(Comparator.comparingLong(timed -> Math.abs(timed.monotonicMicros - monotonicMicros)))
                .limit(MAX_SEARCHED_SNAPSHOT_COUNT);
        return Stream.concat(nearestSnapshots, sampleSnapshotsBefore(monotonicMicros).stream())
                .distinct()
                .flatMap(timed -> Stream.ofNullable(timed.findValue(cell)))
                .findFirst()
                .orElse(null);
    }

    /** A view that lags references earlier values. Each that is not short-lived is in one of the result, which has the latest first. */
    private List<TimedSnapshot> sampleSnapshotsBefore(long monotonicMicros) {
        List<TimedSnapshot> samples = new ArrayList<>();
        long endMicros = monotonicMicros;
        for (TimedSnapshot timed : snapshots.reversed()) {
            if (timed.monotonicMicros <= endMicros) {
                samples.add(timed);
                endMicros = timed.monotonicMicros - SAMPLE_INTERVAL_MICROS;
            }
        }
        return samples;
    }

    private void rotateSnapshots(Store baseStore, boolean isNeeded) {
        long nowMicros = runtime.clusterClock().getMonotonicMicros();
        if (isNeeded
                && (snapshots.isEmpty() || nowMicros - snapshots.getLast().monotonicMicros >= MIN_INTERVAL_MICROS)) {
            snapshots.addLast(new TimedSnapshot(nowMicros, baseStore.openSnapshot()));
        }
        while (!snapshots.isEmpty()
                && (nowMicros - snapshots.getFirst().monotonicMicros >= MAX_AGE_MICROS
                        || snapshots.getFirst().snapshot.pinsObsoleteMemory())) {
            snapshots.removeFirst().close();
        }
    }

    private static boolean needsSnapshots(Schema schema, Table view) {
        ViewDefinition definition = requireNonNull(view.view());
        if (!definition.referencesLargeCells()) {
            return false;
        }
        Table baseTable = requireNonNull(schema.findTable(definition.baseTableId()));
        return ViewFunction.hasMutableClustering(baseTable, view)
                || ViewFunction.hasMutablePartitionKey(baseTable, view);
    }
}
