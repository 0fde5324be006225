package io.rangeview.storage.resident;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.schema.KeyRange;
import io.rangeview.simulation.SimulatedTier;
import io.rangeview.storage.Family;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.TierSnapshot;
import io.rangeview.storage.WriteSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares a small store that gets deferrable rows among other writes, and caches what is read, with a sorted map. */
final class DeferredRowsTest {
    private static final int STEP_COUNT = 1500;
    private static final int PAGE_BYTES = 1024;
    private static final KeyRange ALL_KEYS = new KeyRange(new byte[0], RangeBounds.getEndOfKeys());
    private static final byte[] POSITION_KEY = {1};

    private final SimulatedTier tier = new SimulatedTier(Runnable::run);
    private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

    /** The keys that may be hidden, and those with an ordinary write, since the last flush. */
    private final Set<byte[]> deferredKeys = new TreeSet<>(Arrays::compareUnsigned);

    private final Set<byte[]> writtenKeys = new TreeSet<>(Arrays::compareUnsigned);

    @Test
    void rowsBecomeVisibleAndDurableWithTheirBatch() {
        ResidentStore store = createStore(false);
        store.loadFirstRows();
        byte[] key = {0, 0, 0, 1, 2, 3};
        var writes = new WriteSet();
        writes.put(Family.ROWS, key, new byte[] {7});
        writes.markDeferrable(0);
        writes.put(Family.STATE, POSITION_KEY, new byte[] {1});

        store.write(writes);
        assertThat(store.get(Family.ROWS, key)).isNull();
        store.flushDeferredRows();

        assertThat(store.get(Family.ROWS, key)).containsExactly(7);
        try (TierSnapshot durable = tier.reopenTier().getSnapshot()) {
            assertThat(durable.get(Family.ROWS, key)).containsExactly(7);
            assertThat(durable.get(Family.STATE, POSITION_KEY)).containsExactly(1);
        }
    }

    @Test
    void rangeHasTheBulkWriteSizeOfItsStore() {
        ResidentStore store = createStore(false);

        assertThat(store.forRange(RangeBounds.ALL_TOKENS).getBulkWriteBytes()).isEqualTo(store.getBulkWriteBytes());
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesSortedMap(long seed) {
        var random = new SplittableRandom(seed);
        ResidentStore store = createStore(random.nextBoolean());
        store.loadFirstRows();
        int maxSuffixBytes = random.nextInt(1, 24);
        int flushInterval = 4 << random.nextInt(6);
        for (int step = 0; step < STEP_COUNT; step++) {
            writeBatch(store, random, maxSuffixBytes);
            if (random.nextInt(flushInterval) == 0) {
                store.flush();
                deferredKeys.clear();
                writtenKeys.clear();
            }
            if (random.nextInt(8) == 0) {
                store.handleTick();
                checkRows(store, createKey(random, maxSuffixBytes));
            }
        }

        store.flush();
        deferredKeys.clear();
        checkRows(store, ALL_KEYS.start());
        assertThat(store.getMemory().getState().tier().bypasses()).isEmpty();
    }

    private static LongStream listSeeds() {
        return LongStream.range(0, 40);
    }

    private ResidentStore createStore(boolean isReadByKey) {
        var environment = new ResidentOptions.Environment(() -> 0, Runnable::run, Runnable::run, true, null);
        return new ResidentStore(
                tier,
                new ResidentOptions(4 << 20, 4 << 20, 1 << 30, Long.MAX_VALUE, isReadByKey, PAGE_BYTES, environment));
    }

    private void writeBatch(ResidentStore store, SplittableRandom random, int maxSuffixBytes) {
        var writes = new WriteSet();
        for (int count = random.nextInt(8); count > 0; count--) {
            byte[] key = createKey(random, maxSuffixBytes);
            byte[] value = new byte[random.nextInt(random.nextInt(20) == 0 ? PAGE_BYTES : 40)];
            random.nextBytes(value);
            int action = random.nextInt(400);
            if (action == 0) {
                var keys = KeyRange.ofPrefix(Arrays.copyOf(key, Integer.BYTES + 1));
                writes.deleteRange(Family.ROWS, keys.start(), keys.end());
                rows.subMap(keys.start(), keys.end()).clear();
            } else if (action < 60) {
                writes.delete(Family.ROWS, key);
                rows.remove(key);
                writtenKeys.add(key);
            } else {
                writes.put(Family.ROWS, key, value);
                rows.put(key, value);
                // The store may treat a deferrable put as an ordinary one.
                if (action >= 120 && !writtenKeys.contains(key)) {
                    writes.markDeferrable(writes.getOperationCount() - 1);
                    deferredKeys.add(key);
                }
                writtenKeys.add(key);
            }
        }
        store.write(writes);
    }

    /** Keys share long prefixes, and many are prefixes of others, also but for zero bytes. */
    private static byte[] createKey(SplittableRandom random, int maxSuffixBytes) {
        byte[] key = new byte[Integer.BYTES + 1 + random.nextInt(maxSuffixBytes)];
        key[Integer.BYTES - 1] = (byte) random.nextInt(1, 3);
        key[Integer.BYTES] = (byte) (85 * random.nextInt(4));
        for (int count = 0; count < 2 && key.length > Integer.BYTES + 1; count++) {
            key[random.nextInt(Integer.BYTES + 1, key.length)] = (byte) random.nextInt(-1, 2);
        }
        return key;
    }

    private void checkRows(ResidentStore store, byte[] startKey) {
        List<String> actualRows = new ArrayList<>();
        try (StoreSnapshot snapshot = store.openCachingSnapshot();
                StoreIterator records = snapshot.openIterator(Family.ROWS, startKey, ALL_KEYS.end(), false, false)) {
            while (records.next()) {
                if (!deferredKeys.contains(records.getKey())) {
                    actualRows.add(describeRow(records.getKey(), records.getValue()));
                }
            }
        }
        assertThat(actualRows)
                .isEqualTo(rows.tailMap(startKey).entrySet().stream()
                        .filter(row -> !deferredKeys.contains(row.getKey()))
                        .map(row -> describeRow(row.getKey(), row.getValue()))
                        .toList());
        if (!deferredKeys.contains(startKey)) {
            assertThat(store.get(Family.ROWS, startKey)).isEqualTo(rows.get(startKey));
        }
    }

    private static String describeRow(byte[] key, byte[] value) {
        return HexFormat.of().formatHex(key) + "=" + Arrays.hashCode(value);
    }
}
