package io.rangeview.cluster.metadata;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.JoinRevocation;
import io.rangeview.cluster.LeaveCause;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MemberState;
import io.rangeview.cluster.MetadataCommand.OverrideRange;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.RemovedNode;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.cluster.ReplicaMove;
import java.util.SortedMap;

/** The commands that change the member list. */
record NodeTransitions(MetadataDraft draft) {
    /** A node is joining until the ranges have this many replicas, from which on they survive its loss in any layout. */
    private static final int JOINED_REPLICA_COUNT = ReplicaLayout.THREE_REPLICAS.getVoterCount();

    /** Returns whether {@link #joinNode} would change anything. */
    static boolean isJoinRequired(ClusterMetadata metadata, NodeInfo info) {
        Member member = metadata.findMember(info.id());
        if (member == null) {
            return metadata.findRemovedNode(info.id()) == null;
        }
        return !member.info().equals(info)
                || member.isDiskLost()
                || (!member.isActive() && member.leaveCause() != LeaveCause.OPERATOR);
    }

    CommandResult joinNode(NodeInfo info) {
        ClusterMetadata metadata = draft.getMetadata();
        if (!isJoinRequired(metadata, info)) {
            return CommandResult.createRefusal("node " + info.id() + " is already a member or was removed");
        }
        Member member = metadata.findMember(info.id());
        if (member == null || member.leaveCause() == LeaveCause.REPLACED) {
            for (Member other : metadata.members()) {
                if (other.getId() != info.id() && other.info().hasSameEndpoint(info)) {
                    boolean isRemoved = other.leaveCause() == LeaveCause.OPERATOR;
                    replaceMember(
                            other, isRemoved ? other.withRemoval(true) : other.withLeaveCause(LeaveCause.REPLACED));
                }
            }
        }
        if (member == null) {
            boolean isJoining = draft.formatVersion >= 2 && getMinReplicaCount() < JOINED_REPLICA_COUNT;
            Member newMember = new Member(info, draft.nextMemberNumber++, MemberState.ACTIVE);
            draft.members = MetadataDraft.append(draft.members, newMember.withJoining(isJoining));
        } else {
            boolean isRemovedByOperator = member.leaveCause() == LeaveCause.OPERATOR;
            replaceMember(
                    member,
                    new Member(info, member.number(), isRemovedByOperator ? MemberState.LEAVING : MemberState.ACTIVE)
                            .withJoining(member.isJoining()));
        }
        completeJoins();
        return CommandResult.ACCEPTED;
    }

    /**
     * Ends the joins, oldest first, for which every range has the replica count that the new node count requires. A second node must itself
     * hold every range, or else a dead one would be joined by its replacement's copies.
     */
    void completeJoins() {
        for (Member member : draft.members) {
            if (member.isJoining() && member.isActive()) {
                int nodeCount = draft.getMetadata().countJoinedMembers() + 1;
                boolean isPartialSecondNode = nodeCount == 2
                        && draft.ranges.stream()
                                .anyMatch(placement -> !placement.replicas().contains(member.getId()));
                int requiredCount =
                        isPartialSecondNode ? JOINED_REPLICA_COUNT : Math.min(JOINED_REPLICA_COUNT, nodeCount);
                if (getMinReplicaCount() >= requiredCount) {
                    replaceMember(member, member.withJoining(false));
                }
            }
        }
    }

