package io.rangeview.table.apply;

import static io.rangeview.request.ElementUpdate.Kind.ADD;
import static io.rangeview.request.ElementUpdate.Kind.SET;
import static io.rangeview.table.apply.ExtendedRange.STOP;
import static io.rangeview.table.apply.ExtendedRange.WAYPOINTS;
import static io.rangeview.table.apply.ExtendedRange.assignText;
import static io.rangeview.table.apply.ExtendedRange.createWrite;
import static io.rangeview.table.apply.ExtendedRange.encodeTexts;
import static io.rangeview.table.apply.ExtendedRange.insert;
import static io.rangeview.table.apply.ExtendedRange.updateElements;
import static io.rangeview.table.apply.ExtendedRange.withTtl;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.EncodedWrite;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Values;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.changelog.WriteOutcome;
import io.rangeview.table.command.Command;
import io.rangeview.table.edit.PartitionEditor;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.migration.batchrecord.BatchLog;
import io.rangeview.table.migration.batchstate.LoggedBatch;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BatchLogTest {
    private static final PartitionWrite APPEND =
            createWrite(WriteTimestamp.NONE, updateElements(1, WAYPOINTS, ADD, null, encodeTexts("a")));

    private final ExtendedRange range = new ExtendedRange();

    @Test
    void logsABatchOnceAndAnswersItWhenItIsFinished() {
        byte[] batch = new LoggedBatch(List.of(APPEND, APPEND)).toBytes();
        byte[] command = Command.encodeWrite(
                range.getNowMicros(), range.createWriteId(), new EncodedWrite(WriteKind.BATCH_LOG, 1, batch));
        assertThat(range.range.apply(command, command)).isEmpty();
        range.checkDigestsAndView();
        assertThat(BatchLog.decodeParts(
                        range.listRecords(InternalTables.BATCH_LOG_ID).getFirst()))
                .extracting(part -> part.timestamp().micros())
                .containsExactly(range.getNowMicros(), range.getNowMicros());

        assertThat(range.getPendingWork().batches()).hasSize(1);
        byte[] finish = Command.encodeFinishBatch(
                0, range.getPendingWork().batches().getFirst().index());

        assertThat(range.range.apply(finish, finish, command))
                .hasSize(2)
                .allMatch(outcome -> outcome.failure() == null);
        assertThat(range.listRecords(InternalTables.BATCH_LOG_ID)).isEmpty();
        range.checkDigestsAndView();
    }

    @ParameterizedTest
    @CsvSource({"0, 60", "45, 15", "90, 1"})
    void ttlsOfADelayedPartCountFromTheLoggingOfItsBatch(int delaySeconds, String expectedTtl) {
        PartitionWrite part = createWrite(
                WriteTimestamp.NONE,
                withTtl(60, assignText(1, TestRange.DEPOT, "expiring")),
                new RowOperation.Timestamped(5, withTtl(60, assignText(2, TestRange.DEPOT, "expiring"))),
                assignText(3, TestRange.DEPOT, "permanent"));
        byte[] record = BatchLog.encodeRecord(range.getNowMicros(), new LoggedBatch(List.of(part)));

        range.advanceTime(Duration.ofSeconds(delaySeconds));
        range.write(WriteKind.BATCH_PART, BatchLog.decodeParts(record).getFirst());

        assertThat(range.readRows(false, ReadRequest.Selector.Kind.TTL, TestRange.DEPOT))
                .containsExactly(expectedTtl, expectedTtl, "null");
        range.checkDigestsAndView();
    }

    @Test
    void appliesAPartOnceHoweverManySessionsFollowIt() {
        byte[] part = range.encodeWrite(createPartId(5), WriteKind.BATCH_PART, APPEND);
        range.range.apply(part);
        PartitionWrite other = createWrite(WriteTimestamp.NONE, insert(1));
        range.range.apply(IntStream.range(0, 5000)
                .mapToObj(session -> range.encodeWrite(new WriteId(100 + session, 0, 0), WriteKind.PLAIN, other))
                .toArray(byte[][]::new));
        range.range.apply(part);
        range.range.apply(range.encodeWrite(createPartId(9), WriteKind.BATCH_PART, other));

        assertThat(range.range.apply(part).getFirst().failure()).isNull();
        assertThat(range.readRows(WAYPOINTS)).containsExactly("[a]");
    }

    @Test
    void checkRefusesAListIndexThatAVersion1PartSkips() {
        PartitionWrite write = createWrite(
                WriteTimestamp.NONE, insert(1), updateElements(1, WAYPOINTS, SET, Values.encodeInt(0), null));
        assertThat(range.write(WriteKind.BATCH_CHECK, write).failure()).isNotNull();
        assertThat(range.write(WriteKind.BATCH_CHECK, APPEND).failure()).isNull();
        assertThat(range.readRows(STOP)).isEmpty();

        range.range.apply(range.encodeWrite(createPartId(5), WriteKind.VERSION_1_BATCH_PART, write));
        assertThat(range.readRows(STOP)).containsExactly("1");
    }

    @Test
    void partWaitsForAnUnfinishedDeleteOfItsRow() {
        int lastStop = PartitionEditor.MAX_DELETED_ROWS_PER_ENTRY + 1;
        range.write(IntStream.rangeClosed(0, lastStop)
                .mapToObj(ExtendedRange::insert)
                .toArray(RowOperation[]::new));
        range.range.apply(range.range.encodeWrite(WriteTimestamp.NONE, new RowOperation.DeleteRow(List.of())));
        byte[] part = range.encodeWrite(
                createPartId(5), WriteKind.BATCH_PART, createWrite(WriteTimestamp.NONE, insert(lastStop)));
        assertThat(range.range.apply(part).getFirst().failure().getKind()).isEqualTo(RequestException.Kind.OVERLOADED);

        range.range.apply(Command.encodeContinueDelete(range.getNowMicros()), part);

        assertThat(range.readRows(STOP)).containsExactly(String.valueOf(lastStop));
    }

    @Test
    void keepsTheNewerRowOfAWriteFromItsOwnDeleteOrRefusesItInFormat3() {
        int lastStop = PartitionEditor.MAX_DELETED_ROWS_PER_ENTRY + 1;
        range.write(IntStream.rangeClosed(0, lastStop)
                .mapToObj(ExtendedRange::insert)
                .toArray(RowOperation[]::new));

        PartitionWrite write = createWrite(
                WriteTimestamp.NONE,
                new RowOperation.DeleteRow(List.of()),
                new RowOperation.Timestamped(range.getNowMicros() + 1, insert(lastStop)));
        byte[] oldEntry = range.encodeWrite(range.createWriteId(), WriteKind.PLAIN, write);
        oldEntry[0] = (byte) EntryFormat.FORMAT_3.encodeTag(Command.WRITE_TAG);

        assertThat(range.range.apply(oldEntry).getFirst().failure())
                .hasMessageContaining("Give the DELETE a USING TIMESTAMP too");

        range.range.apply(range.encodeWrite(range.createWriteId(), WriteKind.PLAIN, write));
        assertThat(range.range
                        .apply(Command.encodeContinueDelete(range.getNowMicros()))
                        .getFirst()
                        .failure())
                .isNull();
        assertThat(range.readRows(STOP)).containsExactly(String.valueOf(lastStop));
    }

    @Test
    void checkRefusesThatWriteEvenWhileItsRangeIsSmall() {
        PartitionWrite write = createWrite(
                WriteTimestamp.NONE,
                new RowOperation.DeleteRow(List.of()),
                new RowOperation.Timestamped(range.getNowMicros() + 1, insert(1)));

        assertThat(range.write(WriteKind.BATCH_CHECK, write).failure()).hasMessageContaining("a logged batch");
    }

    @Test
    void appliesAPartWhoseRowOutgrewTheLimitAndDelaysOneThatNoMessageCouldCarry() {
        assertThat(appendMebibytes(1, WriteKind.BATCH_PART, 25).failure()).isNull();
        assertThat(appendMebibytes(2, WriteKind.VERSION_1_BATCH_PART, 1)
                        .failure()
                        .getKind())
                .isEqualTo(RequestException.Kind.INVALID);
        assertThat(appendMebibytes(3, WriteKind.BATCH_PART, 24).failure().getKind())
                .isEqualTo(RequestException.Kind.OVERLOADED);

        range.write(ExtendedRange.assign(1, WAYPOINTS, null));

        assertThat(appendMebibytes(3, WriteKind.BATCH_PART, 24).failure()).isNull();
        assertThat(range.readRows(STOP)).containsExactly("1");
    }

    private WriteOutcome appendMebibytes(long batchIndex, WriteKind kind, int mebibyteCount) {
        byte[] elements = encodeTexts("a".repeat(mebibyteCount << 20));
        PartitionWrite part = createWrite(WriteTimestamp.NONE, updateElements(1, WAYPOINTS, ADD, null, elements));
        return range.range
                .apply(range.encodeWrite(createPartId(batchIndex), kind, part))
                .getFirst();
    }

    private static WriteId createPartId(long batchIndex) {
        return new BatchLog.Key(batchIndex, 0, new WriteId(1, 1, 0)).createPartId(3, 0, batchIndex);
    }
}
