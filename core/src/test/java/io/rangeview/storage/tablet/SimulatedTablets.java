package io.rangeview.storage.tablet;

import io.rangeview.storage.Family;
import io.rangeview.storage.TierSnapshot;
import io.rangeview.storage.WriteSet;
import java.util.SplittableRandom;

/**
 * A real {@link TabletTier} that serves the rows of a simulated tier. Its seed chooses its sizes, when it merges, and when its disk loses power.
 * It takes no simulated time, so a simulation has the same schedule with and without it.
 */
public final class SimulatedTablets {
    private static final int COMMITS_PER_POWER_LOSS = 16;

    private final TabletFixture fixture;

    public SimulatedTablets(long seed) {
        var random = new SplittableRandom(seed);
        fixture = new TabletFixture(
                seed,
                new TabletOptions(
                        4096 << random.nextInt(2),
                        16_384 << random.nextInt(3),
                        16_384 << random.nextInt(5),
                        16_384 << random.nextInt(4),
                        256 << 20,
                        64 << 10,
                        1024 << random.nextInt(10)));
    }

    /** Stores the rows of {@code writes}. Those of a bulk write ascend. */
    public void commitRows(WriteSet writes, boolean isBulkWrite) {
        WriteSet rows = new WriteSet();
        for (int index = 0; index < writes.getOperationCount(); index++) {
            if (writes.getFamily(index) == Family.ROWS) {
                switch (writes.getKind(index)) {
                    case PUT ->
                        rows.put(
                                Family.ROWS,
                                writes.copyKey(index),
                                writes.shareValue(index).clone());
                    case DELETE -> rows.delete(Family.ROWS, writes.copyKey(index));
                    case DELETE_RANGE -> rows.deleteRange(Family.ROWS, writes.copyKey(index), writes.shareValue(index));
                }
            }
        }
        if (isBulkWrite) {
            fixture.writeInBulk(rows);
        } else {
            fixture.writeCheckpoint(rows);
        }
        fixture.runTasks(fixture.random.nextInt(8));
        fixture.tier.refreshStatistics();
        fixture.tier.checkNoFailure();
        if (fixture.random.nextInt(COMMITS_PER_POWER_LOSS) == 0) {
            fixture.restartAfterPowerLoss();
        }
    }

    public TierSnapshot getSnapshot() {
        fixture.runTasks(fixture.random.nextInt(2));
        return fixture.tier.getSnapshot();
    }
}
