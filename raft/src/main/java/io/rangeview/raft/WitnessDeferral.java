package io.rangeview.raft;

import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Lets a leader send one witness its entries only with the heartbeats, which saves an append and an acknowledgement for each write. It does so only
 * while the other voters are a majority with one to spare, so one slow voter still delays no commit. If a commit takes a tick, the witness gets its
 * entries at once again. The commit rule is unchanged, so a wrong choice costs only time. See journal/design/deferred-witnesses.md.
 */
final class WitnessDeferral {
    /** The leader caches the deferred entries, and would have to load them from the disk if they were evicted. */
    private static final long MAX_CACHED_BYTES = 128 << 10;

    private final Replica replica;
    private final MemberTable members;
    private @Nullable ReplicationStream deferredStream;
    private long lastIndexAtTick;
    private long lastIndexAtHeartbeat;
    private boolean hasCommitStalled;

    WitnessDeferral(Replica replica, MemberTable members) {
        this.replica = replica;
        this.members = members;
    }

    /** Returns whether the new entries of {@code stream} may wait for the next heartbeat. */
    boolean isDeferred(ReplicationStream stream) {
        return stream.equals(deferredStream) && replica.log.getCachedBytes() < MAX_CACHED_BYTES;
    }

    /** Ends the deferral until the next heartbeat. */
    void endDeferral() {
        deferredStream = null;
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

    /** Chooses the witness for the next heartbeat interval. A voter that lacks {@code caughtUpIndex} is not counted on. */
    void handleHeartbeat(long caughtUpIndex) {
        boolean hasNewEntries = replica.log.getLastIndex() > lastIndexAtHeartbeat;
        deferredStream = hasNewEntries && !hasCommitStalled ? selectStream(caughtUpIndex) : null;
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
