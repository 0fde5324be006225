package io.rangeview.raft;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Records in the log that a voter is absent, so that the other voters can restart without it. Each transition is one
 * membership entry, which the leader appends only after the previous one is committed.
 *
 * <pre>
 * counted   -> suspended  it has failed or sent no verified reply for exclusionTicks, while the other counted voters are an active majority that holds the commit index
 * counted   -> suspended  it is stopping, no counted voter is absent, and the other counted voters are an active majority that has caught up
 * suspended -> excluded   the voter is still inactive
 * excluded  -> suspended  the voter is active: it replies, is verified, can sync, and has neither failed nor is stopping
 * suspended -> counted    the voter is active
 * </pre>
 *
 * <p>Invariant: if a log that can win an election lists a voter as excluded, no commit after that entry has relied on
 * the voter. The suspension was committed before the entry was appended. The voter counts again only after the other
 * voters have committed the end of its exclusion, and each of them then refuses its vote to that log. One old disk
 * cannot undo either step, because a commit is on at least two disks that a unanimous {@link Quorum} requires.
 *
 * <p>The cost: while a voter is suspended, it cannot take the role of another voter that fails. So a stalled disk is no
 * reason for a suspension; see {@link Message.UnsyncedVote}. It is also waived for a voter that is expected to return with a current disk, and for one that another
 * voter still reaches, which can continue with that one if the leader fails.
 *
 * <p>A suspension takes effect when it is appended, and only the other voters can end it. One of them that is behind may never catch up, as on
 * a full disk, so the suspension waits for it. It could not be committed any earlier.
 */
final class VoterExclusion {
    private final Replica replica;
    private final MemberTable members;

    /** For each voter that the leader cannot reach, the tick of the first {@link Message.ConnectionRequest}. */
    private final Map<Long, Long> requestTicksByNodeId = new HashMap<>();

    /** The tick of the latest {@link Message.ConnectionResponse} for each voter. */
    private final Map<Long, Long> responseTicksByNodeId = new HashMap<>();

    VoterExclusion(Replica replica, MemberTable members) {
        this.replica = replica;
        this.members = members;
    }

    /** Asks the responsive voters about each voter that is silent and not connected, if it counts or no other full voter responds. Call it once in a heartbeat interval. */
    void requestConnections() {
        for (ReplicationStream stream : members.getStreams()) {
            long nodeId = stream.followerId;
            if (!isDisconnected(stream)) {
                requestTicksByNodeId.remove(nodeId);
                responseTicksByNodeId.remove(nodeId);
                continue;
            }
            requestTicksByNodeId.putIfAbsent(nodeId, members.getTickCount());
            for (ReplicationStream other : members.getStreams()) {
                if (other.followerId != nodeId
                        && replica.getMembership().isVoter(other.followerId)
                        && members.isResponsive(other)) {
                    replica.output.sendMessage(
                            other.followerId, new Message.ConnectionRequest(replica.getTerm(), nodeId));
                }
            }
        }
    }

    void recordConnection(long nodeId) {
        responseTicksByNodeId.put(nodeId, members.getTickCount());
    }

    /** Returns whether the voter would not be suspended now, however long it has been absent. */
    boolean isWaived(long nodeId) {
        return replica.isReturnExpected.test(nodeId) || isReachedByOtherVoter(nodeId);
    }

    /** Returns whether the voter is not connected to the leader, but was recently connected to another voter. */
    boolean isReachedByOtherVoter(long nodeId) {
        Long responseTick = responseTicksByNodeId.get(nodeId);
        return responseTick != null && members.getTickCount() - responseTick < replica.options.minElectionTicks();
    }

