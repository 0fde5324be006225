package io.rangeview.admin.service;

import static java.util.Objects.requireNonNullElse;

import io.rangeview.admin.BackupStatus;
import io.rangeview.admin.StandbyStatus;
import io.rangeview.admin.UpgradeStatus;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.cluster.role.Role;
import io.rangeview.cluster.role.RoleSnapshot;
import io.rangeview.node.NodeStatus;
import io.rangeview.protocol.CqlServer;
import io.rangeview.schema.EncryptionOptions;
import io.rangeview.schema.Table;
import io.rangeview.storage.RangeMigration;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds what an operator should know about a cluster even though it is healthy. Each hint is one sentence. */
public final class ClusterHints {
    /** Below this, one replica more or less changes a node's share by more than a sixth. */
    private static final int MIN_RANGES_PER_NODE = 2;

    private static final Duration CERTIFICATE_WARNING_PERIOD = Duration.ofDays(14);
    private static final double DISK_WARNING_FRACTION = 0.8;

    private static final Duration GAP_WARNING_PERIOD = Duration.ofDays(7);
    private static final long MEBIBYTE = 1 << 20;

    private ClusterHints() {}

    /** {@code statuses} holds the live nodes by id. */
    static List<String> listHints(ClusterMetadata metadata, Map<Long, NodeStatus> statuses, Instant now) {
        List<String> hints = new ArrayList<>();
        findRangeCountHint(metadata.identity().rangeCount(), metadata.countActiveMembers(), metadata.replicaLayout())
                .ifPresent(hints::add);
        if (metadata.roles().stream().anyMatch(Role::isSuspended)) {
            hints.add(RoleSnapshot.SUSPENDED_CAUSE);
        }
        for (Member member : metadata.members()) {
            NodeStatus status = statuses.get(member.getId());
            if (status != null && status.maintenance().isSlow()) {
                hints.add(
                        "node " + member.info().formatName()
                                + " is much slower than its peers, which do its work meanwhile; its log says whether the network or its CPUs and disk are the cause");
            }
        }
        findWitnessHint(metadata).ifPresent(hints::add);
        hints.addAll(SiteStatus.listHints(metadata));
        hints.addAll(listRackHints(metadata));
        for (Table view : metadata.schema().getViews()) {
            if (statuses.values().stream()
                    .flatMap(status -> Stream.ofNullable(status.findView(view.id())))
                    .anyMatch(report -> !report.omittedRows().isEmpty())) {
                hints.add(
                        "view " + view.getQualifiedName()
                                + " refuses the reads that reach a row whose view key is too long; shorten or delete the rows that status names");
            }
        }
        for (Table table : metadata.schema().listNamedTables()) {
            for (String option : EncryptionOptions.listOptionNames(table)) {
                hints.add(table.getQualifiedName() + " is not encrypted, although its option " + option
                        + " asks for that; encrypt the data volumes, and alter it to " + option + " = {}");
            }
        }
        BackupStatus backup = BackupStatus.fromMetadata(metadata, now.toEpochMilli());
        findFailedBackupHint(backup.failures()).ifPresent(hints::add);
        Optional.ofNullable(backup.archive()).ifPresent(archive -> hints.addAll(listArchiveHints(archive, now)));
        Optional.ofNullable(backup.standby())
                .filter(StandbyStatus::isBehind)
                .ifPresent(standby -> hints.add("the cluster is " + standby.describeState()));
        List<String> versions = statuses.values().stream()
                .map(status -> status.process().version())
                .distinct()
                .sorted()
                .toList();
        if (versions.size() > 1) {
            hints.add("the nodes run different versions: " + String.join(", ", versions));
        }
        UpgradeStatus upgrade = UpgradeOperations.buildStatus(metadata, statuses);
        if (upgrade.state() != UpgradeStatus.State.FINALIZED) {
            hints.add(upgrade.describeState());
        }
        findMigrationHint(statuses.values()).ifPresent(hints::add);
        statuses.values().stream()
                .flatMap(status -> status.process().clientHints().stream())
                .distinct()
                .sorted()
                .limit(CqlServer.MAX_CLIENT_HINT_COUNT)
                .forEach(hints::add);
        for (Member member : metadata.members()) {
            NodeStatus status = statuses.get(member.getId());
            if (status != null) {
                listProcessHints(status.process(), now)
                        .forEach(hint -> hints.add("on node " + member.info().formatName() + ", " + hint));
                if (status.computeDiskUsedFraction() >= DISK_WARNING_FRACTION) {
                    hints.add("on node " + member.info().formatName() + ", the disk is "
                            + (int) (100 * status.computeDiskUsedFraction()) + "% full, and has room for "
                            + Math.max(0, status.process().disk().writableBytes()) / MEBIBYTE + " MiB of writes");
                }
            }
        }
        return hints;
    }

    /** A cluster that was founded at that size without witnesses has declined them. */
    private static Optional<String> findWitnessHint(ClusterMetadata metadata) {
        int minNodeCount = ReplicaLayout.MIN_NODE_COUNT_FOR_DEFAULT_WITNESSES;
        if (!metadata.replicaLayout().equals(ReplicaLayout.THREE_REPLICAS)
                || metadata.identity().initialNodeCount() >= minNodeCount
                || metadata.countActiveMembers() < minNodeCount) {
            return Optional.empty();
        }
        return Optional.of(
                "the cluster has grown to " + metadata.countActiveMembers()
                        + " nodes, and two failures can stop all views; a new one of this size would have witnesses: run 'rangeview replication --witnesses 2'");
    }

