package io.rangeview.cluster;

import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** The removal of a member that is still joining. It may leave ranges with fewer replicas than they have now. */
public record JoinRevocation(ClusterMetadata metadata, Member member) {
    /** Returns whether a joined member remains, and none waits for {@code member} to take its share after a failure. */
    public boolean mayShrinkRanges() {
        return member.isJoining()
                && metadata.countJoinedMembers() > 0
                && metadata.members().stream()
                        .allMatch(other ->
                                other.isActive() || other.isJoining() || other.leaveCause() == LeaveCause.OPERATOR);
    }

    /**
     * Returns the other voter of each range that has two voters, of which {@code member} is one. Such a range has no majority without {@code member},
     * but commits nothing that the other voter's log lacks.
     */
    public SortedMap<Integer, Long> findSurvivorIdsByRange() {
        SortedMap<Integer, Long> survivorIds = new TreeMap<>();
        if (!mayShrinkRanges()) {
            return survivorIds;
        }
        for (int range = 0; range < metadata.ranges().size(); range++) {
            RangePlacement placement = metadata.ranges().get(range);
            SortedSet<Long> voterIds = new TreeSet<>(placement.replicas());
            ReplicaMove move = placement.move();
            if (move != null && move.step() != ReplicaMove.Step.COPYING) {
                voterIds.add(move.targetId());
            }
            if (voterIds.remove(member.getId())
                    && voterIds.size() == 1
                    && placement.replicas().containsAll(voterIds)) {
                survivorIds.put(range, voterIds.first());
            }
        }
        return survivorIds;
    }

    /** As {@link #findSurvivorIdsByRange}, and also the ranges that keep one replica once all removals by an operator have ended. */
    public SortedMap<Integer, Long> findLastReplicaIdsByRange() {
        SortedMap<Integer, Long> replicaIds = findSurvivorIdsByRange();
        if (!mayShrinkRanges()) {
            return replicaIds;
        }
        for (int range = 0; range < metadata.ranges().size(); range++) {
            List<Long> remainingIds = metadata.getReplicas(range).stream()
                    .filter(nodeId -> nodeId != member.getId() && !isRemovedByOperator(nodeId))
                    .toList();
            if (remainingIds.size() == 1 && metadata.getReplicas(range).size() > 1) {
                replicaIds.putIfAbsent(range, remainingIds.getFirst());
            }
        }
        return replicaIds;
    }

    private boolean isRemovedByOperator(long nodeId) {
        Member other = metadata.findMember(nodeId);
        return other != null && other.leaveCause() == LeaveCause.OPERATOR;
    }
}
