package io.rangeview.cli.operations;

import io.rangeview.admin.BackupStatus;
import io.rangeview.admin.ClusterStatus;
import io.rangeview.admin.ClusterStatus.NodeSummary;
import io.rangeview.admin.ClusterStatus.RangeSummary;
import io.rangeview.admin.ClusterStatus.ViewSummary;
import io.rangeview.admin.JobStatus;
import io.rangeview.cli.client.ClusterClient;
import io.rangeview.cli.client.JobReports;
import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.command.ConnectionArguments;
import io.rangeview.cli.console.Quantities;
import io.rangeview.cli.console.TextTable;
import io.rangeview.node.PartitionReport;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description = {
            "Show nodes, replicas, view lag, jobs, and the busiest and largest partitions.",
            "A cluster is healthy when every range has all its replicas on live nodes, and every view replica is"
                    + " complete and fresh."
        })
public final class StatusCommand extends BaseCommand {
    private static final int MAX_PRINTED_PROBLEMS = 10;
    private static final int MAX_PRINTED_PARTITIONS = 10;

    @Option(names = "--json", description = "Print the status as JSON.")
    boolean isJson;

    @Option(names = "--replicas", description = "Also list the replicas and the leader of each range.")
    boolean isReplicaListRequested;

    @Option(names = "--wait-healthy", paramLabel = "SECONDS", description = "Wait until healthy; exit 1 on timeout.")
    @Nullable
    Integer timeoutSeconds;

    @Option(names = "--balanced", description = "With --wait-healthy, also wait until a rebalance has ended.")
    boolean isBalanceRequired;

