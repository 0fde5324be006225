package io.rangeview.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.admin.ClusterStatus;
import io.rangeview.admin.ClusterStatus.RangeSummary;
import io.rangeview.cli.command.RangeInterval;
import io.rangeview.cli.operations.RecoverRangeCommand.Recovery;
import io.rangeview.node.PartitionReport;
import io.rangeview.replication.QuorumStatus.WaitCause;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RecoveryDuringMoveTest {
    @Test
    void recoversARangeWhoseLostVoterIsTheTargetOfAMove() {
        List<String> replicas = List.of("a");
        RangeSummary range = new RangeSummary(0, replicas, replicas, List.of(), 1, "", "b", List.of(), List.of());
        var wait = new ClusterStatus.Wait(WaitCause.NO_MAJORITY, false, List.of(0), List.of("b"), "recover-range");
        var status = new ClusterStatus(
                false,
                List.of(),
                "test",
                "id",
                1,
                List.of(),
                List.of(),
                List.of(range),
                List.of(wait),
                List.of(),
                List.of(),
                List.of(),
                PartitionReport.EMPTY,
                true,
                List.of(),
                new ClusterStatus.Replication(3, 0, 0, 0),
                List.of(),
                null);

        assertThat(RecoverRangeCommand.planRecoveries(status, new RangeInterval(0, 0)))
                .extracting(Recovery::survivorAddress)
                .containsExactly("a");
    }
}
