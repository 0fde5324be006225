package io.rangeview.storage.range;

import static io.rangeview.storage.range.RangeFixture.describeRange;
import static io.rangeview.storage.range.RangeFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.storage.Family;
import io.rangeview.storage.LargeCellScan;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.node.RocksStores;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RangeExtractionTest {
    @TempDir
    Path root;

    private RangeFixture node;

    @BeforeEach
    void openStores() {
        node = new RangeFixture(root.resolve("node"));
    }

    @AfterEach
    void closeStores() {
        node.close();
    }

    /** The fixture's write buffer has 8 MiB. A compaction can rewrite all of a store that has only one table file's size. */
    @Test
    void reservesTheSpaceToCompactADedicatedStore() {
        node.extractRanges(0);
        int rowCount = 40_000;
        int valueBytes = 900;
        for (int id = 0; id < rowCount; id++) {
            WriteSet writes = new WriteSet();
            writes.put(Family.ROWS, RangeFixture.encodeRowKey(0, 1, id), new byte[valueBytes]);
            node.write(writes);
        }
        node.reopenStores();

        assertThat(node.getStores().getCompactionReserveBytes()).isGreaterThan((long) rowCount * valueBytes);
    }

    @Test
    void movesLargeRangesWhileTheyAreWrittenAndRead() {
        IntStream.range(0, 3).forEach(range -> node.loadRange(range, 1500));
        node.reopenStores();
        Queue<Runnable> grants = new ConcurrentLinkedQueue<>();
        node.getStores().startMaintenance((_, onGranted) -> grants.add(onGranted));

        for (int round = 0;
                round < 2000
                        && !IntStream.range(0, 3)
                                .allMatch(range -> node.getRange(range).hasOwnFiles());
                round++) {
            IntStream.range(0, 50).forEach(_ -> node.writeRandomly());
            node.getStores().flush();
            for (Runnable grant = grants.poll(); grant != null; grant = grants.poll()) {
                grant.run();
            }
            if (round % 10 == 0) {
                node.assertRecords(node.getStores());
            }
        }
        IntStream.range(0, 20_000).forEach(_ -> node.writeRandomly());

        assertThat(IntStream.range(0, 4).filter(range -> node.getRange(range).hasOwnFiles()))
                .containsExactly(0, 1, 2);
        try (StoreSnapshot snapshot = node.getStores().openSnapshot()) {
            node.assertRecords(snapshot);
        }
        node.reopenStores();
        node.assertRecords(node.getStores());
    }

    @Test
    void keepsAllRecordsAfterACrashAtAnyStep() {
        node.loadRange(1, 1000);
        node.reopenStores();
        Queue<Runnable> grants = new ConcurrentLinkedQueue<>();
        node.getStores().startMaintenance((_, onGranted) -> grants.add(onGranted));

        int crashCount = 0;
        while (!node.getRange(1).hasOwnFiles()) {
            waitUntil(
                    "a step has ended",
                    () -> !grants.isEmpty() || node.getRange(1).hasOwnFiles());
            node.copyDirectory(root.resolve("crashed"));
            try (RocksStores crashed = RangeFixture.openStores(root.resolve("crashed"))) {
                node.assertRecords(crashed.getBaseStore());
            }
            crashCount++;
            Optional.ofNullable(grants.poll()).ifPresent(Runnable::run);
        }
        assertThat(crashCount).isGreaterThan(4);
    }

    @Test
    void copiesNoValueThatAFlushHasWrittenDuringTheExtraction() {
        int oldRowCount = 300;
        node.loadRange(1, oldRowCount);
        node.reopenStores();
        CompletableFuture<Void> firstStep = new CompletableFuture<>();
        CompletableFuture<Void> growth = new CompletableFuture<>();
        node.getStores().startMaintenance((_, onGranted) -> {
            if (node.listRangeDirectories().isEmpty()) {
                onGranted.run();
            } else {
                firstStep.complete(null);
                var _ = growth.thenRun(onGranted);
            }
        });
        firstStep.join();

        int rowCount = 3000;
        node.loadRange(1, rowCount);
        growth.complete(null);
        waitUntil("the range has its own files", () -> node.getRange(1).hasOwnFiles());

        assertThat(listBlobFiles(node.listRangeDirectories().getFirst()).stream()
                        .mapToLong(file -> file.toFile().length())
                        .sum())
                .isLessThanOrEqualTo(
                        (long) (oldRowCount + rowCount) * RangeFixture.TABLE_COUNT * RangeFixture.VALUE_BYTES);
        node.assertRecords(node.getStores());
    }

    @Test
    void scansTheValuesOfAnExtractedRangeInFileOrderAndThenTheBufferedOnes() {
        node.extractRanges(0);
        List<byte[]> keys = IntStream.range(0, 5)
                .mapToObj(index -> RangeFixture.encodeRowKey(0, 1, 2 * index))
                .toList();
        node.loadRange(0, 1);
        WriteSet writes = new WriteSet();
        writes.put(Family.LARGE_CELLS, keys.get(1), new byte[RangeFixture.VALUE_BYTES]);
        writes.delete(Family.LARGE_CELLS, keys.get(2));
        node.write(writes);

        List<Integer> scannedIndexes = new ArrayList<>();
        try (StoreSnapshot snapshot = node.getRange(0).openSnapshot()) {
            LargeCellScan scan = snapshot.scanLargeCells(keys);
            for (int position = 0; position < keys.size(); position++) {
                LargeCellScan.Value value = scan.readValue(position);
                scannedIndexes.add(value.index());
                assertThat(value.bytes().readRaw(value.bytes().getRemaining()))
                        .isEqualTo(
                                value.index() == 2
                                        ? new byte[0]
                                        : snapshot.get(Family.LARGE_CELLS, keys.get(value.index())));
            }
        }
        assertThat(scannedIndexes).containsExactly(3, 4, 0, 1, 2);
    }

    @Test
    void freesTheSharedStoreAfterTheExtractions() {
        node.extractRanges(0, 3);

        waitUntil(
                "the shared store has no blob file",
                () -> listBlobFiles(root.resolve("node/base")).isEmpty());
        node.assertRecords(node.getStores());
    }

    @Test
    void appendsTheValuesOfSmallFlushesToOneFile() {
        node.extractRanges(0);
        int fileCount = listBlobFiles(node.listRangeDirectories().getFirst()).size();

        IntStream.range(0, 10).forEach(_ -> node.loadRange(0, 1));

        assertThat(listBlobFiles(node.listRangeDirectories().getFirst())).hasSizeLessThanOrEqualTo(fileCount + 1);
        node.assertRecords(node.getStores());
        node.reopenStores();
        node.assertRecords(node.getStores());
    }

    @Test
    void collectsTheOverwrittenValuesOfADedicatedStore() {
        node.extractRanges(0);
        IntStream.range(0, 30).forEach(_ -> node.loadRange(0, 150));

        waitUntil(
                "the blob files have at most 1.3 times the values",
                () -> listBlobFiles(node.listRangeDirectories().getFirst()).stream()
                                .mapToLong(file -> file.toFile().length())
                                .sum()
                        <= 1.3 * 600 * 2000);
        node.assertRecords(node.getStores());
    }

    @Test
    void deletesTheFilesOfADroppedRangeAfterItsLastSnapshot() {
        node.extractRanges(0, 1);
        List<String> records = describeRange(node.getStores(), 1);

        try (StoreSnapshot snapshot = node.getRange(1).openSnapshot()) {
            node.deleteRange(1);
            waitUntil("the range has no files", () -> !node.getRange(1).hasOwnFiles());

            assertThat(describeRange(snapshot, 1)).isEqualTo(records);
        }
        waitUntil("its directory is deleted", () -> node.listRangeDirectories().size() == 1);
        node.loadRange(1, 5);
        node.reopenStores();
        node.assertRecords(node.getStores());
    }

    @Test
    void snapshotOfOneRangeRefusesTheKeysOfAnotherStore() {
        node.extractRanges(0);

        try (StoreSnapshot snapshot = node.getRange(1).openSnapshot()) {
            assertThatThrownBy(() -> describeRange(snapshot, 0)).isInstanceOf(IllegalArgumentException.class);
        }
    }

    @Test
    void keepsARangeWithoutItsDirectoryQuarantinedThroughOtherChangesOfTheCatalog() {
        node.extractRanges(0);
        Path directory = node.listRangeDirectories().getFirst();
        node.close();
        IoUtil.delete(directory.toFile(), false);

        node.reopenStores();
        node.extractRanges(1);
        node.reopenStores();

        assertThat(node.getRange(0).isQuarantined()).isTrue();
        assertThat(node.getRange(1).hasOwnFiles()).isTrue();
    }

    private static List<Path> listBlobFiles(Path directory) {
        return RangeDirectories.listEntries(directory).stream()
                .filter(file -> file.getFileName().toString().startsWith("cells-"))
                .toList();
    }
}
