package io.rangeview.view.paging;

import io.rangeview.request.Reply;
import io.rangeview.request.RequestException;
import io.rangeview.request.SnapshotId;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.view.stream.ProbeStamp;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The view and base snapshots that one shard retains between the reads of a page, or between pages. Used on the shard's loop only. Coordinators release
 * them, and otherwise they expire. At shutdown, the store closes them. See journal/design/page-snapshots.md.
 */
public final class RetainedSnapshots {
    public static final int MAX_SNAPSHOT_COUNT = 4096;

    /** For all shards of a node, in addition to {@link #MAX_SNAPSHOT_COUNT}. Many clients never ask for the next page, so these are evicted, not refused. */
    static final int MAX_PAGING_SNAPSHOT_COUNT = 16_384;

    private static final int MIN_PAGING_SNAPSHOTS_PER_SHARD = 2048;

    /** Bounds the snapshots that a flush narrows on the foreground workers only for repeated requests. */
    private static final int MAX_SUPERSEDED_COUNT = 1024;

    private static final int INITIAL_NARROWING_COUNT = 2;

    static final long MAX_PAGING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long SWEEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final ShardRuntime runtime;
    private final ReclaimableSnapshots reclaimableSnapshots;
    private final Map<SnapshotId, RetainedSnapshot> snapshotsById = new LinkedHashMap<>();

    /** The snapshots that paging states name and no page has needed so far, oldest first, each with its test for moved rows. */
    private final SequencedMap<SnapshotId, BooleanSupplier> moveTestsBySpeculativeId = new LinkedHashMap<>();

    /** Those that were not evicted in their turn because a row of their partition had moved, oldest first. */
    private final SequencedSet<SnapshotId> movedPagingIds = new LinkedHashSet<>();

    /** The other snapshots that paging states name, least recently used first. */
    private final SequencedSet<SnapshotId> requiredPagingIds = new LinkedHashSet<>();

    /** Those whose next page has been answered, oldest first. Only a repeated request for that page can need them. */
    private final SequencedSet<SnapshotId> supersededIds = new LinkedHashSet<>();

    /** The snapshots that the last sweep found to pin obsolete memory, and whose narrowing has not started. */
    private final Queue<RetainedSnapshot> narrowingQueue = new ArrayDeque<>();

    private int runningNarrowingCount;
    private boolean isSweepScheduled;

    private static final class RetainedSnapshot {
        final SnapshotId id;
        final ViewSnapshot snapshot;
        long lastUseNanos;
        long idleTimeoutNanos = IDLE_TIMEOUT_NANOS;
        long supersedeTimeoutNanos = Long.MAX_VALUE;
        boolean isNarrowed;

        RetainedSnapshot(SnapshotId id, ViewSnapshot snapshot, long lastUseNanos) {
            this.id = id;
            this.snapshot = snapshot;
            this.lastUseNanos = lastUseNanos;
        }
    }

    public RetainedSnapshots(ShardRuntime runtime, ReclaimableSnapshots reclaimableSnapshots) {
        this.runtime = runtime;
        this.reclaimableSnapshots = reclaimableSnapshots;
    }

    /** Takes over {@code snapshot}. At {@link #MAX_SNAPSHOT_COUNT}, closes it and returns null. */
    public @Nullable SnapshotId retainSnapshot(int viewRange, ViewSnapshot snapshot) {
        if (snapshotsById.size() - countPagingSnapshots() >= MAX_SNAPSHOT_COUNT) {
            runOnWorker(snapshot::close);
            return null;
        }
        SnapshotId id = createId(viewRange, snapshot.getProof());
        snapshotsById.put(id, new RetainedSnapshot(id, snapshot, runtime.getNowNanos()));
        scheduleSweep();
        return id;
    }

    /** Takes over {@code snapshot}, if any, and returns {@code reply} with its id. */
    public Reply attachSnapshot(int range, @Nullable ViewSnapshot snapshot, Reply reply) {
        if (snapshot == null) {
            return reply;
        }
        SnapshotId snapshotId = retainSnapshot(range, snapshot);
        if (snapshotId == null) {
            String cause = "its replica has " + MAX_SNAPSHOT_COUNT + " snapshots of unfinished pages";
            return new Reply.Retry(new RequestException(RequestException.Kind.OVERLOADED, cause), ShardRuntime.NO_NODE);
        }
        if (!(reply instanceof Reply.Success success)) {
            releaseOrSupersede(snapshotId);
            return reply;
        }
        return new Reply.Success(Objects.requireNonNull(success.result()).withSnapshotIds(List.of(snapshotId)));
    }

