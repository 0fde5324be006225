package io.rangeview.table.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedStore;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.apply.TestRange;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.command.Command;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.state.RangeState;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SnapshotChunkerTest {
    private static final int MAX_RECORD_COUNT = 100;

    @Test
    void sendsEachChangedRowOnceAndNoUnchangedLargeCellToAReplicaThatIsBehind() {
        TestRange range = new TestRange();
        for (int stop = 0; stop < 20; stop++) {
            range.write(WriteTimestamp.NONE, TestRange.update(stop, TestRange.NOTE, "x".repeat(6400)));
        }
        range.baseStore.flush();
        SimulatedStore laggingStore = range.baseStore.copy();
        RangeState laggingState = RangeState.load(laggingStore, TestRange.KEYSPACE);
        for (int number = 0; number < 200; number++) {
            range.write(WriteTimestamp.NONE, TestRange.update(number % 20, TestRange.DEPOT, "depot" + number));
        }
        range.write(WriteTimestamp.NONE, TestRange.update(0, TestRange.NOTE, "y".repeat(6400)));
        range.write(WriteTimestamp.NONE, TestRange.update(1, TestRange.NOTE, null));

        List<RowMutation> rows = new ArrayList<>();
        var base = SnapshotBase.ofIntactReplica(laggingState.getPosition().index(), laggingState.getChain());
        try (RangeScan scan =
                RangeScan.open(range.baseStore, TestRange.KEYSPACE).orElseThrow()) {
            var chunker = new SnapshotChunker(scan, new SnapshotRequest(0, 0, 1, false, base), 1000, Long.MAX_VALUE);
            SnapshotChunk chunk;
            do {
                chunk = chunker.readChunk();
                rows.addAll(chunk.rows());
            } while (!chunk.isLast());
        }
        WriteSet writes = new WriteSet();
        rows.forEach(row -> row.addTo(writes));
        laggingStore.write(writes);

        assertThat(rows).hasSize(20).flatMap(RowMutation::largeValues).hasSize(1);
        for (Family family : List.of(Family.ROWS, Family.LARGE_CELLS)) {
            assertThat(TestRange.dumpFamily(laggingStore, family))
                    .isEqualTo(TestRange.dumpFamily(range.baseStore, family));
        }
    }

    /** The snapshot is narrowed to the tables of its schema, so it lacks a record's unflushed deletion, and its tier has the old version. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sendsNoOldVersionOfARowOfADroppedTable(boolean isResumed) {
        TestRange range = new TestRange();
        RangeState laggingState = RangeState.load(range.baseStore, TestRange.KEYSPACE);
        range.baseStore.setAutomaticFlushProbability(0);
        var note = new RowOperation.Assignment(TestRange.NOTE, Values.encodeText("expiring"));
        range.write(
                WriteTimestamp.NONE,
                new RowOperation.Upsert(List.of(Values.encodeInt(0)), false, List.of(note), List.of(), 60));
        range.baseStore.flush();
        range.baseStore.enableMirror();
        // This empties the expiry index, so the drop writes no range deletion for it.
        range.write(WriteTimestamp.NONE, TestRange.update(0, TestRange.NOTE, "permanent"));
        range.apply(
                Command.encodeSetSchema(TestRange.NOW_MICROS, new RangeSchema(new Schema(2, List.of(), List.of(), 3))));

        long index = laggingState.getPosition().index();
        var base = new SnapshotBase(
                index, laggingState.getChain(), index, isResumed ? Values.encodeInt(Integer.MAX_VALUE) : null);
        List<RowMutation> rows = new ArrayList<>();
        try (RangeScan scan =
                RangeScan.open(range.baseStore, TestRange.KEYSPACE).orElseThrow()) {
            var chunker = new SnapshotChunker(scan, new SnapshotRequest(0, 0, 1, false, base), 1000, Long.MAX_VALUE);
            SnapshotChunk chunk;
            do {
                chunk = chunker.readChunk();
                assertThat(chunk.mode())
                        .isEqualTo(isResumed ? SnapshotChunk.Mode.RESUMED : SnapshotChunk.Mode.INCREMENTAL);
                rows.addAll(chunk.rows());
            } while (!chunk.isLast());
        }

        assertThat(rows).hasSize(2).extracting(RowMutation::record).containsOnlyNulls();
    }

    @Test
    void limitsTheBytesOfTheKeysThatItHasReadAndNotSent() {
        TestRange range = new TestRange();
        RangeState laggingState = RangeState.load(range.baseStore, TestRange.KEYSPACE);
        for (int stop = 0; stop < 500; stop++) {
            range.write(WriteTimestamp.NONE, TestRange.update(stop, TestRange.NOTE, "x"));
        }
        int maxKeyCount = 50;
        long maxBytes = (long) maxKeyCount * TestRange.getRowKey(0).length;

        int recordCount = 0;
        int rowCount = 0;
        var base = SnapshotBase.ofIntactReplica(laggingState.getPosition().index(), laggingState.getChain());
        try (RangeScan scan =
                RangeScan.open(range.baseStore, TestRange.KEYSPACE).orElseThrow()) {
            var chunker = new SnapshotChunker(scan, new SnapshotRequest(0, 0, 1, false, base), 1, maxBytes);
            SnapshotChunk chunk;
            do {
                chunk = chunker.readChunk();
                recordCount += chunk.changeLogRecords().size();
                rowCount += chunk.rows().size();
                assertThat(recordCount - rowCount).isLessThanOrEqualTo(maxKeyCount);
            } while (!chunk.isLast());
        }

        assertThat(rowCount).isEqualTo(500);
    }

    @Test
    void sendsEachOfTwoOverlappingChangeLogRecordsOnce() {
        TestRange range = new TestRange();
        Random random = new Random(1);
        range.apply(range.encodeRandomWrite(random), range.encodeRandomWrite(random));
        ChangeLogRecord record = new ChangeLog(range.baseStore, TestRange.KEYSPACE).findLastRecord();
        // The state after an incremental snapshot from index 2, whose source had applied 2 and 3 in one batch.
        ChangeLogRecord prefix = new ChangeLogRecord(
                record.firstIndex(),
                record.previousChain(),
                record.lastTerm(),
                record.leaderTimeMicros(),
                record.byteOffset(),
                record.entries().subList(0, 1));
        WriteSet writes = new WriteSet();
        writes.put(Family.CHANGE_LOG, TestRange.KEYSPACE.getChangeLogKey(prefix.getLastIndex()), prefix.toBytes());
        RangeState state = RangeState.load(range.baseStore, TestRange.KEYSPACE);
        RangeState.decode(TestRange.KEYSPACE, state.encodeCheckpoint(), state.encodeSchema())
                .writeCheckpointIfDue(writes);
        range.baseStore.write(writes);

        List<Long> lastIndexes = new ArrayList<>();
        try (RangeScan scan =
                RangeScan.open(range.baseStore, TestRange.KEYSPACE).orElseThrow()) {
            SnapshotChunker chunker =
                    new SnapshotChunker(scan, new SnapshotRequest(0, 0, 1, false, null), 1, Long.MAX_VALUE);
            SnapshotChunk chunk;
            do {
                chunk = chunker.readChunk();
                chunk.changeLogRecords()
                        .forEach(bytes ->
                                lastIndexes.add(ChangeLogRecord.decode(bytes).getLastIndex()));
            } while (chunk.checkpoint() == null && lastIndexes.size() < MAX_RECORD_COUNT);
        }

        assertThat(lastIndexes).containsExactly(1L, 2L, 3L);
    }
}
