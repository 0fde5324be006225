package io.rangeview.view.subscriber;

import static java.util.Objects.requireNonNull;

import io.rangeview.view.gate.GateStatus;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.ProbeStamp;
import io.rangeview.view.stream.SegmentState;
import io.rangeview.view.stream.SubscriberMessage;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The segments of one {@link IncomingFeed} that share a position, and so one subscription. A rebuild always starts a new
 * group, so a group's state only advances.
 */
final class SegmentGroup {
    private final IncomingFeed feed;
    private final BitSet viewRanges;
    private final Subscription subscription = new Subscription();
    private FeedPosition position;
    private @Nullable ProbeStamp proof;
    private boolean isCompletionFlushed;
    private boolean isRemoved;
    private boolean hasUnreportedDrift;
    private long copiedRowCount;

    SegmentGroup(IncomingFeed feed, BitSet viewRanges, FeedPosition position) {
        this.feed = feed;
        this.viewRanges = viewRanges;
        this.position = position;
        this.isCompletionFlushed = position.state() == SegmentState.COMPLETE;
    }

    IncomingFeed getFeed() {
        return feed;
    }

    /** Returns the group's own set. Whoever changes it must renew the subscription. */
    BitSet getViewRanges() {
        return viewRanges;
    }

    Subscription getSubscription() {
        return subscription;
    }

    FeedPosition getPosition() {
        return position;
    }

    SegmentState getState() {
        return position.state();
    }

    /** Returns the latest proof since the node started, or null. */
    @Nullable
    ProbeStamp getProof() {
        return proof;
    }

    boolean isCompletionFlushed() {
        return isCompletionFlushed;
    }

    void markCompletionFlushed() {
        isCompletionFlushed = true;
    }

    boolean isRemoved() {
        return isRemoved;
    }

    void markRemoved() {
        isRemoved = true;
    }

    /** Returns whether this group replaces drifted rows that no repair job knows of. */
    boolean hasUnreportedDrift() {
        return hasUnreportedDrift;
    }

    void markUnreportedDrift() {
        hasUnreportedDrift = true;
    }

    long getCopiedRowCount() {
        return copiedRowCount;
    }

    /** Takes over the rows of a peer copy, which are not flushed yet. */
    void adoptPosition(FeedPosition copiedPosition) {
        position = copiedPosition;
    }

    void finishClearing() {
        position = FeedPosition.createUnbuilt(SegmentState.COPYING, position.highWaterMark());
    }

    /** Returns whether {@code frame} may be applied: invariants I5 and I6. */
    boolean canApply(SubscriberMessage.Frame frame) {
        if (frame.fromCursor() != position.cursor() || frame.position().highWaterMark() < position.highWaterMark()) {
            return false;
        }
        return switch (frame.kind()) {
            case LIVE -> position.isExact();
            case CATCH_UP -> position.state() == SegmentState.COMPLETE;
            case COPY -> position.state() == SegmentState.COPYING;
            case KEEP_ALIVE -> true;
        };
    }

    void applyFrame(SubscriberMessage.Frame frame) {
        position = frame.position();
        if (frame.proof() != null && (proof == null || frame.proof().isAfter(proof))) {
            proof = frame.proof();
        }
        if (frame.kind() == SubscriberMessage.FrameKind.COPY) {
            copiedRowCount += frame.mutations().size();
            feed.addCopiedRows(frame.mutations().size());
        }
    }

    /** Returns whether both groups are ready and flushed at the same index, with the same chain. */
    boolean canAbsorb(SegmentGroup other) {
        return isSettled()
                && other.isSettled()
                && position.cursor() == other.position.cursor()
                && Objects.equals(position.chain(), other.position.chain());
    }

    void absorb(SegmentGroup other) {
        viewRanges.or(other.viewRanges);
        proof = requireNonNull(proof).combineOldest(requireNonNull(other.proof));
    }

    GateStatus getGateStatus() {
        GateStatus.Condition condition;
        if (position.state() != SegmentState.COMPLETE) {
            condition = GateStatus.Condition.BUILDING;
        } else if (!position.isExact()) {
            condition = GateStatus.Condition.CATCHING_UP;
        } else {
            condition = proof == null ? GateStatus.Condition.UNPROVEN : GateStatus.Condition.READY;
        }
        return new GateStatus(
                condition,
                feed.getBaseRange(),
                condition == GateStatus.Condition.READY ? proof : null,
                isCompletionFlushed);
    }

    private boolean isSettled() {
        return position.isExact() && proof != null && isCompletionFlushed;
    }
}
