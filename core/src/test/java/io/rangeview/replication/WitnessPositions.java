package io.rangeview.replication;

import io.rangeview.codec.ByteReader;
import io.rangeview.storage.log.RaftLog;

/** Reads what {@link GroupLog#saveWitnessPosition} has saved. */
public final class WitnessPositions {
    private WitnessPositions() {}

    /** Returns 0 if the log's node is no witness of the group. */
    public static long loadReleasableIndex(RaftLog log, int groupId) {
        byte[] value = log.getGroupValue(groupId);
        if (value.length == 0) {
            return 0;
        }
        ByteReader reader = new ByteReader(value);
        Memberships.readPosition(reader);
        return reader.readVarLong();
    }
}
