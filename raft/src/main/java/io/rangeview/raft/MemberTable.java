package io.rangeview.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A leader's replication streams, one per other member, and the quorum values computed from their progress. */
final class MemberTable {
    private final Replica replica;
    private final List<ReplicationStream> streams = new ArrayList<>();
    private long tickCount = 1;
    private boolean isLeaderFullVoter;

    MemberTable(Replica replica) {
        this.replica = replica;
    }

    List<ReplicationStream> getStreams() {
        return streams;
    }

    long getTickCount() {
        return tickCount;
    }

    void handleTick() {
        tickCount++;
    }

    /** Follows the latest membership. A new stream starts at the log's last entry, which must not have been sent. */
    void updateMembers() {
        Membership membership = replica.getMembership();
        boolean isFirstUpdate = streams.isEmpty();
        streams.removeIf(stream -> !membership.isMember(stream.followerId));
        for (long nodeId : membership.listMembers()) {
            if (nodeId != replica.id && findStream(nodeId) == null) {
                streams.add(new ReplicationStream(replica, nodeId, replica.log.getLastIndex(), tickCount));
                streams.getLast().firstIndex = isFirstUpdate ? 0 : replica.log.getLastIndex();
            }
        }
        for (ReplicationStream stream : streams) {
            stream.isWitness = membership.witnesses().contains(stream.followerId);
            stream.isFullVoter = membership.isFullVoter(stream.followerId);
            if (membership.isJoint()) {
                stream.isNewVoter = !membership.outgoingVoters().contains(stream.followerId);
            }
        }
        isLeaderFullVoter = membership.isFullVoter(replica.id);
    }

    @Nullable
    ReplicationStream findStream(long nodeId) {
        for (ReplicationStream stream : streams) {
            if (stream.followerId == nodeId) {
                return stream;
            }
        }
        return null;
    }

    boolean isResponsive(ReplicationStream stream) {
        return tickCount - stream.progress.responseTick.getValue() < replica.options.minElectionTicks();
    }

    boolean hasResponsiveFullVoter() {
        return streams.stream().anyMatch(stream -> stream.isFullVoter && isResponsive(stream));
    }

    /** Returns false only if {@link #computeQuorumIndex} is at most {@code index}. Most flushes follow no acknowledgement, and end here. */
    boolean mayHaveQuorumAfter(long index) {
        for (int position = 0; position < streams.size(); position++) {
            if (streams.get(position).progress.matchIndex.getValue() > index) {
                return true;
            }
        }
        return replica.getMembership().voters().size() == 1;
    }

    long computeQuorumIndex() {
        return computeQuorumValue(progress -> progress.matchIndex, replica.log.getDurableIndex(), Replica.NO_NODE);
    }

    /** Returns the highest confirmed round, counting {@code confirmingId} as having acknowledged every round. */
    long computeQuorumRound(long confirmingId) {
        return computeQuorumValue(progress -> progress.round, Long.MAX_VALUE, confirmingId);
    }

    long computeTicksWithoutQuorum() {
        return tickCount - computeQuorumValue(progress -> progress.responseTick, tickCount, Replica.NO_NODE);
    }

    /** Returns the highest committed index that two full voters have synced. */
    long computeRedundantIndex() {
        long highestIndex = isLeaderFullVoter ? replica.log.getDurableIndex() : 0;
        long secondIndex = 0;
        for (ReplicationStream stream : streams) {
            if (stream.isFullVoter) {
                long index = stream.progress.matchIndex.getValue();
                secondIndex = Math.max(secondIndex, Math.min(highestIndex, index));
                highestIndex = Math.max(highestIndex, index);
            }
        }
        return Math.min(secondIndex, replica.log.getCommitIndex());
    }

    /** Tells each witness, the leader included, which entries to keep. */
    void announceRetention() {
        var retention = new Message.Retention(
                replica.getTerm(), computeRedundantIndex(), Math.min(computePinnedIndex(), replica.log.getLastIndex()));
        for (ReplicationStream stream : streams) {
            if (stream.isWitness) {
                replica.output.sendMessage(stream.followerId, retention);
            }
        }
        if (replica.witness != null) {
            replica.witness.handleRetention(retention);
        }
    }

    /** Returns the highest index that all members hold. */
    long computeReplicatedIndex() {
        long index = replica.log.getCommitIndex();
        for (ReplicationStream stream : streams) {
            index = Math.min(index, stream.progress.matchIndex.getValue());
        }
        return index;
    }

    /** Returns the highest index that all responsive members hold. */
    long computePinnedIndex() {
        long index = Long.MAX_VALUE;
        for (ReplicationStream stream : streams) {
            if (isResponsive(stream)) {
                index = Math.min(index, stream.progress.matchIndex.getValue());
            }
        }
        return index;
    }

    /** Returns the highest index that no stream to a responsive member needs in memory. */
    long computeUnusedIndex() {
        long index = Long.MAX_VALUE;
        for (ReplicationStream stream : streams) {
            if (isResponsive(stream)) {
                index = Math.min(index, stream.getUnusedIndex());
            }
        }
        return index;
    }

    private long computeQuorumValue(
            Function<MemberProgress, MemberProgress.ReportedValue> field, long ownValue, long confirmingId) {
        return replica.getQuorum()
                .computeAgreedValue(
                        nodeId -> nodeId == replica.id || nodeId == confirmingId
                                ? ownValue
                                : field.apply(getProgress(nodeId)).getVerifiedValue(),
                        nodeId -> nodeId == replica.id || nodeId == confirmingId
                                ? ownValue
                                : field.apply(getProgress(nodeId)).getValue(),
                        replica.isDiskLost);
    }

    private MemberProgress getProgress(long voterId) {
        ReplicationStream stream = findStream(voterId);
        if (stream == null) {
            throw new IllegalStateException("voter " + voterId + " has no replication stream");
        }
        return stream.progress;
    }
}
