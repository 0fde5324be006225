package io.rangeview.table.changelog;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;

/**
 * Identifies a write across a coordinator's retries.
 *
 * @param sessionId the incarnation of the coordinator
 * @param sequence counts the session's writes to one range
 * @param lowWaterMark the coordinator no longer waits for any write with a lower sequence
 */
public record WriteId(long sessionId, long sequence, long lowWaterMark) implements Encodable {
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
