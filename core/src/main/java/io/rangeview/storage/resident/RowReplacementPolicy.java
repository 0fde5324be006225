package io.rangeview.storage.resident;

import io.rangeview.codec.ByteSlice;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;

/**
 * Decides which of the rows that are read by key are compressed or evicted, by their use counts. It halves those at a rate that follows the
 * store's reads, not its evictions, so that they estimate frequencies however hard memory is to find. The {@link Level} is the mildest one
 * at which the {@link Evictor}'s hand frees enough pages. See journal/design/row-replacement.md.
 */
final class RowReplacementPolicy {
    /** The highest use counts at which a row is compressed, and evicted. A frequent row gains more from being uncompressed than a rare one from staying. */
    enum Level {
        COMPRESS_RARE(2, -1),
        EVICT_UNUSED(2, 0),
        COMPRESS_ALL(Tags.MAX_USE_COUNT, 0),
        EVICT_USED_ONCE(Tags.MAX_USE_COUNT, 1),
        EVICT_RARE(Tags.MAX_USE_COUNT, 3),
        EVICT_ALL(Tags.MAX_USE_COUNT, Tags.MAX_USE_COUNT);

        final int maxCompressedUseCount;
        final int maxEvictedUseCount;

        Level(int maxCompressedUseCount, int maxEvictedUseCount) {
            this.maxCompressedUseCount = maxCompressedUseCount;
            this.maxEvictedUseCount = maxEvictedUseCount;
        }

        boolean evictsRows() {
            return maxEvictedUseCount >= 0;
        }
    }

    /** Relative to the visit of a leaf that stays full. */
    private static final int PACKING_COST = 4;

    /** The level rises if a freed page costs the hand more. */
    private static final int MAX_PAGE_COST = 10 * PACKING_COST;

    /** The hand may pass this many leaves that are compressed and packed already. */
    private static final int MAX_VISIT_DEBT = 16 * MAX_PAGE_COST;

    /** A pass over the leaves takes as many reads as they have rows. Each pass counts the reads of a row as one use. */
    private static final int PASSES_PER_HALVING = 4;

    /** An insert ages the counts like this many reads, so that the older rows of a load are unused when the newer ones need their memory. */
    private static final int READS_PER_INSERT = 4;

    /** Growth by this fraction resets the level. Finding it again takes many visits. */
    private static final int GROWTH_DIVISOR = 4;

    private static final int MAX_AGED_LEAVES_PER_TICK = 20_000;

    private final LeafTree tree;
    private final PagePool pool;
    private final LongAdder insertCount = new LongAdder();

    /** A lost update is corrected by the next one. */
    private volatile Level level = Level.COMPRESS_RARE;

    /** The capacity of all pools when the level last rose. */
    private volatile int capacityPageCount;

    /** The pool's capacity at the hand's last visit. Added memory is filled without evictions, until the hand moves again. */
    private volatile long visitedCapacityBytes;

    /** The hand's lock guards it. */
    private int visitDebt;

    // For the ticking thread.
    private byte[] agingKey = RecordFormat.NO_BYTES;
    private long agedReadCount;
    private long passCount;

    /** It is positive if over a third of the rows in this pass are unused, so that a milder level would find enough to evict. */
    private long unusedRowSurplus;

    RowReplacementPolicy(LeafTree tree) {
        this.tree = tree;
        this.pool = tree.getPool();
    }

    /** Returns the level that applies while the pool is under pressure. */
    Level getLevel() {
        return level;
    }

    /** Returns the level up to which a full leaf is shrunk instead of split. A split costs the hand several visits. */
    Level getLeafLevel(boolean isForProbationaryRow) {
        if (!isSaturated()) {
            return Level.COMPRESS_RARE;
        }
        Level minLevel = isForProbationaryRow ? Level.EVICT_ALL : Level.COMPRESS_ALL;
        return level.compareTo(minLevel) > 0 ? level : minLevel;
    }

    /** Returns whether the rows do not all fit, even compressed and packed. */
    boolean isSaturated() {
        return level.evictsRows() && pool.isUnderPressure() && pool.getCapacityBytes() <= visitedCapacityBytes;
    }

    /**
     * Returns whether the row at {@code index} is compressed as it is overwritten, so that it keeps its bytes in the latched {@code leaf}. A
     * compressed row expands only if it is frequent, and can displace unused ones.
     */
    boolean keepsCompressed(Leaf leaf, int index) {
        long tag = leaf.getTag(index);
        return Tags.isCompressed(tag)
                && pool.isUnderPressure()
                && (Tags.getUseCount(tag) < Level.COMPRESS_RARE.maxCompressedUseCount
                        || (isSaturated() && leaf.countUsedRecords() > leaf.getRecordCount() * 3 / 4));
    }

    void recordInsert() {
        insertCount.increment();
    }

    /** Notes that the hand has visited a leaf, which {@code isPacked} unless it has stayed full. The caller holds the hand's lock. */
    void recordVisit(boolean isPacked, boolean hasFreedPage) {
        visitedCapacityBytes = pool.getCapacityBytes();
        visitDebt = Math.max(0, visitDebt + (isPacked ? PACKING_COST : 1) - (hasFreedPage ? MAX_PAGE_COST : 0));
        if (visitDebt >= Math.min(MAX_VISIT_DEBT, 2 * pool.getUsedBytes() / pool.getPageBytes())) {
            visitDebt = 0;
            capacityPageCount = pool.getAllocator().getCapacityPageCount();
            changeLevel(1);
        }
    }

    /** Ages the use counts, and lowers the level if memory was added. {@code readCount} is the total of the store's row reads. */
    void handleTick(long readCount) {
        if (!pool.isUnderPressure()
                || pool.getAllocator().getCapacityPageCount()
                        > capacityPageCount + capacityPageCount / GROWTH_DIVISOR) {
            level = Level.COMPRESS_RARE;
        }
        long dueCount = readCount + READS_PER_INSERT * insertCount.sum();
        for (int leafCount = 0; agedReadCount < dueCount; leafCount++) {
            agedReadCount = leafCount == MAX_AGED_LEAVES_PER_TICK ? dueCount : agedReadCount + ageNextLeaf();
        }
    }

    /** Returns the number of reads that the visit accounts for. */
    private int ageNextLeaf() {
        boolean halvesCounts = passCount % PASSES_PER_HALVING == PASSES_PER_HALVING - 1;
        Leaf leaf = tree.latchLeaf(new ByteSlice(agingKey));
        int recordCount = leaf.getRecordCount();
        leaf.foldUseMask();
        if (halvesCounts) {
            leaf.halveUseCounts();
            unusedRowSurplus += 2L * recordCount - 3L * leaf.countUsedRecords();
        }
        byte[] highKey = leaf.getHighKey();
        leaf.unlatch();
        agingKey = Objects.requireNonNullElse(highKey, RecordFormat.NO_BYTES);
        if (highKey == null) {
            passCount++;
            if (halvesCounts && level.compareTo(Level.EVICT_UNUSED) > 0 && unusedRowSurplus > 0) {
                changeLevel(-1);
            }
            unusedRowSurplus = 0;
        }
        return recordCount + 1;
    }

    private void changeLevel(int step) {
        Level[] levels = Level.values();
        level = levels[Math.clamp(level.ordinal() + step, 0, levels.length - 1)];
    }
}
