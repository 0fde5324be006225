package io.rangeview.cluster;

import io.rangeview.cluster.role.MissedRevocation;
import java.util.List;

/**
 * The commands of the planner, the reconciler and the join protocol. A command with an {@code expectedVersion} is
 * refused unless that is the version of the range's placement, so a decision from stale metadata has no effect.
 */
public sealed interface InternalCommand extends MetadataCommand {
    /** Adds a member, or updates one and ends a leave that no operator requested. */
    record JoinNode(NodeInfo info) implements InternalCommand {}

    /** Starts the leave of a member that exceeded {@code node_down_timeout}. */
    record MarkNodeDown(long nodeId) implements InternalCommand {}

    /** Removes a leaving member that holds no range. */
    record CompleteRemoval(long nodeId) implements InternalCommand {}

    /** Records that a removed node has released its role lease. It needs feature version 7. */
    record RecordLeaseRelease(long nodeId) implements InternalCommand {}

    /** Sets the first range map. */
    record AssignRanges(List<RangePlacement> ranges) implements InternalCommand {}

    record StartMove(int range, long expectedVersion, ReplicaMove move) implements InternalCommand {}

    /** Reports that the current {@link ReplicaMove.Step} is complete. */
    record AdvanceMove(int range, long expectedVersion) implements InternalCommand {}

    record CancelMove(int range, long expectedVersion) implements InternalCommand {}

    record SetPreferredLeader(int range, long nodeId) implements InternalCommand {}

    record ReorderSlots(int range, long expectedVersion, List<Long> replicas) implements InternalCommand {}

    /** Stops running builds from waiting for a dead member that cannot be replaced. */
    record ExcludeFromJobs(long nodeId) implements InternalCommand {}

    /** Starts an automatic {@code REPAIR} of everything, unless one started within {@code intervalMillis}. */
    record StartBackgroundRepair(long intervalMillis) implements InternalCommand {}

    /** Reports that the data directory of a member refuses builds without {@code featureVersion}. */
    record ConfirmDirectoryMark(long nodeId, int featureVersion) implements InternalCommand {}

    /** Commits the revocations that a survivor had stored and the recovery of the metadata lacked. It needs feature version 7. */
    record ApplyMissedRevocations(List<MissedRevocation> revocations) implements InternalCommand {}
}
