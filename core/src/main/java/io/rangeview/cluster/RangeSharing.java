package io.rangeview.cluster;

import java.util.Collection;
import org.agrona.collections.Long2ObjectHashMap;

/** Tells whether slow or failed nodes affect the same range. In a large cluster most pairs of nodes share none. */
public final class RangeSharing {
    private RangeSharing() {}

    /** Returns whether some range has replicas on two of {@code nodeIds} that are in different racks. */
    public static boolean spansTwoRacksOfAnyRange(ClusterMetadata metadata, Collection<Long> nodeIds) {
        if (nodeIds.size() < 2) {
            return false;
        }
        Long2ObjectHashMap<String> racksByNodeId = new Long2ObjectHashMap<>();
        for (Member member : metadata.members()) {
            if (nodeIds.contains(member.getId())) {
                racksByNodeId.put(member.getId(), member.info().rack());
            }
        }
        for (RangePlacement placement : metadata.ranges()) {
            String firstRack = null;
            for (long nodeId : placement.replicas()) {
                String rack = racksByNodeId.get(nodeId);
                if (firstRack == null) {
                    firstRack = rack;
                } else if (rack != null && !rack.equals(firstRack)) {
                    return true;
                }
            }
        }
        return false;
    }
}
