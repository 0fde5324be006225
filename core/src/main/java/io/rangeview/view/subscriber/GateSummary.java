package io.rangeview.view.subscriber;

import io.rangeview.view.gate.GateState;
import io.rangeview.view.gate.GateStatus;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The statuses of one shard's groups of one view, combined as far as that is possible without the streams' stamps. It turns a
 * new proof into a gate state in one step for each stream, however many base ranges there are. It is valid until a group's
 * status changes by anything but such a stamp.
 */
final class GateSummary {
    private final BitSet heldRanges;
    private final Statuses common = new Statuses();
    /** While a replica moves, every feed has the same two groups. */
    private final Map<BitSet, Statuses> statusesByViewRanges = new LinkedHashMap<>();

    private static final class Statuses {
        final Map<StreamProof, GateStatus> coveredStatuses = new LinkedHashMap<>();
        GateStatus uncoveredStatus = GateStatus.NO_SEGMENTS;

        void addGroup(SegmentGroup group) {
            StreamProof proof = group.getSubscription().getStreamProof();
            if (proof == null) {
                uncoveredStatus = uncoveredStatus.combine(group.getGateStatus());
            } else {
                coveredStatuses.merge(proof, group.getGateStatus(), GateStatus::combine);
            }
        }

        GateStatus computeStatus() {
            GateStatus status = uncoveredStatus;
            for (Map.Entry<StreamProof, GateStatus> covered : coveredStatuses.entrySet()) {
                status = status.combine(
                        covered.getValue().withProof(covered.getKey().getStamp()));
            }
            return status;
        }
    }

    GateSummary(BitSet heldRanges, Collection<IncomingFeed> feeds) {
        this.heldRanges = heldRanges;
        for (IncomingFeed feed : feeds) {
            for (SegmentGroup group : feed.getGroups()) {
                Statuses statuses = feed.getGroups().size() == 1
                        ? common
                        : statusesByViewRanges.computeIfAbsent(group.getViewRanges(), _ -> new Statuses());
                statuses.addGroup(group);
            }
        }
    }

    GateState computeState() {
        Map<Integer, GateStatus> exceptions = new HashMap<>();
        statusesByViewRanges.forEach((ranges, statuses) -> {
            GateStatus status = statuses.computeStatus();
            ranges.stream().forEach(range -> exceptions.merge(range, status, GateStatus::combine));
        });
        return new GateState(heldRanges, common.computeStatus(), exceptions);
    }
}
