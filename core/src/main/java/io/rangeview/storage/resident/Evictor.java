package io.rangeview.storage.resident;

import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.resident.LeafTree.CachePolicy;
import io.rangeview.storage.resident.RowReplacementPolicy.Level;
import io.rangeview.storage.resident.StoreState.Bypass;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Frees memory. Thread-safe.
 *
 * <p>While the pool is under pressure, a full leaf compresses and evicts those of its own rows that the {@link RowReplacementPolicy} allows,
 * so that leaves stay nearly full. It is split only if it has none. The pages for that come from a <em>hand</em>, which visits the leaves in
 * key order, does the same to all their rows, and packs the rest to the left.
 *
 * <p>The hand evicts rows that are read by scans whatever their use. So it waits while packing leaves or evicting the rows of {@link
 * LongScanRanges} frees pages.
 */
final class Evictor {
    private static final int MIN_COMPRESSED_BYTES = 64;

    /** Rows that are read by scans are evicted only if packing this many leaves frees no page. */
    private static final int MAX_PACKED_LEAVES_PER_STEP = 32;

    private static final int MIN_STEPS_PER_GROWTH = 4;

    /** A step may free only a tenth of a page. */
    private static final int STEPS_PER_ADDED_PAGE = 16;

    private static final int MAX_STEPS_PER_TICK = 20_000;
    private static final List<Level> LEVELS = List.of(Level.values());

    /** For the records other than rows that are read by key. The hand ages their use counts. */
    private static final Level OTHER_RECORDS_LEVEL = Level.EVICT_USED_ONCE;

    private final ResidentMemory memory;
    private final PagePool pool;
    private final int pageBytes;
    private final ReentrantLock handLock = new ReentrantLock();
    private final LongAdder evictionCount = new LongAdder();
    private final LongScanRanges longScanRanges;
    private final RowReplacementPolicy rowPolicy;
    private volatile long lastEvictionFlushNumber = -1;
    private volatile long lastLongScanEvictionFlushNumber = -1;
    private int handTreeIndex;
    private byte[] handKey = RecordFormat.NO_BYTES;
    private byte[] packingKey = RecordFormat.NO_BYTES;

    /** No leaf has garbage of this epoch or an older one. Only the checkpoints use it. */
    private long sweptEpoch;

    Evictor(ResidentMemory memory) {
        this.memory = memory;
        this.pool = memory.pool();
        this.pageBytes = pool.getPageBytes();
        this.longScanRanges = new LongScanRanges(pool);
        this.rowPolicy = new RowReplacementPolicy(memory.getTree(Family.ROWS));
    }

    RowReplacementPolicy getRowPolicy() {
        return rowPolicy;
    }

    /**
     * Returns whether the latched {@code leaf} has room for a record of {@code recordBytes} at {@code index}, which is the result of {@link
     * Leaf#findKey}. Otherwise it evicts from, compacts or splits the leaf and unlatches it, and the caller searches again.
     *
     * @param isProbationary whether the record is, so that it should not split the leaf
     */
    boolean makeRoom(LeafTree tree, Leaf leaf, int index, ByteSlice key, int recordBytes, boolean isProbationary) {
        int spareBytes = index < 0 ? 0 : LeafTree.SPARE_BYTES;
        if (leaf.hasRoomFor(index, recordBytes, spareBytes)) {
            return true;
        }
        if (!(tree.hasRowsReadByKey() && rowPolicy.isSaturated() && tryReplaceRow(tree, leaf, index, recordBytes))) {
            reorganizeLeaf(tree, leaf, key, recordBytes + (index < 0 ? Leaf.SLOT_BYTES : spareBytes), isProbationary);
        }
        leaf.unlatch();
        return false;
    }

    /** Returns how many rows were evicted for lack of capacity. */
    long getEvictionCount() {
        return evictionCount.sum();
    }

    /** Returns whether a row was evicted for lack of capacity in this flush period or the previous one. */
    boolean hasEvictedLately(boolean includesLongScans) {
        long flushNumber = Math.max(lastEvictionFlushNumber, includesLongScans ? lastLongScanEvictionFlushNumber : -1);
        return flushNumber >= memory.getState().period().flushNumber() - 1;
    }

