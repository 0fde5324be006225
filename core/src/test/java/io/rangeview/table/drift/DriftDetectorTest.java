package io.rangeview.table.drift;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.raft.Membership;
import io.rangeview.table.drift.ChainReport.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plays the peers of node 1. Its chain at each index is that index, and a peer that differs reports the negative. */
class DriftDetectorTest implements DriftDetector.LocalState, DriftDetector.Actions {
    private static final Membership THREE_VOTERS = Membership.ofVoters(1, List.of(1L, 2L, 3L));
    private static final Membership FIVE_VOTERS = Membership.ofVoters(1, List.of(1L, 2L, 3L, 4L, 5L));
    private static final DamagedTables FIRST_TABLE = new DamagedTables(Set.of(1));
    private static final DamagedTables SECOND_TABLE = new DamagedTables(Set.of(2));

    private final DriftDetector detector = new DriftDetector(1, this, this);
    private final List<String> actions = new ArrayList<>();
    private Membership membership = FIVE_VOTERS;
    private boolean isDamaged;
    private boolean leadsWitnesses;
    private long lastCandidateIndex;
    private boolean isSuspect;
    private long nowNanos;
    private long appliedIndex;

    @Test
    void oneMatchIsAMajorityOfThree() {
        membership = THREE_VOTERS;
        receiveMatch(2, 10);
        receiveMismatch(3, 10);

        assertThat(actions).containsExactly("verified 10", "majority 10 to 3");
        assertThat(detector.isDisputed()).isFalse();
    }

    @Test
    void fiveVotersNeedTwoMatches() {
        receiveMatch(2, 10);

        assertThat(actions).isEmpty();
        assertThat(detector.getMajorityIndex()).isZero();
        receiveMatch(3, 10);
        assertThat(actions).containsExactly("verified 10");
    }

    @Test
    void matchesAtDifferentIndexesFormAMajorityAtTheLowerOne() {
        receiveMatch(2, 20);
        receiveMatch(2, 21);
        assertThat(detector.getMajorityIndex()).isZero();
        receiveMatch(3, 10);
        assertThat(detector.getMajorityIndex()).isEqualTo(10);
        receiveMatch(4, 30);
        assertThat(detector.getMajorityIndex()).isEqualTo(21);
    }

    @Test
    void twoOfFiveOutvoteNobodyAndDoNotConfirmEachOther() {
        agreeAt(5);
        receiveMatch(2, 10);
        receiveMismatch(3, 10);
        receiveMatch(2, 11);

        assertThat(actions).containsExactly("majority 5 to 3", "request chains");
        assertThat(detector.getVerifiedIndex()).isEqualTo(5);
    }

    @Test
    void threeOfFiveEndTheDisputeAndOutvoteTheOthers() {
        receiveMismatch(4, 10);
        receiveMatch(2, 10);
        receiveMatch(3, 10);
        receiveMismatch(5, 10);

        assertThat(actions).containsExactly("request chains", "verified 10", "majority 10 to 5");
        assertThat(detector.isDisputed()).isFalse();
    }

    @Test
    void keepsRowsWhenTwoOfFiveDifferWithoutStatingAMajority() {
        receiveMismatch(2, 10);
        receiveMismatch(3, 10);

        assertThat(actions).containsExactly("request chains");
    }

    @Test
    void discardsRowsThatDifferFromAMajorityChainAlthoughOneVoterMatches() {
        receiveMatch(2, 10);
        receive(3, createReport(Kind.MAJORITY, 10, -10, DamagedTables.NONE));

        assertThat(actions).containsExactly("discard");
    }

    @Test
    void needsAMajorityOfBothVoterSets() {
        membership = new Membership(1, List.of(1L, 2L, 4L), List.of(1L, 2L, 3L), List.of());
        receiveMatch(4, 10);
        assertThat(detector.getMajorityIndex()).isZero();
        receiveMatch(3, 10);
        assertThat(detector.getMajorityIndex()).isEqualTo(10);
    }

