package io.rangeview.cluster.metadata;

import static java.util.Objects.requireNonNullElse;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MetadataCommand.ReportJobProgress;
import io.rangeview.cluster.MetadataCommand.ReportSegmentDrift;
import io.rangeview.cluster.MetadataCommand.UpdateSchema;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobProgress;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobState;
import io.rangeview.cluster.job.JobTotals;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The commands that start, control and report on jobs, including schema changes, which start and cancel builds. */
record JobTransitions(MetadataDraft draft, JobScheduler scheduler) {
    static final int MAX_UNFINISHED_OPERATOR_JOBS = 64;

    JobTransitions(MetadataDraft draft) {
        this(draft, new JobScheduler(draft));
    }

    CommandResult updateSchema(UpdateSchema command) {
        Schema oldSchema = draft.schema;
        Schema newSchema = command.schema();
        if (oldSchema.version() != command.expectedVersion()) {
            return CommandResult.createRefusal(
                    "schema version is " + oldSchema.version() + ", expected " + command.expectedVersion());
        }
        if (newSchema.version() <= oldSchema.version()) {
            return CommandResult.createRefusal(
                    "new schema version must be above " + oldSchema.version() + ", got " + newSchema.version());
        }
        draft.schema = newSchema;
        new RoleTransitions(draft).adaptGrantsToSchema(oldSchema);
        if (draft.formatVersion >= 3) {
            recordDroppedViewNames(oldSchema);
        }
        for (Job job : draft.jobs) {
            int viewId = job.specification().viewId();
            if (!job.state().isTerminal()
                    && viewId != JobSpecification.ALL_VIEWS
                    && newSchema.findTable(viewId) == null) {
                String name = requireNonNullElse(job.specification().droppedViewName(), String.valueOf(viewId));
                scheduler.endJob(job, JobState.CANCELLED, "view " + name + " was dropped or truncated");
            }
        }
        long jobId = 0;
        for (Table view : newSchema.getViews()) {
            if (oldSchema.findTable(view.id()) == null) {
                jobId = scheduler.addJob(
                        new JobSpecification(JobKind.BUILD, view.id(), 0, getLastRange(), false), false);
            }
        }
        scheduler.advanceJobs();
        return new CommandResult(true, "", jobId);
    }

    private void recordDroppedViewNames(Schema oldSchema) {
        for (Job job : draft.jobs) {
            Table view = oldSchema.findTable(job.specification().viewId());
            if (view != null && view.isView() && draft.schema.findTable(view.id()) == null) {
                scheduler.replaceJob(
                        job.withSpecification(job.specification().withDroppedViewName(view.getQualifiedName())));
            }
        }
    }

    CommandResult recordFailedJob(JobSpecification specification, String failure) {
        Job job = scheduler.queueJob(specification, false);
        scheduler.endJob(job, JobState.FAILED, failure);
        return new CommandResult(true, "", job.id());
    }

    CommandResult startOperatorJob(JobSpecification specification) {
        String error = findSpecificationError(specification);
        if (error != null) {
            return CommandResult.createRefusal(error);
        }
        Job archive = draft.getMetadata().findArchiveJob();
        if (archive != null && specification.kind() == JobKind.ARCHIVE) {
            if (archive.specification().equals(specification) && archive.state() != JobState.PAUSED) {
                return new CommandResult(true, "", archive.id());
            }
            scheduler.endJob(archive, JobState.CANCELLED, "job " + draft.nextJobId + " replaces it");
        }
        // Rebuilds run one at a time. One that has never run starts after this request, and so satisfies it.
        for (Job job : draft.jobs) {
            if (job.getKind() == JobKind.REBUILD
                    && job.state() == JobState.QUEUED
                    && job.specification().equals(specification)
                    && (draft.formatVersion == 1 || hasEarlierUnfinishedRebuild(job))) {
                return new CommandResult(true, "", job.id());
            }
        }
        return new CommandResult(true, "", scheduler.addJob(specification, false));
    }

    /** An operator's rebuild never passes an earlier one, so true proves that {@code job} has not run. A resumed job is also {@code QUEUED}. */
    private boolean hasEarlierUnfinishedRebuild(Job job) {
        return draft.jobs.stream()
                .anyMatch(other -> other.getKind() == JobKind.REBUILD
                        && other.id() < job.id()
                        && !other.state().isTerminal());
    }

