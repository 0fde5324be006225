package io.rangeview.view.subscriber;

import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.ReplicaMove;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobState;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.SegmentState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * One shard's segments of the view ranges that replica moves bring to this node, or that were found damaged.
 *
 * <p>They start as {@code AWAITING_PEER}, and only {@link #installCopiedSegments} or the range's release ends that state. So
 * while all shards' segments of a view range are in it, the peer copy is the range's only writer.
 */
public final class TargetSegments {
    private static final int STALLED_FAILURES_PER_REPLICA = 2;
    private static final int INSTALLED_FEEDS_PER_STEP = 32;
    private static final long INSTALLATION_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final SubscriberEnvironment environment;
    private final ViewStorage storage;
    private final FeedRegistry registry;
    private final SegmentLifecycle segments;
    private final ViewWriter writer;
    private final BuildCheckpointer checkpointer;
    /** Their segments may have joined groups that count as flushed. */
    private final List<ViewRangeId> unflushedCopies = new ArrayList<>();

    /** Whether a peer copy may write to a view range, from best to worst. */
    public enum Access {
        EXCLUSIVE,
        /** The shard does not hold the range yet. */
        PENDING,
        /** Some segments have a feed. */
        SHARED
    }

    /**
     * The target ranges that cannot serve reads yet.
     *
     * @param busyRanges have a segment that is making progress
     * @param stalledRanges have a segment that waits for an unavailable base range
     */
    public record Readiness(long metadataVersion, BitSet busyRanges, BitSet stalledRanges) {}

    TargetSegments(
            SubscriberEnvironment environment,
            ViewStorage storage,
            FeedRegistry registry,
            SegmentLifecycle segments,
            ViewWriter writer,
            BuildCheckpointer checkpointer) {
        this.environment = environment;
        this.storage = storage;
        this.registry = registry;
        this.segments = segments;
        this.writer = writer;
        this.checkpointer = checkpointer;
    }

    /** Returns the ranges whose moves have {@code nodeId} as their target. */
    public static BitSet findTargetRanges(ClusterMetadata metadata, long nodeId) {
        List<RangePlacement> placements = metadata.ranges();
        BitSet ranges = new BitSet();
        for (int range = 0; range < placements.size(); range++) {
            ReplicaMove move = placements.get(range).move();
            ranges.set(range, move != null && move.targetId() == nodeId && move.hasViewSlot());
        }
        return ranges;
    }

    public List<ViewRangeId> listAwaitingRanges() {
        List<ViewRangeId> ids = new ArrayList<>();
        for (ViewFeeds view : registry.listViews()) {
            view.listAwaitingRanges().forEach(range -> ids.add(new ViewRangeId(view.getViewId(), range)));
        }
        return ids;
    }

    /** Returns the range's segments to {@code AWAITING_PEER}, so that a peer copy replaces their rows. */
    public void awaitPeerCopy(ViewRangeId id) {
        for (IncomingFeed feed : registry.listFeeds(id.viewId(), _ -> true)) {
            FeedPosition position = feed.findPosition(id.range());
            if (position != null && position.state() != SegmentState.AWAITING_PEER) {
                segments.removeSegments(feed, id.toRangeSet());
                segments.addAwaitingGroup(feed, id.toRangeSet());
            }
        }
    }

    /** Passes the access that this shard allows to {@code callback}, once its earlier writes are in the store. */
    public void checkAccess(ViewRangeId id, Consumer<Access> callback) {
        ViewFeeds view = registry.findView(id.viewId());
        boolean isPending = environment.getMetadata().schema().findTable(id.viewId()) == null
                || (view != null && !view.getHeldRanges().get(id.range()));
        boolean isShared = false;
        for (IncomingFeed feed : registry.listFeeds(id.viewId(), _ -> true)) {
            FeedPosition position = feed.findPosition(id.range());
            isPending |= position == null;
            isShared |= position != null && position.state() != SegmentState.AWAITING_PEER;
        }
        Access access = isShared ? Access.SHARED : isPending ? Access.PENDING : Access.EXCLUSIVE;
        Runnable reply = () -> writer.runAfterWrite(() -> callback.accept(access));
        if (access == Access.EXCLUSIVE) {
            // A group that was added to stage the range then has its first position, which the peers' snapshots must
            // not precede.
            segments.getSubscriptions().synchronizeCursors(reply);
        } else {
            reply.run();
        }
    }

    /** Keeps the range's rows from being deleted until {@link #releaseRange}, even if its move is cancelled. */
    public void holdRange(ViewRangeId id) {
        storage.acquireRanges(id.viewId(), id.toRangeSet());
    }

    /** Blocks on the disk. Any thread may call it. */
    public void releaseRange(ViewRangeId id) {
        storage.releaseRanges(id.viewId(), id.toRangeSet());
    }

    /** Keeps the range's live rows from now on. Call it before the peers open their snapshots. */
    public void startStaging(ViewRangeId id) {
        for (IncomingFeed feed : registry.listFeeds(id.viewId(), _ -> true)) {
            SegmentGroup group = feed.findStagingGroup();
            if (group != null) {
                requireNonNull(group.getStaging()).startSegment(id.range(), group.getPosition());
            }
        }
    }

    /** Makes the copied rows durable within seconds. */
    public void recordProgress() {
        checkpointer.recordProgress();
    }

    /**
     * Gives the range's awaiting segments a feed, and then runs {@code callback}. {@code copiedSegments} has one element for each
     * base range. The feeds' cursors are first advanced, because staged rows must reach past the peers' snapshots.
     */
    public void installCopiedSegments(ViewRangeId id, List<CopiedSegment> copiedSegments, Runnable callback) {
        segments.getSubscriptions().synchronizeCursors(() -> {
            Queue<IncomingFeed> feeds = new ArrayDeque<>(registry.listFeeds(id.viewId(), _ -> true));
            installInSteps(id, feeds, copiedSegments, callback);
        });
    }

    /** One task for thousands of feeds would stop the event loop until requests time out. */
    private void installInSteps(
            ViewRangeId id, Queue<IncomingFeed> feeds, List<CopiedSegment> copiedSegments, Runnable callback) {
        for (int count = 0; count < INSTALLED_FEEDS_PER_STEP && !feeds.isEmpty(); count++) {
            IncomingFeed feed = feeds.remove();
            if (feed.computeAwaitingRanges().get(id.range())) {
                CopiedSegment segment = copiedSegments.get(feed.getBaseRange());
                CopiedSegment current = segment.epoch() == feed.getEpoch() ? segment : CopiedSegment.REJECTED;
                storage.recordPeerCopy();
                segments.installCopiedSegment(feed, id, current.position());
            }
        }
        if (feeds.isEmpty()) {
            unflushedCopies.add(id);
            checkpointer.flushSoon(() -> unflushedCopies.remove(id));
            callback.run();
        } else {
            environment
                    .runtime()
                    .loop()
                    .schedule(INSTALLATION_PAUSE_NANOS, () -> installInSteps(id, feeds, copiedSegments, callback));
        }
    }

    /**
     * Returns a result that is complete only for {@code ranges}. It leaves out the views whose first build is paused, because
     * nobody expects them to answer.
     */
    public Readiness computeReadiness(List<Integer> ranges) {
        Readiness readiness = new Readiness(environment.getMetadata().version(), new BitSet(), new BitSet());
        for (ViewFeeds view : registry.listViews()) {
            if (!hasPausedBuild(view.getViewId())) {
                addFeedsUntilAllBusy(view, ranges, readiness);
            }
        }
        unflushedCopies.forEach(id -> readiness.busyRanges().set(id.range()));
        return readiness;
    }

    private void addFeedsUntilAllBusy(ViewFeeds view, List<Integer> ranges, Readiness readiness) {
        ranges.stream().filter(range -> !view.getHeldRanges().get(range)).forEach(readiness.busyRanges()::set);
        for (IncomingFeed feed : view.getFeeds()) {
            if (ranges.stream().allMatch(readiness.busyRanges()::get)) {
                return;
            }
            feed.getGroups().forEach(group -> addGroup(group, readiness));
        }
    }

    private void addGroup(SegmentGroup group, Readiness readiness) {
        if (!group.getGateStatus().isReady() || !group.isCompletionFlushed()) {
            (isStalled(group) ? readiness.stalledRanges() : readiness.busyRanges()).or(group.getViewRanges());
        }
    }

    private boolean isStalled(SegmentGroup group) {
        RangePlacement placement =
                environment.getMetadata().ranges().get(group.getFeed().getBaseRange());
        return segments.needsSource(group)
                && (group.getSubscription().getFailureCount()
                                >= STALLED_FAILURES_PER_REPLICA
                                        * environment
                                                .getMetadata()
                                                .replicaLayout()
                                                .replicaCount()
                        || !placement.hasLiveMajority(environment.transport()::isReachable));
    }

    private boolean hasPausedBuild(int viewId) {
        return environment.getMetadata().jobs().stream()
                .anyMatch(job -> job.getKind() == JobKind.BUILD
                        && job.state() == JobState.PAUSED
                        && job.specification().containsView(viewId));
    }
}
