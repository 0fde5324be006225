package io.rangeview.view.gate;

import io.rangeview.runtime.Clock;
import io.rangeview.view.stream.ProbeStamp;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The worst condition among some segments of a view range.
 *
 * @param baseRange the base range of a segment with that condition, or with the oldest proof
 * @param oldestProof null if the condition is not {@code READY}, or if there are no segments
 * @param oldestSerialProof as {@code oldestProof}, but the segments also have the parts of the logged batches that were unfinished then; null if one has no such proof
 * @param oldestCompleteProof as {@code oldestSerialProof}, without the proofs of fenced survivors
 */
public record GateStatus(
        Condition condition,
        int baseRange,
        @Nullable ProbeStamp oldestProof,
        @Nullable ProbeStamp oldestSerialProof,
        @Nullable ProbeStamp oldestCompleteProof) {
    public static final GateStatus NO_SEGMENTS = new GateStatus(Condition.READY, 0, null);
    public static final GateStatus NOT_HELD = new GateStatus(Condition.NOT_HELD, 0, null);

    /** From best to worst. Only {@code READY} lets a read pass (invariant I8). */
    public enum Condition {
        READY,
        /** No source has confirmed the segment since the node started or the segment was built. */
        UNPROVEN,
        /** Its rows reflect different indexes. */
        CATCHING_UP,
        /** It is new, or was found to have drifted. */
        BUILDING,
        NOT_HELD
    }

    /** Creates a status whose proof is complete. */
    public GateStatus(Condition condition, int baseRange, @Nullable ProbeStamp oldestProof) {
        this(condition, baseRange, oldestProof, oldestProof, oldestProof);
    }

    public boolean isReady() {
        return condition == Condition.READY;
    }

    public boolean isComplete() {
        return condition.compareTo(Condition.CATCHING_UP) <= 0;
    }

    public GateStatus combine(GateStatus other) {
        if (!isReady() || !other.isReady()) {
            GateStatus worse = condition.compareTo(other.condition) >= 0 ? this : other;
            return new GateStatus(worse.condition, worse.baseRange, null);
        }
        if (oldestProof == null || other.oldestProof == null) {
            return oldestProof == null ? other : this;
        }
        int oldestRange = oldestProof.isAfter(other.oldestProof) ? other.baseRange : baseRange;
        return new GateStatus(
                condition,
                oldestRange,
                oldestProof.combineOldest(other.oldestProof),
                combineOldest(oldestSerialProof, other.oldestSerialProof),
                combineOldest(oldestCompleteProof, other.oldestCompleteProof));
    }

    private static @Nullable ProbeStamp combineOldest(@Nullable ProbeStamp first, @Nullable ProbeStamp second) {
        return first == null || second == null ? null : first.combineOldest(second);
    }

    /** Returns the status for a {@code SERIAL} read, which must not miss a part of a batch whose other parts are visible. */
    GateStatus withSerialProofs() {
        return withOldestProof(oldestSerialProof);
    }

    /** Returns the status for a read that meets an expiry, which must not miss a renewal that is prepared or uncommitted. */
    GateStatus withoutPartialProofs() {
        return withOldestProof(oldestCompleteProof);
    }

    private GateStatus withOldestProof(@Nullable ProbeStamp proof) {
        return Objects.equals(oldestProof, proof)
                ? this
                : new GateStatus(
                        proof == null ? Condition.UNPROVEN : condition, baseRange, proof, proof, oldestCompleteProof);
    }

    public long computeProofAgeNanos(Clock clock) {
        return oldestProof == null ? 0 : oldestProof.computeAgeNanos(clock);
    }

    /** Returns whether a read may pass that tolerates a lag of {@code maxAgeNanos}. */
    public boolean isFresh(Clock clock, long maxAgeNanos) {
        return isReady() && computeProofAgeNanos(clock) < maxAgeNanos;
    }

    /** Returns why a read may not pass, as the end of a sentence about the view range. */
    String describeRefusal(Clock clock) {
        return switch (condition) {
            case READY ->
                "it was last confirmed by base range " + baseRange + " "
                        + TimeUnit.NANOSECONDS.toMillis(computeProofAgeNanos(clock))
                        + " ms ago; the cluster is overloaded, or that range has lost its majority";
            case UNPROVEN -> "base range " + baseRange + " has not confirmed that it is fresh";
            case CATCHING_UP -> "it is catching up with base range " + baseRange;
            case BUILDING -> "it is being built from base range " + baseRange;
            case NOT_HELD -> "its replica is not open yet";
        };
    }
}
