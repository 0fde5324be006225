package io.rangeview.table.apply;

import static io.rangeview.table.apply.ExtendedRange.WAYPOINTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.ElementUpdate;
import io.rangeview.schema.Values;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.WriteOutcome;
import io.rangeview.table.snapshot.RangeScan;
import io.rangeview.table.snapshot.SliceCheck;
import io.rangeview.table.state.RangeState;
import io.rangeview.table.state.SliceDigests;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which unconfirmed entries let a sole survivor omit slices. The confirmed entries have written one list. */
final class SliceCheckTest {
    private final ExtendedRange range = new ExtendedRange();
    private long confirmedIndex;
    private long confirmedChain;

    @BeforeEach
    void writeList() {
        RangeState state = range.range.state;
        Map<Integer, Integer> sliceCounts = Map.of(TestRange.TABLE_ID, 16);
        state.startSliceFill(new SliceDigests(TestRange.KEYSPACE, sliceCounts));
        state.finishSliceFill(new SliceDigests(TestRange.KEYSPACE, sliceCounts));
        range.write(ExtendedRange.assign(1, WAYPOINTS, ExtendedRange.encodeTexts("a")));
        confirmedIndex = state.getPosition().index();
        confirmedChain = state.getChain();
    }

    @Test
    void successfulWriteNeedsOnlyItsSlice() {
        assertThat(setFirstElement().failure()).isNull();

        assertThat(canOmitSlices()).isTrue();
    }

    /** The intact replicas have applied the write. */
    @Test
    void writeThatFailsOnAMissingRowNeedsAllSlices() {
        WriteSet writes = new WriteSet();
        writes.delete(Family.ROWS, TestRange.getRowKey(1));
        range.range.baseStore.write(writes);

        assertThat(setFirstElement().failure()).hasMessageContaining("list index 0 is out of bounds");

        assertThat(canOmitSlices()).isFalse();
    }

    private WriteOutcome setFirstElement() {
        return range.write(ExtendedRange.updateElements(
                1, WAYPOINTS, ElementUpdate.Kind.SET, Values.encodeInt(0), Values.encodeText("b")));
    }

    private boolean canOmitSlices() {
        try (RangeScan scan =
                RangeScan.open(range.range.baseStore, TestRange.KEYSPACE).orElseThrow()) {
            return SliceCheck.takeTables(scan, confirmedIndex, confirmedChain).isPresent();
        }
    }
}
