package io.rangeview.admin.dashboard;

import static java.util.Objects.requireNonNullElse;

import io.rangeview.admin.BackupStatus;
import io.rangeview.admin.ClusterStatus;
import io.rangeview.admin.ClusterStatus.RangeSummary;
import io.rangeview.admin.ClusterStatus.ViewSummary;
import io.rangeview.admin.JobStatus;
import io.rangeview.admin.ViewState;
import io.rangeview.admin.dashboard.Availability.Level;
import io.rangeview.cluster.MemberState;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobState;
import io.rangeview.replication.QuorumStatus.WaitCause;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reduces successive cluster statuses to an {@link Availability}. Not thread-safe. */
final class AvailabilityClassifier {
    private static final String ALL_ANSWERED = "All tables and views are available.";

    /** Below this share, refusals are shown only in the chart. */
    private static final double MIN_REPORTED_REFUSAL_SHARE = 0.01;

    private static final int MAX_NAMED_NODES = 3;

    private Set<Integer> previousLeaderlessRanges = Set.of();

    /** {@code activity} covers the time since the previous call. */
    Availability classifyStatus(ClusterStatus status, NodeActivity activity) {
        if (status.ranges().isEmpty()) {
            return new Availability(Level.STARTING, "Starting", "Requests fail until the initial nodes have joined.");
        }
        // One status without a leader is usually an election, which requests wait for.
        long unavailableCount = status.ranges().stream()
                .filter(range -> !range.hasLiveMajority()
                        || (range.leader().isEmpty() && previousLeaderlessRanges.contains(range.range())))
                .count();
        previousLeaderlessRanges = status.ranges().stream()
                .filter(range -> range.leader().isEmpty())
                .map(RangeSummary::range)
                .collect(Collectors.toSet());
        if (unavailableCount > 0) {
            return describeRangeOutage(status, unavailableCount);
        }
        long damagedCount = streamDamagedRanges(status)
                .filter(range -> range.liveReplicas().size() == 1)
                .count();
        if (damagedCount > 0) {
            return new Availability(
                    Level.OUTAGE,
                    "Outage: damaged rows",
                    "The damaged tables and their views fail in " + formatRangeShare(status, damagedCount) + ".");
        }
        long singleCopyCount = countRangesAwaitingSecondCopy(status);
        if (singleCopyCount > 0) {
            return new Availability(
                    Level.OUTAGE,
                    "Outage: ranges with one replica",
                    "Writes fail in " + formatRangeShare(status, singleCopyCount)
                            + " until a second node has copied them, or is removed.");
        }
        List<String> unavailableViews = listViews(status, ViewState.UNAVAILABLE);
        if (!unavailableViews.isEmpty()) {
            return new Availability(
                    Level.OUTAGE,
                    "Outage: " + formatQuantity(unavailableViews.size(), "view") + " unavailable",
                    "Some or all reads of " + joinViews(unavailableViews) + " are refused. Base tables answer.");
        }
        return describeService(status, activity);
    }

    private static Availability describeRangeOutage(ClusterStatus status, long unavailableCount) {
        long downCount = countDownNodes(status);
        String effect = "Reads and writes fail in " + formatRangeShare(status, unavailableCount)
                + describeViewRefusals(status) + ".";
        if (2 * downCount >= status.nodes().size()) {
            effect += " This node reaches no majority, so it may be the one that is cut off.";
        }
        String cause = downCount > 0 ? formatQuantity(downCount, "node") + " down" : "ranges without a leader";
        return new Availability(Level.OUTAGE, "Outage: " + cause, effect, findNextStep(status));
    }

    private static String describeViewRefusals(ClusterStatus status) {
        if (status.views().isEmpty()) {
            return "";
        }
        LongSummaryStatistics limits = status.views().stream()
                .mapToLong(view -> Math.ceilDiv(view.maxStalenessMillis(), 1000))
                .summaryStatistics();
        return ", and all view reads are refused after " + limits.getMin()
                + (limits.getMax() > limits.getMin() ? " to " + limits.getMax() : "") + " s";
    }

    private static @Nullable String findNextStep(ClusterStatus status) {
        List<String> addresses = status.nodes().stream()
                .filter(node -> !node.live())
                .map(ClusterStatus.NodeSummary::address)
                .toList();
        if (addresses.isEmpty()) {
            return null;
        }
        return "Start "
                + (addresses.size() <= MAX_NAMED_NODES ? String.join(" and ", addresses) : "the nodes that are down")
                + ". If that is impossible, see the details.";
    }

