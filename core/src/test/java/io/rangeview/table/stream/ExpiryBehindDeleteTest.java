package io.rangeview.table.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Values;
import io.rangeview.table.apply.TestRange;
import io.rangeview.table.command.Command;
import io.rangeview.testing.ExpectedFailure;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A row expires after a large delete has covered it, and before the steps of that delete reach it. */
final class ExpiryBehindDeleteTest {
    private static final int ROW_COUNT = 600;
    private static final long EXPIRY_MICROS = TestRange.NOW_MICROS + 10_000_000;

    private final TestRange range = new TestRange();
    private final TestStream stream = new TestStream(range);

    @Test
    @ExpectedFailure(message = "[deletes in the stream]")
    void rowAppearsAsDeleted() {
        stream.setTable(ChangeStreams.setEnabled(TestRange.TABLE, true));
        range.write(
                WriteTimestamp.ofExplicit(1),
                IntStream.range(0, ROW_COUNT - 1)
                        .mapToObj(stop -> TestRange.update(stop, TestRange.NOTE, "x"))
                        .toArray(RowOperation[]::new));
        var assignment = new RowOperation.Assignment(TestRange.NOTE, Values.encodeText("x"));
        range.write(
                WriteTimestamp.ofExplicit(1),
                new RowOperation.Upsert(
                        List.of(Values.encodeInt(ROW_COUNT - 1)), false, List.of(assignment), List.of(), 10));
        range.apply(range.encodeWrite(
                WriteTimestamp.ofExplicit(2),
                new RowOperation.DeleteRange(new KeyRange(TestRange.getRowKey(0), TestRange.getRowKey(ROW_COUNT)))));

        range.apply(Command.encodeExpireRows(EXPIRY_MICROS));
        range.apply(Command.encodeContinueDelete(EXPIRY_MICROS));

        List<String> changes = stream.describeChanges();
        assertThat(changes.size()).isEqualTo(2 * ROW_COUNT);
        assertThat(changes.stream()
                        .filter(change -> change.startsWith("DELETE"))
                        .count())
                .as("deletes in the stream")
                .isEqualTo(ROW_COUNT);
    }
}
