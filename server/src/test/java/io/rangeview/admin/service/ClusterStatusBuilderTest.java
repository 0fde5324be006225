package io.rangeview.admin.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rangeview.admin.ClusterStatus;
import io.rangeview.admin.ViewState;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.FeatureState;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.RemovedNode;
import io.rangeview.cluster.ReplicaMove;
import io.rangeview.flow.MaintenanceLimit;
import io.rangeview.node.NodeStatus;
import io.rangeview.replication.QuorumStatus;
import io.rangeview.replication.QuorumStatus.WaitCause;
import io.rangeview.storage.space.DiskLevel;
import io.rangeview.testing.ExpectedFailure;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ClusterStatusBuilderTest {
    private final FakeNode node = new FakeNode();

    @Test
    void isHealthyWhenAllReplicasAreLiveCompleteAndFresh() {
        ClusterStatus status = buildStatus();
        assertThat(status.healthy()).isTrue();
        assertThat(status.views())
                .containsExactly(new ClusterStatus.ViewSummary(
                        "ks.by_driver", false, ViewState.READY, 6, 6, 6, 30, 8000, null, List.of()));
        assertThat(status.nodes())
                .extracting(ClusterStatus.NodeSummary::leaderCount)
                .containsExactly(2, 0, 0);
    }

    @Test
    void toleratesOneFailureOnlyWhileAllThreeReplicasCount() {
        assertThat(buildStatus().replication()).isEqualTo(new ClusterStatus.Replication(3, 0, 0, 1));
        reportQuorum(new QuorumStatus(1, true, List.of(3L), null, List.of()));
        assertThat(buildStatus().replication().toleratedFailureCount()).isZero();
    }

    @Test
    void slowNodeIsAHintUntilItsReplicaIsBehind() {
        reportSlowNode(List.of());
        assertThat(buildStatus().healthy()).isTrue();
        assertThat(buildStatus().hints()).anyMatch(hint -> hint.startsWith("node 127.0.0.3 is much slower"));
        assertThat(buildStatus().replication().toleratedFailureCount()).isOne();

        reportSlowNode(List.of(1));
        assertThat(buildStatus().problems())
                .singleElement()
                .asString()
                .startsWith("node 127.0.0.3 is slow, and its replicas of ranges 1 count as failed");
        assertThat(buildStatus().replication().toleratedFailureCount()).isZero();
    }

    @Test
    void toleratesAsManyFailuresAsTheVotersAndTheViewReplicasOfFiveAllow() {
        for (long nodeId = 4; nodeId <= 5; nodeId++) {
            node.addMember(nodeId, "127.0.0." + nodeId);
            node.setStatus(nodeId, true, 1, List.of());
        }
        node.replicas = List.of(1L, 2L, 3L, 4L, 5L);
        assertThat(buildStatus().healthy()).isTrue();
        assertThat(buildStatus().replication()).isEqualTo(new ClusterStatus.Replication(3, 0, 2, 2));

        node.setStatus(2, true, 1, List.of(0));
        assertThat(buildStatus().replication().toleratedFailureCount()).isEqualTo(1);
        node.statuses.remove(4L);
        assertThat(buildStatus().replication().toleratedFailureCount()).isEqualTo(1);
        node.statuses.remove(5L);
        assertThat(buildStatus().replication().toleratedFailureCount()).isZero();
    }

    @Test
    void toleratesTheLossOfAnyOfThreeSitesUntilOneIsDown() {
        assignSites("a", "b", "c");
        assertThat(buildStatus().sites())
                .extracting(ClusterStatus.SiteSummary::lossTolerated)
                .containsExactly(true, true, true);
        assertThat(buildStatus().hints()).noneMatch(hint -> hint.contains("site"));

        node.statuses.remove(3L);
        assertThat(buildStatus().sites())
                .extracting(ClusterStatus.SiteSummary::lossTolerated)
                .containsExactly(false, false, true);
    }

    @Test
    void statesThatTwoSitesDoNotTolerateALoss() {
        assignSites("a", "a", "b");

        assertThat(buildStatus().sites().getFirst())
                .isEqualTo(new ClusterStatus.SiteSummary("a", 2, 2, 2, false, false));
        assertThat(buildStatus().hints()).anyMatch(hint -> hint.startsWith("a site's loss is not tolerated"));
    }

    @Test
    void staysHealthyWhileANodeWithoutReplicasIsDown() {
        node.addMember(4, "127.0.0.4");
        assertThat(buildStatus().healthy()).isTrue();
    }

    @Test
    void isUnhealthyWhileAReplicaIsOnADeadNode() {
        node.statuses.remove(3L);
        assertProblem("node 127.0.0.3 (id 3) is down and holds 2 replicas");
    }

    @Test
    void isUnhealthyWhileAReplicaDoesNotServe() {
        node.setStatus(2, false, 1, List.of(0, 1));
        assertProblem("1 of 2 ranges have a replica that is missing or not serving: 1");
    }

    @Test
    void namesANodeWithAWrongOrUnsynchronizedClock() {
        setClock(2, new NodeStatus.ClockState(true, -3_599_999, 0));
        assertProblem("the clock of node 127.0.0.2 is 3600 s behind the cluster time, which the node uses instead");
        setClock(2, new NodeStatus.ClockState(true, 8_000, 8_000));
        assertProblem(
                "the clocks of node 127.0.0.2 and its peers differ by 8 s, and no majority decides, so it refuses what depends on that; correct the wrong clock");
        setClock(2, new NodeStatus.ClockState(false, 0, 0));
        assertProblem("node 127.0.0.2 has not found a majority of clocks that agree on the time");
    }

    @Test
    void isUnhealthyWhileARangeHasNoLeader() {
        node.setStatus(1, true, 0, List.of(0, 1));
        assertProblem("1 of 2 ranges have no leader: 1");
    }

    @Test
    void isUnhealthyWhileRangesHaveFewerReplicasThanTheNodesAllow() {
        node.replicas = List.of(1L, 2L);
        assertProblem("2 of 2 ranges have a replica that is missing or not serving: 0, 1");
        node.members.removeLast();
        assertThat(buildStatus().healthy()).isTrue();
    }

    @Test
    void namesTheRangesThatRefuseWritesWithOneReplica() {
        node.replicas = List.of(1L);

        assertThat(buildStatus().problems()).anyMatch(problem -> problem.startsWith("2 of 2 ranges refuse writes"));
    }

    @Test
    void isUnhealthyWhileAViewReplicaIsNotReadable() {
        node.setStatus(2, true, 1, List.of(0));
        assertProblem("view ks.by_driver has 5 of 6 replicas complete and fresh");
    }

    @Test
    void isUnhealthyWhileANodeDoesNotKnowAViewYet() {
        node.statuses.put(2L, FakeNode.createStatus(2, node.statuses.get(2L).replicas(), List.of()));
        assertProblem("view ks.by_driver has 4 of 6 replicas complete and fresh");
    }

    @Test
    void isUnhealthyBeforeTheNodeHasJoined() {
        ClusterMetadata metadata = ClusterMetadata.createEmpty(FakeNode.IDENTITY);
        assertThat(ClusterStatusBuilder.buildStatus(metadata, Map.of(), 0).healthy())
                .isFalse();
    }

    @Test
    void namesTheAwaitedNodeAndTheCommandThatEndsTheWait() {
        node.statuses.remove(3L);
        node.setStatus(1, true, 0, List.of(0, 1));
        reportQuorum(new QuorumStatus(1, false, List.of(), WaitCause.UNREACHABLE_VOTER, List.of(3L)));
        assertThat(buildStatus().waits())
                .containsExactly(new ClusterStatus.Wait(
                        WaitCause.UNREACHABLE_VOTER,
                        false,
                        List.of(1),
                        List.of("127.0.0.3"),
                        "rangeview confirm-disks"));
        assertThat(buildStatus().problems())
                .anyMatch(problem -> problem.matches("ranges 1: waiting for 127.0.0.3, .* 'rangeview confirm-disks'"));
    }

    @Test
    void ignoresTheWaitOfAReplicaThatIsCutOffFromItsLeader() {
        reportQuorum(new QuorumStatus(1, true, List.of(), WaitCause.UNREACHABLE_VOTER, List.of(1L)));
        assertThat(buildStatus().waits()).isEmpty();
    }

    @Test
    void listsTheWaitForAStalledDiskAlthoughTheRangeHasALeader() {
        replaceStatus(3, NodeStatus.ClockState.EXACT, true);
        reportQuorum(new QuorumStatus(1, true, List.of(1L), WaitCause.UNREACHABLE_VOTER, List.of(3L)));
        assertThat(buildStatus().waits()).extracting(ClusterStatus.Wait::nodes).containsExactly(List.of("127.0.0.3"));
    }

    @ParameterizedTest
    @EnumSource(names = {"NO_MAJORITY", "UNREACHABLE_VOTER", "UNCONFIRMED_SOURCE"})
    void advisesARepairInsteadOfAStartForANodeWhoseDiskIsStalled(WaitCause cause) {
        replaceStatus(3, NodeStatus.ClockState.EXACT, true);
        node.setStatus(1, true, 0, List.of(0, 1));
        reportQuorum(new QuorumStatus(1, true, List.of(), cause, List.of(3L)));

        assertThat(buildStatus().problems())
                .noneMatch(problem -> problem.contains("Start"))
                .anyMatch(problem -> problem.contains("Repair the disk of 127.0.0.3;"));
    }

    @Test
    void isUnhealthyWhileANodeWarmsUp() {
        ClusterStatus status = ClusterStatusBuilder.buildStatus(
                node.getMetadata(), node.statuses, 1, _ -> true, nodeId -> nodeId == 2);

        assertThat(status.problems()).singleElement().asString().startsWith("node 127.0.0.2 is warming up");
    }

    @Test
    void namesABrokenLink() {
        ClusterStatus status = ClusterStatusBuilder.buildStatus(
                node.getMetadata(), node.statuses, 1, nodeId -> nodeId != 2, _ -> false);

        assertThat(status.problems())
                .singleElement()
                .asString()
                .startsWith("node 127.0.0.2 is up, but")
                .contains("or is replaying its log");
    }

    @Test
    void isHealthyOnceTheRangesThatASalvageOmittedAreRestored() {
        node.statuses.put(
                2L,
                node.statuses
                        .get(2L)
                        .withProcess(
                                NodeStatus.ProcessState.UNKNOWN.withDiskState(
                                        new NodeStatus.DiskState(0, 1, 1, DiskLevel.NORMAL, true)),
                                0));

        assertThat(buildStatus().problems()).isEmpty();
    }

    @Test
    void namesAnIncompleteSalvageAndAFullDisk() {
        node.setStatus(2, false, 1, List.of(0, 1));
        node.statuses.put(
                2L,
                node.statuses
                        .get(2L)
                        .withProcess(
                                NodeStatus.ProcessState.UNKNOWN.withDiskState(
                                        new NodeStatus.DiskState(0, 1, 0, DiskLevel.NEARLY_FULL, true)),
                                0));

        assertThat(buildStatus().problems())
                .anyMatch(problem -> problem.startsWith("node 127.0.0.2 has an incomplete salvage"))
                .anyMatch(problem -> problem.startsWith("node 127.0.0.2 copies no range"));
    }

    @Test
    void warnsAtEightyPercentAndIsUnhealthyWithAFullDisk() {
        setDiskState(21, DiskLevel.NORMAL);
        assertThat(buildStatus().hints()).isEmpty();

        setDiskState(20, DiskLevel.NEARLY_FULL);
        assertThat(buildStatus().hints()).singleElement().asString().contains("127.0.0.2", "80% full");
        assertThat(buildStatus().problems()).isEmpty();

        setDiskState(1, DiskLevel.FULL);
        assertThat(buildStatus().problems())
                .singleElement()
                .asString()
                .startsWith("the disk of node 127.0.0.2 is full");
    }

    private void setDiskState(int freePercent, DiskLevel level) {
        var disk = new NodeStatus.DiskState(100, 1, 1, level, false);
        node.statuses.put(
                2L,
                node.statuses.get(2L).withProcess(NodeStatus.ProcessState.UNKNOWN.withDiskState(disk), freePercent));
    }

    @Test
    void isUnhealthyDuringAMoveOnlyIfAReplicaLacksItsViews() {
        node.addMember(4, "127.0.0.4");
        node.setStatus(4, true, 1, List.of());
        var move = new ReplicaMove(3, 4, 2, ReplicaMove.Step.COPYING, ReplicaMove.Reason.REPLACE);
        setPlacements(node.replicas, move);
        assertThat(buildStatus().healthy()).isTrue();

        setPlacements(move.applyTo(node.replicas), move.withStep(ReplicaMove.Step.COPYING_VIEWS));
        assertProblem("view ks.by_driver has 4 of 6 replicas complete and fresh");
    }

    @Test
    void describesAMismatchWithoutAnUnreachableVoter() {
        reportQuorum(new QuorumStatus(1, true, List.of(), WaitCause.UNCONFIRMED_SOURCE, List.of()));
        assertThat(buildStatus().problems()).anyMatch(problem -> problem.startsWith("ranges 1: the replicas differ"));
    }

    @Test
    void isUnhealthyWhileALiveNodeIsExcluded() {
        reportQuorum(new QuorumStatus(-1, true, List.of(3L), null, List.of()));
        assertThat(buildStatus().exclusions())
                .containsExactly(new ClusterStatus.Exclusion("127.0.0.3", true, List.of()));
        assertProblem("these nodes do not count in all their majorities yet: 127.0.0.3");
    }

    @Test
    @ExpectedFailure(message = "[refusal of the finalization]")
    void refusalOfAFinalizationNamesAFullDisk() {
        var operations = new UpgradeOperations(node, new MetadataAccess(node));
        activatePreviousFeatureVersion();
        setDiskState(0, DiskLevel.FULL);
        node.hungDiskNodeId = 2;

        assertThat(catchThrowable(operations::startFinalization))
                .hasMessageContaining("the disk of node 127.0.0.2")
                .extracting(Throwable::getMessage)
                .asString()
                .as("refusal of the finalization")
                .contains("is full");
    }

    private void activatePreviousFeatureVersion() {
        ClusterMetadata metadata = node.getMetadata();
        node.metadataOverride = new ClusterMetadata(
                metadata.version(),
                metadata.identity(),
                metadata.members(),
                metadata.ranges(),
                metadata.schema(),
                metadata.jobs(),
                metadata.roles(),
                metadata.removedNodes(),
                metadata.unreportedDrift(),
                FeatureState.createActive(metadata.features().activeVersion() - 1),
                metadata.replicaLayout(),
                null);
    }

    @Test
    void finalizesAnUpgradeOnlyWhileNoDiskIsStalled() {
        var operations = new UpgradeOperations(node, new MetadataAccess(node));
        int latestVersion = node.getMetadata().features().activeVersion();
        activatePreviousFeatureVersion();

        replaceStatus(3, NodeStatus.ClockState.EXACT, true);
        assertThatThrownBy(operations::startFinalization).hasMessageContaining("the disk of node 127.0.0.3 is stalled");
        assertThat(node.commands).isEmpty();

        replaceStatus(3, NodeStatus.ClockState.EXACT, false);
        node.hungDiskNodeId = 3;
        assertThatThrownBy(operations::startFinalization)
                .hasMessageContaining("the disk of node 127.0.0.3 has not completed a write");
        assertThat(node.commands).isEmpty();

        node.hungDiskNodeId = 0;
        operations.startFinalization();
        assertThat(node.commands).containsExactly(new MetadataCommand.FinalizeUpgrade(latestVersion));
    }

    @Test
    void namesANodeWhoseDiskIsStalled() {
        replaceStatus(3, NodeStatus.ClockState.EXACT, true);
        assertProblem(
                "node 127.0.0.3 counts as down, because a write to its disk has not completed for 10 s; repair the disk or stop the node");
    }

    @Test
    void ignoresARemovedNodeThatStillAnswers() {
        ClusterMetadata old = node.getMetadata();
        node.metadataOverride = new ClusterMetadata(
                old.version(),
                old.identity(),
                old.members(),
                old.ranges(),
                old.schema(),
                old.jobs(),
                old.roles(),
                List.of(new RemovedNode(9, false, null, 0)),
                old.unreportedDrift());
        QuorumStatus staleQuorum = new QuorumStatus(0, true, List.of(9L), null, List.of());
        node.statuses.put(9L, FakeNode.createStatus(9, List.of(), List.of(staleQuorum), List.of()));

        assertThat(buildStatus().problems()).isEmpty();
    }

    @Test
    void isUnhealthyWhileAMetadataVoterWithoutReplicasIsDown() {
        node.addMember(4, "127.0.0.4");
        NodeStatus leader = node.statuses.get(1L);
        var quorum = new QuorumStatus(-1, true, List.of(4L), null, List.of());
        node.statuses.put(1L, FakeNode.createStatus(1, leader.replicas(), List.of(quorum), leader.views()));

        assertProblem(
                "node 127.0.0.4 (id 4) is down and is a voter of the metadata group; start it or run remove-node");
    }

    /** {@code recover-range} keeps the first. */
    @Test
    void listsTheLiveReplicaWithTheMostRecentLogFirst() {
        List<NodeStatus.Replica> replicas = List.of(
                new NodeStatus.Replica(0, true, false, 0, 50, 50, 1, 90, false),
                new NodeStatus.Replica(0, true, false, 0, 40, 40, 2, 60, false),
                new NodeStatus.Replica(0, false, false, 0, 10, 10, 2, 70, false));
        for (int index = 0; index < replicas.size(); index++) {
            node.statuses.put(index + 1L, FakeNode.createStatus(index + 1L, List.of(replicas.get(index)), List.of()));
        }

        assertThat(buildStatus().ranges().getFirst().liveReplicas())
                .containsExactly("127.0.0.3", "127.0.0.2", "127.0.0.1");
    }

    private void assignSites(String... sites) {
        node.members.replaceAll(member -> {
            NodeInfo info = member.info();
            return new Member(
                    new NodeInfo(
                            info.id(),
                            sites[(int) info.id() - 1],
                            info.rack(),
                            info.machine(),
                            info.address(),
                            7000,
                            9042,
                            7180),
                    member.number(),
                    member.state());
        });
    }

    private void setPlacements(List<Long> replicaIds, ReplicaMove move) {
        ClusterMetadata old = node.getMetadata();
        var placement = new RangePlacement(2, 1, replicaIds, List.of(), move);
        node.metadataOverride = new ClusterMetadata(
                2, old.identity(), old.members(), List.of(placement, placement), old.schema(), old.jobs());
    }

    private void reportQuorum(QuorumStatus quorum) {
        NodeStatus status = node.statuses.get(2L);
        node.statuses.put(2L, FakeNode.createStatus(2, status.replicas(), List.of(quorum), status.views()));
    }

    private ClusterStatus buildStatus() {
        return ClusterStatusBuilder.buildStatus(node.getMetadata(), node.statuses, 1);
    }

    private void assertProblem(String expectedProblem) {
        assertThat(buildStatus().healthy()).isFalse();
        assertThat(buildStatus().problems()).contains(expectedProblem);
    }

    private void setClock(long nodeId, NodeStatus.ClockState clock) {
        replaceStatus(nodeId, clock, false);
    }

    private void replaceStatus(long nodeId, NodeStatus.ClockState clock, boolean isDiskStalled) {
        NodeStatus old = node.statuses.get(nodeId);
        node.statuses.put(
                nodeId,
                new NodeStatus(
                        nodeId,
                        1,
                        old.replicas(),
                        List.of(),
                        old.views(),
                        old.counters(),
                        old.latencies(),
                        old.partitions(),
                        0,
                        0,
                        clock,
                        true,
                        NodeStatus.ProcessState.UNKNOWN,
                        List.of(),
                        isDiskStalled,
                        Map.of(),
                        List.of(),
                        NodeStatus.MaintenanceState.UNKNOWN));
    }

    private void reportSlowNode(List<Integer> behindRanges) {
        NodeStatus old = node.statuses.get(3L);
        node.statuses.put(
                3L,
                new NodeStatus(
                        old.nodeId(),
                        1,
                        old.replicas(),
                        old.quorums(),
                        old.views(),
                        old.counters(),
                        old.latencies(),
                        old.partitions(),
                        0,
                        0,
                        old.clock(),
                        true,
                        old.process(),
                        List.of(),
                        false,
                        Map.of(),
                        List.of(),
                        new NodeStatus.MaintenanceState(0, 0, MaintenanceLimit.NONE, true, 0, behindRanges)));
    }
}
