package io.rangeview.cluster.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.FeatureState;
import io.rangeview.cluster.InternalCommand.AdvanceMove;
import io.rangeview.cluster.InternalCommand.ApplyMissedRevocations;
import io.rangeview.cluster.InternalCommand.AssignRanges;
import io.rangeview.cluster.InternalCommand.CancelMove;
import io.rangeview.cluster.InternalCommand.CompleteRemoval;
import io.rangeview.cluster.InternalCommand.ConfirmDirectoryMark;
import io.rangeview.cluster.InternalCommand.ExcludeFromJobs;
import io.rangeview.cluster.InternalCommand.JoinNode;
import io.rangeview.cluster.InternalCommand.MarkNodeDown;
import io.rangeview.cluster.InternalCommand.RecordLeaseRelease;
import io.rangeview.cluster.InternalCommand.ReorderSlots;
import io.rangeview.cluster.InternalCommand.SetPreferredLeader;
import io.rangeview.cluster.InternalCommand.StartBackgroundRepair;
import io.rangeview.cluster.InternalCommand.StartMove;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MemberState;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.MetadataCommand.AlterRole;
import io.rangeview.cluster.MetadataCommand.CreateRole;
import io.rangeview.cluster.MetadataCommand.DropRole;
import io.rangeview.cluster.MetadataCommand.FinalizeUpgrade;
import io.rangeview.cluster.MetadataCommand.GrantPermission;
import io.rangeview.cluster.MetadataCommand.OverrideRange;
import io.rangeview.cluster.MetadataCommand.PublishRestore;
import io.rangeview.cluster.MetadataCommand.RecordFailedJob;
import io.rangeview.cluster.MetadataCommand.RemoveNode;
import io.rangeview.cluster.MetadataCommand.ReportBaseDrift;
import io.rangeview.cluster.MetadataCommand.ReportDriftedReplica;
import io.rangeview.cluster.MetadataCommand.ReportJobProgress;
import io.rangeview.cluster.MetadataCommand.ReportSegmentDrift;
import io.rangeview.cluster.MetadataCommand.ReportUnconfirmedCopy;
import io.rangeview.cluster.MetadataCommand.RevokePermission;
import io.rangeview.cluster.MetadataCommand.RevokePermissions;
import io.rangeview.cluster.MetadataCommand.RunAsRole;
import io.rangeview.cluster.MetadataCommand.RunStatement;
import io.rangeview.cluster.MetadataCommand.SetJobState;
import io.rangeview.cluster.MetadataCommand.SetPreferredSite;
import io.rangeview.cluster.MetadataCommand.SetReplicaLayout;
import io.rangeview.cluster.MetadataCommand.StartJob;
import io.rangeview.cluster.MetadataCommand.UpdateSchema;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobTotals;
import io.rangeview.cluster.role.Role;
import io.rangeview.cluster.role.RoleHistory;
import io.rangeview.schema.Schema;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The whole immutable state of the metadata group: what it publishes and what only its commands need.
 *
 * @param sessions by node id
 * @param lastBackgroundRepairMillis Unix time of the last background repair's start, or of the first range map
 * @param statementHistory null until a statement is recorded
 * @param roleHistory null unless an archive job is unfinished
 * @param roleVersion the number of entries of feature version 7 or later that dropped or altered a role, or removed a grant, without {@link ApplyMissedRevocations}
 */
