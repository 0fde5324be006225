package io.rangeview.view.source;

import static java.util.Objects.requireNonNull;

import io.rangeview.flow.MaintenancePriority;
import io.rangeview.runtime.CoalescedTask;
import io.rangeview.runtime.WorkerPool;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.ViewFunction;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.FrameKind;
import io.rangeview.view.stream.RejectionCause;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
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

    /** Only a row of several MiB makes a chunk this large. Each view has that row, and each stream queues all its running chunks. */
    private static final long OVERSIZED_CHUNK_BYTES = 6 << 20;

    /** For this long after an oversized chunk, only one chunk runs. */
    private static final long SERIAL_READ_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** About 10 s of a busy range: a feed that is further behind has stopped serving reads anyway. */
    private static final int MAX_FOREGROUND_ENTRIES = 2048;

    /** The readers have equal shares of the memory for pending rows. */
    private static final int MAX_READERS = 8;

    private static final long STALLED_READER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final SourceEnvironment environment;
    private final FeedControl control;
    private final long maxReaderBytes;
    private final NavigableMap<Priority, OutgoingFeed> waitingFeeds = new TreeMap<>(
            Comparator.comparingLong(Priority::missingEntryCount).thenComparingLong(Priority::arrivalNumber));
    private final Map<OutgoingFeed, Priority> prioritiesByFeed = new HashMap<>();
    private final Map<OutgoingFeed, CatchUpReader> readersByFeed = new LinkedHashMap<>();
    private final CoalescedTask dispatcher;
    private int runningChunkCount;
    private long arrivalCount;
    private long oversizedChunkCount;
    private long lastOversizedChunkNanos;

    private record Priority(long missingEntryCount, long arrivalNumber) {}

    /** {@code maxPendingBytes} limits the pending rows of all readers together. */
    CatchUpScheduler(SourceEnvironment environment, FeedControl control, long maxPendingBytes) {
        this.environment = environment;
        this.control = control;
        this.maxReaderBytes = maxPendingBytes / MAX_READERS;
        this.dispatcher = new CoalescedTask(environment.runtime().loop(), this::startReads);
    }

    void addFeed(OutgoingFeed feed) {
        dequeueFeed(feed);
        Priority priority = new Priority(countMissingEntries(feed), arrivalCount++);
        waitingFeeds.put(priority, feed);
        prioritiesByFeed.put(feed, priority);
        requestDispatch();
    }

    void removeFeed(OutgoingFeed feed) {
        dequeueFeed(feed);
        if (readersByFeed.remove(feed) != null) {
            requestDispatch();
        }
    }

    void requestDispatch() {
        if (!waitingFeeds.isEmpty()) {
            dispatcher.requestRun();
        }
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
        while (runningChunkCount < getMaxRunningChunkCount() && feeds.hasNext()) {
            OutgoingFeed feed = feeds.next();
            if (feed.hasCredit() && (readersByFeed.containsKey(feed) || reserveReader(feed))) {
                feeds.remove();
                prioritiesByFeed.remove(feed);
                startRead(feed);
            }
        }
    }

    private int getMaxRunningChunkCount() {
        return oversizedChunkCount > 0
                        && environment.runtime().getNowNanos() - lastOversizedChunkNanos < SERIAL_READ_NANOS
                ? 1
                : MAX_RUNNING_CHUNKS;
    }

    /** At the limit, discards the reader of a feed that is stalled or far more behind, so that it delays no other. */
    private boolean reserveReader(OutgoingFeed feed) {
        if (readersByFeed.size() < MAX_READERS) {
            return true;
        }
        Optional<OutgoingFeed> evictedFeed = readersByFeed.keySet().stream()
                .filter(other -> other.hasLackedCreditFor(STALLED_READER_TIMEOUT_NANOS)
                        || countMissingEntries(other) > 2 * countMissingEntries(feed))
                .max(Comparator.comparingLong(CatchUpScheduler::countMissingEntries));
        evictedFeed.ifPresent(readersByFeed::remove);
        return evictedFeed.isPresent();
    }

    private void startRead(OutgoingFeed feed) {
        BaseReplica replica = feed.getReplica();
        boolean isFirstRead = !readersByFeed.containsKey(feed);
        long initialOversizedCount = oversizedChunkCount;
        CatchUpReader reader = getOrCreateReader(feed);
        int tableId =
                requireNonNull(replica.getSchema().findView(feed.getViewId())).getBaseTableId();
        List<Integer> largeColumnIds = replica.getLargeColumnIds(tableId);
        runningChunkCount++;
        Function<StoreReader, CatchUpReader.Result> read = snapshot -> {
            ViewFunction view = replica.getLatestSchema().findView(feed.getViewId());
            return view == null ? CatchUpReader.NoChunk.VIEW_DROPPED : reader.readChunk(snapshot, view, largeColumnIds);
        };
        long cursor = feed.getPosition().cursor();
        boolean isForeground = countMissingEntries(feed) <= MAX_FOREGROUND_ENTRIES;
        WorkerPool workers = isForeground
                ? environment.runtime().foregroundWorkers()
                : environment.runtime().backgroundWorkers();
        replica.readSnapshot(replica.limitChangeLogReads(workers, cursor), read, result -> {
            if (result instanceof CatchUpReader.Chunk chunk && countBytes(chunk.mutations()) > OVERSIZED_CHUNK_BYTES) {
                // Of concurrent reads, only one keeps its chunk. A new reader loses no progress by starting again.
                if (isFirstRead && oversizedChunkCount != initialOversizedCount) {
                    readersByFeed.remove(feed);
                    handleResult(feed, CatchUpReader.NoChunk.SCANNING);
                    return;
                }
                oversizedChunkCount++;
                lastOversizedChunkNanos = environment.runtime().getNowNanos();
            }
            if (isForeground) {
                handleResult(feed, result);
            } else {
                paceResult(feed, result);
            }
        });
    }

    private void paceResult(OutgoingFeed feed, CatchUpReader.@Nullable Result result) {
        List<RowMutation> mutations = result instanceof CatchUpReader.Chunk chunk ? chunk.mutations() : List.of();
        environment
                .budget()
                .paceRead(
                        MaintenancePriority.RESTORE,
                        countBytes(mutations),
                        mutations.size(),
                        () -> handleResult(feed, result));
    }

    private static long countBytes(List<RowMutation> mutations) {
        return mutations.stream().mapToLong(RowMutation::getByteCount).sum();
    }

    private CatchUpReader getOrCreateReader(OutgoingFeed feed) {
        CatchUpReader reader = readersByFeed.get(feed);
        if (reader == null || !reader.continuesFrom(feed.getViewRanges(), feed.getPosition())) {
            reader = new CatchUpReader(
                    feed.getReplica().getKeyspace(),
                    feed.getViewId(),
                    feed.getViewRanges(),
                    feed.getPosition(),
                    environment.faults().getChunkSize(CatchUpReader.MAX_CHUNK_ROWS),
                    maxReaderBytes);
            readersByFeed.put(feed, reader);
        }
        return reader;
    }

    private void handleResult(OutgoingFeed feed, CatchUpReader.@Nullable Result result) {
        if (result instanceof CatchUpReader.Chunk chunk) {
            if (chunk.position().isExact()) {
                readersByFeed.remove(feed);
            }
            sendOnceVerified(feed, chunk);
        } else if (result == CatchUpReader.NoChunk.CHANGE_LOG_TRIMMED) {
            rejectFeed(feed, RejectionCause.CHANGE_LOG_TRIMMED);
        } else if (result != CatchUpReader.NoChunk.SCANNING || feed.getStage() == OutgoingFeed.Stage.CLOSED) {
            rejectFeed(feed, RejectionCause.UNAVAILABLE);
        } else {
            addFeed(feed);
            finishChunk();
        }
    }

    private void sendOnceVerified(OutgoingFeed feed, CatchUpReader.Chunk chunk) {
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
            feed.sendPacedFrame(FrameKind.CATCH_UP, unsentMutations.isEmpty() ? end : partial, mutations);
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
