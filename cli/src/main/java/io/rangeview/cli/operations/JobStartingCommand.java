package io.rangeview.cli.operations;

import io.rangeview.admin.AdminClient;
import io.rangeview.admin.JobRequest;
import io.rangeview.admin.JobStatus;
import io.rangeview.cli.client.ClusterClient;
import io.rangeview.cli.client.JobReports;
import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.command.CommandException;
import io.rangeview.cli.command.ConnectionArguments;
import io.rangeview.cli.command.QualifiedName;
import io.rangeview.cli.command.RangeInterval;
import java.io.IOException;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What {@code repair} and {@code rebuild} share: each starts a job in the cluster and waits for it. */
abstract class JobStartingCommand extends BaseCommand {
    @Option(
            names = "--ranges",
            paramLabel = "A-B",
            description = "Base range indexes, from 0, inclusive (default: all).")
    @Nullable
    RangeInterval ranges;

    @Option(names = "--json", description = "Print the result as JSON.")
    boolean isJson;

    @Mixin
    ConnectionArguments connection;

    /** Returns the job when it is done. If it failed or was cancelled, throws after printing the JSON result. */
    final JobStatus runJob(
            BiFunction<AdminClient, JobRequest, JobStatus> startJob, @Nullable QualifiedName view, boolean isDryRun)
            throws IOException, InterruptedException {
        var request = new JobRequest(
                view == null ? null : view.toString(),
                ranges == null ? null : ranges.firstRange(),
                ranges == null ? null : ranges.lastRange(),
                isDryRun);
        ClusterClient client = connection.createClusterClient();
        JobStatus startedJob = startJob.apply(client.connectToLiveNode(), request);
        getErrorOutput().println("Started job " + startedJob.id() + "; it continues if this command is interrupted.");
        JobStatus job = client.waitUntilJobEnds(startedJob);
        if (isJson) {
            printJson(createJsonResult(job));
        }
        return checkJobDone(job);
    }

    abstract Object createJsonResult(JobStatus job);

    static JobStatus checkJobDone(JobStatus job) {
        if (!job.state().equals("DONE")) {
            throw new CommandException(JobReports.describeProgress(job));
        }
        return job;
    }
}
