package io.rangeview.flow;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.codec.protobuf.ProtobufMessage;
import io.rangeview.raft.Membership;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.storage.space.DiskLevel;
import io.rangeview.storage.space.DiskReservations;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides from the {@link DiskLevel}s of all nodes which writes one shard proposes and stores. Only its event loop calls it. A shard
 * sends {@link DiskNotice}s only while its level is not normal. See journal/design/disk-reservations.md.
 *
 * <p>A write to any range can add view rows on any node. So a full node makes all leaders refuse the writes that add data, unless it
 * can be <em>bypassed</em>: most nodes have a normal level, and each view range keeps a replica with space. A bypassed node hands over
 * its leaderships, stops its feeds, and appends to no range that commits without it. It catches up like a node that was down.
 * That would not help among disks that are all nearly full, and a replica that is behind applies no delete.
 */
public final class DiskAdmission {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskAdmission.class);
    private static final long NOTICE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long NOTICE_LIFETIME_NANOS = 5 * NOTICE_INTERVAL_NANOS;

    /** Nodes that fill at the same time must have received each other's notices before one of them stops. */
    private static final long BYPASS_DELAY_NANOS = 2 * NOTICE_INTERVAL_NANOS;

    private final ShardRuntime runtime;
    private final Transport transport;
    private final DiskReservations disk;
    private final Supplier<ClusterMetadata> metadataSupplier;

    /** The nodes whose level is not normal, this one included. */
    private final Map<Long, ReceivedNotice> noticesByNodeId = new TreeMap<>();

    private long lastIneligibleNanos;
    private long nextNoticeNanos;
    private List<Long> blockingNodeIds = List.of();

    /** Whether any of the notices has at least {@link DiskLevel#FULL}. A disk that is only nearly full then costs no write and no tick a search. */
    private boolean hasFullDisk;

    private record ReceivedNotice(DiskNotice notice, long receivedNanos) {}

    public DiskAdmission(
            ShardRuntime runtime,
            Transport transport,
            DiskReservations disk,
            Supplier<ClusterMetadata> metadataSupplier) {
        this.runtime = runtime;
        this.transport = transport;
        this.disk = disk;
        this.metadataSupplier = metadataSupplier;
        this.lastIneligibleNanos = runtime.getNowNanos();
        this.nextNoticeNanos = runtime.getNowNanos();
        transport.setHandler(
                Channel.DISK,
                (senderId, reader) -> recordNotice(senderId, ProtobufMessage.readMessage(reader, DiskNotice.class)));
    }

    /** Publishes this node's level, and draws the conclusions from all notices. */
    public void handleTick() {
        long nowNanos = runtime.getNowNanos();
        DiskLevel level = disk.getLevel();
        DiskNotice previousNotice = getNotice(runtime.nodeId());
        if (level == DiskLevel.NORMAL && noticesByNodeId.isEmpty()) {
            lastIneligibleNanos = nowNanos;
            blockingNodeIds = List.of();
            return;
        }
        noticesByNodeId.values().removeIf(received -> nowNanos - received.receivedNanos() > NOTICE_LIFETIME_NANOS);
        recordNotice(runtime.nodeId(), new DiskNotice(level, previousNotice.isBypassed()));

        ClusterMetadata metadata = metadataSupplier.get();
        boolean haveViewsSpace = !hasFullDisk || metadata.ranges().stream().allMatch(this::hasViewReplicaWithSpace);
        boolean canBypass = haveViewsSpace && areMostNodesNormal(metadata.members());
        boolean isFull = level.isAtLeast(DiskLevel.FULL);
        lastIneligibleNanos = isFull && canBypass ? lastIneligibleNanos : nowNanos;
        boolean isBypassDue = previousNotice.isBypassed() || nowNanos - lastIneligibleNanos >= BYPASS_DELAY_NANOS;
        publishNotice(new DiskNotice(level, isFull && haveViewsSpace && isBypassDue), previousNotice);
        blockingNodeIds = canBypass
                ? List.of()
                : noticesByNodeId.keySet().stream()
                        .filter(nodeId -> hasReached(nodeId, DiskLevel.FULL) && !isBypassed(nodeId))
                        .filter(nodeId -> metadata.ranges().stream()
                                .anyMatch(range -> range.replicas().contains(nodeId)))
                        .toList();
    }

    /** Returns whether {@code nodeId} stores no more writes than it must. */
    public boolean isBypassed(long nodeId) {
        return getNotice(nodeId).isBypassed();
    }

    public boolean areAllDisksNormal() {
        return noticesByNodeId.isEmpty();
    }

    /** Returns whether only this leader's own disk refuses writes, so that the next leader will accept them. */
    public boolean isHandoverExpected(Membership membership) {
        return blockingNodeIds.isEmpty() && hasMajorityBelow(membership, DiskLevel.FULL);
    }

    /** Returns why this leader must not propose a write to a range with {@code membership}, or null. */
    public @Nullable String findRefusalCause(Membership membership, BooleanSupplier addsData) {
        if (!hasFullDisk && blockingNodeIds.isEmpty()) {
            return null;
        }

        List<Long> exhaustedIds = hasReached(runtime.nodeId(), DiskLevel.EXHAUSTED)
                ? List.of(runtime.nodeId())
                : listBlockingVoters(membership, DiskLevel.EXHAUSTED);
        if (!exhaustedIds.isEmpty()) {
            return "the disk of node " + formatName(exhaustedIds.getFirst())
                    + " is full, its reserve included. Writes and deletes resume when it has free space";
        }
        List<Long> fullIds =
                blockingNodeIds.isEmpty() ? listBlockingVoters(membership, DiskLevel.FULL) : blockingNodeIds;
        return fullIds.isEmpty() || !addsData.getAsBoolean()
                ? null
                : "the disk of node " + formatName(fullIds.getFirst())
                        + " is full. Writes that add data resume when it has free space; DELETE, TRUNCATE and DROP continue";
    }

    /** Returns whether {@code nodeId} should hand its work to other replicas. */
    public boolean shouldAvoid(long nodeId) {
        return !noticesByNodeId.isEmpty() && (isBypassed(nodeId) || hasReached(nodeId, DiskLevel.EXHAUSTED));
    }

    /** Returns whether this follower may store entries of a range with {@code membership}. */
    public boolean mayAppend(Membership membership, boolean isCatchingUp, boolean isCommitStalled) {
        DiskNotice own = getNotice(runtime.nodeId());
        if (own.level() == DiskLevel.EXHAUSTED) {
            // Reads need the entry of each election, and a DROP its schema entry.
            return !isCatchingUp && (isCommitStalled || !hasMajorityBelow(membership, DiskLevel.EXHAUSTED));
        }
        return !own.isBypassed() || isCommitStalled || !hasMajorityBelow(membership, DiskLevel.FULL);
    }

    private void publishNotice(DiskNotice notice, DiskNotice previousNotice) {
        recordNotice(runtime.nodeId(), notice);
        boolean hasChanged = !notice.equals(previousNotice);
        if (hasChanged && runtime.shardIndex() == 0) {
            LOGGER.info(
                    "The disk is {}, with {} MiB free{}",
                    notice.level(),
                    disk.getFreeBytes() >> 20,
                    notice.isBypassed() ? "; the other replicas continue without this node" : "");
        }
        if (hasChanged || (notice.level() != DiskLevel.NORMAL && runtime.getNowNanos() - nextNoticeNanos >= 0)) {
            nextNoticeNanos = runtime.getNowNanos() + NOTICE_INTERVAL_NANOS;
            transport.getReachablePeers().forEach(peerId -> transport.send(peerId, Channel.DISK, notice));
        }
    }

    private void recordNotice(long nodeId, DiskNotice notice) {
        if (notice.level() == DiskLevel.NORMAL) {
            noticesByNodeId.remove(nodeId);
        } else {
            noticesByNodeId.put(nodeId, new ReceivedNotice(notice, runtime.getNowNanos()));
        }
        hasFullDisk = noticesByNodeId.values().stream()
                .anyMatch(received -> received.notice().level().isAtLeast(DiskLevel.FULL));
    }

    private DiskNotice getNotice(long nodeId) {
        ReceivedNotice received = noticesByNodeId.isEmpty() ? null : noticesByNodeId.get(nodeId);
        return received == null ? DiskNotice.NORMAL : received.notice();
    }

    private List<Long> listBlockingVoters(Membership membership, DiskLevel level) {
        return hasMajorityBelow(membership, level)
                ? List.of()
                : membership.listMembers().stream()
                        .filter(nodeId -> membership.isVoter(nodeId) && hasReached(nodeId, level))
                        .toList();
    }

    /** With witnesses, a write also needs two full replicas. */
    private boolean hasMajorityBelow(Membership membership, DiskLevel level) {
        return membership.hasMajority(nodeId -> isBelow(nodeId, level))
                && (membership.witnesses().isEmpty()
                        || membership.listMembers().stream()
                                        .filter(nodeId -> membership.isFullVoter(nodeId) && isBelow(nodeId, level))
                                        .count()
                                >= 2);
    }

    private boolean hasViewReplicaWithSpace(RangePlacement range) {
        List<Long> nodeIds = range.getViewReplicas();
        return nodeIds.stream().noneMatch(nodeId -> hasReached(nodeId, DiskLevel.FULL))
                || nodeIds.stream().anyMatch(nodeId -> isBelow(nodeId, DiskLevel.FULL));
    }

    private boolean areMostNodesNormal(List<Member> members) {
        return RangePlacement.isMajority(
                members.stream().map(Member::getId).toList(), nodeId -> isBelow(nodeId, DiskLevel.NEARLY_FULL));
    }

    /** Like {@link #isBelow}, this is false for an unreachable node. */
    private boolean hasReached(long nodeId, DiskLevel level) {
        return getNotice(nodeId).level().isAtLeast(level) && transport.isReachable(nodeId);
    }

    private boolean isBelow(long nodeId, DiskLevel level) {
        return !getNotice(nodeId).level().isAtLeast(level) && transport.isReachable(nodeId);
    }

    private String formatName(long nodeId) {
        Member member = metadataSupplier.get().findMember(nodeId);
        return member == null ? Long.toString(nodeId) : member.info().formatName();
    }
}