    /** Returns whether a suspended voter has a further transition. It is cheap enough for every flush. */
    boolean isTransitionPending() {
        Membership current = replica.getMembership();
        for (Long nodeId : current.suspendedVoters()) {
            if (isActiveAndStaying(nodeId) || !current.excludedVoters().contains(nodeId)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the membership that may follow the latest if that is committed and not joint, or null to keep it. A voter that holds {@code caughtUpIndex} has caught up. */
    @Nullable
    Membership findNextMembership(long caughtUpIndex) {
        Membership current = replica.getMembership();
        if (current.suspendedVoters().isEmpty() && !hasAbsentMember()) {
            return suspendStoppingVoter(current, caughtUpIndex);
        }
        boolean hasActiveMajority =
                current.hasMajority(nodeId -> !current.suspendedVoters().contains(nodeId)
                        && isActive(nodeId)
                        && hasIndex(nodeId, replica.log.getCommitIndex()));
        List<Long> suspendedIds = new ArrayList<>();
        List<Long> excludedIds = new ArrayList<>();
        for (long nodeId : current.voters()) {
            if (!current.suspendedVoters().contains(nodeId)) {
                if (hasActiveMajority && isAbsent(nodeId)) {
                    suspendedIds.add(nodeId);
                }
            } else if (!isActiveAndStaying(nodeId)) {
                suspendedIds.add(nodeId);
                excludedIds.add(nodeId);
            } else if (current.excludedVoters().contains(nodeId)) {
                suspendedIds.add(nodeId);
            }
        }
        Membership next = current.withSuspensions(suspendedIds, excludedIds);
        return next.equals(current) ? suspendStoppingVoter(current, caughtUpIndex) : next;
    }

    /** An absent voter goes first, because its suspension needs the stopping one. */
    private @Nullable Membership suspendStoppingVoter(Membership current, long caughtUpIndex) {
        for (ReplicationStream stream : members.getStreams()) {
            long stoppingId = stream.followerId;
            if (isStopping(stream)
                    && current.isCountedVoter(stoppingId)
                    && !replica.isReturnExpected.test(stoppingId)
                    && current.voters().stream().filter(current::isCountedVoter).allMatch(this::isConnectedAndActive)
                    && current.hasMajority(nodeId -> nodeId != stoppingId
                            && current.isCountedVoter(nodeId)
                            && hasIndex(nodeId, caughtUpIndex))) {
                return current.withSuspensions(
                        current.voters().stream()
                                .filter(nodeId -> nodeId == stoppingId || !current.isCountedVoter(nodeId))
                                .toList(),
                        current.excludedVoters());
            }
        }
        return null;
    }

    private boolean isConnectedAndActive(long nodeId) {
        return isActive(nodeId) && (nodeId == replica.id || replica.isConnected.test(nodeId));
    }

    private boolean isActiveAndStaying(long nodeId) {
        ReplicationStream stream = members.findStream(nodeId);
        return isActive(nodeId) && (stream == null || !isStopping(stream));
    }

    /** It lasts beyond the end of the process, whose last replies are still recent then. */
    private boolean isStopping(ReplicationStream stream) {
        MemberProgress progress = stream.progress;
        return progress.stoppingTick != 0
                && progress.responseTick.getVerifiedValue()
                        < progress.stoppingTick + replica.options.minElectionTicks();
    }

    private boolean isActive(long nodeId) {
        ReplicationStream stream = members.findStream(nodeId);
        return !replica.hasFailed.test(nodeId)
                && !replica.isDiskStalled.test(nodeId)
                && (stream == null || (stream.progress.isVerified() && members.isResponsive(stream)));
    }

    private boolean hasIndex(long nodeId, long index) {
        ReplicationStream stream = members.findStream(nodeId);
        return stream == null || stream.progress.matchIndex.getValue() >= index;
    }

    private boolean isAbsent(long nodeId) {
        ReplicationStream stream = members.findStream(nodeId);
        return stream != null && isAbsent(stream) && !isWaived(nodeId) && !isAwaitingResponses(stream);
    }

    private boolean isDisconnected(ReplicationStream stream) {
        long nodeId = stream.followerId;
        Membership membership = replica.getMembership();
        return (replica.hasFailed.test(nodeId) || !members.isResponsive(stream))
                && !replica.isConnected.test(nodeId)
                && membership.isVoter(nodeId)
                && (!membership.suspendedVoters().contains(nodeId)
                        || (stream.isFullVoter && !members.hasResponsiveFullVoter()));
    }

    /** Only a new leader has not asked for long enough. */
    private boolean isAwaitingResponses(ReplicationStream stream) {
        long requestTick = requestTicksByNodeId.getOrDefault(stream.followerId, members.getTickCount());
        return isDisconnected(stream) && members.getTickCount() - requestTick < replica.options.heartbeatTicks();
    }

    private boolean isAbsent(ReplicationStream stream) {
        return replica.hasFailed.test(stream.followerId)
                || members.getTickCount() - stream.progress.responseTick.getVerifiedValue()
                        >= replica.options.getExclusionTicks();
    }

    private boolean hasAbsentMember() {
        for (ReplicationStream stream : members.getStreams()) {
            if (isAbsent(stream)) {
                return true;
            }
        }
        return false;
    }
}
