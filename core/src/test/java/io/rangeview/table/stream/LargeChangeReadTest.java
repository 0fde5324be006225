package io.rangeview.table.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.rangeview.codec.ByteWriter;
import io.rangeview.request.ReadResult;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.request.stream.ChangeRequest;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.table.apply.TestRange;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class LargeChangeReadTest {
    private static final int NOTE_BYTES = 3 << 20;

    private final TestRange range = new TestRange();
    private final TestStream stream = new TestStream(range);
    private final LongSummaryStatistics reservations = new LongSummaryStatistics();

    @BeforeEach
    void writeLargeNote() {
        stream.setTable(ChangeStreams.setEnabled(TestRange.TABLE, true));
        range.write(WriteTimestamp.NONE, TestRange.update(1, TestRange.NOTE, "x".repeat(NOTE_BYTES)));
    }

    @Test
    void readOfASmallColumnReservesMemoryForItsRecord() {
        assertThat(readPage(TestRange.STATUS).rows().length).isLessThan(1000);
        assertThat(reservations.getMax()).isGreaterThan(NOTE_BYTES);
    }

    @Test
    void largeValueIsCopiedOnceIntoItsResultAndOnceIntoAMessage() {
        assertThat(readPage(TestRange.NOTE).rows().length).isGreaterThan(NOTE_BYTES);

        assertThat(measureAllocation(TestRange.NOTE) - measureAllocation(TestRange.STATUS))
                .isLessThan(NOTE_BYTES * 5L / 2);
    }

    private long measureAllocation(int columnId) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        readPage(columnId).writeTo(new ByteWriter());
        return threads.getCurrentThreadAllocatedBytes() - startBytes;
    }

    private ReadResult readPage(int columnId) {
        var cursor = ResultChange.createEarliestCursor(
                stream.getSchema(), stream.getTable(), TestRange.KEYSPACE.layout(), 0);
        var request =
                new ChangeRequest(TestRange.TABLE_ID, stream.getSchema().version(), cursor, List.of(columnId), 10);
        return new ChangePageReader(range.baseStore, TestRange.KEYSPACE, 0, stream.getTable(), request)
                .readPage(range.getAppliedIndex(), reservations)
                .orElseThrow();
    }
}
