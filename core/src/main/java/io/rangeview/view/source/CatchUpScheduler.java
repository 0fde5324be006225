package io.rangeview.view.source;

import static java.util.Objects.requireNonNull;

import io.rangeview.flow.MaintenancePriority;
import io.rangeview.flow.ServiceLimits;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.runtime.CoalescedTask;
import io.rangeview.runtime.WorkerPool;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.ViewFunction;
import io.rangeview.view.source.OversizedChunkPermits.Permit;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.FrameKind;
import io.rangeview.view.stream.FrameRows;
import io.rangeview.view.stream.RejectionCause;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Serves the feeds of one shard that are catching up, one chunk at a time each, the least behind first. A feed costs less
 * once it is live, so they then all get there even if the shard could not keep up with all their catch-ups in turn.
 *
 * <p>A short catch-up, as after a change of source, is foreground work. A longer one runs on the maintenance budget.
 */
final class CatchUpScheduler {
    /** A chunk takes several turns of the loop, so under load fewer chunks could not keep up with the writes. */
    private static final int MAX_RUNNING_CHUNKS = 4;

    /** A smaller chunk needs too little memory to count as running while it waits for the other voters. */
    private static final long SMALL_CHUNK_BYTES = 32 << 10;

    /** A chunk keeps its permit at most this long after its read, so that a stalled subscriber or range stops no other. */
    private static final long PERMIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** About 10 s of a busy range: a feed that is further behind has stopped serving reads anyway. */
    private static final int MAX_FOREGROUND_ENTRIES = 2048;

    /** This many catch-ups of one range would together delay clients, so only those that can still serve reads are foreground work. */
    private static final int MIN_PACED_FEED_COUNT = 16;

    /** The cost of a read that only scans the change log, in the unit of the maintenance budget. */
    private static final long SCAN_COST_BYTES = 1 << 20;

    /** The readers have equal shares of the memory for pending rows. The account's guarantee covers one. */
    private static final int MAX_READERS = 8;

    private static final long STALLED_READER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final SourceEnvironment environment;
    private final FeedControl control;
    private final MemoryAccount memory;
    private final long maxReaderBytes;
    private final NavigableMap<Priority, OutgoingFeed> waitingFeeds = new TreeMap<>(
            Comparator.comparingLong(Priority::missingEntryCount).thenComparingLong(Priority::arrivalNumber));
    private final Map<OutgoingFeed, Priority> prioritiesByFeed = new HashMap<>();
    private final Map<OutgoingFeed, CatchUpReader> readersByFeed = new LinkedHashMap<>();

    /** The feeds that have met an oversized chunk, and acquire a permit before they read. An aborted read would lose their progress. */
    private final Set<OutgoingFeed> oversizedFeeds = new HashSet<>();

    private final SharedScans sharedScans = new SharedScans();
    private final CoalescedTask dispatcher;
    private int runningChunkCount;
    private long arrivalCount;
    private boolean isPermitRequested;

    private record Priority(long missingEntryCount, long arrivalNumber) {}

    /** {@code memory} limits the pending rows of all readers together, and the cached entries to half of that. */
    CatchUpScheduler(SourceEnvironment environment, FeedControl control, MemoryAccount memory) {
        this.environment = environment;
        this.control = control;
        this.memory = memory;
        this.maxReaderBytes = memory.getMaxBytes() / MAX_READERS;
        this.dispatcher = new CoalescedTask(environment.runtime().loop(), this::startReads);
    }

    void addFeed(OutgoingFeed feed) {
        dequeueFeed(feed);
        sharedScans.addFeed(feed);
        Priority priority = new Priority(countMissingEntries(feed), arrivalCount++);
        waitingFeeds.put(priority, feed);
        prioritiesByFeed.put(feed, priority);
        requestDispatch();
    }

    void removeFeed(OutgoingFeed feed) {
        dequeueFeed(feed);
        oversizedFeeds.remove(feed);
        sharedScans.removeFeed(feed);
        if (removeReader(feed)) {
            requestDispatch();
        }
    }

    void requestDispatch() {
        if (!waitingFeeds.isEmpty()) {
            dispatcher.requestRun();
        }
    }

    private boolean removeReader(OutgoingFeed feed) {
        boolean isRemoved = readersByFeed.remove(feed) != null;
        updateUsedBytes();
        return isRemoved;
    }

    private void updateUsedBytes() {
        memory.setUsedBytes(readersByFeed.size() * maxReaderBytes + sharedScans.sumCachedBytes());
    }

    private void dequeueFeed(OutgoingFeed feed) {
        Priority priority = prioritiesByFeed.remove(feed);
        if (priority != null) {
            waitingFeeds.remove(priority);
        }
    }

    private static long countMissingEntries(OutgoingFeed feed) {
        return feed.getReplica().getAppliedIndex() - feed.getPosition().cursor();
    }

