package io.rangeview.table.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.WriteTimestamp;
import io.rangeview.request.stream.ChangeRequest;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.table.apply.TestRange;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;

final class LargeChangeReadTest {
    private static final int NOTE_BYTES = 3 << 20;

    @Test
    void readOfASmallColumnReservesMemoryForItsRecord() {
        TestRange range = new TestRange();
        TestStream stream = new TestStream(range);
        stream.setTable(ChangeStreams.setEnabled(TestRange.TABLE, true));
        range.write(WriteTimestamp.NONE, TestRange.update(1, TestRange.NOTE, "x".repeat(NOTE_BYTES)));
        var cursor = ResultChange.createEarliestCursor(
                stream.getSchema(), stream.getTable(), TestRange.KEYSPACE.layout(), 0);
        var request = new ChangeRequest(
                TestRange.TABLE_ID, stream.getSchema().version(), cursor, List.of(TestRange.STATUS), 10);
        LongSummaryStatistics reservations = new LongSummaryStatistics();

        var page = new ChangePageReader(range.baseStore, TestRange.KEYSPACE, 0, stream.getTable(), request)
                .readPage(range.getAppliedIndex(), reservations);

        assertThat(page.orElseThrow().rows().length).isLessThan(1000);
        assertThat(reservations.getMax()).isGreaterThan(NOTE_BYTES);
    }
}
