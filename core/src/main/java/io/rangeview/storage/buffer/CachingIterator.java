package io.rangeview.storage.buffer;

import io.rangeview.codec.ByteReader;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.resident.ScanAdmissionPolicy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the cached intervals of a key range from an {@link IntervalCache}, and the gaps between them from RocksDB. When it is
 * closed, it offers the records of the gaps to the cache. Only a {@link BufferIterator} uses it, which checks the order of calls.
 */
final class CachingIterator implements StoreIterator {
    /** Each gap costs a seek in every sorted run, so the last of this many extends to the end of the scan. */
    private static final int MAX_GAP_COUNT = 8;

    private final CachingSnapshot snapshot;
    private final IntervalMap intervals;
    private final boolean isReversed;
    private final byte[] firstBound;
    private final PackedRecords cachedRecords;
    private final List<GapIterator> gaps = new ArrayList<>(0);

    /** The keys after the current interval or gap. */
    private KeyRange remainingKeys;

    private @Nullable GapIterator currentGap;

    /** The unread part of {@code cachedRecords} is {@code [startIndex, endIndex)}. */
    private int startIndex;

    private int endIndex;
    private int currentIndex;
    private long cachedRecordCount;
    private long cachedBytes;
    private long storedRecordCount;
    private boolean isClosed;

    CachingIterator(CachingSnapshot snapshot, KeyRange keys, boolean isReversed) {
        this.snapshot = snapshot;
        this.intervals = snapshot.cache().getIntervals();
        this.cachedRecords = snapshot.cache().takeBuffer();
        this.remainingKeys = keys;
        this.isReversed = isReversed;
        this.firstBound = isReversed ? keys.end() : keys.start();
    }

    @Override
    public boolean next() {
        while (startIndex == endIndex) {
            if (currentGap != null && currentGap.next()) {
                storedRecordCount++;
                return true;
            }
            closeGap();
            if (remainingKeys.isEmpty()) {
                return false;
            }
            openIntervalOrGap();
        }
        currentIndex = isReversed ? --endIndex : startIndex++;
        cachedRecordCount++;
        return true;
    }

    @Override
    public byte[] getKey() {
        return currentGap == null ? cachedRecords.copyKey(currentIndex) : currentGap.getKey();
    }

    @Override
    public byte[] getValue() {
        return currentGap == null ? cachedRecords.copyValue(currentIndex) : currentGap.getValue();
    }

    @Override
    public ByteReader borrowValue() {
        return currentGap == null ? cachedRecords.borrowValue(currentIndex) : currentGap.borrowValue();
    }

    @Override
    public void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        closeGap();
        IntervalCache cache = snapshot.cache();
        if (gaps.isEmpty()) {
            cache.recordHit();
        } else {
            ScanAdmissionPolicy.Miss miss = describeMiss();
            if (cache.recordMiss(miss)) {
                gaps.forEach(gap -> gap.offerRecords(miss.isLong()));
            }
        }
        cache.returnBuffer(cachedRecords);
        gaps.forEach(GapIterator::discardRecords);
    }

    private ScanAdmissionPolicy.Miss describeMiss() {
        return new ScanAdmissionPolicy.Miss(
                firstBound, cachedRecordCount + storedRecordCount, cachedRecordCount, cachedBytes + sumRecordedBytes());
    }

    private int sumRecordedBytes() {
        int recordedBytes = 0;
        for (GapIterator gap : gaps) {
            recordedBytes += gap.getRecordedBytes();
        }
        return recordedBytes;
    }

    private void openIntervalOrGap() {
        CachedInterval interval =
                isReversed ? intervals.findHighestInterval(remainingKeys) : intervals.findLowestInterval(remainingKeys);
        if (interval == null || interval.epoch > snapshot.epoch()) {
            openGap(remainingKeys);
            return;
        }
        KeyRange gapKeys = isReversed
                ? remainingKeys.withStart(interval.keys.end())
                : remainingKeys.withEnd(interval.keys.start());
        if (gapKeys.isEmpty()) {
            openInterval(interval);
        } else {
            openGap(gaps.size() + 1 < MAX_GAP_COUNT ? gapKeys : remainingKeys);
        }
    }

    private void openInterval(CachedInterval interval) {
        cachedRecords.removeAllRecords();
        if (!intervals.tryLoadRecords(interval, snapshot.epoch(), cachedRecords)) {
            openGap(remainingKeys);
            return;
        }
        interval.unreadRewriteCount = 0;
        KeyRange keys = interval.keys.intersect(remainingKeys);
        boolean includesStart = Arrays.equals(keys.start(), interval.keys.start());
        boolean includesEnd = Arrays.equals(keys.end(), interval.keys.end());
        startIndex = includesStart ? 0 : cachedRecords.findLowerBound(keys.start());
        endIndex = includesEnd ? cachedRecords.getRecordCount() : cachedRecords.findLowerBound(keys.end());
        cachedBytes += cachedRecords.getOffset(endIndex) - cachedRecords.getOffset(startIndex);
        skipKeys(keys);
    }

    private void openGap(KeyRange keys) {
        GapIterator gap =
                new GapIterator(snapshot, keys, isReversed, IntervalCache.MAX_ADDED_BYTES - sumRecordedBytes());
        gaps.add(gap);
        currentGap = gap;
        skipKeys(keys);
    }

    private void closeGap() {
        if (currentGap != null) {
            currentGap.close();
            currentGap = null;
        }
    }

    private void skipKeys(KeyRange keys) {
        remainingKeys = isReversed ? remainingKeys.withEnd(keys.start()) : remainingKeys.withStart(keys.end());
    }
}
