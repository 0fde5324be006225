package io.rangeview.storage.buffer;

import io.rangeview.codec.ByteReader;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.Scan;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.StoreIterator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Merges a {@link WriteBuffer}, at a pinned sequence, with the older layers that it hides.
 *
 * <p>An emptied partition is a long run of deletions. The first reader that crosses one records it as an empty interval,
 * which later readers skip in one step and extend. A very long run also has the buffer flushed.
 */
final class BufferIterator implements StoreIterator {
    private static final int PAGE_VERSION_COUNT = 48;
    private static final int MIN_EMPTY_INTERVAL_DELETIONS = 1024;
    private static final int MIN_FLUSH_DELETIONS = 16_384;

    private final WriteBuffer buffer;
    private final Versions versions;
    private final Family family;
    private final long sequence;
    private final Scan scan;
    /** The older layers, as one iterator per interval between the buffer's range deletions. */
    private final ArrayDeque<StoreIterator> olderIterators = new ArrayDeque<>(1);

    private final List<EmptyIntervals.Interval> emptyIntervals;
    /** The parts of the scan between {@code emptyIntervals} that have not been read from the buffer. */
    private final Iterator<Scan> unreadParts;

    private final long[] pageVersions = new long[PAGE_VERSION_COUNT];
    private WriteBuffer.VersionPage page = new WriteBuffer.VersionPage(0, null);
    private int versionIndex;
    private boolean isOlderRecordConsumed = true;
    private byte @Nullable [] olderKey;
    private long currentVersion = Arena.NULL_ADDRESS;
    /** The deletions that the latest {@link #next} skipped, in this buffer and in an older one. */
    private int skippedCount;

    private boolean hasStarted;
    private boolean isAtRecord;
    private boolean isClosed;

    /** The caller holds a pin of {@code sequence} during this call. */
    BufferIterator(
            WriteBuffer buffer, long sequence, Family family, Scan scan, Function<Scan, StoreIterator> olderLayers) {
        this.buffer = buffer;
        this.versions = buffer.getVersions();
        this.family = family;
        this.sequence = sequence;
        this.scan = scan;
        this.emptyIntervals = buffer.listEmptyIntervals(family, sequence);
        List<KeyRange> emptyRanges = EmptyIntervals.listKeyRanges(emptyIntervals);
        this.unreadParts = scan.subtractRanges(emptyRanges).iterator();
        List<KeyRange> hiddenRanges = new ArrayList<>(emptyRanges);
        for (WriteBuffer.RangeDeletion deletion : buffer.listRangeDeletions(family, sequence)) {
            hiddenRanges.add(new KeyRange(deletion.start(), deletion.end()));
        }
        for (Scan interval : scan.subtractRanges(hiddenRanges)) {
            olderIterators.add(olderLayers.apply(interval));
        }
        buffer.repeatPin();
    }

    @Override
    public boolean next() {
        checkOpen();
        boolean isFirstCall = !hasStarted;
        hasStarted = true;
        skippedCount = 0;
        int ownSkippedCount = 0;
        boolean hasEntry = advanceEntry();
        long firstDeletion = currentVersion;
        while (hasEntry && currentVersion != Arena.NULL_ADDRESS && versions.isDeletion(currentVersion)) {
            ownSkippedCount++;
            hasEntry = advanceEntry();
        }
        isAtRecord = hasEntry;
        skippedCount += ownSkippedCount;
        if (isFirstCall && skippedCount >= MIN_EMPTY_INTERVAL_DELETIONS) {
            recordEmptyInterval(scan, ownSkippedCount);
        } else if (ownSkippedCount >= MIN_EMPTY_INTERVAL_DELETIONS) {
            recordEmptyInterval(scan.continueAfter(versions.copyKey(firstDeletion)), ownSkippedCount);
        }
        return isAtRecord;
    }

    @Override
    public byte[] getKey() {
        checkAtRecord();
        return currentVersion == Arena.NULL_ADDRESS ? getOlderKey() : versions.copyKey(currentVersion);
    }

    @Override
    public byte[] getValue() {
        checkAtRecord();
        return currentVersion == Arena.NULL_ADDRESS
                ? olderIterators.getFirst().getValue()
                : versions.copyValue(currentVersion);
    }

