package io.rangeview.view.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteReader;
import io.rangeview.metrics.Counters;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.apply.TestRange;
import io.rangeview.table.row.RowStorage;
import io.rangeview.table.state.RangeState;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.SegmentState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyReaderTest {
    private static final int CHUNK_BYTES = 10_000;
    private static final FeedPosition START_POSITION = FeedPosition.createUnbuilt(SegmentState.COPYING, 0);

    @ParameterizedTest(name = "{0} destinations, of which {1} take every row")
    @CsvSource({"2, 0, 1", "20, 0, 2", "100, 0, 8", "100, 1, 2"})
    void readsALargerChunkForMoreDestinationsUnlessOneTakesMostRows(
            int destinationCount, int receivingCount, long expectedFactor) {
        TestRange range = new TestRange();
        for (int stop = 0; stop < 400; stop++) {
            range.write(WriteTimestamp.NONE, TestRange.update(stop, TestRange.NOTE, "x".repeat(300)));
            range.write(WriteTimestamp.NONE, TestRange.update(stop, TestRange.DEPOT, "north"));
        }
        var tableKeys = TestRange.KEYSPACE.getRowKeys(TestRange.TABLE.id());
        var schema = RangeState.load(range.baseStore, TestRange.KEYSPACE).getSchema();
        List<CopyReader.Destination> destinations = new ArrayList<>();
        for (int index = 0; index < destinationCount; index++) {
            BitSet viewRanges = new BitSet();
            viewRanges.set(0, index < receivingCount);
            destinations.add(
                    new CopyReader.Destination(TestRange.VIEW_ID, viewRanges, START_POSITION, tableKeys.start()));
        }
        var reader = new CopyReader(TestRange.KEYSPACE, tableKeys, destinations, new Counters(), CHUNK_BYTES);

        assertThat(reader.readChunk(range.baseStore, schema).orElseThrow().nextKey())
                .isNotNull();

        assertThat(reader.getByteCount() / CHUNK_BYTES).isEqualTo(expectedFactor);
    }

    @ParameterizedTest(name = "{0} writes after the first chunk, whose source lacks a row: {1}")
    @CsvSource({"10, false", "10, true", "70000, false", "70000, true"})
    void finishedCopyHasTheTableDigestUnlessASourceLackedARow(int writeCount, boolean isRowMissing) {
        TestRange range = new TestRange();
        writeNotes(range, 5);
        var tableKeys = TestRange.KEYSPACE.getRowKeys(TestRange.TABLE.id());
        WriteSet damage = new WriteSet();
        WriteSet repair = new WriteSet();
        try (var rows = RowStorage.scanRows(range.baseStore, tableKeys)) {
            if (rows.next() && isRowMissing) {
                damage.delete(Family.ROWS, rows.getKey());
                repair.put(Family.ROWS, rows.getKey(), rows.getValue());
            }
        }
        range.baseStore.write(damage);
        CopyReader.Result result = copyRow(range, START_POSITION);
        range.baseStore.write(repair);
        writeNotes(range, writeCount);

        while (result.position().state() == SegmentState.COPYING) {
            writeNotes(range, 5);
            long previousIndex = result.position().highWaterMark();
            result = copyRow(
                    range,
                    FeedPosition.readFrom(new ByteReader(result.position().toBytes())));
            assertThat(result.position().highWaterMark() - previousIndex)
                    .isLessThanOrEqualTo(CopyReader.MAX_ENTRY_COUNT);
        }

        assertThat(result.hasWrongDigest()).isEqualTo(isRowMissing);
    }

    private static void writeNotes(TestRange range, int writeCount) {
        for (int index = 0; index < writeCount; index++) {
            range.write(
                    WriteTimestamp.NONE,
                    TestRange.update(index % 5, TestRange.NOTE, "note " + range.getAppliedIndex()));
        }
    }

    private static CopyReader.Result copyRow(TestRange range, FeedPosition position) {
        var tableKeys = TestRange.KEYSPACE.getRowKeys(TestRange.TABLE.id());
        byte[] startKey = Objects.requireNonNullElse(position.checkpointKey(), tableKeys.start());
        var destination = new CopyReader.Destination(TestRange.VIEW_ID, new BitSet(), position, startKey);
        return new CopyReader(TestRange.KEYSPACE, tableKeys, List.of(destination), new Counters(), 1)
                .readChunk(
                        range.baseStore,
                        RangeState.load(range.baseStore, TestRange.KEYSPACE).getSchema())
                .orElseThrow()
                .results()
                .getFirst();
    }
}
