package io.rangeview.view.source;

import static java.util.Objects.requireNonNull;

import io.rangeview.table.apply.ViewDelta;
import java.util.ArrayList;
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

    private final int rangeCount;
    private final Map<InterestKey, Interest> interests = new HashMap<>();
    private final Int2ObjectHashMap<Interest[][]> interestsByViewId = new Int2ObjectHashMap<>();

    private record InterestKey(int viewId, BitSet viewRanges) {}

    /** The feeds that have one {@link InterestKey}. */
    private static final class Interest {
        final Int2ObjectHashMap<List<OutgoingFeed>> feedsByBaseRange = new Int2ObjectHashMap<>();
    }

    FeedIndex(int rangeCount) {
        this.rangeCount = rangeCount;
    }

    /** Adds {@code delta} to each live feed that lacks it, and to {@code dueFeeds} the feeds that had no unsent delta. */
    void distributeDelta(int baseRange, ViewDelta delta, List<OutgoingFeed> dueFeeds) {
        Interest[][] interestsByRange = interestsByViewId.get(delta.viewId());
        if (interestsByRange == null) {
            return;
        }
        for (Interest interest : interestsByRange[delta.viewRange()]) {
            for (OutgoingFeed feed : interest.feedsByBaseRange.getOrDefault(baseRange, List.of())) {
                if (delta.index() > feed.getPosition().cursor() && feed.addDelta(delta.mutation())) {
                    dueFeeds.add(feed);
                }
            }
        }
    }

    void addFeed(OutgoingFeed feed) {
        interests
                .computeIfAbsent(getKey(feed), this::createInterest)
                .feedsByBaseRange
                .computeIfAbsent(feed.getReplica().getRange(), _ -> new ArrayList<>(1))
                .add(feed);
    }

    void removeFeed(OutgoingFeed feed) {
        InterestKey key = getKey(feed);
        Interest interest = requireNonNull(interests.get(key));
        List<OutgoingFeed> feeds =
                requireNonNull(interest.feedsByBaseRange.get(feed.getReplica().getRange()));
        feeds.remove(feed);
        if (feeds.isEmpty()) {
            interest.feedsByBaseRange.remove(feed.getReplica().getRange());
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
