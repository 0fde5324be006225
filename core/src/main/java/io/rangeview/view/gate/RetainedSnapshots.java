package io.rangeview.view.gate;

import io.rangeview.request.SnapshotId;
import io.rangeview.runtime.ShardRuntime;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The view and base snapshots that one shard retains between the reads of a page. Used on the shard's loop only. Coordinators release
 * them, and otherwise they expire. At shutdown, the store closes them. See journal/page-snapshots.md.
 */
final class RetainedSnapshots {
    static final int MAX_SNAPSHOT_COUNT = 4096;

    /** Narrowing a snapshot scans its range's part of the write buffers. A view has up to 64 buckets. */
    private static final int MAX_NARROWED_COUNT = 256;

    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long SWEEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final ShardRuntime runtime;
    private final Map<SnapshotId, RetainedSnapshot> snapshotsById = new LinkedHashMap<>();
    private int narrowedCount;
    private boolean isSweepScheduled;

    private static final class RetainedSnapshot {
        final SnapshotId id;
        final ViewSnapshot snapshot;
        long lastUseNanos;
        boolean isNarrowed;

        RetainedSnapshot(SnapshotId id, ViewSnapshot snapshot, long lastUseNanos) {
            this.id = id;
            this.snapshot = snapshot;
            this.lastUseNanos = lastUseNanos;
        }
    }

    RetainedSnapshots(ShardRuntime runtime) {
        this.runtime = runtime;
    }

    /** Takes over {@code snapshot}. At {@link #MAX_SNAPSHOT_COUNT}, closes it and returns null. */
    @Nullable
    SnapshotId retainSnapshot(int viewRange, ViewSnapshot snapshot) {
        if (snapshotsById.size() >= MAX_SNAPSHOT_COUNT) {
            runOnWorker(snapshot::close);
            return null;
        }
        SnapshotId id =
                new SnapshotId(runtime.nodeId(), viewRange, runtime.random().nextLong());
        snapshotsById.put(id, new RetainedSnapshot(id, snapshot, runtime.getNowNanos()));
        scheduleSweep();
        return id;
    }

    /** Restarts the idle timeout of a snapshot and returns it, or null if it is not retained. */
    @Nullable
    ViewSnapshot renewSnapshot(SnapshotId id) {
        RetainedSnapshot retained = snapshotsById.get(id);
        if (retained == null) {
            return null;
        }
        retained.lastUseNanos = runtime.getNowNanos();
        return retained.snapshot;
    }

    void releaseSnapshot(SnapshotId id) {
        RetainedSnapshot retained = snapshotsById.remove(id);
        if (retained != null) {
            narrowedCount -= retained.isNarrowed ? 1 : 0;
            runOnWorker(retained.snapshot::close);
        }
    }

    private void scheduleSweep() {
        if (!isSweepScheduled && !snapshotsById.isEmpty()) {
            isSweepScheduled = true;
            runtime.loop().schedule(SWEEP_INTERVAL_NANOS, this::sweepSnapshots);
        }
    }

    private void sweepSnapshots() {
        for (RetainedSnapshot retained : List.copyOf(snapshotsById.values())) {
            if (runtime.getNowNanos() - retained.lastUseNanos >= IDLE_TIMEOUT_NANOS) {
                releaseSnapshot(retained.id);
            } else if (!retained.isNarrowed && retained.snapshot.pinsObsoleteMemory()) {
                narrowOrReleaseSnapshot(retained);
            }
        }
        isSweepScheduled = false;
        scheduleSweep();
    }

    private void narrowOrReleaseSnapshot(RetainedSnapshot retained) {
        if (narrowedCount < MAX_NARROWED_COUNT) {
            narrowedCount++;
            retained.isNarrowed = true;
            runOnWorker(retained.snapshot::narrowToRange);
        } else {
            releaseSnapshot(retained.id);
        }
    }

    private void runOnWorker(Runnable task) {
        runtime.foregroundWorkers()
                .submit(
                        () -> {
                            task.run();
                            return true;
                        },
                        _ -> {});
    }
}
