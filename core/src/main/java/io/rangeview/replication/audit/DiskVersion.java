package io.rangeview.replication.audit;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;

/** A state that a node's log has durably reached: a sync count, and the start of the node in which it was reached. */
public record DiskVersion(long incarnation, long syncCount) {
    static final DiskVersion NONE = new DiskVersion(0, 0);

    static DiskVersion readFrom(ByteReader in) {
        return new DiskVersion(in.readLong(), in.readVarLong());
    }

    void writeTo(ByteWriter out) {
        out.writeLong(incarnation).writeVarLong(syncCount);
    }

    boolean includes(DiskVersion other) {
        return incarnation == other.incarnation && syncCount >= other.syncCount;
    }
}
