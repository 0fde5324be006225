package io.rangeview.flow;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;

/**
 * A shard's message on the LOAD channel: a varint, an enum and a varint, in the order of the components.
 *
 * @param viewLagNanos how far the shard's view replicas are behind
 * @param leadershipPercent the share of the ranges whose leadership may be transferred to the shard
 */
public record LoadReport(long viewLagNanos, NodePhase phase, int leadershipPercent) implements Encodable {
    private static final NodePhase[] PHASES = NodePhase.values();

    /** Returns the report of a shard in full service. */
    public static LoadReport ofViewLag(long viewLagNanos) {
        return new LoadReport(viewLagNanos, NodePhase.SERVING, 100);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(viewLagNanos).writeEnum(phase).writeVarLong(leadershipPercent);
    }

    static LoadReport readFrom(ByteReader reader) {
        return new LoadReport(reader.readVarLong(), reader.readEnum(PHASES), reader.readVarInt());
    }
}
