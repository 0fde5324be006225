package io.rangeview.table.replica;

import io.rangeview.raft.Membership;
import io.rangeview.replication.QuorumStatus.WaitCause;
import io.rangeview.replication.RaftGroup;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.table.apply.AppliedBatch;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.drift.ChainReport;
import io.rangeview.table.drift.DriftDetector;
import io.rangeview.table.drift.FollowerLag;
import io.rangeview.table.slice.SliceDigests;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges one replica's delta chain with those of the range's voters, so that a replica which silently skipped or misapplied an
 * entry is found within about a second. Its {@link DriftDetector} draws the conclusions, and this class carries them out.
 *
 * <p>Among three voters one match is enough to serve, and the leader applies first. So a follower reports each chain to the leader, and to the other followers only
 * once in a check interval, which their {@link AbsenceDetector} needs, or while it disagrees with a voter. Among five it reports each chain to all.
 *
 * <p>Under pressure, a follower's batch spans many of the leader's ({@link ApplyPacer}), and needs only the last of their chains. So
 * the leader then withholds its announcements, and answers those of the followers.
 */
public final class ChainVerifier {
    private static final Logger LOGGER = LoggerFactory.getLogger(ChainVerifier.class);
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Only an audit needs a recent match of a majority, so a replica that is verified asks for one less often. */
    private static final long MAJORITY_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Below this, the followers' delay is too short to pay for the round trip that a reply adds to the view lag. */
    private static final double MIN_WITHHOLDING_PRESSURE = 0.25;

    private final ReplicaEnvironment environment;
    private final ShardRuntime runtime;
    private final ChainSender sender;
    private final BaseReplica replica;
    private final ReplicaObserver observer;
    private final IndexWaiters waiters = new IndexWaiters();
    private final FollowerLag followerLag = new FollowerLag();
    private final DriftDetector detector;
    private final SurvivorAudit survivorAudit;
    private final long openingIndex;
    private long observedIndex;
    private long checkedIndex;
    private long lastCheckNanos;
    private long lastBroadcastNanos;
    private long lastWithheldNanos;
    private long lastMajorityNanos;
    private boolean hasLoggedDispute;
    private long loggedMissedIndex;

    ChainVerifier(ReplicaEnvironment environment, ChainSender sender, BaseReplica replica, ReplicaObserver observer) {
        this.environment = environment;
        this.runtime = environment.runtime();
        this.detector = new DriftDetector(runtime.nodeId(), new ReplicaState(), new DetectorActions());
        this.survivorAudit = new SurvivorAudit(environment, replica, detector);
        this.sender = sender;
        this.replica = replica;
        this.observer = observer;
        this.openingIndex = replica.getAppliedIndex();
        this.lastCheckNanos = runtime.getNowNanos() - CHECK_INTERVAL_NANOS;
        this.lastBroadcastNanos = lastCheckNanos;
        this.lastWithheldNanos = lastCheckNanos;
        this.lastMajorityNanos = lastCheckNanos;
    }

    /** Waits until the replica has applied {@code index} and its chain has matched at that index or later. */
    public void awaitVerified(long index, IndexWaiters.Callback callback) {
        if (replica.isClosed() || index <= getVerifiedIndex()) {
            callback.handleResult(!replica.isClosed());
        } else {
            replica.requestApply(index);
            waiters.addWaiter(index, runtime.getNowNanos(), callback);
            startCheckIfAwaited();
        }
    }

    /** See {@link DriftDetector#isDisputed}. */
    public boolean hasUnresolvedMismatch() {
        return detector.isDisputed();
    }

    DriftDetector getDetector() {
        return detector;
    }

    /** Returns whether a majority has confirmed all that the replica had applied before it opened; a restart forgets mismatches. */
    boolean wasVerifiedSinceOpening() {
        return detector.getMajorityIndex() >= openingIndex;
    }

    /** Returns the digests at the applied index, which only the event loop may read. */
    public SliceDigests getSliceDigests() {
        return survivorAudit.getSliceDigests();
    }

