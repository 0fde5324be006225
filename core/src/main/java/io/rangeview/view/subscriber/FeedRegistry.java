package io.rangeview.view.subscriber;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One shard's incoming feeds, by view. */
final class FeedRegistry {
    private final Map<Integer, ViewFeeds> viewsById = new TreeMap<>();

    void addStoredFeeds(List<IncomingFeed> feeds) {
        for (IncomingFeed feed : feeds) {
            getOrCreateView(feed.getViewId()).addFeed(feed);
        }
        ViewStorage.computeHeldRanges(feeds)
                .forEach((viewId, ranges) -> getOrCreateView(viewId).setHeldRanges(ranges));
    }

    @Nullable
    ViewFeeds findView(int viewId) {
        return viewsById.get(viewId);
    }

    ViewFeeds getOrCreateView(int viewId) {
        return viewsById.computeIfAbsent(viewId, ViewFeeds::new);
    }

    void removeView(int viewId) {
        viewsById.remove(viewId);
    }

    List<ViewFeeds> listViews() {
        return List.copyOf(viewsById.values());
    }

    List<IncomingFeed> listFeeds(int viewId, IntPredicate baseRanges) {
        ViewFeeds view = viewsById.get(viewId);
        if (view == null) {
            return List.of();
        }
        return view.getFeeds().stream()
                .filter(feed -> baseRanges.test(feed.getBaseRange()))
                .toList();
    }

    List<SegmentGroup> listGroups() {
        List<SegmentGroup> groups = new ArrayList<>();
        for (ViewFeeds view : viewsById.values()) {
            for (IncomingFeed feed : view.getFeeds()) {
                groups.addAll(feed.getGroups());
            }
        }
        return groups;
    }
}
