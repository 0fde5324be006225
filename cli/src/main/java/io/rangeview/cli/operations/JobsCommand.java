package io.rangeview.cli.operations;

import io.rangeview.admin.AdminClient;
import io.rangeview.admin.JobStatus;
import io.rangeview.cli.client.ClusterClient;
import io.rangeview.cli.client.JobReports;
import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.command.ConnectionArguments;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

@Command(
        name = "jobs",
        description = {
            "List, show, watch, pause, resume or cancel builds, repairs, backups and restores.",
            "Jobs live in the cluster and outlast the command that started them. The default action is list."
        })
public final class JobsCommand extends BaseCommand {
    @Option(names = "--json", scope = ScopeType.INHERIT, description = "Print the result as JSON.")
    boolean isJson;

    @Mixin
    ConnectionArguments connection;

    @Override
    public Integer call() throws IOException {
        listJobs();
        return ExitCode.OK;
    }

    @Command(name = "list", description = "List running and recent jobs.")
    void listJobs() throws IOException {
        List<JobStatus> jobs = connection.createClusterClient().listJobs();
        if (isJson) {
            printJson(jobs);
        } else if (jobs.isEmpty()) {
            getOutput().println("No jobs.");
        } else {
            JobReports.printJobs(jobs, getOutput());
        }
    }

    @Command(name = "show", description = "Show each node's progress of a job, and what delays it.")
    void showJob(@Parameters(paramLabel = "JOB", description = "A job id.") long jobId) throws IOException {
        AdminClient client = connection.createClusterClient().connectToLiveNode();
        JobStatus knownJob = client.getJob(jobId);
        JobStatus job = client.getStatus().jobs().stream()
                .filter(listedJob -> listedJob.id() == jobId)
                .findFirst()
                .orElse(knownJob);
        printJob(job);
        if (!isJson) {
            JobReports.printNodes(job, getOutput());
        }
    }

    @Command(name = "watch", description = "Show progress until a job ends. Exits 1 if it fails or is cancelled.")
    void watchJobs(
            @Parameters(paramLabel = "JOB", arity = "0..1", description = "A job id (default: every unfinished job).")
                    @Nullable
                    Long jobId)
            throws IOException, InterruptedException {
        ClusterClient client = connection.createClusterClient();
        List<JobStatus> jobs = jobId != null
                ? List.of(client.connectToLiveNode().getJob(jobId))
                : client.connectToLiveNode().listJobs().stream()
                        .filter(job -> !job.hasEnded() && !job.isContinuous())
                        .toList();
        if (jobs.isEmpty()) {
            getErrorOutput().println("No unfinished jobs.");
        }
        for (JobStatus job : jobs) {
            JobStatus endedJob = client.waitUntilJobEnds(job);
            printJob(endedJob);
            JobStartingCommand.checkJobDone(endedJob);
        }
    }

    @Command(name = "pause", description = "Pause a job. It keeps its checkpoints.")
    void pauseJob(@Parameters(paramLabel = "JOB", description = "A job id.") long jobId) throws IOException {
        printJob(connection.createClusterClient().connectToLiveNode().pauseJob(jobId));
    }

    @Command(name = "resume", description = "Resume a paused job.")
    void resumeJob(@Parameters(paramLabel = "JOB", description = "A job id.") long jobId) throws IOException {
        printJob(connection.createClusterClient().connectToLiveNode().resumeJob(jobId));
    }

    @Command(name = "cancel", description = "Cancel a job.")
    void cancelJob(@Parameters(paramLabel = "JOB", description = "A job id.") long jobId) throws IOException {
        printJob(connection.createClusterClient().connectToLiveNode().cancelJob(jobId));
    }

    private void printJob(JobStatus job) {
        if (isJson) {
            printJson(job);
        } else {
            getOutput().println(JobReports.describeProgress(job));
        }
    }
}
