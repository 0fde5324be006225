package io.rangeview.view.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.metrics.Counters;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.table.apply.RangeState;
import io.rangeview.table.apply.TestRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyReaderTest {
    private static final int CHUNK_BYTES = 10_000;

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
                    new CopyReader.Destination(TestRange.VIEW_ID, viewRanges, tableKeys.start(), new ArrayList<>()));
        }
        var reader = new CopyReader(TestRange.KEYSPACE, tableKeys, destinations, new Counters(), CHUNK_BYTES);

        assertThat(reader.readChunk(range.baseStore, schema).orElseThrow().nextKey())
                .isNotNull();

        assertThat(reader.getByteCount() / CHUNK_BYTES).isEqualTo(expectedFactor);
    }
}