    /** Makes the rows in {@code keys} the first to be evicted, if the store is read by scans. */
    void recordLongScan(KeyRange keys) {
        if (memory.getTree(Family.ROWS).getPolicy() == CachePolicy.BY_SCAN) {
            longScanRanges.addRange(keys);
        }
    }

    /** Frees pages in proportion to {@code addedBytes}, if the pool is over its capacity. The caller holds no latch. */
    void evictAfterGrowth(long addedBytes) {
        if (pool.isOverCapacity()) {
            advanceHand(MIN_STEPS_PER_GROWTH + addedBytes * STEPS_PER_ADDED_PAGE / pageBytes);
        }
    }

    /** Frees some pages in advance, so that writers seldom have to, and returns unused memory to the operating system. */
    void evictInBackground() {
        long maxStepCount = Math.min(MAX_STEPS_PER_TICK, pool.getUsedBytes() / pageBytes);
        // The lock is released between steps, so that a writer who needs pages is not turned away for long.
        for (int step = 0; step < maxStepCount && pool.lacksReserve(); step += MIN_STEPS_PER_GROWTH) {
            advanceHand(MIN_STEPS_PER_GROWTH);
        }
        PageAllocator allocator = pool.getAllocator();
        int pageLimit = allocator.releaseSurplusPages();
        if (pageLimit != PageAllocator.NO_LIMIT) {
            // The other pages are freed by checkpoints, evictions and the ends of snapshots.
            for (int pageIndex = allocator.getTouchedPageCount() - 1; pageIndex >= pageLimit; pageIndex--) {
                Leaf leaf = allocator.findLeaf(pageIndex);
                if (leaf != null && leaf.tryLatch()) {
                    if (leaf.getPageIndex() == pageIndex
                            && leaf.getTree().getPool().equals(pool)) {
                        leaf.movePage();
                    }
                    leaf.unlatch();
                }
            }
            allocator.releaseSurplusPages();
        }
    }

    /** Drops the written records that a checkpoint has made evictable, and that nobody is likely to read. */
    void sweepWrittenRecords() {
        StoreState initialState = memory.getState();
        for (LeafTree tree : memory.trees()) {
            if (tree.getPolicy() != CachePolicy.BY_KEY) {
                tree.changeLeaves(KeyRanges.ALL_KEYS, leaf -> {
                    if (leaf.getMaxEpoch() > sweptEpoch) {
                        leaf.foldUseMask();
                        dropGarbage(tree, leaf, -1, memory.getState());
                    }
                });
            }
        }
        long evictableEpoch = initialState.tier().evictableEpoch();
        sweptEpoch = initialState.pins().isEmpty()
                ? evictableEpoch
                : Math.min(evictableEpoch, initialState.pins().getFirst().includedEpoch());
    }

    /** Discards all that is cached of the keys of {@code bypass}. No snapshot from before its commit may be open. */
    void discardCachedKeys(Bypass bypass) {
        for (LeafTree tree : memory.trees()) {
            tree.changeLeaves(bypass.keys(), leaf -> {
                byte[] end = Objects.requireNonNullElse(leaf.getHighKey(), KeyRanges.ALL_KEYS.end());
                if (bypass.overlapsKeys(tree.getFamily(), new KeyRange(leaf.getLowKey(), end))) {
                    StoreState state = memory.getState();
                    for (int index = leaf.getRecordCount() - 1; index >= 0; index--) {
                        leaf.setTag(index, leaf.getTag(index) & ~(Tags.GAP | Tags.ABSENT_BEFORE));
                        tryEvictRecord(tree, leaf, index, state);
                    }
                    leaf.setGapBefore(0, false);
                }
            });
        }
    }

    /** Evicts a record of the latched {@code leaf}, unless a reader needs one of its versions. {@code state} is from after the latch. */
    static boolean tryEvictRecord(LeafTree tree, Leaf leaf, int index, StoreState state) {
        return tryEvictRecord(tree, leaf, index, state, false);
    }

