package io.rangeview.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.node.RocksStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After one flipped bit in a file of large cells, every kind of read returns the right data or reports corruption. */
final class FlippedBitTest {
    private static final int FLIP_COUNT = Integer.getInteger("flips", 40);
    private static final long MEMORY_BYTES = 16 << 20;
    private static final int CELL_COUNT = 100;

    @TempDir
    Path directory;

    @Test
    void returnsRightDataOrReportsCorruption() throws IOException {
        Path original = directory.resolve("original");
        writeCells(original);
        List<Path> files = listFiles(original.resolve("base")).stream()
                .filter(file -> file.toString().matches(".*\\.(sst|blob)"))
                .toList();
        Random random = new Random(1);
        int detectedCount = 0;
        for (int flipIndex = 0; flipIndex < FLIP_COUNT; flipIndex++) {
            Path copy = copyStores(original, directory.resolve("copy" + flipIndex));
            Path file = copy.resolve(original.relativize(files.get(flipIndex % files.size())));
            flipBit(file, random);
            try (RocksStores stores = RocksStores.open(copy, MEMORY_BYTES)) {
                readCells(stores.getBaseStore(), random.nextInt(3));
            } catch (CorruptionException _) {
                detectedCount++;
            }
        }

        assertThat(detectedCount).isGreaterThan(FLIP_COUNT / 2);
    }

    /** Half of the flips are in the first or last 64 bytes, where headers and footers are. */
    private static void flipBit(Path file, Random random) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int offset = random.nextBoolean()
                ? random.nextInt(bytes.length)
                : Math.floorMod(random.nextInt(-64, 64), bytes.length);
        bytes[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        Files.write(file, bytes);
    }

    private static void readCells(Store store, int readKind) {
        try (StoreSnapshot snapshot = store.openSnapshot()) {
            switch (readKind) {
                case 0 -> readByKey(store);
                case 1 -> readByKey(snapshot);
                default -> readByBulkScan(snapshot);
            }
        }
    }

    private static void readByKey(StoreReader reader) {
        for (int index = 0; index < CELL_COUNT; index++) {
            assertThat(reader.get(Family.LARGE_CELLS, createKey(index))).isEqualTo(createValue(index));
        }
    }

    private static void readByBulkScan(StoreReader reader) {
        try (StoreIterator cells =
                reader.openIterator(Family.LARGE_CELLS, createKey(0), createKey(CELL_COUNT), false, true)) {
            for (int index = 0; index < CELL_COUNT; index++) {
                assertThat(cells.next()).isTrue();
                assertThat(cells.getKey()).isEqualTo(createKey(index));
                assertThat(cells.getValue()).isEqualTo(createValue(index));
            }
        }
    }

    private static void writeCells(Path dataDirectory) {
        try (RocksStores stores = RocksStores.open(dataDirectory, MEMORY_BYTES)) {
            WriteSet writes = new WriteSet();
            for (int index = 0; index < CELL_COUNT; index++) {
                writes.put(Family.LARGE_CELLS, createKey(index), createValue(index));
            }
            stores.getBaseStore().write(writes);
        }
    }

    private static Path copyStores(Path source, Path target) throws IOException {
        for (Path file : listFiles(source)) {
            Path copy = target.resolve(source.relativize(file));
            Files.createDirectories(copy.getParent());
            Files.copy(file, copy);
        }
        return target;
    }

    private static List<Path> listFiles(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.filter(Files::isRegularFile).sorted().toList();
        }
    }

    private static byte[] createKey(int index) {
        return new byte[] {1, (byte) index};
    }

    private static byte[] createValue(int index) {
        byte[] value = new byte[1024];
        Arrays.fill(value, (byte) index);
        return value;
    }
}