    @Test
    void learnerNeitherConfirmsNorContradicts() {
        agreeAt(5);
        receiveMatch(6, 10);
        receive(6, createReport(Kind.MAJORITY, 10, -10, DamagedTables.NONE));

        assertThat(actions).containsExactly("majority 5 to 6");
        assertThat(detector.isDisputed()).isFalse();
    }

    @Test
    void onlyASoleVoterVerifiesItself() {
        applyUpTo(9);
        membership = Membership.ofVoters(1, List.of(1L));
        applyUpTo(10);

        assertThat(actions).containsExactly("verified 10");
    }

    @Test
    void damagedVoterContradictsOnlyADamagedReplica() {
        receive(2, createReport(Kind.MAJORITY, 10, -10, FIRST_TABLE));
        assertThat(actions).isEmpty();

        isDamaged = true;
        receive(2, createReport(Kind.MAJORITY, 10, -10, FIRST_TABLE));
        assertThat(actions).containsExactly("request chains");
    }

    @Test
    void auditsOnceFromTheMajorityIndexAfterTheDelay() {
        agreeAt(5);
        receiveMatch(2, 10);
        receiveMismatch(3, 10);
        actions.clear();
        runTick(0);
        runTick(DriftDetector.AUDIT_DELAY_NANOS - 1);
        assertThat(actions).isEmpty();

        runTick(1);
        runTick(DriftDetector.AUDIT_DELAY_NANOS);
        assertThat(actions).containsExactly("audit after 5");
    }

    @Test
    void ignoresAnAuditThatAMajorityHasOvertaken() {
        startAuditAfter(5);
        agreeAt(10);
        receiveMismatch(4, 20);
        runTick(0);
        detector.handleCandidates(5, List.of(7L));

        assertThat(detector.getAuditResult()).isEqualTo(AuditResult.UNKNOWN);
    }

    @Test
    void discardsRowsThatDoNotMatchTheirDigests() {
        startAuditAfter(5);
        detector.handleDamagedRows();

        assertThat(actions).containsExactly("discard");
    }

    @Test
    void failedReplicaDiscardsItsRowsOnlyForAVoterThatHasPassed() {
        startAuditAfter(5);
        detector.handleCandidates(5, List.of(7L));
        receiveAudit(AuditResult.UNKNOWN);
        receiveAudit(AuditResult.FAILED);
        assertThat(actions).doesNotContain("discard");

        receiveAudit(AuditResult.PASSED);
        assertThat(actions).contains("discard");
    }

    @Test
    void candidateThatBothSidesListDoesNotFailTheAudit() {
        startAuditAfter(5);
        detector.handleCandidates(5, List.of(7L));
        receiveAudit(AuditResult.FAILED, 3L, 7L, 8L);

        assertThat(detector.getAuditResult()).isEqualTo(AuditResult.PASSED);
        assertThat(detector.hasCredibleContradiction()).isFalse();
    }

    @Test
    void candidateAfterAMissedUpdateIsSharedOnlyOnceNoOtherVoterCanDecide() {
        startAuditAfter(5);
        detector.handleCandidates(5, List.of(8L));
        receiveAudit(AuditResult.FAILED, 7L, 8L);
        detector.recordAnsweringVoters(List.of(3L, 4L));
        assertThat(detector.getAuditResult()).isEqualTo(AuditResult.FAILED);

        detector.recordAnsweringVoters(List.of(3L));
        assertThat(detector.getAuditResult()).isEqualTo(AuditResult.PASSED);
    }

    @Test
    void failsIfTheCandidatesCannotBeListedOrTheReplicaIsSuspect() {
        startAuditAfter(5);
        detector.handleCandidates(5, null);
        assertThat(detector.getAuditResult()).isEqualTo(AuditResult.FAILED);

        detector.handleCandidates(5, List.of());
        isSuspect = true;
        assertThat(detector.getAuditResult()).isEqualTo(AuditResult.FAILED);
    }

