package io.rangeview.table.apply;

import static io.rangeview.table.apply.TestRange.DEPOT;
import static io.rangeview.table.apply.TestRange.NOTE;
import static io.rangeview.table.apply.TestRange.NOW_MICROS;
import static io.rangeview.table.apply.TestRange.deleteRow;
import static io.rangeview.table.apply.TestRange.deleteStops;
import static io.rangeview.table.apply.TestRange.dumpFamily;
import static io.rangeview.table.apply.TestRange.update;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.request.EncodedWrite;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.changelog.WriteOutcome;
import io.rangeview.table.command.Command;
import io.rangeview.table.edit.PartitionEditor;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.row.LargeCells;
import io.rangeview.table.state.RangeState;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BatchApplierTest {
    private final TestRange range = new TestRange();

    @Test
    void appliesRetryOnlyOnceAcrossRestart() {
        byte[] firstWrite = range.encodeWrite(WriteTimestamp.NONE, update(1, DEPOT, "first"));
        range.apply(firstWrite);
        range.write(WriteTimestamp.NONE, update(1, DEPOT, "second"));
        range.state = RangeState.load(range.baseStore, TestRange.KEYSPACE);
        assertThat(range.apply(firstWrite))
                .singleElement()
                .extracting(WriteOutcome::failure)
                .isNull();
        assertThat(range.readValue(1, DEPOT)).isEqualTo("second");
    }

    @Test
    void producesEqualRowsAndChainWhateverTheBatchSize() {
        Random random = new Random(1);
        TestRange batchedRange = new TestRange();
        int largeCellCount = 0;
        for (int round = 0; round < 30; round++) {
            List<byte[]> commands = Stream.generate(() -> range.encodeRandomWrite(random))
                    .limit(50)
                    .toList();
            commands.forEach(range::apply);
            batchedRange.apply(commands.toArray(byte[][]::new));
            assertThat(batchedRange.state.getChain()).isEqualTo(range.state.getChain());
            for (Family family : List.of(Family.ROWS, Family.LARGE_CELLS)) {
                assertThat(dumpFamily(batchedRange.baseStore, family)).isEqualTo(dumpFamily(range.baseStore, family));
                assertThat(dumpFamily(batchedRange.viewStore, family)).isEqualTo(dumpFamily(range.viewStore, family));
            }
            largeCellCount += dumpFamily(range.viewStore, Family.LARGE_CELLS).size();
        }
        assertThat(largeCellCount).isPositive();
    }

    @Test
    void loadsTheSameStateFromCheckpointAndChangeLog() {
        Random random = new Random(2);
        for (int count = 0; count < 2500; count++) {
            range.apply(range.encodeRandomWrite(random));
        }
        RangeState loaded = RangeState.load(range.baseStore, TestRange.KEYSPACE);
        assertThat(loaded.getCheckpointIndex()).isBetween(2L, range.getAppliedIndex() - 1);
        assertThat(loaded.encodeCheckpoint()).isEqualTo(range.state.encodeCheckpoint());
    }

    @Test
    void writesACheckpointAfterALargeChangeLogSoThatItCanBeTrimmed() {
        range.write(WriteTimestamp.NONE, update(1, DEPOT, "north"));
        range.state.addChangeLogBytes(8 << 20);

        range.write(WriteTimestamp.NONE, update(1, DEPOT, "south"));

        assertThat(range.state.getCheckpointIndex()).isEqualTo(range.getAppliedIndex());
    }

    @Test
    void deletesLargePartitionInBoundedStepsAndAnswersAfterTheLast() {
        int rowCount = 2 * PartitionEditor.MAX_DELETED_ROWS_PER_ENTRY + 1;
        range.write(
                WriteTimestamp.NONE,
                IntStream.range(0, rowCount)
                        .mapToObj(stop -> update(stop, DEPOT, "north"))
                        .toArray(RowOperation[]::new));
        assertThat(range.apply(range.encodeWrite(WriteTimestamp.NONE, deleteStops(0, rowCount))))
                .isEmpty();
        range.state = RangeState.load(range.baseStore, TestRange.KEYSPACE);
        assertThat(range.apply(Command.encodeContinueDelete(NOW_MICROS))).isEmpty();
        assertThat(dumpFamily(range.viewStore, Family.ROWS)).hasSize(1);
        assertThat(range.apply(Command.encodeContinueDelete(NOW_MICROS))).hasSize(1);
        assertThat(dumpFamily(range.viewStore, Family.ROWS)).isEmpty();
        assertThat(range.state.getPendingWork().getSummary().hasDeletes()).isFalse();
    }

    @Test
    void refusesLaterWriteThatTheRestOfARangeDeleteWouldRemove() {
        int lastStop = startRangeDelete(WriteTimestamp.ofDriver(NOW_MICROS + 1, 1));

        RequestException failure = range.write(WriteTimestamp.ofDriver(NOW_MICROS + 2, 2), update(lastStop, NOTE, "a"));

        assertThat(failure).isNotNull();
        assertThat(failure.getKind()).isEqualTo(RequestException.Kind.OVERLOADED);
        assertThat(range.readValue(lastStop, NOTE)).isNull();
    }

    @Test
    void keepsLaterWritesThatItAcceptsDuringARangeDelete() {
        int lastStop = startRangeDelete(WriteTimestamp.ofDriver(NOW_MICROS + 1, 1));

        assertThat(range.write(WriteTimestamp.ofDriver(NOW_MICROS + 2, 1), update(lastStop, NOTE, "same writer")))
                .isNull();
        assertThat(range.write(WriteTimestamp.ofDriver(NOW_MICROS + 2, 2), update(0, NOTE, "already deleted")))
                .isNull();
        range.apply(Command.encodeContinueDelete(NOW_MICROS));

        assertThat(range.state.getPendingWork().getSummary().hasDeletes()).isFalse();
        assertThat(range.readValue(lastStop, NOTE)).isEqualTo("same writer");
        assertThat(range.readValue(0, NOTE)).isEqualTo("already deleted");
    }

    @Test
    void refusesRangeDeleteThatMakesThePartitionHeaderTooLarge() {
        RowOperation[] deletes = IntStream.range(0, 164)
                .mapToObj(stop -> new KeyRange(
                        Arrays.copyOf(TestRange.getRowKey(stop - 1000), 60_000),
                        Arrays.copyOf(TestRange.getRowKey(stop), 60_000)))
                .map(RowOperation.DeleteRange::new)
                .toArray(RowOperation[]::new);
        assertThat(range.write(WriteTimestamp.NONE, Arrays.copyOf(deletes, 64))).isNull();

        // These overlap, so they share one page.
        assertThat(range.write(WriteTimestamp.NONE, Arrays.copyOfRange(deletes, 64, 164)))
                .hasMessageContaining("bounds of the range deletes");
    }

    @Test
    void refusesWriteWhoseOldViewKeysWouldMakeItsChangeLogRecordTooLarge() {
        int rowCount = 300;
        for (int stop = 0; stop < rowCount; stop++) {
            range.write(WriteTimestamp.NONE, update(stop, DEPOT, "x".repeat(65_000)));
        }
        RowOperation[] deletes =
                IntStream.range(0, rowCount).mapToObj(TestRange::deleteRow).toArray(RowOperation[]::new);

        assertThat(range.write(WriteTimestamp.NONE, deletes)).hasMessageContaining("base and view keys");
    }

    @Test
    void refusesWriteThatRepeatsALongPartitionKeyInManyRowKeys() {
        List<RowOperation> deletes =
                IntStream.range(0, 300).mapToObj(TestRange::deleteRow).toList();
        PartitionWrite write = new PartitionWrite(
                TestRange.TABLE_ID, 1, List.of(new byte[65_000]), deletes, WriteTimestamp.NONE, true);

        List<WriteOutcome> outcomes = range.apply(
                Command.encodeWrite(NOW_MICROS, new WriteId(1, 0, 0), EncodedWrite.create(WriteKind.PLAIN, write)));

        assertThat(outcomes.getFirst().failure()).hasMessageContaining("base and view keys");
    }

    @Test
    void endsEachDeleteStepAtTheSameRowWhateverTheBatchSize() {
        int rowCount = PartitionEditor.MAX_DELETED_ROWS_PER_ENTRY + 10;
        RowOperation[] updates = IntStream.range(0, rowCount)
                .mapToObj(stop -> update(stop, DEPOT, "north"))
                .toArray(RowOperation[]::new);
        byte[][] commands = {
            range.encodeWrite(WriteTimestamp.NONE, updates),
            range.encodeWrite(WriteTimestamp.NONE, deleteStops(0, 5)),
            range.encodeWrite(WriteTimestamp.NONE, deleteStops(0, rowCount))
        };
        TestRange batchedRange = new TestRange();

        Stream.of(commands).forEach(range::apply);
        batchedRange.apply(commands);

        assertThat(batchedRange.state.getChain()).isEqualTo(range.state.getChain());
    }

    @Test
    void purgesTombstonesOnlyAfterTheyExpire() {
        range.write(WriteTimestamp.NONE, deleteRow(1), deleteStops(2, 3));
        List<byte[]> keys = dumpFamily(range.baseStore, Family.ROWS).keySet().stream()
                .map(HexFormat.of()::parseHex)
                .toList();
        range.apply(Command.encodePurgeTombstones(NOW_MICROS + TimeUnit.DAYS.toMicros(9), keys));
        assertThat(dumpFamily(range.baseStore, Family.ROWS)).hasSize(2);
        range.apply(Command.encodePurgeTombstones(NOW_MICROS + TimeUnit.DAYS.toMicros(10), keys));
        assertThat(dumpFamily(range.baseStore, Family.ROWS)).isEmpty();
        assertThat(range.state.getTableDigest(TestRange.TABLE_ID)).isZero();
    }

    @Test
    void refusesRowAboveTheSizeLimit() {
        assertThat(range.write(WriteTimestamp.NONE, update(1, NOTE, "x".repeat((16 << 20) - 100))))
                .isNull();
        assertThat(range.write(WriteTimestamp.NONE, update(1, DEPOT, "x".repeat(100))))
                .hasMessageContaining("the size of a row");
        assertThat(range.readValue(1, DEPOT)).isNull();
    }

    @Test
    void refusesWriteThatUpdatesTooManyBytesOfRows() {
        for (int stop = 0; stop < 3; stop++) {
            range.write(WriteTimestamp.NONE, update(stop, NOTE, "x".repeat(11 << 20)));
        }
        assertThat(range.write(
                        WriteTimestamp.NONE, update(0, DEPOT, "a"), update(1, DEPOT, "a"), update(2, DEPOT, "a")))
                .hasMessageContaining("the rows that one write updates");
        assertThat(range.readValue(0, DEPOT)).isNull();
    }

    @Test
    void refusesDisjointRangeDeletesThatMakeTheHeaderTooLargeInFormat7() {
        RowOperation[] deletes = IntStream.range(0, 100)
                .mapToObj(stop -> KeyRange.ofPrefix(Arrays.copyOf(TestRange.getRowKey(stop), 60_000)))
                .map(RowOperation.DeleteRange::new)
                .toArray(RowOperation[]::new);

        assertThat(writeInFormat7(deletes)).hasMessageContaining("bounds of the range deletes");
    }

    @Test
    void refusesDisjointRangeDeleteAboveTheTombstoneLimitInFormat7() {
        RowOperation[] deletes = IntStream.range(0, 10_000)
                .mapToObj(stop -> TestRange.deleteStops(stop, stop + 1))
                .toArray(RowOperation[]::new);
        assertThat(writeInFormat7(deletes)).isNull();

        assertThat(writeInFormat7(TestRange.deleteStops(-2, -1))).hasMessageContaining("range deletes");
        assertThat(writeInFormat7(TestRange.deleteStops(0, 10_000))).isNull();
    }

    private RequestException writeInFormat7(RowOperation... operations) {
        byte[] command = range.encodeWrite(WriteTimestamp.NONE, operations);
        EntryFormat.FORMAT_7.writeFormat(command);
        return range.apply(command).getFirst().failure();
    }

    @Test
    void refusesOverlappingRangeDeleteAboveTheTombstoneLimit() {
        RowOperation[] deletes = IntStream.range(0, 10_000)
                .mapToObj(stop -> TestRange.deleteStops(stop - 20_000, stop))
                .toArray(RowOperation[]::new);
        assertThat(range.write(WriteTimestamp.NONE, deletes)).isNull();
        // The first 64 are in the header, and the others in one page.
        for (int stop = 10_000; stop < 10_064; stop++) {
            assertThat(range.write(WriteTimestamp.NONE, TestRange.deleteStops(stop - 20_000, stop)))
                    .isNull();
        }
        assertThat(range.write(WriteTimestamp.NONE, TestRange.deleteStops(-1, 20_000)))
                .hasMessageContaining("range deletes");
        assertThat(range.write(WriteTimestamp.NONE, TestRange.deleteStops(-20_000, 20_000)))
                .isNull();
    }

    @Test
    void refusesValueThatIsTooLongForViewKey() {
        RequestException failure =
                range.write(WriteTimestamp.NONE, update(1, NOTE, "a"), update(1, DEPOT, "x".repeat(65_536)));
        assertThat(failure).hasMessageContaining("fleet.stops_by_depot");
        assertThat(dumpFamily(range.baseStore, Family.ROWS)).isEmpty();
    }

    @Test
    void reportsDriftWhenMovedRowLacksItsLargeCell() {
        range.write(WriteTimestamp.NONE, update(1, DEPOT, "north"), update(1, NOTE, "x".repeat(2000)));
        WriteSet damage = new WriteSet();
        damage.delete(Family.LARGE_CELLS, LargeCells.encodeKey(TestRange.getRowKey(1), NOTE));
        range.baseStore.write(damage);
        assertThatThrownBy(() -> range.write(WriteTimestamp.NONE, update(1, DEPOT, "south")))
                .isInstanceOf(DriftException.class);
    }

    /** Applies the first of the two steps of a range delete, and returns a stop that is left for the second. */
    private int startRangeDelete(WriteTimestamp timestamp) {
        int rowCount = PartitionEditor.MAX_DELETED_ROWS_PER_ENTRY + 1;
        for (int stop = 0; stop < rowCount; stop++) {
            range.write(WriteTimestamp.NONE, update(stop, DEPOT, "north"));
        }
        range.apply(range.encodeWrite(timestamp, deleteStops(0, rowCount)));
        return rowCount - 1;
    }
}
