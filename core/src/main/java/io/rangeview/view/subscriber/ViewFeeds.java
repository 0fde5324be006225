package io.rangeview.view.subscriber;

import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One shard's feeds of one view: one for each base range that the shard owns. */
final class ViewFeeds {
    private final int viewId;
    private final NavigableMap<Integer, IncomingFeed> feedsByBaseRange = new TreeMap<>();
    /** Includes every view range that has a segment in the state {@code AWAITING_PEER}. */
    private final BitSet awaitingRanges = new BitSet();

    private BitSet heldRanges = new BitSet();
    private boolean isBuildPaused;
    private Map<Long, BitSet> pausedRangesByRebuildNumber = Map.of();

    private final Map<Integer, PositionPage> pagesByFirstBaseRange = new HashMap<>();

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

    PositionPage getOrCreatePage(int baseRange, int shardCount) {
        return pagesByFirstBaseRange.computeIfAbsent(
                PositionPage.getFirstBaseRange(baseRange, shardCount),
                _ -> new PositionPage(viewId, baseRange, shardCount));
    }

    void addFeed(IncomingFeed feed) {
        feedsByBaseRange.put(feed.getBaseRange(), feed);
        addAwaitingRanges(feed.computeAwaitingRanges());
    }

    void addAwaitingRanges(BitSet viewRanges) {
        awaitingRanges.or(viewRanges);
    }

    /** Returns the view ranges of which a segment awaits a peer copy. While one does, the first feed nearly always shows it. */
    List<Integer> listAwaitingRanges() {
        for (int viewRange : awaitingRanges.stream().toArray()) {
            boolean isAwaiting = getFeeds().stream()
                    .anyMatch(feed -> feed.computeAwaitingRanges().get(viewRange));
            awaitingRanges.set(viewRange, isAwaiting);
        }
        return awaitingRanges.stream().boxed().toList();
    }

    /** Returns the view ranges that this node holds. The set is replaced, never changed. */
    BitSet getHeldRanges() {
        return heldRanges;
    }

    void setHeldRanges(BitSet ranges) {
        heldRanges = ranges;
    }

    /** Returns whether an operator has paused the job that started the copy of {@code group}, or the disk has no space for it. */
    boolean isPaused(SegmentGroup group) {
        BitSet pausedRanges = pausedRangesByRebuildNumber.get(group.getFeed().getRebuildNumber());
        return isBuildPaused
                || (pausedRanges != null && group.getViewRanges().stream().allMatch(pausedRanges::get));
    }

    void setPausedJobs(boolean hasPausedBuild, Map<Long, BitSet> rangesByRebuildNumber) {
        isBuildPaused = hasPausedBuild;
        pausedRangesByRebuildNumber = rangesByRebuildNumber;
    }
}
