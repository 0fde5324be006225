package io.rangeview.view.subscriber;

import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Job;
import io.rangeview.cluster.JobKind;
import io.rangeview.cluster.JobState;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.table.Counters;
import io.rangeview.table.replica.ShardContext;
import io.rangeview.view.feed.FeedPosition;
import io.rangeview.view.feed.SegmentState;
import io.rangeview.view.feed.SubscriberMessage;
import io.rangeview.view.gate.GateState;
import io.rangeview.view.gate.ViewGate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard's segments of this node's view replicas. It creates and removes them as the metadata says, and starts their
 * rebuilds: clear, copy, catch up. A new view, a new replica, an operator's rebuild and a repair all take that path.
 */
public final class ViewHost {
    private static final Logger LOGGER = LoggerFactory.getLogger(ViewHost.class);
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int TICKS_PER_PROBE = 2;

    private final ShardContext context;
    private final ViewStorage storage;
    private final ViewWriter writer;
    private final SubscriptionManager subscriptions;
    private final SegmentCleaner cleaner;
    private final BuildCheckpointer checkpointer;
    private final Map<Integer, ViewFeeds> views = new TreeMap<>();
    private long tickCount;

    /** The rebuild tasks of one view on one shard, one per base range. */
    public record TaskCounts(int taskCount, int finishedTaskCount) {
        public static final TaskCounts ZERO = new TaskCounts(0, 0);

        public TaskCounts add(TaskCounts other) {
            return new TaskCounts(taskCount + other.taskCount, finishedTaskCount + other.finishedTaskCount);
        }
    }

    public ViewHost(ShardContext context, ViewStorage storage, ViewGate gate, long maxQueuedBytes) {
        this.context = context;
        this.storage = storage;
        this.writer = new ViewWriter(context.getRuntime(), storage.getStore(), gate, this::computeGateState);
        this.subscriptions = new SubscriptionManager(context, this, writer, maxQueuedBytes);
        this.cleaner = new SegmentCleaner(context, storage.getStore(), this, writer);
        this.checkpointer = new BuildCheckpointer(context.getRuntime(), storage.getStore(), writer);
        List<IncomingFeed> feeds = storage.claimFeeds(context.getRuntime().shardIndex());
        feeds.forEach(feed -> getView(feed.getViewId()).addFeed(feed));
        ViewStorage.computeHeldRanges(feeds)
                .forEach((viewId, ranges) -> getView(viewId).setHeldRanges(ranges));
        listGroups().stream()
                .filter(group -> group.getState() == SegmentState.CLEARING)
                .forEach(cleaner::addGroup);
        context.getRuntime().loop().scheduleRepeatedly(TICK_NANOS, this::handleTick);
    }

    public void handleMetadataChange() {
        ClusterMetadata metadata = context.getMetadata();
        if (metadata.ranges().isEmpty()) {
            return;
        }
        BitSet heldRanges = new BitSet();
        for (int range = 0; range < metadata.ranges().size(); range++) {
            heldRanges.set(range, metadata.ranges().get(range).isHeldBy(context.getNodeId()));
        }
        metadata.schema().getViews().forEach(view -> getView(view.id()));
        for (ViewFeeds view : List.copyOf(views.values())) {
            boolean isDropped = metadata.schema().findTable(view.getViewId()) == null;
            view.setPaused(metadata.jobs().stream().anyMatch(job -> isPausedBuild(job, view.getViewId())));
            reconcileView(view, isDropped ? new BitSet() : heldRanges);
            if (isDropped) {
                views.remove(view.getViewId());
            }
        }
        listGroups().forEach(subscriptions::maintainSubscription);
    }

    public void requestProofs(int viewId) {
        subscriptions.requestProofs(viewId);
    }

    /** Rebuilds the segments of {@code viewRange} from those of {@code baseRanges} that this shard owns. */
    public void rebuildSegments(int viewId, int viewRange, IntPredicate baseRanges) {
        BitSet viewRanges = new BitSet();
        viewRanges.set(viewRange);
        listFeeds(viewId, baseRanges).forEach(feed -> startRebuild(feed, viewRanges));
    }

    /** Rebuilds the segments of {@code viewRanges}, except in feeds where {@code rebuildNumber} or a later one has started. */
    public void rebuildSegmentsOnce(int viewId, BitSet viewRanges, IntPredicate baseRanges, long rebuildNumber) {
        for (IncomingFeed feed : listFeeds(viewId, baseRanges)) {
            if (feed.getRebuildNumber() < rebuildNumber) {
                feed.setRebuildNumber(rebuildNumber);
                startRebuild(feed, viewRanges);
            }
        }
    }

    public TaskCounts countTasks(int viewId, IntPredicate baseRanges) {
        List<IncomingFeed> feeds = listFeeds(viewId, baseRanges);
        long finishedCount = feeds.stream()
                .filter(feed -> feed.getGroups().stream().allMatch(SegmentGroup::isCompletionFlushed))
                .count();
        return new TaskCounts(feeds.size(), (int) finishedCount);
    }

    /** Runs {@code callback} once the current state of this shard's segments is durable. */
    public void flushStore(Runnable callback) {
        checkpointer.flushStore(callback);
    }

    public long getBacklogNanos() {
        return writer.getBacklogNanos();
    }

    List<SegmentGroup> listGroups() {
        List<SegmentGroup> groups = new ArrayList<>();
        views.values().forEach(view -> view.getFeeds().forEach(feed -> groups.addAll(feed.getGroups())));
        return groups;
    }

