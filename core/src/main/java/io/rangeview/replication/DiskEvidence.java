package io.rangeview.replication;

/** What a node knows about disks from outside the Raft logs. Only the shard's event loop calls it. */
public interface DiskEvidence {
    /** Knows of no lost disk, and accepts a sole voter only when it founds its group. */
    DiskEvidence NONE = new DiskEvidence() {
        @Override
        public boolean isDiskLost(long nodeId) {
            return false;
        }

        @Override
        public boolean isSoleVoterCurrent(int groupId, boolean isFirstOpen) {
            return isFirstOpen;
        }
    };

    /** Returns whether the node's disk is known to be lost. Being unreachable, for however long, is not enough. */
    boolean isDiskLost(long nodeId);

    /**
     * Returns whether the group, whose log lists this node as the only voter, has not gained voters that an old copy of
     * the log would lack. It is called at the opening, and at each tick until it returns true.
     *
     * @param isFirstOpen whether the log held nothing of the group's epoch when the replica was opened
     */
    boolean isSoleVoterCurrent(int groupId, boolean isFirstOpen);
}
