package io.rangeview.table.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.metrics.Counters;
import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Schema;
import io.rangeview.schema.StagedTables;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.FaultInjector;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.command.Command;
import io.rangeview.table.command.RestoredRows;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.migration.bounds.RowBoundsScan;
import io.rangeview.table.recent.RecentWrites;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.RowStorage;
import io.rangeview.table.state.RangeState;
import io.rangeview.table.state.RowBounds;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RowDependenceTest {
    private static final WriteTimestamp FUTURE_TIMESTAMP =
            WriteTimestamp.ofDriver(TestRange.NOW_MICROS + 240_000_000, 1);

    private final TestRange range = new TestRange();

    @Test
    void ordinaryWritesDoNotDependOnStoredRows() {
        assertThat(isRowDependent(TestRange.update(0, TestRange.NOTE, "x".repeat(6400))))
                .isFalse();
        assertThat(isRowDependent(TestRange.deleteRow(0))).isFalse();
    }

    @Test
    void rangeDeleteDependsOnTheStoredTombstones() {
        assertThat(isRowDependent(TestRange.deleteStops(0, 3))).isTrue();
    }

    @Test
    void lostHugeRowIsRememberedAfterARestart() {
        range.write(WriteTimestamp.NONE, TestRange.update(0, TestRange.NOTE, "x".repeat(1 << 20)));
        deleteStoredRows();
        range.state = RangeState.load(range.baseStore, TestRange.KEYSPACE);

        assertThat(isRowDependent(TestRange.update(0, TestRange.STATUS, "loaded")))
                .isTrue();
    }

    @Test
    void writesToRowsOfAnEarlierReleaseDependOnThemUntilAScan() {
        range.write(WriteTimestamp.NONE, TestRange.update(0, TestRange.NOTE, "x"));
        forgetBounds();
        assertThat(isRowDependent(TestRange.update(0, TestRange.STATUS, "loaded")))
                .isTrue();

        scanBounds();

        assertThat(isRowDependent(TestRange.update(0, TestRange.STATUS, "loaded")))
                .isFalse();
        assertThat(RangeState.load(range.baseStore, TestRange.KEYSPACE)
                        .getRowBounds()
                        .isComplete())
                .isTrue();
    }

    @Test
    void scanFindsAHugeRowAndAFutureTimestamp() {
        range.write(FUTURE_TIMESTAMP, TestRange.update(0, TestRange.NOTE, "x".repeat(1 << 20)));
        RowBounds bounds = new RowBounds();
        bounds.markIncomplete();

        scanBounds(bounds);

        int otherTableId = TestRange.TABLE_ID + 100;
        assertThat(bounds.mayRefuseWrite(TestRange.TABLE_ID, WriteTimestamp.NONE))
                .isTrue();
        assertThat(bounds.mayRefuseWrite(otherTableId, WriteTimestamp.ofDriver(TestRange.NOW_MICROS, 1)))
                .isTrue();
        assertThat(bounds.mayRefuseWrite(otherTableId, WriteTimestamp.ofDriver(TestRange.NOW_MICROS, 2)))
                .isFalse();
    }

    @Test
    void scanOfAReplicaThatHasLostARowCompletesNothing() {
        range.write(WriteTimestamp.NONE, TestRange.update(0, TestRange.NOTE, "x"));
        forgetBounds();
        deleteStoredRows();

        assertThatThrownBy(this::scanBounds).isInstanceOf(DriftException.class);
        assertThat(isRowDependent(TestRange.update(0, TestRange.STATUS, "loaded")))
                .isTrue();
    }

    @Test
    void evictedFutureTimestampConcernsOnlyItsPartition() {
        range.write(WriteTimestamp.ofDriver(2 * TestRange.NOW_MICROS, 1), TestRange.deleteRow(0));
        for (int count = 0; count < RecentWrites.MAX_ROW_COUNT; count++) {
            range.write(WriteTimestamp.NONE, TestRange.deleteRow(1));
        }
        WriteTimestamp timestamp = WriteTimestamp.ofDriver(TestRange.NOW_MICROS, 2);
        PartitionWrite otherWrite = new PartitionWrite(
                TestRange.TABLE_ID,
                TestRange.PLANNED_VERSION,
                List.of(Values.encodeInt(-1)),
                List.of(TestRange.deleteRow(0)),
                timestamp,
                true);

        assertThat(isRowDependent(range.encodeWrite(timestamp, TestRange.deleteRow(0))))
                .isTrue();
        assertThat(isRowDependent(Command.encodeWrite(
                        TestRange.NOW_MICROS, new WriteId(2, 0, 0), EncodedWrite.create(WriteKind.PLAIN, otherWrite))))
                .isFalse();
    }

    /** With long keys, such a write is refused if its rows are stored with a value for the key of the views. */
    @Test
    void writeOfThreeRowsWithSixteenViewsDependsOnTheStoredViewKeys() {
        WideRange wideRange = new WideRange(1, 16);
        wideRange.writeRows(1, row -> WideRange.assignBlobs(row, 1, 1));
        assertThat(wideRange.lastBatch.rowDependentIds()).isEmpty();

        wideRange.writeRows(3, row -> WideRange.assignBlobs(row, 1, 1));
        assertThat(wideRange.lastBatch.rowDependentIds()).hasSize(1);
    }

    @Test
    void copyOfAListDependsOnItsStoredTombstones() {
        assertThat(isRowDependent(encodePrepend(RowOperation.NO_READ_TIME))).isFalse();
        assertThat(isRowDependent(encodePrepend(TestRange.NOW_MICROS))).isTrue();
    }

    @Test
    void futureTimestampOfARestoredRowIsRemembered() {
        TestRange source = new TestRange();
        source.write(FUTURE_TIMESTAMP, TestRange.update(0, TestRange.NOTE, "a"));
        byte[] key = TestRange.getRowKey(0);
        Table stagedTable = TestRange.TABLE.withName(StagedTables.getKeyspaceName(1), "1");
        setTable(2, stagedTable);
        var row = new RowMutation(key, source.baseStore.get(Family.ROWS, key), List.of(), List.of());
        var rows = new RestoredRows(stagedTable.id(), List.of(row), RowRestorer.encodePendingDeletes(source.state));
        range.apply(Command.encodeWrite(
                TestRange.NOW_MICROS, new WriteId(3, 0, 0), new EncodedWrite(WriteKind.RESTORE, 2, rows.toBytes())));
        setTable(3, TestRange.TABLE);
        deleteStoredRows();
        range.state = RangeState.load(range.baseStore, TestRange.KEYSPACE);

        for (int writer = 1; writer <= 2; writer++) {
            WriteTimestamp timestamp = WriteTimestamp.ofDriver(TestRange.NOW_MICROS, writer);
            assertThat(isRowDependent(range.encodeWrite(timestamp, TestRange.deleteRow(writer))))
                    .isEqualTo(writer == 1);
        }
    }

    private void setTable(long schemaVersion, Table table) {
        range.apply(Command.encodeSetSchema(
                TestRange.NOW_MICROS, new RangeSchema(new Schema(schemaVersion, List.of(), List.of(table), 3))));
    }

    private void deleteStoredRows() {
        WriteSet deletion = new WriteSet();
        RowStorage.deleteRows(TestRange.KEYSPACE.getRowKeys(TestRange.TABLE_ID), deletion);
        range.baseStore.write(deletion);
    }

    /** As a checkpoint of release 0.3.0 does. */
    private void forgetBounds() {
        range.state.getRowBounds().markIncomplete();
        WriteSet checkpoint = new WriteSet();
        range.state.writeCheckpoint(checkpoint);
        range.baseStore.write(checkpoint);
        range.state = RangeState.load(range.baseStore, TestRange.KEYSPACE);
    }

    private void scanBounds() {
        scanBounds(range.state.getRowBounds());
    }

    private void scanBounds(RowBounds bounds) {
        try (RowBoundsScan scan =
                RowBoundsScan.open(range.baseStore, TestRange.KEYSPACE, bounds).orElseThrow()) {
            assertThat(scan.scanChunk(Long.MAX_VALUE, TestRange.NOW_MICROS)).isFalse();
        }
    }

    private byte[] encodePrepend(long readMicros) {
        var prepend = ExtendedRange.updateElements(
                0, ExtendedRange.WAYPOINTS, ElementUpdate.Kind.PREPEND, null, ExtendedRange.encodeTexts("a"));
        return range.encodeWrite(
                WriteTimestamp.ofExplicit(5),
                new RowOperation.Upsert(
                        prepend.clustering(), false, List.of(), prepend.elementUpdates(), 0, readMicros));
    }

    private boolean isRowDependent(RowOperation operation) {
        return isRowDependent(range.encodeWrite(WriteTimestamp.NONE, operation));
    }

    private boolean isRowDependent(byte[] command) {
        return !applyCommand(command).rowDependentIds().isEmpty();
    }

    private AppliedBatch applyCommand(byte[] command) {
        Entry entry = new Entry(range.getAppliedIndex() + 1, 1, EntryType.COMMAND, command);
        WriteSet writes = new WriteSet();
        AppliedBatch batch = new BatchApplier(range.baseStore, range.state, new FaultInjector(), new Counters())
                .applyEntries(List.of(entry), writes);
        range.baseStore.write(writes);
        return batch;
    }
}