    boolean needsSource(SegmentGroup group) {
        return !group.isRemoved()
                && !context.getMetadata().ranges().isEmpty()
                && switch (group.getState()) {
                    case CLEARING -> false;
                    case COPYING -> !getView(group.getFeed().getViewId()).isPaused();
                    case COMPLETE -> true;
                };
    }

    void applyFrame(SegmentGroup group, SubscriberMessage.Frame frame) {
        IncomingFeed feed = group.getFeed();
        boolean isLive = frame.kind() == SubscriberMessage.FrameKind.LIVE;
        if (!isLive || frame.position().cursor() != frame.fromCursor()) {
            writer.markFeedChanged(feed);
        }
        if (!isLive || frame.proof() != null) {
            writer.markGateChanged(feed.getViewId());
        }
        group.applyFrame(frame);
        writer.addMutations(frame.mutations());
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

    private void reconcileView(ViewFeeds view, BitSet heldRanges) {
        int viewId = view.getViewId();
        BitSet releasedRanges = subtract(view.getHeldRanges(), heldRanges);
        storage.acquireRanges(viewId, subtract(heldRanges, view.getHeldRanges()));
        view.setHeldRanges(heldRanges);
        writer.markGateChanged(viewId);
        for (int baseRange = 0; baseRange < context.getLayout().rangeCount(); baseRange++) {
            if (context.getRuntime().ownsRange(baseRange)) {
                if (view.findFeed(baseRange) == null) {
                    view.addFeed(new IncomingFeed(viewId, baseRange, context.getLayout()));
                }
                reconcileFeed(requireNonNull(view.findFeed(baseRange)), heldRanges);
            }
        }
        if (!releasedRanges.isEmpty()) {
            writer.runAfterWrite(() -> context.getRuntime()
                    .backgroundWorkers()
                    .run(() -> storage.releaseRanges(viewId, releasedRanges), () -> {}));
        }
    }

    private void reconcileFeed(IncomingFeed feed, BitSet heldRanges) {
        int epoch = context.getMetadata().ranges().get(feed.getBaseRange()).epoch();
        if (feed.getEpoch() != epoch) {
            // Indexes of different epochs are not comparable, so no high-water mark carries over.
            removeSegments(feed, feed.computeViewRanges());
            feed.setEpoch(epoch);
        }
        BitSet currentRanges = feed.computeViewRanges();
        removeSegments(feed, subtract(currentRanges, heldRanges));
        addClearingGroup(feed, subtract(heldRanges, currentRanges), 0);
    }

    /** Returns the group that replaces the feed's segments in {@code viewRanges}, or null if it has none there. */
    private @Nullable SegmentGroup startRebuild(IncomingFeed feed, BitSet viewRanges) {
        BitSet rebuiltRanges = feed.computeViewRanges();
        rebuiltRanges.and(viewRanges);
        long highWaterMark = feed.getGroups().stream()
                .mapToLong(group -> group.getPosition().highWaterMark())
                .max()
                .orElse(0);
        removeSegments(feed, rebuiltRanges);
        return addClearingGroup(feed, rebuiltRanges, highWaterMark);
    }

    private @Nullable SegmentGroup addClearingGroup(IncomingFeed feed, BitSet viewRanges, long highWaterMark) {
        if (viewRanges.isEmpty()) {
            return null;
        }
        SegmentGroup group =
                new SegmentGroup(feed, viewRanges, FeedPosition.createUnbuilt(SegmentState.CLEARING, highWaterMark));
        feed.getGroups().add(group);
        markChanged(feed);
        checkpointer.recordProgress();
        cleaner.addGroup(group);
        return group;
    }

    private void removeSegments(IncomingFeed feed, BitSet viewRanges) {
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
        group.getFeed().getGroups().remove(group);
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

    private void handleTick() {
        List<SegmentGroup> groups = listGroups();
        if (groups.isEmpty()) {
            return;
        }
        groups.forEach(subscriptions::maintainSubscription);
        if (tickCount++ % TICKS_PER_PROBE == 0) {
            subscriptions.sendPeriodicProbes();
        }
        checkpointer.flushIfDue(groups);
    }

    private void markChanged(IncomingFeed feed) {
        writer.markFeedChanged(feed);
        writer.markGateChanged(feed.getViewId());
    }

    private GateState computeGateState(int viewId) {
        ViewFeeds view = views.get(viewId);
        return view == null ? GateState.EMPTY : view.computeGateState();
    }

    private ViewFeeds getView(int viewId) {
        return views.computeIfAbsent(viewId, ViewFeeds::new);
    }

    private List<IncomingFeed> listFeeds(int viewId, IntPredicate baseRanges) {
        ViewFeeds view = views.get(viewId);
        return view == null
                ? List.of()
                : view.getFeeds().stream()
                        .filter(feed -> baseRanges.test(feed.getBaseRange()))
                        .toList();
    }

    private static boolean isPausedBuild(Job job, int viewId) {
        return job.state() == JobState.PAUSED
                && job.getKind() != JobKind.REPAIR
                && job.specification().viewId() == viewId;
    }

    private static BitSet subtract(BitSet minuend, BitSet subtrahend) {
        BitSet difference = (BitSet) minuend.clone();
        difference.andNot(subtrahend);
        return difference;
    }
}