    /** @param keepsUsedDeletion whether a deletion within a gap stays while its old versions save a snapshot a read of its tier */
    private static boolean tryEvictRecord(
            LeafTree tree, Leaf leaf, int index, StoreState state, boolean keepsUsedDeletion) {
        long tag = leaf.getTag(index);
        if (!(Tags.hasFlag(tag, Tags.CACHED) || state.isEvictable(Tags.getEpoch(tag)))) {
            return false;
        }
        VersionLog.Use use = state.mayUseOldVersions(tag)
                ? tree.getVersions().findUse(new ByteSlice(leaf.getKey(index)), state)
                : VersionLog.Use.NONE;
        boolean isWithinGap = isDeletionWithinGap(leaf, index, tag);
        if (use == VersionLog.Use.REQUIRED || (use == VersionLog.Use.OPTIONAL && isWithinGap && keepsUsedDeletion)) {
            return false;
        }
        if (isWithinGap) {
            leaf.raiseGapEpoch(Tags.getEpoch(tag));
        } else {
            leaf.setGapBefore(index, false);
        }
        leaf.removeRecord(index);
        return true;
    }

    private void reorganizeLeaf(LeafTree tree, Leaf leaf, ByteSlice key, int requiredBytes, boolean isProbationary) {
        StoreState state = memory.getState();
        leaf.foldUseMask();
        dropGarbage(tree, leaf, leaf.findKey(key), state);
        // A compaction must leave some room, or the next write repeats it. Under pressure, memory matters more.
        int maxUsedBytes = pageBytes - requiredBytes - pageBytes / (pool.isUnderPressure() ? 64 : 8);
        if (tree.getPolicy() == CachePolicy.BY_KEY && pool.isUnderPressure()) {
            Level maxLevel = tree.hasRowsReadByKey() ? rowPolicy.getLeafLevel(isProbationary) : OTHER_RECORDS_LEVEL;
            shrinkLeaf(tree, leaf, leaf.findKey(key), maxUsedBytes, maxLevel, state);
        }
        if (leaf.getUsedBytes() <= maxUsedBytes || leaf.getRecordCount() < 2) {
            tree.compactLeaf(leaf);
        } else {
            tree.splitLeaf(leaf, key);
        }
    }

    /** Evicts one probationary row whose bytes a record of {@code recordBytes} can take, other than that at {@code keptIndex}. */
    private boolean tryReplaceRow(LeafTree tree, Leaf leaf, int keptIndex, int recordBytes) {
        StoreState state = memory.getState();
        leaf.foldUseMask();
        for (int index = 0; index < leaf.getRecordCount(); index++) {
            if (index != keptIndex
                    && Tags.isProbationary(leaf.getTag(index))
                    && leaf.getCapacity(index) >= recordBytes
                    && evictUnusedRecord(tree, leaf, index, state)) {
                return true;
            }
        }
        return false;
    }

    /** Takes the steps of the levels up to {@code maxLevel}, until the leaf has {@code maxUsedBytes}. It spares the record at {@code keptIndex}. */
    private void shrinkLeaf(
            LeafTree tree, Leaf leaf, int keptIndex, int maxUsedBytes, Level maxLevel, StoreState state) {
        int currentKeptIndex = keptIndex;
        for (int ordinal = 0; ordinal <= maxLevel.ordinal(); ordinal++) {
            Level level = LEVELS.get(ordinal);
            for (int index = leaf.getRecordCount() - 1; index >= 0 && leaf.getUsedBytes() > maxUsedBytes; index--) {
                long tag = leaf.getTag(index);
                int useCount = Tags.getUseCount(tag);
                if (index == currentKeptIndex) {
                    continue;
                }
                if (useCount <= level.maxEvictedUseCount || (maxLevel.evictsRows() && Tags.isProbationary(tag))) {
                    currentKeptIndex -= evictUnusedRecord(tree, leaf, index, state) && index < currentKeptIndex ? 1 : 0;
                } else if (useCount <= level.maxCompressedUseCount) {
                    compressRecord(tree, leaf, index, state);
                }
            }
        }
    }

    private boolean evictUnusedRecord(LeafTree tree, Leaf leaf, int index, StoreState state) {
        boolean isRow = tree.getFamily() == Family.ROWS && !Tags.hasFlag(leaf.getTag(index), Tags.DELETION);
        boolean isEvicted = tryEvictRecord(tree, leaf, index, state);
        if (isEvicted && isRow) {
            evictionCount.increment();
            if (lastEvictionFlushNumber != state.period().flushNumber()) {
                lastEvictionFlushNumber = state.period().flushNumber();
            }
        }
        return isEvicted;
    }

