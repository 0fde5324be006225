package io.rangeview.view.source;

import static java.util.Objects.requireNonNull;

import io.rangeview.table.apply.ViewDeltas;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.agrona.collections.ArrayUtil;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The live feeds of one shard, by view range and base range. A replica serves a third of the cluster's nodes, and a delta concerns
 * about one of them, so a write must not visit every feed. A subscriber's feeds nearly all have the same view ranges, which are
 * indexed once for all of them.
 */
final class FeedIndex {
    private static final Interest[] NO_INTERESTS = {};
    private static final OutgoingFeed[] NO_FEEDS = {};

    private final int rangeCount;
    private final Map<InterestKey, Interest> interests = new HashMap<>();
    private final Int2ObjectHashMap<Interest[][]> interestsByViewId = new Int2ObjectHashMap<>();

    private record InterestKey(int viewId, BitSet viewRanges) {}

    /** The feeds that have one {@link InterestKey}. */
    private static final class Interest {
        final Int2ObjectHashMap<OutgoingFeed[]> feedsByBaseRange = new Int2ObjectHashMap<>();
    }

    FeedIndex(int rangeCount) {
        this.rangeCount = rangeCount;
    }

    /** Adds {@code delta} to each live feed that lacks it, and to {@code dueFeeds} the feeds that had no unsent delta. */
    void distributeDelta(int baseRange, ViewDeltas.Cursor delta, long writeTimeMicros, List<OutgoingFeed> dueFeeds) {
        Interest[][] interestsByRange = interestsByViewId.get(delta.getViewId());
        if (interestsByRange == null) {
            return;
        }
        for (Interest interest : interestsByRange[delta.getViewRange()]) {
            for (OutgoingFeed feed : interest.feedsByBaseRange.getOrDefault(baseRange, NO_FEEDS)) {
                if (delta.getIndex() > feed.getSubscriberCursor() && feed.addDelta(delta, writeTimeMicros)) {
                    dueFeeds.add(feed);
                }
            }
        }
    }

    void addFeed(OutgoingFeed feed) {
        Interest interest = interests.computeIfAbsent(getKey(feed), this::createInterest);
        int baseRange = feed.getReplica().getRange();
        OutgoingFeed[] feeds = interest.feedsByBaseRange.getOrDefault(baseRange, NO_FEEDS);
        interest.feedsByBaseRange.put(baseRange, ArrayUtil.add(feeds, feed));
    }

    void removeFeed(OutgoingFeed feed) {
        InterestKey key = getKey(feed);
        Interest interest = requireNonNull(interests.get(key));
        int baseRange = feed.getReplica().getRange();
        OutgoingFeed[] feeds = ArrayUtil.remove(requireNonNull(interest.feedsByBaseRange.remove(baseRange)), feed);
        if (feeds.length > 0) {
            interest.feedsByBaseRange.put(baseRange, feeds);
        }
        if (interest.feedsByBaseRange.isEmpty()) {
            interests.remove(key);
            updateRanges(key, others -> ArrayUtil.remove(others, interest));
            if (interests.keySet().stream().noneMatch(other -> other.viewId() == key.viewId())) {
                interestsByViewId.remove(key.viewId());
            }
        }
    }

    private static InterestKey getKey(OutgoingFeed feed) {
        return new InterestKey(feed.getViewId(), feed.getViewRanges());
    }

    private Interest createInterest(InterestKey key) {
        Interest interest = new Interest();
        updateRanges(key, others -> ArrayUtil.add(others, interest));
        return interest;
    }

    private void updateRanges(InterestKey key, UnaryOperator<Interest[]> update) {
        Interest[][] interestsByRange = interestsByViewId.computeIfAbsent(key.viewId(), _ -> createEmptyRanges());
        key.viewRanges().stream()
                .filter(range -> range < rangeCount)
                .forEach(range -> interestsByRange[range] = update.apply(interestsByRange[range]));
    }

    private Interest[][] createEmptyRanges() {
        Interest[][] interestsByRange = new Interest[rangeCount][];
        Arrays.fill(interestsByRange, NO_INTERESTS);
        return interestsByRange;
    }
}
