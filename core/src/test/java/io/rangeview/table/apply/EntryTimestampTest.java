package io.rangeview.table.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.WriteTimestamp;
import io.rangeview.table.command.Command;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.state.RangeState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class EntryTimestampTest {
    private static final long NOW_MICROS = TestRange.NOW_MICROS;

    @Test
    void risesWithEachCommandWhileTheLeadersTimeFalls() {
        TestRange range = new TestRange();
        List<Long> timestamps = new ArrayList<>();

        for (long offsetMicros : new long[] {100, 100, -5000, 103, 900}) {
            timestamps.add(range.applyBatch(Command.encodeExpireRows(NOW_MICROS + offsetMicros))
                            .record()
                            .lastTimestampMicros()
                    - NOW_MICROS);
        }

        assertThat(timestamps).containsExactly(100L, 101L, 102L, 103L, 900L);
    }

    @Test
    void survivesARestartFromTheChangeLogAndFromACheckpoint() {
        TestRange range = new TestRange();
        range.apply(
                range.encodeWrite(WriteTimestamp.NONE, TestRange.deleteRow(1)),
                range.encodeWrite(WriteTimestamp.NONE, TestRange.deleteRow(2)));

        RangeState replayed = RangeState.load(range.baseStore, TestRange.KEYSPACE);
        RangeState decoded =
                RangeState.decode(TestRange.KEYSPACE, replayed.encodeCheckpoint(), replayed.encodeSchema());

        assertThat(replayed.getCheckpointIndex()).isLessThan(range.getAppliedIndex());
        assertThat(List.of(range.state, replayed, decoded))
                .map(RangeState::getEntryTimestampMicros)
                .containsOnly(NOW_MICROS + 2);
    }

    @Test
    void isAbsentBeforeFormat8() {
        assertThat(new TestRange(EntryFormat.FORMAT_7).state.getEntryTimestampMicros())
                .isZero();
    }
}
