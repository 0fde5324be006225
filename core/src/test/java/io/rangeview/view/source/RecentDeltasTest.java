package io.rangeview.view.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.memory.MemoryAccount;
import io.rangeview.simulation.SimulatedClock;
import io.rangeview.simulation.Simulator;
import io.rangeview.table.apply.TestDeltas;
import io.rangeview.table.apply.ViewDelta;
import io.rangeview.table.row.RowMutation;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.StreamTiming;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RecentDeltasTest {
    private static final int MAX_BYTES = 1 << 20;

    private final Simulator simulator = new Simulator(1);
    private final RecentDeltas deltas =
            new RecentDeltas(new SimulatedClock(simulator), new MemoryAccount(MAX_BYTES), new MemoryAccount(MAX_BYTES));
    private final RecentDeltas.RangeDeltas range = deltas.openRange(0);
    private final RecentDeltas.RangeDeltas otherRange = deltas.openRange(0);

    @Test
    void listsEveryBatchAfterACursorThatItReaches() {
        List<DeltaBatch> batches = new ArrayList<>();
        for (int index = 1; index <= 2000; index++) {
            batches.add(addBatch(range, index, index, index % 100 == 0 ? 20_000 : 300));
            addBatch(otherRange, index, index, 300);
            releaseBatches(range, index - 2);
            releaseBatches(otherRange, index);
        }
        int firstCursor = (int) LongStream.range(0, 2000)
                .filter(range::reachesBackTo)
                .findFirst()
                .orElseThrow();

        assertThat(firstCursor).isBetween(700, 1300);
        for (int cursor : List.of(firstCursor, 1900, 1999, 2000)) {
            assertThat(range.listBatchesAfter(cursor))
                    .map(DeltaBatch::toBytes)
                    .containsExactlyElementsOf(batches.stream()
                            .skip(cursor)
                            .map(DeltaBatch::toBytes)
                            .toList());
        }
    }

    @Test
    void releasesABatchAgainUntilItsEndIsVerified() {
        DeltaBatch batch = addBatch(range, 3, 5, 10);

        assertThat(releaseBatches(range, 2)).isEmpty();
        assertThat(releaseBatches(range, 3)).containsExactly(batch);
        assertThat(releaseBatches(range, 5)).containsExactly(batch);
        assertThat(releaseBatches(range, 6)).isEmpty();
    }

    @Test
    void dropsReleasedBatchesBeforeOlderUnreleasedOnes() {
        addBatch(range, 1, 1, MAX_BYTES / 3);
        simulator.runFor(Duration.ofMillis(1));
        addBatch(otherRange, 1, 1, MAX_BYTES / 3);
        releaseBatches(otherRange, 1);

        addBatch(otherRange, 2, 2, MAX_BYTES / 3);
        assertThat(range.reachesBackTo(0)).isTrue();
        assertThat(otherRange.reachesBackTo(0)).isFalse();

        addBatch(otherRange, 3, 3, MAX_BYTES / 3);
        assertThat(range.reachesBackTo(0)).isFalse();
        assertThat(otherRange.reachesBackTo(1)).isTrue();
    }

    @Test
    void freesTheBytesOfAClosedRange() {
        addBatch(range, 1, 1, MAX_BYTES / 3);
        addBatch(otherRange, 1, 1, MAX_BYTES / 3);
        otherRange.close();
        addBatch(range, 2, 2, MAX_BYTES / 3);

        assertThat(range.reachesBackTo(0)).isTrue();
    }

    @Test
    void dropsReleasedBatchesAfterTheRetentionTime() {
        addBatch(range, 1, 1, 10);
        releaseBatches(range, 1);
        deltas.removeExpiredBatches();
        assertThat(range.listBatchesAfter(0)).hasSize(1);

        simulator.runFor(Duration.ofNanos(StreamTiming.DELTA_RETENTION_NANOS).plusSeconds(1));
        deltas.removeExpiredBatches();
        assertThat(range.reachesBackTo(0)).isFalse();
        assertThat(range.listBatchesAfter(0)).isEmpty();
    }

    private DeltaBatch addBatch(RecentDeltas.RangeDeltas target, long firstIndex, long lastIndex, int recordBytes) {
        List<ViewDelta> viewDeltas = new ArrayList<>();
        for (long index = firstIndex; index <= lastIndex; index++) {
            byte[] record = new byte[recordBytes];
            simulator.getRandom().nextBytes(record);
            viewDeltas.add(new ViewDelta(index, 2, 7, new RowMutation(new byte[0], record, List.of(), List.of())));
        }
        DeltaBatch batch = new DeltaBatch(
                FeedPosition.createExact(lastIndex, simulator.drawId()),
                lastIndex,
                TestDeltas.encodeDeltas(viewDeltas));
        target.addBatch(batch, (long) recordBytes * viewDeltas.size());
        return batch;
    }

    private static List<DeltaBatch> releaseBatches(RecentDeltas.RangeDeltas target, long index) {
        List<DeltaBatch> batches = new ArrayList<>();
        target.releaseBatches(index, batches::add);
        return batches;
    }
}
