package io.rangeview.storage.tablet;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.storage.DiskTier;
import io.rangeview.storage.DiskTierContract;
import io.rangeview.storage.MapCheckpoint;
import io.rangeview.storage.TierSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.io.BlockReader;
import io.rangeview.storage.io.DirectDirectory;
import io.rangeview.storage.io.SimulatedBlockDirectory;
import io.rangeview.storage.space.DiskReservations;
import io.rangeview.storage.tier.RocksTiers;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The contract, with so little memory for runs that most rows are merged. */
class TabletTierTest {
    private static final TabletOptions OPTIONS =
            new TabletOptions(8192, 32 << 10, 128 << 10, 64 << 10, 4 << 20, 64 << 10, 4 << 10);

    abstract static class TabletContract extends DiskTierContract {
        final Queue<Runnable> tasks = new ArrayDeque<>();

        @Override
        protected void runQueuedTasks() {
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
        }
    }

    @Nested
    class OnSimulatedDisk extends TabletContract {
        private SimulatedCommitTier wrappedTier = new SimulatedCommitTier();
        private SimulatedBlockDirectory directory = new SimulatedBlockDirectory(tasks::add);

        @Override
        protected DiskTier openTier() {
            wrappedTier = wrappedTier.reopenTier();
            directory = directory.copyAfterPowerLoss(random);
            return new TabletTier(wrappedTier, directory, OPTIONS, random.split(), tasks::add, (_, _) -> {});
        }
    }

    @Nested
    class OnFiles extends TabletContract {
        @TempDir
        Path directory;

        private RocksTiers tiers;
        private BlockReader reader;

        @Override
        protected DiskTier openTier() {
            tiers = new RocksTiers(directory, 1 << 20, 8 << 20, 1 << 30, DiskReservations.createBlocking(directory));
            reader = BlockReader.openReader();
            var files = new DirectDirectory(directory.resolve("view"), reader);
            return new TabletTier(tiers.getViewTier(), files, OPTIONS, random.split(), tasks::add, (_, _) -> {});
        }

        @Test
        void releasesTheMemoryLayerOnceSnapshotsIncludeTheCheckpoint() {
            WriteSet writes = createWrites(500);
            var checkpoint = new MapCheckpoint(1).addWrites(writes);
            List<TierSnapshot> snapshots = new ArrayList<>();
            checkpoint.setReadableListener(() -> snapshots.add(tier.getSnapshot()));

            tier.writeCheckpoint(checkpoint);

            model.applyWrites(writes);
            assertThat(snapshots).as("snapshots of markReadable").hasSize(1);
            try (TierSnapshot snapshot = snapshots.getFirst()) {
                assertThat(snapshot.getEpoch()).isEqualTo(checkpoint.getEpoch());
                model.assertEqualRecords(snapshot);
            }
        }

        @Override
        @AfterEach
        protected void closeTier() {
            tier.close();
            reader.close();
            tiers.getBaseTier().close();
            tiers.close();
        }
    }
}
