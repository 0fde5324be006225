package io.rangeview.storage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Merges a {@link WriteBuffer}, at a pinned sequence, with the older layers that it hides. */
final class BufferIterator implements StoreIterator {
    private static final int PAGE_VERSION_COUNT = 48;

    private final WriteBuffer buffer;
    private final Versions versions;
    private final Family family;
    private final long sequence;
    private final boolean isReversed;
    /** The older layers, as one iterator per interval between the buffer's range deletions. */
    private final ArrayDeque<StoreIterator> olderIterators = new ArrayDeque<>(1);

    private final long[] pageVersions = new long[PAGE_VERSION_COUNT];
    private WriteBuffer.VersionPage page;
    private int versionIndex;
    private boolean isOlderRecordConsumed = true;
    private byte @Nullable [] olderKey;
    private long currentVersion = Arena.NULL_ADDRESS;
    private boolean isAtRecord;
    private boolean isClosed;

    /** The caller holds a pin of {@code sequence} during this call. */
    BufferIterator(
            WriteBuffer buffer, long sequence, Family family, Scan scan, Function<Scan, StoreIterator> olderLayers) {
        this.buffer = buffer;
        this.versions = buffer.getVersions();
        this.family = family;
        this.sequence = sequence;
        this.isReversed = scan.isReversed();
        this.page = new WriteBuffer.VersionPage(0, scan.isEmpty() ? null : scan);
        for (Scan interval : subtractDeletions(scan, buffer.listRangeDeletions(family, sequence))) {
            olderIterators.add(olderLayers.apply(interval));
        }
        buffer.repeatPin();
    }

    @Override
    public boolean next() {
        checkOpen();
        isAtRecord = false;
        while (!isAtRecord) {
            long version = peekVersion();
            boolean hasOlderRecord = advanceOlderLayers();
            if (version == Arena.NULL_ADDRESS && !hasOlderRecord) {
                return false;
            }
            int order = version == Arena.NULL_ADDRESS ? 1 : hasOlderRecord ? compareWithOlderKey(version) : -1;
            isOlderRecordConsumed = order >= 0;
            if (order <= 0) {
                versionIndex++;
            }
            currentVersion = order <= 0 ? version : Arena.NULL_ADDRESS;
            isAtRecord = order > 0 || !versions.isDeletion(version);
        }
        return true;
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
        }
    }

    /** Moves the older layers to their first unconsumed record, and returns whether there is one. */
    private boolean advanceOlderLayers() {
        if (isOlderRecordConsumed) {
            isOlderRecordConsumed = false;
            olderKey = null;
            while (!olderIterators.isEmpty() && !olderIterators.getFirst().next()) {
                olderIterators.removeFirst().close();
            }
        }
        return !olderIterators.isEmpty();
    }

    /** Returns a negative number if the scan reaches {@code version} before the older layers' record. */
    private int compareWithOlderKey(long version) {
        int order = versions.compareKey(version, getOlderKey());
        return isReversed ? -order : order;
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
