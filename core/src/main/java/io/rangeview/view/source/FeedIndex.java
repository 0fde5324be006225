package io.rangeview.view.source;

import java.util.Arrays;
import java.util.BitSet;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The feeds of one base replica, by view and view range. A replica serves a third of the cluster's nodes, and a delta
 * concerns about one of them, so a write must not visit every feed.
 */
final class FeedIndex {
    private static final OutgoingFeed[] NO_FEEDS = {};

    private final int rangeCount;

    /** The innermost arrays are never changed, so all view ranges that only one feed has share one. */
    private final Int2ObjectHashMap<OutgoingFeed[][]> feedsByViewId = new Int2ObjectHashMap<>();

    FeedIndex(int rangeCount) {
        this.rangeCount = rangeCount;
    }

    OutgoingFeed[] findFeeds(int viewId, int viewRange) {
        OutgoingFeed[][] feedsByRange = feedsByViewId.get(viewId);
        return feedsByRange == null ? NO_FEEDS : feedsByRange[viewRange];
    }

    void addFeed(OutgoingFeed feed) {
        OutgoingFeed[][] feedsByRange = feedsByViewId.computeIfAbsent(feed.getViewId(), _ -> createEmptyRanges());
        OutgoingFeed[] onlyFeed = {feed};
        for (int range : listRanges(feed)) {
            OutgoingFeed[] others = feedsByRange[range];
            if (others.length == 0) {
                feedsByRange[range] = onlyFeed;
            } else {
                feedsByRange[range] = Arrays.copyOf(others, others.length + 1);
                feedsByRange[range][others.length] = feed;
            }
        }
    }

    void removeFeed(OutgoingFeed feed) {
        OutgoingFeed[][] feedsByRange = feedsByViewId.get(feed.getViewId());
        if (feedsByRange == null) {
            return;
        }
        for (int range : listRanges(feed)) {
            OutgoingFeed[] feeds = feedsByRange[range];
            feedsByRange[range] = feeds.length == 1
                    ? NO_FEEDS
                    : Arrays.stream(feeds).filter(other -> !other.equals(feed)).toArray(OutgoingFeed[]::new);
        }
        if (Arrays.stream(feedsByRange).allMatch(feeds -> feeds.length == 0)) {
            feedsByViewId.remove(feed.getViewId());
        }
    }

    private OutgoingFeed[][] createEmptyRanges() {
        OutgoingFeed[][] feedsByRange = new OutgoingFeed[rangeCount][];
        Arrays.fill(feedsByRange, NO_FEEDS);
        return feedsByRange;
    }

    private int[] listRanges(OutgoingFeed feed) {
        BitSet ranges = feed.getViewRanges();
        return ranges.stream().filter(range -> range < rangeCount).toArray();
    }
}
