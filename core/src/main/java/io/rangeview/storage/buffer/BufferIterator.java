package io.rangeview.storage.buffer;

import io.rangeview.codec.ByteReader;
import io.rangeview.storage.Family;
import io.rangeview.storage.Scan;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.StoreIterator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Merges a {@link WriteBuffer}, at a pinned sequence, with the older layers that it hides.
 *
 * <p>An emptied partition is a long run of deletions. The first reader that crosses one records it as a range deletion,
 * and has the buffer flushed, so that later readers skip it in one step.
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

    private final long[] pageVersions = new long[PAGE_VERSION_COUNT];
    private WriteBuffer.VersionPage page;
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
        this.page = new WriteBuffer.VersionPage(0, scan.isEmpty() ? null : scan);
        for (Scan interval : subtractDeletions(scan, buffer.listRangeDeletions(family, sequence))) {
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
            recordEmptyInterval(scan);
        } else if (ownSkippedCount >= MIN_EMPTY_INTERVAL_DELETIONS) {
            recordEmptyInterval(scan.continueAfter(versions.copyKey(firstDeletion)));
        }
        if (ownSkippedCount >= MIN_FLUSH_DELETIONS) {
            buffer.requestFlush();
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
    public void close() {
        if (!isClosed) {
            isClosed = true;
            olderIterators.forEach(StoreIterator::close);
            buffer.unpin();
        }
    }

    /** Returns the parts of {@code scan} that no deletion covers, in the order of the scan. */
    private static List<Scan> subtractDeletions(Scan scan, List<WriteBuffer.RangeDeletion> deletions) {
        List<WriteBuffer.RangeDeletion> overlapping = new ArrayList<>(0);
        for (WriteBuffer.RangeDeletion deletion : deletions) {
            if (Arrays.compareUnsigned(deletion.start(), scan.end()) < 0
                    && Arrays.compareUnsigned(deletion.end(), scan.start()) > 0) {
                overlapping.add(deletion);
            }
        }
        overlapping.sort(Comparator.comparing(WriteBuffer.RangeDeletion::start, Arrays::compareUnsigned));
        List<Scan> intervals = new ArrayList<>(1);
        byte[] start = scan.start();
        for (WriteBuffer.RangeDeletion deletion : overlapping) {
            intervals.add(scan.withBounds(start, deletion.start()));
            start = Arrays.compareUnsigned(start, deletion.end()) < 0 ? deletion.end() : start;
        }
        intervals.add(scan.withBounds(start, scan.end()));
        intervals.removeIf(Scan::isEmpty);
        return scan.isReversed() ? intervals.reversed() : intervals;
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

    /** Records that {@code keys} holds no record before the current one. */
    private void recordEmptyInterval(Scan keys) {
        Scan interval = isAtRecord ? keys.stopBefore(getKey()) : keys;
        if (!interval.isEmpty()) {
            buffer.addEmptyInterval(family, interval.start(), interval.end(), sequence);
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
            if (page.remainder() == null) {
                return Arena.NULL_ADDRESS;
            }
            page = buffer.readVersions(family, page.remainder(), sequence, pageVersions);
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
