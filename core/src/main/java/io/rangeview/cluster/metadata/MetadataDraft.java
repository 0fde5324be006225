package io.rangeview.cluster.metadata;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.FeatureState;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.RemovedNode;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.cluster.job.ArchiveProgress;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobTotals;
import io.rangeview.cluster.role.Role;
import io.rangeview.cluster.role.RoleHistory;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The state while one entry is applied. The list fields hold immutable lists that transitions replace, so successive
 * versions share the lists that did not change. A transition refuses before it assigns any field.
 */
final class MetadataDraft {
    final int formatVersion;
    final long timeMillis;
    final Map<Long, Session> sessions;
    List<Member> members;
    List<RangePlacement> ranges;
    Schema schema;
    List<Job> jobs;
    List<Role> roles;

    /** The role version rises if {@code roles} allow less than these. */
    List<Role> baselineRoles;

    List<RemovedNode> removedNodes;
    JobTotals unreportedDrift;
    FeatureState features;
    ReplicaLayout replicaLayout;

    @Nullable
    String preferredSite;

    long nextJobId;
    int nextMemberNumber;
    long lastBackgroundRepairMillis;

    @Nullable
    StatementHistory statementHistory;

    boolean isChanged;

    private final ClusterMetadata original;
    private final @Nullable RoleHistory originalRoleHistory;
    private final long originalRoleVersion;
    private final boolean isTimeSynchronized;
    private final List<Long> unreachableNodeIds;

    MetadataDraft(MetadataState state, MetadataEntry entry) {
        original = state.metadata();
        originalRoleHistory = state.roleHistory();
        originalRoleVersion = state.roleVersion();
        formatVersion = entry.formatVersion();
        timeMillis = entry.timeMillis();
        isTimeSynchronized = entry.isTimeSynchronized();
        unreachableNodeIds = entry.unreachableNodeIds();
        sessions = new TreeMap<>(state.sessions());
        members = original.members();
        ranges = original.ranges();
        schema = original.schema();
        jobs = original.jobs();
        roles = original.roles();
        baselineRoles = roles;
        removedNodes = original.removedNodes();
        unreportedDrift = original.unreportedDrift();
        // A founder that has lost its metadata file learns the cluster's first version from the log that it replays.
        features = entry.getFeatureVersion() > original.features().activeVersion()
                ? FeatureState.createActive(entry.getFeatureVersion())
                : original.features();
        replicaLayout = original.replicaLayout();
        preferredSite = original.preferredSite();
        nextJobId = state.nextJobId();
        nextMemberNumber = state.nextMemberNumber();
        lastBackgroundRepairMillis = state.lastBackgroundRepairMillis();
        statementHistory = state.statementHistory();
    }

    static <T> List<T> append(List<T> elements, T element) {
        List<T> copy = new ArrayList<>(elements);
        copy.add(element);
        return List.copyOf(copy);
    }

    static <T> List<T> replace(List<T> elements, int index, T element) {
        List<T> copy = new ArrayList<>(elements);
        copy.set(index, element);
        return List.copyOf(copy);
    }

    static <T> List<T> remove(List<T> elements, T element) {
        List<T> copy = new ArrayList<>(elements);
        copy.remove(element);
        return List.copyOf(copy);
    }

    /** Returns whether the leader could reach the node when it proposed the entry. */
    boolean isReachable(long nodeId) {
        return !unreachableNodeIds.contains(nodeId);
    }

    /** Returns the current fields as the next version. */
    ClusterMetadata getMetadata() {
        return new ClusterMetadata(
                original.version() + 1,
                original.identity(),
                members,
                ranges,
                schema,
                jobs,
                roles,
                removedNodes,
                unreportedDrift,
                features,
                replicaLayout,
                preferredSite);
    }

    MetadataState toState() {
        ClusterMetadata metadata = isChanged ? getMetadata() : original;
        return new MetadataState(
                metadata,
                sessions,
                nextJobId,
                nextMemberNumber,
                lastBackgroundRepairMillis,
                statementHistory,
                isChanged ? computeRoleHistory(metadata) : originalRoleHistory,
                originalRoleVersion + (isRoleChangeCounted(metadata) ? 1 : 0));
    }

    private boolean isRoleChangeCounted(ClusterMetadata metadata) {
        return original.features().activeVersion() >= FeatureVersions.CORRECTED_APPLY
                && !metadata.roles().equals(baselineRoles)
                && baselineRoles.stream().anyMatch(role -> !keepsAccess(role, metadata.findRole(role.name())));
    }

    /** Returns whether {@code newRole} differs from {@code oldRole} only by further grants. */
    private static boolean keepsAccess(Role oldRole, @Nullable Role newRole) {
        return newRole != null
                && (newRole.equals(oldRole)
                        || (newRole.withGrants(oldRole.grants()).equals(oldRole)
                                && Set.copyOf(newRole.grants()).containsAll(oldRole.grants())));
    }

    private @Nullable RoleHistory computeRoleHistory(ClusterMetadata metadata) {
        Job archive = metadata.findArchiveJob();
        if (archive == null) {
            return null;
        }
        long entryMillis = isTimeSynchronized ? timeMillis : RoleHistory.UNKNOWN_MILLIS;
        return originalRoleHistory == null
                ? RoleHistory.createEmpty(metadata.version(), entryMillis)
                : originalRoleHistory
                        .withChanges(metadata.version(), entryMillis, original.roles(), metadata.roles())
                        .withoutChangesBefore(ArchiveProgress.fromJob(archive).trimMicros());
    }
}
