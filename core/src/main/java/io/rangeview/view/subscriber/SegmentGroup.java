package io.rangeview.view.subscriber;

import static java.util.Objects.requireNonNull;

import io.rangeview.table.row.RowMutation;
import io.rangeview.view.gate.GateStatus;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.FrameRows;
import io.rangeview.view.stream.PositionHolder;
import io.rangeview.view.stream.ProbeStamp;
import io.rangeview.view.stream.SegmentState;
import io.rangeview.view.stream.StreamEvent;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The segments of one {@link IncomingFeed} that share a position, and so one subscription. {@link SegmentState} lists the
 * transitions.
 */
final class SegmentGroup {
    private final IncomingFeed feed;
    private final BitSet viewRanges;
    private final Subscription subscription = new Subscription();
    private final PositionHolder position;
    private @Nullable StagingArea staging;
    private boolean isCompletionFlushed;
    private boolean isRemoved;
    private boolean hasUnreportedDrift;
    private boolean areSegmentsReported;
    private long copiedRowCount;
    private long clearingFlushNumber;
    private long deferredFrameCount;
    private long flushedFrameCount;
    private int heldCompletionCount;

    SegmentGroup(IncomingFeed feed, BitSet viewRanges, FeedPosition position) {
        this.feed = feed;
        this.viewRanges = viewRanges;
        this.position = new PositionHolder(position);
        this.isCompletionFlushed = getState() == SegmentState.COMPLETE;
    }

    IncomingFeed getFeed() {
        return feed;
    }

    /** Returns the group's own set. Whoever changes it must renew the subscription. */
    BitSet getViewRanges() {
        return viewRanges;
    }

    /** Returns the group's own view ranges and those that it stages. The caller must not change the set. */
    BitSet computeSubscribedRanges() {
        if (staging == null) {
            return viewRanges;
        }
        BitSet ranges = (BitSet) viewRanges.clone();
        ranges.or(staging.getViewRanges());
        return ranges;
    }

    /** Returns null unless this group receives the rows of its feed's awaiting segments. */
    @Nullable
    StagingArea getStaging() {
        return staging;
    }

    void setStaging(@Nullable StagingArea newStaging) {
        if (staging != null) {
            staging.setViewRanges(new BitSet());
        }
        staging = newStaging;
    }

    /** Returns those of a frame's rows that belong to the group's own segments. */
    FrameRows divertStagedRows(FrameRows rows) {
        return staging == null ? rows : FrameRows.wrapMutations(staging.divertRows(rows.toMutations()));
    }

    /**
     * Takes over the segment of {@code viewRange}, which a peer copy has left at {@code copied}, and returns the rows to write with
     * the group's position. Returns null if it cannot. A proof from before the group subscribed to the range would not hold for it.
     */
    @Nullable
    List<RowMutation> takeCopiedSegment(int viewRange, FeedPosition copied) {
        if (staging == null || subscription.getStage() != Subscription.Stage.COVERED) {
            return null;
        }
        List<RowMutation> rows = staging.takeRows(viewRange, copied, getPosition());
        viewRanges.set(viewRange, rows != null);
        return rows;
    }

    Subscription getSubscription() {
        return subscription;
    }

    FeedPosition getPosition() {
        return position.getPosition();
    }

    SegmentState getState() {
        return position.getState();
    }

    boolean isCompletionFlushed() {
        return isCompletionFlushed;
    }

    void markCompletionFlushed() {
        isCompletionFlushed = true;
    }

    /** Returns a flush that has all writes of the group's keys from before their clearing, or 0. */
    long getClearingFlushNumber() {
        return clearingFlushNumber;
    }

    void setClearingFlushNumber(long flushNumber) {
        clearingFlushNumber = flushNumber;
    }

    /** Returns whether the store may still hide some of the group's copied rows. */
    boolean hasDeferredRows() {
        return flushedFrameCount < deferredFrameCount;
    }

    void addDeferredFrame() {
        deferredFrameCount++;
    }

    /** Notes that the copy lacks only a flush, and returns the action to run after that. */
    Runnable holdCompletion() {
        heldCompletionCount++;
        long frameCount = deferredFrameCount;
        return () -> {
            heldCompletionCount--;
            flushedFrameCount = Math.max(flushedFrameCount, frameCount);
        };
    }

