package io.rangeview.admin.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.admin.AdminException;
import io.rangeview.cluster.LeaveCause;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MemberState;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.table.replica.SurvivorCheck;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Node 2 is joining, and shares both ranges with node 1. */
final class JoiningNodeRemovalTest {
    private final FakeNode node = new FakeNode();
    private final ClusterOperations operations = new ClusterOperations(node, new MetadataAccess(node));

    @Test
    void addressMeansTheReplacedMemberWhileItBlocksRanges() {
        node.replicas = List.of(1L, 2L);
        node.members.set(1, node.members.get(1).withJoining(true).withLeaveCause(LeaveCause.REPLACED));
        NodeInfo old = node.members.get(1).info();
        var replacement = new NodeInfo(
                3, old.rack(), old.machine(), old.address(), old.internodePort(), old.cqlPort(), old.adminPort());
        node.members.set(2, new Member(replacement, 3, MemberState.ACTIVE).withJoining(true));
        node.checkResultsByRange = Map.of(0, SurvivorCheck.Result.INTACT, 1, SurvivorCheck.Result.INTACT);

        operations.removeNode("127.0.0.2");

        assertThat(node.commands).containsExactly(new MetadataCommand.RemoveNode(2));
    }

    @Test
    void checksTheLastOfThreeReplicasIfTheSecondIsLeaving() {
        node.members.set(1, node.members.get(1).withJoining(true));
        node.members.set(2, node.members.get(2).withJoining(true).withRemoval(false));
        node.checkResultsByRange = Map.of(0, SurvivorCheck.Result.INTACT, 1, SurvivorCheck.Result.DAMAGED);

        assertThatThrownBy(() -> operations.removeNode("127.0.0.2"))
                .hasMessageContaining("the other replica of range 1 is damaged");
        assertThat(node.commands).isEmpty();
    }

    @Test
    void statusNamesARemovalForWhichNoNodeHasSpace() {
        node.replicas = List.of(1L, 2L);
        node.members.set(1, node.members.get(1).withJoining(true).withRemoval(false));
        node.members.set(2, node.members.get(2).withJoining(true));

        assertThat(operations.getStatus().problems())
                .singleElement()
                .asString()
                .startsWith("node 127.0.0.2 is leaving, but no replica can move");

        node.members.set(2, node.members.get(2).withRemoval(false));
        assertThat(operations.getStatus().problems()).isEmpty();
    }

    @Test
    void isRefusedUntilTheOtherReplicasAreIntact() {
        node.replicas = List.of(1L, 2L);
        node.members.set(1, node.members.get(1).withJoining(true));
        node.statuses.remove(2L);
        SurvivorCheck.Result intact = SurvivorCheck.Result.INTACT;
        for (Map<Integer, SurvivorCheck.Result> results : List.of(
                Map.of(0, intact),
                Map.of(0, SurvivorCheck.Result.RUNNING, 1, SurvivorCheck.Result.DAMAGED),
                Map.of(0, intact, 1, SurvivorCheck.Result.UNVERIFIED_DISK),
                Map.of(0, intact, 1, SurvivorCheck.Result.UNVERIFIED_WRITE))) {
            node.checkResultsByRange = results;
            assertThatThrownBy(() -> operations.removeNode("127.0.0.2"))
                    .hasMessageContaining("the other replica of range 1");
        }
        node.checkResultsByRange = Map.of(0, intact, 1, SurvivorCheck.Result.RUNNING);
        assertThatThrownBy(() -> operations.removeNode("127.0.0.2"))
                .hasFieldOrPropertyWithValue("statusCode", AdminException.HTTP_TOO_EARLY);
        assertThat(node.commands).isEmpty();

        node.checkResultsByRange = Map.of(0, intact, 1, intact);
        operations.removeNode("127.0.0.2");
        assertThat(node.commands).containsExactly(new MetadataCommand.RemoveNode(2));
    }
}
