package io.rangeview.view.subscriber;

import io.rangeview.view.gate.GateState;
import io.rangeview.view.gate.GateStatus;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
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

    GateState computeGateState() {
        GateStatus common = GateStatus.NO_SEGMENTS;
        // While a replica moves, every feed has the same two groups.
        Map<BitSet, GateStatus> statusesByRanges = new LinkedHashMap<>();
        for (IncomingFeed feed : feedsByBaseRange.values()) {
            if (feed.getGroups().size() == 1) {
                common = common.combine(feed.getGroups().getFirst().getGateStatus());
            } else {
                for (SegmentGroup group : feed.getGroups()) {
                    statusesByRanges.merge(group.getViewRanges(), group.getGateStatus(), GateStatus::combine);
                }
            }
        }
        Map<Integer, GateStatus> exceptions = new HashMap<>();
        statusesByRanges.forEach((ranges, status) ->
                ranges.stream().forEach(range -> exceptions.merge(range, status, GateStatus::combine)));
        return new GateState(heldRanges, common, exceptions);
    }
}
