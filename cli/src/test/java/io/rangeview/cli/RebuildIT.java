package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.admin.JobRequest;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.cli.fixture.CheckedTraffic;
import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.metrics.Counters.Counter;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RebuildIT {
    private static final int ROW_COUNT = 2_000;
    private static final String VIEW_NAME = CheckedTraffic.KEYSPACE + "." + ShipmentView.BY_DEPOT.getTableName();

    @Test
    void viewStaysReadableAndExactThroughCancelledAndCompletedRebuilds() throws Exception {
        try (var cluster = ProcessCluster.startCluster("rebuild", 3, 16);
                var traffic = CheckedTraffic.startTraffic(cluster, ROW_COUNT, ShipmentView.values())) {
            cluster.setCopyChunkDelay(Duration.ofSeconds(2));
            long jobId = cluster.createClient()
                    .connectToLiveNode()
                    .startRebuild(new JobRequest(VIEW_NAME, null, null, false))
                    .id();
            assertThat(cluster.runCommand("jobs", "pause", jobId)
                            .assertSuccess()
                            .output())
                    .contains("paused");
            assertThat(cluster.runCommand("jobs").assertSuccess().output()).contains(VIEW_NAME, "PAUSED");
            assertThat(cluster.runCommand("jobs", "resume", jobId)
                            .assertSuccess()
                            .output())
                    .contains("running");
            cluster.runCommand("jobs", "cancel", jobId).assertSuccess();
            cluster.runCommand("jobs", "watch", jobId).assertFailure(1, "cancelled");
            cluster.setCopyChunkDelay(Duration.ofMillis(200));
            cluster.waitUntilHealthy();
            long initialCopiedCount = cluster.sumCounter(Counter.COPIED_VIEW_ROWS);

            var rebuild = cluster.runCommand("rebuild", "--view", VIEW_NAME, "--json")
                    .assertSuccess()
                    .parseJson();

            // The workload inserts five rows for each that it deletes, so the table does not shrink noticeably.
            assertThat(cluster.sumCounter(Counter.COPIED_VIEW_ROWS) - initialCopiedCount)
                    .as("rows copied to three replicas")
                    .isGreaterThan(3 * ROW_COUNT * 9 / 10);
            assertThat(rebuild.get("rebuilt_rows").asLong())
                    .isEqualTo(cluster.sumCounter(Counter.COPIED_VIEW_ROWS) - initialCopiedCount);
            traffic.assertViewsStayedReadable();
            traffic.assertNoViolation();
            cluster.assertNoDrift();
        }
    }
}
