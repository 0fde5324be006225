package io.rangeview.storage.resident;

import io.rangeview.storage.Family;
import io.rangeview.storage.resident.LeafTree.CachePolicy;
import java.util.Arrays;
import java.util.List;

/**
 * The structures that all readers and writers of one store share.
 *
 * @param excerptPages hold the records of narrowed snapshots
 * @param maxCachedRecordBytes above which a loaded record is not cached
 */
record ResidentMemory(
        StoreHealth health,
        PagePool pool,
        Epochs epochs,
        RowCompressor compressor,
        List<LeafTree> trees,
        OverflowPages excerptPages,
        long maxCachedRecordBytes) {

    static ResidentMemory create(ResidentOptions options, PageAllocator allocator, long tierEpoch) {
        var health = new StoreHealth();
        var pool = new PagePool(allocator, options.capacityBytes());
        var hints = new SlotHints(
                (options.capacityBytes() + options.maxCapacityBytes()) / 2,
                options.environment().isSimulated());
        var epochs = new Epochs(health, tierEpoch);
        List<LeafTree> trees = Arrays.stream(Family.values())
                .map(family -> new LeafTree(
                        family, getPolicy(family, options), pool, hints, epochs, health, options.checkpointBytes()))
                .toList();
        return new ResidentMemory(
                health,
                pool,
                epochs,
                new RowCompressor(options.capacityBytes()),
                trees,
                new OverflowPages(pool),
                options.checkpointBytes() / 2);
    }

    LeafTree getTree(Family family) {
        return trees.get(family.ordinal());
    }

    StoreState getState() {
        return epochs.getState();
    }

    /** Runs {@code change}, which latches leaves, and fails the store if it throws. */
    void changeLeaves(Runnable change) {
        health.checkUsable();
        try {
            change.run();
        } catch (RuntimeException | Error failure) {
            throw health.recordFailure(failure);
        }
    }

    /** A large cell may be a reference, which the tier relocates once it has it. */
    private static CachePolicy getPolicy(Family family, ResidentOptions options) {
        return switch (family) {
            case ROWS -> options.isReadByKey() ? CachePolicy.BY_KEY : CachePolicy.BY_SCAN;
            case STATE -> CachePolicy.BY_KEY;
            case LARGE_CELLS, CHANGE_LOG -> CachePolicy.NONE;
        };
    }
}
