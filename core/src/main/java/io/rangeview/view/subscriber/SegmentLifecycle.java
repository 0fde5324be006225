package io.rangeview.view.subscriber;

import static java.util.Objects.requireNonNull;

import io.rangeview.metrics.Counters;
import io.rangeview.table.row.RowMutation;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.SegmentState;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves one shard's segment groups through their states: clear, copy, catch up, and merge with the feed's other groups.
 * A new view, an operator's rebuild and a repair all take that path. A new replica waits for a peer copy, and then
 * joins the group that has staged its rows meanwhile.
 */
final class SegmentLifecycle implements FeedConsumer {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentLifecycle.class);

    private final RandomGenerator random;
    private final Counters counters;
    private final FeedRegistry registry;
    private final ViewWriter writer;
    private final BuildCheckpointer checkpointer;
    private final StagingArea.Pool stagingPool;
    private final SubscriptionManager subscriptions;
    private boolean areFeedsStopped;

    SegmentLifecycle(
            RandomGenerator random,
            Counters counters,
            FeedRegistry registry,
            ViewWriter writer,
            BuildCheckpointer checkpointer,
            StagingArea.Pool stagingPool,
            Function<FeedConsumer, SubscriptionManager> subscriptionsFactory) {
        this.random = random;
        this.counters = counters;
        this.registry = registry;
        this.writer = writer;
        this.checkpointer = checkpointer;
        this.stagingPool = stagingPool;
        this.subscriptions = subscriptionsFactory.apply(this);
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

    @Override
    public boolean needsSource(SegmentGroup group) {
        return !group.isRemoved()
                && !areFeedsStopped
                && switch (group.getState()) {
                    case AWAITING_PEER -> group.getStaging() != null;
                    case CLEARING -> false;
                    case COPYING ->
                        !registry.getOrCreateView(group.getFeed().getViewId()).isPaused(group);
                    case COMPLETE -> true;
                };
    }

    boolean areFeedsStopped() {
        return areFeedsStopped;
    }

    void setFeedsStopped(boolean areStopped) {
        areFeedsStopped = areStopped;
    }

    @Override
    public void mergeGroups(IncomingFeed feed) {
        List<SegmentGroup> groups = feed.getGroups();
        for (int index = 0; index + 1 < groups.size(); index++) {
            SegmentGroup group = groups.get(index);
            List<SegmentGroup> equalGroups = groups.stream()
                    .skip(index + 1L)
                    .filter(group::canMergeGroup)
                    .toList();
            if (!equalGroups.isEmpty()) {
                subscriptions.endSubscription(group);
                equalGroups.forEach(group::mergeGroup);
                equalGroups.forEach(this::removeGroup);
                writer.markFeedChanged(feed);
                subscriptions.renewSubscription(group);
            }
        }
    }

    @Override
    public void rebuildDriftedGroup(SegmentGroup group) {
        if (replaceIfEmpty(group)) {
            return;
        }
        IncomingFeed feed = group.getFeed();
        LOGGER.warn(
                "View {}: the segments from base range {} came from a drifted replica; rebuilding them",
                feed.getViewId(),
                feed.getBaseRange());
        counters.add(Counters.Counter.DRIFTED_SEGMENTS, group.getViewRanges().cardinality());
        requireNonNull(startRebuild(feed, group.getViewRanges())).markUnreportedDrift();
    }

    @Override
    public void rebuildOutdatedGroup(SegmentGroup group) {
        if (replaceIfEmpty(group)) {
            return;
        }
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
        rebuiltRanges.andNot(feed.computeAwaitingRanges());
        removeSegments(feed, rebuiltRanges);
        updateStaging(feed);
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
            registry.getOrCreateView(feed.getViewId()).addAwaitingRanges(viewRanges);
            writer.setGeneration(feed, viewRanges, 0);
            addGroup(
                    feed,
                    viewRanges,
                    FeedPosition.createUnbuilt(SegmentState.AWAITING_PEER, feed.computeHighWaterMark()));
        }
    }

    /** Makes one of the feed's groups receive the rows of exactly its awaiting segments. Call it after those have changed. */
    void updateStaging(IncomingFeed feed) {
        BitSet awaitingRanges = feed.computeAwaitingRanges();
        SegmentGroup group = feed.findStagingGroup();
        if (group == null && awaitingRanges.isEmpty()) {
            return;
        }
        group = group == null ? createStagingGroup(feed) : group;
        StagingArea staging = requireNonNull(group.getStaging());
        boolean isChanged = !staging.getViewRanges().equals(awaitingRanges);
        staging.setViewRanges(awaitingRanges);
        if (awaitingRanges.isEmpty()) {
            group.setStaging(null);
        }
        if (group.computeSubscribedRanges().isEmpty()) {
            removeGroup(group);
        } else if (isChanged) {
            subscriptions.renewSubscription(group);
        }
    }

    /**
     * Ends the wait of a segment that a peer copy has left at {@code position}. It joins the group that has staged its rows. If it
     * cannot, it catches up in a group of its own or, if the position is incomplete, is rebuilt.
     */
    void installCopiedSegment(IncomingFeed feed, ViewRangeId id, FeedPosition position) {
        removeSegments(feed, id.toRangeSet());
        SegmentGroup stagingGroup = feed.findStagingGroup();
        List<RowMutation> stagedRows =
                stagingGroup == null ? null : stagingGroup.takeCopiedSegment(id.range(), position);
        if (stagedRows != null) {
            writer.addMutations(feed, stagedRows);
        } else if (position.state() == SegmentState.COMPLETE) {
            SegmentGroup group =
                    addGroup(feed, id.toRangeSet(), FeedPosition.createUnbuilt(SegmentState.AWAITING_PEER, 0));
            group.setPosition(position);
            group.getSubscription().shortenCatchUpTimeout();
            subscriptions.renewSubscription(group);
        } else {
            rebuildRejectedSegment(feed, id.toRangeSet(), position);
        }
        updateStaging(feed);
    }

    /** Removes all of the feed's groups, because its base range has a new epoch. */
    void removeAllGroups(IncomingFeed feed) {
        removeSegments(feed, feed.computeViewRanges());
        updateStaging(feed);
    }

    private void rebuildRejectedSegment(IncomingFeed feed, BitSet viewRange, FeedPosition position) {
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
        long generation = random.nextLong() | 1;
        writer.setGeneration(group.getFeed(), group.getViewRanges(), generation);
        writer.runAfterWrite(() -> {
            if (!group.isRemoved()) {
                group.setClearingFlushNumber(checkpointer.getNextFlushNumber());
                group.setPosition(FeedPosition.createUnbuilt(
                        SegmentState.COPYING, group.getPosition().highWaterMark()));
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

    /** Takes a complete group, or else adds one without segments, which starts wherever its source is. */
    private SegmentGroup createStagingGroup(IncomingFeed feed) {
        SegmentGroup group = feed.getGroups().stream()
                .filter(candidate -> candidate.getState() == SegmentState.COMPLETE)
                .findFirst()
                .orElseGet(
                        () -> addGroup(feed, new BitSet(), FeedPosition.createUnbuilt(SegmentState.AWAITING_PEER, 0)));
        feed.getGroups().remove(group);
        feed.getGroups().addFirst(group);
        group.setStaging(new StagingArea(stagingPool));
        return group;
    }

    /** Returns whether {@code group} only staged rows, and so has been replaced instead of rebuilt. */
    private boolean replaceIfEmpty(SegmentGroup group) {
        boolean isEmpty = group.getViewRanges().isEmpty();
        if (isEmpty) {
            removeGroup(group);
            updateStaging(group.getFeed());
        }
        return isEmpty;
    }

    private void removeGroup(SegmentGroup group) {
        group.setStaging(null);
        group.markRemoved();
        group.getFeed().removeGroup(group);
        subscriptions.endSubscription(group);
        writer.markGateOutdated(group.getFeed());
    }

    private void markChanged(IncomingFeed feed) {
        writer.markFeedChanged(feed);
        writer.markGateChanged(feed);
    }
}
