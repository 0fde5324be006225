package io.rangeview.flow;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;

/**
 * A shard's message on the LOAD channel: a varint and a boolean, in the order of the components.
 *
 * @param viewLagNanos how far the shard's view replicas are behind
 * @param isReplaying whether the shard replays its log. It then counts like a node that is down
 */
public record LoadReport(long viewLagNanos, boolean isReplaying) implements Encodable {
    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(viewLagNanos).writeBoolean(isReplaying);
    }

    static LoadReport readFrom(ByteReader reader) {
        return new LoadReport(reader.readVarLong(), reader.readBoolean());
    }
}
