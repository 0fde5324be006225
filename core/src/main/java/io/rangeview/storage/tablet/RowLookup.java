package io.rangeview.storage.tablet;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteSlice;
import io.rangeview.storage.RowReadResult;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.io.BlockDirectory;
import io.rangeview.storage.io.BlockFile;
import io.rangeview.storage.io.BlockRead;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The search for one key in a pinned set: in the unmerged runs, the delta extents and the main extent. One thread uses it at a time. */
final class RowLookup {
    private final byte[] key;
    private final long keyHash;
    private final Tablet tablet;
    private final List<Run> runs;
    /** A bit for each of the first 64 runs, which is set if its filter rejects the key. */
    private final long rejectingRuns;

    private final Block block = new Block();

    /** Counts the runs, and then the extents. */
    private int nextLayer;

    private boolean isFinished;
    private byte @Nullable [] value;

    // The block or index that has to be read from the disk.
    private @Nullable Extent awaitedExtent;
    private int awaitedOffset;
    private int awaitedLength;

    /** {@code key} is in {@link TabletSet#getAllKeys}. */
    RowLookup(TabletSet set, byte[] key) {
        this.key = key;
        this.keyHash = BloomFilter.hashKey(key, 0, key.length);
        this.tablet = set.getTablets().get(set.findTabletIndex(key));
        this.runs = set.listUnmergedRuns(tablet);
        this.rejectingRuns = probeFilters();
    }

    /** Finishes {@code lookups}. In each round, all that need a block read it together. */
    static void readValues(List<RowLookup> lookups, BlockDirectory directory) {
        List<RowLookup> waitingLookups = new ArrayList<>(lookups);
        waitingLookups.removeIf(RowLookup::searchIndexes);
        while (!waitingLookups.isEmpty()) {
            List<BlockRead> reads =
                    waitingLookups.stream().map(RowLookup::planRead).toList();
            directory.readBlocks(reads);
            for (int index = 0; index < reads.size(); index++) {
                waitingLookups.get(index).searchAwaitedBlock(reads.get(index).output());
            }
            waitingLookups.removeIf(RowLookup::searchIndexes);
        }
    }

    byte @Nullable [] readValue() {
        while (!searchIndexes()) {
            BlockRead read = planRead();
            read.file().readBytes(read.offset(), read.output(), read.length());
            searchAwaitedBlock(read.output());
        }
        return value;
    }

    /** Passes the value to {@code result}, now or after its reads. Never blocks. */
    void queueReads(RowReadResult result, int keyIndex) {
        boolean hasResult;
        try {
            hasResult = searchIndexes();
        } catch (RuntimeException exception) {
            result.failReads(1, exception);
            return;
        }
        if (hasResult) {
            result.setValue(keyIndex, value);
            return;
        }
        requireNonNull(awaitedExtent).queueRead(awaitedOffset, awaitedLength, new BlockFile.ReadCallback() {
            @Override
            public void handleBytes(byte[] bytes) {
                try {
                    searchAwaitedBlock(bytes);
                } catch (RuntimeException exception) {
                    result.failReads(1, exception);
                    return;
                }
                queueReads(result, keyIndex);
            }

            @Override
            public void handleFailure(StorageException failure) {
                result.failReads(1, failure);
            }
        });
    }

    /** Each run takes four dependent cache misses. In separate loops, the processor overlaps those of all runs. */
    private long probeFilters() {
        int runCount = Math.min(runs.size(), Long.SIZE);
        @Nullable Extent[] extents = new Extent[runCount];
        for (int layer = 0; layer < runCount; layer++) {
            extents[layer] = runs.get(layer).findExtent(key);
        }
        @Nullable ExtentIndex[] indexes = new ExtentIndex[runCount];
        for (int layer = 0; layer < runCount; layer++) {
            Extent extent = extents[layer];
            indexes[layer] = extent == null ? null : extent.findCachedIndex();
        }
        long bits = 0;
        for (int layer = 0; layer < runCount; layer++) {
            ExtentIndex index = indexes[layer];
            bits |= (index == null || index.mayContainHash(keyHash) ? 0L : 1L) << layer;
        }
        return bits;
    }

    /** Returns false if the search awaits a read. */
    private boolean searchIndexes() {
        while (!isFinished && awaitedExtent == null) {
            Extent extent = findNextExtent();
            if (extent != null) {
                searchIndex(extent, extent.findCachedIndex());
            }
        }
        return isFinished;
    }

    private void searchIndex(Extent extent, @Nullable ExtentIndex index) {
        if (index == null) {
            awaitedExtent = extent;
            awaitedOffset = extent.getLocation().dataBytes();
            awaitedLength = extent.getByteCount() - awaitedOffset;
        } else if (index.mayContainHash(keyHash)) {
            int blockIndex = index.findBlock(key);
            awaitedExtent = extent;
            awaitedOffset = index.getBlockStart(blockIndex);
            awaitedLength = index.getBlockLength(blockIndex);
        }
    }

    private @Nullable Extent findNextExtent() {
        int layer = nextLayer++;
        if (layer > runs.size() + tablet.deltas().size()
                || (layer > 0 && layer <= runs.size() && runs.get(layer - 1).isInDeletedRange(key))) {
            isFinished = true;
            return null;
        }
        if (layer < runs.size()) {
            boolean isRejected = layer < Long.SIZE && (rejectingRuns >>> layer & 1) != 0;
            Segment segment = isRejected ? null : runs.get(layer).findSegment(key);
            return segment == null ? null : segment.extent();
        }
        return layer < runs.size() + tablet.deltas().size() ? tablet.deltas().get(layer - runs.size()) : tablet.main();
    }

    private BlockRead planRead() {
        return requireNonNull(awaitedExtent).planRead(awaitedOffset, awaitedLength, new byte[awaitedLength], 0);
    }

    private void searchAwaitedBlock(byte[] bytes) {
        Extent extent = requireNonNull(awaitedExtent);
        awaitedExtent = null;
        if (awaitedOffset == extent.getLocation().dataBytes()) {
            searchIndex(extent, extent.cacheIndex(bytes));
            return;
        }
        extent.verifyBytes(awaitedOffset, awaitedLength, bytes, 0);
        block.setBytes(bytes, 0, awaitedLength);
        if (block.tryMoveToKey(key)) {
            isFinished = true;
            value = block.isDeletion()
                    ? null
                    : extent.getValueCodes().decodeValue(block.getValue(new ByteSlice(bytes)));
        }
    }
}
