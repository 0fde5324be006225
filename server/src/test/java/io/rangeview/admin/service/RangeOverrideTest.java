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
import org.junit.jupiter.params.provider.CsvSource;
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

    /** The last case is a witness of release 0.4.0. */
    @ParameterizedTest
    @CsvSource({"0, 2, 900", "0, 3, 40", "900, 0, 0"})
    void discardsALaterLogOnlyIfForced(long commitIndex, long lastLogTerm, long lastLogIndex) {
        reportLogsWithoutAMajority(
                new NodeStatus.Replica(1, false, false, 0, 0, commitIndex, lastLogTerm, lastLogIndex, true));

        assertThatThrownBy(() -> operations.overrideRange(1, "127.0.0.2", false))
                .hasMessageContaining("127.0.0.1 holds later writes than 127.0.0.2")
                .hasMessageContaining("--ranges 1-1 --keep 127.0.0.2");
        assertThat(node.commands).isEmpty();
        assertThat(operations.overrideRange(1, "127.0.0.2", true).message())
                .endsWith("without the later writes on 127.0.0.1");
    }

    @ParameterizedTest
    @CsvSource({"2, 50", "1, 900"})
    void discardsAnEqualOrReplacedLog(long lastLogTerm, long lastLogIndex) {
        reportLogsWithoutAMajority(new NodeStatus.Replica(1, false, false, 0, 30, 30, lastLogTerm, lastLogIndex, true));

        operations.overrideRange(1, "127.0.0.2", false);

        assertThat(node.commands).containsExactly(new MetadataCommand.OverrideRange(1, 1, 2, false));
    }

    @Test
    void discardsTheUnknownLogOfAnOldWitnessOnlyIfForced() {
        reportLogsWithoutAMajority(new NodeStatus.Replica(1, false, false, 0, 0, 0, 0, 0, true));
        node.replicas = List.of(2L, 3L, 4L);
        node.witnesses = List.of(1L, 5L);
        var process = new NodeStatus.ProcessState("0.4.0", 0, 0, 0, NodeStatus.DiskState.UNKNOWN, 6, null, List.of());
        node.statuses.put(1L, node.statuses.get(1L).withProcess(process, 0));

        assertThatThrownBy(() -> operations.overrideRange(1, "127.0.0.2", false))
                .hasMessageContainingAll("the witness 127.0.0.1 runs release 0.4.0", "--keep 127.0.0.2");
        assertThat(node.commands).isEmpty();
        operations.overrideRange(1, "127.0.0.2", true);
        assertThat(node.commands).hasSize(1);
    }

    /** Of five voters, node 1 reports {@code other}, and the log of node 2 ends at index 50 of term 2. */
    private void reportLogsWithoutAMajority(NodeStatus.Replica other) {
        node.addMember(4, "127.0.0.4");
        node.addMember(5, "127.0.0.5");
        node.replicas = List.of(1L, 2L, 3L, 4L, 5L);
        node.statuses.remove(3L);
        node.statuses.put(1L, FakeNode.createStatus(1, List.of(other), List.of()));
        var survivor = new NodeStatus.Replica(1, false, false, 0, 30, 30, 2, 50, false);
        node.statuses.put(2L, FakeNode.createStatus(2, List.of(survivor), List.of()));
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