    private void startReads() {
        Iterator<OutgoingFeed> feeds = waitingFeeds.values().iterator();
        while (runningChunkCount < MAX_RUNNING_CHUNKS && feeds.hasNext()) {
            OutgoingFeed feed = feeds.next();
            if (oversizedFeeds.contains(feed)) {
                if (feed.hasCredit()) {
                    requestPermit();
                }
            } else if (prepareRead(feed)) {
                feeds.remove();
                prioritiesByFeed.remove(feed);
                startRead(feed, null);
            }
        }
    }

    private void requestPermit() {
        if (!isPermitRequested) {
            isPermitRequested = true;
            environment
                    .chunkPermits()
                    .requestPermit(permit -> environment.runtime().loop().execute(() -> startOversizedRead(permit)));
        }
    }

    private void startOversizedRead(Permit permit) {
        isPermitRequested = false;
        for (OutgoingFeed feed : waitingFeeds.values()) {
            if (oversizedFeeds.contains(feed) && prepareRead(feed)) {
                dequeueFeed(feed);
                startRead(feed, permit);
                requestDispatch();
                return;
            }
        }
        permit.releasePermit();
    }

    private boolean prepareRead(OutgoingFeed feed) {
        return feed.hasCredit() && (readersByFeed.containsKey(feed) || reserveReader(feed));
    }

    /** At the limit, discards the reader of a feed that is stalled or far more behind, so that it delays no other. */
    private boolean reserveReader(OutgoingFeed feed) {
        if (readersByFeed.isEmpty() || memory.hasRoomFor(maxReaderBytes)) {
            return true;
        }
        Optional<OutgoingFeed> evictedFeed = readersByFeed.keySet().stream()
                .filter(other -> other.hasLackedCreditFor(STALLED_READER_TIMEOUT_NANOS)
                        || countMissingEntries(other) > 2 * countMissingEntries(feed))
                .max(Comparator.comparingLong(CatchUpScheduler::countMissingEntries));
        evictedFeed.ifPresent(this::removeReader);
        return evictedFeed.isPresent();
    }

    private void startRead(OutgoingFeed feed, @Nullable Permit permit) {
        BaseReplica replica = feed.getReplica();
        ChunkReservation reservation = new ChunkReservation(environment.chunkPermits(), permit);
        SharedScans.Group group = sharedScans.addFeed(feed);
        long freeCacheBytes = memory.getLimitBytes() / 2 - sharedScans.sumCachedBytes();
        group.cache().limitGrowth(group.feeds().size() > 1 ? freeCacheBytes / MAX_RUNNING_CHUNKS : 0);
        CatchUpReader reader = getOrCreateReader(feed, group.cache());
        int tableId =
                RangeSchema.getSourceTableId(requireNonNull(replica.getSchema().findView(feed.getViewId())));
        List<Integer> largeColumnIds = replica.getLargeColumnIds(tableId);
        runningChunkCount++;
        Function<StoreReader, CatchUpReader.Result> read = snapshot -> {
            ViewFunction view = replica.getLatestSchema().findView(feed.getViewId());
            if (view == null) {
                return CatchUpReader.NoChunk.VIEW_DROPPED;
            }
            try {
                CatchUpReader.Result result =
                        reader.readChunk(snapshot, view, largeColumnIds, reservation::addLoadedBytes);
                reservation.reserveBytes(countBytes(listMutations(result)));
                return result;
            } catch (ChunkReservation.NoPermitException _) {
                return CatchUpReader.NoChunk.NO_PERMIT;
            }
        };
        long cursor = feed.getPosition().cursor();
        boolean isForeground = countMissingEntries(feed) <= MAX_FOREGROUND_ENTRIES
                && (group.feeds().size() < MIN_PACED_FEED_COUNT
                        || !replica.isIndexOlderThan(cursor, ServiceLimits.MAX_VIEW_LAG_NANOS));
        WorkerPool workers = isForeground
                ? environment.runtime().foregroundWorkers()
                : environment.runtime().backgroundWorkers();
        replica.readCachingSnapshot(replica.limitChangeLogReads(workers, cursor), read, result -> {
            if (countBytes(listMutations(result)) > ChunkReservation.OVERSIZED_CHUNK_BYTES) {
                markOversized(feed);
                environment.runtime().loop().schedule(PERMIT_TIMEOUT_NANOS, reservation::releasePermit);
            } else {
                reservation.releasePermit();
                if (result instanceof CatchUpReader.Chunk chunk
                        && chunk.position().cursor() > cursor) {
                    oversizedFeeds.remove(feed);
                }
            }
            if (isForeground) {
                handleResult(feed, result, reservation);
            } else {
                paceResult(feed, result, reservation);
            }
        });
    }

    private void markOversized(OutgoingFeed feed) {
        if (feed.getStage() != OutgoingFeed.Stage.CLOSED) {
            oversizedFeeds.add(feed);
        }
    }

