package io.rangeview.table.apply;

import static io.rangeview.table.apply.TestRange.DEPOT;
import static io.rangeview.table.apply.TestRange.NOW_MICROS;
import static io.rangeview.table.apply.TestRange.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.IssueTime;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.RequestException.Kind;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Column;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.command.Command;
import io.rangeview.table.entry.RangeSchema;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of format 4, without an attempt, for writes that reach a range after their table's name has been given to a new table. */
final class ReplacedTableTest {
    private static final RowOperation UPDATE = update(1, DEPOT, "north");
    private static final WriteTimestamp FIRST_TIMESTAMP = WriteTimestamp.ofDriver(NOW_MICROS, 11);
    private static final WriteTimestamp LATER_TIMESTAMP = FIRST_TIMESTAMP.withMicros(NOW_MICROS + 1);

    private final ExtendedRange range = new ExtendedRange();
    private Table table = TestRange.TABLE;
    private long resendHash;
    private int depotColumnId = DEPOT;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void firstAttemptTimesOutAfterItsRetryWasTruncated(boolean hasNewTimestamp) {
        applyWrite(WriteKind.PLAIN, hasNewTimestamp ? LATER_TIMESTAMP : FIRST_TIMESTAMP, UPDATE);
        replaceTable(table.name());
        replaceTable(table.name());

        assertThat(applyWrite(WriteKind.PLAIN, FIRST_TIMESTAMP, UPDATE)).isEqualTo(Kind.TIMEOUT);
        assertThat(range.listRecords(table.id())).isEmpty();
    }

    @Test
    void batchTimesOutOnlyIfItsPartWasAppliedBeforeTheTruncation() {
        applyWrite(WriteKind.BATCH_CHECK, FIRST_TIMESTAMP, UPDATE);
        replaceTable(table.name());
        assertThat(applyWrite(WriteKind.BATCH_CHECK, FIRST_TIMESTAMP, UPDATE)).isNull();
        assertThat(applyWrite(WriteKind.BATCH_PART, FIRST_TIMESTAMP, UPDATE)).isNull();
        replaceTable(table.name());

        assertThat(applyWrite(WriteKind.BATCH_CHECK, FIRST_TIMESTAMP, UPDATE)).isEqualTo(Kind.TIMEOUT);
    }

    @Test
    void appliesWritesThatAreNoAttemptsOfATruncatedOne() {
        applyWrite(WriteKind.PLAIN, FIRST_TIMESTAMP, UPDATE);
        replaceTable(table.name());
        WriteTimestamp slowerClock =
                FIRST_TIMESTAMP.withMicros(NOW_MICROS - 1).withIssueTime(new IssueTime(range.getNowMicros(), 500));

        assertThat(applyWrite(WriteKind.PLAIN, slowerClock, UPDATE)).isNull();
        assertThat(applyWrite(WriteKind.PLAIN, FIRST_TIMESTAMP, update(1, DEPOT, "south")))
                .isNull();
        assertThat(applyWrite(WriteKind.PLAIN, FIRST_TIMESTAMP, update(2, DEPOT, "north")))
                .isNull();
        assertThat(applyWrite(WriteKind.PLAIN, WriteTimestamp.ofDriver(NOW_MICROS, 22), UPDATE))
                .isNull();
        assertThat(applyWrite(WriteKind.PLAIN, LATER_TIMESTAMP, UPDATE)).isNull();
    }

    @Test
    void appliesAnOvertakenEqualWriteOfADriverThatKeepsItsTimestamps() {
        applyWrite(WriteKind.PLAIN, LATER_TIMESTAMP, UPDATE);
        replaceTable(table.name());
        resendHash = 77;

        assertThat(applyWrite(WriteKind.PLAIN, FIRST_TIMESTAMP, UPDATE)).isNull();
    }

    @Test
    void appliesAnEqualWriteToATableOfAnotherName() {
        applyWrite(WriteKind.PLAIN, FIRST_TIMESTAMP, UPDATE);
        replaceTable("other_stops");

        assertThat(applyWrite(WriteKind.PLAIN, FIRST_TIMESTAMP, UPDATE)).isNull();
    }

