package io.rangeview.storage.tier;

import static io.rangeview.storage.range.RangeFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.codec.ByteWriter;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.DiskTier;
import io.rangeview.storage.DiskTierContract;
import io.rangeview.storage.Family;
import io.rangeview.storage.FileList;
import io.rangeview.storage.IncomingFiles;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.StoreModel;
import io.rangeview.storage.TierSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.range.RangeDirectories;
import io.rangeview.storage.space.DiskReservations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksTierTest {
    abstract static class RocksContract extends DiskTierContract {
        @TempDir
        Path directory;

        RocksTiers tiers;

        void openTiers() {
            tiers = new RocksTiers(directory, 1 << 20, 8 << 20, 256 << 10, DiskReservations.createBlocking(directory));
        }

        @Override
        @AfterEach
        protected void closeTier() {
            tiers.getViewTier().close();
            tiers.getBaseTier().close();
            tiers.close();
        }

        List<Path> listFiles(String suffix) {
            return RangeDirectories.listEntries(directory.resolve("view")).stream()
                    .filter(file -> file.toString().endsWith(suffix))
                    .toList();
        }
    }

    @Nested
    class ViewTier extends RocksContract {
        @Override
        protected DiskTier openTier() {
            openTiers();
            return tiers.getViewTier();
        }

        @Test
        void sharedSnapshotDoesNotKeepCollectedBlobFiles() {
            WriteSet cells = new WriteSet();
            IntStream.range(0, 100)
                    .forEach(id -> cells.put(Family.LARGE_CELLS, encodeRowKey(0, 1, id), drawBytes(9000)));
            writeCheckpoint(cells);
            WriteSet deletion = new WriteSet();
            deletion.deleteRange(Family.LARGE_CELLS, encodeRowKey(0, 1, 0), encodeRowKey(0, 1, 100));
            writeCheckpoint(deletion);
            tier.getSnapshot().close();
            assertThat(listFiles(".blob")).isNotEmpty();

            tier.startMaintenance((_, onGranted) -> onGranted.run());

            waitUntil("the blob file is deleted", () -> {
                tier.refreshStatistics();
                return listFiles(".blob").isEmpty();
            });
        }

        @Test
        void queuedReadOfDamagedBlockFails() throws IOException {
            WriteSet rows = new WriteSet();
            IntStream.range(0, 2000).forEach(id -> rows.put(Family.ROWS, encodeRowKey(0, 1, id), drawBytes(100)));
            writeCheckpoint(rows);
            try (FileChannel file = FileChannel.open(listFiles(".sst").getFirst(), StandardOpenOption.WRITE)) {
                file.write(ByteBuffer.allocate(8), 100_000);
            }

            try (TierSnapshot snapshot = tier.getSnapshot()) {
                var values = queueRowReads(
                        snapshot, List.copyOf(model.getRecords(Family.ROWS).keySet()));
                assertThatThrownBy(values::join).hasCauseInstanceOf(CorruptionException.class);
            }
        }
    }

    /** Ranges 0 and 1 have stores of their own. */
    @Nested
    class BaseTier extends RocksContract {
        private boolean hasRangeStores;

        @Override
        protected DiskTier openTier() {
            openTiers();
            if (!hasRangeStores) {
                hasRangeStores = true;
                IntStream.of(0, 1).forEach(range -> installRecords(tiers.getBaseTier(), range, new WriteSet()));
            }
            return tiers.getBaseTier();
        }

        @Test
        void installedFilesAreInLaterSnapshotsOnly() {
            writeCheckpoint(createWrites(1000));
            for (int range : new int[] {1, 2}) {
                WriteSet records = new WriteSet();
                records.put(Family.ROWS, encodeRowKey(range, 1, 5), drawBytes(10));
                try (TierSnapshot earlier = tier.getSnapshot()) {
                    StoreModel earlierRecords = model.copyRecords();
                    installRecords(tier, range, records);
                    RangeBounds bounds = RangeBounds.ofRange(LAYOUT, range);
                    for (Family family : Family.values()) {
                        model.getRecords(family)
                                .keySet()
                                .removeIf(key -> bounds.containsToken(RangeBounds.getToken(family, key)));
                    }
                    model.applyWrites(records);

                    earlierRecords.assertEqualRecords(earlier);
                    assertLatestRecords();
                }
            }
        }

        @Test
        void snapshotOfOneRangeDoesNotKeepTheReplacedStoreOfAnother() {
            writeCheckpoint(createWrites(1000));
            TierSnapshot rangeSnapshot;
            try (TierSnapshot snapshot = tier.getSnapshot()) {
                rangeSnapshot = snapshot.openRangeSnapshot(RangeBounds.ofRange(LAYOUT, 0));
            }
            WriteSet records = new WriteSet();
            records.put(Family.ROWS, encodeRowKey(1, 1, 5), drawBytes(10));
            Path replacedStore = getStoreDirectory(1);
            installRecords(tier, 1, records);

            tier.startMaintenance((_, onGranted) -> onGranted.run());

            waitUntil("the replaced store is deleted", () -> Files.notExists(replacedStore));
            rangeSnapshot.close();
        }

        @Test
        void extractedRangeHasTheRowsOfABulkWriteDuringItsExtraction() {
            WriteSet writes = new WriteSet();
            RangeBounds bounds = RangeBounds.ofRange(LAYOUT, 2);
            IntStream.range(0, 3000).forEach(id -> writes.put(Family.ROWS, encodeRowKey(2, 1, id), drawBytes(1000)));
            byte[] stateKey = new ByteWriter()
                    .writeLong(bounds.firstToken() ^ Long.MIN_VALUE)
                    .writeLong(bounds.lastToken() ^ Long.MIN_VALUE)
                    .writeByte(0)
                    .toByteArray();
            writes.put(Family.STATE, stateKey, drawBytes(10));
            writeCheckpoint(writes);
            var grants = new LinkedBlockingQueue<Runnable>();
            tier.startMaintenance((_, onGranted) -> grants.add(onGranted));
            RocksTier rocksTier = tiers.getBaseTier();
            waitUntil("the extraction has started", () -> {
                boolean[] hasTarget = {false};
                rocksTier.getRouter().runRound((_, target) -> hasTarget[0] = target != null);
                if (!hasTarget[0]) {
                    Stream.ofNullable(grants.poll()).forEach(Runnable::run);
                }
                return hasTarget[0];
            });

            writeInBulk(2, 2000);

            waitUntil("the range has its own files", () -> {
                Stream.ofNullable(grants.poll()).forEach(Runnable::run);
                return tier.forRange(bounds).hasOwnFiles();
            });
            assertLatestRecords();
        }

        private Path getStoreDirectory(int range) {
            return tiers.getBaseTier()
                    .getRouter()
                    .getRouting()
                    .getStore(LAYOUT.getFirstToken(range))
                    .getDirectory();
        }

        private static void installRecords(DiskTier target, int range, WriteSet records) {
            try (IncomingFiles files =
                    target.forRange(RangeBounds.ofRange(LAYOUT, range)).openIncomingFiles(Runnable::run)) {
                files.startCopy(FileList.EMPTY);
                files.openStore().close();
                files.writeRecords(records);
                files.installStore();
            }
        }
    }
}
