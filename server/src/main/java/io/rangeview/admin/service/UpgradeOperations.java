package io.rangeview.admin.service;

import io.rangeview.admin.AdminException;
import io.rangeview.admin.UpgradeStatus;
import io.rangeview.admin.UpgradeStatus.NodeRelease;
import io.rangeview.admin.UpgradeStatus.State;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.FeatureState;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.node.NodeStatus;
import io.rangeview.replication.DiskStallDetector;
import java.net.HttpURLConnection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Reports and finalizes an upgrade. The instance methods block. */
record UpgradeOperations(AdministeredNode node, MetadataAccess metadataAccess) {
    /** {@code statuses} holds the live nodes by id. */
    static UpgradeStatus buildStatus(ClusterMetadata metadata, Map<Long, NodeStatus> statuses) {
        FeatureState features = metadata.features();
        List<NodeRelease> nodes = metadata.members().stream()
                .map(member -> describeMember(member, statuses.get(member.getId()), features))
                .toList();
        int activeVersion = features.activeVersion();
        if (features.isFinalizing()) {
            return new UpgradeStatus(State.FINALIZING, activeVersion, features.targetVersion(), nodes);
        }
        int latestVersion =
                nodes.stream().mapToInt(NodeRelease::latestFeatureVersion).reduce(activeVersion, Math::max);
        if (latestVersion == activeVersion) {
            return new UpgradeStatus(State.FINALIZED, activeVersion, activeVersion, nodes);
        }
        boolean isReady = nodes.stream().allMatch(release -> release.latestFeatureVersion() == latestVersion);
        return new UpgradeStatus(
                isReady ? State.READY_TO_FINALIZE : State.UPGRADING, activeVersion, latestVersion, nodes);
    }

    UpgradeStatus getStatus() {
        return buildStatus(metadataAccess.readLatestOrLocal(), collectStatuses());
    }

    /** Refuses before any directory is marked unless every member is live, can write its mark and supports the new version, so that a refusal keeps the rollback. */
    UpgradeStatus startFinalization() {
        ClusterMetadata metadata = metadataAccess.readLatest();
        Map<Long, NodeStatus> statuses = collectStatuses();
        UpgradeStatus status = buildStatus(metadata, statuses);
        if (status.state() == State.UPGRADING) {
            throw new AdminException(
                    HttpURLConnection.HTTP_CONFLICT, "cannot finalize, because " + status.describeState());
        }
        if (status.state() != State.READY_TO_FINALIZE) {
            return status;
        }
        checkDisks(
                metadata,
                nodeId -> statuses.containsKey(nodeId) && statuses.get(nodeId).isDiskStalled(),
                "is stalled");
        // An idle node does not notice a hung disk.
        Set<Long> writableNodeIds = MetadataAccess.awaitResult(node.probeDisks(), "the node is stalled");
        checkDisks(
                metadata,
                nodeId -> !writableNodeIds.contains(nodeId),
                "has not completed a write within " + DiskStallDetector.STALL_SECONDS + " s");
        metadataAccess.submitCommand(new MetadataCommand.FinalizeUpgrade(status.targetFeatureVersion()));
        return getStatus();
    }

    private static void checkDisks(ClusterMetadata metadata, LongPredicate hasDiskFault, String faultDescription) {
        for (Member member : metadata.members()) {
            if (hasDiskFault.test(member.getId())) {
                throw new AdminException(
                        HttpURLConnection.HTTP_CONFLICT,
                        "cannot finalize, because the disk of node "
                                + member.info().formatName() + " " + faultDescription
                                + "; repair the disk or remove the node");
            }
        }
    }

    private Map<Long, NodeStatus> collectStatuses() {
        return MetadataAccess.awaitResult(node.collectStatuses(), "the node is stalled");
    }

    private static NodeRelease describeMember(Member member, @Nullable NodeStatus status, FeatureState features) {
        return new NodeRelease(
                member.info().formatName(),
                member.info().site(),
                member.info().rack(),
                status != null,
                status == null ? null : status.process().version(),
                status == null ? 0 : status.process().latestFeatureVersion(),
                features.awaitsMarkOf(member.getId()));
    }
}
