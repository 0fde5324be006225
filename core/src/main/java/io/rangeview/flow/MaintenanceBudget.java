package io.rangeview.flow;

import io.rangeview.runtime.ShardRuntime;
import io.rangeview.storage.Store;
import io.rangeview.storage.log.RaftLog;

/**
 * Paces one shard's restores, builds, scrubs and cleanup by its node's {@link MaintenanceBucket}. Low thread priority is not
 * enough, because that work also uses the event loop, the flush threads and the disk. Only the shard's event loop calls it.
 *
 * <p>While there is such work, a probe repeatedly passes through the queues that a client's write passes through on this
 * node: the event loop, the foreground workers and the log's sync. Its delay and the idle CPU time set the bucket's rate. Clients' latency would
 * be the wrong input, since it mostly describes other nodes. See journal/design/maintenance-pacing.md.
 */
public final class MaintenanceBudget {
    /** Reading or storing a row costs about as much CPU time as this many more bytes. */
    private static final int ROW_OVERHEAD_BYTES = 1024;

    private static final long PROBE_INTERVAL_NANOS = ServiceLimits.WRITE_LATENCY_NANOS;
    private static final long SLOW_WRITE_NANOS = 2 * ServiceLimits.WRITE_LATENCY_NANOS;

    private static final long MIN_PAUSE_LAG_NANOS = ServiceLimits.MIN_REFUSAL_LAG_NANOS / 3;

    /** A pause delays each chunk by at most this, so that no transfer times out. */
    private static final long MAX_CHUNK_PAUSE_NANOS = ServiceLimits.VIEW_LAG_NANOS;

    /** A cheaper chunk waits for a proportional time. The many small ones at the end of a restore would otherwise take a second each. */
    private static final long FULL_PAUSE_COST_BYTES = 1 << 20;

    private final MaintenanceBucket bucket;
    private final ShardRuntime runtime;
    private final QueueProbe probe;
    private final MaintenancePause pause;
    private long distanceNanos;
    private long lastChunkNanos;
    private long lastSlowWriteNanos;
    private boolean isProbing;

    public MaintenanceBudget(MaintenanceBucket bucket, ShardRuntime runtime, RaftLog raftLog) {
        this.bucket = bucket;
        this.runtime = runtime;
        this.lastSlowWriteNanos = runtime.getNowNanos();
        this.probe = new QueueProbe(runtime, raftLog);
        this.pause = new MaintenancePause(runtime.getNowNanos());
    }

    /**
     * Takes a periodic sample of the load. Some range of a large cluster nearly always lags a little, so a node with idle CPU time pauses for
     * that only once writes are refused.
     *
     * @param probeNanos the delay of the shard's latest periodic {@link QueueProbe}
     * @param localLagNanos how far live writes are behind in this shard's queues
     * @param viewLagNanos the highest lag of a view range
     */
    public void recordLoad(long probeNanos, long localLagNanos, long viewLagNanos) {
        bucket.recordPeriodicProbe(probeNanos);
        boolean areWritesBehind = localLagNanos >= MIN_PAUSE_LAG_NANOS
                || viewLagNanos >= (bucket.hasSpareCpu() ? ServiceLimits.MIN_REFUSAL_LAG_NANOS : MIN_PAUSE_LAG_NANOS);
        pause.addSample(runtime.getNowNanos(), areWritesBehind && bucket.hasForegroundWork());
    }

    /** Sets the distance of the farthest site. A replicated write covers it twice without being slow. */
    public void setDistanceNanos(long distanceNanos) {
        this.distanceNanos = distanceNanos;
    }

    /** Records that this node coordinates or serves a client's request. Cheap. */
    public void recordForegroundWork() {
        bucket.recordForegroundWork();
    }

    /** Charges a chunk that was read, and runs {@code next} in a later task of this shard once the rate allows. */
    public void paceRead(MaintenancePriority priority, long byteCount, long rowCount, Runnable next) {
        addChunk(priority, byteCount + rowCount * ROW_OVERHEAD_BYTES, false, next);
    }

    /** As {@link #paceRead}, for a chunk that was written to {@code store}. It leaves room there for clients' writes. */
    public void paceWrite(MaintenancePriority priority, Store store, long byteCount, long rowCount, Runnable next) {
        boolean delaysClients = store.hasWriteBacklog() && bucket.hasForegroundWork();
        if (delaysClients) {
            bucket.recordLimit(MaintenanceLimit.STORE_BACKLOG);
        }
        if (delaysClients && (store.isNearWriteStall() || store.isFlushLagging())) {
            runtime.loop().schedule(PROBE_INTERVAL_NANOS, () -> paceWrite(priority, store, byteCount, rowCount, next));
        } else {
            addChunk(priority, byteCount + rowCount * ROW_OVERHEAD_BYTES, delaysClients, next);
        }
    }

    /** As {@link #paceRead}, for the cleanup that a store does on a thread of its own. Thread-safe. */
    public void paceStoreWork(long byteCount, Runnable next) {
        runtime.loop().execute(() -> paceRead(MaintenancePriority.SCRUB, byteCount, 0, next));
    }

    /**
     * Records the end of a maintenance write to a range, whose queues on other nodes no probe passes. A slow one counts as a
     * slow probe, unless it started before the previous slow one ended. See journal/design/backup.md.
     */
    public void recordReplicatedWrite(long startNanos) {
        long nowNanos = runtime.getNowNanos();
        if (nowNanos - startNanos > SLOW_WRITE_NANOS + 2 * distanceNanos && startNanos - lastSlowWriteNanos >= 0) {
            lastSlowWriteNanos = nowNanos;
            bucket.recordProbe(nowNanos - startNanos);
        }
    }

    private void addChunk(MaintenancePriority priority, long costBytes, boolean isAtMinRate, Runnable next) {
        if (priority == MaintenancePriority.UNPACED_COPY) {
            runtime.loop().execute(next);
            return;
        }
        var chunk = new MaintenanceBucket.Chunk(priority, costBytes, isAtMinRate, runtime.loop(), next);
        long pauseNanos = MAX_CHUNK_PAUSE_NANOS * Math.min(costBytes, FULL_PAUSE_COST_BYTES) / FULL_PAUSE_COST_BYTES;
        addChunkAfterPause(chunk, runtime.getNowNanos() + pauseNanos);
    }

    private void addChunkAfterPause(MaintenanceBucket.Chunk chunk, long deadlineNanos) {
        if (pause.isPaused()
                && chunk.priority() != MaintenancePriority.SECOND_COPY
                && chunk.priority() != MaintenancePriority.CATCH_UP
                && deadlineNanos - runtime.getNowNanos() >= PROBE_INTERVAL_NANOS) {
            bucket.recordLimit(MaintenanceLimit.WRITE_LAG);
            runtime.loop().schedule(PROBE_INTERVAL_NANOS, () -> addChunkAfterPause(chunk, deadlineNanos));
            return;
        }
        bucket.addChunk(chunk);
        lastChunkNanos = runtime.getNowNanos();
        if (!isProbing) {
            scheduleProbe();
        }
    }

    private void scheduleProbe() {
        isProbing = runtime.getNowNanos() - lastChunkNanos < ServiceLimits.VIEW_LAG_NANOS;
        if (isProbing) {
            long dueNanos = runtime.getNowNanos() + PROBE_INTERVAL_NANOS;
            runtime.loop().schedule(PROBE_INTERVAL_NANOS, () -> probe.runProbe(() -> finishProbe(dueNanos)));
        }
    }

    private void finishProbe(long dueNanos) {
        bucket.recordProbe(runtime.getNowNanos() - dueNanos);
        scheduleProbe();
    }
}
