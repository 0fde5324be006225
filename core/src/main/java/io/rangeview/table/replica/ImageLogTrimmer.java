package io.rangeview.table.replica;

import io.rangeview.metrics.Counters;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.storage.space.DiskPriority;
import io.rangeview.storage.space.DiskReservations;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.image.ImageLog;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Deletes the old ends of the image logs of one shard's replicas. No reader holds them back. Beyond the byte limit, the largest logs
 * are cut to one size, so a busy table or range does not shorten the history of a quiet one.
 */
public final class ImageLogTrimmer {
    public static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Remains on a full disk, so that a consumer that keeps up loses nothing. */
    private static final long MIN_BYTES = 16 << 20;

    private final ShardRuntime runtime;
    private final DiskReservations disk;
    private final Counters counters;
    private List<LogSize> sizes = List.of();
    private boolean isRunning;

    /** The size of a log in the last round: within its retention time, and within the byte limit too. */
    private record LogSize(int logId, long unexpiredBytes, long retainedBytes) {
        boolean isStream() {
            return logId != ImageLog.ARCHIVE_LOG_ID;
        }
    }

    private record Round(
            Iterator<BaseReplica> replicas, long maxLogBytes, long archiveCutoffMicros, List<LogSize> sizes) {}

    ImageLogTrimmer(ShardRuntime runtime, DiskReservations disk, Counters counters) {
        this.runtime = runtime;
        this.disk = disk;
        this.counters = counters;
    }

    /** Returns the size of the logs after the last round. */
    private long getRetainedBytes() {
        return sizes.stream().mapToLong(LogSize::retainedBytes).sum();
    }

    private long getRetainedStreamBytes() {
        return sizes.stream()
                .filter(LogSize::isStream)
                .mapToLong(LogSize::retainedBytes)
                .sum();
    }

    /** Trims the logs to {@code maxBytes} together, and to half of the space that bulk work could use without them. */
    void trimLogs(List<BaseReplica> replicas, long maxBytes, long archiveCutoffMicros) {
        if (isRunning) {
            return;
        }
        long availableBytes = disk.getAvailableBytes(DiskPriority.BULK) / runtime.shardCount();
        long maxLogBytes = computeMaxLogBytes(
                sizes.stream().mapToLong(LogSize::unexpiredBytes).sorted().toArray(),
                Math.clamp(getRetainedBytes() / 2 + availableBytes / 2, Math.min(MIN_BYTES, maxBytes), maxBytes));
        isRunning = true;
        trimNextReplica(
                new Round(List.copyOf(replicas).iterator(), maxLogBytes, archiveCutoffMicros, new ArrayList<>()));
    }

    /** Returns the size to which the largest logs must be cut, so that all have at most {@code totalBytes}. */
    static long computeMaxLogBytes(long[] ascendingSizes, long totalBytes) {
        long remainingBytes = totalBytes;
        int remainingCount = ascendingSizes.length;
        for (long size : ascendingSizes) {
            if (remainingCount == 1 || size > remainingBytes / remainingCount) {
                break;
            }
            remainingBytes -= size;
            remainingCount--;
        }
        return remainingBytes / Math.max(1, remainingCount);
    }

    /** One replica at a time, because RocksDB loads a whole record to read its header. */
    private void trimNextReplica(Round round) {
        while (round.replicas().hasNext()) {
            BaseReplica replica = round.replicas().next();
            if (!replica.isClosed() && !replica.getSchema().listImageLogIds().isEmpty()) {
                trimReplica(replica, round);
                return;
            }
        }
        isRunning = false;
        publishSizes(round.sizes());
    }

    private void trimReplica(BaseReplica replica, Round round) {
        long maxLogBytes = round.maxLogBytes();
        List<Supplier<LogSize>> tasks = new ArrayList<>();
        if (replica.getSchema().listImageLogIds().contains(ImageLog.ARCHIVE_LOG_ID)) {

            tasks.add(() -> trimLog(replica, ImageLog.ARCHIVE_LOG_ID, round.archiveCutoffMicros(), maxLogBytes));
        }
        for (BaseTable table : replica.getSchema().listStreamTables()) {
            long retentionMicros = TimeUnit.SECONDS.toMicros(ChangeStreams.getRetentionSeconds(table.getTable()));
            long cutoffMicros = runtime.clusterClock().isSynchronized()
                    ? Math.max(0, runtime.clusterClock().getTimeMicros() - retentionMicros)
                    : 0;
            tasks.add(() -> trimStream(replica, table.getStreamId(), cutoffMicros, maxLogBytes));
        }
        WriteBarrier barrier = replica.getMember().getBarrier();
        barrier.beginTask();

        runtime.backgroundWorkers()
                .submit(() -> tasks.stream().map(Supplier::get).toList(), replicaSizes -> {
                    barrier.endTask();
                    round.sizes().addAll(replicaSizes);
                    trimNextReplica(round);
                });
    }

    private void publishSizes(List<LogSize> newSizes) {
        long previousBytes = getRetainedStreamBytes();
        sizes = newSizes;
        counters.add(Counters.Counter.CHANGE_STREAM_BYTES, getRetainedStreamBytes() - previousBytes);
        sizes.stream()
                .filter(LogSize::isStream)
                .forEach(size -> counters.add(
                        Counters.Counter.CHANGE_STREAM_EVICTED_BYTES,
                        Math.max(0, size.unexpiredBytes() - size.retainedBytes())));
    }

    /** The removal log has at most a fiftieth of the bytes, and is not counted. */
    private static LogSize trimStream(BaseReplica replica, int streamId, long cutoffMicros, long maxBytes) {
        int logId = ChangeStreams.getChangeLogId(streamId);
        LogSize size = trimLog(replica, logId, cutoffMicros, maxBytes);
        ImageLog.Boundary start = getLog(replica, logId).findStart();
        if (start != null) {
            replica.getStore()
                    .write(getLog(replica, ChangeStreams.getRemovalLogId(streamId))
                            .planTrim(0, Long.MAX_VALUE, start.position().index()));
        }
        return size;
    }

    private static LogSize trimLog(BaseReplica replica, int logId, long cutoffMicros, long maxBytes) {
        ImageLog log = getLog(replica, logId);
        replica.getStore().write(log.planTrim(cutoffMicros, Long.MAX_VALUE, 0));
        long unexpiredBytes = log.countBytes();
        if (unexpiredBytes <= maxBytes) {
            return new LogSize(logId, unexpiredBytes, unexpiredBytes);
        }
        replica.getStore().write(log.planTrim(0, maxBytes, 0));
        return new LogSize(logId, unexpiredBytes, log.countBytes());
    }

    private static ImageLog getLog(BaseReplica replica, int logId) {
        return new ImageLog(replica.getStore(), replica.getKeyspace(), logId);
    }
}
