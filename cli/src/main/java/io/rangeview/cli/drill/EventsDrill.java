package io.rangeview.cli.drill;

import static io.rangeview.cli.drill.DrillReport.formatMillis;

import io.rangeview.admin.AdminClient;
import io.rangeview.admin.BackupRequest;
import io.rangeview.admin.BlockedPeers;
import io.rangeview.admin.JobRequest;
import io.rangeview.admin.JobStatus;
import io.rangeview.bench.report.Statistics;
import io.rangeview.bench.workload.Workload;
import io.rangeview.cli.chaos.ChaosCluster;
import io.rangeview.cli.client.JobReports;
import io.rangeview.cli.command.CommandException;
import io.rangeview.cli.console.Poller;
import io.rangeview.cli.console.TextTable;
import io.rangeview.cli.local.Directories;
import io.rangeview.cli.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Runs {@link PlannedEvent}s under load. It requires that none fails a request or raises the write p99 above 50 ms. */
final class EventsDrill {
    private static final double MAX_WRITE_P99_MILLIS = 50;
    private static final Duration BASELINE_DURATION = Duration.ofSeconds(10);
    private static final Duration ARCHIVE_DURATION = Duration.ofSeconds(30);

    private final ChaosCluster cluster;
    private final DrillTraffic traffic;
    private final DrillReport report;
    private final Duration outageDuration;
    private final Duration recoveryDuration;
    private final Path backupDirectory;
    private final TextTable table = new TextTable(
            "event", "seconds", "write p99 (ms)", "in the worst second", "max", "read p99", "max view lag", "failed");

    @FunctionalInterface
    private interface Action {
        void run() throws IOException, InterruptedException;
    }

    EventsDrill(
            ChaosCluster cluster,
            DrillTraffic traffic,
            DrillReport report,
            Duration outageDuration,
            Duration recoveryDuration) {
        this.cluster = cluster;
        this.traffic = traffic;
        this.report = report;
        this.outageDuration = outageDuration;
        this.recoveryDuration = recoveryDuration;
        this.backupDirectory = cluster.getDirectory().toAbsolutePath().resolve("backups");
    }

    void runEvents(List<PlannedEvent> events) throws IOException, InterruptedException {
        for (PlannedEvent event : events) {
            measureEvent(event, prepareEvent(event));
        }
        report.printTable(table);
        Directories.deleteRecursively(backupDirectory);
    }

    /** Does what precedes {@code event}, and returns the part that is measured. */
    private Action prepareEvent(PlannedEvent event) throws InterruptedException {
        List<LocalNode> nodes = cluster.listStartedNodes();
        // Commands go to the first node.
        List<LocalNode> rack = cluster.listRackNodes(nodes.get(1)).stream()
                .filter(nodes::contains)
                .toList();
        return switch (event) {
            case NONE -> () -> Thread.sleep(BASELINE_DURATION);
            case RESTART ->
                () -> {
                    for (LocalNode node : nodes) {
                        restartNodes(List.of(node), Duration.ZERO);
                    }
                };
            case NODE_RETURN -> () -> restartNodes(List.of(nodes.getLast()), outageDuration);
            case RACK_RETURN -> () -> restartNodes(rack, outageDuration);
            case RECONNECT -> {
                List<String> otherAddresses = nodes.stream()
                        .filter(node -> !rack.contains(node))
                        .map(LocalNode::address)
                        .toList();
                blockPeers(rack, new BlockedPeers(otherAddresses, otherAddresses));
                Thread.sleep(outageDuration);
                yield () -> blockPeers(rack, BlockedPeers.NONE);
            }
            case BUILD -> this::buildView;
            case REPAIR -> () -> runJob(client -> client.startRepair(new JobRequest(null, null, null, false)));
            case BACKUP -> this::runBackup;
            case RESTORE -> {
                if (!Files.exists(backupDirectory)) {
                    runBackup();
                }
                yield this::restoreTable;
            }
            case ARCHIVE -> {
                runJob(client ->
                        client.startBackup(BackupRequest.createForBackup(backupDirectory.toString(), true, 0)));
                yield this::runAndCancelArchive;
            }
            case ADD -> this::addNode;
            case REMOVE -> () -> cluster.removeNode(nodes.getLast());
        };
    }

