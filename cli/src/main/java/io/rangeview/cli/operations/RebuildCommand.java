package io.rangeview.cli.operations;

import io.rangeview.admin.AdminClient;
import io.rangeview.admin.JobStatus;
import io.rangeview.cli.client.JobReports;
import io.rangeview.cli.command.QualifiedName;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(name = "rebuild", description = "Rebuild a view from its base table while reads go on, and wait.")
public final class RebuildCommand extends JobStartingCommand {
    @Option(
            names = "--view",
            required = true,
            paramLabel = "KS.V",
            converter = QualifiedName.ViewConverter.class,
            description = "The view or index to rebuild.")
    QualifiedName view;

    @Override
    public Integer call() throws IOException, InterruptedException {
        JobStatus job = runJob(AdminClient::startRebuild, view, false);
        if (!isJson) {
            getOutput().println(JobReports.describeProgress(job));
        }
        return ExitCode.OK;
    }

    @Override
    JobStatus createJsonResult(JobStatus job) {
        return job;
    }
}
