package io.rangeview.table.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.ElementUpdate;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.request.stream.ChangeCursor;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.table.apply.TestRange;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.command.Command;
import io.rangeview.table.image.ImageKeys;
import io.rangeview.table.image.ImageLog;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.state.PendingWork;
import io.rangeview.table.state.RangeState;
import io.rangeview.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ChangeStreamTest {
    private static final String LARGE_A = TestStream.LARGE_A;
    private static final String LARGE_B = TestStream.LARGE_B;
    private static final int TAGS = 21;

    private final TestRange range = new TestRange();
    private final TestStream stream = new TestStream(range);

    @BeforeEach
    void enableStream() {
        setTable(ChangeStreams.setEnabled(TestRange.TABLE, true));
    }

    @Test
    void recordsTheOldAndTheNewRowOfEachWrite() {
        write(TestRange.update(1, TestRange.NOTE, "x"));
        write(TestRange.update(1, TestRange.STATUS, "y"));
        write(TestRange.deleteRow(2));
        write(TestRange.deleteRow(1));

        assertThat(readChanges()).containsExactly("INSERT [] [x]", "UPDATE [x] [x, y]", "DELETE [x, y] []");
    }

    @Test
    void recordsTheRemovalOfARowWhoseOnlyValueIsInADroppedColumn() {
        write(TestRange.update(1, TestRange.NOTE, "x"));
        setTable(getTable().withDroppedColumn(getTable().findColumn(TestRange.NOTE), 0));
        write(TestRange.update(1, TestRange.STATUS, "y"));

        assertThat(readChanges()).startsWith("INSERT [] []").endsWith("INSERT [] [y]");
        assertThat(readChanges()).as("deletes between two inserts of one row").contains("DELETE [] []");
    }

    @Test
    void omitsAWriteThatLosesByItsTimestamp() {
        range.write(WriteTimestamp.ofExplicit(2), TestRange.update(1, TestRange.NOTE, "x"));
        range.write(WriteTimestamp.ofExplicit(1), TestRange.update(1, TestRange.NOTE, "y"));

        assertThat(readChanges()).containsExactly("INSERT [] [x]");
    }

    @Test
    void recordsEachRowOfADeleteThatTakesSeveralEntries() {
        write(IntStream.range(0, 1200)
                .mapToObj(stop -> TestRange.update(stop, TestRange.NOTE, "x"))
                .toArray(RowOperation[]::new));
        range.apply(range.encodeWrite(
                WriteTimestamp.NONE,
                new RowOperation.DeleteRange(new KeyRange(TestRange.getRowKey(0), TestRange.getRowKey(1100)))));
        range.apply(Command.encodeContinueDelete(TestRange.NOW_MICROS));
        range.apply(Command.encodeContinueDelete(TestRange.NOW_MICROS));

        assertThat(readChanges()).filteredOn("DELETE [x] []"::equals).hasSize(1100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsAnUnfinishedDeleteBeforeTheWriteThatFindsIt(boolean writesSameValue) {
        startLargeDelete();
        var update = TestRange.update(599, TestRange.NOTE, writesSameValue ? LARGE_A : "y");
        assertThat(range.write(WriteTimestamp.ofExplicit(3), update)).isNull();
        range.apply(Command.encodeContinueDelete(TestRange.NOW_MICROS));

        assertThat(readChanges().subList(600, 1201))
                .containsSequence("DELETE [a*2000] []", writesSameValue ? "INSERT [] [a*2000]" : "INSERT [] [y]")
                .filteredOn(change -> change.startsWith("DELETE"))
                .hasSize(600);
    }

    @Test
    void recordsTheDropOfARowsLastValueBeforeTheWriteThatFindsIt() {
        write(IntStream.range(0, 600)
                .mapToObj(stop -> TestRange.update(stop, TestRange.DEPOT, "d"))
                .toArray(RowOperation[]::new));
        setTable(getTable().withDroppedColumn(getTable().findColumn(TestRange.DEPOT), 0));
        write(TestRange.update(599, TestRange.NOTE, "y"));

        assertThat(readChanges()).endsWith("DELETE [] []", "INSERT [] [y]");
    }

    @Test
    void omitsWritesThatOnlyAddATombstoneOrAnOldLivenessMarker() {
        write(TestRange.update(1, TestRange.NOTE, "x"));
        write(TestRange.update(1, TestRange.STATUS, null));
        range.write(WriteTimestamp.ofExplicit(5), TestRange.deleteRow(1));
        range.write(
                WriteTimestamp.ofExplicit(6),
                new RowOperation.Upsert(
                        List.of(Values.encodeInt(1)),
                        true,
                        List.of(new RowOperation.Assignment(TestRange.NOTE, Values.encodeText("y")))));
        range.apply(encodeLaterWrite(TestRange.TABLE_ID, TestRange.update(1, TestRange.NOTE, "x")));

        assertThat(readChanges()).containsExactly("INSERT [] [x]", "UPDATE [x] [x]");
    }

    @Test
    void recordsATruncationAfterTheRestOfAnEarlierDelete() {
        startLargeDelete();
        stream.truncateTable();
        byte[] newWrite = encodeLaterWrite(getTable().id(), TestRange.update(1, TestRange.NOTE, "y"));
        range.apply(newWrite);
        range.apply(Command.encodeContinueDelete(TestRange.NOW_MICROS));
        range.apply(newWrite);

        assertThat(readChanges())
                .endsWith("DELETE [a*2000] []", "TRUNCATE [] []", "INSERT [] [y]")
                .hasSize(1202);
    }

    @Test
    void acceptsAWriteAfterATruncationWhileAnEarlierDeleteIsUnfinished() {
        startLargeDelete();
        stream.truncateTable();
        byte[] newWrite = encodeLaterWrite(getTable().id(), TestRange.update(1, TestRange.NOTE, "y"));

        assertThat(range.apply(newWrite).getFirst().failure())
                .as("refusal of the write after the truncation")
                .isNull();
    }

    @Test
    @ExpectedFailure(message = "[refusal after 4 million entries]")
    void acceptsAWriteAfterATruncationHoweverLongAnEarlierDeleteIsUnfinished() {
        startLargeDelete();
        stream.truncateTable();
        range.getState().skipToIndex(range.getAppliedIndex() + 4_000_001);
        byte[] newWrite = encodeLaterWrite(getTable().id(), TestRange.update(1, TestRange.NOTE, "y"));

        assertThat(range.apply(newWrite).getFirst().failure())
                .as("refusal after 4 million entries")
                .isNull();
    }

    @Test
    void ordersTheChangesOfThreeGenerationsWhoseDeletesOverlap() {
        startLargeDelete();
        stream.truncateTable();
        writeNewTable(updateRows(1500));
        writeNewTable(new RowOperation.DeleteRange(new KeyRange(getRowKey(0), getRowKey(1500))));
        stream.truncateTable();
        writeNewTable(TestRange.update(1, TestRange.NOTE, LARGE_A));
        writeNewTable(TestRange.update(1, TestRange.STATUS, "x"));
        writeNewTable(TestRange.update(1, TestRange.NOTE, LARGE_B));

        finishPendingWork();

        List<String> expectedOperations = new ArrayList<>();
        for (int rowCount : List.of(600, 1500)) {
            expectedOperations.addAll(Collections.nCopies(rowCount, "INSERT"));
            expectedOperations.addAll(Collections.nCopies(rowCount, "DELETE"));
            expectedOperations.add("TRUNCATE");
        }
        expectedOperations.addAll(List.of("INSERT", "UPDATE", "UPDATE"));
        List<String> changes = readChanges();
        assertThat(changes).map(change -> change.split(" ", 2)[0]).isEqualTo(expectedOperations);
        assertThat(changes).endsWith("UPDATE [a*2000] [a*2000, x]", "UPDATE [a*2000, x] [b*2000, x]");
    }

    @Test
    void discardsTheBacklogOfAStreamThatHasEndedAndRecordsInTheNextOne() {
        startLargeDelete();
        stream.truncateTable();
        writeNewTable(updateRows(1500));
        setTable(ChangeStreams.setEnabled(getTable(), false));
        setTable(ChangeStreams.setEnabled(getTable(), true));
        writeNewTable(TestRange.update(1, TestRange.NOTE, "y"));

        finishPendingWork();

        assertThat(readChanges()).containsExactly("UPDATE [x] [y]");
    }

    /** A nearly full disk and the limits on retained tables release a table without waiting. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void expiresTheCursorsOfAStreamThatLacksTheRestOfADelete(boolean isReleasedByTruncation) {
        startLargeDelete();
        ChangeCursor earliestCursor =
                ResultChange.createEarliestCursor(getSchema(), getTable(), TestRange.KEYSPACE.layout(), 0);
        ChangeCursor cursor =
                stream.readPage(earliestCursor, 2000).orElseThrow().getLast().cursor();
        if (isReleasedByTruncation) {
            setTable(getTable().withId(getSchema().nextTableId()));
        } else {
            stream.truncateTable();
        }
        writeNewTable(TestRange.update(1, TestRange.NOTE, "y"));
        stream.releaseRetainedTables();

        finishPendingWork();

        assertThat(stream.readPage(cursor, 2000))
                .as("page after the last recorded delete")
                .isEmpty();
        assertThat(readChanges()).containsExactly("TRUNCATE [] []", "INSERT [] [y]");
    }

    @Test
    void showsAnUnchangedLargeValueAfterItsRemovalAlthoughNoUpdateStoresIt() {
        write(TestRange.update(1, TestRange.NOTE, LARGE_A));
        long insertBytes = getLog().countBytes();
        write(TestRange.update(1, TestRange.STATUS, "x"));
        assertThat(getLog().countBytes() - insertBytes).isLessThan(200);
        write(TestRange.update(1, TestRange.NOTE, LARGE_B));
        write(TestRange.update(1, TestRange.STATUS, "y"));

        assertThat(readChanges())
                .containsExactly(
                        "INSERT [] [a*2000]",
                        "UPDATE [a*2000] [a*2000, x]",
                        "UPDATE [a*2000, x] [b*2000, x]",
                        "UPDATE [b*2000, x] [b*2000, y]");
    }

    @Test
    void continuesAfterATruncationAndNamesTheValuesThatItRemoved() {
        write(TestRange.update(1, TestRange.NOTE, LARGE_A));
        write(TestRange.update(1, TestRange.STATUS, "x"));
        setTable(getTable().withId(getSchema().nextTableId()));

        assertThat(readChanges()).containsExactly("INSERT [] [a*2000]", "UPDATE [] [x] omitted", "TRUNCATE [] []");
    }

    @Test
    void loadsALargeValueFromItsRowAlthoughATruncatedRowOfThePageHadAnEqualOne() {
        List<Column> columns = new ArrayList<>(getTable().getColumns());
        columns.add(new Column(TAGS, "tags", CollectionType.ofSet(ScalarType.TEXT), ColumnKind.REGULAR, false));
        setTable(getTable().withColumns(columns));
        write(addTag(LARGE_A, 0));
        ChangeCursor cursor = readLatestCursor();
        write(TestRange.update(1, TestRange.STATUS, "x"));
        setTable(getTable().withId(getSchema().nextTableId()));
        writeNewTable(addTag("temporary", 10));
        writeNewTable(addTag(LARGE_A, 0));
        range.apply(Command.encodeExpireRows(TestRange.NOW_MICROS + 20_000_000));
        writeNewTable(TestRange.update(1, TestRange.STATUS, "y"));

        assertThat(stream.readPage(cursor, 100))
                .hasValueSatisfying(changes -> assertThat(changes)
                        .map(change -> change.operation().name())
                        .containsExactly("UPDATE", "TRUNCATE", "INSERT", "UPDATE", "UPDATE", "UPDATE", "END"));
    }

    @Test
    void showsTheExpiryOfAValueAsAnUpdateAndThatOfARowAsAnExpiry() {
        write(updateWithTtl(TestRange.NOTE, LARGE_A, 10));
        write(updateWithTtl(TestRange.STATUS, "x", 20));
        range.apply(Command.encodeExpireRows(TestRange.NOW_MICROS + 10_000_000));
        range.apply(Command.encodeExpireRows(TestRange.NOW_MICROS + 20_000_000));

        assertThat(readChanges())
                .containsExactly(
                        "INSERT [] [a*2000]", "UPDATE [a*2000] [a*2000, x]", "UPDATE [a*2000, x] [x]", "EXPIRE [x] []");
    }

    @Test
    void recordsAnExpiryBeforeTheWriteThatFindsIt() {
        write(updateWithTtl(TestRange.NOTE, LARGE_A, 10));
        var write = new PartitionWrite(
                TestRange.TABLE_ID,
                100,
                TestRange.ROUTE,
                List.of(TestRange.update(1, TestRange.STATUS, "x")),
                WriteTimestamp.NONE,
                true);
        range.apply(Command.encodeWrite(
                TestRange.NOW_MICROS + 10_000_000, new WriteId(2, 0, 0), EncodedWrite.create(WriteKind.PLAIN, write)));

        assertThat(readChanges()).containsExactly("INSERT [] [a*2000]", "EXPIRE [a*2000] []", "INSERT [] [x]");
    }

    @Test
    void deletesARowWhoseOnlyValueWasInADroppedColumn() {
        write(TestRange.update(1, TestRange.DEPOT, "d"));
        write(TestRange.update(2, TestRange.DEPOT, "d"), TestRange.update(2, TestRange.NOTE, "x"));
        setTable(getTable().withDroppedColumn(getTable().findColumn(TestRange.DEPOT), 0));

        assertThat(readChanges()).containsExactly("INSERT [] []", "INSERT [] [x]", "DELETE [] []");
    }

    @Test
    void aCursorContinuesOnlyInAHistoryThatHasItsLastChange() {
        var otherStream = new TestStream(new TestRange());
        otherStream.setTable(ChangeStreams.setEnabled(TestRange.TABLE, true));
        for (TestStream history : List.of(stream, otherStream)) {
            history.range().write(WriteTimestamp.NONE, TestRange.update(1, TestRange.NOTE, "shared"));
        }
        // Entries without a change.
        write(TestRange.deleteRow(2));
        write(TestRange.deleteRow(3));
        ChangeCursor sharedCursor = readLatestCursor();
        write(TestRange.update(1, TestRange.NOTE, "lost"));
        ChangeCursor divergedCursor = readLatestCursor();
        for (int index = 0; index < 4; index++) {
            var write = new PartitionWrite(
                    TestRange.TABLE_ID,
                    100,
                    TestRange.ROUTE,
                    List.of(TestRange.update(10 + index, TestRange.NOTE, "x")),
                    WriteTimestamp.NONE,
                    true);
            otherStream
                    .range()
                    .apply(Command.encodeWrite(
                            TestRange.NOW_MICROS + 1000,
                            new WriteId(2, index, 0),
                            EncodedWrite.create(WriteKind.PLAIN, write)));
        }

        assertThat(otherStream.readPage(sharedCursor, 100).orElseThrow())
                .as("four changes and the end")
                .hasSize(5);
        assertThat(otherStream.readPage(divergedCursor, 100)).isEmpty();
        assertThat(stream.readPage(divergedCursor, 100).orElseThrow()).hasSize(1);
    }

    @Test
    void cursorsHaveTheOldFormatUntilTheUpgradeIsFinalized() {
        write(TestRange.update(1, TestRange.NOTE, "x"));
        ChangeCursor cursor =
                ResultChange.createEarliestCursor(getSchema(), getTable(), TestRange.KEYSPACE.layout(), 0);
        var reader = new ChangePageReader(
                range.baseStore,
                TestRange.KEYSPACE,
                0,
                getTable(),
                ResultChange.createRequest(getSchema(), getTable(), cursor, 100));
        List<ResultChange> rows = ResultChange.decodeRows(
                getTable(),
                reader.setNamesLastChange(false)
                        .readPage(range.getAppliedIndex(), _ -> {})
                        .orElseThrow());
        write(TestRange.update(2, TestRange.NOTE, "y"));

        assertThat(rows).hasSize(2).allSatisfy(row -> {
            assertThat(row.cursor().changeMicros()).isZero();
            assertThat(stream.readPage(row.cursor(), 100).orElseThrow()).hasSize(2);
        });
    }

    @Test
    void theOptionOfAnEarlierReleaseRecordsNothing() {
        setTable(TestRange.TABLE.withOptions(Map.of("cdc", "true")));
        write(TestRange.update(1, TestRange.NOTE, "x"));

        assertThat(ImageKeys.listStoredLogIds(range.baseStore, TestRange.KEYSPACE))
                .isEmpty();
    }

    @Test
    void aTableThatGetsStoredRowsStartsAnotherStream() {
        int streamId = ChangeStreams.getStreamId(getSchema(), getTable());
        setTable(getTable().withId(TestRange.VIEW_ID));

        assertThat(ChangeStreams.getStreamId(getSchema(), getTable())).isGreaterThan(streamId);
    }

    private static RowOperation updateWithTtl(int columnId, String value, int ttlSeconds) {
        return new RowOperation.Upsert(
                List.of(Values.encodeInt(1)),
                false,
                List.of(new RowOperation.Assignment(columnId, Values.encodeText(value))),
                List.of(),
                ttlSeconds);
    }

    private static RowOperation addTag(String tag, int ttlSeconds) {
        byte[] elements = Values.encodeElements(List.of(Values.encodeText(tag)));
        var update = new ElementUpdate(TAGS, ElementUpdate.Kind.ADD, null, elements);
        return new RowOperation.Upsert(List.of(Values.encodeInt(1)), false, List.of(), List.of(update), ttlSeconds);
    }

    private static byte[] encodeLaterWrite(int tableId, RowOperation operation) {
        var write = new PartitionWrite(tableId, 100, TestRange.ROUTE, List.of(operation), WriteTimestamp.NONE, true);
        return Command.encodeWrite(
                TestRange.NOW_MICROS + 1000, new WriteId(2, 0, 0), EncodedWrite.create(WriteKind.PLAIN, write));
    }

    private static RowOperation[] updateRows(int rowCount) {
        return IntStream.range(0, rowCount)
                .mapToObj(stop -> TestRange.update(stop, TestRange.NOTE, "x"))
                .toArray(RowOperation[]::new);
    }

    private byte[] getRowKey(int stop) {
        return RowKeys.encodeRowKey(getTable(), TestRange.ROUTE, List.of(Values.encodeInt(stop)));
    }

    private void writeNewTable(RowOperation... operations) {
        var write = new PartitionWrite(
                getTable().id(), 100, TestRange.ROUTE, List.of(operations), WriteTimestamp.NONE, true);
        long index = range.getAppliedIndex();
        assertThat(range.apply(Command.encodeWrite(
                        TestRange.NOW_MICROS + 1000 + index,
                        new WriteId(2, index, 0),
                        EncodedWrite.create(WriteKind.PLAIN, write))))
                .allMatch(outcome -> outcome.failure() == null);
    }

    /** Proposes the steps that the stored state asks for, as a leader does after a restart. */
    private void finishPendingWork() {
        while (true) {
            RangeState state = RangeState.load(range.baseStore, TestRange.KEYSPACE);
            PendingWork.Summary work = state.getPendingWork().getSummary();
            if (work.isEmpty()) {
                assertThat(state.getTableDigest(InternalTables.BATCH_LOG_ID))
                        .as("digest of the backlog")
                        .isZero();
                return;
            }
            range.apply(
                    work.hasDeletes()
                            ? Command.encodeContinueDelete(TestRange.NOW_MICROS + 2000)
                            : Command.encodeContinueSweep(TestRange.NOW_MICROS + 2000));
        }
    }

    private void write(RowOperation... operations) {
        assertThat(range.write(WriteTimestamp.NONE, operations)).isNull();
    }

    private void setTable(Table table) {
        stream.setTable(table);
    }

    private Schema getSchema() {
        return stream.getSchema();
    }

    private Table getTable() {
        return stream.getTable();
    }

    private ImageLog getLog() {
        return new ImageLog(
                range.baseStore,
                TestRange.KEYSPACE,
                ChangeStreams.getChangeLogId(ChangeStreams.getStreamId(getSchema(), getTable())));
    }

    private ChangeCursor readLatestCursor() {
        ChangeCursor latest = ResultChange.createEarliestCursor(getSchema(), getTable(), TestRange.KEYSPACE.layout(), 0)
                .withPosition(0, ChangeCursor.LATEST_INDEX, 0, 0);
        return stream.readPage(latest, 0).orElseThrow().getFirst().cursor();
    }

    private List<String> readChanges() {
        return stream.describeChanges();
    }

    /** Leaves the rows from stop 512 on to later steps. */
    private void startLargeDelete() {
        range.write(
                WriteTimestamp.ofExplicit(1),
                IntStream.range(0, 600)
                        .mapToObj(stop -> TestRange.update(stop, TestRange.NOTE, stop == 599 ? LARGE_A : "x"))
                        .toArray(RowOperation[]::new));
        range.apply(range.encodeWrite(
                WriteTimestamp.ofExplicit(2),
                new RowOperation.DeleteRange(new KeyRange(TestRange.getRowKey(0), TestRange.getRowKey(600)))));
    }
}
