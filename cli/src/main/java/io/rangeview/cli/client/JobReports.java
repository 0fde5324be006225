package io.rangeview.cli.client;

import io.rangeview.admin.JobStatus;
import io.rangeview.admin.JobStatus.NodeProgress;
import io.rangeview.cli.console.Quantities;
import io.rangeview.cli.console.TextTable;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** Describes jobs for people. */
public final class JobReports {
    private JobReports() {}

    public static String describeProgress(JobStatus job) {
        String summary =
                "%s %d %s".formatted(formatKind(job), job.id(), job.state().toLowerCase(Locale.ROOT));
        if (job.failure() != null) {
            return summary + ": " + job.failure();
        }
        if (job.hasEnded()) {
            Duration elapsed = Duration.ofMillis(job.endTimeMillis() - job.startTimeMillis());
            return summary + " after " + Quantities.formatSeconds(elapsed);
        }
        return summary + ": " + formatUnits(job);
    }

    public static String describeDrift(JobStatus job) {
        List<Integer> ranges = job.driftedBaseRanges();
        return "drifted base ranges: " + ranges.size() + (ranges.isEmpty() ? "" : " " + ranges)
                + ", drifted segments: " + job.driftedSegments() + ", rebuilt rows: " + job.rebuiltRows()
                + ", scanned: " + Quantities.formatBytes(job.scannedBytes());
    }

    public static void printJobs(List<JobStatus> jobs, PrintWriter output) {
        var table = new TextTable("job", "kind", "view", "ranges", "state", "started", "progress");
        for (JobStatus job : jobs) {
            table.addRow(
                    job.id(),
                    formatKind(job),
                    Objects.requireNonNullElse(job.view(), "all"),
                    job.firstRange() + "-" + job.lastRange(),
                    job.state(),
                    Instant.ofEpochMilli(job.startTimeMillis()).truncatedTo(ChronoUnit.SECONDS),
                    job.hasEnded() ? Objects.requireNonNullElse(job.failure(), "") : formatUnits(job));
        }
        table.printTable(output);
    }

    /** Prints each node's part of the job's current phase, if it has such parts. */
    public static void printNodes(JobStatus job, PrintWriter output) {
        if (job.nodes().isEmpty()) {
            return;
        }
        var table = new TextTable("node", "units", "state", "delayed because");
        for (NodeProgress node : job.nodes()) {
            table.addRow(
                    node.address(),
                    formatUnits(node),
                    node.finished() ? "finished" : "unfinished",
                    Objects.requireNonNullElse(node.delayCause(), ""));
        }
        table.printTable(output);
    }

    private static String formatUnits(NodeProgress node) {
        return node.completedUnitCount() + " of " + node.totalUnitCount();
    }

    /** Returns nothing while no node has reported, or if the job has only one. */
    private static String describeLastNode(JobStatus job) {
        if (job.nodes().size() < 2 || job.totalUnitCount() == 0) {
            return "";
        }
        NodeProgress node = job.nodes().getFirst();
        return "; node " + node.address() + " is last with " + formatUnits(node)
                + (node.delayCause() == null ? "" : ": " + node.delayCause());
    }

    private static String formatKind(JobStatus job) {
        return job.kind().toLowerCase(Locale.ROOT) + (job.dryRun() ? " (dry run)" : "");
    }

    private static String formatUnits(JobStatus job) {
        if (job.isContinuous()) {
            return Quantities.formatBytes(job.scannedBytes()) + " to " + job.location();
        }
        String phase = job.phaseCount() > 1
                ? "phase " + (job.phase() + 1) + " of " + job.phaseCount() + describePhase(job) + ", "
                : "";
        return phase + job.completedUnitCount() + " of " + job.totalUnitCount() + " units" + describeLastNode(job);
    }

    private static String describePhase(JobStatus job) {
        List<String> names = switch (job.kind()) {
            case "RESTORE" -> List.of("checking the backup", "loading rows", "publishing tables", "building views");
            case "BACKUP" -> List.of("copying ranges", "copying their changes");
            case "REPAIR" -> List.of("scanning base tables", "scanning views");
            default -> List.of();
        };
        return job.phase() < names.size() ? " (" + names.get(job.phase()) + ")" : "";
    }
}
