package io.rangeview.cli.demo;

import static io.rangeview.cli.demo.DemoException.checkCondition;

import io.rangeview.admin.ClusterStatus;
import io.rangeview.admin.ClusterStatus.NodeSummary;
import io.rangeview.admin.JobRequest;
import io.rangeview.admin.JobStatus;
import io.rangeview.bench.checker.FinalCheckResult;
import io.rangeview.bench.checker.Violations;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.bench.history.WorkloadOptions;
import io.rangeview.bench.report.Statistics;
import io.rangeview.bench.report.StatisticsWindow;
import io.rangeview.bench.workload.TrafficOptions;
import io.rangeview.bench.workload.Workload;
import io.rangeview.cli.client.ClusterClient;
import io.rangeview.cli.client.JobReports;
import io.rangeview.cli.console.Poller;
import io.rangeview.cli.console.ProgressPrinter;
import io.rangeview.cli.local.LocalNode;
import io.rangeview.cli.local.NodeController;
import io.rangeview.cli.local.StoppedNode;
import io.rangeview.node.NodeStatus;
import io.rangeview.repair.DriftKind;
import io.rangeview.server.config.NodeConfiguration;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/** The phases of the demo. Each checks that it took place, and that the checker has found no violation so far. */
final class DemoScenario {
    static final Duration STEP_TIMEOUT = Duration.ofMinutes(3);

    private static final Duration STEADY_DURATION = Duration.ofSeconds(15);

    /**
     * Stretches the build to at least 50 s, until the kill removes the delay. An overloaded client can take 10 s or
     * more to return from creating the view, and the build must outlast that.
     */
    private static final Duration COPY_CHUNK_DELAY = Duration.ofSeconds(5);

    private static final int DAMAGED_BASE_ROWS_PER_KIND = 1;
    private static final int DAMAGED_VIEW_ROWS_PER_KIND = 10;

    private final List<LocalNode> nodes;
    private final LocalNode killedNode;
    private final LocalNode damagedNode;
    private final NodeController controller;
    private final ClusterClient client;
    private final Workload workload;
    private final WorkloadOptions options;
    private final StatisticsWindow phaseStatistics;
    private final PhaseReport report;
    private final PrintWriter output;

    DemoScenario(
            List<LocalNode> nodes,
            NodeController controller,
            Workload workload,
            WorkloadOptions options,
            PhaseReport report,
            PrintWriter output) {
        List<LocalNode> shuffledNodes = new ArrayList<>(nodes);
        Collections.shuffle(shuffledNodes, new SplittableRandom(options.seed()));
        this.nodes = nodes;
        this.killedNode = shuffledNodes.get(0);
        this.damagedNode = shuffledNodes.get(1);
        this.controller = controller;
        this.client =
                new ClusterClient(shuffledNodes.get(2).address(), NodeConfiguration.DEFAULT_ADMIN_PORT, null, output);
        this.workload = workload;
        this.options = options;
        this.phaseStatistics = workload.openStatisticsWindow();
        this.report = report;
        this.output = output;
    }

    void runPhases(int writesPerSecond) throws IOException, InterruptedException {
        loadShipments();
        workload.startTraffic(TrafficOptions.ofRate(writesPerSecond));
        runSteadyTraffic("traffic", writesPerSecond + " writes a second, with checked reads of both views");
        buildViewAndKillNode();
        restoreShare();
        damageRows();
        repairRows();
        runSteadyTraffic("repaired", "the same traffic, with checked reads of all three views");
        compareWithRecord();
    }

    private void loadShipments() {
        report.beginPhase(
                "load",
                options.rowCount() + " shipments of 6.7 KB, with the view by driver and the totals of each depot");
        workload.createTable();
        workload.createView(ShipmentView.BY_DRIVER);
        workload.waitUntilViewReadable(ShipmentView.BY_DRIVER, STEP_TIMEOUT);
        workload.markViewBuilt(ShipmentView.BY_DRIVER);
        workload.createTotalsView();
        var progress = new ProgressPrinter(output);
        workload.loadRows(loadedCount -> progress.reportProgress(loadedCount + " rows loaded"));
        phaseStatistics.takeStatistics();
        report.endPhase();
    }

