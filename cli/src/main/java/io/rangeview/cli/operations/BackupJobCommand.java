package io.rangeview.cli.operations;

import io.rangeview.admin.AdminClient;
import io.rangeview.admin.JobStatus;
import io.rangeview.cli.client.ClusterClient;
import io.rangeview.cli.client.JobReports;
import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.command.ConnectionArguments;
import io.rangeview.cli.console.Quantities;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What {@code backup} and {@code restore} share: each starts a job in the cluster, waits, and reports what it copied. */
abstract class BackupJobCommand extends BaseCommand {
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
            long copiedRows,
            long copiedBytes,
            @Nullable String failure) {}

    @Override
    public final Integer call() throws IOException, InterruptedException {
        checkOptions();
        ClusterClient client = connection.createClusterClient();
        JobStatus startedJob = startJob(client.connectToLiveNode());
        getErrorOutput().println("Started job " + startedJob.id() + "; it continues if this command is interrupted.");
        JobStatus job = client.waitUntilJobEnds(startedJob);
        if (isJson) {
            printJson(new Result(
                    job.id(),
                    job.state(),
                    job.location(),
                    job.backup(),
                    job.rebuiltRows(),
                    job.scannedBytes(),
                    job.failure()));
        }
        JobStartingCommand.checkJobDone(job);
        if (!isJson) {
            String outcome = job.dryRun()
                    ? "intact"
                    : "copied %d rows, %s".formatted(job.rebuiltRows(), Quantities.formatBytes(job.scannedBytes()));
            getOutput()
                    .printf(
                            "%s. Backup %s at %s: %s%n",
                            JobReports.describeProgress(job), job.backup(), job.location(), outcome);
        }
        return ExitCode.OK;
    }

    void checkOptions() {}

    abstract JobStatus startJob(AdminClient client);

    /** Makes a directory absolute, because the nodes have other working directories. */
    static String resolveLocation(String location) {
        return location.contains("://")
                ? location
                : Path.of(location).toAbsolutePath().normalize().toString();
    }
}
