package io.rangeview.storage.buffer;

import static io.rangeview.storage.range.RangeFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.WriteSet;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RowCacheLoaderTest {
    /** The row cache gets 4 MiB. */
    private static final long MEMORY_BYTES = 16 << 20;

    private final Map<Integer, byte[]> expectedValues = new HashMap<>();
    private final SplittableRandom random = new SplittableRandom(1);

    @TempDir
    Path directory;

    @Test
    void makesAllRowsResidentDuringFlushes() {
        writeRowsAndClose(5000);
        try (RocksStores stores = RocksStores.open(directory, MEMORY_BYTES)) {
            CompletableFuture<Integer> load = CompletableFuture.supplyAsync(() -> loadCache(stores));
            for (int flushCount = 0; flushCount < 10; flushCount++) {
                writeRows(stores.getBaseStore(), random.ints(100, 0, 5000));
                stores.getBaseStore().flush();
            }
            assertThat(load.join()).isGreaterThan(1);

            checkRows(stores.getBaseStore());
            assertThat(stores.getStatistics().rowCache().hitCount()).isEqualTo(5000);
        }
    }

    @Test
    void scansAgainWhenStoredRowsMissAfterAnEarlierScan() {
        writeRowsAndClose(400);

        try (RocksStores stores = RocksStores.open(directory, MEMORY_BYTES)) {
            var store = (BufferedStore) stores.getBaseStore();
            for (int scanCount = 0; scanCount < 2; scanCount++) {
                store.getRowCache()
                        .removeRanges(List.of(new WriteBuffer.RangeDeletion(encodeKey(0), encodeKey(400), 1)));
                assertThat(store.getRowCache().findValue(Family.ROWS, encodeKey(399)))
                        .isNull();

                waitUntil("the last row is cached", () -> {
                    checkRows(store);
                    return store.getRowCache().findValue(Family.ROWS, encodeKey(399)) != null;
                });
            }
        }
    }

    @Test
    void endsWhenTheCacheIsFull() {
        writeRowsAndClose(30_000);
        try (RocksStores stores = RocksStores.open(directory, MEMORY_BYTES)) {
            assertThat(loadCache(stores)).as("steps of 192 KiB").isLessThan(30);

            checkRows(stores.getBaseStore());
            assertThat(stores.getStatistics().rowCache().hitCount()).isBetween(7000L, 10_000L);
        }
    }

    /** Returns the number of steps. */
    private static int loadCache(RocksStores stores) {
        var store = (BufferedStore) stores.getBaseStore();
        try (var loader = new RowCacheLoader(store.getRowCache(), store.getRouter())) {
            int stepCount = 1;
            while (loader.loadNextRows()) {
                stepCount++;
            }
            return stepCount;
        }
    }

    private void writeRowsAndClose(int rowCount) {
        try (RocksStores stores = RocksStores.open(directory, MEMORY_BYTES)) {
            writeRows(stores.getBaseStore(), IntStream.range(0, rowCount));
        }
    }

    private void writeRows(Store store, IntStream rows) {
        WriteSet writes = new WriteSet();
        rows.forEach(row -> {
            byte[] value = new byte[400];
            random.nextBytes(value);
            expectedValues.put(row, value);
            writes.put(Family.ROWS, encodeKey(row), value);
        });
        store.write(writes);
    }

    private void checkRows(Store store) {
        expectedValues.forEach((row, value) ->
                assertThat(store.get(Family.ROWS, encodeKey(row))).isEqualTo(value));
    }

    private static byte[] encodeKey(int row) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(row).array();
    }
}
