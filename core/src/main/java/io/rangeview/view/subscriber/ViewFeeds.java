package io.rangeview.view.subscriber;

import java.util.BitSet;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One shard's feeds of one view: one for each base range that the shard owns. */
final class ViewFeeds {
    private final int viewId;
    private final NavigableMap<Integer, IncomingFeed> feedsByBaseRange = new TreeMap<>();
    private BitSet heldRanges = new BitSet();
    private BitSet pausedRanges = new BitSet();

    ViewFeeds(int viewId) {
        this.viewId = viewId;
    }

    int getViewId() {
        return viewId;
    }

    Collection<IncomingFeed> getFeeds() {
        return feedsByBaseRange.values();
    }

    @Nullable
    IncomingFeed findFeed(int baseRange) {
        return feedsByBaseRange.get(baseRange);
    }

    void addFeed(IncomingFeed feed) {
        feedsByBaseRange.put(feed.getBaseRange(), feed);
    }

    /** Returns the view ranges that this node holds. The set is replaced, never changed. */
    BitSet getHeldRanges() {
        return heldRanges;
    }

    void setHeldRanges(BitSet ranges) {
        heldRanges = ranges;
    }

    /** Returns whether an operator has paused the copying of all of {@code viewRanges}. */
    boolean isPaused(BitSet viewRanges) {
        return !pausedRanges.isEmpty() && viewRanges.stream().allMatch(pausedRanges::get);
    }

    void setPausedRanges(BitSet ranges) {
        pausedRanges = ranges;
    }
}
