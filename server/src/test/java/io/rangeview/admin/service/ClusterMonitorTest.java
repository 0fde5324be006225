package io.rangeview.admin.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.rangeview.admin.dashboard.Availability;
import io.rangeview.admin.dashboard.Availability.Level;
import io.rangeview.admin.dashboard.Dashboard;
import io.rangeview.admin.dashboard.MissingNode;
import io.rangeview.admin.dashboard.SegmentGrid;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobState;
import io.rangeview.codec.Json;
import io.rangeview.metrics.Access;
import io.rangeview.metrics.LatencyHistogram;
import io.rangeview.metrics.RefusalCause;
import io.rangeview.node.NodeStatus;
import io.rangeview.node.PartitionReport;
import io.rangeview.replication.QuorumStatus;
import io.rangeview.runtime.Clock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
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
    void tellsARebuildFromOneNodeDownAndFromAnOutage() {
        assertThat(refreshAfter(1000).availability().level()).isEqualTo(Level.HEALTHY);
        node.setStatus(3, true, 1, List.of());
        assertThat(refreshAfter(1000).availability().headline()).isEqualTo("Degraded");

        node.submit(new MetadataCommand.StartJob(new JobSpecification(JobKind.REBUILD, FakeNode.VIEW_ID, 0, 1, false)));
        ClusterMetadata queued = node.getMetadata();
        List<Job> runningJobs = List.of(queued.jobs().getFirst().withState(JobState.RUNNING));
        node.metadataOverride = new ClusterMetadata(
                2, queued.identity(), queued.members(), queued.ranges(), queued.schema(), runningJobs);
        assertThat(refreshAfter(1000).availability())
                .isEqualTo(new Availability(Level.MAINTENANCE, "Rebuilding", "All tables and views are available."));

        node.statuses.remove(3L);
        Dashboard degraded = refreshAfter(1000);
        assertThat(degraded.availability().headline()).isEqualTo("1 node down, all requests answered");
        assertThat(degraded.missingNodes())
                .extracting(MissingNode::replacement)
                .containsExactly(MissingNode.Replacement.NO_SPARE_NODE);

        node.statuses.remove(2L);
        Availability outage = refreshAfter(1000).availability();
        assertThat(outage.nextStep()).startsWith("Start 127.0.0.2 and 127.0.0.3.");
        assertThat(outage.level()).isEqualTo(Level.OUTAGE);
        assertThat(outage.effect())
                .contains("fail in 2 of 2 ranges", "refused after 8 s", "may be the one that is cut off");
    }

    @Test
    void reportsAnOutageOnlyIfAnElectionOutlastsARefresh() {
        node.statuses.remove(1L);

        assertThat(refreshAfter(1000).availability())
                .isEqualTo(
                        new Availability(Level.DEGRADED, "1 node down", "Requests wait for an election in 2 ranges."));
        assertThat(refreshAfter(1000).availability().headline()).isEqualTo("Outage: 1 node down");
    }

    @Test
    void reportsRefusalsOfAHealthyCluster() {
        refreshAfter(0);
        setRequestCounts(1, 75, 25);

        assertThat(refreshAfter(1000).availability())
                .isEqualTo(new Availability(
                        Level.DEGRADED, "Refusing requests", "25% of the requests are refused or time out."));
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

    @Test
    void reportsRangesThatRefuseWritesWithOneReplicaAsAnOutage() {
        node.replicas = List.of(1L);
        node.members.removeLast();
        node.statuses.keySet().retainAll(List.of(1L));

        var availability = refreshAfter(1000).availability();

        assertThat(availability.headline()).startsWith("Outage");
        assertThat(availability.effect()).startsWith("Writes fail in 2 of 2 ranges");
    }

    @Test
    void reportsDamagedRowsOfASoleReplicaAsAnOutage() {
        node.replicas = List.of(1L);
        node.members.removeIf(member -> member.getId() != 1);
        node.statuses.keySet().retainAll(List.of(1L));
        assertThat(refreshAfter(1000).availability().headline()).doesNotStartWith("Outage");
        NodeStatus status = node.statuses.get(1L);
        var wait = new QuorumStatus(1, true, List.of(), QuorumStatus.WaitCause.DAMAGED_ROWS, List.of());

        node.statuses.put(1L, FakeNode.createStatus(1, status.replicas(), List.of(wait), status.views()));

        assertThat(refreshAfter(1000).availability().headline()).isEqualTo("Outage: damaged rows");
    }

    @Test
    void reportsARangeWhoseMajorityIncludesARestoringReplica() {
        node.setStatus(2, false, 1, List.of(0, 1));
        assertThat(refreshAfter(1000).availability().effect()).isEqualTo("All tables and views are available.");

        node.statuses.remove(3L);

        assertThat(refreshAfter(1000).availability())
                .isEqualTo(new Availability(
                        Level.DEGRADED, "1 node down", "Requests can fail in 1 range until a replica is restored."));
    }

    @Test
    void showsTheFirstStepsUntilARowIsWritten() {
        setWriteCount(1, 0);
        setWriteCount(2, 0);
        setWriteCount(3, 0);
        assertThat(refreshAfter(1000).isNew()).isTrue();

        setWriteCount(2, 1);

        assertThat(refreshAfter(1000).isNew()).isFalse();
    }

    @Test
    void listsTheRecoveryOfTheMetadataBeforeThatOfRangesAndAdvisesNoNewNode() {
        node.statuses.keySet().retainAll(List.of(1L));
        node.setStatus(1, true, 0, List.of(0, 1));
        NodeStatus status = node.statuses.get(1L);
        List<QuorumStatus> waits = Stream.of(1, -1)
                .map(groupId ->
                        new QuorumStatus(groupId, true, List.of(), QuorumStatus.WaitCause.NO_MAJORITY, List.of(2L, 3L)))
                .toList();
        node.statuses.put(1L, FakeNode.createStatus(1, status.replicas(), waits, status.views()));

        List<String> problems = ClusterStatusBuilder.buildStatus(node.getMetadata(), node.statuses, 0)
                .problems();

        assertThat(String.join("\n", problems)).containsSubsequence("recover-metadata", "recover-range");
        assertThat(refreshAfter(1000).missingNodes())
                .extracting(MissingNode::replacement)
                .containsOnly(MissingNode.Replacement.UNDECIDED);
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
        setRequestCounts(nodeId, writeCount, 0);
    }

    private void setRequestCounts(long nodeId, long writeCount, long refusalCount) {
        NodeStatus status = node.statuses.get(nodeId);
        List<Long> bucketCounts = new ArrayList<>(LatencyHistogram.EMPTY.bucketCounts());
        bucketCounts.set(0, writeCount);
        Map<Access, LatencyHistogram> latencies = Map.of(Access.TABLE_WRITE, new LatencyHistogram(bucketCounts, 0));
        node.statuses.put(
                nodeId,
                new NodeStatus(
                        nodeId,
                        1,
                        status.replicas(),
                        List.of(),
                        status.views(),
                        Map.of(RefusalCause.OVERLOADED.getCounterName(), refusalCount),
                        latencies,
                        PartitionReport.EMPTY,
                        0,
                        0,
                        NodeStatus.ClockState.EXACT,
                        true,
                        NodeStatus.ProcessState.UNKNOWN,
                        List.of(),
                        false,
                        Map.of(),
                        List.of(),
                        NodeStatus.MaintenanceState.UNKNOWN));
    }
}
