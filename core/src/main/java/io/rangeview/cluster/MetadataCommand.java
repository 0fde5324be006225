package io.rangeview.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.rangeview.cluster.job.JobProgress;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobState;
import io.rangeview.cluster.job.StandbyState;
import io.rangeview.cluster.role.Grant;
import io.rangeview.cluster.role.PasswordHash;
import io.rangeview.cluster.role.Permission;
import io.rangeview.cluster.role.Role;
import io.rangeview.cluster.role.RoleRequirement;
import io.rangeview.schema.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change of the {@link ClusterMetadata}. Commands are stored as JSON, so record and component names are a format. */
public sealed interface MetadataCommand
        permits InternalCommand,
                MetadataCommand.RunStatement,
                MetadataCommand.RunAsRole,
                MetadataCommand.UpdateSchema,
                MetadataCommand.PublishRestore,
                MetadataCommand.SetFence,
                MetadataCommand.StartStandby,
                MetadataCommand.UpdateStandby,
                MetadataCommand.RemoveNode,
                MetadataCommand.OverrideRange,
                MetadataCommand.SetReplicaLayout,
                MetadataCommand.SetPreferredSite,
                MetadataCommand.FinalizeUpgrade,
                MetadataCommand.StartJob,
                MetadataCommand.RecordFailedJob,
                MetadataCommand.SetJobState,
                MetadataCommand.ReportJobProgress,
                MetadataCommand.ReportBaseDrift,
                MetadataCommand.ReportDriftedReplica,
                MetadataCommand.ReportSegmentDrift,
                MetadataCommand.ReportUnconfirmedCopy,
                MetadataCommand.CreateRole,
                MetadataCommand.AlterRole,
                MetadataCommand.DropRole,
                MetadataCommand.ConfirmRoles,
                MetadataCommand.GrantPermission,
                MetadataCommand.RevokePermission,
                MetadataCommand.RevokePermissions {
    /**
     * Applies {@code command}, if any, and records {@code attempt} unless that is refused. The result is {@link
     * CommandResult#SUPERSEDED} if another attempt of the statement was recorded first.
     */
    record RunStatement(StatementAttempt attempt, @Nullable MetadataCommand command) implements MetadataCommand {}

    /** Applies {@code command} if {@code requirement} is met. Otherwise the result is {@link CommandResult#UNAUTHORIZED}. */
    record RunAsRole(RoleRequirement requirement, MetadataCommand command) implements MetadataCommand {}

    /**
     * Replaces the schema if its version is {@code expectedVersion}. Starts a {@code BUILD} for each new view, and
     * returns the id of the last.
     */
    record UpdateSchema(long expectedVersion, Schema schema) implements MetadataCommand {}

    /** Applies {@code update}, creates those of {@code roles} that do not exist, and ends the phase of the restore, all or none. */
    record PublishRestore(long jobId, UpdateSchema update, List<Role> roles) implements MetadataCommand {}

    /** Sets a new fence or lifts it, if the {@code ClusterMode} has {@code expectedModeVersion}. It needs feature version 8, like the next two. */
    record SetFence(long expectedModeVersion, boolean isFenced) implements MetadataCommand {}

    /** Makes a new cluster a standby of the archive at {@code location}, and returns the id of its job. */
    record StartStandby(String location, StandbyState state) implements MetadataCommand {}

    /** Replaces the standby's state if {@code state} has the next revision, and takes those of the primary's schema and roles that are not null. */
    record UpdateStandby(
            StandbyState state,
            @Nullable Schema sourceSchema,
            @Nullable List<Role> roles) implements MetadataCommand {}

    /** Moves a live or dead member's replicas to the others, then removes it. */
    record RemoveNode(long nodeId) implements MetadataCommand {}

    /**
     * Makes {@code survivorId} the only replica of a range that lost its majority for good, in a new epoch. Writes that
     * the survivor had not received are lost. Refused unless the range is in {@code expectedEpoch} and a majority of its
     * replicas is unreachable.
     *
     * @param isForced accept a range with a reachable majority, whose replicas disagree or cannot verify their disks
     */
    record OverrideRange(int range, int expectedEpoch, long survivorId, boolean isForced) implements MetadataCommand {
        public OverrideRange(int range, int expectedEpoch, long survivorId) {
            this(range, expectedEpoch, survivorId, false);
        }
    }

    /** Lets the planner add or remove replicas until every range has {@code layout}. Refused if the cluster has too few nodes. */
    record SetReplicaLayout(ReplicaLayout layout) implements MetadataCommand {}

    /** Lets the planner move the preferred leaders to {@code site}, or over all sites if it is null. Refused if no active member is in {@code site}. */
    record SetPreferredSite(@Nullable String site) implements MetadataCommand {}

    /** Makes the members mark their data directories, and then activates {@code featureVersion}. A repetition has no effect. */
    record FinalizeUpgrade(int featureVersion) implements MetadataCommand {}

    /** Starts an operator's {@code REBUILD} or {@code REPAIR}. */
    record StartJob(JobSpecification specification) implements MetadataCommand {}

    /** Adds an operator's job that failed before it could start to the history, so that monitoring shows it. */
    record RecordFailedJob(JobSpecification specification, String failure) implements MetadataCommand {}

    /** Pauses ({@code PAUSED}), resumes ({@code RUNNING}) or cancels ({@code CANCELLED}) a job. */
    record SetJobState(long jobId, JobState state) implements MetadataCommand {}

    /** Replaces a node's progress. Refused if the job has ended or is in another phase. */
    record ReportJobProgress(long jobId, long nodeId, JobProgress progress) implements MetadataCommand {}

    /** Records that a base replica drifted, and starts an automatic {@code REBUILD} of its range's segments. */
    record ReportDriftedReplica(long nodeId, int range) implements MetadataCommand {}

    /**
     * Occurs only in logs of format 1. It still starts an automatic {@code REPAIR} of the range, because a node that replays
     * it must reach the same state as those that applied it before the upgrade.
     */
    record ReportBaseDrift(long nodeId, int range) implements MetadataCommand {}

    /** Records view drift that a node fixed outside any job. */
    record ReportSegmentDrift(long nodeId, long segmentCount, long rebuiltRowCount) implements MetadataCommand {}

    /** Announces a peer copy that no second peer confirms, so that a repair compares it with the base. */
    record ReportUnconfirmedCopy(long nodeId) implements MetadataCommand {}

    record CreateRole(Role role) implements MetadataCommand {}

    /** Changes each option that is not null. Refused if it leaves no superuser that can log in, but one existed. */
    record AlterRole(
            String name,
            @Nullable PasswordHash passwordHash,
            @Nullable Boolean canLogin,
            @Nullable Boolean isSuperuser,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Boolean hasLowPriority)
            implements MetadataCommand {
        public AlterRole(
                String name,
                @Nullable PasswordHash passwordHash,
                @Nullable Boolean canLogin,
                @Nullable Boolean isSuperuser) {
            this(name, passwordHash, canLogin, isSuperuser, null);
        }
    }

    /** Refused for the last role with {@link Grant#CLUSTER_ADMIN}. */
    record DropRole(String name) implements MetadataCommand {}

    /** Ends the {@linkplain Role#isSuspended suspension} of all roles. Only nodes with feature version 8 have a suspended role, or may get this. */
    record ConfirmRoles() implements MetadataCommand {}

    record GrantPermission(String roleName, Grant grant) implements MetadataCommand {}

    /** Removes only an equal grant. Releases up to 0.2.0 logged one for each permission of a {@code REVOKE}. */
    record RevokePermission(String roleName, Grant grant) implements MetadataCommand {}

    /**
     * Revokes {@code permissions} on a resource, named as in a {@link Grant}. Refused for the last {@link
     * Grant#CLUSTER_ADMIN}, and if it removes nothing while a wider grant gives one of them.
     */
    record RevokePermissions(
            String roleName,
            List<Permission> permissions,
            @Nullable String keyspace,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String table)
            implements MetadataCommand {}
}
