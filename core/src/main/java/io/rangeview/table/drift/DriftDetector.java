package io.rangeview.table.drift;

import io.rangeview.raft.Membership;
import io.rangeview.table.drift.ChainMatches.Match;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides, from the delta chains of a range's voters and from audits, how far one replica may serve and whether it must discard its
 * rows. It has no clock, thread or I/O: reports, audit findings and ticks come in, and {@link Actions} go out.
 *
 * <pre>
 * agreed    -> disputed   a voter's chain differs after the last index at which a majority matched
 * disputed  -> agreed     a majority matches at that index or later
 * disputed  -> auditing   3 s have passed; a running majority decides sooner, and without a scan
 * auditing  -> audited    the rows match their digests, and the candidates are listed
 * audited   -> agreed     as from disputed, which an auditing replica can too
 * any       -> discarded  it differs from a chain on which a majority agrees
 * any       -> discarded  a dry run has marked it, and it differs from an undamaged voter
 * auditing  -> discarded  its rows do not match their digests
 * audited   -> discarded  it has failed, and a contradicting voter has passed
 * </pre>
 *
 * <p>Invariant: the chain at the <em>verified</em> index has matched another voter's, or this replica is the only voter or a {@link SoleSurvivor}. In a dispute, and among five voters, it has
 * matched a majority's. So two of five with equal drift neither confirm each other nor outvote a third.
 *
 * <p>Each cause of drift leaves a trace that an audit finds. A row that changed in the store keeps its table from matching the digest, also
 * after it is overwritten. A missed update is a <em>candidate</em>: a successful write without a row change. A candidate alone proves nothing,
 * because a write can rightly have no effect, so one that both sides list does not count.
 */
public final class DriftDetector {
    /** With fewer voters, two replicas that drift alike leave no intact majority that could contradict them. */
    private static final int MIN_VOTERS_FOR_MAJORITY = 5;

    static final long AUDIT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** The present state of the replica. */
    public interface LocalState {
        /** Returns the membership without witnesses, which have no chain. */
        Membership getMembership();

        /** Returns whether the replica leads a group with witnesses, whose commits need no other replica. */
        boolean leadsWitnesses();

        /** Returns whether the replica serves reads without a leader, so that the other replicas cannot catch up with it. */
        boolean isFenced();

        boolean isReachable(long nodeId);

        /** Returns the last candidate since the replica opened whose write it has not merged with the stored rows, or 0. */
        long getLastUnmergedCandidateIndex();

        boolean isDamaged();

        /** Returns whether the replica has reported drift before, and serves because no snapshot arrived. */
        boolean isSuspect();

        /** Returns whether a dry run has found that the rows of a table do not match their digest. */
        boolean hasDriftMarks();
    }

    /** What the caller must do. */
    public interface Actions {
        /** Reports that {@link #getVerifiedIndex} has risen to {@code index}. */
        void handleVerified(long index, long chain);

        /** Asks every voter for its chain, because that of {@code voterId} has started a dispute at {@code index}. */
        void requestChains(long voterId, long index);

        /** Sends a {@link ChainReport.Kind#MAJORITY} report. */
        void sendMajorityChain(long nodeId, long index, long chain);

        /**
         * Scans the rows and lists the candidates after {@code majorityIndex}. It ends with {@link #handleDamagedRows} or {@link
         * #handleCandidates}.
         */
        void startAudit(long majorityIndex);

        /** Confirms the leadership, lists the unmerged candidates after {@link #getMajorityIndex} and calls {@link #handlePassedEntryAudit} if there is none. It first checks the rows that unconfirmed entries have read. */
        void startEntryAudit();

        /** Checks the rows that the applied entries have read, and then calls {@link #handleAuditedChain}. */
        void auditAppliedChain();

        /** Closes the replica, and replaces its rows with a snapshot. */
        void discardRows(String cause);

        /**
         * Shows the operator, at each tick, that the audits do not decide.
         *
         * @param missedIndex an update that this replica has missed before the other can have missed one, if no further voter can decide
         */
        void reportUndecidedDispute(OptionalLong missedIndex);
    }

    /** The audit of the entries after {@code majorityIndex}. */
    private static final class Audit {
        final long majorityIndex;
        final long startNanos;
        boolean isStarted;
        boolean isFinished;

        /** False if the candidates cannot be listed. */
        boolean hasCandidateList;

