package io.rangeview.view.subscriber;

import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.storage.Store;
import io.rangeview.table.Counters;
import io.rangeview.table.replica.ShardContext;
import io.rangeview.view.feed.FeedPosition;
import io.rangeview.view.feed.SegmentState;
import io.rangeview.view.feed.SubscriberMessage;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves one shard's segment groups through their states: clear, copy, catch up, and merge with the feed's other groups.
 * A new view, a new replica, an operator's rebuild and a repair all take that path.
 */
final class SegmentLifecycle {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentLifecycle.class);

    private final ShardContext context;
    private final FeedRegistry registry;
    private final ViewWriter writer;
    private final BuildCheckpointer checkpointer;
    private final SubscriptionManager subscriptions;
    private final SegmentCleaner cleaner;

    SegmentLifecycle(
            ShardContext context,
            Store store,
            FeedRegistry registry,
            ViewWriter writer,
            BuildCheckpointer checkpointer,
            long maxQueuedBytes) {
        this.context = context;
        this.registry = registry;
        this.writer = writer;
        this.checkpointer = checkpointer;
        this.subscriptions = new SubscriptionManager(context, registry, this, writer, maxQueuedBytes);
        this.cleaner = new SegmentCleaner(context, store, this, writer);
    }

    SubscriptionManager getSubscriptions() {
        return subscriptions;
    }

    /** Continues the clearing that a restart interrupted. */
    void resumeClearing() {
        for (SegmentGroup group : registry.listGroups()) {
            if (group.getState() == SegmentState.CLEARING) {
                cleaner.addGroup(group);
            }
        }
    }

    boolean needsSource(SegmentGroup group) {
        return !group.isRemoved()
                && !context.getMetadata().ranges().isEmpty()
                && switch (group.getState()) {
                    case CLEARING -> false;
                    case COPYING ->
                        !registry.getOrCreateView(group.getFeed().getViewId()).isPaused();
                    case COMPLETE -> true;
                };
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
            writer.markGateImproved(
                    feed.getViewId(),
                    context.getLayout().rangeCount() / context.getRuntime().shardCount());
        }
        group.applyFrame(frame);
        writer.addMutations(frame.mutations());
        if (isLive) {
            context.getStatistics().recordViewWrites(frame.mutations());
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

    void finishClearing(SegmentGroup group) {
        group.finishClearing();
        writer.markFeedChanged(group.getFeed());
        subscriptions.renewSubscription(group);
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
        removeSegments(feed, rebuiltRanges);
        return addClearingGroup(feed, rebuiltRanges);
    }

    @Nullable
    SegmentGroup addClearingGroup(IncomingFeed feed, BitSet viewRanges) {
        if (viewRanges.isEmpty()) {
            return null;
        }
        SegmentGroup group = new SegmentGroup(
                feed, viewRanges, FeedPosition.createUnbuilt(SegmentState.CLEARING, feed.computeHighWaterMark()));
        feed.getGroups().add(group);
        markChanged(feed);
        checkpointer.recordProgress();
        cleaner.addGroup(group);
        return group;
    }

    void removeSegments(IncomingFeed feed, BitSet viewRanges) {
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
            markChanged(feed);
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
        if (group.getState() == SegmentState.COMPLETE) {
            context.getCounters().increment(Counters.Counter.COMPLETED_TASKS);
            if (group.hasUnreportedDrift()) {
                context.getMetadataService()
                        .submit(new MetadataCommand.ReportSegmentDrift(
                                context.getNodeId(), group.getViewRanges().cardinality(), group.getCopiedRowCount()));
            }
        }
    }

    private void markChanged(IncomingFeed feed) {
        writer.markFeedChanged(feed);
        writer.markGateChanged(feed.getViewId());
    }
}
