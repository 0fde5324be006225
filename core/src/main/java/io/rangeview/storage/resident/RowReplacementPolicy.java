package io.rangeview.storage.resident;

import io.rangeview.codec.ByteSlice;
import java.util.Objects;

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

    /** The level rises if the hand frees less than a page for this many leaves. */
    private static final int VISITS_PER_FREED_PAGE = 16;

    /** The hand may pass this many leaves that are compressed and packed already. */
    private static final int MAX_VISIT_DEBT = 32 * VISITS_PER_FREED_PAGE;

    /** A pass over the leaves takes as many reads as they have rows. Each pass counts the reads of a row as one use. */
    private static final int PASSES_PER_HALVING = 4;

    private static final int MAX_AGED_LEAVES_PER_TICK = 20_000;

    private final LeafTree tree;
    private final PagePool pool;
    private volatile Level level = Level.COMPRESS_RARE;

    /** The capacity of all pools when the level last rose. */
    private volatile int capacityPageCount;

    /** The hand's lock guards it. */
    private int visitDebt;

    // For the ticking thread.
    private byte[] agingKey = RecordFormat.NO_BYTES;
    private long agedReadCount;
    private long passCount;

    RowReplacementPolicy(LeafTree tree) {
        this.tree = tree;
        this.pool = tree.getPool();
    }

    /** Returns the level that applies while the pool is under pressure. */
    Level getLevel() {
        return level;
    }

    /** Returns whether the rows do not all fit, even compressed and packed. */
    boolean isSaturated() {
        return level.evictsRows() && pool.isUnderPressure();
    }

    /** Returns whether a compressed row with {@code tag} is compressed again as it is overwritten. It then keeps its bytes in the leaf. */
    boolean keepsCompressed(long tag) {
        return Tags.isCompressed(tag)
                && Math.min(Tags.getUseCount(tag) + 1, Tags.MAX_USE_COUNT) <= level.maxCompressedUseCount
                && pool.isUnderPressure();
    }

    /** Notes that the hand has visited a leaf. The caller holds the hand's lock. */
    void recordVisit(boolean hasFreedPage) {
        visitDebt = Math.max(0, visitDebt + 1 - (hasFreedPage ? VISITS_PER_FREED_PAGE : 0));
        if (visitDebt >= Math.min(MAX_VISIT_DEBT, pool.getUsedBytes() / pool.getPageBytes())) {
            visitDebt = 0;
            capacityPageCount = pool.getAllocator().getCapacityPageCount();
            changeLevel(1);
        }
    }

    /** Ages the use counts, and lowers the level if memory was added. {@code readCount} is the total of the store's row reads. */
    void handleTick(long readCount) {
        if (pool.getAllocator().getCapacityPageCount() > capacityPageCount || !pool.isUnderPressure()) {
            changeLevel(-level.ordinal());
        }
        for (int leafCount = 0; agedReadCount < readCount; leafCount++) {
            agedReadCount = leafCount == MAX_AGED_LEAVES_PER_TICK ? readCount : agedReadCount + ageNextLeaf();
        }
    }

    /** Returns the number of reads that the visit accounts for. */
    private int ageNextLeaf() {
        boolean halvesCounts = passCount % PASSES_PER_HALVING == PASSES_PER_HALVING - 1;
        Leaf leaf = tree.latchLeaf(new ByteSlice(agingKey));
        leaf.foldUseMask();
        if (halvesCounts) {
            leaf.halveUseCounts();
        }
        int recordCount = leaf.getRecordCount();
        byte[] highKey = leaf.getHighKey();
        leaf.unlatch();
        agingKey = Objects.requireNonNullElse(highKey, RecordFormat.NO_BYTES);
        if (highKey == null) {
            passCount++;
            changeLevel(halvesCounts ? -1 : 0);
        }
        return recordCount + 1;
    }

    private synchronized void changeLevel(int step) {
        Level[] levels = Level.values();
        level = levels[Math.clamp(level.ordinal() + step, 0, levels.length - 1)];
    }
}
