package io.rangeview.view.gate;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * One shard's segments of one view, as readers see them. Nobody changes the collections after construction.
 *
 * @param common the status of the base ranges whose segments all agree
 * @param exceptions by view range, the status of the other segments
 */
public record GateState(BitSet heldRanges, GateStatus common, Map<Integer, GateStatus> exceptions) {
    public static final GateState EMPTY = new GateState(new BitSet(), GateStatus.NO_SEGMENTS, Map.of());

    public GateStatus getStatus(int viewRange) {
        if (!heldRanges.get(viewRange)) {
            return GateStatus.NOT_HELD;
        }
        GateStatus exception = exceptions.get(viewRange);
        return exception == null ? common : common.combine(exception);
    }

    /** Returns whether a view range is ready in {@code earlier} and not in this state. */
    public boolean closesAnyRangeOf(GateState earlier) {
        if (isFullyReady(earlier.heldRanges)) {
            return false;
        }
        return earlier.heldRanges.stream()
                .anyMatch(range ->
                        earlier.getStatus(range).isReady() && !getStatus(range).isReady());
    }

    /** Returns the view ranges whose build starts or whose replica is removed between {@code earlier} and this state. */
    IntStream findDiscardedRanges(GateState earlier) {
        return isFullyReady(earlier.heldRanges)
                ? IntStream.empty()
                : IntStream.concat(
                                earlier.heldRanges.stream(),
                                heldRanges.stream().filter(range -> !earlier.heldRanges.get(range)))
                        .filter(range -> !getStatus(range).isComplete()
                                && getStatus(range).condition()
                                        != earlier.getStatus(range).condition());
    }

    /** Returns whether a complete view range waits for a proof or a catch-up. */
    boolean hasUnprovenRange() {
        return !isFullyReady(heldRanges)
                && heldRanges.stream()
                        .mapToObj(this::getStatus)
                        .anyMatch(status -> status.isComplete() && !status.isReady());
    }

    private boolean isFullyReady(BitSet ranges) {
        return common.isReady() && exceptions.isEmpty() && heldRanges.equals(ranges);
    }

    /** Returns a state that lets a read pass only if both this one and {@code other} do. */
    public GateState intersect(GateState other) {
        BitSet ranges = (BitSet) heldRanges.clone();
        ranges.and(other.heldRanges);
        Map<Integer, GateStatus> combinedExceptions = new HashMap<>(exceptions);
        other.exceptions.forEach((range, status) -> combinedExceptions.merge(range, status, GateStatus::combine));
        return new GateState(ranges, common.combine(other.common), combinedExceptions);
    }
}
