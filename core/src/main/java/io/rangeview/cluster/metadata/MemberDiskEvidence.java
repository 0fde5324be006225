package io.rangeview.cluster.metadata;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MetadataService;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.RemovedNode;
import io.rangeview.cluster.ReplicaMove;
import io.rangeview.replication.DiskEvidence;
import io.rangeview.replication.RaftHost;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Transport;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * One shard's {@link DiskEvidence}, from the metadata, the connections and the node's configuration. Not thread-safe.
 *
 * <p>A disk is lost if the metadata says so, or if a node that is no member listens at its address. The latter needs no
 * metadata leader, whose election may itself wait for that disk.
 *
 * <p>A range gains voters only through the metadata, so its sole voter is current if a linearizable read still lists it
 * alone. The metadata group has no such authority. Its sole voter asks every node that it can know of for its record of
 * this disk, and refuses a directory that is known to be a copy.
 */
final class MemberDiskEvidence implements DiskEvidence {
    /** A running member dials each member's address once a second, so one that the disk does not list connects by then. */
    private static final long PEER_CONNECTION_NANOS = TimeUnit.MILLISECONDS.toNanos(1200);

    private final ShardRuntime runtime;
    private final Transport transport;
    private final RaftHost raftHost;
    private final MetadataService metadataService;
    private final MetadataOptions options;
    private final long startNanos;
    private final LongHashSet lostNodeIds = new LongHashSet();
    private List<Member> members = List.of();
    private Map<Long, Member> membersById = Map.of();
    private boolean isReadingMetadata;
    private boolean hasReadMetadata;

    MemberDiskEvidence(
            ShardRuntime runtime,
            Transport transport,
            RaftHost raftHost,
            MetadataService metadataService,
            MetadataOptions options) {
        this.runtime = runtime;
        this.transport = transport;
        this.raftHost = raftHost;
        this.metadataService = metadataService;
        this.options = options;
        this.startNanos = runtime.getNowNanos();
    }

    void start() {
        metadataService.addListener(runtime.loop(), this::handleMetadata);
        transport.addPeerListener((peerId, isReachable) -> {
            if (isReachable) {
                markReplacedMembers(List.of(peerId));
            }
        });
    }

    @Override
    public boolean isDiskLost(long nodeId) {
        return lostNodeIds.contains(nodeId);
    }

    @Override
    public boolean isSoleVoterCurrent(int groupId, boolean isFirstOpen) {
        if (groupId != MetadataReplica.GROUP_ID) {
            return isSoleReplica(groupId);
        }
        return !options.origin().isCopied() && (isFirstOpen || haveKnownNodesCheckedDisk());
    }

    private void handleMetadata(ClusterMetadata metadata) {
        if (!metadata.members().equals(members)) {
            members = metadata.members();
            membersById = members.stream().collect(Collectors.toMap(Member::getId, member -> member));
            lostNodeIds.clear();
            members.stream().filter(Member::isDiskLost).forEach(member -> lostNodeIds.add(member.getId()));
            markReplacedMembers(transport.getReachablePeers());
        }
    }

    private void markReplacedMembers(List<Long> peerIds) {
        Set<@Nullable InetSocketAddress> nonMemberAddresses = new HashSet<>();
        for (long peerId : peerIds) {
            Member peer = membersById.get(peerId);
            if (peer == null) {
                nonMemberAddresses.add(transport.findPeerAddress(peerId));
            } else if (!peer.isDiskLost()) {
                lostNodeIds.remove(peerId);
            }
        }
        if (!nonMemberAddresses.isEmpty()) {
            members.stream()
                    .filter(member -> nonMemberAddresses.contains(member.info().getInternodeAddress()))
                    .map(Member::getId)
                    .filter(memberId -> !peerIds.contains(memberId))
                    .forEach(lostNodeIds::add);
        }
    }

    private boolean isSoleReplica(int range) {
        if (!hasReadMetadata) {
            startMetadataRead();
            return false;
        }
        RangePlacement placement = metadataService.getMetadata().ranges().get(range);
        ReplicaMove move = placement.move();
        if (move != null && move.reason() == ReplicaMove.Reason.SHRINK && move.step() != ReplicaMove.Step.COPYING) {
            // The log drops the source first, and only a leader can report that to the metadata.
            return move.applyTo(placement.replicas()).equals(List.of(runtime.nodeId()))
                    && hasCheckedDisk(move.sourceId());
        }
        return placement.replicas().equals(List.of(runtime.nodeId()))
                && (move == null || move.step() == ReplicaMove.Step.COPYING || hasCheckedDisk(move.targetId()));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
    private void startMetadataRead() {
        if (!isReadingMetadata) {
            isReadingMetadata = true;
            metadataService
                    .readLatest()
                    .whenComplete((_, failure) -> runtime.loop().execute(() -> {
                        isReadingMetadata = false;
                        hasReadMetadata = failure == null;
                    }));
        }
    }

    private boolean haveKnownNodesCheckedDisk() {
        Set<InetSocketAddress> awaitedSeeds = new HashSet<>(options.seeds().get());
        awaitedSeeds.remove(options.self().getInternodeAddress());
        // A member is awaited by its id, and a former member not at all.
        members.forEach(member -> awaitedSeeds.remove(member.info().getInternodeAddress()));
        metadataService.getMetadata().removedNodes().stream()
                .map(RemovedNode::info)
                .filter(Objects::nonNull)
                .forEach(info -> awaitedSeeds.remove(info.getInternodeAddress()));
        transport.getReachablePeers().stream()
                .filter(raftHost::isDiskCheckedBy)
                .forEach(peerId -> awaitedSeeds.remove(transport.findPeerAddress(peerId)));
        if (members.stream()
                .map(Member::getId)
                .anyMatch(nodeId -> nodeId != runtime.nodeId() && raftHost.isDiskCheckedBy(nodeId))) {
            // A name without a DNS record may never get one. Only a node without another member's check depends on it.
            awaitedSeeds.removeIf(InetSocketAddress::isUnresolved);
        }
        return runtime.getNowNanos() - startNanos >= PEER_CONNECTION_NANOS
                && awaitedSeeds.isEmpty()
                && members.stream().map(Member::getId).allMatch(this::hasCheckedDisk);
    }

    private boolean hasCheckedDisk(long nodeId) {
        return nodeId == runtime.nodeId() || raftHost.isDiskCheckedBy(nodeId) || isDiskLost(nodeId);
    }
}
