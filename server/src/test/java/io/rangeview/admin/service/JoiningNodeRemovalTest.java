package io.rangeview.admin.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.cluster.MetadataCommand;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 2 is joining and dead, and shares both ranges with node 1 alone. */
final class JoiningNodeRemovalTest {
    private final FakeNode node = new FakeNode();
    private final ClusterOperations operations = new ClusterOperations(node, new MetadataAccess(node));

    @Test
    void isRefusedUntilTheOtherReplicasAreIntact() {
        node.replicas = List.of(1L, 2L);
        node.members.set(1, node.members.get(1).withJoining(true));
        node.statuses.remove(2L);
        node.setStatus(1, false, 0, List.of());
        assertThatThrownBy(() -> operations.removeNode("127.0.0.2"))
                .hasMessageContaining("the other replica of range 1");
        assertThat(node.commands).isEmpty();

        node.setStatus(1, true, 0, List.of());
        operations.removeNode("127.0.0.2");
        assertThat(node.commands).containsExactly(new MetadataCommand.RemoveNode(2));
    }
}
