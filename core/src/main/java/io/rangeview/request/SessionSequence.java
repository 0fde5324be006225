package io.rangeview.request;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;

/**
 * The position of a write in an ordered session, which sends a write only once it awaits no earlier one of the same partition.
 *
 * @param number rises with each write of the session, whatever its timestamp. It follows the client's clock, in microseconds
 */
public record SessionSequence(long sessionId, long number) implements Encodable {
    public boolean followsSequence(SessionSequence other) {
        return sessionId == other.sessionId && number > other.number;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(sessionId).writeLong(number);
    }

    public static SessionSequence readFrom(ByteReader reader) {
        return new SessionSequence(reader.readLong(), reader.readLong());
    }
}