    @Test
    void repeatsAWriteWithADeliberatelyOldTimestamp() {
        applyWrite(WriteKind.PLAIN, FIRST_TIMESTAMP.withMicros(1000), UPDATE);
        replaceTable(table.name());

        assertThat(applyWrite(WriteKind.PLAIN, FIRST_TIMESTAMP.withMicros(1000), UPDATE))
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 70})
    void firstAttemptTimesOutAfterTheColumnOfItsRetryWasDroppedAndAdded(int earlierDropCount) {
        for (int index = 0; index < earlierDropCount; index++) {
            replaceColumn();
        }
        applyWrite(WriteKind.PLAIN, FIRST_TIMESTAMP, update(1, depotColumnId, "north"));
        replaceColumn();
        RowOperation replannedUpdate = update(1, depotColumnId, "north");

        assertThat(applyWrite(WriteKind.PLAIN, FIRST_TIMESTAMP, replannedUpdate))
                .isEqualTo(Kind.TIMEOUT);
        assertThat(applyWrite(WriteKind.PLAIN, LATER_TIMESTAMP, replannedUpdate))
                .isNull();
    }

    @Test
    void appliesOvertakenEqualWritesToOtherColumnsOfAWideTable() {
        for (int index = 0; index < 70; index++) {
            replaceColumn();
        }
        Column depot = table.findColumn(depotColumnId);
        Column gate = new Column(table.nextColumnId(), "gate", depot.type(), depot.kind(), false);
        List<Column> columns = table.getColumns();
        columns.add(gate);
        setTable(table.withColumns(columns));
        applyWrite(WriteKind.PLAIN, LATER_TIMESTAMP, update(1, gate.id(), "north"));

        assertThat(applyWrite(WriteKind.PLAIN, FIRST_TIMESTAMP, update(1, gate.id(), "north")))
                .isNull();
    }

    @Test
    void appliesAWriteThatAddsOnlyANullToAnEarlierOneWithItsTimestamp() {
        applyWrite(WriteKind.PLAIN, FIRST_TIMESTAMP, UPDATE);
        applyWrite(WriteKind.PLAIN, WriteTimestamp.ofDriver(NOW_MICROS, 22), update(1, TestRange.NOTE, "fragile"));
        var upsert = (RowOperation.Upsert) UPDATE;
        var assignments = List.of(upsert.assignments().getFirst(), new RowOperation.Assignment(TestRange.NOTE, null));

        applyWrite(WriteKind.PLAIN, FIRST_TIMESTAMP, new RowOperation.Upsert(upsert.clustering(), false, assignments));

        assertThat(range.range.readValue(1, TestRange.NOTE)).isNull();
    }

    private void replaceColumn() {
        Column oldColumn = table.findColumn(depotColumnId);
        depotColumnId = table.nextColumnId();
        setTable(table.withDroppedColumn(oldColumn, range.getNowMicros() / 1000));
        List<Column> columns = table.getColumns();
        columns.add(new Column(depotColumnId, oldColumn.name(), oldColumn.type(), oldColumn.kind(), false));
        setTable(table.withColumns(columns));
    }

    private void replaceTable(String newName) {
        setTable(table.withId(table.id() + 2).withName(table.keyspace(), newName));
    }

    private void setTable(Table newTable) {
        range.advanceTime(Duration.ofMillis(100));
        table = newTable;
        Schema schema = range.range.state.getSchema().getSchema().withTables(List.of(table));
        range.range.apply(Command.encodeSetSchema(range.getNowMicros(), new RangeSchema(schema)));
    }

    /** Returns the kind of the write's failure, or null. */
    private Kind applyWrite(WriteKind kind, WriteTimestamp timestamp, RowOperation operation) {
        PartitionWrite write = new PartitionWrite(
                        table.id(),
                        range.range.state.getSchema().getSchema().version(),
                        TestRange.ROUTE,
                        List.of(operation),
                        timestamp,
                        true)
                .withBatchRank(
                        kind == WriteKind.PLAIN ? null : Format4Ranks.createInitialRank(timestamp, table.id(), 0));
        WriteId id = new WriteId(2, range.createWriteId().sequence(), 0, resendHash);
        RequestException failure =
                range.range.apply(range.encodeWrite(id, kind, write)).getFirst().failure();
        return failure == null ? null : failure.getKind();
    }
}
