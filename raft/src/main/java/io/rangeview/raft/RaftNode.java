package io.rangeview.raft;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a Raft group. Not thread-safe. It has no clock, thread or I/O: the caller supplies messages, ticks and
 * completed syncs, calls {@link #flush} after each batch of them, and carries out the effects on {@link RaftOutput}.
 *
 * <p>A replica starts <em>unverified</em>, because its disk may be older than its promises, and counts only in a
 * unanimous {@link Quorum}. It becomes verified when a confirmed leader has caught it up, when it is elected, or when
 * the caller declares its disk current with {@link #markDiskCurrent} or {@link #markVerified}, which a sole voter needs.
 */
public final class RaftNode {
    public static final long NO_REPLACEMENT_LOG = -1;

    private final Replica replica;
    private final ReplicaLog log;
    private long appliedIndex;
    private int maxCachedBytes;
    private boolean isStopping;

    /**
     * Opens a replica.
     *
     * @param applied what the state machine durably holds, which may be ahead of the log or behind its base
     * @param isDiskLost whether a node's disk is known to be lost, so that no quorum waits for it. Commits then survive
     *     no second lost or old disk.
     */
    public RaftNode(
            long nodeId,
            RaftOptions options,
            RecoveredState state,
            AppliedPosition applied,
            RaftOutput output,
            RandomGenerator random,
            LongPredicate isDiskLost) {
        replica = new Replica(nodeId, options, state, output, random, isDiskLost);
        log = replica.log;
        maxCachedBytes = options.maxCachedBytes();
        restoreFromSnapshot(applied);
        List<Long> voters = getMembership().voters();
        if (!voters.isEmpty() && voters.getFirst() == nodeId) {
            replica.becomeFollower(getTerm(), Replica.NO_NODE).shortenElectionTimeout(0);
        }
    }

    /**
     * Declares, before the first input, that this replica is a {@link Witness}.
     *
     * @param releasableIndex that of the last stored position, or 0
     * @param positionWriter stores the position for the next start, in order with the writes of {@link RaftOutput}
     */
    public void becomeWitness(long releasableIndex, Consumer<WitnessPosition> positionWriter) {
        replica.witness = new Witness(replica, releasableIndex, positionWriter);
    }

    public boolean isWitness() {
        return replica.witness != null;
    }

    public boolean isLeader() {
        return replica.getRole() instanceof Leader;
    }

    /** Returns the known leader of the current term, or 0. */
    public long getLeaderId() {
        return replica.getRole().getLeaderId();
    }

    public long getTerm() {
        return replica.getTerm();
    }

    public long getCommitIndex() {
        return log.getCommitIndex();
    }

    public long getLastIndex() {
        return log.getLastIndex();
    }

    public LogPosition getLastPosition() {
        return log.getLastPosition();
    }

    /** Returns the log's last position whose index and term are at most those of {@code limit}, or null if that precedes its base. */
    public @Nullable LogPosition findLastPositionAtMost(LogPosition limit) {
        long index = log.getTerms().findLastIndexAtMost(limit);
        return index < 0 ? null : log.getPosition(index);
    }

    /**
     * Takes entries from a replica whose log ends at {@code sourceLast}, which must be more recent than this one. Such a log has every
     * entry of this one that is committed or that can be committed by this replica's acknowledgements, as the log of an elected leader has.
     *
     * @return the position after which the source should send next
     */
    public LogPosition appendCopiedEntries(LogPosition sourceLast, LogPosition previous, List<Entry> entries) {
        if (!sourceLast.isMoreRecentThan(log.getLastPosition())) {
            throw new IllegalArgumentException(
                    "sourceLast must be more recent than " + log.getLastPosition() + ", got " + sourceLast);
        }
        if (!log.getTerms().contains(previous.index(), previous.term())) {
            return log.getPosition(Math.max(log.getTerms().findLastIndexAtMost(previous), log.getBaseIndex()));
        }
        replica.becomeFollower(Math.max(getTerm(), sourceLast.term()), Replica.NO_NODE);
        log.evictWrittenEntries();
        return log.merge(entries) ? log.getPosition(previous.index() + entries.size()) : previous;
    }

    /** Returns the highest index that the log no longer holds. */
    public long getBaseIndex() {
        return log.getBaseIndex();
    }

    /** Returns the index up to which this replica's log is synced. */
    public long getDurableIndex() {
        return log.getDurableIndex();
    }

    /** Returns the highest index that all members held at a recent heartbeat. */
    public long getReplicatedIndex() {
        return replica.getReplicatedIndex();
    }

    /** Returns the index after which a leader's responsive members need entries, also once they have a snapshot. */
    public long computePinnedIndex() {
        if (replica.getRole() instanceof Leader leader) {
            return leader.computePinnedIndex();
        }
        return replica.witness == null ? Long.MAX_VALUE : replica.witness.getPinnedIndex();
    }

    /** Returns the index after which the disk must keep all entries, if the state machine durably holds {@code stateMachineIndex}. */
    public long computeReleasableIndex(long stateMachineIndex) {
        return Math.min(
                log.getDurableIndex(),
                replica.witness == null ? stateMachineIndex : replica.witness.getReleasableIndex());
    }

    /**
     * Returns the index up to which commands may be acknowledged. It is the commit index, unless the group has witnesses: two of the syncs
     * must then be those of full voters, or of a {@linkplain #setReplacementLogStart replacement}, which only the leader knows.
     */
    public long computeRedundantIndex() {
        if (getMembership().witnesses().isEmpty()) {
            return log.getCommitIndex();
        }
        return replica.getRole() instanceof Leader leader ? leader.computeRedundantIndex() : 0;
    }

    /**
     * Tells a leader, for its term, that it is the only live full voter, so that learners log at once; see {@link ReplacementLogging}.
     *
     * @param index the last that another full voter is known to have applied, or {@link #NO_REPLACEMENT_LOG} to end that state
     */
    public void setReplacementLogStart(long index) {
        if (replica.getRole() instanceof Leader leader) {
            leader.setReplacementLogStart(index);
        }
    }

    /** Returns whether this replica leads, and a replacement holds the recent commits. */
    public boolean hasLoggingReplacement() {
        return replica.getRole() instanceof Leader leader && leader.hasLoggingReplacement();
    }

    public long getUncommittedBytes() {
        return log.getUncommittedBytes();
    }

    /** Returns the last membership in the log, committed or not. */
    public Membership getMembership() {
        return replica.getMembership();
    }

    public Membership getMembershipWithoutWitnesses() {
        return log.getMemberships().getLatestWithoutWitnesses();
    }

    public boolean isMembershipCommitted() {
        return log.getMemberships().isLatestCommitted() && !getMembership().isJoint();
    }

    /** Returns the lowest index that {@link #getCommittedEntries} serves. The caller reads earlier ones from disk. */
    public long getFirstCachedIndex() {
        return log.getFirstCachedIndex();
    }

    /** Returns committed entries after {@code afterIndex}: the first, and further ones within {@code maxBytes}. */
    public List<Entry> getCommittedEntries(long afterIndex, int maxBytes) {
        if (afterIndex + 1 < log.getFirstCachedIndex()) {
            throw new IllegalArgumentException(
                    "afterIndex must be at least " + (log.getFirstCachedIndex() - 1) + ", got " + afterIndex);
        }
        return log.getCachedEntries(afterIndex + 1, log.getCommitIndex(), maxBytes);
    }

    public boolean isVerified() {
        return replica.isVerified();
    }

    /** Returns false if this replica knows of no unverified or suspended voter, so that any majority can elect a leader. */
    public boolean mayNeedAllVoters() {
        return !isVerified()
                || !replica.unverifiedVoterIds.isEmpty()
                || !getMembership().suspendedVoters().isEmpty();
    }

    /** Returns whether this replica is verified, and would still be if it restarted on the same disk. */
    boolean isDurablyVerified() {
        return replica.isVerified() && replica.isHardStateDurable();
    }

    /** Returns whether this replica has held all committed entries at some time since its start. */
    public boolean hasCaughtUp() {
        return replica.hasCaughtUp();
    }

    /** Declares, before the first input, that this disk holds every promise of the replica. */
    public void markDiskCurrent() {
        replica.markDiskCurrent();
    }

    /** Returns whether this replica is unverified and the only voter, outgoing ones aside, so that it waits for {@link #markVerified}. */
    public boolean isUnverifiedSoleVoter() {
        return !isVerified() && getMembership().voters().equals(List.of(replica.id));
    }

    /** Declares that this replica's disk has lost none of its promises. */
    public void markVerified() {
        boolean isElectionDue = isUnverifiedSoleVoter();
        replica.markVerified();
        if (isElectionDue) {
            replica.becomeFollower(getTerm(), Replica.NO_NODE).shortenElectionTimeout(0);
        }
    }

    /** Declares that this replica's memory and disk may have been reverted to an earlier state, so that it is unverified as after a start. */
    public void markUnverified() {
        replica.markUnverified();
    }

    /** Returns the new entry's index, or -1 if this replica is not the leader, is a witness or is transferring leadership. */
    public long proposeCommand(byte[] command) {
        return replica.getRole() instanceof Leader leader ? leader.proposeCommand(command) : -1;
    }

    /** Starts a read and returns its id for {@link RaftOutput#completeReads}. It is retried across leader changes. */
    public long requestReadIndex() {
        return replica.reads.addRead();
    }

    /** Lets this replica serve reads as a {@link FencedSurvivor}, and answer one. Call it before the first input. */
    public void setFenceEnvironment(FenceEnvironment environment) {
        replica.survivor = new FencedSurvivor(replica, environment);
    }

    /** Returns whether this replica has no leader, and answers {@link #requestFencedReadIndex} instead. */
    public boolean isFencedSurvivor() {
        return replica.survivor != null && replica.survivor.isServing();
    }

    /** Starts a read while {@link #isFencedSurvivor}, and returns its id for {@link FenceEnvironment#completeFencedReads}. */
    public long requestFencedReadIndex() {
        return Objects.requireNonNull(replica.survivor).addRead();
    }

    /** Returns the commit index, without the entries that only a {@link FencedSurvivor} is known to have committed. */
    public long getLeaderCommitIndex() {
        return replica.survivor == null ? getCommitIndex() : replica.survivor.getLeaderCommitIndex();
    }

    /** Returns the last entry that may be copied to another replica now. A later one awaits this replica's sync. */
    public long getSendableIndex() {
        return replica.getSendableIndex();
    }

    /**
     * Returns whether a change to {@code target} has started. Only a leader without another change starts one, and only
     * if fewer than half of the target's voters are suspended.
     */
    public boolean changeMembership(Membership target) {
        int nodeCount = target.voters().size() + target.learners().size();
        if (target.isJoint() || target.voters().isEmpty() || new HashSet<>(target.listMembers()).size() != nodeCount) {
            throw new IllegalArgumentException(
                    "target must have a voter, no outgoing voters and no repeated node, got " + target);
        }
        return replica.getRole() instanceof Leader leader && leader.changeMembership(target);
    }

    /** Returns whether this replica leads and a transfer to the node is in progress. */
    public boolean transferLeadership(long nodeId) {
        return replica.getRole() instanceof Leader leader && leader.transferLeadership(nodeId);
    }

    /** Spares the others an election timeout if this replica leads. Call it last, before discarding the node. */
    public void prepareToClose() {
        if (replica.getRole() instanceof Leader leader) {
            leader.nominateSuccessor();
        }
    }

    /** Returns whether this replica leads, and the node responds, is verified and holds the recent commits. */
    public boolean isCaughtUp(long nodeId) {
        return replica.getRole() instanceof Leader leader && leader.isCaughtUp(nodeId);
    }

    /** An ineligible replica campaigns only when the others fail to, and as leader hands over as soon as it can. */
    public void setEligibleForLeadership(boolean isEligible) {
        replica.setEligible(isEligible);
    }

    /**
     * Tells a leader which nodes the caller knows to have failed. It excludes such a voter at once, even if that
     * replies. A wrong answer costs only availability.
     */
    public void setFailureDetector(LongPredicate hasFailed) {
        replica.hasFailed = hasFailed;
    }

    /**
     * Tells this replica which nodes, possibly its own, cannot sync at present. Such a voter sends {@link Message.UnsyncedVote}s, and no
     * exclusion relies on it. A wrong answer costs only availability.
     */
    public void setDiskStallDetector(LongPredicate isDiskStalled) {
        replica.isDiskStalled = isDiskStalled;
    }

    /** Tells this replica which nodes it is connected to, so that no leader excludes those for a broken link. A wrong answer costs only availability. */
    public void setConnectionDetector(LongPredicate isConnected) {
        replica.isConnected = isConnected;
    }

    /** Tells a leader which absent voters will return with a current disk. It does not exclude them. A wrong answer costs only availability. */
    public void setReturnDetector(LongPredicate isReturnExpected) {
        replica.isReturnExpected = isReturnExpected;
    }

    /** Asks each leader from now on to exclude this voter while it still replies, because it is about to stop. */
    public void requestExclusion() {
        isStopping = true;
    }

    /** Returns whether this replica leads, and does not intend to exclude the voter although that is absent. */
    public boolean isExclusionWaived(long nodeId) {
        return replica.getRole() instanceof Leader leader && leader.isExclusionWaived(nodeId);
    }

    /** Allows the {@link WitnessDeferral}. {@code distanceNanos} maps a node to what its distance adds to a round trip. A wrong answer costs only time. */
    public void enableWitnessDeferral(LongUnaryOperator distanceNanos) {
        replica.distanceNanos = distanceNanos;
    }

    /**
     * Lets the {@link WitnessDeferral} also defer the second witness, if {@code mayHedge} accepts its id. The caller then runs a timer while {@link
     * #needsHedge}, and calls {@link #handleHedgeTimeout} unless the commit comes first.
     */
    public void enableHedging(LongPredicate mayHedge) {
        replica.mayHedge = mayHedge;
    }

    /** Returns whether this replica leads, and the commit of its last entry waits for all full voters. */
    public boolean needsHedge() {
        return replica.getRole() instanceof Leader leader
                && leader.getDeferral().needsHedge();
    }

    /** Sends the uncommitted entries to a witness. */
    public void handleHedgeTimeout() {
        if (replica.getRole() instanceof Leader leader) {
            leader.getDeferral().handleHedgeTimeout();
        }
    }

    /** Sets the index of an entry that a leader must commit before it answers a read that arrives now. */
    public void setReadBarrier(LongSupplier readBarrier) {
        replica.readBarrier = readBarrier;
    }

    /** Returns the size of the entries in memory. */
    public long getCachedBytes() {
        return log.getCachedBytes();
    }

    /** Keeps at most {@code byteCount} of committed entries in memory, and never more than the options allow. */
    public void limitCachedBytes(long byteCount) {
        maxCachedBytes = (int) Math.min(byteCount, replica.options.maxCachedBytes());
        evictEntries();
    }

    /** Allows the entries up to {@code index} to leave memory. */
    public void setAppliedIndex(long index) {
        appliedIndex = index;
        evictEntries();
    }

    /** Reports that the disk no longer holds the entries up to {@code baseIndex}, which are committed. */
    public void compactTo(long baseIndex) {
        log.compactTo(baseIndex);
    }

    /** Reports that the state machine durably holds {@code position}. The log is discarded unless it contains that. */
    public void restoreFromSnapshot(AppliedPosition position) {
        if (position.term() > getTerm()) {
            replica.becomeFollower(position.term(), Replica.NO_NODE);
        }
        Membership previousMembership = getMembership();
        boolean isDiscarded = log.restore(position);
        if (isDiscarded || !getMembership().equals(previousMembership)) {
            replica.becomeFollower(getTerm(), isLeader() ? Replica.NO_NODE : getLeaderId());
        }
        appliedIndex = position.index();
    }

    public void handleMessage(long senderId, Message message) {
        if (message instanceof Message.VoteRequest request) {
            VoteHandler.handleRequest(replica, senderId, request);
        } else if (message instanceof Message.VoteConfirmationRequest request) {
            VoteHandler.handleConfirmationRequest(replica, senderId, request);
        } else if (message instanceof Message.FromLeader) {
            handleLeaderMessage(senderId, message);
        } else if (message instanceof Message.FenceRequest || message instanceof Message.FenceResponse) {
            handleFenceMessage(senderId, message);
        } else if (message.term() > getTerm()) {
            replica.becomeFollower(message.term(), Replica.NO_NODE);
        } else if (message.term() == getTerm() || message instanceof Message.VoteResponse) {
            replica.getRole().handleMessage(senderId, message); // A pre-vote may come from an earlier term.
        }
    }

    /**
     * Advances time. Replicas that get the same {@code tickNumber} send their heartbeats at the same tick.
     *
     * @return whether the tick needs a {@link #flush}; most ticks of an idle replica do not
     */
    public boolean handleTick(long tickNumber) {
        boolean isHeartbeatDue = tickNumber % replica.options.heartbeatTicks() == 0;
        if (isHeartbeatDue) {
            replica.reads.retryUnanswered();
            if (isStopping && !isLeader() && getLeaderId() != Replica.NO_NODE) {
                replica.output.sendMessage(getLeaderId(), new Message.ExclusionRequest(getTerm()));
            }
        }
        boolean hasSurvivorWork = isHeartbeatDue && replica.survivor != null && replica.survivor.handleHeartbeatTick();
        return replica.getRole().handleTick(isHeartbeatDue) || hasSurvivorWork;
    }

    /** Reports that the writes up to a point returned by {@link #flush} are durable. Points are reported in order. */
    public void handleSync(SyncPoint point) {
        replica.handleSync(point);
    }

    /** Delivers the result of {@link RaftOutput#loadEntries}, which is empty if the entries were compacted. */
    public void handleLoadedEntries(EntryLoad load, List<Entry> entries) {
        if (load.term() == getTerm() && replica.getRole() instanceof Leader leader) {
            leader.handleLoadedEntries(load, entries);
        }
    }

    /** Reports a lost connection. If the node is the leader, the full voters campaign one after another without delay. */
    public void handleDisconnection(long nodeId) {
        if (replica.getRole() instanceof Leader leader) {
            leader.handleDisconnection(nodeId);
        } else if (nodeId == getLeaderId()) {
            List<Long> voters = getMembershipWithoutWitnesses().voters();
            int distance = voters.indexOf(replica.id) - voters.indexOf(nodeId) - 1;
            int rank = Math.floorMod(distance, Math.max(voters.size(), 1));
            replica.becomeFollower(getTerm(), Replica.NO_NODE).shortenElectionTimeout(2 * rank);
        }
    }

    /** Reports a new connection, so that messages that the node has missed are repeated without delay. */
    public void handleConnection(long nodeId) {
        switch (replica.getRole()) {
            case Leader leader -> leader.handleReconnection(nodeId);
            case Candidate candidate -> candidate.repeatRequests();
            case Follower _ -> {}
        }
    }

    /**
     * Sends the messages and issues the writes that the calls since the last flush have made necessary.
     *
     * @return the point to pass to {@link #handleSync} once the writes are durable, or null if there were none
     */
    public @Nullable SyncPoint flush() {
        if (replica.survivor != null) {
            replica.survivor.flush();
        }
        Role flushedRole;
        do {
            flushedRole = replica.getRole();
            flushedRole.flush();
        } while (!flushedRole.equals(replica.getRole()));
        SyncPoint point = replica.writeChanges();
        if (replica.witness != null) {
            replica.witness.flush();
            appliedIndex = log.getCommitIndex();
        }
        evictEntries();
        return point;
    }

    private void handleLeaderMessage(long senderId, Message message) {
        if (message.term() < getTerm()) {
            if (message instanceof Message.Heartbeat) {
                // Deposes the sender. A replica whose term ran ahead could otherwise never follow it.
                replica.output.sendMessage(senderId, new Message.Acknowledgement(getTerm(), 0, 0, false, false));
            }
            return;
        }
        if (message.term() == getTerm() && isLeader()) {
            throw new IllegalStateException(
                    "nodes " + replica.id + " and " + senderId + " both lead term " + getTerm());
        }
        if (message.term() > getTerm() || getLeaderId() != senderId) {
            replica.becomeFollower(message.term(), senderId);
        }
        if (message instanceof Message.LogBase base && isEmptyLearner() && replica.lacksLogBase(base.position())) {
            replica.adoptLogBase(base.position());
            replica.output.requireSnapshot(base.position().index());
        }
        replica.getRole().handleMessage(senderId, message);
    }

    /** One that has a snapshot may be about to be promoted, and must not acknowledge entries that it cannot apply. */
    private boolean isEmptyLearner() {
        return replica.witness == null && appliedIndex == 0 && !getMembership().isVoter(replica.id);
    }

    private void handleFenceMessage(long senderId, Message message) {
        if (message.term() > getTerm()) {
            replica.becomeFollower(message.term(), Replica.NO_NODE);
        }
        if (replica.survivor != null && message instanceof Message.FenceRequest request) {
            replica.survivor.handleRequest(senderId, request);
        } else if (replica.survivor != null && message instanceof Message.FenceResponse response) {
            replica.survivor.handleResponse(senderId, response);
        }
    }

    private void evictEntries() {
        long unusedIndex = replica.getRole() instanceof Leader leader ? leader.computeUnusedIndex() : Long.MAX_VALUE;
        log.evictEntries(Math.min(appliedIndex, unusedIndex), maxCachedBytes);
    }
}