        Audit(long majorityIndex, long startNanos) {
            this.majorityIndex = majorityIndex;
            this.startNanos = startNanos;
        }
    }

    private final long nodeId;
    private final LocalState local;
    private final Actions actions;
    private final ChainMatches matches;
    private final PeerDamage peerDamage;
    private final SoleSurvivor survivor = new SoleSurvivor();

    /** The voters that contradict this replica, with the latest result of their audit. Empty without a dispute. */
    private final Map<Long, AuditResult> contradictions = new HashMap<>();

    /** The index of the last own chain. */
    private long reportedIndex;

    private long mismatchIndex;

    /** While it is false, no voter is contradicting or outvoted, and a report touches no collection. */
    private boolean hasSeenMismatch;

    private @Nullable Audit audit;

    /** Those of this replica's audit. Empty without a dispute. */
    private List<Long> candidateIndexes = List.of();

    /** Those that a contradicting voter has last reported. */
    private List<Long> peerCandidateIndexes = List.of();

    /** Whether every voter that may still state a chain contradicts this replica. */
    private boolean areOtherChainsLost;

    public DriftDetector(long nodeId, LocalState local, Actions actions) {
        this.nodeId = nodeId;
        this.local = local;
        this.actions = actions;
        this.matches = new ChainMatches(nodeId);
        this.peerDamage = new PeerDamage(nodeId);
    }

    /** Returns the index up to which the replica may serve. A dispute lowers it to {@link #getMajorityIndex}. */
    public long getVerifiedIndex() {
        return getVerifiedMatch().index();
    }

    /** As {@link #getVerifiedIndex}, without the entries that the replica has served as a {@link SoleSurvivor}. */
    public long getConfirmedIndex() {
        return getConfirmedMatch().index();
    }

    public long getConfirmedChain() {
        return getConfirmedMatch().chain();
    }

    /** Returns whether only witnesses are left beside this replica, or a returning one has not matched its chain yet. */
    public boolean isSoleSurvivor() {
        return survivor.isActive();
    }

    /** Returns whether the replica is a sole survivor that has passed its audit. */
    public boolean isServingAlone() {
        return survivor.isServing();
    }

    /** Returns the last index at which the chains of a majority of the voters have matched this replica's. */
    public long getMajorityIndex() {
        return matches.getMajorityMatch().index();
    }

    /** Returns whether a voter has contradicted this replica, and no majority has confirmed it since. */
    public boolean isDisputed() {
        return mismatchIndex > getMajorityIndex();
    }

    /** Returns those of {@code voterIds} whose chains have not matched at {@code index}, which no majority has confirmed. In a dispute, that is all. */
    public List<Long> listUnmatchedVoters(List<Long> voterIds, long index) {
        return voterIds.stream()
                .filter(voterId -> isDisputed() || !matches.hasMatched(voterId, index))
                .toList();
    }

    /** Returns whether this replica is contradicted by a voter that has not failed its audit. */
    public boolean hasCredibleContradiction() {
        return contradictions.values().stream().anyMatch(result -> result != AuditResult.FAILED);
    }

    public PeerDamage getPeerDamage() {
        return peerDamage;
    }

    public List<Long> getCandidateIndexes() {
        return candidateIndexes;
    }

    public AuditResult getAuditResult() {
        if (local.isSuspect()) {
            return AuditResult.FAILED;
        }
        Audit current = findAudit(getMajorityIndex());
        if (current == null || !current.isFinished) {
            return AuditResult.UNKNOWN;
        }
        return current.hasCandidateList && areCandidatesShared(candidateIndexes)
                ? AuditResult.PASSED
                : AuditResult.FAILED;
    }

    /**
     * Returns whether the writes at {@code indexes} have changed no row of a contradicting voter either. After an update that it has missed,
     * that may be its mistake, so it counts only if no further voter can decide.
     */
    public boolean areCandidatesShared(List<Long> indexes) {
        return areOtherChainsLost
                ? peerCandidateIndexes.containsAll(indexes)
                : peerCandidateIndexes.stream()
                        .filter(index -> index > getMajorityIndex())
                        .limit(indexes.size())
                        .toList()
                        .equals(indexes);
    }

