package io.rangeview.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.admin.ClusterStatus;
import io.rangeview.admin.ClusterStatus.RangeSummary;
import io.rangeview.cli.command.RangeInterval;
import io.rangeview.cli.operations.RecoverRangeCommand.Recovery;
import io.rangeview.node.PartitionReport;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoverRangeCommandTest {
    private static final List<String> REPLICAS = List.of("a", "b", "c");

    @Test
    void skipsLiveMajorityAndMarksSurvivorThatIsRestoring() {
        List<RangeSummary> ranges = List.of(
                new RangeSummary(0, REPLICAS, List.of("a", "b"), List.of(), 2, "a", "", List.of(), List.of()),
                new RangeSummary(1, REPLICAS, List.of("b"), List.of(), 0, "", "", List.of(), List.of()),
                new RangeSummary(2, REPLICAS, List.of("c"), List.of("c"), 0, "", "", List.of(), List.of()));
        var status = new ClusterStatus(
                false,
                List.of(),
                "test",
                "id",
                1,
                List.of(),
                List.of(),
                ranges,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                PartitionReport.EMPTY,
                true,
                List.of(),
                new ClusterStatus.Replication(3, 0, 0, 0),
                List.of(),
                null);

        assertThat(RecoverRangeCommand.planRecoveries(status, new RangeInterval(0, 2)))
                .containsExactly(
                        new Recovery(1, "b", true, List.of("a", "c")), new Recovery(2, "c", false, List.of("a", "b")));
    }

    @Test
    void keepsNamedReplicaDespiteLiveMajorityIfItIsLive() {
        List<RangeSummary> ranges =
                List.of(new RangeSummary(0, REPLICAS, List.of("a", "b"), List.of(), 2, "a", "", List.of(), List.of()));
        var status = new ClusterStatus(
                false,
                List.of(),
                "test",
                "id",
                1,
                List.of(),
                List.of(),
                ranges,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                PartitionReport.EMPTY,
                true,
                List.of(),
                new ClusterStatus.Replication(3, 0, 0, 0),
                List.of(),
                null);
        var interval = new RangeInterval(0, 0);

        assertThat(RecoverRangeCommand.planForcedRecoveries(status, interval, "b"))
                .containsExactly(new Recovery(0, "b", true, List.of("a", "c")));
        assertThatThrownBy(() -> RecoverRangeCommand.planForcedRecoveries(status, interval, "c"))
                .hasMessageContaining("--keep must be one of [a, b]");
    }
}
