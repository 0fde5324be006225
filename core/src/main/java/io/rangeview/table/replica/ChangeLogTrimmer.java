package io.rangeview.table.replica;

import io.rangeview.codec.FeatureVersions;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.ChangeLogRecord;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Deletes the old end of one range's change log. A pin is not replicated state: the source of a rebuild repeats it, and
 * losing it only makes that rebuild start again.
 */
final class ChangeLogTrimmer {
    private static final long PIN_LIFETIME_NANOS = TimeUnit.MINUTES.toNanos(5);

    private final ShardRuntime runtime;

    /** A higher index expires later, because a pin replaces those above it. */
    private final NavigableMap<Long, Long> expiryNanosByPinnedIndex = new TreeMap<>();

    private boolean isTrimming;
    private long retainedBytes;

    ChangeLogTrimmer(ShardRuntime runtime) {
        this.runtime = runtime;
    }

    void pinIndex(long index) {
        expiryNanosByPinnedIndex.tailMap(index, true).clear();
        expiryNanosByPinnedIndex.put(index, runtime.getNowNanos() + PIN_LIFETIME_NANOS);
    }

    /** Deletes the records that are older than {@code retention} or not among the latest {@code maxBytes}. */
    void trimChangeLog(
            BaseReplica replica, Duration retention, long maxBytes, boolean keepsPinnedRecords, int featureVersion) {
        if (isTrimming || !runtime.clusterClock().isSynchronized()) {
            return;
        }
        isTrimming = true;
        BaseReplica.ChangeLogExtent extent = replica.getChangeLogExtent();
        long keptIndex = Math.min(extent.checkpointIndex(), keepsPinnedRecords ? getPinnedIndex() : Long.MAX_VALUE);
        long cutoffTimeMicros = runtime.clusterClock().getTimeMicros() - TimeUnit.MICROSECONDS.convert(retention);
        ChangeLog changeLog = new ChangeLog(replica.getStore(), replica.getKeyspace());
        boolean hasWitnesses =
                !replica.getRaftGroup().getMembership().witnesses().isEmpty();
        // Release 0.4.0 would keep that record through a snapshot.
        boolean storesCandidates = featureVersion >= FeatureVersions.CORRECTED_APPLY;
        WriteBarrier barrier = replica.getMember().getBarrier();
        barrier.beginTask();
        runtime.backgroundWorkers()
                .submit(
                        () -> {
                            long verifiedIndex = VerifiedIndexes.loadIndex(replica.getStore(), replica.getKeyspace());
                            long trimIndex = changeLog.findTrimIndex(
                                    keptIndex, verifiedIndex, cutoffTimeMicros, extent.byteCount() - maxBytes);
                            WriteSet writes = changeLog.planTrim(trimIndex);
                            if (hasWitnesses && trimIndex > verifiedIndex) {
                                MissedUpdates.auditBeforeTrim(replica, changeLog, trimIndex, writes);
                            }
                            if (storesCandidates && trimIndex > verifiedIndex) {
                                MissedUpdates.storeTrimmedCandidates(
                                        replica, changeLog, verifiedIndex, trimIndex, writes);
                            }
                            replica.getStore().write(writes);
                            try (StoreIterator records = changeLog.openIterator(0, false)) {
                                return records.next()
                                        ? extent.byteCount()
                                                - ChangeLogRecord.decode(records.getValue())
                                                        .byteOffset()
                                        : 0;
                            }
                        },
                        byteCount -> {
                            retainedBytes = byteCount;
                            isTrimming = false;
                            barrier.endTask();
                        });
    }

    /** Returns the size of the change log after the last trimming. */
    long getRetainedBytes() {
        return retainedBytes;
    }

    /** Returns the lowest index whose pin has not expired, or {@code Long.MAX_VALUE}. */
    long getPinnedIndex() {
        expiryNanosByPinnedIndex.values().removeIf(expiryNanos -> runtime.getNowNanos() - expiryNanos >= 0);
        return expiryNanosByPinnedIndex.isEmpty() ? Long.MAX_VALUE : expiryNanosByPinnedIndex.firstKey();
    }
}
