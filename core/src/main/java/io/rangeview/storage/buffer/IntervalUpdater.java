package io.rangeview.storage.buffer;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.Scan;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.Lock;

/** Applies one flushed {@link WriteBuffer} to the intervals of an {@link IntervalCache}, and joins small neighbors. */
final class IntervalUpdater {
    /** This many rewrites of an interval cost about as much as a miss. */
    private static final int MAX_UNREAD_REWRITE_COUNT = 32;

    private static final int PAGE_VERSION_COUNT = 64;

    private final IntervalMap intervals;
    private final Lock lock;
    private final WriteBuffer buffer;
    private final Versions versions;
    private final long epoch;
    private final long[] pageVersions = new long[PAGE_VERSION_COUNT];
    private final PackedRecords oldRecords = new PackedRecords();
    private final PackedRecords newRecords = new PackedRecords();

    /** {@code lock} guards the changes of {@code intervals}. */
    IntervalUpdater(IntervalMap intervals, Lock lock, WriteBuffer buffer, long epoch) {
        this.intervals = intervals;
        this.lock = lock;
        this.buffer = buffer;
        this.versions = buffer.getVersions();
        this.epoch = epoch;
    }

    void updateIntervals() {
        for (WriteBuffer.RangeDeletion deletion : buffer.listRangeDeletions(Family.ROWS, WriteBuffer.LATEST)) {
            removeOverlappingIntervals(new KeyRange(deletion.start(), deletion.end()));
        }
        intervals.listIntervals().forEach(this::updateInterval);
        CachedInterval previous = null;
        for (CachedInterval interval : intervals.listIntervals()) {
            if (previous != null) {
                joinIfSmall(previous, interval);
            }
            previous = interval;
        }
    }

    private void removeOverlappingIntervals(KeyRange keys) {
        CachedInterval interval = intervals.findLowestInterval(keys);
        while (interval != null) {
            removeInterval(interval);
            interval = intervals.findLowestInterval(keys);
        }
    }

    private void updateInterval(CachedInterval interval) {
        if (interval.epoch == epoch) {
            return;
        }
        WriteBuffer.VersionPage page = readVersions(new Scan(interval.keys.start(), interval.keys.end(), false, true));
        if (page.count() == 0) {
            return;
        }
        int rewriteCount = interval.unreadRewriteCount + 1;
        oldRecords.removeAllRecords();
        if (rewriteCount <= MAX_UNREAD_REWRITE_COUNT
                && intervals.tryLoadRecords(interval, epoch, oldRecords)
                && tryMergeVersions(page)) {
            replaceIntervals(List.of(interval), interval.keys, rewriteCount);
        } else {
            removeInterval(interval);
        }
    }

    /** Merges {@code oldRecords} and the versions from {@code firstPage} on into {@code newRecords}, unless those get too large. */
    private boolean tryMergeVersions(WriteBuffer.VersionPage firstPage) {
        newRecords.removeAllRecords();
        int oldIndex = 0;
        WriteBuffer.VersionPage page = firstPage;
        while (page != null) {
            versions.prefetchVersions(pageVersions, page.count());
            for (int index = 0; index < page.count(); index++) {
                oldIndex = mergeVersion(pageVersions[index], oldIndex);
                if (newRecords.getByteCount() > IntervalCache.MAX_ADDED_BYTES) {
                    return false;
                }
            }
            page = page.remainder() == null ? null : readVersions(page.remainder());
        }
        newRecords.appendRecords(oldRecords, oldIndex, oldRecords.getRecordCount());
        return true;
    }

    /** Appends the old records from {@code oldIndex} that precede {@code version}, and that. Returns the next old index. */
    private int mergeVersion(long version, int oldIndex) {
        byte[] key = versions.copyKey(version);
        int keyIndex = oldRecords.findLowerBound(key);
        newRecords.appendRecords(oldRecords, oldIndex, keyIndex);
        if (!versions.isDeletion(version)) {
            newRecords.appendRecord(key, versions.borrowValue(version));
        }
        boolean hasOldRecord = keyIndex < oldRecords.getRecordCount() && oldRecords.compareKey(keyIndex, key) == 0;
        return hasOldRecord ? keyIndex + 1 : keyIndex;
    }

    private WriteBuffer.VersionPage readVersions(Scan scan) {
        return buffer.readVersions(Family.ROWS, scan, WriteBuffer.LATEST, pageVersions);
    }

    /** Without this, a partition that is used as a queue would start with ever more empty intervals. */
    private void joinIfSmall(CachedInterval first, CachedInterval second) {
        // The margin keeps the halves of a split interval apart.
        if (first.byteCount + second.byteCount > IntervalMap.MAX_INTERVAL_BYTES * 3 / 4
                || !Arrays.equals(first.keys.end(), second.keys.start())) {
            return;
        }
        newRecords.removeAllRecords();
        if (intervals.tryLoadRecords(first, epoch, newRecords) && intervals.tryLoadRecords(second, epoch, newRecords)) {
            int rewriteCount = Math.min(first.unreadRewriteCount, second.unreadRewriteCount);
            replaceIntervals(List.of(first, second), first.keys.withEnd(second.keys.end()), rewriteCount);
        }
    }

    private void replaceIntervals(List<CachedInterval> oldIntervals, KeyRange keys, int unreadRewriteCount) {
        runLocked(() -> {
            if (oldIntervals.size() == 1 && intervals.tryRewriteRecords(oldIntervals.getFirst(), newRecords, epoch)) {
                oldIntervals.getFirst().unreadRewriteCount = unreadRewriteCount;
                return;
            }
            oldIntervals.forEach(intervals::removeInterval);
            intervals.addRecords(
                    keys,
                    newRecords,
                    epoch,
                    unreadRewriteCount,
                    oldIntervals.getFirst().isFromLongScan && oldIntervals.getLast().isFromLongScan);
        });
    }

    private void removeInterval(CachedInterval interval) {
        runLocked(() -> intervals.removeInterval(interval));
    }

    private void runLocked(Runnable action) {
        lock.lock();
        try {
            action.run();
        } finally {
            lock.unlock();
        }
    }
}
