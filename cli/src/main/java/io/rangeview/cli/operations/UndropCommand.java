package io.rangeview.cli.operations;

import io.rangeview.admin.AdminClient;
import io.rangeview.admin.ClusterStatus;
import io.rangeview.admin.JobStatus;
import io.rangeview.admin.UndropRequest;
import io.rangeview.admin.UndropResponse;
import io.rangeview.admin.ViewState;
import io.rangeview.cli.client.ClusterClient;
import io.rangeview.cli.client.JobReports;
import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.command.ConnectionArguments;
import io.rangeview.cli.command.QualifiedName;
import io.rangeview.cli.console.Poller;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "undrop",
        description = {
            "Undo a recent DROP or TRUNCATE, and wait for the views.",
            "status lists the tables whose rows are retained."
        })
public final class UndropCommand extends BaseCommand {
    @Option(names = "--table", paramLabel = "KS.T", description = "Undo the latest DROP or TRUNCATE of this table.")
    @Nullable
    QualifiedName table;

    @Option(names = "--as", paramLabel = "KS.T2", description = "The name that --table gets. Its view V becomes T2_V.")
    @Nullable
    QualifiedName targetTable;

    @Option(names = "--keyspace", paramLabel = "KS", description = "Undo the latest DROP KEYSPACE of this keyspace.")
    @Nullable
    String keyspace;

    @Option(
            names = "--release",
            description = "Instead, delete the retained rows of --table, --keyspace or --all for good.")
    boolean isRelease;

    @Option(names = "--all", description = "With --release: all retained tables.")
    boolean selectsAll;

    @Mixin
    ConnectionArguments connection;

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkOptions();
        var request = new UndropRequest(keyspace, Objects.toString(table, null), Objects.toString(targetTable, null));
        ClusterClient client = connection.createClusterClient();
        AdminClient node = client.connectToLiveNode();
        if (isRelease) {
            List<String> tables = node.releaseRetainedTables(request).tables();
            getOutput()
                    .println(
                            tables.isEmpty()
                                    ? "No rows are retained."
                                    : "Released the retained rows of " + String.join(", ", tables) + ".");
            return ExitCode.OK;
        }
        UndropResponse response = node.undropTables(request);
        getOutput().println("Brought back the rows of " + String.join(", ", response.tables()) + ".");
        if (!response.renamedTypes().isEmpty()) {
            getOutput()
                    .println("Their user types have changed since, so they use the former definitions as "
                            + String.join(", ", response.renamedTypes()) + ".");
        }
        if (response.displacedTable() != null) {
            getOutput()
                    .println("WARNING: rows that were written during the undrop are in " + response.displacedTable()
                            + ". Copy them, and drop that table.");
        }
        List<Long> jobIds = response.buildJobIds();
        if (!jobIds.isEmpty()) {
            client
                    .waitForStatus("the views are built", Poller.NO_TIMEOUT, status -> findPendingBuild(status, jobIds))
                    .jobs()
                    .stream()
                    .filter(job -> jobIds.contains(job.id()) && job.hasEnded())
                    .forEach(JobStartingCommand::checkJobDone);
        }
        return ExitCode.OK;
    }

    /** The metadata keeps only the latest ended jobs, so a build that is absent has ended, unless {@code status} is older than all of them. */
    private static Optional<String> findPendingBuild(ClusterStatus status, List<Long> jobIds) {
        if (status.jobs().stream().noneMatch(job -> job.id() >= Collections.min(jobIds))) {
            return Optional.of("the builds have not started");
        }
        return status.jobs().stream()
                .filter(job -> jobIds.contains(job.id()) && !job.hasEnded() && !isAnsweringBesideDownNode(status, job))
                .findFirst()
                .map(JobReports::describeProgress);
    }

    /** A build also waits for members that are down, but its view answers without them. */
    private static boolean isAnsweringBesideDownNode(ClusterStatus status, JobStatus build) {
        return !status.nodes().stream().allMatch(ClusterStatus.NodeSummary::live)
                && status.views().stream()
                        .anyMatch(view -> view.name().equals(build.view())
                                && (view.state() == ViewState.READY || view.state() == ViewState.DEGRADED));
    }

    private void checkOptions() {
        if (Stream.of(table != null, keyspace != null, selectsAll)
                                .filter(isGiven -> isGiven)
                                .count()
                        != 1
                || (selectsAll && !isRelease)) {
            throw createUsageError(
                    isRelease
                            ? "--release needs one of --table, --keyspace and --all"
                            : "give either --table or --keyspace");
        }
        if (targetTable != null && (table == null || isRelease)) {
            throw createUsageError("--as needs --table, and no --release");
        }
    }
}
