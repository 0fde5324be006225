package io.rangeview.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a replica that is unverified, waits for other voters, or knows of a voter that does not count.
 *
 * @param groupId a range, or a negative number for the metadata group
 * @param suspendedNodeIds the voters that the log has taken out of majorities
 * @param waitCause null unless the replica has been without a leader for 2 s for one of these causes, its commits need a stalled disk, or its state machine waits
 * @param awaitedNodeIds the unreachable voters that the wait is for
 * @param isLogCopyPending whether the range has no majority, and this replica may still get entries from a reachable member
 */
public record QuorumStatus(
        int groupId,
        boolean isVerified,
        List<Long> suspendedNodeIds,
        @Nullable WaitCause waitCause,
        List<Long> awaitedNodeIds,
        boolean isLogCopyPending) {
    public QuorumStatus(
            int groupId,
            boolean isVerified,
            List<Long> suspendedNodeIds,
            @Nullable WaitCause waitCause,
            List<Long> awaitedNodeIds) {
        this(groupId, isVerified, suspendedNodeIds, waitCause, awaitedNodeIds, false);
    }

    /** Why a group elects no leader, or restores no replica. */
    public enum WaitCause {
        /** Fewer than a majority of the voters are reachable. */
        NO_MAJORITY,
        /** A majority is reachable, but only an unreachable voter can show that none of its disks is an old copy. */
        UNREACHABLE_VOTER,
        /** This replica is the only voter in its log, which may be an old copy from before the group had others. */
        SOLE_VOTER,
        /** A replica needs a snapshot, and only an unreachable voter can show that its source has missed no update. Or two replicas differ, and their audits do not decide. */
        UNCONFIRMED_SOURCE,
        /** This replica has a damaged table or has lost its state, and no other replica has sent a snapshot. */
        DAMAGED_ROWS
    }
}