    /** Takes what a report says about its sender, as soon as it arrives. */
    public void recordSenderState(long senderId, ChainReport report) {
        peerDamage.recordTables(senderId, report.damagedTables());
        if (hasSeenMismatch) {
            contradictions.replace(senderId, report.auditResult());
        }
        if (local.getMembership().isVoter(senderId)) {
            survivor.endSilence();
        }
    }

    /** Takes the other voters that may still state a chain, when a replica has requested a snapshot. */
    public void recordAnsweringVoters(List<Long> voterIds) {
        areOtherChainsLost |=
                !contradictions.isEmpty() && contradictions.keySet().containsAll(voterIds);
    }

    /** Takes the replica's applied chain, which verifies itself if there is no other voter. */
    public void handleOwnChain(long index, long chain) {
        reportedIndex = index;
        if (isOnlyVoter()) {
            addMatch(nodeId, new Match(index, chain));
        } else if (survivor.isServing()) {
            actions.auditAppliedChain();
        }
    }

    /** Takes the replica's chain at an index up to which no unconfirmed entry has read a drifted row. */
    public void handleAuditedChain(long index, long chain) {
        if (mayServeAlone() && local.getLastUnmergedCandidateIndex() <= getConfirmedIndex()) {
            long previousIndex = getVerifiedIndex();
            survivor.handleAuditedChain(new Match(index, chain));
            reportVerifiedAfter(previousIndex);
        }
    }

    /** Lets a later tick start the audit again. */
    public void cancelEntryAudit() {
        survivor.deactivate();
    }

    public void handlePassedEntryAudit() {
        survivor.handlePassedAudit();
    }

    /** Returns whether one match is not enough, because two replicas with equal drift could confirm each other beside an intact majority. */
    public boolean requiresMajority() {
        return local.getMembership().voters().size() >= MIN_VOTERS_FOR_MAJORITY;
    }

    public boolean isOnlyVoter() {
        Membership membership = local.getMembership();
        return !membership.isJoint() && membership.voters().size() == 1 && membership.isVoter(nodeId);
    }

    /** Takes a report once the replica has {@code ownChain} at its index. */
    public void handleReport(long senderId, ChainReport report, long ownChain) {
        if (!local.getMembership().isVoter(senderId)) {
            if (report.chain() != ownChain) {
                sendMajorityChain(senderId);
            }
        } else if (report.chain() == ownChain) {
            if (hasSeenMismatch && report.index() >= mismatchIndex) {
                peerDamage.recordMatch(senderId);
            }
            addMatch(senderId, new Match(report.index(), ownChain));
        } else if (report.kind() == ChainReport.Kind.MAJORITY && !report.isSenderDamaged()) {
            actions.discardRows("its delta chain differs from the majority's at index " + report.index());
        } else if (!report.isSenderDamaged() && !local.isDamaged() && local.hasDriftMarks()) {
            // Its chain is no evidence, so two such replicas must not form a majority against an intact one.
            actions.discardRows(
                    "a dry run has found drift in it, and its delta chain differs from that of node " + senderId);
        } else if (!report.isSenderDamaged() || local.isDamaged()) {
            // The chain of a damaged replica is no evidence against an undamaged one.
            handleMismatch(senderId, report);
        }
    }

    /** Takes the finding of an audit, however old, that the rows do not match their digests. */
    public void handleDamagedRows() {
        actions.discardRows("its delta chain differs from another replica's, and its rows do not match their digests");
    }

    /**
     * Ends the audit that was started at {@code majorityIndex}.
     *
     * @param indexes null if the candidates cannot be listed
     */
    public void handleCandidates(long majorityIndex, @Nullable List<Long> indexes) {
        Audit current = findAudit(majorityIndex);
        if (current != null && majorityIndex == getMajorityIndex()) {
            current.isFinished = true;
            current.hasCandidateList = indexes != null;
            candidateIndexes = indexes == null ? candidateIndexes : indexes;
        }
    }

    public void handleTick(long nowNanos) {
        advanceSurvivor(nowNanos);
        if (!isDisputed()) {
            audit = null;
            return;
        }
        AuditResult ownResult = getAuditResult();
        if (ownResult != AuditResult.UNKNOWN && contradictions.containsValue(ownResult)) {
            actions.reportUndecidedDispute(findFirstMissedUpdate());
        }
        Audit current = findAudit(getMajorityIndex());
        if (local.isSuspect()) {
            audit = null;
        } else if (current == null) {
            audit = new Audit(getMajorityIndex(), nowNanos + AUDIT_DELAY_NANOS);
        } else if (!current.isStarted && nowNanos - current.startNanos >= 0) {
            current.isStarted = true;
            actions.startAudit(current.majorityIndex);
        }
    }

