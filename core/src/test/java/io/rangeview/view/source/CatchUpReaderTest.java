package io.rangeview.view.source;

import static io.rangeview.table.apply.TestRange.dumpFamily;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.WriteTimestamp;
import io.rangeview.simulation.SimulatedStore;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.apply.TestRange;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.row.ViewFunction;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CatchUpReaderTest {
    private final TestRange range = new TestRange();
    private final Random random = new Random(3);

    @Test
    void bringsViewFromAnyEarlierIndexToTheResultOfLiveFrames() {
        for (int round = 0; round < 100; round++) {
            range.viewStore.flush();
            SimulatedStore laggingStore = range.viewStore.copy();
            long cursor = range.getAppliedIndex();
            applyRandomWrites(1 + random.nextInt(40));
            CatchUpReader.Chunk chunk = readChunk(cursor).orElseThrow();
            WriteSet writes = new WriteSet();
            chunk.mutations().forEach(mutation -> mutation.addTo(writes));
            laggingStore.write(writes);
            assertThat(chunk.position().cursor()).isEqualTo(range.getAppliedIndex());
            assertThat(dumpFamily(laggingStore, Family.ROWS)).isEqualTo(dumpFamily(range.viewStore, Family.ROWS));
            assertThat(dumpFamily(laggingStore, Family.LARGE_CELLS))
                    .isEqualTo(dumpFamily(range.viewStore, Family.LARGE_CELLS));
        }
    }

    @Test
    void deletesLargeCellThatRowLostInAnEarlierChunkThanItsMove() {
        range.write(WriteTimestamp.NONE, TestRange.update(1, TestRange.DEPOT, "north"));
        range.write(WriteTimestamp.NONE, TestRange.update(1, TestRange.NOTE, "x".repeat(2000)));
        SimulatedStore laggingStore = range.viewStore.copy();
        long cursor = range.getAppliedIndex();
        range.write(WriteTimestamp.NONE, TestRange.update(1, TestRange.NOTE, "x"));
        range.write(WriteTimestamp.NONE, TestRange.update(1, TestRange.DEPOT, "south"));

        WriteSet writes = new WriteSet();
        for (long index = cursor; index < range.getAppliedIndex(); index++) {
            readChunk(index, 1).orElseThrow().mutations().forEach(mutation -> mutation.addTo(writes));
        }
        laggingStore.write(writes);

        assertThat(dumpFamily(laggingStore, Family.LARGE_CELLS)).isEmpty();
    }

    @Test
    void limitsTheBytesOfAChunkOfLargeRows() {
        long cursor = range.getAppliedIndex();
        for (int stop = 0; stop < 20; stop++) {
            range.write(
                    WriteTimestamp.NONE,
                    TestRange.update(stop, TestRange.DEPOT, "north"),
                    TestRange.update(stop, TestRange.NOTE, "x".repeat(1 << 20)));
        }

        CatchUpReader.Chunk chunk = readChunk(cursor).orElseThrow();

        assertThat(chunk.mutations()).hasSizeBetween(1, 5);
        assertThat(chunk.position().cursor())
                .isEqualTo(cursor + chunk.mutations().size());
    }

    @Test
    void returnsNothingWhenChangeLogIsTrimmedPastTheCursor() {
        applyRandomWrites(10);
        range.baseStore.write(new ChangeLog(range.baseStore, TestRange.KEYSPACE).planTrim(6, Long.MAX_VALUE, 0));
        assertThat(readChunk(4)).isEmpty();
        assertThat(readChunk(5)).isPresent();
    }

    private void applyRandomWrites(int writeCount) {
        for (int count = 0; count < writeCount; count++) {
            range.apply(range.encodeRandomWrite(random));
        }
    }

    private Optional<CatchUpReader.Chunk> readChunk(long cursor) {
        return readChunk(cursor, CatchUpReader.MAX_CHANGED_ROWS);
    }

    private Optional<CatchUpReader.Chunk> readChunk(long cursor, int maxChangedRows) {
        BitSet allRanges = BitSet.valueOf(new long[] {1});
        return new CatchUpReader(
                        TestRange.KEYSPACE,
                        new ViewFunction(TestRange.TABLE, TestRange.VIEW),
                        allRanges,
                        List.of(TestRange.NOTE),
                        cursor,
                        maxChangedRows)
                .readChunk(range.baseStore);
    }
}
