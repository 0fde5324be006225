package io.rangeview.raft;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The state that outlives a {@link Role}, and the transitions between roles. */
final class Replica {
    static final long NO_NODE = 0;
    private static final int MAX_CAMPAIGN_TIMEOUT_FACTOR = 4;

    private record WithheldMessage(long recipientId, Message message) {}

    final long id;
    final RaftOptions options;
    final RaftOutput output;
    final RandomGenerator random;
    final ReplicaLog log;
    final ReadRequests reads;
    final LongPredicate isDiskLost;
    /** See {@link RaftNode#setFailureDetector}. */
    LongPredicate hasFailed = _ -> false;
    /** See {@link RaftNode#setDiskStallDetector}. */
    LongPredicate isDiskStalled = _ -> false;

    /** See {@link RaftNode#setConnectionDetector}. */
    LongPredicate isConnected = _ -> false;
    /** See {@link RaftNode#setReturnDetector}. */
    LongPredicate isReturnExpected = _ -> false;

    /** See {@link RaftNode#enableWitnessDeferral}. */
    @Nullable
    LongUnaryOperator distanceNanos;

    /** See {@link RaftNode#enableHedging}. */
    LongPredicate mayHedge = _ -> false;

    LongSupplier readBarrier = () -> 0;

    /** Null if the replica has a state machine. */
    @Nullable
    Witness witness;

    /** Null if the replica serves no read without a leader. */
    @Nullable
    FencedSurvivor survivor;

    private final List<WithheldMessage> withheldMessages = new ArrayList<>();
    private HardState hardState;

    /** Starts above the durable version, so that the recovered state is synced before anything relies on it. */
    private long hardStateVersion = 1;

    private long flushedHardStateVersion;
    private long durableHardStateVersion;
    private Role role;
    private int campaignTimeoutFactor = 1;

    /** The voters whose latest answer to a campaign of this replica was unverified. */
    final Set<Long> unverifiedVoterIds = new HashSet<>();

    private boolean isVerified;
    private boolean hasCaughtUp;
    private boolean isEligible = true;
    private boolean isYielding;
    private long replicatedIndex;
    /** The last term in which this replica has led since its start, or 0. */
    private long ledTerm;

    Replica(
            long id,
            RaftOptions options,
            RecoveredState state,
            RaftOutput output,
            RandomGenerator random,
            LongPredicate isDiskLost) {
        this.id = id;
        this.isDiskLost = isDiskLost;
        this.options = options;
        this.output = output;
        this.random = random;
        log = new ReplicaLog(state, output);
        reads = new ReadRequests(drawRequestId(random), output::completeReads);
        hardState = state.hardState();
        role = new Follower(this, NO_NODE);
    }

    /** Returns a positive id that no request before a restart has used, with room to count up from it. */
    static long drawRequestId(RandomGenerator random) {
        return random.nextLong(1, 1L << 55);
    }

    Role getRole() {
        return role;
    }

    HardState getHardState() {
        return hardState;
    }

    long getTerm() {
        return hardState.term();
    }

    Membership getMembership() {
        return log.getMemberships().getLatest();
    }

    Quorum getQuorum() {
        return log.getMemberships().getQuorum();
    }

    boolean isVerified() {
        return isVerified;
    }

    boolean hasCaughtUp() {
        return hasCaughtUp;
    }

    boolean hasLedCurrentTerm() {
        return ledTerm == getTerm();
    }

    /** Returns the last entry that may leave this replica. A {@link FencedSurvivor} relies on the leader of a bare majority having synced what it sent. */
    long getSendableIndex() {
        return log.getMemberships().hasBareMajorityWith(id) && log.getTerms().getLastTerm() == ledTerm
                ? log.getDurableIndex()
                : log.getLastIndex();
    }

    boolean isEligible() {
        return isEligible && witness == null && !isYielding();
    }

    /** Steps down, and stays ineligible until another full voter is connected, so that no witness returns the leadership needlessly. */
    void yieldLeadership() {
        isYielding = true;
        becomeFollower(getTerm(), NO_NODE);
    }

    boolean isYielding() {
        Membership membership = getMembership();
        isYielding = isYielding
                && membership.voters().stream()
                        .noneMatch(
                                nodeId -> nodeId != id && membership.isFullVoter(nodeId) && isConnected.test(nodeId));
        return isYielding;
    }

    void setEligible(boolean isEligible) {
        this.isEligible = isEligible;
    }

    long getReplicatedIndex() {
        return replicatedIndex;
    }

    void setReplicatedIndex(long replicatedIndex) {
        this.replicatedIndex = replicatedIndex;
    }

    boolean isHardStateDurable() {
        return durableHardStateVersion == hardStateVersion;
    }

    boolean mayCampaign() {
        return !hardState.isLogDiscarded() && log.getMemberships().mayCampaign(id);
    }

