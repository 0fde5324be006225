package io.rangeview.cli.operations;

import static java.util.Objects.requireNonNullElse;

import io.rangeview.admin.AdminClient;
import io.rangeview.admin.BackupStatus;
import io.rangeview.admin.JobStatus;
import io.rangeview.cli.client.ClusterClient;
import io.rangeview.cli.client.JobReports;
import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.command.CommandException;
import io.rangeview.cli.command.ConnectionArguments;
import io.rangeview.cli.console.Poller;
import io.rangeview.cli.console.Quantities;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What {@code backup} and {@code restore} share: each starts a job in the cluster, waits, and reports what it copied. */
public abstract class BackupJobCommand extends BaseCommand {
    private static final Duration MAX_ARCHIVE_LAG = Duration.ofMinutes(1);

    @Option(names = "--json", description = "Print the result as JSON.")
    boolean isJson;

    @Mixin
    ConnectionArguments connection;

    /** The output of {@code --json}. */
    record Result(
            long jobId,
            String state,
            @Nullable String location,
            @Nullable String backup,
            @Nullable String at,
            long copiedRows,
            long copiedBytes,
            @Nullable String failure) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkOptions();
        ClusterClient client = connection.createClusterClient();
        prepareJob(client);
        JobStatus job = runJob(client);
        if (isJson) {
            printJson(new Result(
                    job.id(),
                    job.state(),
                    job.location(),
                    job.backup(),
                    job.at(),
                    job.rebuiltRows(),
                    job.scannedBytes(),
                    job.failure()));
        }
        if (job.hasDamagedArchive()) {
            throw new CommandException(
                    JobReports.describeProgress(job) + "; pass --at with an earlier time, or --backup " + job.backup()
                            + " to restore that backup without its changes");
        }
        JobStartingCommand.checkJobDone(job);
        if (job.notice() != null) {
            getErrorOutput().println(job.notice() + ".");
        }
        if (!isJson) {
            String outcome = job.dryRun()
                    ? "intact"
                    : "copied %d rows, %s".formatted(job.rebuiltRows(), Quantities.formatBytes(job.scannedBytes()));
            getOutput()
                    .printf(
                            "%s. %s at %s: %s%n",
                            JobReports.describeProgress(job), describeContent(job), job.location(), outcome);
        }
        return ExitCode.OK;
    }

    JobStatus runJob(ClusterClient client) throws InterruptedException {
        JobStatus startedJob = startJob(client.connectToLiveNode());
        getErrorOutput().println("Started job " + startedJob.id() + "; it continues if this command is interrupted.");
        return client.waitUntilJobEnds(startedJob);
    }

    void checkOptions() {}

    String describeContent(JobStatus job) {
        return "Backup " + job.backup();
    }

    void prepareJob(ClusterClient client) throws InterruptedException {}

    /** Waits until the cluster's archive at {@code location} covers {@code time}, unless there is none or it is over a minute behind. */
    static void waitUntilArchived(ClusterClient client, String location, Instant time) throws InterruptedException {
        client.waitForStatus(
                "the archive reaches " + time,
                Poller.NO_TIMEOUT,
                status -> Optional.ofNullable(status.backup())
                        .map(BackupStatus::archive)
                        .filter(archive -> archive.location().equals(location.replaceFirst("/$", ""))
                                && Instant.ofEpochMilli(archive.endTimeMillis()).isBefore(time))
                        .filter(_ -> Instant.now().isBefore(time.plus(MAX_ARCHIVE_LAG)))
                        .map(archive ->
                                requireNonNullElse(archive.problem(), "waiting until the archive reaches " + time)));
    }

    abstract JobStatus startJob(AdminClient client);

    /** Makes a directory absolute, because the nodes have other working directories. */
    public static String resolveLocation(String location) {
        return location.contains("://")
                ? location
                : Path.of(location).toAbsolutePath().normalize().toString();
    }
}