    boolean areOtherVotersDamaged() {
        return detector.getPeerDamage().areAllDamaged(listVoters());
    }

    /** Returns whether there is no other voter, or the reports of the peers show that the table is intact there. */
    boolean isTableIntactOnPeers(int tableId) {
        return detector.isOnlyVoter() || detector.getPeerDamage().isTableIntact(tableId);
    }

    public long getVerifiedIndex() {
        return detector.getVerifiedIndex();
    }

    /** Returns how far the fastest other voter is behind this replica, or 0 after a fault that refusing writes would not cure. */
    long getFollowerLagNanos() {
        long nowNanos = runtime.getNowNanos();
        long lagNanos = followerLag.getLagNanos(nowNanos);
        return lagNanos > 0 && followerLag.isStalled(nowNanos) && !awaitsSlowVoter() ? 0 : lagNanos;
    }

    /** Such a voter confirms nothing until it has caught up with the last match. With witnesses, a replacement takes its place. */
    private boolean awaitsSlowVoter() {
        Membership membership = replica.getRaftGroup().getMembership();
        return membership.witnesses().isEmpty()
                && membership.voters().stream()
                        .anyMatch(nodeId -> nodeId != runtime.nodeId()
                                && environment.isSlow().test(nodeId)
                                && environment.transport().isReachable(nodeId));
    }

    /** Call this before the replica advances its applied index to the end of {@code batch}. */
    void addBatch(AppliedBatch batch) {
        survivorAudit.addBatch(batch);
    }

    /** Announces the chain after a batch with view deltas, unless a check has. Its recipients do the same, or reply if they have not. */
    void announceChain() {
        startCheckIfAwaited();
        if (replica.isClosed() || checkedIndex == replica.getAppliedIndex()) {
            return;
        }
        ChainReport report = startReport(ChainReport.Kind.ANNOUNCEMENT);
        if (mayWithholdAnnouncement()) {
            lastWithheldNanos = runtime.getNowNanos();
            return;
        }
        for (long nodeId : selectRecipients()) {
            if (nodeId != runtime.nodeId()) {
                // Only view deltas wait for it. A read that needs a confirmation starts a check.
                sender.sendDeferrable(nodeId, report);
            }
        }
    }

    void startCheckIfAwaited() {
        if (checkedIndex <= getVerifiedIndex() && waiters.getLowestIndex() <= replica.getAppliedIndex()) {
            startCheck(selectRecipients());
        }
    }

    void handleTick() {
        long nowNanos = runtime.getNowNanos();
        waiters.failExpired(nowNanos);
        detector.handleTick(nowNanos);
        survivorAudit.handleTick();
        boolean isMajorityOverdue = replica.getAppliedIndex() > detector.getMajorityIndex()
                && nowNanos - lastMajorityNanos >= MAJORITY_CHECK_INTERVAL_NANOS;
        // The reply to a damaged replica shows whether another one can replace it.
        if ((replica.getAppliedIndex() > getVerifiedIndex() || replica.isDamaged() || isMajorityOverdue)
                && nowNanos - lastCheckNanos >= CHECK_INTERVAL_NANOS) {
            lastMajorityNanos = nowNanos;
            startCheck(listVoters());
        }
    }

    void handleReport(long senderId, ChainReport report) {
        detector.recordSenderState(senderId, report);
        if (report.kind() == ChainReport.Kind.CHECK || report.kind() == ChainReport.Kind.MAJORITY) {
            replica.requestApply(report.index());
        } else if (report.index() <= detector.getMajorityIndex() && !isAnnouncementAwaitingReply(report)) {
            return;
        }
        if (replica.hasRecentChain(report.index())) {
            compareChains(senderId, report, replica.getRecentChain(report.index()));
            return;
        }
        replica.addApplyWaiter(report.index(), isApplied -> {
            if (isApplied) {
                replica.findChain(report.index(), chain -> {
                    if (chain != null) {
                        compareChains(senderId, report, chain);
                    }
                });
            }
        });
    }

    void broadcastPin(long index) {
        for (long nodeId :
                replica.getRaftGroup().getMembershipWithoutWitnesses().listMembers()) {
            sendReport(nodeId, ChainReport.Kind.PIN, index, 0);
        }
    }

