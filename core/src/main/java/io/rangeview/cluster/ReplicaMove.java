package io.rangeview.cluster;

import java.util.ArrayList;
import java.util.List;

/**
 * The addition of one replica to a range, usually in exchange for another.
 *
 * <pre>
 * COPYING   -> PROMOTING  the target reports that it is ready for promotion
 * COPYING   -> (ended)    the planner cancels; the target was never a voter
 * PROMOTING -> (ended)    the range's leader reports that the swap is committed; the target takes the slot
 * PROMOTING -> ABORTING   the planner cancels; the target may already be a voter, so it keeps its data
 * ABORTING  -> (ended)    the range's leader reports that the original voters are committed again
 * </pre>
 *
 * @param sourceId the replica that the target replaces, or {@code ShardRuntime.NO_NODE} if the range grows
 * @param slot the slot that the target takes
 */
public record ReplicaMove(long sourceId, long targetId, int slot, Step step, Reason reason) {
    public enum Step {
        COPYING,
        PROMOTING,
        ABORTING
    }

    public enum Reason {
        /** The range has fewer than three replicas. */
        GROW,
        /** The source is leaving the cluster. */
        RESTORE,
        /** The move evens out the load, or spreads the range over more racks or machines. */
        REBALANCE
    }

    /** Returns {@code replicas} with the target in its slot. */
    public List<Long> applyTo(List<Long> replicas) {
        List<Long> result = new ArrayList<>(replicas);
        if (slot == result.size()) {
            result.add(targetId);
        } else {
            result.set(slot, targetId);
        }
        return result;
    }

    public ReplicaMove withStep(Step newStep) {
        return new ReplicaMove(sourceId, targetId, slot, newStep, reason);
    }
}
