package io.rangeview.view.subscriber;

import static java.util.Objects.requireNonNull;

import io.rangeview.view.gate.GateStatus;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.ProbeStamp;
import io.rangeview.view.stream.SegmentState;
import io.rangeview.view.stream.StreamEvent;
import java.util.BitSet;
import java.util.Objects;

/**
 * The segments of one {@link IncomingFeed} that share a position, and so one subscription. {@link SegmentState} lists the
 * transitions.
 */
final class SegmentGroup {
    private final IncomingFeed feed;
    private final BitSet viewRanges;
    private final Subscription subscription = new Subscription();
    private FeedPosition position;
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

    void addCopiedRows(int rowCount) {
        copiedRowCount += rowCount;
        feed.addCopiedRows(rowCount);
    }

    void setPosition(FeedPosition newPosition) {
        if (!position.state().canAdvanceTo(newPosition.state())) {
            throw new IllegalStateException("view " + feed.getViewId() + ", base range " + feed.getBaseRange()
                    + ": segments cannot go from " + position.state() + " to " + newPosition.state());
        }
        position = newPosition;
    }

    /** Returns whether {@code frame} may be applied: invariants I5 and I6. */
    boolean canApply(StreamEvent.Frame frame) {
        FeedPosition next = frame.position();
        if (frame.fromCursor() != position.cursor()
                || next.highWaterMark() < position.highWaterMark()
                || !position.state().canAdvanceTo(next.state())) {
            return false;
        }
        return switch (frame.kind()) {
            case LIVE -> position.isExact() && next.isExact();
            case CATCH_UP -> position.state() == SegmentState.COMPLETE;
            case COPY -> position.state() == SegmentState.COPYING;
        };
    }

    /** Returns whether both groups are ready and flushed at the same index, with the same chain. */
    boolean canMergeGroup(SegmentGroup other) {
        return isProvenAndFlushed()
                && other.isProvenAndFlushed()
                && position.cursor() == other.position.cursor()
                && Objects.equals(position.chain(), other.position.chain());
    }

    /** Takes over the segments of {@code other}. This group must have no source. */
    void mergeGroup(SegmentGroup other) {
        viewRanges.or(other.viewRanges);
        subscription.limitProof(requireNonNull(other.subscription.getProof()));
    }

    GateStatus getGateStatus() {
        ProbeStamp proof = subscription.getProof();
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

    private boolean isProvenAndFlushed() {
        return position.isExact() && subscription.getProof() != null && isCompletionFlushed;
    }
}
