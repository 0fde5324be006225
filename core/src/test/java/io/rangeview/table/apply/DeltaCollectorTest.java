package io.rangeview.table.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ScratchBuffer;
import io.rangeview.table.edit.ApplyBudget;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DeltaCollectorTest {
    private static final int LARGE_BYTES = FeedRow.MAX_PLAIN_BYTES + 1;

    private final ApplyBudget budget = new ApplyBudget(_ -> {});
    private final ScratchBuffer buffer = new ScratchBuffer(1024);
    private DeltaCollector collector = new DeltaCollector(budget, buffer);
    private final byte[] scratch = new byte[LARGE_BYTES];

    @Test
    void rollbackRemovesOnlyTheUncommittedPlainAndLargeRows() {
        addRow(1, 10);
        addRow(2, LARGE_BYTES);
        collector.commitDeltas();
        addRow(3, LARGE_BYTES);
        addRow(4, 10);
        collector.rollBackDeltas();
        addRow(5, LARGE_BYTES);

        assertRows(collector.getDeltas(), List.of(1, 2, 5));
        assertThat(collector.getByteCount()).isEqualTo(3 + 10 + 2 * LARGE_BYTES);
    }

    @Test
    void deltasOutliveTheReuseOfBothBuffers() {
        addRow(1, 10);
        addRow(2, LARGE_BYTES);
        collector.commitDeltas();
        ViewDeltas firstDeltas = collector.getDeltas();
        collector = new DeltaCollector(budget, buffer);
        addRow(3, 10);
        addRow(4, LARGE_BYTES);

        assertRows(firstDeltas, List.of(1, 2));
        assertRows(collector.getDeltas(), List.of(3, 4));
    }

    /** Each byte of the key and of the record is {@code index}. */
    private void addRow(int index, int recordBytes) {
        Arrays.fill(scratch, (byte) index);
        collector.addRow(
                index,
                2,
                7,
                new ByteSlice().setBytes(scratch, 0, 1),
                new ByteSlice().setBytes(scratch, 0, recordBytes),
                9);
    }

    private static void assertRows(ViewDeltas deltas, List<Integer> expectedIndexes) {
        assertThat(deltas.decodeDeltas()).map(delta -> (int) delta.index()).isEqualTo(expectedIndexes);
        assertThat(deltas.decodeDeltas()).allSatisfy(delta -> {
            assertThat(delta.mutation().key()).containsExactly((byte) delta.index());
            assertThat(delta.mutation().record()).containsOnly((byte) delta.index());
        });
    }
}
