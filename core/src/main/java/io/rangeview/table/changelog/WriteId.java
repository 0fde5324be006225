package io.rangeview.table.changelog;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;

/**
 * Identifies a write across a coordinator's retries.
 *
 * @param sessionId the incarnation of the coordinator, or a {@link #createBatchSessionId batch session}
 * @param sequence counts the session's writes to one range
 * @param lowWaterMark the coordinator no longer waits for any write with a lower sequence
 */
public record WriteId(long sessionId, long sequence, long lowWaterMark) implements Encodable {
    /** The high half of the id of a batch session. Incarnations are random, so they practically never have it. */
    private static final long BATCH_SESSION_TAG = 0x4241_5443L;

    /** Returns the session in which the leaders of {@code range} send the parts of the batches logged in {@code epoch}. */
    public static long createBatchSessionId(int range, int epoch) {
        return BATCH_SESSION_TAG << Integer.SIZE | (long) (epoch & 0xFFFF) << Short.SIZE | range;
    }

    public boolean isBatchPart() {
        return sessionId >>> Integer.SIZE == BATCH_SESSION_TAG;
    }

    /** Returns what all attempts of this write have in common. */
    public WriteId withoutLowWaterMark() {
        return new WriteId(sessionId, sequence, 0);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(sessionId).writeVarLong(sequence).writeVarLong(sequence - lowWaterMark);
    }

    public static WriteId readFrom(ByteReader reader) {
        long sessionId = reader.readLong();
        long sequence = reader.readVarLong();
        return new WriteId(sessionId, sequence, sequence - reader.readVarLong());
    }
}
