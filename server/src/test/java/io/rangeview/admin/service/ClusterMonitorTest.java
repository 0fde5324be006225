package io.rangeview.admin.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.rangeview.admin.dashboard.Dashboard;
import io.rangeview.admin.dashboard.SegmentGrid;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.codec.Json;
import io.rangeview.metrics.Access;
import io.rangeview.metrics.LatencyHistogram;
import io.rangeview.node.NodeStatus;
import io.rangeview.node.PartitionReport;
import io.rangeview.runtime.Clock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClusterMonitorTest {
    private long nowMillis = 1_000_000;
    private final Clock clock = new Clock() {
        @Override
        public long getMonotonicNanos() {
            return TimeUnit.MILLISECONDS.toNanos(nowMillis);
        }

        @Override
        public long getWallClockMicros() {
            return TimeUnit.MILLISECONDS.toMicros(nowMillis);
        }
    };
    private final FakeNode node = new FakeNode();
    private final ClusterMonitor monitor = new ClusterMonitor(node, clock);

    @Test
    void sharesOneCollectionForARefreshInterval() {
        Dashboard first = refreshAfter(0);

        assertThat(refreshAfter(999)).isSameAs(first);
        assertThat(refreshAfter(1)).isNotSameAs(first);
    }

    @Test
    void derivesRatesThroughARestartAndLeavesAGapWhileNobodyWatches() {
        setWriteCount(1, 500);
        setWriteCount(2, 9000);
        refreshAfter(0);
        setWriteCount(1, 700);
        setWriteCount(2, 100);

        Dashboard dashboard = refreshAfter(2000);

        assertThat(dashboard.nodes())
                .extracting(Dashboard.NodeLoad::requestsPerSecond)
                .containsExactly(100.0, 50.0, 0.0);
        assertThat(dashboard.history())
                .extracting(Dashboard.Sample::writesPerSecond, Dashboard.Sample::readP99Millis)
                .containsExactly(tuple(150.0, null));
        assertThat(refreshAfter(60_000).history()).isEqualTo(dashboard.history());
        assertThat(refreshAfter(300_000).history()).isEmpty();
    }

    @Test
    void reportsAViewAsUnavailableOnlyWhenARangeHasNoFreshReplica() {
        assertThat(refreshViewState()).isEqualTo("READY");
        node.statuses.remove(3L);
        node.setStatus(2, true, 1, List.of(0));
        assertThat(refreshViewState()).isEqualTo("DEGRADED");
        node.setStatus(1, true, 1, List.of(0));
        assertThat(refreshViewState()).isEqualTo("UNAVAILABLE");
        node.submit(new MetadataCommand.StartJob(new JobSpecification(JobKind.BUILD, FakeNode.VIEW_ID, 0, 1, false)));
        assertThat(refreshViewState()).isEqualTo("BUILDING");
    }

    @Test
    void summarizesFiftyMillionSegmentReplicasInABoundedGrid() {
        Dashboard dashboard = new ClusterMonitor(LargeCluster.createNode(), clock)
                .getDashboard()
                .join();

        SegmentGrid grid = dashboard.gridsByView().get("ks." + LargeCluster.HOSTILE_NAME);
        int[] buildingCounts = grid.countsByState().get("BUILDING");
        assertThat(grid.countsByState()).containsOnlyKeys("BUILDING", "DOWN");
        assertThat(Arrays.stream(grid.countsByState().get("DOWN")).sum()).isEqualTo(41 * LargeCluster.RANGE_COUNT);
        assertThat(Arrays.copyOfRange(buildingCounts, 64 + 15, 64 + 17)).containsExactly(0, 64 * 64);
        assertThat(dashboard.refreshIntervalMillis()).isEqualTo(6000);
        assertThat(Json.encode(dashboard).length).isLessThan(200_000);
    }

    private Dashboard refreshAfter(long delayMillis) {
        nowMillis += delayMillis;
        return monitor.getDashboard().join();
    }

    private String refreshViewState() {
        refreshAfter(1000);
        return monitor.listViews().getFirst().state();
    }

    private void setWriteCount(long nodeId, long writeCount) {
        List<Long> bucketCounts = new ArrayList<>(LatencyHistogram.EMPTY.bucketCounts());
        bucketCounts.set(0, writeCount);
        Map<Access, LatencyHistogram> latencies = Map.of(Access.TABLE_WRITE, new LatencyHistogram(bucketCounts, 0));
        node.statuses.put(
                nodeId,
                new NodeStatus(
                        nodeId,
                        1,
                        List.of(),
                        List.of(),
                        List.of(),
                        Map.of(),
                        latencies,
                        PartitionReport.EMPTY,
                        0,
                        0,
                        NodeStatus.ClockState.EXACT,
                        true,
                        NodeStatus.ProcessState.UNKNOWN));
    }
}