    CommandResult setJobState(long jobId, JobState state) {
        Job job = draft.getMetadata().findJob(jobId);
        if (job == null) {
            return CommandResult.createRefusal("job " + jobId + " does not exist");
        }
        if (state != JobState.RUNNING && state != JobState.PAUSED && state != JobState.CANCELLED) {
            return CommandResult.createRefusal("state must be RUNNING, PAUSED or CANCELLED, got " + state);
        }
        if (job.state() == state) {
            return CommandResult.ACCEPTED;
        }
        if (job.state().isTerminal()) {
            return CommandResult.createRefusal("job " + jobId + " has ended as " + job.state());
        }
        if (state != JobState.CANCELLED) {
            // A rebuild's reports state that replicas are ready, which they may have ceased to be during the pause.
            boolean hasOutdatedReports =
                    job.getKind() == JobKind.REBUILD && job.state() == JobState.PAUSED && draft.formatVersion > 1;
            Job currentJob = hasOutdatedReports ? clearProgress(job) : job;
            scheduler.replaceJob(currentJob.withState(state == JobState.PAUSED ? JobState.PAUSED : JobState.QUEUED));
            if (state == JobState.PAUSED) {
                scheduler.restartCoveredRebuilds(job);
            }
        } else if (job.getKind() == JobKind.BUILD) {
            return CommandResult.createRefusal("job " + jobId + " is a build and cannot be cancelled; drop the view");
        } else {
            scheduler.endJob(job, JobState.CANCELLED, null);
        }
        // The first call admits a resumed job; the second ends its phase if all members finished it during the pause.
        scheduler.advanceJobs();
        scheduler.advanceJobs();
        return CommandResult.ACCEPTED;
    }

    private static Job clearProgress(Job job) {
        return new Job(
                job.id(),
                job.specification(),
                job.isAutomatic(),
                job.state(),
                job.phase(),
                Map.of(),
                job.startedAtMillis(),
                0,
                job.earlierTotals(),
                null);
    }

    CommandResult recordProgress(ReportJobProgress report) {
        ClusterMetadata metadata = draft.getMetadata();
        Job job = metadata.findJob(report.jobId());
        Member member = metadata.findMember(report.nodeId());
        JobProgress progress = report.progress();
        if (job == null || member == null || job.state().isTerminal() || job.phase() != progress.phase()) {
            return CommandResult.createRefusal("job " + report.jobId() + " expects no report of phase "
                    + progress.phase() + " from node " + report.nodeId());
        }
        if (job.isAutomatic()) {
            recordAutomaticDrift(job.progress().get(report.nodeId()), progress);
        }
        Job updated = job.withProgress(report.nodeId(), progress);
        if (progress.failure() == null) {
            scheduler.replaceJob(updated);
        } else {
            // A driver names the node whose task failed, which need not be its own.
            String prefix =
                    job.getKind().hasDriver() ? "" : "node " + member.info().address() + ": ";
            scheduler.endJob(updated, JobState.FAILED, prefix + progress.failure());
        }
        scheduler.advanceJobs();
        return CommandResult.ACCEPTED;
    }

    CommandResult recordBaseDrift(int range, JobKind kind) {
        if (range < 0 || range >= draft.ranges.size()) {
            return CommandResult.createRefusal("range must be from 0 to " + getLastRange() + ", got " + range);
        }
        addUnreportedDrift(List.of(range), 0, 0);
        if (kind == JobKind.REBUILD) {
            BitSet ranges = new BitSet();
            ranges.set(range);
            scheduler.startAutomaticRebuild(ranges);
        } else {
            startAutomaticRepair(range, range);
        }
        return CommandResult.ACCEPTED;
    }

    CommandResult recordSegmentDrift(ReportSegmentDrift report) {
        addUnreportedDrift(List.of(), report.segmentCount(), report.rebuiltRowCount());
        return CommandResult.ACCEPTED;
    }

    /** Starts a full repair, unless an automatic one has yet to scan the views. That scan waits for replicas that are being copied. */
    CommandResult requireViewScan() {
        boolean isScanPending = draft.jobs.stream()
                .anyMatch(job -> job.isAutomatic()
                        && job.state() == JobState.RUNNING
                        && job.phase() == 0
                        && job.specification().isFullRepair(draft.ranges.size()));
        if (!isScanPending) {
            startAutomaticRepair(0, getLastRange());
        }
        return CommandResult.ACCEPTED;
    }

    CommandResult startBackgroundRepair(long intervalMillis) {
        if (draft.ranges.isEmpty() || Math.abs(draft.timeMillis - draft.lastBackgroundRepairMillis) < intervalMillis) {
            return CommandResult.createRefusal("no background repair is due");
        }
        draft.lastBackgroundRepairMillis = draft.timeMillis;
        JobSpecification specification = createRepairSpecification(0, getLastRange());
        if (draft.jobs.stream()
                .noneMatch(job -> job.isAutomatic()
                        && !job.state().isTerminal()
                        && job.specification().equals(specification))) {
            startAutomaticRepair(0, getLastRange());
        }
        return CommandResult.ACCEPTED;
    }

