package io.rangeview.table.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.request.WriteTimestamp;
import io.rangeview.storage.Family;
import io.rangeview.storage.LargeCellScan;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.apply.TestRange;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.row.LargeCells;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RangeScanTest {
    private static final int VALUE_BYTES = 1024;
    private static final int CHUNK_BYTES = 10_000;

    private final TestRange range = new TestRange();
    private final List<Integer> roundCellCounts = new ArrayList<>();

    @Test
    void checksTheCellsThatNoVisitorLoadsInBoundedRoundsOfTheStoresOrder() {
        int rowCount = 50_000;
        writeRows(rowCount);

        long scannedBytes = scanRange();

        assertThat(roundCellCounts).hasSize(2);
        assertThat(roundCellCounts.getFirst() + roundCellCounts.getLast()).isEqualTo(rowCount);
        assertThat(scannedBytes).isGreaterThan((long) rowCount * VALUE_BYTES);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "0, false", "99, true", "99, false"})
    void reportsAMissingOrReplacedCell(int rowIndex, boolean isMissing) {
        writeRows(100);
        byte[] key = LargeCells.encodeKey(TestRange.getRowKey(rowIndex), TestRange.NOTE);
        WriteSet damage = new WriteSet();
        if (isMissing) {
            damage.delete(Family.LARGE_CELLS, key);
        } else {
            damage.put(Family.LARGE_CELLS, key, new byte[VALUE_BYTES]);
        }
        range.baseStore.write(damage);

        assertThatThrownBy(this::scanRange)
                .isInstanceOf(DriftException.class)
                .hasMessageContaining("large cell of column " + TestRange.NOTE);
    }

    private void writeRows(int rowCount) {
        for (int index = 0; index < rowCount; index++) {
            range.write(WriteTimestamp.NONE, TestRange.update(index, TestRange.NOTE, "x".repeat(VALUE_BYTES)));
        }
    }

    /** Returns the scanned bytes, and checks that no chunk exceeds its limit by more than a value. */
    private long scanRange() {
        var snapshot = new RecordingSnapshot(range.baseStore.openSnapshot(), roundCellCounts);
        try (RangeScan scan = RangeScan.open(snapshot, TestRange.KEYSPACE).orElseThrow()) {
            for (boolean hasMore = true; hasMore; ) {
                long startBytes = scan.getScannedBytes();
                hasMore = scan.scanChunk(CHUNK_BYTES, (_, _, _, _) -> {});
                assertThat(scan.getScannedBytes() - startBytes).isLessThan(CHUNK_BYTES + VALUE_BYTES);
            }
            return scan.getScannedBytes();
        }
    }

    private record RecordingSnapshot(StoreSnapshot snapshot, List<Integer> roundCellCounts) implements StoreSnapshot {
        @Override
        public LargeCellScan scanLargeCells(List<byte[]> keys) {
            roundCellCounts.add(keys.size());
            return snapshot.scanLargeCells(keys);
        }

        @Override
        public byte[] get(Family family, byte[] key) {
            return snapshot.get(family, key);
        }

        @Override
        public StoreIterator openIterator(
                Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
            return snapshot.openIterator(family, start, end, isReversed, isBulkScan);
        }

        @Override
        public void close() {
            snapshot.close();
        }
    }
}
