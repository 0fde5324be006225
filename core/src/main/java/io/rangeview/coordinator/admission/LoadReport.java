package io.rangeview.coordinator.admission;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;

/**
 * A shard's message on the LOAD channel: a varint and two booleans, in the order of the components.
 *
 * @param isReplaying whether the shard replays its log. It then reports nothing else, like a node that is down
 * @param hasLateProofs whether its views lag while it refuses writes at its limit
 */
record LoadReport(long backlogMillis, boolean isReplaying, boolean hasLateProofs) implements Encodable {
    static final LoadReport REPLAYING = new LoadReport(0, true, false);

    boolean isBehindBy(long minMillis) {
        return backlogMillis >= minMillis;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(backlogMillis).writeBoolean(isReplaying).writeBoolean(hasLateProofs);
    }

    static LoadReport readFrom(ByteReader reader) {
        return new LoadReport(reader.readVarLong(), reader.readBoolean(), reader.readBoolean());
    }
}