    @Test
    void reportsEqualAuditResultsAndThenTheFirstMissedUpdate() {
        startAuditAfter(5);
        detector.handleCandidates(5, List.of(7L));
        receiveAudit(AuditResult.FAILED, 8L);
        actions.clear();
        runTick(1);
        detector.recordAnsweringVoters(List.of());
        runTick(1);

        assertThat(actions).containsExactly("undecided, missed 0", "undecided, missed 7");
    }

    @Test
    void outvotedReplicaCopiesFromADamagedPeerBeforeOneWithALowerId() {
        membership = THREE_VOTERS;
        isDamaged = true;
        receive(2, createReport(Kind.REPLY, 10, 10, SECOND_TABLE));
        assertThat(detector.getPeerDamage().findSourceDamage(FIRST_TABLE, _ -> true))
                .contains(SECOND_TABLE);
        assertThat(detector.getPeerDamage().findSourceDamage(SECOND_TABLE, _ -> true))
                .isEmpty();

        receive(3, createReport(Kind.REPLY, 10, -10, FIRST_TABLE));
        assertThat(detector.getPeerDamage().findSourceDamage(FIRST_TABLE, _ -> true))
                .isEmpty();
        assertThat(detector.getPeerDamage().findSourceDamage(FIRST_TABLE, nodeId -> nodeId != 3))
                .contains(SECOND_TABLE);
    }

    @Test
    void soleSurvivorServesAfterItsAuditWithoutConfirmingItself() {
        startSurvivorAudit();
        applyUpTo(10);
        assertThat(detector.getVerifiedIndex()).isEqualTo(5);

        detector.handlePassedEntryAudit();
        applyUpTo(11);

        assertThat(actions).containsExactly("entry audit", "verified 11");
        assertThat(detector.getConfirmedIndex()).isEqualTo(5);
        assertThat(detector.getMajorityIndex()).isEqualTo(5);
    }

    @Test
    void returningReplicaStopsASoleSurvivorAndIsNotOutvoted() {
        serveAloneAt(10);

        receiveMismatch(3, 10);

        assertThat(detector.getVerifiedIndex()).isEqualTo(5);
        assertThat(actions).containsExactly("majority 5 to 3", "request chains");
    }

    @Test
    void soleSurvivorServesUntilAReturningReplicaHasCaughtUp() {
        serveAloneAt(10);

        receiveMatch(3, 7);
        assertThat(detector.isSoleSurvivor()).isTrue();
        assertThat(detector.getVerifiedIndex()).isEqualTo(10);

        receiveMatch(3, 10);
        applyUpTo(11);
        assertThat(detector.isSoleSurvivor()).isFalse();
        assertThat(detector.getVerifiedIndex()).isEqualTo(10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"candidate", "damaged", "suspect", "follower"})
    void soleSurvivorServesNoFurtherEntryInDoubt(String cause) {
        serveAloneAt(10);
        lastCandidateIndex = cause.equals("candidate") ? 11 : 0;
        isDamaged = cause.equals("damaged");
        isSuspect = cause.equals("suspect");
        leadsWitnesses = !cause.equals("follower");

        applyUpTo(12);

        assertThat(actions).isEmpty();
    }

    @Test
    void contradictedLeaderIsNoSoleSurvivor() {
        membership = THREE_VOTERS;
        leadsWitnesses = true;
        agreeAt(5);
        applyUpTo(10);
        receiveMismatch(3, 10);
        runTick(0);
        runTick(SoleSurvivor.SILENCE_TIMEOUT_NANOS);

        assertThat(detector.isSoleSurvivor()).isFalse();
    }