record MetadataState(
        ClusterMetadata metadata,
        Map<Long, Session> sessions,
        long nextJobId,
        int nextMemberNumber,
        long lastBackgroundRepairMillis,
        @Nullable StatementHistory statementHistory,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RoleHistory roleHistory,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long roleVersion) {

    static MetadataState createFounding(
            ClusterIdentity identity, NodeInfo founder, List<Role> roles, FeatureState features) {
        List<Member> members = List.of(new Member(founder, 1, MemberState.ACTIVE));
        ClusterMetadata metadata = new ClusterMetadata(
                1,
                identity,
                members,
                List.of(),
                Schema.EMPTY,
                List.of(),
                roles,
                List.of(),
                JobTotals.ZERO,
                features,
                identity.initialReplicaLayout(),
                null);
        return new MetadataState(metadata, Map.of(), 1, 2, 0, null, null, 0);
    }

    /** Returns this state with another range map and the same version. */
    MetadataState replaceRanges(List<RangePlacement> ranges) {
        var newMetadata = new ClusterMetadata(
                metadata.version(),
                metadata.identity(),
                metadata.members(),
                ranges,
                metadata.schema(),
                metadata.jobs(),
                metadata.roles(),
                metadata.removedNodes(),
                metadata.unreportedDrift(),
                metadata.features(),
                metadata.replicaLayout(),
                metadata.preferredSite());
        return new MetadataState(
                newMetadata,
                sessions,
                nextJobId,
                nextMemberNumber,
                lastBackgroundRepairMillis,
                statementHistory,
                roleHistory,
                roleVersion);
    }

    Session getSession(long nodeId) {
        return sessions.getOrDefault(nodeId, Session.NONE);
    }

    /** Returns whether {@code batch} is the next one of a member. */
    boolean isNextBatch(CommandBatch batch) {
        return metadata.findMember(batch.nodeId()) != null
                && batch.sequence() == getSession(batch.nodeId()).sequence() + 1;
    }

    /** Returns the state after {@code entry}. */
    MetadataState applyEntry(MetadataEntry entry) {
        CommandBatch batch = entry.batch();
        if (!isNextBatch(batch)) {
            return this;
        }
        MetadataDraft draft = new MetadataDraft(this, entry);
        Map<Integer, CommandResult> results = new TreeMap<>();
        for (int index = 0; index < batch.commands().size(); index++) {
            MetadataCommand command = batch.commands().get(index);
            CommandResult result = applyCommand(draft, command);
            draft.isChanged |=
                    result.isAccepted() && !(command instanceof RunStatement statement && statement.command() == null);
            if (!result.equals(CommandResult.ACCEPTED)) {
                results.put(index, result);
            }
        }
        if (draft.getMetadata().findMember(batch.nodeId()) != null) {
            draft.sessions.put(batch.nodeId(), new Session(batch.sequence(), batch.batchId(), results));
        }
        return draft.toState();
    }

    private static CommandResult applyCommand(MetadataDraft draft, MetadataCommand command) {
        NodeTransitions nodes = new NodeTransitions(draft);
        RangeTransitions ranges = new RangeTransitions(draft);
        JobTransitions jobs = new JobTransitions(draft);
        RoleTransitions roles = new RoleTransitions(draft);
        StandbyTransitions standby = new StandbyTransitions(draft);
        String modeRefusal = standby.findRefusal(command);
        if (modeRefusal != null) {
            return CommandResult.createRefusal(modeRefusal);
        }
        return switch (command) {
            case RunStatement statement -> runStatement(draft, statement);
            case RunAsRole request ->
                roles.meetsRequirement(request.requirement())
                        ? applyCommand(draft, request.command())
                        : CommandResult.UNAUTHORIZED;
            case JoinNode join -> nodes.joinNode(join.info());
            case RemoveNode remove -> nodes.removeNode(remove.nodeId());
            case MarkNodeDown mark -> nodes.markNodeDown(mark.nodeId());
            case CompleteRemoval removal -> nodes.completeRemoval(removal.nodeId());
            case RecordLeaseRelease release -> nodes.recordLeaseRelease(release.nodeId());
            case AssignRanges assign -> ranges.assignRanges(assign.ranges());
            case StartMove start -> ranges.startMove(start);
            case AdvanceMove advance -> ranges.advanceMove(advance);
            case CancelMove cancel -> ranges.cancelMove(cancel);
            case SetPreferredLeader leader -> ranges.setPreferredLeader(leader);
            case ReorderSlots reorder -> ranges.reorderSlots(reorder);
            case OverrideRange override -> ranges.overrideRange(override);
            case SetReplicaLayout change -> ranges.setReplicaLayout(change.layout());
            case SetPreferredSite change -> ranges.setPreferredSite(change.site());
            case FinalizeUpgrade upgrade -> new FeatureTransitions(draft).startFinalization(upgrade);
            case ConfirmDirectoryMark mark -> new FeatureTransitions(draft).recordMark(mark);
            case UpdateSchema update -> jobs.updateSchema(update);
            case PublishRestore publish -> new RestoreTransitions(draft).publishRestore(publish);
            case MetadataCommand.SetFence fence -> standby.setFence(fence);
            case MetadataCommand.StartStandby start -> standby.startStandby(start);
            case MetadataCommand.UpdateStandby update -> standby.updateStandby(update);
            case StartJob start -> jobs.startOperatorJob(start.specification());
            case RecordFailedJob job -> jobs.recordFailedJob(job.specification(), job.failure());
            case SetJobState change -> jobs.setJobState(change.jobId(), change.state());
            case ReportJobProgress report -> jobs.recordProgress(report);
            case ReportDriftedReplica drift -> jobs.recordBaseDrift(drift.range(), JobKind.REBUILD);
            case ReportBaseDrift drift -> jobs.recordBaseDrift(drift.range(), JobKind.REPAIR);
            case ReportSegmentDrift drift -> jobs.recordSegmentDrift(drift);
            case ReportUnconfirmedCopy _ -> jobs.requireViewScan();
            case ExcludeFromJobs exclude -> jobs.excludeNode(exclude.nodeId());
            case StartBackgroundRepair start -> jobs.startBackgroundRepair(start.intervalMillis());
            case CreateRole create -> roles.createRole(create.role());
            case AlterRole alter -> roles.alterRole(alter);
            case DropRole drop -> roles.dropRole(drop.name());
            case MetadataCommand.ConfirmRoles _ -> roles.setSuspension(false);
            case GrantPermission grant -> roles.grantPermission(grant);
            case RevokePermission revoke -> roles.revokePermission(revoke);
            case RevokePermissions revoke -> roles.revokePermissions(revoke);
            case ApplyMissedRevocations missed -> roles.applyMissedRevocations(missed.revocations());
        };
    }

    private static CommandResult runStatement(MetadataDraft draft, RunStatement statement) {
        StatementHistory history = Objects.requireNonNullElse(draft.statementHistory, StatementHistory.EMPTY);
        if (history.isSuperseded(statement.attempt(), draft.timeMillis)) {
            return CommandResult.SUPERSEDED;
        }
        CommandResult result =
                statement.command() == null ? CommandResult.ACCEPTED : applyCommand(draft, statement.command());
        if (result.isAccepted()) {
            draft.statementHistory = history.withAttempt(statement.attempt());
        }
        return result;
    }
}