    private void runSteadyTraffic(String phaseName, String description) throws InterruptedException {
        report.beginPhase(phaseName, description + ", for " + STEADY_DURATION.toSeconds() + " s");
        Thread.sleep(STEADY_DURATION);
        Statistics statistics = endTrafficPhase();
        checkCondition(statistics.checkedRowCount() > 0, "no view row was read");
    }

    private void buildViewAndKillNode() throws IOException, InterruptedException {
        report.beginPhase("build", "the view by depot, slowed down until node " + killedNode.number() + " is killed");
        nodes.forEach(node -> node.createAdminClient().setCopyChunkDelay(COPY_CHUNK_DELAY));
        workload.createView(ShipmentView.BY_DEPOT);
        workload.startReadingBuildingView(ShipmentView.BY_DEPOT);
        new Poller(output)
                .waitUntil(
                        "the build is under way",
                        STEP_TIMEOUT,
                        () -> findBuildingView()
                                        .filter(view -> view.finishedTaskCount() > view.taskCount() / 8)
                                        .isPresent()
                                ? Optional.empty()
                                : Optional.of("node " + killedNode.number() + " has finished few tasks"));
        NodeStatus.View view = findBuildingView().orElseThrow();
        checkCondition(controller.killNodes(List.of(killedNode)) == 1, "the node had exited before SIGKILL");
        checkCondition(view.finishedTaskCount() < view.taskCount(), "the build ended before the node was killed");
        report.printDetail("sent SIGKILL to node %d after %d of its %d tasks"
                .formatted(killedNode.number(), view.finishedTaskCount(), view.taskCount()));
        listSurvivors().forEach(node -> node.createAdminClient().setCopyChunkDelay(Duration.ZERO));
        workload.waitUntilViewReadable(ShipmentView.BY_DEPOT, STEP_TIMEOUT);
        workload.markViewBuilt(ShipmentView.BY_DEPOT);
        report.printDetail("the view is readable in every range");
        endTrafficPhase();
    }

    /** Views are listed by ascending id, so the third is the view by depot. */
    private Optional<NodeStatus.View> findBuildingView() {
        return killedNode.createAdminClient().getLocalStatus().views().stream()
                .skip(2)
                .findFirst();
    }

    private void restoreShare() throws InterruptedException {
        report.beginPhase("restore", "remove-node " + killedNode.address());
        NodeSummary deadNode = client.getStatus().nodes().stream()
                .filter(node -> node.address().equals(killedNode.address()))
                .findFirst()
                .orElseThrow();
        checkCondition(!deadNode.live() && deadNode.replicaCount() > 0, "expected a dead node with replicas");
        client.connectToLiveNode().removeNode(deadNode.address());
        client.waitUntilRemoved(deadNode.id(), STEP_TIMEOUT);
        ClusterStatus status = client.waitUntilHealthy(STEP_TIMEOUT);
        checkCondition(
                status.ranges().stream().allMatch(range -> range.readyReplicaCount() == 3),
                "a range has fewer than three replicas");
        for (JobStatus job : client.listJobs()) {
            waitUntilJobDone(job);
        }
        report.printDetail(deadNode.replicaCount() + " replicas and their views are restored on other nodes");
        endTrafficPhase();
    }