    private void measureEvent(PlannedEvent event, Action action) throws IOException, InterruptedException {
        report.printProgress("Event: " + event);
        var timeline = new EventTimeline(traffic, report);
        traffic.takeInterval();
        try (timeline) {
            action.run();
            cluster.waitUntilSettled();
            waitForLeaderships();
            Thread.sleep(recoveryDuration);
        }
        Statistics statistics = traffic.takeInterval().workload();
        double writeP99Millis = statistics.writeLatency().p99Millis();
        table.addRow(
                event,
                Math.round(statistics.elapsedSeconds()),
                formatMillis(writeP99Millis),
                formatMillis(timeline.getMaxWriteP99Millis()),
                formatMillis(statistics.writeLatency().maxMillis()),
                formatMillis(statistics.readLatency().p99Millis()),
                formatMillis(statistics.viewLag().maxMillis()),
                statistics.getErrorCount());
        report.checkCondition(statistics.getErrorCount() == 0, event + ": " + statistics.errorCounts());
        report.checkCondition(
                writeP99Millis <= MAX_WRITE_P99_MILLIS,
                event + ": the write p99 was " + formatMillis(writeP99Millis) + " ms");
    }

    private void restartNodes(List<LocalNode> nodes, Duration downtime) throws IOException, InterruptedException {
        report.printProgress("Stopping " + ChaosCluster.formatNodes(nodes));
        cluster.stopNodes(nodes);
        Thread.sleep(downtime);
        report.printProgress("Starting " + ChaosCluster.formatNodes(nodes));
        cluster.startNodes(nodes);
        cluster.waitUntilSettled();
    }

    private static void blockPeers(List<LocalNode> nodes, BlockedPeers blockedPeers) {
        nodes.forEach(node -> node.createAdminClient().setBlockedPeers(blockedPeers));
    }

    private void buildView() throws InterruptedException {
        traffic.changeSchema("CREATE MATERIALIZED VIEW nilo.drill_view AS SELECT driver_id, depot_id FROM nilo."
                + Workload.BASE_TABLE_NAME
                + " WHERE driver_id IS NOT NULL AND shipment_id IS NOT NULL PRIMARY KEY (driver_id, shipment_id)");
        cluster.waitUntilSettled();
        traffic.changeSchema("DROP MATERIALIZED VIEW nilo.drill_view");
    }

    private void runBackup() throws InterruptedException {
        runJob(client -> client.startBackup(BackupRequest.ofLocation(backupDirectory.toString())));
    }

    private void restoreTable() throws InterruptedException {
        String tableName = Workload.BASE_TABLE_NAME;
        runJob(client -> client.startRestore(new BackupRequest(
                backupDirectory.toString(), null, "nilo." + tableName, "copy." + tableName, false, false)));
        cluster.waitUntilSettled();
        traffic.changeSchema("DROP KEYSPACE copy");
    }

    private void runAndCancelArchive() throws InterruptedException {
        Thread.sleep(ARCHIVE_DURATION);
        AdminClient client = cluster.createClient().connectToLiveNode();
        JobStatus archiveJob = client.listJobs().stream()
                .filter(job -> job.kind().equals("ARCHIVE") && job.state().equals("RUNNING"))
                .findFirst()
                .orElseThrow(() -> new CommandException("the continuous backup has no running ARCHIVE job"));
        client.cancelJob(archiveJob.id());
    }

    private void addNode() throws IOException, InterruptedException {
        cluster.startNodes(List.of(cluster.addNode()));
        cluster.waitForStatus(
                "the replicas are balanced",
                status -> status.balanced() ? Optional.empty() : Optional.of("some have yet to move"));
    }

    private void runJob(Function<AdminClient, JobStatus> jobStarter) throws InterruptedException {
        long jobId =
                jobStarter.apply(cluster.createClient().connectToLiveNode()).id();
        JobStatus job = cluster.createClient().waitUntilJobEnds(jobId, Poller.NO_TIMEOUT);
        if (!job.state().equals("DONE")) {
            throw new CommandException(JobReports.describeProgress(job));
        }
    }

    /** An event includes the return of the leaderships that it has moved. */
    private void waitForLeaderships() throws InterruptedException {
        cluster.waitForStatus(
                "every node leads about its share of the ranges",
                status -> status.nodes().stream()
                        .filter(node -> node.leaderCount()
                                < 3 * status.ranges().size() / status.nodes().size() / 4)
                        .findFirst()
                        .map(node -> node.address() + " leads " + node.leaderCount()));
    }
}
