package io.rangeview.view.subscriber;

import io.rangeview.request.CutPosition;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Values;
import io.rangeview.storage.Family;
import io.rangeview.storage.ResidentAccess;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.row.LargeCellKeys;
import io.rangeview.table.row.RowStorage;
import io.rangeview.view.stream.FeedPosition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;

/**
 * A node's view store, and which shards have segments in each view range. All shards write to a view range, so its rows
 * are deleted only when the last of them has released it. Thread-safe.
 */
public final class ViewStorage {
    private final Store store;
    private final RangeLayout layout;
    private final int shardCount;
    private final Map<ViewRangeId, Integer> holderCounts = new HashMap<>();
    private final List<IncomingFeed> unclaimedFeeds;
    private final Set<Integer> loadedViewIds;
    private final AtomicLong hashedCellWriteCount = new AtomicLong();
    private final ReentrantReadWriteLock writerLock = new ReentrantReadWriteLock();

    /** Loads the stored feeds, and deletes rows that a crash left without any. It blocks on the disk. */
    public ViewStorage(Store store, RangeLayout layout, int shardCount) {
        this.store = store;
        this.layout = layout;
        this.shardCount = shardCount;
        this.unclaimedFeeds = IncomingFeed.loadFeeds(store, layout, 1, Integer.MAX_VALUE - 1);
        this.loadedViewIds = computeHeldRanges(unclaimedFeeds).keySet();
        for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
            computeHeldRanges(listFeeds(shardIndex)).forEach(this::acquireRanges);
        }
        deleteUnheldRows();
    }

    /** See {@link io.rangeview.view.gate.ViewReplicaControl#loadCutPosition}. */
    public CutPosition loadCutPosition(StoreReader snapshot, int viewId, int viewRange, BitSet viewRanges) {
        List<IncomingFeed> feeds = IncomingFeed.loadFeeds(snapshot, layout, viewId, viewId);
        BitSet equalRanges = feeds.size() == layout.rangeCount() ? (BitSet) viewRanges.clone() : new BitSet();
        List<Long> cursors = new ArrayList<>(Collections.nCopies(layout.rangeCount(), 0L));
        for (IncomingFeed feed : feeds) {
            FeedPosition position = feed.findPosition(viewRange);
            long cursor = position == null ? 0 : position.cursor();
            BitSet feedRanges = new BitSet();
            for (SegmentGroup group : feed.getGroups()) {
                if (group.getPosition().isExact() && group.getPosition().cursor() == cursor) {
                    feedRanges.or(group.getViewRanges());
                }
            }
            equalRanges.and(feedRanges);
            cursors.set(feed.getBaseRange(), cursor);
        }
        return new CutPosition(equalRanges, cursors);
    }

    public Store getStore() {
        return store;
    }

    public RangeLayout getLayout() {
        return layout;
    }

    /** Applies a shard's batch. Shards write concurrently. It blocks on the disk. */
    public void writeRows(WriteSet writes) {
        writeUnderLock(writerLock.readLock(), () -> writes);
    }

    /** As {@link #writeRows}, but returns false instead of waiting for a flush or for {@link #writeExclusively}. */
    boolean tryWriteRows(ResidentAccess access, WriteSet writes) {
        if (!access.hasRoomForBatch()
                || writerLock.hasQueuedThreads()
                || !writerLock.readLock().tryLock()) {
            return false;
        }
        try {
            access.write(writes);
            countHashedCells(writes);
            return true;
        } finally {
            writerLock.readLock().unlock();
        }
    }

    /** Returns a number that rises after each write of a large cell under a hashed key, before the writer lock is released. */
    public long getHashedCellWriteCount() {
        return hashedCellWriteCount.get();
    }

    /** Applies the writes that {@code planner} returns. No call of {@link #writeRows} overlaps the two steps. */
    public void writeExclusively(Supplier<WriteSet> planner) {
        writeUnderLock(writerLock.writeLock(), planner);
    }

    /** A peer copy writes to the store directly, and may have stored cells under hashed keys. Call this before its gate opens. */
    void recordPeerCopy() {
        hashedCellWriteCount.incrementAndGet();
    }

    /** Returns whether the store may hold rows of the view from before the node started. */
    boolean wasViewLoaded(int viewId) {
        return loadedViewIds.contains(viewId);
    }

    /** Hands a shard its stored feeds, whose view ranges are already acquired for it. */
    synchronized List<IncomingFeed> claimFeeds(int shardIndex) {
        List<IncomingFeed> feeds = listFeeds(shardIndex);
        unclaimedFeeds.removeIf(feed -> feed.getBaseRange() % shardCount == shardIndex);
        return feeds;
    }

    /** Returns, by view id, the view ranges in which {@code feeds} have segments. */
    static Map<Integer, BitSet> computeHeldRanges(List<IncomingFeed> feeds) {
        Map<Integer, BitSet> rangesByViewId = new TreeMap<>();
        feeds.forEach(feed -> rangesByViewId
                .computeIfAbsent(feed.getViewId(), _ -> new BitSet())
                .or(feed.computeViewRanges()));
        return rangesByViewId;
    }

    synchronized void acquireRanges(int viewId, BitSet ranges) {
        ranges.stream().forEach(range -> holderCounts.merge(new ViewRangeId(viewId, range), 1, Integer::sum));
    }

    /** Releases ranges whose segments the calling shard has removed from the store. It blocks on the disk. */
    synchronized void releaseRanges(int viewId, BitSet ranges) {
        WriteSet writes = new WriteSet();
        ranges.stream().mapToObj(range -> new ViewRangeId(viewId, range)).forEach(id -> {
            if (holderCounts.computeIfPresent(id, (_, count) -> count == 1 ? null : count - 1) == null) {
                RowStorage.deleteRows(id.getKeys(layout), writes);
            }
        });
        store.write(writes);
    }

    private void writeUnderLock(Lock lock, Supplier<WriteSet> planner) {
        lock.lock();
        try {
            WriteSet writes = planner.get();
            store.write(writes);
            countHashedCells(writes);
        } finally {
            lock.unlock();
        }
    }

    private void countHashedCells(WriteSet writes) {
        for (int index = 0; index < writes.getOperationCount(); index++) {
            if (writes.getFamily(index) == Family.LARGE_CELLS
                    && writes.getKind(index) == WriteSet.Kind.PUT
                    && LargeCellKeys.isHashedKey(writes.copyKey(index))) {
                hashedCellWriteCount.incrementAndGet();
            }
        }
    }

    private List<IncomingFeed> listFeeds(int shardIndex) {
        return unclaimedFeeds.stream()
                .filter(feed -> feed.getBaseRange() % shardCount == shardIndex)
                .toList();
    }

    private void deleteUnheldRows() {
        WriteSet writes = new WriteSet();
        byte[] key = RowStorage.findNextKey(store, Values.encodeInt(0));
        while (key != null) {
            ViewRangeId id = new ViewRangeId(RowKeys.getTableId(key), layout.getRange(RowKeys.getToken(key)));
            if (!holderCounts.containsKey(id)) {
                RowStorage.deleteRows(id.getKeys(layout), writes);
            }
            key = RowStorage.findNextKey(store, id.getKeys(layout).end());
        }
        store.write(writes);
    }
}
