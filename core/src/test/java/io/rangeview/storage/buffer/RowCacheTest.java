package io.rangeview.storage.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSink;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class RowCacheTest {
    private final RowCache cache = new RowCache(1 << 20);
    private final NavigableMap<byte[], byte[]> expectedRows = new TreeMap<>(Arrays::compareUnsigned);
    private final WriteSink sink = new MapSink(cache, expectedRows);
    private final SplittableRandom random = new SplittableRandom(1);

    private record MapSink(RowCache cache, NavigableMap<byte[], byte[]> rows) implements WriteSink {
        @Override
        public void put(Family family, byte[] key, byte[] value) {
            if (cache.isCached(family)) {
                cache.writeRow(key, value);
            }
            rows.put(key, value);
        }

        @Override
        public void delete(Family family, byte[] key) {
            cache.writeRow(key, null);
            rows.remove(key);
        }

        @Override
        public void deleteRange(Family family, byte[] start, byte[] end) {
            rows.subMap(start, end).clear();
        }
    }

    @AfterEach
    void closeCache() {
        cache.close();
    }

    @Test
    void returnsOnlyTheLastWrittenValue() {
        int hitCount = 0;
        for (int step = 1; step <= 50_000; step++) {
            byte[] key = encodeKey(random.nextInt(4000));
            if (step % 20_000 == 0) {
                cache.removeRanges(List.of(createDeletion(1000, 2000)));
                sink.deleteRange(Family.ROWS, encodeKey(1000), encodeKey(2000));
            } else if (step % 10 == 0) {
                sink.delete(Family.ROWS, key);
            } else {
                sink.put(Family.ROWS, key, createValue(random.nextInt(step % 101 == 0 ? 70_000 : 800)));
            }
            byte[] readKey = encodeKey(random.nextInt(4000));
            byte[] cachedValue = cache.findValue(Family.ROWS, readKey);
            if (cachedValue != null) {
                hitCount++;
                assertThat(cachedValue).isEqualTo(expectedRows.get(readKey));
            }
        }

        assertThat(hitCount).isGreaterThan(10_000);
    }

    @Test
    void keepsFrequentRowsAmongRowsThatAreWrittenOnce() {
        int frequentCount = 1500;
        for (int step = 0; step < 50_000; step++) {
            int row = step % 5 == 0 ? frequentCount + step : random.nextInt(frequentCount);
            sink.put(Family.ROWS, encodeKey(row), createValue(400));
        }

        assertThat(IntStream.range(0, frequentCount).filter(this::isCached)).hasSizeGreaterThan(frequentCount * 9 / 10);
        assertThat(IntStream.range(frequentCount, 30_000).filter(this::isCached))
                .isEmpty();
    }

    @Test
    void keepsRowsOutsideDeletedRanges() {
        IntStream.range(0, 10).forEach(row -> sink.put(Family.ROWS, encodeKey(row), createValue(400)));

        cache.removeRanges(
                List.of(createDeletion(8, 9), createDeletion(2, 3), createDeletion(1, 5), createDeletion(4, 6)));

        assertThat(IntStream.range(0, 10).filter(this::isCached)).containsExactly(0, 6, 7, 9);
    }

    @Test
    void ignoresOtherFamilies() {
        sink.put(Family.ROWS, encodeKey(1), new byte[] {1});
        sink.put(Family.STATE, encodeKey(1), new byte[] {2});

        assertThat(cache.findValue(Family.ROWS, encodeKey(1))).containsExactly(1);
        assertThat(cache.findValue(Family.STATE, encodeKey(1))).isNull();
    }

    @Test
    void distinguishesKeysWithEqualHashes() {
        RowCacheShard shard = createShard(Arena.ofAuto().allocate(2L * RowCacheShard.CHUNK_BYTES));
        shard.putRecord(7, encodeKey(1), new byte[] {1});
        shard.putRecord(7, encodeKey(2), new byte[] {2});

        assertThat(shard.findValue(7, encodeKey(1))).isNull();
        assertThat(shard.findValue(7, encodeKey(2))).containsExactly(2);
    }

    @Test
    void missesDamagedValue() {
        MemorySegment memory = Arena.ofAuto().allocate(2L * RowCacheShard.CHUNK_BYTES);
        RowCacheShard shard = createShard(memory);
        shard.putRecord(7, encodeKey(1), new byte[400]);
        assertThat(shard.findValue(7, encodeKey(1))).hasSize(400);

        memory.asSlice(RowCacheShard.CHUNK_BYTES + 200, 1).fill((byte) 1);

        assertThat(shard.findValue(7, encodeKey(1))).isNull();
    }

    @Test
    void keepsAllRowsThatFitOnlyCompressed() {
        int rowCount = 11_000; // 4.4 MB of values.
        try (var rows = new RowCache(4 << 20)) {
            for (int round = 0; round < 3; round++) {
                writeTextRows(rows, IntStream.range(0, rowCount));
            }
            writeTextRows(rows, random.ints(100_000, 0, rowCount));

            assertThat(countCorrectHits(rows)).isEqualTo(rowCount);
        }
    }

    @Test
    void keepsInsertedRowsThatFitOnlyIfNearlyAllAreCompressed() {
        int rowCount = 14_000; // 5.6 MB of values.
        try (var rows = new RowCache(4 << 20)) {
            writeTextRows(rows, IntStream.range(0, rowCount));

            assertThat(countCorrectHits(rows)).isEqualTo(rowCount);
        }
    }

    @Test
    void borrowsOnlyTheMemoryThatCompressedRowsNeed() {
        try (var rows = new RowCache(1 << 20, 8 << 20)) {
            for (int step = 0; step < 140; step++) { // 5.6 MB of values.
                writeTextRows(rows, IntStream.range(step * 100, (step + 1) * 100));
                rows.adjustCapacity(1 << 20);
            }

            assertThat(countCorrectHits(rows)).isEqualTo(14_000);
            assertThat(rows.getUsage().usedBytes()).isLessThan(4 << 20);
        }
    }

    @Test
    void compressesTheRowsOfABulkLoadBeforeItEvictsAgain() {
        try (var rows = new RowCache(2 << 20, 4 << 20)) {
            WriteSink bulkSink = new MapSink(rows, expectedRows);
            IntStream.range(0, 13_500).forEach(row -> bulkSink.put(Family.ROWS, encodeKey(row), createText(400)));
            assertThat(countCorrectHits(rows)).isLessThan(9000);

            for (int row = 0; row < 13_500; row++) {
                rows.addRowIfAbsent(encodeKey(row), expectedRows.get(encodeKey(row)));
                rows.adjustCapacity(1 << 20);
            }

            assertThat(countCorrectHits(rows)).isEqualTo(13_500);
        }
    }

    @Test
    void compressesNothingWhileTheRowsFitEasily() {
        int rowCount = 1000;
        for (int round = 0; round < 10; round++) {
            IntStream.range(0, rowCount).forEach(row -> sink.delete(Family.ROWS, encodeKey(row)));
            writeTextRows(cache, IntStream.range(0, rowCount));
        }

        assertThat(cache.getUsage().usedBytes()).isGreaterThan(rowCount * 400L);
    }

    @Test
    void returnsOnlyTheLastWrittenValueWhileCapacityChanges() {
        try (var rows = new RowCache(1 << 20, 6 << 20)) {
            WriteSink rowSink = new MapSink(rows, expectedRows);
            for (int step = 1; step <= 1000; step++) {
                for (int count = 0; count < 100; count++) {
                    rowSink.put(
                            Family.ROWS,
                            encodeKey(random.nextInt(20_000)),
                            createText(random.nextInt(count == 0 ? 9000 : 800)));
                }
                rowSink.delete(Family.ROWS, encodeKey(random.nextInt(20_000)));
                rows.adjustCapacity(step % 250 == 0 ? -random.nextInt(8 << 20) : 1 << 20);
                if (step % 25 == 0) {
                    assertThat(countCorrectHits(rows)).isGreaterThan(1000);
                }
            }
        }
    }

    @Test
    void growsIntoSpareMemoryAndShrinksToItsMinimum() {
        try (var rows = new RowCache(1 << 20, 8 << 20)) {
            assertThat(rows.isAdjustable()).isFalse();
            WriteSink rowSink = new MapSink(rows, expectedRows);
            for (int step = 0; step < 100; step++) {
                IntStream.range(step * 100, (step + 1) * 100)
                        .forEach(row -> rowSink.put(Family.ROWS, encodeKey(row), createValue(400)));
                rows.adjustCapacity(1 << 20);
            }
            assertThat(countCorrectHits(rows)).isEqualTo(10_000);

            rows.adjustCapacity(-1 << 20);
            // The records take 4,350,000 bytes, and one to three of the eight released stripes were empty.
            assertThat(rows.getUsage().usedBytes()).isBetween(3_430_000L, 3_700_000L);
            rows.adjustCapacity(-1 << 30);
            assertThat(rows.getUsage().usedBytes()).isBetween(800_000L, 1L << 20);
        }
    }

    @Test
    void hidesDeletedRangeInAllShardsOfLargeCacheAndCachesItAgainLater() {
        try (var rows = new RowCache(520 << 20)) {
            writeTextRows(rows, IntStream.range(0, 2000));

            rows.removeRanges(List.of(createDeletion(0, 1500)));

            for (int flushCount = 0; flushCount < 3; flushCount++) {
                assertThat(countCorrectHits(rows)).isEqualTo(500);
                rows.removeRanges(List.of());
            }
            writeTextRows(rows, IntStream.range(0, 1500));
            assertThat(countCorrectHits(rows)).isEqualTo(2000);
        }
    }

    @Test
    void decompressesWithOldDictionaryUntilThatIsDiscarded() {
        try (var compressor = new RowCompressor(0)) {
            byte[] value = createText(400);
            trainDictionaries(compressor, 1);
            byte[] compressedValue = compressor.compressValue(value);

            trainDictionaries(compressor, 64);
            assertThat(compressor.decompressValue(1, compressedValue, 400)).isEqualTo(value);
            trainDictionaries(compressor, 65);
            assertThat(compressor.decompressValue(1, compressedValue, 400)).isNull();
        }
    }

    private void trainDictionaries(RowCompressor compressor, int lastId) {
        for (int count = 0; count < 100_000 && compressor.getDictionaryId() < lastId; count++) {
            var _ = compressor.compressValue(createText(400));
        }
        assertThat(compressor.getDictionaryId()).isEqualTo(lastId);
    }

    private static RowCacheShard createShard(MemorySegment memory) {
        return new RowCacheShard(memory, RowCacheShard.CHUNK_BYTES, 1, new RowCompressor(Long.MAX_VALUE));
    }

    /** Reads each row first, as apply does. Without hits, the cache assumes a bulk load and pauses compression. */
    private void writeTextRows(RowCache rows, IntStream rowNumbers) {
        WriteSink rowSink = new MapSink(rows, expectedRows);
        rowNumbers.forEach(row -> {
            var _ = rows.findValue(Family.ROWS, encodeKey(row));
            rowSink.put(Family.ROWS, encodeKey(row), createText(400));
        });
    }

    /** Fails if a cached value differs from {@code expectedRows}. */
    private int countCorrectHits(RowCache rows) {
        int hitCount = 0;
        for (int row = 0; row < 20_000; row++) {
            byte[] value = rows.findValue(Family.ROWS, encodeKey(row));
            if (value != null) {
                assertThat(value).isEqualTo(expectedRows.get(encodeKey(row)));
                hitCount++;
            }
        }
        return hitCount;
    }

    /** Returns bytes with four random bits each. */
    private byte[] createText(int length) {
        byte[] value = createValue(length);
        for (int index = 0; index < length; index++) {
            value[index] &= 0x0F;
        }
        return value;
    }

    private boolean isCached(int row) {
        return cache.findValue(Family.ROWS, encodeKey(row)) != null;
    }

    private byte[] createValue(int length) {
        byte[] value = new byte[length];
        random.nextBytes(value);
        return value;
    }

    private static WriteBuffer.RangeDeletion createDeletion(int startRow, int endRow) {
        return new WriteBuffer.RangeDeletion(encodeKey(startRow), encodeKey(endRow), 1);
    }

    private static byte[] encodeKey(int row) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(row).array();
    }
}