    private void advanceSurvivor(long nowNanos) {
        survivor.handleTick();
        if (!mayServeAlone()) {
            survivor.deactivate();
        }
        if (reportedIndex <= getConfirmedIndex()) {
            survivor.endSilence();
        } else if (survivor.continueSilence(nowNanos, mayServeAlone(), !local.isFenced() && hasReachablePeer())) {
            actions.startEntryAudit();
        }
    }

    private boolean hasReachablePeer() {
        return local.getMembership().voters().stream()
                .anyMatch(voterId -> voterId != nodeId && local.isReachable(voterId));
    }

    private boolean mayServeAlone() {
        return (local.leadsWitnesses() || local.isFenced())
                && !isDisputed()
                && !local.isSuspect()
                && !local.isDamaged();
    }

    private Match getVerifiedMatch() {
        return isDisputed()
                ? getConfirmedMatch()
                : ChainMatches.selectLater(getConfirmedMatch(), survivor.getServedChain());
    }

    private Match getConfirmedMatch() {
        return isDisputed() || requiresMajority() ? matches.getMajorityMatch() : matches.getLatestMatch();
    }

    private @Nullable Audit findAudit(long majorityIndex) {
        return audit != null && audit.majorityIndex == majorityIndex ? audit : null;
    }

    private void addMatch(long voterId, Match match) {
        long previousIndex = getVerifiedIndex();
        matches.addMatch(voterId, match, local.getMembership());
        if (hasSeenMismatch && !contradictions.isEmpty() && !isDisputed()) {
            contradictions.clear();
            candidateIndexes = List.of();
            peerCandidateIndexes = List.of();
            areOtherChainsLost = false;
        }
        if (!local.isFenced() || getConfirmedIndex() >= reportedIndex) {
            survivor.handleMatch(match.index());
        }
        reportVerifiedAfter(previousIndex);
    }

    private void reportVerifiedAfter(long previousIndex) {
        Match verified = getVerifiedMatch();
        if (verified.index() > previousIndex) {
            actions.handleVerified(verified.index(), verified.chain());
        }
    }

    /** A mismatch alone changes no rows, as either side may be wrong. Each side sends its last majority chain, which the other may contradict. */
    private void handleMismatch(long senderId, ChainReport report) {
        boolean wasDisputed = isDisputed();
        hasSeenMismatch = true;
        mismatchIndex = Math.max(mismatchIndex, report.index());
        sendMajorityChain(senderId);
        if (report.index() <= getMajorityIndex()) {
            peerDamage.markOutvoted(senderId);
            return;
        }
        if (!wasDisputed) {
            actions.requestChains(senderId, report.index());
        }
        if (report.kind() == ChainReport.Kind.MAJORITY) {
            peerDamage.markOutvoted(nodeId);
        }
        contradictions.put(senderId, report.auditResult());
        if (!report.candidateIndexes().isEmpty()) {
            peerCandidateIndexes = report.candidateIndexes();
        }
        if (report.auditResult() == AuditResult.PASSED && getAuditResult() == AuditResult.FAILED) {
            actions.discardRows("its delta chain at index " + report.index() + " differs from that of node " + senderId
                    + ", which has intact rows and has missed no update");
        }
    }

    private void sendMajorityChain(long recipientId) {
        Match match = matches.getMajorityMatch();
        if (match.index() > 0 && !local.hasDriftMarks()) {
            actions.sendMajorityChain(recipientId, match.index(), match.chain());
        }
    }

    private OptionalLong findFirstMissedUpdate() {
        // A failed audit without candidates could not list them.
        if (!areOtherChainsLost || peerCandidateIndexes.isEmpty()) {
            return OptionalLong.empty();
        }
        return Stream.concat(candidateIndexes.stream(), peerCandidateIndexes.stream())
                .filter(index -> index > getMajorityIndex()
                        && candidateIndexes.contains(index) != peerCandidateIndexes.contains(index))
                .min(Comparator.naturalOrder())
                .filter(candidateIndexes::contains)
                .map(OptionalLong::of)
                .orElseGet(OptionalLong::empty);
    }
}
