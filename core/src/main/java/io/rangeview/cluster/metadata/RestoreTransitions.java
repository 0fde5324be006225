package io.rangeview.cluster.metadata;

import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.MetadataCommand.PublishRestore;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobState;
import io.rangeview.cluster.role.Role;
import io.rangeview.schema.StagedTables;
import java.util.List;

/** The transitions by which a restore publishes a whole backup or nothing. */
record RestoreTransitions(MetadataDraft draft) {
    static final int PUBLISH_PHASE = 2;

    private static final int LOAD_PHASE = 1;

    CommandResult publishRestore(PublishRestore command) {
        Job job = draft.getMetadata().findJob(command.jobId());
        if (job == null || job.state().isTerminal() || job.phase() != PUBLISH_PHASE) {
            return CommandResult.createRefusal(
                    "restore " + command.jobId() + " has ended, or is not in phase " + PUBLISH_PHASE);
        }
        List<Role> oldRoles = draft.roles;
        CommandResult result = createMissingRoles(command.roles());
        if (result.isAccepted()) {
            result = new JobTransitions(draft).updateSchema(command.update());
        }
        if (result.isAccepted()) {
            new JobScheduler(draft).endPhase(job);
        } else {
            draft.roles = oldRoles;
        }
        return result;
    }

    /** Fails the restores that may have written rows which the override of {@code range} loses. */
    void failLoadedRestores(int range) {
        if (draft.formatVersion == 1) {
            return;
        }
        JobScheduler scheduler = new JobScheduler(draft);
        for (Job job : draft.jobs) {
            if (job.getKind() == JobKind.RESTORE && !job.state().isTerminal() && job.phase() >= LOAD_PHASE) {
                String remedy = job.phase() > LOAD_PHASE
                                && StagedTables.listTables(draft.schema, job.id())
                                        .isEmpty()
                        ? "drop the restored tables, and restore again"
                        : "restore again";
                scheduler.endJob(
                        job,
                        JobState.FAILED,
                        "recover-range may have lost restored rows of range " + range + "; " + remedy);
            }
        }
        scheduler.advanceJobs();
    }

    /** An existing role keeps its password and grants, so a restore locks nobody out. */
    private CommandResult createMissingRoles(List<Role> roles) {
        for (Role role : roles) {
            if (draft.getMetadata().findRole(role.name()) == null) {
                CommandResult result = new RoleTransitions(draft).createRole(role);
                if (!result.isAccepted()) {
                    return CommandResult.createRefusal("cannot restore role " + role.name() + ": " + result.message());
                }
            }
        }
        return CommandResult.ACCEPTED;
    }
}