    /** Describes a cluster in which every range has a majority, and every view that is built has fresh replicas. */
    private Availability describeService(ClusterStatus status, NodeActivity activity) {
        List<String> buildingViews = listViews(status, ViewState.BUILDING);
        double refusalShare =
                (double) activity.refusalCount() / Math.max(1, activity.refusalCount() + activity.countRequests());
        boolean isRefusing = refusalShare >= MIN_REPORTED_REFUSAL_SHARE;
        var effect = new StringJoiner(" ").setEmptyValue(ALL_ANSWERED);
        if (isRefusing) {
            effect.add(Math.round(100 * refusalShare) + "% of the requests are refused or time out.");
        }
        if (!previousLeaderlessRanges.isEmpty()) {
            effect.add("Requests wait for an election in " + formatQuantity(previousLeaderlessRanges.size(), "range")
                    + ".");
        }
        long damagedCount = streamDamagedRanges(status).count();
        if (damagedCount > 0) {
            effect.add("Requests can fail in " + formatQuantity(damagedCount, "range") + " with damaged rows.");
        }
        long restoringCount = status.ranges().stream()
                .filter(range -> !range.restoringReplicas().isEmpty()
                        && 2 * range.readyReplicaCount() <= range.replicas().size())
                .count();
        if (restoringCount > 0) {
            effect.add("Requests can fail in " + formatQuantity(restoringCount, "range")
                    + " until a replica is restored.");
        }
        if (!buildingViews.isEmpty()) {
            effect.add("Reads of " + joinViews(buildingViews)
                    + " are refused until the build ends. Everything else answers.");
        }
        long downCount = countDownNodes(status);
        if (downCount > 0) {
            String suffix = effect.toString().equals(ALL_ANSWERED) ? ", all requests answered" : "";
            return new Availability(
                    Level.DEGRADED, formatQuantity(downCount, "node") + " down" + suffix, effect.toString());
        }
        if (isRefusing && buildingViews.isEmpty()) {
            return new Availability(Level.DEGRADED, "Refusing requests", effect.toString());
        }
        if (status.healthy()) {
            String backupProblem = findBackupProblem(status);
            return new Availability(
                    backupProblem == null ? Level.HEALTHY : Level.DEGRADED,
                    requireNonNullElse(backupProblem, "Healthy"),
                    effect.toString());
        }
        if (areProblemsCausedByJobs(status)) {
            return describeMaintenance(status, effect.toString());
        }
        return new Availability(Level.DEGRADED, "Degraded", effect.toString());
    }

    private static @Nullable String findBackupProblem(ClusterStatus status) {
        BackupStatus backup = status.backup();
        if (backup != null && !backup.failures().isEmpty()) {
            return "The last backup failed";
        }
        if (status.jobs().stream().anyMatch(job -> isUnresolvedVerificationFailure(job, status.jobs()))) {
            return "A backup failed its verification";
        }
        BackupStatus.Archive archive = backup == null ? null : backup.archive();
        return archive != null && archive.isBehind() ? "The continuous backup is behind" : null;
    }

    /** A later backup or restore that succeeds at the same location resolves the failure, and so does a verification. */
    private static boolean isUnresolvedVerificationFailure(JobStatus job, List<JobStatus> jobs) {
        String location = job.location();
        return location != null
                && job.dryRun()
                && job.state().equals(JobState.FAILED.name())
                && jobs.stream()
                        .noneMatch(other -> other.endTimeMillis() > job.endTimeMillis()
                                && other.state().equals(JobState.DONE.name())
                                && location.equals(other.location()));
    }

    private static Availability describeMaintenance(ClusterStatus status, String effect) {
        List<JobStatus> jobs = status.jobs().stream()
                .filter(AvailabilityClassifier::isUnfinishedBuildOrRebuild)
                .toList();
        Optional<JobStatus> pausedJob = jobs.stream()
                .filter(job -> job.state().equals(JobState.PAUSED.name()))
                .findFirst();
        if (pausedJob.isPresent()) {
            return new Availability(
                    Level.MAINTENANCE,
                    isBuild(pausedJob.get()) ? "Build paused" : "Rebuild paused",
                    effect,
                    "Run \"rangeview jobs resume " + pausedJob.get().id() + "\".");
        }
        return new Availability(
                Level.MAINTENANCE,
                jobs.stream().anyMatch(AvailabilityClassifier::isBuild) ? "Building" : "Rebuilding",
                effect);
    }

    /** The status lists one problem for each view that is not ready. */
    private static boolean areProblemsCausedByJobs(ClusterStatus status) {
        long explainedCount = status.views().stream()
                .filter(view -> view.state() != ViewState.READY)
                .filter(view -> status.jobs().stream().anyMatch(job -> isFillingView(job, view.name())))
                .count();
        return explainedCount == status.problems().size();
    }

    private static boolean isFillingView(JobStatus job, String viewName) {
        return isUnfinishedBuildOrRebuild(job)
                && !job.state().equals(JobState.QUEUED.name())
                && (job.view() == null || job.view().equals(viewName));
    }

    private static boolean isUnfinishedBuildOrRebuild(JobStatus job) {
        return !job.hasEnded() && (isBuild(job) || job.kind().equals(JobKind.REBUILD.name()));
    }

    private static boolean isBuild(JobStatus job) {
        return job.kind().equals(JobKind.BUILD.name());
    }

    private static Stream<RangeSummary> streamDamagedRanges(ClusterStatus status) {
        Set<Integer> indexes = status.waits().stream()
                .filter(wait -> wait.cause() == WaitCause.DAMAGED_ROWS)
                .flatMap(wait -> wait.ranges().stream())
                .collect(Collectors.toSet());
        return status.ranges().stream().filter(range -> indexes.contains(range.range()));
    }

    private static long countRangesAwaitingSecondCopy(ClusterStatus status) {
        long activeCount = status.nodes().stream()
                .filter(node -> !node.state().equals(MemberState.LEAVING.name()))
                .count();
        return activeCount <= 1
                ? 0
                : status.ranges().stream().filter(RangeSummary::hasSingleCopy).count();
    }

    private static String formatRangeShare(ClusterStatus status, long rangeCount) {
        return String.format(
                Locale.ROOT, "%,d of %,d ranges", rangeCount, status.ranges().size());
    }

    private static long countDownNodes(ClusterStatus status) {
        return status.nodes().stream().filter(node -> !node.live()).count();
    }

    private static List<String> listViews(ClusterStatus status, ViewState state) {
        return status.views().stream()
                .filter(view -> view.state() == state)
                .map(ViewSummary::name)
                .toList();
    }

    private static String joinViews(List<String> names) {
        return names.size() <= 2 ? String.join(" and ", names) : formatQuantity(names.size(), "view");
    }

    private static String formatQuantity(long count, String singularNoun) {
        return count + " " + singularNoun + (count == 1 ? "" : "s");
    }
}
