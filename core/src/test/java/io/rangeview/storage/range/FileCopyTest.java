package io.rangeview.storage.range;

import static io.rangeview.storage.range.RangeFixture.describeRange;
import static io.rangeview.storage.range.RangeFixture.encodeRowKey;
import static io.rangeview.storage.range.RangeFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.rangeview.codec.ByteReader;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.Family;
import io.rangeview.storage.FileList;
import io.rangeview.storage.IncomingFiles;
import io.rangeview.storage.RangeCheckpoint;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.node.RocksStores;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FileCopyTest {
    private static final int RANGE = 1;

    @TempDir
    Path root;

    private RangeFixture source;
    private RangeFixture target;

    @BeforeEach
    void openStores() {
        source = new RangeFixture(root.resolve("source"));
        target = new RangeFixture(root.resolve("target"));
        source.extractRanges(RANGE);
    }

    @AfterEach
    void closeStores() {
        source.close();
        target.close();
    }

    @Test
    void installsTheRecordsOfTheCheckpointInPlaceOfTheOldOnes() {
        target.loadRange(RANGE, 400);
        target.loadRange(2, 10);
        List<String> otherRecords = describeRange(target.getStores(), 2);
        source.loadRange(RANGE, 3);
        List<String> records = describeRange(source.getStores(), RANGE);

        try (RangeCheckpoint checkpoint = openCheckpoint();
                IncomingFiles files = target.getRange(RANGE).openIncomingFiles()) {
            IntStream.range(0, 5).forEach(_ -> source.loadRange(RANGE, 300));
            copyFiles(checkpoint, files, Integer.MAX_VALUE);
            files.openStore().close();
            files.installStore();
        }

        assertThat(target.getStores().get(Family.ROWS, encodeRowKey(RANGE, 1, 399)))
                .as("a cached old row")
                .isNull();
        assertThat(describeRange(target.getStores(), RANGE)).isEqualTo(records);
        target.reopenStores();
        assertThat(describeRange(target.getStores(), RANGE)).isEqualTo(records);
        assertThat(describeRange(target.getStores(), 2)).isEqualTo(otherRecords);
        waitUntil(
                "the checkpoint is deleted", () -> source.listRangeDirectories().size() == 1);
    }

    @Test
    void writesAReversedChangeLogWithoutRewritingAPackForEachRecord() {
        int recordCount = 10_000;
        WriteSet writes = new WriteSet();
        for (int index = recordCount; index > 0; index--) {
            writes.put(Family.CHANGE_LOG, RangeFixture.encodeChangeLogKey(RANGE, index), new byte[50]);
        }
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        try (IncomingFiles files = target.getRange(RANGE).openIncomingFiles()) {
            files.startCopy(FileList.EMPTY);
            files.openStore().close();
            long startBytes = threads.getCurrentThreadAllocatedBytes();

            files.writeRecords(writes);

            assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(50 * writes.getByteCount());
            files.installStore();
        }
        assertThat(describeRange(target.getStores(), RANGE)).hasSize(recordCount);
    }

    @Test
    void resumesWithTheWholeFilesAfterARestartOfBothSides() {
        long totalBytes;
        try (RangeCheckpoint checkpoint = openCheckpoint();
                IncomingFiles files = target.getRange(RANGE).openIncomingFiles()) {
            totalBytes = checkpoint.listFiles().sizesByName().values().stream()
                    .mapToLong(Long::longValue)
                    .sum();
            copyFiles(checkpoint, files, totalBytes - 1000);
            target.copyDirectory(root.resolve("crashed"));
        }
        source.loadRange(RANGE, 3);
        source.reopenStores();

        try (RangeFixture restarted = new RangeFixture(root.resolve("crashed"));
                RangeCheckpoint checkpoint = openCheckpoint();
                IncomingFiles files = restarted.getRange(RANGE).openIncomingFiles()) {
            assertThat(copyFiles(checkpoint, files, Integer.MAX_VALUE)).isLessThan(totalBytes * 2 / 3);
            try (StoreSnapshot copy = files.openStore()) {
                assertThat(describeRange(copy, RANGE)).isEqualTo(describeRange(source.getStores(), RANGE));
            }
        }
    }

    @Test
    void keepsTheOldRecordsAfterACrashBeforeTheInstallation() {
        target.loadRange(RANGE, 10);
        try (RangeCheckpoint checkpoint = openCheckpoint();
                IncomingFiles files = target.getRange(RANGE).openIncomingFiles()) {
            copyFiles(checkpoint, files, Integer.MAX_VALUE);
            files.openStore().close();
            target.copyDirectory(root.resolve("before"));
            files.installStore();
            target.copyDirectory(root.resolve("after"));
        }

        try (RocksStores before = RangeFixture.openStores(root.resolve("before"));
                RocksStores after = RangeFixture.openStores(root.resolve("after"))) {
            target.assertRecords(before.getBaseStore());
            source.assertRecords(after.getBaseStore());
        }
    }

    @Test
    void scanThatFoundTheRangeEmptyDeletesNoInstalledRow() {
        WriteSet deletions = new WriteSet();
        IntStream.range(0, 2000).forEach(id -> deletions.delete(Family.ROWS, encodeRowKey(RANGE, 1, id)));
        try (RangeCheckpoint checkpoint = openCheckpoint();
                IncomingFiles files = target.getRange(RANGE).openIncomingFiles()) {
            copyFiles(checkpoint, files, Integer.MAX_VALUE);
            files.openStore().close();
            target.write(deletions);
            AtomicBoolean isScanning = new AtomicBoolean(true);
            var scans = CompletableFuture.runAsync(() -> {
                while (isScanning.get()) {
                    describeRange(target.getStores(), RANGE);
                }
            });
            files.installStore();
            isScanning.set(false);
            scans.join();
        }

        source.assertRecords(target.getStores());
        target.loadRange(2, 1);
        assertThat(describeRange(target.getStores(), RANGE)).isEqualTo(describeRange(source.getStores(), RANGE));
    }

    @Test
    void reportsADamagedTableFileBeforeTheInstallation() {
        try (RangeCheckpoint checkpoint = openCheckpoint();
                IncomingFiles files = target.getRange(RANGE).openIncomingFiles()) {
            files.startCopy(checkpoint.listFiles()).sizesByName().forEach((name, byteCount) -> {
                byte[] bytes = new byte[Math.toIntExact(byteCount)];
                checkpoint.readFile(name, 0, ByteBuffer.wrap(bytes));
                bytes[10] = (byte) (name.endsWith(".sst") ? ~bytes[10] : bytes[10]);
                files.appendToFile(name, ByteBuffer.wrap(bytes));
            });

            assertThatThrownBy(files::openStore).isInstanceOf(CorruptionException.class);
        }
        target.getRange(RANGE).deleteIncomingFiles();
        target.startMaintenance();

        waitUntil("the copy is deleted", () -> target.listRangeDirectories().isEmpty());
    }

    @Test
    void refusesAFileNameWithADirectory() {
        byte[] encoded = new FileList(1, new TreeMap<>(Map.of("../FORMAT", 1L))).toBytes();

        assertThatThrownBy(() -> FileList.readFrom(new ByteReader(encoded))).hasMessageContaining("../FORMAT");
    }

    private RangeCheckpoint openCheckpoint() {
        return source.getRange(RANGE).openCheckpoint().orElseThrow();
    }

    /** Returns the copied bytes. */
    static long copyFiles(RangeCheckpoint checkpoint, IncomingFiles files, long maxBytes) {
        long copiedBytes = 0;
        for (Map.Entry<String, Long> file :
                files.startCopy(checkpoint.listFiles()).sizesByName().entrySet()) {
            for (long offset = 0; offset < file.getValue(); offset += 10_000) {
                byte[] bytes = new byte[(int) Math.min(10_000, file.getValue() - offset)];
                checkpoint.readFile(file.getKey(), offset, ByteBuffer.wrap(bytes));
                copiedBytes += bytes.length;
                if (copiedBytes > maxBytes) {
                    return copiedBytes;
                }
                files.appendToFile(file.getKey(), ByteBuffer.wrap(bytes));
            }
        }
        return copiedBytes;
    }
}