    CommandResult removeNode(long nodeId) {
        ClusterMetadata metadata = draft.getMetadata();
        Member member = metadata.findMember(nodeId);
        if (member == null) {
            return metadata.findRemovedNode(nodeId) != null
                    ? CommandResult.ACCEPTED
                    : CommandResult.createRefusal("node " + nodeId + " is not a member");
        }
        String prefix = "cannot remove node " + member.info().address() + ": ";
        int remainingCount = metadata.countActiveMembers() - 1;
        if (member.isActive()
                && remainingCount < metadata.getRequiredNodeCount()
                && !isJoinRevocable(member, remainingCount)) {
            return CommandResult.createRefusal(
                    prefix + remainingCount + " nodes would remain for " + metadata.getRequiredNodeCount() + " replicas"
                            + (draft.replicaLayout.witnessCount() > 0 ? " and witnesses" : "")
                            + " of each range; add a node first"
                            + (draft.replicaLayout.getMinNodeCount() > 1
                                    ? ", or run replication --replicas 3 --witnesses 0"
                                    : ""));
        }
        SortedMap<Integer, Long> survivorIds = new JoinRevocation(metadata, member).findSurvivorIdsByRange();
        survivorIds.values().removeIf(survivorId -> draft.isReachable(nodeId) || !draft.isReachable(survivorId));
        for (int range = 0; range < draft.ranges.size(); range++) {
            RangePlacement placement = draft.ranges.get(range);
            if (placement.getVoters().contains(nodeId)
                    && !survivorIds.containsKey(range)
                    && !placement.hasLiveMajority(draft::isReachable)) {
                return CommandResult.createRefusal(prefix + "range " + range
                        + " has no reachable majority; restart its replicas or override the range first");
            }
        }
        survivorIds.forEach((range, survivorId) -> new RangeTransitions(draft)
                .overrideRange(new OverrideRange(range, draft.ranges.get(range).epoch(), survivorId), true));
        replaceMember(member, member.withRemoval(!draft.isReachable(nodeId)));
        return CommandResult.ACCEPTED;
    }

    CommandResult markNodeDown(long nodeId) {
        ClusterMetadata metadata = draft.getMetadata();
        Member member = metadata.findMember(nodeId);
        boolean hasSpareNode = metadata.countActiveMembers() > metadata.getRequiredNodeCount();
        if (member == null || !member.isActive() || draft.isReachable(nodeId) || !hasSpareNode) {
            return CommandResult.createRefusal("node " + nodeId + " is not an unreachable, replaceable, active member");
        }
        replaceMember(member, member.withLeaveCause(LeaveCause.DOWN_TIMEOUT));
        return CommandResult.ACCEPTED;
    }

    CommandResult completeRemoval(long nodeId) {
        ClusterMetadata metadata = draft.getMetadata();
        Member member = metadata.findMember(nodeId);
        if (member == null || member.isActive() || metadata.hasRangesOn(nodeId)) {
            return CommandResult.createRefusal("node " + nodeId + " is not a leaving member without ranges");
        }
        boolean wasAlive = member.leaveCause() == LeaveCause.OPERATOR && draft.isReachable(nodeId);
        boolean wasJoinRevoked = member.leaveCause() == LeaveCause.OPERATOR && member.isJoining();
        draft.members = MetadataDraft.remove(draft.members, member);
        draft.removedNodes = MetadataDraft.append(
                draft.removedNodes,
                new RemovedNode(nodeId, wasAlive, member.info(), draft.timeMillis, wasJoinRevoked, false));
        draft.sessions.remove(nodeId);
        new FeatureTransitions(draft).activateIfAllMarked();
        completeJoins();
        new JobScheduler(draft).advanceJobs();
        return CommandResult.ACCEPTED;
    }

    CommandResult recordLeaseRelease(long nodeId) {
        RemovedNode node = draft.getMetadata().findRemovedNode(nodeId);
        if (node == null || node.hasReleasedLease()) {
            return CommandResult.createRefusal("node " + nodeId + " is not a removed node with a role lease");
        }
        draft.removedNodes =
                MetadataDraft.replace(draft.removedNodes, draft.removedNodes.indexOf(node), node.withReleasedLease());
        return CommandResult.ACCEPTED;
    }

    /** Returns whether {@code remainingCount} nodes suffice once a joining member gives up its copies, or only the unfinished ones. */
    private boolean isJoinRevocable(Member member, int remainingCount) {
        if (new JoinRevocation(draft.getMetadata(), member).mayShrinkRanges()) {
            return true;
        }
        return member.isJoining()
                && draft.ranges.stream().allMatch(placement -> {
                    ReplicaMove move = placement.move();
                    boolean isCancelled = move != null
                            && move.targetId() == member.getId()
                            && move.step() == ReplicaMove.Step.COPYING;
                    return (isCancelled ? placement.getVoters() : placement.getVotersAfterMove()).size()
                            <= remainingCount;
                });
    }

    private int getMinReplicaCount() {
        return draft.ranges.stream()
                .mapToInt(placement -> placement.replicas().size())
                .min()
                .orElse(JOINED_REPLICA_COUNT);
    }

    private void replaceMember(Member member, Member replacement) {
        draft.members = MetadataDraft.replace(draft.members, draft.members.indexOf(member), replacement);
    }
}
