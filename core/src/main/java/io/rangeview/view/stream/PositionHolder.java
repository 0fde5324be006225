package io.rangeview.view.stream;

import org.jspecify.annotations.Nullable;

/**
 * A mutable {@link FeedPosition}. It keeps an exact one, which each live frame replaces, in primitive fields: storing a reference in a long-lived
 * object costs the collector's memory fence, and reading it a cache miss. Not thread-safe.
 */
public final class PositionHolder {
    /** Null while the primitive fields hold the position. */
    private @Nullable FeedPosition otherPosition;

    private long cursor;
    private long chain;

    public PositionHolder(FeedPosition position) {
        setPosition(position);
    }

    public void setPosition(FeedPosition position) {
        Long newChain = position.chain();
        cursor = position.cursor();
        if (position.isExact()
                && newChain != null
                && position.checkpointKey() == null
                && position.copiedDigest() == null) {
            chain = newChain;
            otherPosition = null;
        } else {
            otherPosition = position;
        }
    }

    public FeedPosition getPosition() {
        return otherPosition == null ? FeedPosition.createExact(cursor, chain) : otherPosition;
    }

    public long getCursor() {
        return cursor;
    }

    public long getHighWaterMark() {
        return otherPosition == null ? cursor : otherPosition.highWaterMark();
    }

    public SegmentState getState() {
        return otherPosition == null ? SegmentState.COMPLETE : otherPosition.state();
    }

    public boolean isExact() {
        return otherPosition == null || otherPosition.isExact();
    }
}
