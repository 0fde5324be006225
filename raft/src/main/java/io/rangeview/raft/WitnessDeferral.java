package io.rangeview.raft;

import java.util.Objects;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Lets a leader send witnesses their entries only with the heartbeats, which saves an append and an acknowledgement for each write. The commit rule is
 * unchanged, so a wrong choice costs only time. See journal/design/deferred-witnesses.md.
 *
 * <ul>
 *   <li>One witness is <em>deferred</em> while the other voters are a majority with one to spare, so one slow voter still delays no commit. If a
 *       commit takes a tick, it gets its entries at once again.
 *   <li>Where the caller allows it, the other witness is <em>hedged</em>: it is deferred too, until the caller's timer finds that a commit has waited
 *       too long for the full voters. A witness that is nearer than a full voter is never hedged, because it shortens each commit.
 * </ul>
 */
final class WitnessDeferral {
    /** The leader caches the deferred entries, and would have to load them from the disk if they were evicted. */
    private static final long MAX_CACHED_BYTES = 128 << 10;

    /** So many timeouts without a timely commit between them show a slow voter, and pause the hedging. Fewer are outliers. */
    private static final int SLOW_VOTER_TIMEOUT_COUNT = 3;

    /** Each further timeout doubles the pause, up to 64 heartbeats. A voter that stays slow then delays one write in about ten seconds. */
    private static final int MAX_PAUSE_DOUBLINGS = 6;

    private final Replica replica;
    private final MemberTable members;
    private @Nullable ReplicationStream deferredStream;
    private @Nullable ReplicationStream hedgedStream;

    /** The last entry that did not wait for all full voters. */
    private long lastUnhedgedIndex;

    private int consecutiveTimeoutCount;
    private int remainingPauseHeartbeats;
    private long lastIndexAtTick;
    private long lastIndexAtHeartbeat;
    private boolean hasCommitStalled;

    WitnessDeferral(Replica replica, MemberTable members) {
        this.replica = replica;
        this.members = members;
    }

    /** Returns whether the new entries of {@code stream} may wait for the next heartbeat. */
    boolean isDeferred(ReplicationStream stream) {
        return (stream.equals(deferredStream) || stream.equals(hedgedStream))
                && replica.log.getCachedBytes() < MAX_CACHED_BYTES;
    }

    /** Ends the deferral until the next heartbeat. */
    void endDeferral() {
        deferredStream = null;
        hedgedStream = null;
    }

    boolean needsHedge() {
        return hedgedStream != null && replica.log.getCommitIndex() < replica.log.getLastIndex();
    }

    void handleHedgeTimeout() {
        if (hedgedStream == null || !needsHedge()) {
            return;
        }
        hedgedStream.sendUpdates();
        consecutiveTimeoutCount = replica.log.getCommitIndex() > lastUnhedgedIndex ? 1 : consecutiveTimeoutCount + 1;
        if (consecutiveTimeoutCount >= SLOW_VOTER_TIMEOUT_COUNT) {
            hedgedStream = null;
            remainingPauseHeartbeats =
                    (1 << Math.min(consecutiveTimeoutCount - SLOW_VOTER_TIMEOUT_COUNT, MAX_PAUSE_DOUBLINGS)) - 1;
        }
        lastUnhedgedIndex = replica.log.getLastIndex();
    }

    /** Returns whether a deferral has ended, so that the leader must send its entries. */
    boolean handleTick() {
        boolean isStalled = replica.log.getCommitIndex() < lastIndexAtTick;
        lastIndexAtTick = replica.log.getLastIndex();
        hasCommitStalled |= isStalled;
        if (!isStalled || deferredStream == null) {
            return false;
        }
        endDeferral();
        return true;
    }

    /** Chooses the witnesses for the next heartbeat interval. A voter that lacks {@code caughtUpIndex} is not counted on. */
    void handleHeartbeat(long caughtUpIndex) {
        boolean hasNewEntries = replica.log.getLastIndex() > lastIndexAtHeartbeat;
        deferredStream = hasNewEntries && !hasCommitStalled ? selectStream(caughtUpIndex) : null;
        if (hedgedStream == null) {
            lastUnhedgedIndex = replica.log.getLastIndex();
        }
        hedgedStream = deferredStream != null && remainingPauseHeartbeats == 0 ? selectHedgedStream() : null;
        remainingPauseHeartbeats = Math.max(remainingPauseHeartbeats - 1, 0);
        lastIndexAtHeartbeat = replica.log.getLastIndex();
        hasCommitStalled = false;
    }

    private @Nullable ReplicationStream selectStream(long caughtUpIndex) {
        LongUnaryOperator distance = replica.distanceNanos;
        Membership membership = replica.getMembership();
        if (distance == null
                || membership.witnesses().isEmpty()
                || membership.isJoint()
                || !membership.suspendedVoters().isEmpty()
                || !membership.isFullVoter(replica.id)
                || !replica.log.getMemberships().isLatestCommitted()) {
            return null;
        }
        ReplicationStream selected = null;
        for (ReplicationStream stream : members.getStreams()) {
            if (!membership.isVoter(stream.followerId)) {
                continue;
            }
            if (!isHealthy(stream, caughtUpIndex)) {
                return null;
            }
            if (stream.isWitness && (selected == null || isBetterDeferred(stream, selected, distance))) {
                selected = stream;
            }
        }
        int voterCount = membership.voters().size();
        return voterCount - 2 > voterCount / 2 ? selected : null;
    }

    /** Requires a {@link #deferredStream}, which leaves a majority with one to spare. */
    private @Nullable ReplicationStream selectHedgedStream() {
        LongUnaryOperator distance = Objects.requireNonNull(replica.distanceNanos);
        ReplicationStream selected = null;
        long maxFullVoterDistance = 0;
        for (ReplicationStream stream : members.getStreams()) {
            if (stream.isFullVoter) {
                maxFullVoterDistance = Math.max(maxFullVoterDistance, distance.applyAsLong(stream.followerId));
            } else if (!stream.equals(deferredStream) && replica.getMembership().isVoter(stream.followerId)) {
                selected = stream;
            }
        }
        return selected != null
                        && distance.applyAsLong(selected.followerId) >= maxFullVoterDistance
                        && replica.mayHedge.test(selected.followerId)
                ? selected
                : null;
    }

    private boolean isHealthy(ReplicationStream stream, long caughtUpIndex) {
        return members.isResponsive(stream)
                && stream.progress.matchIndex.getVerifiedValue() >= caughtUpIndex
                && replica.isConnected.test(stream.followerId);
    }

    /** Defers the more distant witness. Among equals, each leader has its own order of the nodes, which spreads the saving over all of them. */
    private boolean isBetterDeferred(ReplicationStream stream, ReplicationStream other, LongUnaryOperator distance) {
        int order = Long.compare(distance.applyAsLong(stream.followerId), distance.applyAsLong(other.followerId));
        return order == 0 ? (stream.followerId ^ replica.id) > (other.followerId ^ replica.id) : order > 0;
    }
}
