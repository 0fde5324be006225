package io.rangeview.flow;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;

/**
 * A message on the HEALTH channel: an enum, eight bytes and a varint, in the order of the components. Padding may follow.
 *
 * @param pingNanos the monotonic time of the node that sent the ping; 0 in a {@link Kind#SLOW_NOTICE}
 * @param delayNanos the sender's current delay, as {@link NodeHealth} defines it
 */
record HealthMessage(Kind kind, long pingNanos, long delayNanos) implements Encodable {
    private static final Kind[] KINDS = Kind.values();

    enum Kind {
        PING,
        PING_REPLY,
        SLOW_NOTICE
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeEnum(kind).writeLong(pingNanos).writeVarLong(delayNanos);
    }

    static HealthMessage readFrom(ByteReader reader) {
        return new HealthMessage(reader.readEnum(KINDS), reader.readLong(), reader.readVarLong());
    }
}