    private void damageRows() throws IOException, InterruptedException {
        report.beginPhase("damage", "stop node " + damagedNode.number() + ", edit its files and start it again");
        controller.stopNodes(List.of(damagedNode));
        try (StoppedNode files = StoppedNode.openDirectory(damagedNode.getDataDirectory())) {
            injectDrift(files, Workload.BASE_TABLE_NAME, DAMAGED_BASE_ROWS_PER_KIND);
            for (ShipmentView view : ShipmentView.values()) {
                injectDrift(files, view.getTableName(), DAMAGED_VIEW_ROWS_PER_KIND);
            }
            injectDrift(files, Workload.TOTALS_VIEW_NAME, DAMAGED_VIEW_ROWS_PER_KIND);
        }
        workload.suspendReads();
        report.printDetail(
                "writes go on; reads are suspended until the repair ends, because this node would serve them");
        controller.startNode(damagedNode, STEP_TIMEOUT);
        client.waitUntilHealthy(STEP_TIMEOUT);
        endTrafficPhase();
    }

    private void injectDrift(StoppedNode files, String tableName, int rowsPerKind) {
        for (DriftKind kind : DriftKind.values()) {
            int damagedCount = files.injectDrift(options.keyspace(), tableName, kind, rowsPerKind)
                    .size();
            checkCondition(damagedCount == rowsPerKind, "damaged only " + damagedCount + " rows of " + tableName);
        }
        report.printDetail("%s: %d missing, %2$d extra, %2$d stale".formatted(tableName, rowsPerKind));
    }

    private void repairRows() throws InterruptedException {
        report.beginPhase("repair", "scan all replicas, and rebuild only what differs");
        JobStatus repair = runRepair(false);
        report.printDetail(JobReports.describeDrift(repair));
        checkCondition(!repair.driftedBaseRanges().isEmpty(), "the repair did not find the damaged base rows");
        checkCondition(repair.driftedSegments() > 0, "the repair did not find the damaged view rows");
        workload.resumeReads();
        client.waitUntilHealthy(STEP_TIMEOUT);
        JobStatus verification = runRepair(true);
        checkCondition(
                verification.driftedBaseRanges().isEmpty() && verification.driftedSegments() == 0,
                "drift remains after the repair: " + JobReports.describeDrift(verification));
        report.printDetail("a second scan finds no drift");
        endTrafficPhase();
    }

    private JobStatus runRepair(boolean isDryRun) throws InterruptedException {
        return waitUntilJobDone(client.connectToLiveNode().startRepair(new JobRequest(null, null, null, isDryRun)));
    }

    private JobStatus waitUntilJobDone(JobStatus job) throws InterruptedException {
        JobStatus endedJob = client.waitUntilJobEnds(job.id(), STEP_TIMEOUT);
        checkCondition(endedJob.state().equals("DONE"), JobReports.describeProgress(endedJob));
        return endedJob;
    }

    private void compareWithRecord() throws IOException {
        report.beginPhase("check", "compare the base table and the three views with the client's record");
        FinalCheckResult result = workload.runFinalCheck();
        result.rowCountsByTable().forEach((table, rowCount) -> report.printDetail(table + ": " + rowCount + " rows"));
        report.printDetail("a shipment whose driver is null has no row in the view by driver");
        report.endPhase();
        checkNoViolation();
        checkCondition(
                result.rowCountsByTable().values().stream()
                                .filter(rowCount -> rowCount > 0)
                                .count()
                        == 4,
                "expected rows in the base table and the three views, got " + result.rowCountsByTable());
        for (LocalNode node : listSurvivors()) {
            checkCondition(node.findProcess().isPresent(), "node " + node.number() + " exited by itself");
        }
    }

    private Statistics endTrafficPhase() {
        Statistics statistics = phaseStatistics.takeStatistics();
        report.endPhase(statistics);
        checkNoViolation();
        checkCondition(statistics.acknowledgedWriteCount() > 0, "no write was acknowledged");
        return statistics;
    }

    private void checkNoViolation() {
        Violations violations = workload.getViolations();
        violations.examples().forEach(report::printDetail);
        checkCondition(violations.totalCount() == 0, "the checker found violations: " + violations.countsByKind());
    }

    private List<LocalNode> listSurvivors() {
        return nodes.stream().filter(node -> !node.equals(killedNode)).toList();
    }
}
