package io.rangeview.view.subscriber;

import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.RangeLayout;
import io.rangeview.storage.Store;
import io.rangeview.storage.WriteSet;
import io.rangeview.view.stream.FeedPosition;

/** Writes feed records for the tests of other packages. */
public final class StoredFeeds {
    private StoredFeeds() {}

    /** Stores a feed from {@code baseRange} whose only segment is in the view range {@code id}. */
    public static void writeFeed(
            Store store, RangeLayout layout, ViewRangeId id, int baseRange, FeedPosition position) {
        IncomingFeed feed = new IncomingFeed(id.viewId(), baseRange, layout);
        feed.getGroups().add(new SegmentGroup(feed, id.toRangeSet(), position));
        WriteSet writes = new WriteSet();
        feed.writeRecord(new RangeSetCodec(), new ByteWriter(), writes);
        store.write(writes);
    }
}
