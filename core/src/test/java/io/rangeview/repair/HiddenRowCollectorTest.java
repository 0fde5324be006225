package io.rangeview.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.RangeLayout;
import io.rangeview.simulation.SimulatedStore;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.row.Cell;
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

    private void writeRow(long generation, Cell.Kind kind) {
        ViewRow row = ViewRow.create(rowKey, List.of(new Cell(COLUMN_ID, kind, new byte[12], Stamp.NONE)), null, -1);
        WriteSet writes = new WriteSet();
        writes.put(Family.ROWS, rowKey, GenerationTag.addTag(row.record(), generation));
        store.write(writes);
    }

    private List<Family> listStoredFamilies() {
        return candidates.stream()
                .filter(candidate -> store.get(candidate.family(), candidate.key()) != null)
                .map(HiddenRowCollector.Candidate::family)
                .toList();
    }
}
