package io.rangeview.view.subscriber;

import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.flow.MaintenancePriority;
import io.rangeview.metrics.Counters;
import io.rangeview.storage.Store;
import io.rangeview.table.replica.ShardContext;
import io.rangeview.table.row.RowMutation;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.SegmentState;
import io.rangeview.view.stream.SubscriberMessage;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves one shard's segment groups through their states: clear, copy, catch up, and merge with the feed's other groups.
 * A new view, an operator's rebuild and a repair all take that path. A new replica waits for a peer copy, and then
 * only catches up.
 */
final class SegmentLifecycle {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentLifecycle.class);

    private final ShardContext context;
    private final Store store;
    private final FeedRegistry registry;
    private final ViewWriter writer;
    private final BuildCheckpointer checkpointer;
    private final SubscriptionManager subscriptions;

    SegmentLifecycle(
            ShardContext context,
            Store store,
            FeedRegistry registry,
            ViewWriter writer,
            BuildCheckpointer checkpointer,
            long maxQueuedBytes) {
        this.context = context;
        this.store = store;
        this.registry = registry;
        this.writer = writer;
        this.checkpointer = checkpointer;
        this.subscriptions = new SubscriptionManager(context, registry, this, writer, maxQueuedBytes);
    }

    SubscriptionManager getSubscriptions() {
        return subscriptions;
    }

    /** Repeats the clearing that a restart interrupted. In store format 1, that state did not imply a new generation. */
    void resumeClearing() {
        for (SegmentGroup group : registry.listGroups()) {
            if (group.getState() == SegmentState.CLEARING) {
                clearGroup(group);
            }
        }
    }

    boolean needsSource(SegmentGroup group) {
        return !group.isRemoved()
                && !context.getMetadata().ranges().isEmpty()
                && switch (group.getState()) {
                    case AWAITING_PEER, CLEARING -> false;
                    case COPYING ->
                        !registry.getOrCreateView(group.getFeed().getViewId()).isPaused(group.getViewRanges());
                    case COMPLETE -> true;
                };
    }

    /** Runs {@code acknowledgement} once the frame is stored and the shard is ready for the next one. */
    void acknowledgeFrame(SubscriberMessage.Frame frame, Runnable acknowledgement) {
        if (frame.kind() == SubscriberMessage.FrameKind.COPY) {
            long byteCount = countBytes(frame);
            int rowCount = frame.mutations().size();
            writer.runAfterWrite(() -> context.getMaintenanceBudget()
                    .paceWrite(MaintenancePriority.REBUILD, store, byteCount, rowCount, acknowledgement));
        } else {
            writer.runAfterWrite(acknowledgement);
        }
    }

    void applyFrame(SegmentGroup group, SubscriberMessage.Frame frame) {
        IncomingFeed feed = group.getFeed();
        boolean isLive = frame.kind() == SubscriberMessage.FrameKind.LIVE;
        if (!isLive || !frame.mutations().isEmpty()) {
            writer.markFeedChanged(feed);
        } else if (frame.position().cursor() != frame.fromCursor()) {
            writer.markCursorAdvanced(feed);
        }
        boolean becomesInexact =
                group.getPosition().isExact() && !frame.position().isExact();
        if (becomesInexact || (frame.proof() != null && subscriptions.isReadWaitingForProofs())) {
            writer.markGateChanged(feed.getViewId());
        } else if (!isLive || frame.proof() != null) {
            markGateImproved(feed);
        }
        group.applyFrame(frame);
        writer.addMutations(feed, frame.mutations());
        if (isLive) {
            context.getStatistics().recordViewWrites(frame.mutations(), RowMutation::key);
        }
        if (frame.kind() == SubscriberMessage.FrameKind.COPY) {
            recordCopyProgress(group, frame);
        } else if (!isLive) {
            context.getCounters()
                    .add(Counters.Counter.CATCH_UP_ROWS, frame.mutations().size());
        } else if (frame.proof() != null && feed.getGroups().size() > 1) {
            mergeGroups(group);
        }
    }

    void rebuildDriftedGroup(SegmentGroup group) {
        IncomingFeed feed = group.getFeed();
        LOGGER.warn(
                "View {}: the segments from base range {} came from a drifted replica; rebuilding them",
                feed.getViewId(),
                feed.getBaseRange());
        context.getCounters()
                .add(Counters.Counter.DRIFTED_SEGMENTS, group.getViewRanges().cardinality());
        requireNonNull(startRebuild(feed, group.getViewRanges())).markUnreportedDrift();
    }

    void rebuildOutdatedGroup(SegmentGroup group) {
        IncomingFeed feed = group.getFeed();
        LOGGER.warn(
                "View {}: no change log of base range {} reaches back to index {}; rebuilding its segments",
                feed.getViewId(),
                feed.getBaseRange(),
                group.getPosition().cursor());
        startRebuild(feed, group.getViewRanges());
    }

    /** Returns the group that replaces the feed's segments in {@code viewRanges}, or null if it has none there. */
    @Nullable
    SegmentGroup startRebuild(IncomingFeed feed, BitSet viewRanges) {
        BitSet rebuiltRanges = feed.computeViewRanges();
        rebuiltRanges.and(viewRanges);
        rebuiltRanges.andNot(findAwaitingRanges(feed));
        removeSegments(feed, rebuiltRanges);
        return addClearingGroup(feed, rebuiltRanges);
    }

    @Nullable
    SegmentGroup addClearingGroup(IncomingFeed feed, BitSet viewRanges) {
        if (viewRanges.isEmpty()) {
            return null;
        }
        return addClearingGroup(feed, viewRanges, feed.computeHighWaterMark());
    }

    /** Adds segments of which the store has never held a row, so that they keep generation 0. */
    void addEmptyGroup(IncomingFeed feed, BitSet viewRanges) {
        if (!viewRanges.isEmpty()) {
            addGroup(feed, viewRanges, FeedPosition.createUnbuilt(SegmentState.COPYING, 0));
        }
    }

    /** Adds segments that wait for a peer copy. They have generation 0, because the copy first deletes the range's rows. */
    void addAwaitingGroup(IncomingFeed feed, BitSet viewRanges) {
        if (!viewRanges.isEmpty()) {
            writer.setGeneration(feed, viewRanges, 0);
            addGroup(
                    feed,
                    viewRanges,
                    FeedPosition.createUnbuilt(SegmentState.AWAITING_PEER, feed.computeHighWaterMark()));
        }
    }

    static BitSet findAwaitingRanges(IncomingFeed feed) {
        BitSet viewRanges = new BitSet();
        addAwaitingRanges(feed, viewRanges);
        return viewRanges;
    }

    static void addAwaitingRanges(IncomingFeed feed, BitSet viewRanges) {
        for (SegmentGroup group : feed.getGroups()) {
            if (group.getState() == SegmentState.AWAITING_PEER) {
                viewRanges.or(group.getViewRanges());
            }
        }
    }

    /** Moves an awaiting segment to {@code position}, from which it catches up or, if that is incomplete, is rebuilt. */
    void adoptSegment(IncomingFeed feed, BitSet viewRange, FeedPosition position) {
        removeSegments(feed, viewRange);
        if (position.state() == SegmentState.COMPLETE) {
            SegmentGroup group = addGroup(feed, viewRange, FeedPosition.createUnbuilt(SegmentState.AWAITING_PEER, 0));
            group.adoptPosition(position);
            subscriptions.renewSubscription(group);
            return;
        }
        // Joining the segments that were rejected just before spares the source a subscription for each view range.
        for (SegmentGroup group : List.copyOf(feed.getGroups())) {
            if (group.getState() == SegmentState.CLEARING && !group.hasUnreportedDrift()) {
                viewRange.or(group.getViewRanges());
                removeGroup(group);
            }
        }
        addClearingGroup(feed, viewRange, Math.max(position.highWaterMark(), feed.computeHighWaterMark()));
    }

    /** Removes the feed's segments in {@code viewRanges}. Whoever adds one of them again must deal with its stored rows. */
    void removeSegments(IncomingFeed feed, BitSet viewRanges) {
        if (!viewRanges.isEmpty()) {
            writer.setGeneration(feed, viewRanges, 0);
        }
        for (SegmentGroup group : List.copyOf(feed.getGroups())) {
            if (group.getViewRanges().intersects(viewRanges)) {
                group.getViewRanges().andNot(viewRanges);
                if (group.getViewRanges().isEmpty()) {
                    removeGroup(group);
                } else {
                    subscriptions.renewSubscription(group);
                }
                markChanged(feed);
            }
        }
    }

    private SegmentGroup addClearingGroup(IncomingFeed feed, BitSet viewRanges, long highWaterMark) {
        SegmentGroup group =
                addGroup(feed, viewRanges, FeedPosition.createUnbuilt(SegmentState.CLEARING, highWaterMark));
        clearGroup(group);
        return group;
    }

    /** Hides the group's stored rows, and starts its copy once the gate is closed and the store holds the generation. */
    private void clearGroup(SegmentGroup group) {
        long generation = context.getRuntime().random().nextLong() | 1;
        writer.setGeneration(group.getFeed(), group.getViewRanges(), generation);
        writer.runAfterWrite(() -> {
            if (!group.isRemoved()) {
                group.finishClearing();
                writer.markFeedChanged(group.getFeed());
                subscriptions.renewSubscription(group);
            }
        });
    }

    private SegmentGroup addGroup(IncomingFeed feed, BitSet viewRanges, FeedPosition position) {
        SegmentGroup group = new SegmentGroup(feed, viewRanges, position);
        feed.getGroups().add(group);
        markChanged(feed);
        checkpointer.recordProgress();
        return group;
    }

    private void mergeGroups(SegmentGroup provenGroup) {
        IncomingFeed feed = provenGroup.getFeed();
        List<SegmentGroup> absorbedGroups = feed.getGroups().stream()
                .filter(other -> !other.equals(provenGroup) && provenGroup.canAbsorb(other))
                .toList();
        for (SegmentGroup other : absorbedGroups) {
            provenGroup.absorb(other);
            removeGroup(other);
        }
        if (!absorbedGroups.isEmpty()) {
            writer.markFeedChanged(feed);
            markGateImproved(feed);
            subscriptions.renewSubscription(provenGroup);
        }
    }

    private void removeGroup(SegmentGroup group) {
        group.markRemoved();
        group.getFeed().removeGroup(group);
        subscriptions.endSubscription(group);
    }

    private void recordCopyProgress(SegmentGroup group, SubscriberMessage.Frame frame) {
        checkpointer.recordProgress();
        context.getCounters().increment(Counters.Counter.RECOVERY_CHUNKS);
        context.getCounters()
                .add(Counters.Counter.COPIED_VIEW_ROWS, frame.mutations().size());
        context.getCounters().add(Counters.Counter.COPIED_VIEW_BYTES, countBytes(frame));
        if (group.getState() == SegmentState.COMPLETE) {
            context.getCounters().increment(Counters.Counter.COMPLETED_TASKS);
            if (group.hasUnreportedDrift()) {
                context.getMetadataService()
                        .submit(new MetadataCommand.ReportSegmentDrift(
                                context.getNodeId(), group.getViewRanges().cardinality(), group.getCopiedRowCount()));
            }
        }
    }

    private static long countBytes(SubscriberMessage.Frame frame) {
        return frame.mutations().stream().mapToLong(RowMutation::getByteCount).sum();
    }

    private void markGateImproved(IncomingFeed feed) {
        writer.markGateImproved(
                feed.getViewId(),
                context.getLayout().rangeCount()
                        / context.getRuntime().shardCount()
                        * feed.getGroups().size());
    }

    private void markChanged(IncomingFeed feed) {
        writer.markFeedChanged(feed);
        writer.markGateChanged(feed.getViewId());
    }
}
