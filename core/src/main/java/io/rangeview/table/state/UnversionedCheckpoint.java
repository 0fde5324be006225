package io.rangeview.table.state;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.replication.Memberships;
import io.rangeview.table.migration.batchstate.BatchDecisions;
import io.rangeview.table.recent.AttemptMarks;
import io.rangeview.table.recent.RecentWrites;
import io.rangeview.table.recent.SessionTable;
import io.rangeview.table.transaction.IntentTable;
import java.util.List;

/** Converts a checkpoint of the formats 1 to 4, which releases up to 0.3.0 wrote. The range's next checkpoint replaces it. */
final class UnversionedCheckpoint {
    /** Release 0.1.0. Only the content distinguishes it from {@link #FORMAT_2}. */
    private static final int FORMAT_1 = 1;

    /** Also the formats 3 and 4. */
    private static final int FORMAT_2 = 2;

    /** Precedes the fields that release 0.3.0 added. */
    private static final long RECENT_WRITES_MARKER = 0x5245_4345_4E54_0004L;

    private UnversionedCheckpoint() {}

    static Checkpoint convertCheckpoint(byte[] bytes) {
        try {
            return readCheckpoint(new ByteReader(bytes), FORMAT_2);
        } catch (DecodingException _) {
            // Format 1 is tried last, because only the reader of format 2 checks the bytes in which they differ.
            return readCheckpoint(new ByteReader(bytes), FORMAT_1);
        }
    }

    private static Checkpoint readCheckpoint(ByteReader reader, int format) {
        int epoch = reader.readVarInt();
        AppliedPosition position = Memberships.readPosition(reader);
        long chain = reader.readLong();
        long leaderTimeMicros = reader.readLong();
        long changeLogBytes = reader.readVarLong();
        TableDigests tableDigests = new TableDigests();
        tableDigests.readDigests(reader);
        LargeColumns largeColumns = new LargeColumns();
        largeColumns.readColumns(reader);
        SessionTable sessions = SessionTable.readFrom(reader, format);
        PendingWork pendingWork = PendingWork.readFrom(reader);
        RecentWrites recentWrites = new RecentWrites();
        BatchDecisions batchDecisions = new BatchDecisions();
        RowBounds rowBounds = new RowBounds();
        rowBounds.markIncomplete();
        if (reader.getRemaining() > Long.BYTES && reader.readLong() == RECENT_WRITES_MARKER) {
            recentWrites.readWrites(reader);
            batchDecisions.readDecisions(reader);
            rowBounds.readHugeRowTables(reader);
        }
        Checkpoint.checkEnd(reader);
        return new Checkpoint(
                epoch,
                position.index(),
                position.term(),
                position.membership().toBytes(),
                chain,
                leaderTimeMicros,
                changeLogBytes,
                tableDigests.toBytes(),
                largeColumns.toBytes(),
                sessions.toBytes(),
                pendingWork.toBytes(),
                recentWrites.toBytes(),
                batchDecisions.toBytes(),
                rowBounds.toBytes(),
                new AttemptMarks().toBytes(),
                new IntentTable().encodeState(),
                List.of(),
                List.of(),
                null,
                List.of(),
                null);
    }
}
