package io.rangeview.cli.operations;

import io.rangeview.admin.AdminClient;
import io.rangeview.admin.JobStatus;
import io.rangeview.cli.client.JobReports;
import io.rangeview.cli.command.CommandException;
import io.rangeview.cli.command.QualifiedName;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "repair",
        description = {
            "Find and fix drift in base and view rows, and wait.",
            "The counts include drift that the cluster fixed by itself since the previous repair."
        })
public final class RepairCommand extends JobStartingCommand {
    /** The JSON result. All three drift fields are counts. */
    record Result(
            long jobId,
            String state,
            boolean dryRun,
            int driftedBaseRanges,
            List<Integer> driftedBaseRangeIndexes,
            long driftedSegments,
            long rebuiltRows,
            long scannedBytes,
            long elapsedMillis,
            @Nullable String failure) {}

    @Option(
            names = "--view",
            paramLabel = "KS.V",
            converter = QualifiedName.ViewConverter.class,
            description = "Check only this view or index (default: all).")
    @Nullable
    QualifiedName view;

    @Option(names = "--dry-run", description = "Replace no base replica, and exit 1 on drift.")
    boolean isDryRun;

    @Override
    public Integer call() throws IOException, InterruptedException {
        JobStatus job = runJob(AdminClient::startRepair, view, isDryRun);
        if (!isJson) {
            getOutput().println(JobReports.describeProgress(job));
            getOutput().println(JobReports.describeDrift(job));
        }
        if (isDryRun && (job.driftedSegments() > 0 || !job.driftedBaseRanges().isEmpty())) {
            throw new CommandException(
                    "found drift in " + job.driftedBaseRanges().size() + " base ranges and " + job.driftedSegments()
                            + " segments; run without --dry-run to fix it");
        }
        return ExitCode.OK;
    }

    @Override
    Result createJsonResult(JobStatus job) {
        return new Result(
                job.id(),
                job.state(),
                job.dryRun(),
                job.driftedBaseRanges().size(),
                job.driftedBaseRanges(),
                job.driftedSegments(),
                job.rebuiltRows(),
                job.scannedBytes(),
                job.endTimeMillis() - job.startTimeMillis(),
                job.failure());
    }
}
