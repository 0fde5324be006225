package io.rangeview.cluster;

import java.util.List;
import java.util.function.Supplier;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Tells which members are in one node's site. A node that is no member counts as local. Thread-safe. */
public final class LocalSite {
    private final long localNodeId;
    private final Supplier<ClusterMetadata> metadata;
    private volatile Index index = new Index(-1, new Long2ObjectHashMap<>());

    private record Index(long metadataVersion, Long2ObjectHashMap<String> remoteSitesByNodeId) {}

    public LocalSite(long localNodeId, Supplier<ClusterMetadata> metadata) {
        this.localNodeId = localNodeId;
        this.metadata = metadata;
    }

    public boolean containsNode(long nodeId) {
        return findRemoteSite(nodeId) == null;
    }

    /** Returns whether both this node and {@code nodeId} are members. */
    public boolean isSiteKnown(long nodeId) {
        ClusterMetadata current = metadata.get();
        return current.findMember(localNodeId) != null && current.findMember(nodeId) != null;
    }

    /** Returns the site of {@code nodeId}, or null if that is this site. */
    public @Nullable String findRemoteSite(long nodeId) {
        ClusterMetadata current = metadata.get();
        if (current.version() != index.metadataVersion()) {
            indexMembers(current);
        }
        return index.remoteSitesByNodeId().get(nodeId);
    }

    /** Returns the first slot from {@code slot} on, taken modulo the replica count, whose node is in this site, or else {@code slot}. */
    public int findNearestSlot(List<Long> replicaIds, int slot) {
        return findSlot(replicaIds, slot, true);
    }

    /** As {@link #findNearestSlot}, but skips the slot of this node. */
    public int findNearestPeerSlot(List<Long> replicaIds, int slot) {
        return findSlot(replicaIds, slot, false);
    }

    private int findSlot(List<Long> replicaIds, int slot, boolean isLocalNodeEligible) {
        for (int offset = 0; offset < replicaIds.size(); offset++) {
            long nodeId = replicaIds.get(Math.floorMod(slot + offset, replicaIds.size()));
            if (containsNode(nodeId) && (isLocalNodeEligible || nodeId != localNodeId)) {
                return slot + offset;
            }
        }
        return slot;
    }

    private void indexMembers(ClusterMetadata current) {
        Long2ObjectHashMap<String> remoteSitesByNodeId = new Long2ObjectHashMap<>();
        Member localMember = current.findMember(localNodeId);
        for (Member member : current.members()) {
            if (localMember != null
                    && !member.info().site().equals(localMember.info().site())) {
                remoteSitesByNodeId.put(member.getId(), member.info().site());
            }
        }
        index = new Index(current.version(), remoteSitesByNodeId);
    }
}