    @Override
    public ByteReader borrowValue() {
        checkAtRecord();
        return currentVersion == Arena.NULL_ADDRESS
                ? olderIterators.getFirst().borrowValue()
                : versions.borrowValue(currentVersion);
    }

    @Override
    public int getValueLength() {
        checkAtRecord();
        return currentVersion == Arena.NULL_ADDRESS
                ? olderIterators.getFirst().getValueLength()
                : borrowValue().getRemaining();
    }

    @Override
    public ByteReader borrowValuePrefix(int minBytes) {
        checkAtRecord();
        return currentVersion == Arena.NULL_ADDRESS
                ? olderIterators.getFirst().borrowValuePrefix(minBytes)
                : borrowValue();
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            olderIterators.forEach(StoreIterator::close);
            buffer.unpin();
        }
    }

    /** Moves to the next key of any layer, which may be a deletion in the buffer, and returns whether there is one. */
    private boolean advanceEntry() {
        long version = peekVersion();
        boolean hasOlderRecord = advanceOlderLayers();
        if (version == Arena.NULL_ADDRESS) {
            currentVersion = Arena.NULL_ADDRESS;
            isOlderRecordConsumed = true;
            return hasOlderRecord;
        }
        int order = hasOlderRecord ? compareWithOlderKey(version) : -1;
        isOlderRecordConsumed = order >= 0;
        currentVersion = order <= 0 ? version : Arena.NULL_ADDRESS;
        versionIndex += order <= 0 ? 1 : 0;
        return true;
    }

    /** Records that {@code part} holds no record before the current one. */
    private void recordEmptyInterval(Scan part, int visitedDeletionCount) {
        Scan emptyPart = isAtRecord ? part.stopBefore(getKey()) : part;
        if (emptyPart.isEmpty()) {
            return;
        }
        KeyRange keys = new KeyRange(emptyPart.start(), emptyPart.end());
        int knownDeletionCount = emptyIntervals.stream()
                .filter(interval -> !interval.keys().intersect(keys).isEmpty())
                .mapToInt(EmptyIntervals.Interval::deletionCount)
                .max()
                .orElse(0);
        int deletionCount = knownDeletionCount + visitedDeletionCount;
        buffer.addEmptyInterval(family, new EmptyIntervals.Interval(keys, sequence, deletionCount));
        if (deletionCount >= MIN_FLUSH_DELETIONS) {
            buffer.requestFlush();
        }
    }

    /** Returns the buffer's next version, or the null address at its end. */
    private long peekVersion() {
        while (true) {
            for (; versionIndex < page.count(); versionIndex++) {
                if (pageVersions[versionIndex] != Arena.NULL_ADDRESS) {
                    return pageVersions[versionIndex];
                }
            }
            if (page.remainder() == null && !unreadParts.hasNext()) {
                return Arena.NULL_ADDRESS;
            }
            Scan part = page.remainder() == null ? unreadParts.next() : page.remainder();
            page = buffer.readVersions(family, part, sequence, pageVersions);
            versionIndex = 0;
            versions.prefetchVersions(pageVersions, page.count());
        }
    }

    /** Moves the older layers to their first unconsumed record, and returns whether there is one. */
    private boolean advanceOlderLayers() {
        if (isOlderRecordConsumed) {
            isOlderRecordConsumed = false;
            olderKey = null;
            while (!olderIterators.isEmpty() && !advanceOlderIterator(olderIterators.getFirst())) {
                olderIterators.removeFirst().close();
            }
        }
        return !olderIterators.isEmpty();
    }

    private boolean advanceOlderIterator(StoreIterator iterator) {
        boolean hasRecord = iterator.next();
        skippedCount += iterator instanceof BufferIterator olderBuffer ? olderBuffer.skippedCount : 0;
        return hasRecord;
    }

    /** Returns a negative number if the scan reaches {@code version} before the older layers' record. */
    private int compareWithOlderKey(long version) {
        int order = versions.compareKey(version, getOlderKey());
        return scan.isReversed() ? -order : order;
    }

    private byte[] getOlderKey() {
        if (olderKey == null) {
            olderKey = olderIterators.getFirst().getKey();
        }
        return olderKey;
    }

    private void checkAtRecord() {
        checkOpen();
        if (!isAtRecord) {
            throw new IllegalStateException("the iterator is not at a record");
        }
    }

    private void checkOpen() {
        if (isClosed) {
            throw new StorageException("the iterator is closed");
        }
    }
}
