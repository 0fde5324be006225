package io.rangeview.admin.service;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;

import io.rangeview.admin.AdminException;
import io.rangeview.admin.JobRequest;
import io.rangeview.admin.JobStatus;
import io.rangeview.backup.DroppedEncryption;
import io.rangeview.backup.HiddenKeyspace;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobProgress;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobState;
import io.rangeview.cluster.job.JobTotals;
import io.rangeview.node.NodeStatus;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts, describes and controls jobs. Every method blocks. */
final class JobOperations {
    private final MetadataAccess metadataAccess;

    JobOperations(MetadataAccess metadataAccess) {
        this.metadataAccess = metadataAccess;
    }

    JobStatus startJob(JobKind kind, JobRequest request) {
        if (kind == JobKind.REBUILD && (request.view() == null || request.dryRun())) {
            throw new AdminException(HTTP_BAD_REQUEST, "a rebuild needs a view and has no dry run");
        }
        ClusterMetadata metadata = metadataAccess.readLatest();
        int maxRange = metadata.identity().rangeCount() - 1;
        int firstRange = Objects.requireNonNullElse(request.firstRange(), 0);
        int lastRange = Objects.requireNonNullElse(request.lastRange(), maxRange);
        if (firstRange < 0 || firstRange > lastRange || lastRange > maxRange) {
            throw new AdminException(
                    HTTP_BAD_REQUEST,
                    "ranges " + firstRange + "-" + lastRange + " must be an interval within 0-" + maxRange);
        }
        int viewId = request.view() == null ? JobSpecification.ALL_VIEWS : findViewId(metadata, request.view());
        JobSpecification specification = new JobSpecification(kind, viewId, firstRange, lastRange, request.dryRun());
        long jobId = metadataAccess
                .submitCommand(new MetadataCommand.StartJob(specification))
                .jobId();
        return getJob(jobId);
    }

    List<JobStatus> listJobs() {
        return describeJobs(metadataAccess.readLatestOrLocal());
    }

    JobStatus getJob(long jobId) {
        ClusterMetadata metadata = metadataAccess.getLocalCopy();
        if (metadata.findJob(jobId) == null) {
            // Another node may have started the job a moment ago.
            metadata = metadataAccess.readLatest();
        }
        Job job = metadata.findJob(jobId);
        if (job == null) {
            throw new AdminException(HTTP_NOT_FOUND, "job " + jobId + " does not exist");
        }
        return describeJob(metadata, job, null);
    }

    JobStatus setJobState(long jobId, JobState state) {
        metadataAccess.submitCommand(new MetadataCommand.SetJobState(jobId, state));
        return getJob(jobId);
    }

    static List<JobStatus> describeJobs(ClusterMetadata metadata) {
        return describeJobs(metadata, null);
    }

    /** With the {@code statuses} of the live nodes, the result states what delays each node. */
    static List<JobStatus> describeJobs(ClusterMetadata metadata, @Nullable Map<Long, NodeStatus> statuses) {
        return metadata.jobs().stream()
                .map(job -> describeJob(metadata, job, statuses))
                .toList();
    }

    private static JobStatus describeJob(ClusterMetadata metadata, Job job, @Nullable Map<Long, NodeStatus> statuses) {
        JobSpecification specification = job.specification();
        BackupOptions backup = specification.backup();
        JobTotals totals = job.getTotals();
        Collection<JobProgress> reports = listProgressReports(metadata, job);
        return new JobStatus(
                job.id(),
                job.getKind().name(),
                getViewName(metadata, specification),
                specification.firstRange(),
                specification.lastRange(),
                specification.isDryRun(),
                job.state().name(),
                job.phase(),
                job.getPhaseCount(),
                reports.stream().mapToLong(JobProgress::completedUnitCount).sum(),
                reports.stream().mapToLong(JobProgress::totalUnitCount).sum(),
                totals.driftedBaseRanges(),
                totals.driftedSegmentCount(),
                totals.rebuiltRowCount(),
                totals.scannedBytes(),
                job.startedAtMillis(),
                job.endedAtMillis(),
                job.failure(),
                job.isAutomatic(),
                (int) IntStream.rangeClosed(specification.firstRange(), specification.lastRange())
                        .filter(specification::containsRange)
                        .count(),
                specification.isFullRepair(metadata.identity().rangeCount()),
                backup == null ? null : backup.location(),
                backup == null ? null : backup.backupName(),
                job.getKind() == JobKind.RESTORE ? describeDifferences(job, metadata.schema()) : null,
                backup == null || backup.restoreTimeMicros() == 0
                        ? null
                        : Instant.EPOCH
                                .plus(backup.restoreTimeMicros(), ChronoUnit.MICROS)
                                .toString(),
                JobNodes.listNodes(metadata, job, statuses));
    }

    /** The last phase of a restore only waits for the builds that it has caused, so it has their progress. */
    private static Collection<JobProgress> listProgressReports(ClusterMetadata metadata, Job job) {
        boolean awaitsBuilds = job.getKind() == JobKind.RESTORE
                && !job.specification().isDryRun()
                && !job.state().isTerminal()
                && job.phase() == job.getPhaseCount() - 1;
        return awaitsBuilds
                ? metadata.jobs().stream()
                        .filter(build -> build.getKind() == JobKind.BUILD && build.id() > job.id())
                        .flatMap(build -> build.progress().values().stream())
                        .toList()
                : job.progress().values();
    }

    private static @Nullable String describeDifferences(Job restore, Schema schema) {
        return Stream.of(
                        HiddenKeyspace.describeRename(restore, schema),
                        DroppedEncryption.describeTables(restore.id(), schema))
                .filter(Objects::nonNull)
                .reduce((first, second) -> first + ". " + second)
                .orElse(null);
    }

    private static @Nullable String getViewName(ClusterMetadata metadata, JobSpecification specification) {
        int viewId = specification.viewId();
        if (viewId == JobSpecification.ALL_VIEWS) {
            return null;
        }
        Table view = metadata.schema().findTable(viewId);
        if (view != null) {
            return view.getQualifiedName();
        }
        // Releases up to 0.3.0 recorded no name.
        return Objects.requireNonNullElse(specification.droppedViewName(), "view " + viewId)
                + " (dropped or truncated)";
    }

    private static int findViewId(ClusterMetadata metadata, String qualifiedName) {
        List<Table> views = metadata.schema().getViews();
        for (Table view : views) {
            if (view.getQualifiedName().equals(qualifiedName)) {
                return view.id();
            }
        }
        for (Table view : views) {
            if (view.isIndex()
                    && qualifiedName.equals(
                            view.keyspace() + "." + view.getIndex().name())) {
                return view.id();
            }
        }
        List<String> names = views.stream().map(Table::getQualifiedName).toList();
        throw new AdminException(HTTP_NOT_FOUND, "view " + qualifiedName + " does not exist; the views are " + names);
    }
}
