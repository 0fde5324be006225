package io.rangeview.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.admin.ClusterStatus;
import io.rangeview.admin.ClusterStatus.RangeSummary;
import io.rangeview.cli.command.RangeInterval;
import io.rangeview.node.PartitionReport;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LostRangePlanTest {
    private static final List<String> LOST_REPLICAS = List.of("a", "b", "c");
    private static final ClusterStatus STATUS = new ClusterStatus(
            false,
            List.of(),
            "test",
            "id",
            1,
            List.of(),
            List.of(),
            List.of(
                    new RangeSummary(0, LOST_REPLICAS, List.of(), List.of(), 0, "", "", List.of(), List.of()),
                    new RangeSummary(
                            1, List.of("a", "b", "d"), List.of("d"), List.of(), 0, "", "", List.of(), List.of())),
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

    @Test
    void refusalNamesTheOptionsThatGiveUpTheRange() {
        assertThatThrownBy(() -> RecoverRangeCommand.planRecoveries(STATUS, new RangeInterval(0, 1)))
                .hasMessageContaining("--ranges 0-0 --keep ADDRESS");
    }

    @Test
    void restartsRangesEmptyOnlyIfNoneOfThemHasALiveReplica() {
        assertThat(RecoverRangeCommand.planForcedRecoveries(STATUS, new RangeInterval(0, 0), "d"))
                .containsExactly(new RecoverRangeCommand.Recovery(0, "d", false, LOST_REPLICAS));
        assertThatThrownBy(() -> RecoverRangeCommand.planForcedRecoveries(STATUS, new RangeInterval(0, 1), "d"))
                .hasMessageContaining("the live replicas of range 0");
    }
}