    /** Replaces the id that {@link #retainSnapshot} has just returned by one with {@code originMicros}. */
    public SnapshotId setOrigin(SnapshotId id, long originMicros) {
        RetainedSnapshot retained = Objects.requireNonNull(snapshotsById.remove(id));
        SnapshotId newId = id.withOriginMicros(originMicros);
        snapshotsById.put(newId, new RetainedSnapshot(newId, retained.snapshot, retained.lastUseNanos));
        return newId;
    }

    /** Restarts the idle timeout of a snapshot and returns it, or null if it is not retained. */
    public @Nullable ViewSnapshot renewSnapshot(SnapshotId id) {
        RetainedSnapshot retained = snapshotsById.get(id);
        if (retained == null || retained.snapshot.isClosed()) {
            return null;
        }
        retained.lastUseNanos = runtime.getNowNanos();
        return retained.snapshot;
    }

    /** Keeps a snapshot of a cut for as long as a scan may take, because that may read other nodes first. */
    public void extendIdleTimeout(SnapshotId id) {
        RetainedSnapshot retained = snapshotsById.get(id);
        if (retained != null) {
            retained.idleTimeoutNanos = MAX_PAGING_TIMEOUT_NANOS;
        }
    }

    /**
     * Keeps a retained snapshot for a later page. {@code isRequired} protects it from those that may never be used.
     *
     * @param moveTest tells whether a row of the page's partition may have moved since; otherwise a new snapshot serves as well
     */
    public void retainBetweenPages(SnapshotId id, long idleTimeoutNanos, boolean isRequired, BooleanSupplier moveTest) {
        RetainedSnapshot retained = snapshotsById.get(id);
        if (retained == null) {
            return;
        }
        retained.idleTimeoutNanos = Math.clamp(idleTimeoutNanos, IDLE_TIMEOUT_NANOS, MAX_PAGING_TIMEOUT_NANOS);
        moveTestsBySpeculativeId.remove(id);
        movedPagingIds.remove(id);
        removeSupersededId(retained);
        boolean wasRequired = requiredPagingIds.remove(id);
        int maxCount = Math.max(MIN_PAGING_SNAPSHOTS_PER_SHARD, MAX_PAGING_SNAPSHOT_COUNT / runtime.shardCount());
        if (countPagingSnapshots() == maxCount) {
            releaseSnapshot(chooseEvictedId(maxCount));
        }
        if (isRequired || wasRequired) {
            requiredPagingIds.add(id);
        } else {
            moveTestsBySpeculativeId.put(retained.id, moveTest);
        }
    }

    /** As {@link #retainBetweenPages}. Once it is unused for {@code maxStalenessNanos}, it can serve only a comparison, and is superseded. */
    public void retainCutBetweenPages(SnapshotId id, long maxStalenessNanos, boolean isRequired) {
        retainBetweenPages(id, MAX_PAGING_TIMEOUT_NANOS, isRequired, () -> true);
        RetainedSnapshot retained = snapshotsById.get(id);
        if (retained != null) {
            retained.supersedeTimeoutNanos = Math.max(maxStalenessNanos, IDLE_TIMEOUT_NANOS);
        }
    }

    /** A snapshot that a paging state names stays until its timeout, as the first to be evicted, because a driver may send that state again. */
    public void releaseOrSupersede(SnapshotId id) {
        boolean isNamed = moveTestsBySpeculativeId.remove(id) != null
                || movedPagingIds.remove(id)
                || requiredPagingIds.remove(id)
                || supersededIds.remove(id);
        if (!isNamed) {
            releaseSnapshot(id);
            return;
        }
        supersededIds.add(id);
        RetainedSnapshot retained = Objects.requireNonNull(snapshotsById.get(id));
        if (retained.isNarrowed) {
            reclaimableSnapshots.addSnapshot(retained.snapshot);
        }
        if (supersededIds.size() > MAX_SUPERSEDED_COUNT) {
            releaseSnapshot(supersededIds.getFirst());
        }
    }

    private void removeSupersededId(RetainedSnapshot retained) {
        if (supersededIds.remove(retained.id) && retained.isNarrowed) {
            reclaimableSnapshots.removeSnapshot(retained.snapshot);
        }
    }

    void releaseSnapshot(SnapshotId id) {
        RetainedSnapshot retained = snapshotsById.remove(id);
        if (retained != null) {
            moveTestsBySpeculativeId.remove(id);
            movedPagingIds.remove(id);
            removeSupersededId(retained);
            requiredPagingIds.remove(id);
            runOnWorker(retained.snapshot::close);
        }
    }

