package io.rangeview.view.subscriber;

import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.RangeLayout;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.row.RowStorage;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.SegmentState;
import java.util.BitSet;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Plans the writes that make a stopped node copy some of its view ranges from their peers, as {@link TargetSegments#awaitPeerCopy} does. */
public final class LostViewRanges {
    private final RangeLayout layout;
    private final RangeSetCodec rangeSetCodec = new RangeSetCodec();
    private final SortedSet<ViewRangeId> ids = new TreeSet<>();
    private final WriteSet writes = new WriteSet();

    public LostViewRanges(RangeLayout layout) {
        this.layout = layout;
    }

    /** Adds those ranges of the feeds in {@code store} that {@code isLost} accepts. It blocks on the disk. */
    public void addStoredRanges(StoreReader store, Predicate<ViewRangeId> isLost) {
        for (IncomingFeed feed : IncomingFeed.loadFeeds(store, layout, 1, Integer.MAX_VALUE - 1)) {
            BitSet viewRanges = new BitSet();
            feed.computeViewRanges().stream()
                    .filter(range -> isLost.test(new ViewRangeId(feed.getViewId(), range)))
                    .forEach(viewRanges::set);
            resetSegments(feed, viewRanges);
        }
    }

    /** Adds {@code viewRanges} of a view of which the store has no feed. */
    public void addView(int viewId, BitSet viewRanges) {
        for (int baseRange = 0; baseRange < layout.rangeCount(); baseRange++) {
            resetSegments(new IncomingFeed(viewId, baseRange, layout), viewRanges);
        }
    }

    public SortedSet<ViewRangeId> getIds() {
        return ids;
    }

    public WriteSet getWrites() {
        return writes;
    }

    private void resetSegments(IncomingFeed feed, BitSet viewRanges) {
        if (viewRanges.isEmpty()) {
            return;
        }
        FeedPosition position = FeedPosition.createUnbuilt(SegmentState.AWAITING_PEER, feed.computeHighWaterMark());
        feed.getGroups().forEach(group -> group.getViewRanges().andNot(viewRanges));
        feed.getGroups().removeIf(group -> group.getViewRanges().isEmpty());
        feed.getGroups().add(new SegmentGroup(feed, viewRanges, position));
        feed.writeRecord(rangeSetCodec, new ByteWriter(), writes);
        feed.getGenerations()
                .withGeneration(viewRanges, 0)
                .writeRecord(layout, feed.getViewId(), feed.getBaseRange(), writes);
        viewRanges.stream()
                .mapToObj(range -> new ViewRangeId(feed.getViewId(), range))
                .forEach(id -> {
                    if (ids.add(id)) {
                        RowStorage.deleteRows(id.getKeys(layout), writes);
                    }
                });
    }
}
