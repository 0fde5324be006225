package io.rangeview.storage.resident;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.simulation.SimulatedTier;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A repeated scan whose first rows were deleted must not seek the tier there, because RocksDB would walk their tombstones. */
class DeletedHeadTest {
    private static final int CAPACITY_BYTES = 16 << 20;
    private static final int ROW_COUNT = 8000;
    private static final int DELETED_COUNT = 7000;
    private static final int VALUE_BYTES = 300;

    private final SimulatedTier tier = new SimulatedTier(Runnable::run);
    private final ResidentStore store = new ResidentStore(
            tier,
            new ResidentOptions(
                    CAPACITY_BYTES,
                    CAPACITY_BYTES,
                    CAPACITY_BYTES / 4,
                    Long.MAX_VALUE,
                    false,
                    ResidentOptions.DEFAULT_PAGE_BYTES,
                    new ResidentOptions.Environment(() -> 0, Runnable::run, Runnable::run, true, null)));

    @ParameterizedTest
    @CsvSource({
        "false, false, false",
        "false, true, false",
        "true, false, false",
        "true, true, false",
        "false, false, true",
        "false, true, true"
    })
    void repeatedScanSkipsDeletedRows(boolean fillsCache, boolean isReversed, boolean areDeletionsFlushed) {
        Supplier<StoreSnapshot> opener = fillsCache ? store::openCachingSnapshot : store::openNonFillingSnapshot;
        writeRows(0, ROW_COUNT, isReversed, new byte[VALUE_BYTES]);
        store.flush();
        writeRows(0, DELETED_COUNT, isReversed, null);
        if (areDeletionsFlushed) {
            store.flush();
        }
        assertThat(readFirstPosition(opener, isReversed)).isEqualTo(DELETED_COUNT);
        assertThat(readFirstPosition(opener, isReversed)).isEqualTo(DELETED_COUNT);
        store.flush();
        long readCount = tier.getReadCount();

        assertThat(readFirstPosition(opener, isReversed)).isEqualTo(DELETED_COUNT);
        assertThat(tier.getReadCount()).isEqualTo(readCount);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void followsAMovingHeadAndSeesInsertsBeforeIt(boolean isReversed) {
        Supplier<StoreSnapshot> opener = store::openNonFillingSnapshot;
        writeRows(0, ROW_COUNT, isReversed, new byte[VALUE_BYTES]);
        store.flush();
        readFirstPosition(opener, isReversed);
        for (int head = 100; head <= ROW_COUNT; head += 100) {
            writeRows(head - 100, head, isReversed, null);
            assertThat(readFirstPosition(opener, isReversed)).isEqualTo(head < ROW_COUNT ? head : -1);
            store.flush();
        }
        long readCount = tier.getReadCount();

        assertThat(readFirstPosition(opener, isReversed)).isEqualTo(-1);
        writeRows(5, 6, isReversed, new byte[VALUE_BYTES]);
        store.flush();
        assertThat(readFirstPosition(opener, isReversed)).isEqualTo(5);
        assertThat(tier.getReadCount()).isEqualTo(readCount);
        assertThat(store.getCacheUsage().usedBytes()).isLessThanOrEqualTo(5L * ResidentOptions.DEFAULT_PAGE_BYTES);
    }

    /** Writes the rows at the positions {@code [start, end)} of the scan. A null {@code value} deletes them. */
    private void writeRows(int start, int end, boolean isReversed, byte @Nullable [] value) {
        var writes = new WriteSet();
        for (int position = start; position < end; position++) {
            byte[] key = encodeKey(isReversed ? ROW_COUNT - position : position + 1);
            if (value == null) {
                writes.delete(Family.ROWS, key);
            } else {
                writes.put(Family.ROWS, key, value);
            }
        }
        store.write(writes);
    }

    /** Returns the position of the scan's first row, or -1 if there is none. */
    private static int readFirstPosition(Supplier<StoreSnapshot> opener, boolean isReversed) {
        try (StoreSnapshot snapshot = opener.get();
                StoreIterator rows =
                        snapshot.openIterator(Family.ROWS, encodeKey(0), encodeKey(ROW_COUNT + 2), isReversed, false)) {
            if (!rows.next()) {
                return -1;
            }
            assertThat(rows.getValue()).hasSize(VALUE_BYTES);
            int id = ByteReader.getInt(rows.getKey(), 0);
            return isReversed ? ROW_COUNT - id : id - 1;
        }
    }

    private static byte[] encodeKey(int id) {
        return new ByteWriter().writeInt(id).toByteArray();
    }
}
