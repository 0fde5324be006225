package io.rangeview.cli;

import static io.rangeview.cli.fixture.ProcessCluster.readCounter;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.admin.ClusterStatus.NodeSummary;
import io.rangeview.admin.JobStatus;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.cli.fixture.CheckedTraffic;
import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.cli.local.LocalNode;
import io.rangeview.metrics.Counters.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/**
 * A build of 256 tasks under live writes loses a source, a destination and the metadata leader in turn. It must resume
 * from its checkpoints and end with exact rows.
 *
 * <p>Every node is both a source and a destination, so each kill checks that the node was active in the named role.
 */
class InterruptedBuildIT {
    private static final int TASK_COUNT = 256;
    private static final int ROW_COUNT = 5_000;
    private static final int MIN_FINISHED_TASKS_PER_KILL = 24;
    private static final Duration MAX_REPEATED_WORK = Duration.ofSeconds(10);
    private static final Duration WORKING_CHUNK_DELAY = Duration.ofSeconds(1);

    /** Keeps the build from ending while a node restarts. */
    private static final Duration RESTART_CHUNK_DELAY = Duration.ofSeconds(4);

    private static final ShipmentView VIEW = ShipmentView.BY_DRIVER;

    private final List<Crash> crashes = new ArrayList<>();

    /**
     * What a node had received when it was killed.
     *
     * @param durableRowCount the copied rows that a checkpoint is known to cover
     */
    private record Crash(LocalNode node, int finishedTaskCount, long copiedRowCount, long durableRowCount) {}

    @Test
    void buildResumesAfterSourceDestinationAndMetadataLeaderAreKilled() throws Exception {
        try (var cluster = ProcessCluster.startCluster("interrupted-build", 6, TASK_COUNT);
                var traffic = CheckedTraffic.startTraffic(cluster, ROW_COUNT)) {
            cluster.setCopyChunkDelay(WORKING_CHUNK_DELAY);
            traffic.getWorkload().createView(VIEW);
            traffic.getWorkload().startReadingBuildingView(VIEW);
            // The three nodes are in different racks, so no restart lets another node's build run ahead.
            int leaderNumber = findMetadataLeader(cluster).number();
            LocalNode source = cluster.getNode(leaderNumber % 6 + 1);
            LocalNode destination = cluster.getNode(source.number() % 6 + 1);

            cluster.waitUntil("the source scans", () -> readCounter(source, Counter.SCANNED_BASE_ROWS) > 0);
            killAndRestartNode(cluster, traffic, source);
            killAndRestartNode(cluster, traffic, destination);
            killAndRestartNode(cluster, traffic, findMetadataLeader(cluster));

            cluster.setCopyChunkDelay(Duration.ZERO);
            long jobId = getBuildJob(cluster).id();
            cluster.runCommand("jobs", "watch", jobId).assertSuccess();
            traffic.waitUntilViewBuilt(VIEW);
            traffic.waitForWrites(200);
            long viewRowCount = traffic.assertNoViolation().rowCountsByTable().get(VIEW.getTableName());
            assertNoFinishedTaskRepeated(cluster);
            assertOnlyRowsAfterCheckpointsRepeated(cluster, viewRowCount);
            cluster.assertNoDrift();
        }
    }

    private void killAndRestartNode(ProcessCluster cluster, CheckedTraffic traffic, LocalNode node) throws Exception {
        cluster.setCopyChunkDelay(WORKING_CHUNK_DELAY);
        cluster.waitUntil(
                "node " + node.number() + " has completed tasks",
                () -> readCounter(node, Counter.COMPLETED_TASKS) >= MIN_FINISHED_TASKS_PER_KILL);
        long durableRowCount = waitForCheckpoint(cluster, node);
        assertThat(getBuildJob(cluster).state()).isEqualTo("RUNNING");
        var crash = new Crash(
                node, readFinishedTaskCount(node), readCounter(node, Counter.COPIED_VIEW_ROWS), durableRowCount);
        cluster.killNodes(node);
        assertThat(crash.finishedTaskCount()).as("finished tasks at %s", crash).isLessThan(TASK_COUNT);
        crashes.add(crash);

        cluster.setCopyChunkDelay(RESTART_CHUNK_DELAY);
        traffic.waitForWrites(100);
        cluster.startNode(node);
        cluster.setCopyChunkDelay(RESTART_CHUNK_DELAY);
    }