    /** Returns whether the group needs no further row of a copy. */
    boolean isCopied() {
        return getState() == SegmentState.COMPLETE || heldCompletionCount > 0;
    }

    boolean isRemoved() {
        return isRemoved;
    }

    void markRemoved() {
        isRemoved = true;
    }

    /** Returns whether this group replaces drifted rows that no repair job counts. */
    boolean hasUnreportedDrift() {
        return hasUnreportedDrift;
    }

    void markUnreportedDrift() {
        hasUnreportedDrift = true;
    }

    /** Marks drift that a dry run has found. That job counts the segments, but ends before their rows are copied. */
    void markUnreportedRows() {
        hasUnreportedDrift = true;
        areSegmentsReported = true;
    }

    int getUnreportedSegmentCount() {
        return areSegmentsReported ? 0 : viewRanges.cardinality();
    }

    long getCopiedRowCount() {
        return copiedRowCount;
    }

    void addCopiedRows(int rowCount) {
        copiedRowCount += rowCount;
        feed.addCopiedRows(rowCount);
    }

    void setPosition(FeedPosition newPosition) {
        if (!position.getState().canAdvanceTo(newPosition.state())) {
            throw new IllegalStateException("view " + feed.getViewId() + ", base range " + feed.getBaseRange()
                    + ": segments cannot go from " + position.getState() + " to " + newPosition.state());
        }
        position.setPosition(newPosition);
    }

    /** Takes the position up to which the source has sent its live feeds all deltas, and returns whether the cursor has moved. */
    boolean advanceCursor(FeedPosition released) {
        boolean isAdvancing = subscription.isLive() && position.getCursor() < released.cursor();
        if (isAdvancing) {
            setPosition(released);
        }
        return isAdvancing;
    }

    /** As {@link #setPosition}, for a position that the group reaches without the deltas of each index before it. */
    void skipTo(FeedPosition newPosition) {
        setPosition(newPosition);
        if (staging != null) {
            staging.restartSegments(newPosition);
        }
    }

    /** Returns whether {@code frame} may be applied: invariants I5 and I6. */
    boolean canApply(StreamEvent.Frame frame) {
        FeedPosition next = frame.position();
        if (frame.fromCursor() != position.getCursor()
                || next.highWaterMark() < position.getHighWaterMark()
                || !position.getState().canAdvanceTo(next.state())) {
            return false;
        }
        return switch (frame.kind()) {
            case LIVE -> position.isExact() && next.isExact();
            case CATCH_UP -> position.getState() == SegmentState.COMPLETE;
            case COPY -> position.getState() == SegmentState.COPYING;
        };
    }

    /** Returns whether both groups are ready and flushed at the same index, with the same chain. */
    boolean canMergeGroup(SegmentGroup other) {
        return isProvenAndFlushed()
                && other.isProvenAndFlushed()
                && position.getCursor() == other.position.getCursor()
                && Objects.equals(getPosition().chain(), other.getPosition().chain());
    }

    /** Takes over the segments of {@code other}. This group must have no source. */
    void mergeGroup(SegmentGroup other) {
        viewRanges.or(other.viewRanges);
        subscription.limitProof(requireNonNull(other.subscription.getCompleteProof()));
    }

    GateStatus getGateStatus() {
        ProbeStamp proof = subscription.getProof();
        GateStatus.Condition condition;
        if (position.getState() != SegmentState.COMPLETE) {
            condition = GateStatus.Condition.BUILDING;
        } else if (!position.isExact()) {
            condition = GateStatus.Condition.CATCHING_UP;
        } else {
            condition = proof == null ? GateStatus.Condition.UNPROVEN : GateStatus.Condition.READY;
        }
        return condition == GateStatus.Condition.READY
                ? new GateStatus(
                        condition,
                        feed.getBaseRange(),
                        proof,
                        subscription.getSerialProof(),
                        subscription.getCompleteProof())
                : new GateStatus(condition, feed.getBaseRange(), null);
    }

    private boolean isProvenAndFlushed() {
        return position.isExact() && subscription.getCompleteProof() != null && isCompletionFlushed;
    }
}