    /** Partitions with moves get half of {@code maxCount}, so that a new snapshot of another one can wait for its first move. */
    private SnapshotId chooseEvictedId(int maxCount) {
        if (!supersededIds.isEmpty()) {
            return supersededIds.getFirst();
        }
        while (!moveTestsBySpeculativeId.isEmpty() && movedPagingIds.size() <= maxCount / 2) {
            Map.Entry<SnapshotId, BooleanSupplier> oldest = moveTestsBySpeculativeId.pollFirstEntry();
            if (!oldest.getValue().getAsBoolean()) {
                return oldest.getKey();
            }
            movedPagingIds.add(oldest.getKey());
        }
        return (movedPagingIds.isEmpty() ? requiredPagingIds : movedPagingIds).getFirst();
    }

    private void scheduleSweep() {
        if (!isSweepScheduled && !snapshotsById.isEmpty()) {
            isSweepScheduled = true;
            runtime.loop().schedule(SWEEP_INTERVAL_NANOS, this::sweepSnapshots);
        }
    }

    private void sweepSnapshots() {
        narrowingQueue.clear();
        for (RetainedSnapshot retained : List.copyOf(snapshotsById.values())) {
            long idleNanos = runtime.getNowNanos() - retained.lastUseNanos;
            // A reclaimed snapshot has returned its budget, but still references its records.
            if (idleNanos >= retained.idleTimeoutNanos || retained.snapshot.isClosed()) {
                releaseSnapshot(retained.id);
            } else if (idleNanos >= retained.supersedeTimeoutNanos && !supersededIds.contains(retained.id)) {
                releaseOrSupersede(retained.id);
            } else if (!retained.isNarrowed && retained.snapshot.pinsObsoleteMemory()) {
                narrowingQueue.add(retained);
            }
        }
        // Writes share the workers, so few narrowings run at once. A backlog pins memory outside any budget, so each
        // sweep doubles their number.
        for (int count = Math.max(INITIAL_NARROWING_COUNT, runningNarrowingCount); count > 0; count--) {
            narrowNextSnapshot();
        }
        isSweepScheduled = false;
        scheduleSweep();
    }

    private void narrowNextSnapshot() {
        while (!narrowingQueue.isEmpty()) {
            RetainedSnapshot retained = narrowingQueue.remove();
            if (snapshotsById.containsKey(retained.id)) {
                narrowSnapshot(retained);
                return;
            }
        }
    }

    /** The disk space is reserved for the snapshots that some client is known to need. */
    private void narrowSnapshot(RetainedSnapshot retained) {
        ViewSnapshot snapshot = retained.snapshot;
        boolean isSuperseded = supersededIds.contains(retained.id);
        retained.isNarrowed = true;
        runningNarrowingCount++;
        if (isSuperseded) {
            reclaimableSnapshots.addSnapshot(snapshot);
        }
        boolean maySpill = !moveTestsBySpeculativeId.containsKey(retained.id) && !movedPagingIds.contains(retained.id);
        runtime.foregroundWorkers()
                .submit(
                        () -> isSuperseded ? snapshot.narrowToRange(false) : narrowWithPriority(snapshot, maySpill),
                        isOpen -> {
                            if (!isOpen) {
                                releaseSnapshot(retained.id);
                            }
                            runningNarrowingCount--;
                            narrowNextSnapshot();
                        });
    }

    /** Runs on a worker, and returns whether {@code snapshot} is open. */
    private boolean narrowWithPriority(ViewSnapshot snapshot, boolean maySpill) {
        if (snapshot.tryNarrowInMemory()) {
            return true;
        }
        if (!snapshot.isClosed()) {
            reclaimableSnapshots.closeSnapshots();
        }
        return snapshot.narrowToRange(maySpill);
    }

    private int countPagingSnapshots() {
        return moveTestsBySpeculativeId.size()
                + movedPagingIds.size()
                + requiredPagingIds.size()
                + supersededIds.size();
    }

    /** Without a cluster time, the id has the widest bounds. */
    private SnapshotId createId(int viewRange, @Nullable ProbeStamp proof) {
        long number = runtime.random().nextLong();
        if (proof == null || !runtime.clusterClock().isSynchronized()) {
            return new SnapshotId(runtime.nodeId(), viewRange, number, 0, Long.MAX_VALUE);
        }
        long nowMicros = runtime.clusterClock().getTimeMicros();
        long ageMicros = TimeUnit.NANOSECONDS.toMicros(proof.computeAgeNanos(runtime.clock()));

        return new SnapshotId(runtime.nodeId(), viewRange, number, nowMicros - ageMicros, nowMicros);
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