    void close() {
        waiters.failAll();
    }

    private void startCheck(List<Long> recipientIds) {
        if (replica.isClosed()) {
            return;
        }
        checkedIndex = replica.getAppliedIndex();
        lastCheckNanos = runtime.getNowNanos();
        ChainReport report = startReport(ChainReport.Kind.CHECK);
        for (long nodeId : recipientIds) {
            sendReport(nodeId, report.kind(), report.index(), report.chain());
        }
    }

    /** Returns a report of the applied chain, whose confirmation is due from now on. */
    private ChainReport startReport(ChainReport.Kind kind) {
        long index = replica.getAppliedIndex();
        long chain = replica.getAppliedChain();
        if (index > getVerifiedIndex()) {
            followerLag.recordReport(index, runtime.getNowNanos());
        }
        detector.handleOwnChain(index, chain);
        return createReport(kind, index, chain);
    }

    private boolean mayWithholdAnnouncement() {
        return replica.getRaftGroup().isLeader()
                && runtime.foregroundWorkers().getPressure() >= MIN_WITHHOLDING_PRESSURE
                && runtime.getNowNanos() - lastBroadcastNanos < CHECK_INTERVAL_NANOS;
    }

    private boolean isAnnouncementAwaitingReply(ChainReport report) {
        return report.kind() == ChainReport.Kind.ANNOUNCEMENT
                && runtime.getNowNanos() - lastWithheldNanos < CHECK_INTERVAL_NANOS;
    }

    private List<Long> selectRecipients() {
        RaftGroup group = replica.getRaftGroup();
        long nowNanos = runtime.getNowNanos();
        boolean reliesOnLeader = !group.isLeader()
                && group.getMembershipWithoutWitnesses().isVoter(group.getLeaderId())
                && !hasUnresolvedMismatch()
                && !detector.requiresMajority();
        if (reliesOnLeader && nowNanos - lastBroadcastNanos < CHECK_INTERVAL_NANOS) {
            return List.of(group.getLeaderId());
        }
        lastBroadcastNanos = nowNanos;
        return listVoters();
    }

    /** Includes the learners while the membership is joint. */
    private List<Long> listVoters() {
        Membership membership = replica.getRaftGroup().getMembershipWithoutWitnesses();
        return membership.isJoint() ? membership.listMembers() : membership.voters();
    }

    private void compareChains(long senderId, ChainReport report, long ownChain) {
        if (report.kind() == ChainReport.Kind.CHECK) {
            sendReport(senderId, ChainReport.Kind.REPLY, report.index(), ownChain);
        } else if (isAnnouncementAwaitingReply(report)) {
            sender.sendDeferrable(senderId, createReport(ChainReport.Kind.REPLY, report.index(), ownChain));
        }
        long majorityIndex = detector.getMajorityIndex();
        detector.handleReport(senderId, report, ownChain);
        if (detector.getMajorityIndex() > majorityIndex) {
            lastMajorityNanos = runtime.getNowNanos();
        }
    }

    private void sendReport(long nodeId, ChainReport.Kind kind, long index, long chain) {
        if (nodeId != runtime.nodeId()) {
            sender.sendNow(nodeId, createReport(kind, index, chain));
        }
    }

    private ChainReport createReport(ChainReport.Kind kind, long index, long chain) {
        return new ChainReport(
                kind,
                replica.getRange(),
                replica.getEpoch(),
                index,
                chain,
                replica.getDamagedTables(),
                detector.getAuditResult(),
                detector.getCandidateIndexes());
    }

    private final class ReplicaState implements DriftDetector.LocalState {
        @Override
        public Membership getMembership() {
            return replica.getRaftGroup().getMembershipWithoutWitnesses();
        }

        @Override
        public boolean leadsWitnesses() {
            return replica.getRaftGroup().isLeader()
                    && !replica.getRaftGroup().getMembership().witnesses().isEmpty();
        }

        @Override
        public boolean isFenced() {
            return replica.getRaftGroup().isFencedSurvivor();
        }

