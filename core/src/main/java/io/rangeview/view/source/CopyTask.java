package io.rangeview.view.source;

import io.rangeview.flow.MaintenancePriority;
import io.rangeview.schema.KeyRange;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.FrameKind;
import io.rangeview.view.stream.FrameRows;
import io.rangeview.view.stream.RejectionCause;
import io.rangeview.view.stream.SegmentState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The scan of one table in one base range, shared by all feeds that are copying from it. Each chunk starts at the lowest
 * checkpoint, so a feed that is further on joins when the scan reaches it. A slow feed is left behind and served later.
 */
final class CopyTask {
    private static final long SLOW_FEED_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final SourceEnvironment environment;
    private final FeedControl control;
    private final Runnable idleListener;
    private final BaseReplica replica;
    private final int tableId;
    private final KeyRange tableKeys;
    private final List<OutgoingFeed> feeds = new ArrayList<>();

    /** Those whose earlier rows may be from another replica. */
    private final Set<OutgoingFeed> resumedFeeds = new HashSet<>();

    private boolean isBusy;

    /** Creates a task that runs {@code idleListener} whenever it could start another chunk. */
    CopyTask(
            SourceEnvironment environment,
            FeedControl control,
            Runnable idleListener,
            BaseReplica replica,
            int tableId) {
        this.environment = environment;
        this.control = control;
        this.idleListener = idleListener;
        this.replica = replica;
        this.tableId = tableId;
        this.tableKeys = replica.getKeyspace().getRowKeys(tableId);
    }

    void addFeed(OutgoingFeed feed) {
        feeds.add(feed);
        if (feed.getPosition().checkpointKey() != null) {
            resumedFeeds.add(feed);
        }
    }

    /** Forgets the feeds that have finished or closed, and returns whether the task has ended. */
    boolean removeFinishedFeeds() {
        if (isBusy) {
            return false; // Every acknowledgement leads here, and a task has a feed for each node of a rack.
        }
        feeds.removeIf(feed -> feed.getStage() != OutgoingFeed.Stage.COPYING);
        resumedFeeds.retainAll(feeds);
        return feeds.isEmpty();
    }

    /** Removes and returns the copying feeds that {@code filter} accepts, unless a chunk is being read. */
    List<OutgoingFeed> extractFeeds(Predicate<OutgoingFeed> filter) {
        List<OutgoingFeed> extractedFeeds = isBusy
                ? List.of()
                : feeds.stream()
                        .filter(feed -> feed.getStage() == OutgoingFeed.Stage.COPYING && filter.test(feed))
                        .toList();
        feeds.removeAll(extractedFeeds);
        return extractedFeeds;
    }

    /** Returns whether the task waits for slow feeds only. */
    boolean isStalled() {
        return !isBusy && feeds.stream().allMatch(feed -> feed.hasLackedCreditFor(SLOW_FEED_NANOS));
    }

    /** Starts no chunk for {@code delayNanos}. */
    void pauseFor(long delayNanos) {
        isBusy = true;
        environment.runtime().loop().schedule(delayNanos, this::resume);
    }

    void readChunkIfReady() {
        if (isBusy || feeds.stream().anyMatch(feed -> !feed.hasCredit() && !feed.hasLackedCreditFor(SLOW_FEED_NANOS))) {
            return;
        }
        List<OutgoingFeed> activeFeeds =
                feeds.stream().filter(OutgoingFeed::hasCredit).toList();
        if (activeFeeds.isEmpty()) {
            return;
        }

        isBusy = true;
        List<CopyReader.Destination> destinations =
                activeFeeds.stream().map(this::createDestination).toList();
        int chunkBytes = environment.faults().getChunkSize(CopyReader.CHUNK_BYTES);
        CopyReader reader =
                new CopyReader(replica.getKeyspace(), tableKeys, destinations, environment.counters(), chunkBytes);
        ToLongFunction<Optional<CopyReader.ChunkEnd>> indexExtractor =
                end -> end.map(CopyReader.ChunkEnd::index).orElse(0L);
        long digestIndex = destinations.stream()
                .map(CopyReader.Destination::position)
                .filter(position -> position.copiedDigest() != null)
                .mapToLong(FeedPosition::highWaterMark)
                .reduce(replica.getCheckpointIndex(), Math::min);
        replica.readVerifiedSnapshot(
                replica.limitChangeLogReads(environment.runtime().backgroundWorkers(), digestIndex + 1),
                snapshot -> reader.readChunk(snapshot, replica.getLatestSchema()),
                indexExtractor,
                chunkEnd -> {
                    sendChunks(activeFeeds, reader, chunkEnd == null ? null : chunkEnd.orElse(null));
                });
    }

    private void sendChunks(List<OutgoingFeed> activeFeeds, CopyReader reader, CopyReader.@Nullable ChunkEnd end) {
        boolean hasDrifted = false;
        for (int index = 0; index < activeFeeds.size(); index++) {
            OutgoingFeed feed = activeFeeds.get(index);
            if (end == null || replica.isMarkedAsDrifted(tableId) || replica.isDropped(feed.getViewId())) {
                control.rejectFeed(feed, RejectionCause.UNAVAILABLE);
            } else if (feed.getStage() == OutgoingFeed.Stage.COPYING) {
                CopyReader.Result result = end.results().get(index);
                if (result.hasWrongDigest() && environment.faults().areCopiesChecked()) {
                    hasDrifted |= !resumedFeeds.contains(feed);
                    control.rejectFeed(feed, RejectionCause.CHAIN_MISMATCH);
                } else if (result.position() != null) {
                    sendChunk(feed, result.position(), result.rows());
                }
            }
        }
        if (hasDrifted) {
            replica.reportDrift("the rows of table " + tableId + " that a view has copied do not match their digest");
        }
        long injectedDelayNanos = environment.faults().getCopyChunkDelayNanos();
        if (injectedDelayNanos > 0) {
            pauseFor(injectedDelayNanos);
        } else {
            environment
                    .budget()
                    .paceRead(MaintenancePriority.REBUILD, reader.getByteCount(), reader.getRowCount(), this::resume);
        }
    }

    private void sendChunk(OutgoingFeed feed, FeedPosition position, FrameRows rows) {
        feed.sendPacedFrame(FrameKind.COPY, position, rows);
        if (position.state() == SegmentState.COMPLETE) {
            control.advanceFeed(feed);
        }
    }

    private void resume() {
        isBusy = false;
        idleListener.run();
    }

    private CopyReader.Destination createDestination(OutgoingFeed feed) {
        byte[] startKey = Objects.requireNonNullElse(feed.getPosition().checkpointKey(), tableKeys.start());
        return new CopyReader.Destination(feed.getViewId(), feed.getViewRanges(), feed.getPosition(), startKey);
    }
}