    /** Returns the node's copied row count as of the call, once the tasks that it had completed by then are durable. */
    private long waitForCheckpoint(ProcessCluster cluster, LocalNode node) throws InterruptedException {
        long copiedRowCount = readCounter(node, Counter.COPIED_VIEW_ROWS);
        long completedTaskCount = readCounter(node, Counter.COMPLETED_TASKS) + getFinishedTaskCountAtCrash(node);
        long startNanos = System.nanoTime();
        cluster.waitUntil(
                "a checkpoint covers the completed tasks", () -> readFinishedTaskCount(node) >= completedTaskCount);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                .as("work that a crash would repeat")
                .isLessThan(MAX_REPEATED_WORK);
        return copiedRowCount;
    }

    private void assertNoFinishedTaskRepeated(ProcessCluster cluster) throws Exception {
        for (LocalNode node : cluster.listNodes()) {
            assertThat(readFinishedTaskCount(node)).isEqualTo(TASK_COUNT);
            assertThat(readCounter(node, Counter.COMPLETED_TASKS))
                    .as("tasks that node %d ran since its last start; crashes: %s", node.number(), crashes)
                    .isLessThanOrEqualTo(TASK_COUNT - getFinishedTaskCountAtCrash(node));
        }
    }

    /** Rows inserted behind the scan outnumber those deleted, so the final row count bounds one complete copy. */
    private void assertOnlyRowsAfterCheckpointsRepeated(ProcessCluster cluster, long viewRowCount) throws Exception {
        long copiedAfterRestarts = cluster.sumCounter(Counter.COPIED_VIEW_ROWS);
        long durableBeforeCrashes =
                crashes.stream().mapToLong(Crash::durableRowCount).sum();
        long copiedBeforeCrashes =
                crashes.stream().mapToLong(Crash::copiedRowCount).sum();
        System.out.printf(
                "Copied %d rows for three replicas of a view of %d rows%n",
                copiedBeforeCrashes + copiedAfterRestarts, viewRowCount);
        assertThat(durableBeforeCrashes + copiedAfterRestarts)
                .as("rows copied, except those after each last checkpoint; crashes: %s", crashes)
                .isLessThanOrEqualTo(3 * viewRowCount);
    }

    private int getFinishedTaskCountAtCrash(LocalNode node) {
        return crashes.stream()
                .filter(crash -> crash.node().equals(node))
                .mapToInt(Crash::finishedTaskCount)
                .max()
                .orElse(0);
    }

    private static int readFinishedTaskCount(LocalNode node) {
        return node.createAdminClient().getLocalStatus().views().getFirst().finishedTaskCount();
    }

    private static JobStatus getBuildJob(ProcessCluster cluster) throws Exception {
        List<JobStatus> builds = cluster.createClient().listJobs().stream()
                .filter(job -> job.kind().equals("BUILD"))
                .toList();
        assertThat(builds).hasSize(1);
        return builds.getFirst();
    }

    private static LocalNode findMetadataLeader(ProcessCluster cluster) throws Exception {
        return cluster.getNodeAt(cluster
                .createClient()
                .waitForStatus(
                        "the metadata group has a leader",
                        ProcessCluster.TIMEOUT,
                        status -> status.nodes().stream().anyMatch(NodeSummary::metadataLeader)
                                ? Optional.empty()
                                : Optional.of("no leader"))
                .nodes()
                .stream()
                .filter(NodeSummary::metadataLeader)
                .findFirst()
                .orElseThrow()
                .address());
    }
}
