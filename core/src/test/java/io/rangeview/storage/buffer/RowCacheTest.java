package io.rangeview.storage.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSink;
import java.lang.foreign.Arena;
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
    private final WriteSink sink = cache.wrapSink(new MapSink(expectedRows));
    private final SplittableRandom random = new SplittableRandom(1);

    private record MapSink(NavigableMap<byte[], byte[]> rows) implements WriteSink {
        @Override
        public void put(Family family, byte[] key, byte[] value) {
            rows.put(key, value);
        }

        @Override
        public void delete(Family family, byte[] key) {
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
        RowCacheShard shard = new RowCacheShard(Arena.ofAuto(), 1);
        shard.putRecord(7, encodeKey(1), new byte[] {1});
        shard.putRecord(7, encodeKey(2), new byte[] {2});

        assertThat(shard.findValue(7, encodeKey(1))).isNull();
        assertThat(shard.findValue(7, encodeKey(2))).containsExactly(2);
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
