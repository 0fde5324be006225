package io.rangeview.cluster.metadata;

import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobState;
import io.rangeview.cluster.job.StandbyState;
import io.rangeview.schema.ClusterMode;
import io.rangeview.schema.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The changes of the {@link ClusterMode}, and the commands that a standby or a fenced cluster refuses. */
record StandbyTransitions(MetadataDraft draft) {
    /** Returns why the cluster's mode forbids {@code command}, or null. */
    @Nullable
    String findRefusal(MetadataCommand command) {
        String refusal = draft.schema.getMode().findWriteRefusal();
        if (refusal == null) {
            return null;
        }
        return switch (command) {
            case MetadataCommand.UpdateSchema update -> ClusterMode.findSchemaRefusal(draft.schema, update.schema());
            case MetadataCommand.PublishRestore _,
                    MetadataCommand.CreateRole _,
                    MetadataCommand.AlterRole _,
                    MetadataCommand.DropRole _,
                    MetadataCommand.GrantPermission _,
                    MetadataCommand.RevokePermission _,
                    MetadataCommand.RevokePermissions _ -> refusal;
            case MetadataCommand.StartJob(JobSpecification job) ->
                (job.kind() == JobKind.RESTORE ? !job.isDryRun() : job.kind().hasDriver() && draft.schema.isStandby())
                        ? refusal
                        : null;
            case MetadataCommand.SetJobState(long jobId, JobState state) -> {
                Job job = StandbyState.findJob(draft.jobs);
                yield job != null && job.id() == jobId && state == JobState.CANCELLED && draft.schema.isStandby()
                        ? "job " + jobId + " is the standby, which ends only by 'rangeview standby promote'"
                        : null;
            }
            default -> null;
        };
    }

    CommandResult setFence(MetadataCommand.SetFence command) {
        ClusterMode mode = draft.schema.getMode();
        String refusal = null;
        if (mode.kind() == ClusterMode.Kind.STANDBY) {
            refusal = "the cluster is a standby; run fence on its primary";
        }
        if (refusal == null && mode.version() != command.expectedModeVersion()) {
            refusal = "another fence command has run concurrently";
        }
        if (refusal != null) {
            return CommandResult.createRefusal(refusal);
        }
        if (!command.isFenced()) {
            return replaceSchema(draft.schema.withMode(ClusterMode.Kind.PRIMARY, ""));
        }
        Job archive = draft.getMetadata().findArchiveJob();
        if (archive == null) {
            return CommandResult.createRefusal(
                    "the cluster has no continuous backup; run 'rangeview backup --to LOCATION --continuous' first");
        }
        String location = requireNonNull(archive.specification().backup()).location();
        // A lift voids the fences of one location only.
        return mode.kind() == ClusterMode.Kind.FENCED && !mode.location().equals(location)
                ? CommandResult.createRefusal("the cluster is fenced for " + mode.location()
                        + ", and its continuous backup is at " + location + "; run 'rangeview fence --lift' first")
                : replaceSchema(draft.schema.withMode(ClusterMode.Kind.FENCED, location));
    }

    CommandResult startStandby(MetadataCommand.StartStandby command) {
        String refusal = null;
        if (draft.ranges.isEmpty()) {
            refusal = "the cluster is still waiting for its initial nodes";
        }
        // The tables keep the primary's ids, which the ranges must never have used.
        if (refusal == null
                && (draft.schema.nextTableId() != Schema.EMPTY.nextTableId()
                        || !draft.schema.keyspaces().isEmpty()
                        || draft.schema.getMode().kind() != ClusterMode.Kind.PRIMARY
                        || draft.jobs.stream()
                                .anyMatch(job -> job.getKind().hasDriver()
                                        && !job.state().isTerminal()))) {
            refusal =
                    "a standby needs a new cluster: one that has no keyspace, has never had a table, and runs no backup or restore";
        }
        if (refusal != null) {
            return CommandResult.createRefusal(refusal);
        }
        replaceSchema(draft.schema.withMode(ClusterMode.Kind.STANDBY, command.location()));
        JobSpecification specification = JobSpecification.createBackupJob(
                        JobKind.STANDBY,
                        draft.ranges.size(),
                        BackupOptions.createForBackup(command.location(), "", 0),
                        false)
                .withStandby(command.state());
        return new CommandResult(true, "", new JobScheduler(draft).addJob(specification, false));
    }

    CommandResult updateStandby(MetadataCommand.UpdateStandby command) {
        Job job = StandbyState.findJob(draft.jobs);
        // A recovery of older metadata can bring the job back after the promotion.
        if (job == null
                || !draft.schema.isStandby()
                || job.state().isTerminal()
                || requireNonNull(job.specification().standby()).revision() + 1
                        != command.state().revision()) {
            return CommandResult.createRefusal("the standby's state has changed concurrently");
        }
        var scheduler = new JobScheduler(draft);
        Job newJob = job.withSpecification(job.specification().withStandby(command.state()));
        scheduler.replaceJob(newJob);
        if (command.sourceSchema() != null) {
            replaceSchema(draft.schema.withContentOf(command.sourceSchema()));
        }
        if (command.roles() != null) {
            draft.roles = List.copyOf(command.roles());
        }
        boolean isAbandoned = command.state().phase() == StandbyState.Phase.ABANDONED;
        if (isAbandoned || command.state().phase() == StandbyState.Phase.PROMOTED) {
            scheduler.endJob(
                    newJob,
                    isAbandoned ? JobState.FAILED : JobState.DONE,
                    command.state().problem());
            replaceSchema(draft.schema.withMode(ClusterMode.Kind.PRIMARY, ""));
        }
        return CommandResult.ACCEPTED;
    }

    private CommandResult replaceSchema(Schema schema) {
        return new JobTransitions(draft).updateSchema(new MetadataCommand.UpdateSchema(draft.schema.version(), schema));
    }
}
