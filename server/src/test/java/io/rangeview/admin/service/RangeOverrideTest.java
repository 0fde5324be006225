package io.rangeview.admin.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.admin.AdminException;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.node.NodeStatus;
import io.rangeview.replication.QuorumStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RangeOverrideTest {
    private final FakeNode node = new FakeNode();
    private final ClusterOperations operations = new ClusterOperations(node, new MetadataAccess(node));

    @Test
    void waitsUntilTheSurvivorHasOpenedTheRange() {
        node.statuses.put(2L, FakeNode.createStatus(2, List.of(), List.of(), List.of()));

        assertThatThrownBy(() -> operations.overrideRange(1, "127.0.0.2", false))
                .hasFieldOrPropertyWithValue("statusCode", AdminException.HTTP_TOO_EARLY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsWhileTheSurvivorCopiesTheLogOfThatRange(boolean areNodesReplaying) {
        node.replayingNodeIds = areNodesReplaying ? List.of(1L, 2L, 3L) : List.of();
        NodeStatus status = node.statuses.get(2L);
        var quorum = new QuorumStatus(1, true, List.of(), null, List.of(), true);
        node.statuses.put(2L, FakeNode.createStatus(2, status.replicas(), List.of(quorum), status.views()));

        assertThatThrownBy(() -> operations.overrideRange(1, "127.0.0.2", false))
                .hasFieldOrPropertyWithValue("statusCode", AdminException.HTTP_TOO_EARLY);
        operations.overrideRange(0, "127.0.0.2", false);

        assertThat(node.commands).containsExactly(new MetadataCommand.OverrideRange(0, 1, 2, false));
    }
}
