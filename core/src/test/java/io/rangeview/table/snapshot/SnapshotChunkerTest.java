package io.rangeview.table.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.apply.RangeState;
import io.rangeview.table.apply.TestRange;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.ChangeLogRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class SnapshotChunkerTest {
    private static final int MAX_CHUNK_COUNT = 100;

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
                    new SnapshotChunker(scan, new SnapshotMessage.Request(1, 0, 0, 1, false, null), 1);
            SnapshotMessage.Chunk chunk;
            do {
                chunk = chunker.readChunk();
                chunk.changeLogRecords()
                        .forEach(bytes ->
                                lastIndexes.add(ChangeLogRecord.decode(bytes).getLastIndex()));
            } while (chunk.checkpoint() == null && chunk.sequence() < MAX_CHUNK_COUNT);
        }

        assertThat(lastIndexes).containsExactly(1L, 2L, 3L);
    }
}