    public static Optional<String> findRangeCountHint(int rangeCount, int nodeCount, ReplicaLayout layout) {
        if (nodeCount <= layout.getVoterCount() || rangeCount / MIN_RANGES_PER_NODE >= nodeCount) {
            return Optional.empty();
        }
        int emptyNodeCount = nodeCount - layout.getVoterCount() * rangeCount;
        String effect = emptyNodeCount > 0
                ? "at least " + emptyNodeCount + " of them can hold no data"
                : "their load is uneven";
        return Optional.of(rangeCount + " ranges are too few for " + nodeCount + " nodes, so " + effect
                + "; a cluster should have 8 to 16 for each node");
    }

    public static List<String> listProcessHints(NodeStatus.ProcessState process, Instant now) {
        List<String> hints = new ArrayList<>();
        if (process.memoryBytes() > process.memoryLimitBytes()) {
            hints.add("memory is " + process.memoryBytes() / MEBIBYTE + "m, but the container or machine has only "
                    + process.memoryLimitBytes() / MEBIBYTE + "m, so the kernel may kill the node");
        }
        if (process.disk().usedInodePercent() >= 100 * DISK_WARNING_FRACTION) {
            hints.add(process.disk().usedInodePercent()
                    + "% of the inodes of the data volume are in use; without free ones, the disk counts as full");
        }
        Instant expiry = Instant.ofEpochMilli(process.certificateExpiryMillis());
        if (process.certificateExpiryMillis() != 0 && expiry.isBefore(now.plus(CERTIFICATE_WARNING_PERIOD))) {
            hints.add("the certificate is valid only until " + expiry);
        }
        return hints;
    }

    /** With fewer than three racks, no placement can avoid such a majority. */
    private static List<String> listRackHints(ClusterMetadata metadata) {
        Map<Long, String> racksByNodeId = metadata.members().stream()
                .collect(Collectors.toMap(
                        Member::getId,
                        member -> member.info().rack() + " of site "
                                + member.info().site()));
        if (Set.copyOf(racksByNodeId.values()).size() < ReplicaLayout.VIEW_SLOT_COUNT) {
            return List.of();
        }
        Map<String, Integer> rangeCountsByRack = new TreeMap<>();
        for (RangePlacement placement : metadata.ranges()) {
            List<String> racks = placement.getVoters().stream()
                    .flatMap(nodeId -> Stream.ofNullable(racksByNodeId.get(nodeId)))
                    .toList();
            racks.stream()
                    .distinct()
                    .filter(rack -> 2 * Collections.frequency(racks, rack)
                            > placement.getVoters().size())
                    .forEach(rack -> rangeCountsByRack.merge(rack, 1, Integer::sum));
        }
        return rangeCountsByRack.entrySet().stream()
                .map(entry -> "the loss of rack " + entry.getKey()
                        + " is not tolerated, because it has the majority of " + entry.getValue()
                        + " ranges; unless replicas are still moving, add nodes to the other racks")
                .toList();
    }

    private static Optional<String> findFailedBackupHint(List<BackupStatus.Failure> failures) {
        if (failures.isEmpty()) {
            return Optional.empty();
        }
        BackupStatus.Failure latest = failures.getLast();
        return Optional.of("backup " + latest.jobId() + " to " + latest.location() + " failed"
                + (failures.size() == 1 ? "" : ", like the " + (failures.size() - 1) + " before it") + ": "
                + latest.cause());
    }

    private static Optional<String> findMigrationHint(Collection<NodeStatus> statuses) {
        List<RangeMigration> migrations = statuses.stream()
                .flatMap(status -> Stream.ofNullable(status.process().migration()))
                .toList();
        if (migrations.isEmpty()) {
            return Optional.empty();
        }
        long waitingCount =
                migrations.stream().filter(RangeMigration::isWaitingForSpace).count();
        return Optional.of("on " + migrations.size() + " of " + statuses.size()
                + " nodes, large base ranges are moving to files of their own: "
                + migrations.stream().mapToInt(RangeMigration::movedRangeCount).sum() + " done, up to "
                + migrations.stream().mapToInt(RangeMigration::sharedRangeCount).sum() + " left"
                + (waitingCount == 0 ? "" : "; on " + waitingCount + " of them, that waits for free disk space"));
    }

    private static List<String> listArchiveHints(BackupStatus.Archive archive, Instant now) {
        List<String> hints = new ArrayList<>();
        if (archive.isBehind()) {
            hints.add("the archive is " + TimeUnit.MILLISECONDS.toSeconds(archive.lagMillis()) + " s behind: "
                    + requireNonNullElse(
                            archive.problem(),
                            archive.endTimeMillis() == 0
                                    ? "it waits for its first backup"
                                    : "its location is slow, or a range has no majority"));
        }
        if (archive.gapEndTimeMillis() > now.minus(GAP_WARNING_PERIOD).toEpochMilli()) {
            hints.add("the archive has a gap, so no time from " + Instant.ofEpochMilli(archive.gapStartTimeMillis())
                    + " to " + Instant.ofEpochMilli(archive.gapEndTimeMillis()) + " can be restored");
        }
        return hints;
    }
}
