package io.rangeview.cli.drill;

import static io.rangeview.cli.drill.DrillReport.formatMillis;
import static java.util.Objects.requireNonNull;

import io.rangeview.admin.BackupRequest;
import io.rangeview.admin.ClusterStatus.NodeSummary;
import io.rangeview.admin.JobStatus;
import io.rangeview.bench.checker.RestoreChecker;
import io.rangeview.bench.report.Statistics;
import io.rangeview.bench.workload.Workload;
import io.rangeview.cli.chaos.ChaosCluster;
import io.rangeview.cli.client.JobReports;
import io.rangeview.cli.command.CommandException;
import io.rangeview.cli.console.Poller;
import io.rangeview.cli.console.TextTable;
import io.rangeview.cli.local.Directories;
import io.rangeview.cli.local.LocalNode;
import io.rangeview.server.directory.ClusterSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Measures backups and a restore under load. It then restores the backup during which the metadata leader, which drives the
 * job, was killed, into a new cluster, and compares that cluster with the client's record.
 */
final class BackupDrill implements TrafficDrillCommand.TrafficDrill {
    private static final Duration BASELINE_DURATION = Duration.ofSeconds(5);
    private static final Duration KILL_DELAY = Duration.ofMillis(200);

    private final ClusterSettings targetSettings;
    private final @Nullable String parentLocation;
    private final boolean restoresStaleBackup;
    private final TextTable table =
            new TextTable("phase", "seconds", "MB", "MB/s a node", "write p99 (ms)", "max", "failed requests");
    private @Nullable RestoreChecker checker;

    /** @param parentLocation holds the two locations of the drill; null means a directory in the cluster's */
    BackupDrill(ClusterSettings targetSettings, @Nullable String parentLocation, boolean restoresStaleBackup) {
        this.targetSettings = targetSettings;
        this.parentLocation = parentLocation;
        this.restoresStaleBackup = restoresStaleBackup;
    }

    @Override
    public void runSteps(ChaosCluster cluster, DrillTraffic traffic, DrillReport report)
            throws IOException, InterruptedException {
        String location = getLocation(cluster, "first");
        Thread.sleep(BASELINE_DURATION);
        report.printResult("Write p99 without a job: "
                + formatMillis(traffic.takeInterval().workload().writeLatency().p99Millis()) + " ms");
        report.printProgress("Backing up to " + location);
        measureJob("full backup", cluster, startBackup(cluster, location), traffic);
        Thread.sleep(BASELINE_DURATION);
        traffic.takeInterval();
        measureJob("incremental backup", cluster, startBackup(cluster, location), traffic);

        report.printProgress("Restoring the table under another name");
        var request = new BackupRequest(
                location, null, "nilo." + Workload.BASE_TABLE_NAME, "copy." + Workload.BASE_TABLE_NAME, true, false);
        measureJob("restore without views", cluster, startRestore(cluster, request), traffic);
        traffic.changeSchema("DROP KEYSPACE copy");
        traffic.takeInterval();

        backUpThroughKill(cluster, traffic, report);
    }

    @Override
    public void runFinalSteps(ChaosCluster cluster, DrillTraffic traffic, DrillReport report)
            throws IOException, InterruptedException {
        String location = getLocation(cluster, restoresStaleBackup ? "first" : "second");
        report.printProgress("Restoring " + location + " into a new cluster");
        ChaosCluster target = cluster.replaceCluster(cluster.getDirectory().resolve("restored"), targetSettings);
        try (target) {
            target.startNodes(target.getNodes());
            target.waitUntilSettled();
            measureJob(
                    "restore with views, new cluster",
                    target,
                    startRestore(target, BackupRequest.ofLocation(location)),
                    null);
            report.printTable(table);
            traffic.checkRestoredTables(target, requireNonNull(checker));
        }
        if (report.getFailures().isEmpty()) {
            Directories.deleteRecursively(getDefaultLocation(cluster));
            for (LocalNode node : target.getNodes()) {
                Directories.deleteRecursively(node.getDataDirectory());
            }
        }
    }

    private void backUpThroughKill(ChaosCluster cluster, DrillTraffic traffic, DrillReport report)
            throws IOException, InterruptedException {
        LocalNode leader = findMetadataLeader(cluster);
        report.printProgress("Backing up, and killing node" + leader.number());
        RestoreChecker newChecker = traffic.createRestoreChecker();
        long jobId = startBackup(cluster, getLocation(cluster, "second"));
        Thread.sleep(KILL_DELAY);
        cluster.killNodes(List.of(leader));
        long killTimeMillis = System.currentTimeMillis();
        JobStatus job = measureJob("full backup, node killed", cluster, jobId, traffic);
        newChecker.recordBackupEnd();
        checker = newChecker;
        report.checkCondition(job.endTimeMillis() > killTimeMillis, "the backup ended before the kill; raise --rows");
    }

    private JobStatus measureJob(String phase, ChaosCluster cluster, long jobId, @Nullable DrillTraffic traffic)
            throws InterruptedException {
        JobStatus job = cluster.createClient().waitUntilJobEnds(jobId, Poller.NO_TIMEOUT);
        if (!job.state().equals("DONE")) {
            throw new CommandException(JobReports.describeProgress(job));
        }
        Statistics statistics = traffic == null ? null : traffic.takeInterval().workload();
        double seconds = (job.endTimeMillis() - job.startTimeMillis()) / 1e3;
        double megabytes = job.scannedBytes() / 1e6;
        table.addRow(
                phase,
                String.format(Locale.ROOT, "%.1f", seconds),
                Math.round(megabytes),
                Math.round(megabytes / seconds / cluster.getNodes().size()),
                statistics == null ? "" : formatMillis(statistics.writeLatency().p99Millis()),
                statistics == null ? "" : formatMillis(statistics.writeLatency().maxMillis()),
                statistics == null ? "" : statistics.errorCounts());
        return job;
    }

    private String getLocation(ChaosCluster cluster, String name) {
        return (parentLocation == null ? getDefaultLocation(cluster) : parentLocation) + "/" + name;
    }

    private static Path getDefaultLocation(ChaosCluster cluster) {
        return cluster.getDirectory().toAbsolutePath().resolve("backups");
    }

    private static long startBackup(ChaosCluster cluster, String location) {
        return cluster.createClient()
                .connectToLiveNode()
                .startBackup(BackupRequest.ofLocation(location))
                .id();
    }

    private static long startRestore(ChaosCluster cluster, BackupRequest request) {
        return cluster.createClient().connectToLiveNode().startRestore(request).id();
    }

    private static LocalNode findMetadataLeader(ChaosCluster cluster) {
        List<String> addresses = cluster.createClient().getStatus().nodes().stream()
                .filter(NodeSummary::metadataLeader)
                .map(NodeSummary::address)
                .toList();
        return cluster.getNodes().stream()
                .filter(node -> addresses.contains(node.address()))
                .findFirst()
                .orElseThrow(() -> new CommandException("the metadata group has no leader"));
    }
}