    /**
     * A build goes on, as the node fills its view replicas when it returns. Other jobs would claim unscanned rows, so they
     * keep their progress and wait. An entry of format 1 makes them fail.
     */
    CommandResult excludeNode(long nodeId) {
        Member member = draft.getMetadata().findMember(nodeId);
        if (member == null || draft.isReachable(nodeId)) {
            return CommandResult.createRefusal("node " + nodeId + " is not an unreachable member");
        }
        for (Job job : draft.jobs) {
            if (job.state() != JobState.RUNNING
                    || job.isPhaseFinishedBy(nodeId)
                    || job.getKind().hasDriver()) {
                continue;
            }
            if (job.getKind() == JobKind.BUILD) {
                JobProgress none = new JobProgress(job.phase(), false, 0, 0, List.of(), List.of(), 0, 0, 0, null);
                scheduler.replaceJob(job.withProgress(
                        nodeId, job.progress().getOrDefault(nodeId, none).withFinished(true)));
            } else if (draft.formatVersion == 1) {
                scheduler.endJob(
                        job,
                        JobState.FAILED,
                        "node " + member.info().address()
                                + " is down and its replicas cannot be restored; restart it, or add a node and remove it");
            }
        }
        scheduler.advanceJobs();
        return CommandResult.ACCEPTED;
    }

    /** Keeps the queue at one job, whose range interval grows to cover later requests. */
    private void startAutomaticRepair(int firstRange, int lastRange) {
        for (Job job : draft.jobs) {
            if (job.isAutomatic()
                    && job.getKind() == JobKind.REPAIR
                    && job.state() == JobState.QUEUED
                    && job.phase() == 0
                    && job.progress().isEmpty()) {
                JobSpecification queued = job.specification();
                JobSpecification merged = createRepairSpecification(
                        Math.min(firstRange, queued.firstRange()), Math.max(lastRange, queued.lastRange()));
                scheduler.replaceJob(job.withSpecification(merged));
                return;
            }
        }
        scheduler.addJob(createRepairSpecification(firstRange, lastRange), true);
    }

    /** Counts drift as it is reported, so that an operator's repair that ends before the automatic one includes it. */
    private void recordAutomaticDrift(@Nullable JobProgress previous, JobProgress current) {
        JobTotals before = previous == null ? JobTotals.ZERO : previous.getTotals();
        List<Integer> newRanges = new ArrayList<>(current.driftedBaseRanges());
        newRanges.removeAll(before.driftedBaseRanges());
        addUnreportedDrift(
                newRanges,
                current.driftedSegmentCount() - before.driftedSegmentCount(),
                current.rebuiltRowCount() - before.rebuiltRowCount());
    }

    private void addUnreportedDrift(List<Integer> baseRanges, long segmentCount, long rowCount) {
        draft.unreportedDrift = draft.unreportedDrift.add(
                new JobTotals(baseRanges, Math.max(0, segmentCount), Math.max(0, rowCount), 0));
    }

    private @Nullable String findSpecificationError(JobSpecification specification) {
        if (specification.kind() == JobKind.BUILD) {
            return "a build starts only with a new view";
        }
        if (specification.kind() == JobKind.STANDBY) {
            return "a standby starts only with 'rangeview standby start'";
        }
        if (specification.isDryRun()
                && specification.kind() != JobKind.REPAIR
                && specification.kind() != JobKind.RESTORE) {
            return "only a repair or a restore can be a dry run";
        }
        if (specification.kind().hasDriver() != (specification.backup() != null)) {
            return "a backup and a restore need a location, and no other job takes one";
        }
        if (draft.ranges.isEmpty()) {
            return "the cluster is still waiting for its initial nodes";
        }
        int firstRange = specification.firstRange();
        int lastRange = specification.lastRange();
        if (firstRange < 0 || firstRange > lastRange || lastRange > getLastRange()) {
            return "ranges must be an interval within 0-" + getLastRange() + ", got " + firstRange + "-" + lastRange;
        }
        Table view = draft.schema.findTable(specification.viewId());
        if (specification.viewId() != JobSpecification.ALL_VIEWS && (view == null || !view.isView())) {
            return "view " + specification.viewId() + " does not exist";
        }
        if (draft.jobs.stream()
                        .filter(job -> !job.isAutomatic() && !job.state().isTerminal())
                        .count()
                >= MAX_UNFINISHED_OPERATOR_JOBS) {
            return MAX_UNFINISHED_OPERATOR_JOBS + " jobs are unfinished; wait for one or cancel it";
        }
        return null;
    }

    private int getLastRange() {
        return draft.getMetadata().identity().rangeCount() - 1;
    }

    private static JobSpecification createRepairSpecification(int firstRange, int lastRange) {
        return new JobSpecification(JobKind.REPAIR, JobSpecification.ALL_VIEWS, firstRange, lastRange, false);
    }
}