    /** Evicts the records other than {@code keptIndex} that would save no read. */
    private static void dropGarbage(LeafTree tree, Leaf leaf, int keptIndex, StoreState state) {
        for (int index = leaf.getRecordCount() - 1; index >= 0; index--) {
            if (index != keptIndex && isGarbage(tree, leaf, index)) {
                tryEvictRecord(tree, leaf, index, state, true);
            }
        }
    }

    private static boolean isGarbage(LeafTree tree, Leaf leaf, int index) {
        long tag = leaf.getTag(index);
        if (tree.getPolicy() == CachePolicy.NONE) {
            return true;
        }
        if (isDeletionWithinGap(leaf, index, tag)) {
            return true;
        }
        boolean isWritten = !Tags.hasFlag(tag, Tags.CACHED);
        boolean isUnread = tree.getPolicy() == CachePolicy.BY_SCAN && Tags.getUseCount(tag) == 0;
        return isWritten && (isUnread || Tags.hasFlag(tag, Tags.DELETION)) && isOutsideGaps(leaf, index, tag);
    }

    private static boolean isDeletionWithinGap(Leaf leaf, int index, long tag) {
        return (tag & (Tags.DELETION | Tags.GAP | Tags.BOUNDARY)) == (Tags.DELETION | Tags.GAP)
                && leaf.hasGapBefore(index);
    }

    private static boolean isOutsideGaps(Leaf leaf, int index, long tag) {
        return !Tags.hasFlag(tag, Tags.GAP) && !leaf.hasGapBefore(index);
    }

    private void advanceHand(long maxStepCount) {
        if (handLock.tryLock()) {
            try {
                for (long step = 0; step < maxStepCount && pool.lacksReserve(); step++) {
                    LeafTree tree = memory.trees().get(handTreeIndex);
                    if (tree.getPolicy() != CachePolicy.BY_SCAN
                            || !(tryFreePageByPacking(tree) || tryEvictLongScan(tree))) {
                        visitNextLeaf(tree);
                    }
                }
            } finally {
                handLock.unlock();
            }
        }
    }

    /** Splits leave leaves half empty, and the hand is too slow to pack them all. */
    private boolean tryFreePageByPacking(LeafTree tree) {
        long mergeCount = tree.getMergeCount();
        for (int count = 0; count < MAX_PACKED_LEAVES_PER_STEP && tree.getMergeCount() == mergeCount; count++) {
            packingKey = Objects.requireNonNullElse(packLeaf(tree, packingKey), RecordFormat.NO_BYTES);
        }
        return tree.getMergeCount() != mergeCount;
    }

    private boolean tryEvictLongScan(LeafTree tree) {
        KeyRange keys = longScanRanges.pollRange();
        if (keys == null) {
            return false;
        }
        lastLongScanEvictionFlushNumber = memory.getState().period().flushNumber();
        var start = new ByteSlice(keys.start());
        var end = new ByteSlice(keys.end());
        tree.changeLeaves(keys, leaf -> {
            StoreState state = memory.getState();
            leaf.foldUseMask();
            int startIndex = leaf.containsKey(start) ? leaf.findLowerBound(start) : 0;
            int endIndex = leaf.containsKey(end) ? leaf.findLowerBound(end) : leaf.getRecordCount();
            for (int index = endIndex - 1; index >= startIndex; index--) {
                // Without its gap and its uses, a dirty record is dropped after its checkpoint.
                leaf.setTag(index, Tags.withUseCount(leaf.getTag(index) & ~Tags.GAP, 0));
                tryEvictRecord(tree, leaf, index, state);
            }
        });
        return true;
    }

