package io.rangeview.repair;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.view.gate.ViewGate;
import io.rangeview.view.subscriber.IncomingFeed;
import io.rangeview.view.subscriber.ViewRangeId;
import io.rangeview.view.subscriber.ViewStorage;
import java.util.List;
import java.util.Map;

/**
 * One scan of a snapshot of a view replica. Unless it is a dry run, it deletes the hidden rows that it passes. Every
 * method may block on the disk, and one worker uses it at a time.
 */
final class ViewScrub implements AutoCloseable {
    private final ViewRangeId id;
    private final boolean isDryRun;
    private final HiddenRowCollector collector;
    private final StoreSnapshot snapshot;
    private final List<IncomingFeed> feeds;
    private final ViewRangeScan scan;

    ViewScrub(ViewStorage storage, ViewGate gate, ViewRangeId id, boolean isDryRun) {
        this.id = id;
        this.isDryRun = isDryRun;
        this.collector = new HiddenRowCollector(storage, gate);
        this.snapshot = storage.getStore().openSnapshot();
        this.feeds = IncomingFeed.loadFeeds(snapshot, storage.getLayout(), id.viewId(), id.viewId());
        this.scan = new ViewRangeScan(snapshot, storage.getLayout(), id, true);
        List<KeyRange> keys = List.of(id.getKeys(storage.getLayout()));
        snapshot.narrowTo(Map.of(Family.ROWS, keys, Family.LARGE_CELLS, keys));
    }

    /** Returns the view's feeds as they are in the snapshot. */
    List<IncomingFeed> getFeeds() {
        return feeds;
    }

    ViewRangeScan getScan() {
        return scan;
    }

    /** Hashes the next rows, and returns whether more may remain. */
    boolean scanChunk(int chunkBytes) {
        boolean hasMore = scan.scanChunk(chunkBytes);
        if (!isDryRun) {
            collector.deleteGarbage(id, scan.getGarbage());
        }
        return hasMore;
    }

    boolean matchesDigest(int baseRange, long expectedDigest) {
        return scan.getDigest(baseRange) == expectedDigest && !scan.isDamaged(baseRange);
    }

    @Override
    public void close() {
        scan.close();
        snapshot.close();
    }
}
