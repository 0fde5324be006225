package io.rangeview.cluster;

import java.util.ArrayList;
import java.util.List;

/**
 * The addition of one replica or witness to a range, usually in exchange for another, or the removal of one.
 *
 * <pre>
 * COPYING       -> PROMOTING      the target reports that it is ready for promotion
 * COPYING       -> (ended)        the planner cancels; the target was never a voter
 * PROMOTING     -> (ended)        the range's leader reports that the swap is committed; the target takes the slot
 * PROMOTING     -> COPYING_VIEWS  the same, if {@link #promotesBeforeViews}
 * PROMOTING     -> ABORTING       the planner cancels; the target may already be a voter, so it keeps its data
 * ABORTING      -> (ended)        the range's leader reports that the original voters are committed again
 * COPYING_VIEWS -> (ended)        the target reports that its views are ready, or the planner finds it down or leaving, or the range with one live replica
 * </pre>
 *
 * @param sourceId the voter that the target replaces, or {@code ShardRuntime.NO_NODE} if the range grows
 * @param slot the slot that the target takes, or {@link #WITNESS_SLOT}
 */
public record ReplicaMove(long sourceId, long targetId, int slot, Step step, Reason reason) {
    /** Follows the slots of all replicas. The value is stored. */
    public static final int WITNESS_SLOT = 5;

    /** The ordinals are stored. */
    public enum Step {
        COPYING,
        PROMOTING,
        ABORTING,
        /** The target is one of the range's replicas. The move only keeps others from starting until its views are ready. */
        COPYING_VIEWS
    }

    /** The ordinals are stored. */
    public enum Reason {
        /** The range has fewer replicas than the layout. */
        GROW,
        /** The source is leaving the cluster, and serves until the move has ended. */
        RESTORE,
        /** The move evens out the load, spreads the range over more racks or machines, or exchanges a replica and a witness. */
        REBALANCE,
        /** The source is down, and is leaving or has left one live replica. Waiting for the target's views would only leave the range a voter short. */
        REPLACE,
        /** The layout has no slot for the source, or that is leaving and no other member could replace it. The target is a remaining replica. */
        SHRINK
    }

    /** Returns whether the current step ends with a report of the target, and not of the range's leader. */
    public boolean awaitsTarget() {
        return step == Step.COPYING || step == Step.COPYING_VIEWS;
    }

    /** Returns whether the target must have its views ready before it ends the current step. */
    public boolean awaitsViews() {
        return step == Step.COPYING_VIEWS || (step == Step.COPYING && hasViewSlot() && !promotesBeforeViews());
    }

    /** Returns whether the range cannot wait for the target's views: it is a voter short, or refuses writes with its one replica. */
    public boolean promotesBeforeViews() {
        return hasViewSlot() && (reason == Reason.REPLACE || addsSecondReplica());
    }

    public boolean hasViewSlot() {
        return ReplicaLayout.isViewSlot(slot);
    }

    public boolean addsWitness() {
        return slot == WITNESS_SLOT;
    }

    public boolean addsSecondReplica() {
        return reason == Reason.GROW && slot == 1;
    }

    /** Returns {@code replicas} with the target in its slot. */
    public List<Long> applyTo(List<Long> replicas) {
        if (reason == Reason.SHRINK || addsWitness()) {
            return replicas.stream().filter(nodeId -> nodeId != sourceId).toList();
        }
        List<Long> result = new ArrayList<>(replicas);
        if (slot == result.size()) {
            result.add(targetId);
        } else {
            result.set(slot, targetId);
        }
        return result;
    }

    /** Returns {@code witnesses} without the source, and with the target if that becomes one. */
    public List<Long> applyToWitnesses(List<Long> witnesses) {
        List<Long> result = new ArrayList<>(witnesses);
        result.removeIf(nodeId -> nodeId == sourceId);
        if (addsWitness()) {
            result.add(targetId);
        }
        return result;
    }

    public ReplicaMove withStep(Step newStep) {
        return new ReplicaMove(sourceId, targetId, slot, newStep, reason);
    }
}
