package io.rangeview.view.watch;

import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.subscription.WatchPosition;
import io.rangeview.request.subscription.WatchResult;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Table;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.read.GroupReader;
import io.rangeview.table.read.ReadThrottle;
import io.rangeview.table.read.ReferencingResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** One read of a subscription on a replica. Each of its attempts calls {@link #prepareRead}, opens a snapshot, and calls {@link #readChanges}. */
public final class WatchedRead {
    private static final int MAX_RESULT_BYTES = 1 << 20;

    /** Bounds the time for which a read holds the lock of its watch, which writes need. */
    private static final int MAX_CHANGE_COUNT = 5000;

    private static final int MAX_SEARCHED_RECORDS = 50_000;

    private final PartitionWatches watches;
    private final PartitionWatch watch;
    private final Table view;
    private final long nodeId;
    private final @Nullable WatchPosition position;
    private PartitionWatch.ReadStart start = new PartitionWatch.ReadStart(0, null);

    private WatchedRead(
            PartitionWatches watches, PartitionWatch watch, Table view, long nodeId, @Nullable WatchPosition position) {
        this.watches = watches;
        this.watch = watch;
        this.view = view;
        this.nodeId = nodeId;
        this.position = position;
    }

    /**
     * Returns null if {@code memory} has no room for a watch. Call it on the loop of {@code runtime}.
     *
     * @param prefix that of all stored row keys of the partition
     */
    public static @Nullable WatchedRead createRead(
            ShardRuntime runtime,
            PartitionWatches watches,
            MemoryAccount memory,
            Table view,
            byte[] prefix,
            @Nullable WatchPosition position) {
        PartitionWatch watch =
                watches.getOrCreateWatch(runtime, prefix, view.isAggregateView() ? Long.BYTES : 0, memory);
        return watch == null ? null : new WatchedRead(watches, watch, view, runtime.nodeId(), position);
    }

    /** See {@link PartitionWatch#prepareRead}. Returns the {@link ReadRequest#provenSeconds} of the snapshot, so that totals never return to an earlier second. */
    public long prepareRead(ReadRequest request, long closeCount, LongPredicate hasBuildStartedSince) {
        start = watch.prepareRead(
                closeCount,
                hasBuildStartedSince,
                position != null && position.watchId() == watch.getId() ? position.sequence() : Long.MAX_VALUE,
                computeLastSeconds(request),
                getMaxChangeCount(request));
        return view.isAggregateView()
                ? watch.advanceProvenSeconds(Math.min(request.provenSeconds(), request.nowSeconds()))
                : request.provenSeconds();
    }

    /** Returns a {@link WatchResult}. The changed keys come before the scan, so that a long scan keeps its position in the watch. */
    public ReadResult readChanges(
            StoreReader snapshot, ReadRequest request, ReadThrottle.Read read, List<String> warnings) {
        long readSeconds =
                view.isAggregateView() ? GroupReader.computeReadSeconds(view, request) : request.nowSeconds();
        boolean listsAllWrites = watches.listsAllWrites(watch);
        int maxChangeCount = getMaxChangeCount(request);
        PartitionWatch.ChangeList changeList = position != null
                        && position.watchId() == watch.getId()
                        && position.sequence() <= start.sequence()
                        && position.readSeconds() <= readSeconds
                ? watch.listChanges(position.sequence(), computeLastSeconds(request), maxChangeCount + 1)
                : null;
        Page page = new Page(new ExpiryCollector(snapshot, watch, view.isAggregateView(), readSeconds), request, read);
        boolean isReset = position == null || changeList == null;
        byte[] unscannedSuffix = new byte[0];
        long nextSequence = start.sequence();
        boolean hasAllChanges = true;
        if (position != null && changeList != null) {
            List<PartitionWatch.Change> changes = changeList.changes();
            unscannedSuffix = position.unscannedSuffix();
            int changeCount = 0;
            while (changeCount < Math.min(changes.size(), maxChangeCount) && !page.isFull()) {
                page.readKey(changes.get(changeCount++).key());
            }
            hasAllChanges = changeCount == changes.size();
            if (!hasAllChanges) {
                nextSequence =
                        Math.min(nextSequence, changes.get(changeCount - 1).sequence());
            }
        }
        if (unscannedSuffix != null && hasAllChanges && !page.isFull()) {
            unscannedSuffix = page.scanRows(unscannedSuffix);
        }
        boolean hasAllRows = unscannedSuffix == null && hasAllChanges;
        boolean hasAllExpiries = changeList == null || changeList.hasAllExpiries();
        if (hasAllRows && !hasAllExpiries && start.search() != null) {
            advanceSearch(start.search(), snapshot, request, read);
        }
        // Totals are refused if an expiry follows the proven second, so they are also those of that second.
        long copySeconds = view.isAggregateView() ? Math.min(readSeconds, request.provenSeconds()) : readSeconds;
        WatchResult result = new WatchResult(
                isReset,
                hasAllRows && hasAllExpiries && (isReset || listsAllWrites),
                new WatchPosition(nodeId, watch.getId(), nextSequence, copySeconds, unscannedSuffix),
                page.deletedSuffixes,
                page.rowCount,
                page.rows.finishArray(),
                page.referencingRows.finishArray());
        return read.countResult(result.toReadResult(warnings));
    }

    /** Tells the watch the expiries of the next records. It stops once it has found a result's worth of due ones. */
    private void advanceSearch(
            PartitionWatch.ExpirySearch search, StoreReader snapshot, ReadRequest request, ReadThrottle.Read read) {
        if (!watch.tryClaimSearch(search)) {
            return;
        }
        long lastSeconds = computeLastSeconds(request);
        ByteSlice key = new ByteSlice();
        byte[] nextKey = search.startKey();
        try (StoreIterator rows =
                snapshot.openIterator(Family.ROWS, nextKey, request.keys().end(), false, false)) {
            int dueCount = 0;
            for (int recordCount = 0; rows.next(); recordCount++) {
                nextKey = rows.getKey();
                if (recordCount == MAX_SEARCHED_RECORDS || dueCount == getMaxChangeCount(request)) {
                    return;
                }
                read.countRecord();
                long seconds =
                        ExpiryCollector.findNextChangeSeconds(rows, view.isAggregateView(), search.afterSeconds(), key);
                if (seconds > Math.max(search.afterSeconds(), lastSeconds)) {
                    watch.addExpiry(new PartitionWatch.Expiry(watch.toSuffix(nextKey), seconds));
                } else if (seconds > search.afterSeconds()) {
                    watch.addExpiredKey(watch.toSuffix(nextKey));
                    dueCount++;
                }
            }
            nextKey = null;
        } finally {
            watch.releaseSearch(
                    search, nextKey == null ? null : new PartitionWatch.ExpirySearch(nextKey, search.afterSeconds()));
        }
    }

    private static int getMaxChangeCount(ReadRequest request) {
        return Math.min(request.rowLimit(), MAX_CHANGE_COUNT);
    }

    /** Returns the last second whose expiries {@code request} may depend on. */
    private long computeLastSeconds(ReadRequest request) {
        return view.isAggregateView()
                ? GroupReader.computeLastSeconds(view, request)
                : request.nowSeconds() + request.uncertaintySeconds();
    }

    /** The rows and the deleted keys of one attempt. */
    private final class Page {
        private final StoreReader snapshot;
        private final ReadRequest request;
        private final ReadThrottle.Read read;
        private final ByteWriter rows = new ByteWriter();
        private final List<byte[]> deletedSuffixes = new ArrayList<>();
        private final ByteWriter referencingRows = new ByteWriter();
        private int rowCount;
        private int referencingRowCount;

        /** The size of the deleted keys, and of the referencing rows with their values. */
        private long otherBytes;

        Page(StoreReader snapshot, ReadRequest request, ReadThrottle.Read read) {
            this.snapshot = snapshot;
            this.request = request;
            this.read = read;
        }

        boolean isFull() {
            return countFreeRows() == 0 || rows.getLength() + otherBytes >= MAX_RESULT_BYTES / request.bucketCount();
        }

        /** Returns the stored keys that it has read. */
        KeyRange readKey(byte[] suffix) {
            byte[] key = toStoredKey(suffix);
            KeyRange keys = view.isAggregateView() ? KeyRange.ofPrefix(key) : KeyRange.ofKey(key);
            if (appendRows(request.withKeys(keys)).rowCount() == 0) {
                deletedSuffixes.add(suffix);
                otherBytes += watch.getPrefix().length + (long) suffix.length;
            }
            return keys;
        }

        /** Returns the suffix of the first key that remains, or null. */
        byte @Nullable [] scanRows(byte[] startSuffix) {
            KeyRange keys = request.keys().withStart(toStoredKey(startSuffix));
            KeyRange remainingKeys = appendRows(request.withKeys(keys).withRowLimit(countFreeRows()))
                    .remainingKeys();
            if (remainingKeys != null && countFreeRows() == request.rowLimit()) {
                remainingKeys = readFirstKey(remainingKeys);
            }
            return remainingKeys == null
                    ? null
                    : Arrays.copyOfRange(remainingKeys.start(), watch.getPrefix().length, remainingKeys.start().length);
        }

        /** A step that has met only hidden rows sends the next key, even as a delete, because only a row can carry its cursor. Returns the later keys. */
        private @Nullable KeyRange readFirstKey(KeyRange keys) {
            try (StoreIterator records = snapshot.openIterator(Family.ROWS, keys.start(), keys.end(), false, false)) {
                if (!records.next()) {
                    return null;
                }
                byte[] suffix = watch.toSuffix(records.getKey());
                KeyRange laterKeys = keys.withStart(readKey(suffix).end());
                return laterKeys.isEmpty() ? null : laterKeys;
            }
        }

        private ReadResult appendRows(ReadRequest part) {
            ReadResult result = read.readUncountedRows(snapshot, part);
            if (result.hasBaseReferences()) {
                referencingRows.writeRaw(result.rows());
                referencingRowCount += result.rowCount();
                otherBytes += result.rows().length + ReferencingResult.countReferencedBytes(result.rows());
            } else {
                rows.writeRaw(result.rows());
                rowCount += result.rowCount();
            }
            return result;
        }

        private int countFreeRows() {
            return request.rowLimit() - rowCount - referencingRowCount - deletedSuffixes.size();
        }

        private byte[] toStoredKey(byte[] suffix) {
            return new ByteWriter(watch.getPrefix().length + suffix.length)
                    .writeRaw(watch.getPrefix())
                    .writeRaw(suffix)
                    .finishArray();
        }
    }
}