    @Mixin
    ConnectionArguments connection;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (isBalanceRequired && timeoutSeconds == null) {
            throw createUsageError("--balanced needs --wait-healthy");
        }
        ClusterClient client = connection.createClusterClient();
        if (timeoutSeconds == null) {
            printStatus(client.getStatus());
            return ExitCode.OK;
        }
        checkOptionRange("--wait-healthy", timeoutSeconds, 0, Integer.MAX_VALUE);
        var latestStatus = new AtomicReference<ClusterStatus>();
        String condition = "the cluster is healthy" + (isBalanceRequired ? " and balanced" : "");
        try {
            client.waitForStatus(condition, Duration.ofSeconds(timeoutSeconds), status -> {
                latestStatus.set(status);
                return ClusterClient.findHealthProblem(status)
                        .or(() -> isBalanceRequired ? describeRebalance(status) : Optional.empty());
            });
        } finally {
            Optional.ofNullable(latestStatus.get()).ifPresent(this::printStatus);
        }
        return ExitCode.OK;
    }

    private static Optional<String> describeRebalance(ClusterStatus status) {
        if (status.balanced() || status.ranges().isEmpty()) {
            return Optional.empty();
        }
        long moveCount = status.ranges().stream()
                .filter(range -> !range.moveTarget().isEmpty())
                .count();
        IntSummaryStatistics replicaCounts =
                status.nodes().stream().mapToInt(NodeSummary::replicaCount).summaryStatistics();
        return Optional.of("rebalancing: " + moveCount + " replicas are moving, and the nodes hold "
                + replicaCounts.getMin() + " to " + replicaCounts.getMax() + " each");
    }

    private void printStatus(ClusterStatus status) {
        if (isJson) {
            printJson(status);
            return;
        }
        getOutput()
                .printf(
                        "Cluster %s is %s: %d nodes, %d ranges.%n",
                        status.clusterName(),
                        status.healthy() ? "healthy" : "NOT healthy",
                        status.nodes().size(),
                        status.ranges().size());
        if (!status.ranges().isEmpty()) {
            getOutput().println(ReplicationCommand.describeReplication(status.replication()));
        }
        Optional.ofNullable(status.backup()).ifPresent(this::printBackupStatus);
        printProblems(status.problems());
        printProblems(describeRebalance(status).stream().toList());
        printProblems(status.hints().stream().map(hint -> "hint: " + hint).toList());
        SiteReports.printSites(status.sites(), getOutput());
        printSection(createNodeTable(status.nodes(), status.sites().size() > 1));
        if (isReplicaListRequested) {
            printSection(createRangeTable(status.ranges()));
        }
        if (!status.views().isEmpty()) {
            printSection(createViewTable(status.views()));
            status.views().forEach(this::printOmittedRows);
        }
        List<JobStatus> listedJobs = status.jobs().stream()
                .filter(job -> !job.hasEnded() || job.isFailedBackup())
                .toList();
        if (!listedJobs.isEmpty()) {
            getOutput().println();
            JobReports.printJobs(listedJobs, getOutput());
        }
        printRetainedTables(status.retainedTables());
        printPartitions(status.partitions());
    }

    private void printBackupStatus(BackupStatus backup) {
        Optional.ofNullable(backup.standby())
                .ifPresent(standby -> getOutput().println("The cluster is " + standby.describeState() + "."));
        if (backup.lastBackupEndTimeMillis() == 0) {
            getOutput().println("No backup has completed.");
        } else {
            getOutput()
                    .printf(
                            "The last backup ended at %s, %d minutes ago.%n",
                            formatTime(backup.lastBackupEndTimeMillis()),
                            Duration.ofMillis(backup.lastBackupAgeMillis()).toMinutes());
        }
        BackupStatus.Archive archive = backup.archive();
        if (archive != null && archive.endTimeMillis() != 0) {
            getOutput()
                    .printf(
                            "The archive at %s reaches %s, a lag of %d s.%n",
                            archive.location(),
                            formatTime(archive.endTimeMillis()),
                            Duration.ofMillis(archive.lagMillis()).toSeconds());
        }
    }

    private static String formatMillis(double millis) {
        return String.format(Locale.ROOT, "%.1f ms", millis);
    }

    private static String formatTime(long timeMillis) {
        return Instant.ofEpochMilli(timeMillis).truncatedTo(ChronoUnit.SECONDS).toString();
    }

    private void printRetainedTables(List<ClusterStatus.RetainedTable> retainedTables) {
        if (!retainedTables.isEmpty()) {
            var table = new TextTable("retained for undrop", "removed by", "at", "disk");
            retainedTables.forEach(retained -> table.addRow(
                    retained.name(),
                    retained.cause().replace('_', ' '),
                    formatTime(retained.removalTimeMillis()),
                    Quantities.formatBytes(retained.diskBytes())));
            printSection(table);
        }
    }

    private void printPartitions(PartitionReport partitions) {
        if (!partitions.busiest().isEmpty()) {
            var table = new TextTable("busiest partition", "of", "access", "per second");
            partitions.busiest().stream()
                    .limit(MAX_PRINTED_PARTITIONS)
                    .forEach(partition -> table.addRow(
                            partition.key(),
                            partition.table(),
                            partition.access().name().toLowerCase(Locale.ROOT).replace('_', ' '),
                            String.format(Locale.ROOT, "%.1f", partition.ratePerSecond())));
            printSection(table);
        }
        if (!partitions.largest().isEmpty()) {
            var table = new TextTable("largest partition at the last repair", "of", "rows", "size");
            partitions.largest().stream()
                    .limit(MAX_PRINTED_PARTITIONS)
                    .forEach(partition -> table.addRow(
                            partition.key(),
                            partition.table(),
                            partition.rowCount(),
                            Quantities.formatBytes(partition.byteCount())));
            printSection(table);
        }
    }

    private void printProblems(List<String> problems) {
        problems.stream()
                .limit(MAX_PRINTED_PROBLEMS)
                .forEach(problem -> getOutput().println("  " + problem));
        if (problems.size() > MAX_PRINTED_PROBLEMS) {
            getOutput().println("  and " + (problems.size() - MAX_PRINTED_PROBLEMS) + " more; --json lists all");
        }
    }

    private void printOmittedRows(ViewSummary view) {
        if (!view.omittedRows().isEmpty()) {
            getOutput()
                    .printf(
                            "%nWARNING: view %s refuses the reads that reach these base rows (at least %d), in which a value of its key"
                                    + " exceeds 65535 bytes. Shorten or delete those values:%n",
                            view.name(), view.omittedRows().size());
            printProblems(view.omittedRows());
        }
    }

    private void printSection(TextTable table) {
        getOutput().println();
        table.printTable(getOutput());
    }

    private static TextTable createNodeTable(List<NodeSummary> nodes, boolean hasSeveralSites) {
        var table = new TextTable(
                "node", "rack", "live", "state", "replicas", "leaders", "disk", "free", "version", "metadata");
        for (NodeSummary node : nodes) {
            table.addRow(
                    node.address(),
                    hasSeveralSites ? node.site() + "/" + node.rack() : node.rack(),
                    node.live() ? "yes" : "NO",
                    node.state(),
                    node.replicaCount(),
                    node.leaderCount(),
                    node.live() ? Quantities.formatBytes(node.diskBytes()) : "",
                    node.live() ? Quantities.formatBytes(node.freeDiskBytes()) : "",
                    Objects.requireNonNullElse(node.version(), ""),
                    node.metadataLeader() ? "leader" : "");
        }
        return table;
    }

    private static TextTable createRangeTable(List<RangeSummary> ranges) {
        var table = new TextTable("range", "replicas", "ready", "leader", "moving to", "witnesses");
        for (RangeSummary range : ranges) {
            table.addRow(
                    range.range(),
                    String.join(" ", range.replicas()),
                    range.readyReplicaCount(),
                    range.leader(),
                    range.moveTarget(),
                    String.join(" ", range.witnesses()));
        }
        return table;
    }

    private static TextTable createViewTable(List<ViewSummary> views) {
        var table = new TextTable("view", "state", "replicas", "complete", "fresh", "lag p50", "lag p99", "lag bound");
        for (ViewSummary view : views) {
            ClusterStatus.MeasuredLag lag = view.measuredLag();
            table.addRow(
                    view.name(),
                    view.state(),
                    view.replicaCount(),
                    view.completeReplicaCount(),
                    view.freshReplicaCount(),
                    lag == null ? "-" : formatMillis(lag.p50Millis()),
                    lag == null ? "-" : formatMillis(lag.p99Millis()),
                    view.maxLagMillis() + " ms");
        }
        return table;
    }
}