    private static List<RowMutation> listMutations(CatchUpReader.@Nullable Result result) {
        return result instanceof CatchUpReader.Chunk chunk ? chunk.mutations() : List.of();
    }

    private void paceResult(OutgoingFeed feed, CatchUpReader.@Nullable Result result, ChunkReservation reservation) {
        List<RowMutation> mutations = listMutations(result);
        environment
                .budget()
                .paceRead(
                        MaintenancePriority.CATCH_UP,
                        result == CatchUpReader.NoChunk.SCANNING ? SCAN_COST_BYTES : countBytes(mutations),
                        mutations.size(),
                        () -> handleResult(feed, result, reservation));
    }

    private static long countBytes(List<RowMutation> mutations) {
        return mutations.stream().mapToLong(RowMutation::getByteCount).sum();
    }

    private CatchUpReader getOrCreateReader(OutgoingFeed feed, ChangeLogCache cache) {
        CatchUpReader reader = readersByFeed.get(feed);
        if (reader == null || !reader.continuesFrom(feed.getViewRanges(), feed.getPosition())) {
            reader = new CatchUpReader(
                    feed.getReplica().getKeyspace(),
                    feed.getViewId(),
                    feed.getViewRanges(),
                    feed.getPosition(),
                    environment.faults().getChunkSize(CatchUpReader.MAX_CHUNK_ROWS),
                    maxReaderBytes,
                    cache);
            readersByFeed.put(feed, reader);
            updateUsedBytes();
        }
        return reader;
    }

    private void handleResult(OutgoingFeed feed, CatchUpReader.@Nullable Result result, ChunkReservation reservation) {
        if (result instanceof CatchUpReader.Chunk chunk) {
            if (chunk.position().isExact()) {
                sharedScans.removeFeed(feed);
                removeReader(feed);
                oversizedFeeds.remove(feed);
            }
            sendOnceVerified(feed, chunk, reservation);
        } else if (result == CatchUpReader.NoChunk.NO_PERMIT) {
            removeReader(feed);
            markOversized(feed);
            handleResult(feed, CatchUpReader.NoChunk.SCANNING, reservation);
        } else if (result == CatchUpReader.NoChunk.CHANGE_LOG_TRIMMED) {
            rejectFeed(feed, RejectionCause.CHANGE_LOG_TRIMMED);
        } else if (result != CatchUpReader.NoChunk.SCANNING || feed.getStage() == OutgoingFeed.Stage.CLOSED) {
            rejectFeed(feed, RejectionCause.UNAVAILABLE);
        } else {
            addFeed(feed);
            finishChunk();
        }
    }

    private void sendOnceVerified(OutgoingFeed feed, CatchUpReader.Chunk chunk, ChunkReservation reservation) {
        BaseReplica replica = feed.getReplica();
        boolean isSmall = countBytes(chunk.mutations()) < SMALL_CHUNK_BYTES;
        if (isSmall) {
            finishChunk();
        }
        replica.getVerifier().awaitVerified(chunk.position().highWaterMark(), isVerified -> {
            if (isVerified && !replica.isDropped(feed.getViewId())) {
                sendFrames(feed, chunk.position(), new ArrayDeque<>(chunk.mutations()));
            } else {
                control.rejectFeed(feed, RejectionCause.UNAVAILABLE);
            }
            feed.runAfterAcknowledgement(reservation::releasePermit);
            if (!isSmall) {
                finishChunk();
            }
        });
    }

    private void rejectFeed(OutgoingFeed feed, RejectionCause cause) {
        control.rejectFeed(feed, cause);
        finishChunk();
    }

    /** Sends a chunk that ends at {@code end}. Its first frame raises the high-water mark, and only its last moves the cursor. */
    private void sendFrames(OutgoingFeed feed, FeedPosition end, ArrayDeque<RowMutation> unsentMutations) {
        if (feed.getStage() == OutgoingFeed.Stage.CLOSED) {
            return;
        }
        FeedPosition partial =
                new FeedPosition(end.state(), feed.getPosition().cursor(), end.highWaterMark(), end.chain(), null);
        do {
            List<RowMutation> mutations = takeFrameMutations(unsentMutations);
            feed.sendPacedFrame(
                    FrameKind.CATCH_UP, unsentMutations.isEmpty() ? end : partial, FrameRows.wrapMutations(mutations));
        } while (!unsentMutations.isEmpty());
        control.advanceFeed(feed);
    }

    private static List<RowMutation> takeFrameMutations(ArrayDeque<RowMutation> unsentMutations) {
        List<RowMutation> mutations = new ArrayList<>();
        long byteCount = 0;
        while (byteCount < OutgoingFeed.MAX_FRAME_BYTES && !unsentMutations.isEmpty()) {
            mutations.add(unsentMutations.removeFirst());
            byteCount += mutations.getLast().getByteCount();
        }
        return mutations;
    }

    private void finishChunk() {
        runningChunkCount--;
        requestDispatch();
    }
}