    private void visitNextLeaf(LeafTree tree) {
        Leaf leaf = tree.latchLeaf(new ByteSlice(handKey));
        StoreState state = memory.getState();
        leaf.foldUseMask();
        // A scan that misses one key reads the disk, so evicting only the unused rows would make their neighbours
        // worthless.
        boolean evictsAllRows =
                tree.getPolicy() == CachePolicy.BY_SCAN || pool.getUsedBytes() > 2 * pool.getAvailableBytes();
        for (int index = leaf.getRecordCount() - 1; index >= 0; index--) {
            if (isGarbage(tree, leaf, index)) {
                tryEvictRecord(tree, leaf, index, state, Tags.getUseCount(leaf.getTag(index)) > 0);
            } else if (evictsAllRows) {
                evictUnusedRecord(tree, leaf, index, state);
            }
        }
        boolean hasFreedOverflowPages = tree.hasRowsReadByKey() && evictExternalRows(tree, leaf, state);
        if (tree.hasRowsReadByKey()) {
            // Without its rare rows, a leaf would be packed with frequent ones, and the next misses would split it.
            int maxUsedBytes = leaf.countUsedRecords() > 0 ? getUnpackedBytes() : 0;
            shrinkLeaf(tree, leaf, -1, maxUsedBytes, rowPolicy.getLevel(), state);
        } else {
            if (tree.getPolicy() == CachePolicy.BY_KEY) {
                shrinkLeaf(tree, leaf, -1, 0, OTHER_RECORDS_LEVEL, state);
            }
            leaf.halveUseCounts();
        }
        byte[] lowKey = leaf.getLowKey();
        byte[] highKey = leaf.getHighKey();
        boolean isPacked = leaf.getUsedBytes() <= getUnpackedBytes();
        leaf.unlatch();

        long mergeCount = tree.getMergeCount();
        packLeaf(tree, lowKey);
        if (tree.hasRowsReadByKey()) {
            rowPolicy.recordVisit(isPacked, hasFreedOverflowPages || tree.getMergeCount() != mergeCount);
        }

        handKey = Objects.requireNonNullElse(highKey, RecordFormat.NO_BYTES);
        handTreeIndex = highKey == null ? (handTreeIndex + 1) % memory.trees().size() : handTreeIndex;
    }

    /** Evicts the rows in overflow pages that the level allows, however few bytes they take in {@code leaf}, and returns whether it had any. */
    private boolean evictExternalRows(LeafTree tree, Leaf leaf, StoreState state) {
        int maxUseCount = rowPolicy.getLevel().maxEvictedUseCount;
        boolean hasEvicted = false;
        for (int index = leaf.getRecordCount() - 1; index >= 0; index--) {
            long tag = leaf.getTag(index);
            if (Tags.hasFlag(tag, Tags.EXTERNAL) && Tags.getUseCount(tag) <= maxUseCount) {
                hasEvicted |= evictUnusedRecord(tree, leaf, index, state);
            }
        }
        return hasEvicted;
    }

    /** Moves records of the leaf at {@code lowKey} to its left neighbour if that is not full, and returns the next boundary, if any. */
    private byte @Nullable [] packLeaf(LeafTree tree, byte[] lowKey) {
        return tree.repackLeaves(lowKey, getUnpackedBytes(), pageBytes * 31 / 32);
    }

    /** Returns the size up to which a leaf takes records from its right neighbour. */
    private int getUnpackedBytes() {
        return pageBytes * 26 / 32;
    }

    /** Compresses a clean row that is read by key. */
    private void compressRecord(LeafTree tree, Leaf leaf, int index, StoreState state) {
        long tag = leaf.getTag(index);
        if (Tags.getDictionaryId(tag) != Tags.NO_DICTIONARY
                || leaf.getCapacity(index) < MIN_COMPRESSED_BYTES
                || Tags.hasFlag(tag, Tags.DELETION | Tags.EXTERNAL)
                || !(Tags.hasFlag(tag, Tags.CACHED)
                        || Tags.getEpoch(tag) <= state.tier().evictableEpoch())
                || !tree.hasRowsReadByKey()
                || !memory.compressor().acceptsValues()) {
            return;
        }
        byte[] record = RecordFormat.copyRecord(leaf.getRecordAddress(index));
        ByteSlice key = RecordFormat.getStoredKey(record, 0, new ByteSlice());
        ByteSlice value = RecordFormat.getStoredValue(record, 0, new ByteSlice());
        int dictionaryId =
                RecordFormat.isIntact(record, 0) ? memory.compressor().compressValue(value) : Tags.INCOMPRESSIBLE;
        long newTag = Tags.withDictionaryId(tag, dictionaryId);
        leaf.setTag(index, newTag);
        if (Tags.isCompressed(newTag)) {
            leaf.writeRecord(index, key, value, RecordFormat.createHeader(key, value), 0);
        }
    }
}
