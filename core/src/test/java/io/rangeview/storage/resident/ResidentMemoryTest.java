package io.rangeview.storage.resident;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteWriter;
import io.rangeview.simulation.RetainedBytes;
import io.rangeview.simulation.SimulatedTier;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSet;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A store's pages and heap stay near its capacity, whatever its snapshots see. */
class ResidentMemoryTest {
    private static final int CAPACITY_BYTES = 4 << 20;
    private static final int CHECKPOINT_BYTES = 1 << 20;
    private static final long MAX_BYTES = CAPACITY_BYTES * 5L / 4;

    private final SimulatedTier tier = new SimulatedTier(Runnable::run);
    private final ResidentStore store = new ResidentStore(
            tier,
            new ResidentOptions(
                    CAPACITY_BYTES,
                    CAPACITY_BYTES,
                    CHECKPOINT_BYTES,
                    Long.MAX_VALUE,
                    true,
                    ResidentOptions.DEFAULT_PAGE_BYTES,
                    new ResidentOptions.Environment(() -> 0, Runnable::run, Runnable::run, true, null)));

    @Test
    void deletionsOfCompressedRowsDuringOneReadStayWithinTheCapacity() {
        int rowCount = 8000;
        for (int id = 0; id < rowCount; id++) {
            writeValue(Family.ROWS, id, createValue(id, 3800));
            store.handleTick();
        }
        store.flush();

        try (StoreSnapshot snapshot = store.openCachingSnapshot()) {
            for (int id = 0; id < rowCount; id++) {
                var deletion = new WriteSet();
                deletion.delete(Family.ROWS, encodeKey(id));
                store.write(deletion);
            }

            assertThat(countUsedBytes()).isLessThan(MAX_BYTES);
            for (int id = 0; id < rowCount; id++) {
                assertThat(snapshot.get(Family.ROWS, encodeKey(id))).isEqualTo(createValue(id, 3800));
            }
        }
    }

    /** The versions of the short snapshots follow those of the long one in the log. No tick helps the writer. */
    @ParameterizedTest
    @CsvSource({"ROWS, 400", "ROWS, 20000", "LARGE_CELLS, 1100", "LARGE_CELLS, 20000"})
    void overwritesUnderShortSnapshotsBesideALongOneStayWithinTheCapacity(Family family, int valueBytes) {
        int keyCount = 20;
        for (int id = 0; id < keyCount; id++) {
            writeValue(family, id, createValue(id, valueBytes));
        }

        try (StoreSnapshot longSnapshot = store.openCachingSnapshot()) {
            for (int count = keyCount; count < 4L * CAPACITY_BYTES / valueBytes; count++) {
                try (StoreSnapshot _ = store.openCachingSnapshot()) {
                    writeValue(family, count % keyCount, createValue(count, valueBytes));
                }
            }

            assertThat(countUsedBytes()).isLessThan(MAX_BYTES);
            for (int id = 0; id < keyCount; id++) {
                assertThat(longSnapshot.get(family, encodeKey(id))).isEqualTo(createValue(id, valueBytes));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"ROWS", "LARGE_CELLS"})
    void largeValuesAreInThePagesAndNotOnTheHeap(Family family) {
        for (int id = 0; id < 8; id++) {
            writeValue(family, id, createValue(id, 100_000));
        }

        assertThat(store.getCacheUsage().usedBytes()).isBetween(800_000L, 900_000L);
        assertThat(countUsedBytes()).isLessThan(900_000L);
    }

    private long countUsedBytes() {
        long heapBytes = RetainedBytes.countArrayBytes(List.of(store, tier)) - RetainedBytes.countArrayBytes(tier);
        return heapBytes + store.getCacheUsage().usedBytes();
    }

    private void writeValue(Family family, int id, byte[] value) {
        var writes = new WriteSet();
        writes.put(family, encodeKey(id), value);
        store.write(writes);
    }

    private static byte[] encodeKey(int id) {
        return new ByteWriter().writeInt(1).writeInt(id).toByteArray();
    }

    private static byte[] createValue(int seed, int byteCount) {
        byte[] value = Arrays.copyOf(new ByteWriter().writeInt(seed).toByteArray(), byteCount);
        Arrays.fill(value, Integer.BYTES, byteCount, (byte) 'x');
        return value;
    }
}
