package io.rangeview.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.RangeLayout;
import io.rangeview.simulation.SimulatedStore;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.LargeCellKeys;
import io.rangeview.table.row.LargeCells;
import io.rangeview.table.row.Stamp;
import io.rangeview.table.row.ViewRow;
import io.rangeview.view.gate.GateState;
import io.rangeview.view.gate.GateStatus;
import io.rangeview.view.gate.ViewGate;
import io.rangeview.view.segment.FeedGenerations;
import io.rangeview.view.segment.GenerationTag;
import io.rangeview.view.subscriber.ViewRangeId;
import io.rangeview.view.subscriber.ViewStorage;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class HiddenRowCollectorTest {
    private static final RangeLayout LAYOUT = new RangeLayout(1);
    private static final ViewRangeId ID = new ViewRangeId(2, 0);
    private static final long GENERATION = 7;
    private static final int COLUMN_ID = 3;

    private final SimulatedStore store = new SimulatedStore(new SplittableRandom(1));
    private final ViewGate gate = new ViewGate(1);
    private final HiddenRowCollector collector = new HiddenRowCollector(new ViewStorage(store, LAYOUT, 1), gate);
    private final byte[] rowKey =
            new ByteWriter().writeInt(ID.viewId()).writeLong(5).toByteArray();
    private final byte[] cellKey = LargeCells.encodeKey(rowKey, COLUMN_ID);
    private final List<HiddenRowCollector.Candidate> candidates = List.of(
            new HiddenRowCollector.Candidate(Family.ROWS, rowKey),
            new HiddenRowCollector.Candidate(Family.LARGE_CELLS, cellKey));

    @BeforeEach
    void hideRow() {
        BitSet viewRanges = BitSet.valueOf(new long[] {1});
        gate.publishGenerations(LAYOUT, ID.viewId(), 0, FeedGenerations.NONE.withGeneration(viewRanges, GENERATION));
        gate.publishState(ID.viewId(), 0, new GateState(viewRanges, GateStatus.NO_SEGMENTS, Map.of()));
        writeRow(0, Cell.Kind.LARGE);
        WriteSet writes = new WriteSet();
        writes.put(Family.LARGE_CELLS, cellKey, new byte[2_000]);
        store.write(writes);
    }

    @Test
    void deletesHiddenRowAndItsLargeCell() {
        collector.deleteGarbage(ID, candidates);

        assertThat(listStoredFamilies()).isEmpty();
    }

    @Test
    void keepsRowThatReplacedHiddenOneAfterTheScan() {
        writeRow(GENERATION, Cell.Kind.LARGE);

        collector.deleteGarbage(ID, candidates);

        assertThat(listStoredFamilies()).containsExactly(Family.ROWS, Family.LARGE_CELLS);
    }

    @Test
    void deletesLargeCellThatTheReplacingRowDoesNotReferTo() {
        writeRow(GENERATION, Cell.Kind.INLINE);

        collector.deleteGarbage(ID, candidates);

        assertThat(listStoredFamilies()).containsExactly(Family.ROWS);
    }

    @Test
    void deletesNothingWhileTheGateIsClosed() {
        gate.publishState(ID.viewId(), 0, GateState.EMPTY);

        collector.deleteGarbage(ID, candidates);

        assertThat(listStoredFamilies()).containsExactly(Family.ROWS, Family.LARGE_CELLS);
    }

    @Test
    void scanAndCollectionKeepOnlyTheHashedKeysThatAVisibleRowRefersTo() {
        int columnId = 100;
        List<byte[]> rowKeys =
                List.of(Arrays.copyOf(rowKey, 60_000), Arrays.copyOf(rowKey, 60_001), Arrays.copyOf(rowKey, 60_002));
        List<byte[]> cellKeys =
                rowKeys.stream().map(key -> LargeCells.encodeKey(key, columnId)).toList();
        assertThat(cellKeys).allMatch(LargeCellKeys::isHashedKey);
        WriteSet writes = new WriteSet();
        cellKeys.forEach(key -> writes.put(Family.LARGE_CELLS, key, new byte[2_000]));
        store.write(writes);
        writeRow(rowKeys.get(0), columnId, GENERATION, Cell.Kind.LARGE);
        writeRow(rowKeys.get(1), columnId, 0, Cell.Kind.LARGE);

        collector.deleteGarbage(ID, scanGarbage());

        assertThat(cellKeys)
                .map(key -> store.get(Family.LARGE_CELLS, key) != null)
                .as("cells of a visible, a hidden and a missing row")
                .containsExactly(true, false, false);
    }

    @Test
    void keepsHashedKeyOfARowThatWasWrittenAfterTheScan() {
        byte[] longKey = Arrays.copyOf(rowKey, 60_000);
        byte[] hashedKey = LargeCells.encodeKey(longKey, 100);
        WriteSet writes = new WriteSet();
        writes.put(Family.LARGE_CELLS, hashedKey, new byte[2_000]);
        store.write(writes);
        List<HiddenRowCollector.Candidate> garbage = scanGarbage();
        assertThat(garbage).extracting(HiddenRowCollector.Candidate::key).contains(hashedKey);
        writeRow(longKey, 100, GENERATION, Cell.Kind.LARGE);

        collector.deleteGarbage(ID, garbage);

        assertThat(store.get(Family.LARGE_CELLS, hashedKey)).isNotNull();
    }

    private List<HiddenRowCollector.Candidate> scanGarbage() {
        try (var scan = new ViewRangeScan(
                store, LAYOUT, ID, gate.getGenerations(ID.viewId()), BitSet.valueOf(new long[] {1}))) {
            assertThat(scan.scanChunk(Integer.MAX_VALUE)).isFalse();
            return scan.getGarbage();
        }
    }

    private void writeRow(long generation, Cell.Kind kind) {
        writeRow(rowKey, COLUMN_ID, generation, kind);
    }

    private void writeRow(byte[] key, int columnId, long generation, Cell.Kind kind) {
        ViewRow row = ViewRow.create(key, List.of(new Cell(columnId, kind, new byte[12], Stamp.NONE)), null, -1);
        WriteSet writes = new WriteSet();
        writes.put(Family.ROWS, key, GenerationTag.addTag(row.record(), generation));
        store.write(writes);
    }

    private List<Family> listStoredFamilies() {
        return candidates.stream()
                .filter(candidate -> store.get(candidate.family(), candidate.key()) != null)
                .map(HiddenRowCollector.Candidate::family)
                .toList();
    }
}