    int drawElectionTicks() {
        return random.nextInt(options.minElectionTicks(), options.maxElectionTicks());
    }

    int drawCampaignTicks() {
        return campaignTimeoutFactor * drawElectionTicks();
    }

    /** A vote needs a sync, and a pre-vote does not. So a voter whose disk is slower than the timeout would otherwise fail every campaign. */
    void recordUnansweredCampaign() {
        campaignTimeoutFactor = Math.min(2 * campaignTimeoutFactor, MAX_CAMPAIGN_TIMEOUT_FACTOR);
    }

    /** Follows {@code leaderId}, which may be {@link #NO_NODE}, in {@code term}. */
    Follower becomeFollower(long term, long leaderId) {
        if (term > getTerm()) {
            saveHardState(new HardState(term, NO_NODE, hardState.isLogDiscarded()));
        }
        if (leaderId != NO_NODE) {
            campaignTimeoutFactor = 1;
        }
        Follower follower = new Follower(this, leaderId);
        changeRole(follower);
        return follower;
    }

    void becomePreCandidate() {
        changeRole(new Candidate(this, true));
    }

    void becomeCandidate() {
        saveHardState(new HardState(getTerm() + 1, id, false));
        changeRole(new Candidate(this, false));
    }

    /** The quorum that elected this replica has confirmed its log and term, which verifies it. */
    void becomeLeader() {
        markVerified();
        campaignTimeoutFactor = 1;
        ledTerm = getTerm();
        changeRole(new Leader(this));
    }

    /** Records the vote, and sends {@code response} once it is durable. */
    void grantVote(long candidateId, Message response) {
        saveHardState(new HardState(getTerm(), candidateId, false));
        withheldMessages.add(new WithheldMessage(candidateId, response));
    }

    /**
     * Verifies a replica that {@code leaderId} has caught up. A forgotten vote in this term is not cast again.
     *
     * <p>One with a discarded log is verified only by the next call, after its hard state is durable. It could otherwise
     * be promoted, restart as a voter that refuses to vote, and block every unanimous election.
     */
    void markCaughtUp(long leaderId) {
        if (!hardState.isLogDiscarded()) {
            markVerified();
        }
        if (hardState.votedFor() == NO_NODE || hardState.isLogDiscarded()) {
            saveHardState(new HardState(getTerm(), leaderId, false));
        }
    }

    void markVerified() {
        isVerified = true;
        hasCaughtUp = true;
    }

    /**
     * A reverted leader may have reused the indexes of entries that it had sent and forgotten. So it drops its own uncommitted entries. That breaks
     * no promise, because only the leader itself counts its copy of them.
     */
    void markUnverified() {
        isVerified = false;
        hasCaughtUp = false;
        withheldMessages.clear();
        long leaderId = role.getLeaderId();
        log.dropUncommittedEntries(ledTerm);
        becomeFollower(getTerm(), leaderId == id ? NO_NODE : leaderId);
    }

    /** A replica that has deleted its log has lost promises, whatever its disk. */
    void markDiskCurrent() {
        isVerified |= !hardState.isLogDiscarded();
    }

    boolean lacksLogBase(AppliedPosition position) {
        return position.index() > log.getCommitIndex() && !log.getTerms().contains(position.index(), position.term());
    }

    /** Continues the log after {@code position}, without a snapshot. It acknowledges no index until that is durable. */
    void adoptLogBase(AppliedPosition position) {
        log.restore(position);
        hardStateVersion++;
    }

    /** Writes the new entries, and returns the point to sync to if anything was written since the last call. */
    @Nullable
    SyncPoint writeChanges() {
        boolean hasWritten = log.writeEntries() || flushedHardStateVersion != hardStateVersion;
        flushedHardStateVersion = hardStateVersion;
        return hasWritten ? new SyncPoint(hardStateVersion, log.getTruncationCount(), log.getLastIndex()) : null;
    }

    void handleSync(SyncPoint point) {
        log.handleSync(point);
        durableHardStateVersion = Math.max(durableHardStateVersion, point.hardStateVersion());
        if (isHardStateDurable() && !withheldMessages.isEmpty()) {
            withheldMessages.forEach(withheld -> output.sendMessage(withheld.recipientId(), withheld.message()));
            withheldMessages.clear();
        }
    }

    private void saveHardState(HardState newHardState) {
        hardState = newHardState;
        hardStateVersion++;
        output.saveHardState(newHardState);
    }

    private void changeRole(Role newRole) {
        if (newRole.getLeaderId() != NO_NODE) {
            unverifiedVoterIds.clear();
            if (survivor != null) {
                survivor.handleLeader(newRole.getLeaderId());
            }
        }
        role = newRole;
        reads.retryUnanswered();
    }
}
