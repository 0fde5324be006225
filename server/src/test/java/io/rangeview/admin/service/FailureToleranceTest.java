package io.rangeview.admin.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.admin.ClusterStatus;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MemberState;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.node.NodeStatus;
import io.rangeview.storage.space.DiskLevel;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The status must not promise that the cluster survives a failure that would stop it. */
final class FailureToleranceTest {
    private final FakeNode node = new FakeNode();

    @Test
    void replicaOnAFullDiskDoesNotCount() {
        var disk = new NodeStatus.DiskState(1L << 30, 0, 0, DiskLevel.FULL, false);
        node.statuses.put(
                3L,
                node.statuses
                        .get(3L)
                        .withProcess(new NodeStatus.ProcessState("", 0, 0, 0, disk, 0, null, List.of()), 0));

        assertThat(buildStatus().replication().toleratedFailureCount()).isZero();
    }

    @Test
    void namesARackThatHoldsAMajorityOfFiveVoters() {
        for (long nodeId = 4; nodeId <= 5; nodeId++) {
            String address = "127.0.0." + nodeId;
            node.members.add(new Member(
                    new NodeInfo(nodeId, "rack1", address, address, 7000, 9042, 7180),
                    (int) nodeId,
                    MemberState.ACTIVE));
            node.setStatus(nodeId, true, 1, List.of());
        }
        node.replicas = List.of(1L, 2L, 3L, 4L, 5L);

        ClusterStatus status = buildStatus();

        assertThat(status.hints() + " " + status.problems())
                .as("hints and problems")
                .contains("rack1");
    }

    @Test
    void witnessesTolerateTwoFailuresOnlyWithASpareNode() {
        addWitnesses();
        assertThat(buildStatus().replication().toleratedFailureCount()).isEqualTo(1);

        node.addMember(6, "127.0.0.6");
        node.statuses.put(6L, FakeNode.createStatus(6, List.of(), List.of()));
        assertThat(buildStatus().replication().toleratedFailureCount()).isEqualTo(2);
    }

    @Test
    void spareNodeWithoutRoomForACopyDoesNotCount() {
        addWitnesses();
        node.addMember(6, "127.0.0.6");
        var disk = new NodeStatus.DiskState(1L << 30, 46 << 20, 30 << 20, DiskLevel.NORMAL, false);
        node.statuses.put(
                6L,
                FakeNode.createStatus(6, List.of(), List.of())
                        .withProcess(new NodeStatus.ProcessState("", 0, 0, 0, disk, 0, null, List.of()), 30 << 20));

        assertThat(buildStatus().replication().toleratedFailureCount()).isEqualTo(1);
    }

    @Test
    void lossOfASiteWithTwoReplicasIsNotTolerated() {
        addWitnesses();
        List<String> sites = List.of("a", "a", "b", "c", "c");
        node.members.replaceAll(member -> {
            NodeInfo info = member.info();
            String site = sites.get(member.number() - 1);
            return new Member(
                    new NodeInfo(info.id(), site, info.rack(), info.machine(), info.address(), 7000, 9042, 7180),
                    member.number(),
                    MemberState.ACTIVE);
        });

        assertThat(buildStatus().sites())
                .extracting(ClusterStatus.SiteSummary::lossTolerated)
                .containsExactly(false, true, true);
    }

    private void addWitnesses() {
        node.witnesses = List.of(4L, 5L);
        for (long nodeId : node.witnesses) {
            node.addMember(nodeId, "127.0.0." + nodeId);
            node.setStatus(nodeId, true, 1, List.of());
        }
    }

    private ClusterStatus buildStatus() {
        return ClusterStatusBuilder.buildStatus(node.getMetadata(), node.statuses, 1);
    }
}
