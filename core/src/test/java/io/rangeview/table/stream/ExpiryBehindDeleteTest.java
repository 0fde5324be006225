package io.rangeview.table.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.EncodedWrite;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Values;
import io.rangeview.table.apply.TestRange;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.command.Command;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A row expires after a large delete has covered it, and before the steps of that delete reach it. */
final class ExpiryBehindDeleteTest {
    private static final int ROW_COUNT = 600;
    private static final long EXPIRY_MICROS = TestRange.NOW_MICROS + 12_000_000;

    private final TestRange range = new TestRange();
    private final TestStream stream = new TestStream(range);

    @ParameterizedTest
    @CsvSource({"true, 0, 600", "false, 0, 600", "true, 11, 599", "false, 11, 599"})
    void rowAppearsAsDeletedUnlessItHadExpiredBeforeTheDelete(
            boolean isExpiryStepFirst, int deleteDelaySeconds, int expectedCount) {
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
        var delete = new PartitionWrite(
                TestRange.TABLE.id(),
                100,
                TestRange.ROUTE,
                List.of(new RowOperation.DeleteRange(
                        new KeyRange(TestRange.getRowKey(0), TestRange.getRowKey(ROW_COUNT)))),
                WriteTimestamp.ofExplicit(2),
                true);
        range.apply(Command.encodeWrite(
                TestRange.NOW_MICROS + deleteDelaySeconds * 1_000_000L,
                new WriteId(2, 0, 0),
                EncodedWrite.create(WriteKind.PLAIN, delete)));

        if (isExpiryStepFirst) {
            range.apply(Command.encodeExpireRows(EXPIRY_MICROS));
        }
        range.apply(Command.encodeContinueDelete(EXPIRY_MICROS));

        List<String> changes = stream.describeChanges();
        assertThat(changes.size()).isEqualTo(2 * ROW_COUNT);
        assertThat(changes.stream()
                        .filter(change -> change.startsWith("DELETE"))
                        .count())
                .as("deletes in the stream")
                .isEqualTo(expectedCount);
    }
}