        @Override
        public boolean isReachable(long nodeId) {
            return environment.transport().isReachable(nodeId);
        }

        @Override
        public long getLastUnmergedCandidateIndex() {
            return replica.getLastUnmergedCandidateIndex();
        }

        @Override
        public boolean isDamaged() {
            return replica.isDamaged();
        }

        @Override
        public boolean isSuspect() {
            return replica.getMember().isSuspect();
        }

        @Override
        public boolean hasDriftMarks() {
            return replica.getMember().hasDriftMarks(replica);
        }
    }

    private final class DetectorActions implements DriftDetector.Actions {
        @Override
        public void handleVerified(long index, long chain) {
            followerLag.recordConfirmation(index, runtime.getNowNanos());
            // The end of a dispute can verify an index a second time.
            if (index > observedIndex) {
                observedIndex = index;
                observer.handleVerified(replica, index, chain);
            }
            waiters.releaseUpTo(index);
            startCheckIfAwaited();
        }

        @Override
        public void requestChains(long voterId, long index) {
            if (!hasLoggedDispute) {
                hasLoggedDispute = true;
                LOGGER.warn(
                        "Range {}: the delta chain at index {} differs from that of node {}",
                        replica.getRange(),
                        index,
                        voterId);
            }
            startCheck(listVoters());
        }

        @Override
        public void sendMajorityChain(long nodeId, long index, long chain) {
            sendReport(nodeId, ChainReport.Kind.MAJORITY, index, chain);
        }

        @Override
        public void startAudit(long majorityIndex) {
            new SelfCheck(environment, replica.getStore(), replica.getMember(), check -> {
                        if (check == null || !check.damagedTables().isEmpty()) {
                            detector.handleDamagedRows();
                        } else if (!replica.isClosed()) {
                            MissedUpdates.listUnverifiedCandidates(
                                    replica,
                                    new ChangeLog(replica.getStore(), replica.getKeyspace()),
                                    runtime.backgroundWorkers(),
                                    indexes -> detector.handleCandidates(majorityIndex, indexes));
                        }
                    })
                    .startCheck(true);
        }

        @Override
        public void startEntryAudit() {
            replica.getRaftGroup().requestFencedReadIndex(readIndex -> {
                if (readIndex < 0 || replica.isClosed()) {
                    detector.cancelEntryAudit();
                } else {
                    survivorAudit.startAudit(this::auditEntries);
                }
            });
        }

        @Override
        public void auditAppliedChain() {
            survivorAudit.requestRound();
        }

        private void auditEntries() {
            MissedUpdates.listUnmergedCandidates(
                    replica,
                    new ChangeLog(replica.getStore(), replica.getKeyspace()),
                    runtime.foregroundWorkers(),
                    indexes -> {
                        if (indexes == null || !indexes.isEmpty()) {
                            LOGGER.warn(
                                    "Range {}: this replica may have missed an update, so it serves no read until another confirms it",
                                    replica.getRange());
                        } else if (!replica.isClosed()) {
                            LOGGER.warn(
                                    "Range {}: no other replica answers, so this one serves alone", replica.getRange());
                            detector.handlePassedEntryAudit();
                            startCheck(listVoters());
                        }
                    });
        }

        @Override
        public void discardRows(String cause) {
            replica.reportDrift(cause);
        }

        /** Names this replica in the status if it has missed the first update, so that an operator keeps the other. */
        @Override
        public void reportUndecidedDispute(OptionalLong missedIndex) {
            replica.getRaftGroup().reportMismatch();
            if (missedIndex.isEmpty()) {
                return;
            }
            if (loggedMissedIndex != missedIndex.getAsLong()) {
                loggedMissedIndex = missedIndex.getAsLong();
                LOGGER.warn(
                        "Range {}: this replica has missed the update at index {}; the other may have missed a later one",
                        replica.getRange(),
                        loggedMissedIndex);
            }
            replica.getRaftGroup().reportWait(WaitCause.DAMAGED_ROWS, List.of(runtime.nodeId()));
        }
    }
}