    @Test
    void leaderOfALaggingReplicaIsNoSoleSurvivor() {
        membership = THREE_VOTERS;
        leadsWitnesses = true;
        applyUpTo(10);
        for (long index = 1; index < 10; index++) {
            receiveMatch(2, index);
            runTick(SoleSurvivor.SILENCE_TIMEOUT_NANOS / 2);
        }

        assertThat(actions).doesNotContain("entry audit");
    }

    private void applyUpTo(long index) {
        appliedIndex = index;
        detector.handleOwnChain(index, index);
    }

    private void startSurvivorAudit() {
        membership = THREE_VOTERS;
        leadsWitnesses = true;
        agreeAt(5);
        applyUpTo(10);
        runTick(0);
        runTick(SoleSurvivor.SILENCE_TIMEOUT_NANOS);
    }

    private void serveAloneAt(long index) {
        startSurvivorAudit();
        detector.handlePassedEntryAudit();
        applyUpTo(index);
        actions.clear();
    }

    private void agreeAt(long index) {
        receiveMatch(2, index);
        receiveMatch(3, index);
        actions.clear();
    }

    /** Node 3 differs at index 10. */
    private void startAuditAfter(long majorityIndex) {
        agreeAt(majorityIndex);
        receiveMismatch(3, 10);
        runTick(0);
        runTick(DriftDetector.AUDIT_DELAY_NANOS);
        actions.clear();
    }

    private void runTick(long elapsedNanos) {
        nowNanos += elapsedNanos;
        detector.handleTick(nowNanos);
    }

    private void receiveMatch(long senderId, long index) {
        receive(senderId, createReport(Kind.REPLY, index, index, DamagedTables.NONE));
    }

    private void receiveMismatch(long senderId, long index) {
        receive(senderId, createReport(Kind.REPLY, index, -index, DamagedTables.NONE));
    }

    private void receiveAudit(AuditResult result, Long... candidateIndexes) {
        receive(3, new ChainReport(Kind.REPLY, 0, 0, 10, -10, DamagedTables.NONE, result, List.of(candidateIndexes)));
    }

    private void receive(long senderId, ChainReport report) {
        detector.recordSenderState(senderId, report);
        detector.handleReport(senderId, report, report.index());
    }

    private static ChainReport createReport(Kind kind, long index, long chain, DamagedTables damage) {
        return new ChainReport(kind, 0, 0, index, chain, damage, AuditResult.UNKNOWN, List.of());
    }

    @Override
    public Membership getMembership() {
        return membership;
    }

    @Override
    public boolean leadsWitnesses() {
        return leadsWitnesses;
    }

    @Override
    public boolean isFenced() {
        return false;
    }

    @Override
    public boolean isReachable(long nodeId) {
        return true;
    }

    @Override
    public long getLastUnmergedCandidateIndex() {
        return lastCandidateIndex;
    }

    @Override
    public void auditAppliedChain() {
        detector.handleAuditedChain(appliedIndex, appliedIndex);
    }

    @Override
    public void startEntryAudit() {
        actions.add("entry audit");
    }

    @Override
    public boolean isDamaged() {
        return isDamaged;
    }

    @Override
    public boolean hasDriftMarks() {
        return false;
    }

    @Override
    public boolean isSuspect() {
        return isSuspect;
    }

    @Override
    public void handleVerified(long index, long chain) {
        assertThat(chain).isEqualTo(index);
        actions.add("verified " + index);
    }

    @Override
    public void requestChains(long voterId, long index) {
        actions.add("request chains");
    }

    @Override
    public void sendMajorityChain(long nodeId, long index, long chain) {
        assertThat(chain).isEqualTo(index);
        actions.add("majority " + index + " to " + nodeId);
    }

    @Override
    public void startAudit(long majorityIndex) {
        actions.add("audit after " + majorityIndex);
    }

    @Override
    public void discardRows(String cause) {
        actions.add("discard");
    }

    @Override
    public void reportUndecidedDispute(OptionalLong missedIndex) {
        actions.add("undecided, missed " + missedIndex.orElse(0));
    }
}
