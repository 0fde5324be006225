package io.rangeview.view.subscriber;

import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobState;
import io.rangeview.request.CutPosition;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.storage.space.DiskPriority;
import io.rangeview.view.gate.GateSample;
import io.rangeview.view.gate.ViewGate;
import io.rangeview.view.stream.ProbeStamp;
import io.rangeview.view.stream.StreamTiming;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One shard's segments of this node's view replicas. It creates and removes them as the metadata says, and starts the
 * rebuilds that jobs and reads ask for.
 */
public final class ViewHost {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int CURSOR_RECORDS_PER_TICK = 256;
    private static final int PREPARATION_STEP_COUNT = 32;

    /** About the time that preparing one feed takes in a JVM that has not compiled that code yet. */
    private static final long PREPARATION_PAUSE_NANOS_PER_FEED = TimeUnit.MICROSECONDS.toNanos(200);

    private final SubscriberEnvironment environment;
    private final ViewStorage storage;
    private final ViewWriter writer;
    private final SubscriptionManager subscriptions;
    private final SegmentLifecycle segments;
    private final BuildCheckpointer checkpointer;
    private final TargetSegments targetSegments;
    private final FeedRegistry registry = new FeedRegistry();
    private @Nullable Assignment reconciledAssignment;
    private boolean areCopiesPaused;
    private @Nullable Assignment latestAssignment;
    private Queue<IncomingFeed> unpreparedFeeds = new ArrayDeque<>();

    /** The part of the metadata that determines this shard's segments. Most changes in a large cluster leave it equal. */
    private record Assignment(
            BitSet heldRanges, BitSet targetRanges, List<Integer> epochs, long schemaVersion, List<Job> pausedJobs) {

        /** Returns whether the only change of segments since {@code previous} is that replica moves bring further ranges. */
        boolean onlyAddsTargetsTo(Assignment previous) {
            BitSet addedRanges = subtract(heldRanges, previous.heldRanges);
            return !addedRanges.isEmpty()
                    && subtract(addedRanges, targetRanges).isEmpty()
                    && subtract(previous.heldRanges, heldRanges).isEmpty()
                    && epochs.equals(previous.epochs)
                    && schemaVersion == previous.schemaVersion
                    && pausedJobs.equals(previous.pausedJobs);
        }
    }

    /** The rebuild tasks of one view on one shard, one per base range. */
    public record TaskCounts(int taskCount, int finishedTaskCount, long copiedRowCount) {
        public static final TaskCounts ZERO = new TaskCounts(0, 0, 0);

        public TaskCounts add(TaskCounts other) {
            return new TaskCounts(
                    taskCount + other.taskCount,
                    finishedTaskCount + other.finishedTaskCount,
                    copiedRowCount + other.copiedRowCount);
        }
    }

    public ViewHost(SubscriberEnvironment environment, ViewStorage storage, ViewGate gate) {
        this.environment = environment;
        this.storage = storage;
        this.writer = new ViewWriter(environment.runtime(), storage, gate, registry, new StoppedRanges(environment));
        this.checkpointer = new BuildCheckpointer(
                environment.runtime(), storage.getStore(), writer, registry::listGroups, this::requestProofs);
        FrameWriter frameWriter = new FrameWriter(environment, storage.getStore(), writer, checkpointer, gate);
        this.segments = new SegmentLifecycle(
                environment.runtime().random(),
                environment.counters(),
                registry,
                writer,
                checkpointer,
                new StagingArea.Pool(storage.getLayout(), environment.stagingMemory()),
                consumer -> new SubscriptionManager(environment, writer, frameWriter, consumer));
        this.subscriptions = segments.getSubscriptions();
        this.targetSegments = new TargetSegments(environment, storage, registry, segments, writer, checkpointer);
        List<IncomingFeed> storedFeeds =
                storage.claimFeeds(environment.runtime().shardIndex());
        for (IncomingFeed feed : storedFeeds) {
            if (!feed.getGenerations().isEmpty()) {
                gate.publishGenerations(
                        storage.getLayout(), feed.getViewId(), feed.getBaseRange(), feed.getGenerations());
            }
        }
        registry.addStoredFeeds(storedFeeds);
        storedFeeds.stream().filter(IncomingFeed::hasLoadedSlot).forEach(writer::replaceLoadedSlot);
        segments.resumeClearing();
        environment.runtime().loop().scheduleRepeatedly(TICK_NANOS, this::handleTick);
        environment.runtime().loop().scheduleRepeatedly(StreamTiming.CURSOR_INTERVAL_NANOS, this::mergeIdleGroups);
    }

    public void handleMetadataChange() {
        ClusterMetadata metadata = environment.getMetadata();
        if (metadata.ranges().isEmpty()) {
            return;
        }
        BitSet heldRanges = metadata.findViewRanges(environment.runtime().nodeId());
        BitSet targetRanges =
                TargetSegments.findTargetRanges(metadata, environment.runtime().nodeId());
        var assignment = new Assignment(
                heldRanges,
                targetRanges,
                metadata.ranges().stream().map(RangePlacement::epoch).toList(),
                metadata.schema().version(),
                listPausedJobs(metadata));
        if (assignment.equals(latestAssignment)) {
            return;
        }
        latestAssignment = assignment;
        environment
                .statistics()
                .getViewLags()
                .removeViews(viewId -> metadata.schema().findTable(viewId) == null);
        unpreparedFeeds.clear(); // Cancels the preparation of an earlier assignment.
        if (reconciledAssignment != null && assignment.onlyAddsTargetsTo(reconciledAssignment)) {
            unpreparedFeeds = new ArrayDeque<>();
            registry.listViews().forEach(view -> unpreparedFeeds.addAll(view.getFeeds()));
        }
        if (unpreparedFeeds.isEmpty()) {
            reconcileAssignment(assignment);
        } else {
            prepareFeeds(assignment, unpreparedFeeds, Math.ceilDiv(unpreparedFeeds.size(), PREPARATION_STEP_COUNT));
        }
    }

    /**
     * Adds the new ranges to {@code feeds} in steps, because joining thousands of feeds again in one task would stop the event loop
     * for a second. The views hold those ranges only after the last step, so until then nothing reads, copies or promotes them.
     */
    private void prepareFeeds(Assignment assignment, Queue<IncomingFeed> feeds, int feedsPerStep) {
        if (feeds.isEmpty()) {
            return;
        }
        for (int count = 0; count < feedsPerStep && !feeds.isEmpty(); count++) {
            reconcileFeed(feeds.remove(), false, assignment.heldRanges(), assignment.targetRanges());
        }
        if (feeds.isEmpty()) {
            reconcileAssignment(assignment);
        } else {
            long pauseNanos = feedsPerStep * PREPARATION_PAUSE_NANOS_PER_FEED;
            environment.runtime().loop().schedule(pauseNanos, () -> prepareFeeds(assignment, feeds, feedsPerStep));
        }
    }

    private void reconcileAssignment(Assignment assignment) {
        ClusterMetadata metadata = environment.getMetadata();
        reconciledAssignment = assignment;
        metadata.schema().getViews().forEach(view -> registry.getOrCreateView(view.id()));
        for (ViewFeeds view : registry.listViews()) {
            boolean isDropped = metadata.schema().findTable(view.getViewId()) == null;
            updatePausedJobs(view, assignment);
            reconcileView(view, isDropped ? new BitSet() : assignment.heldRanges(), assignment.targetRanges());
            if (isDropped) {
                registry.removeView(view.getViewId());
            }
        }
        subscriptions.reconcileSubscriptions(registry.listGroups());
    }

    public TargetSegments getTargetSegments() {
        return targetSegments;
    }

    public GateSample sampleGate(int viewId) {
        return writer.getGatePublisher()
                .sampleGate(viewId, environment.runtime().clock());
    }

    public void requestProofs() {
        subscriptions.requestProofs();
    }

    /** Returns this shard's part of the {@link CutPosition#stalledBaseRanges} of {@code viewRanges}. */
    public BitSet findStalledBaseRanges(int viewId, BitSet viewRanges) {
        return writer.getGatePublisher()
                .findStalledBaseRanges(viewId, viewRanges, environment.runtime().clock());
    }

    /** See {@link io.rangeview.view.gate.ViewReplicaControl#awaitCutPosition}. It calls {@code callback} on the shard's loop. */
    public void awaitCutPosition(int viewId, CutPosition position, long deadlineNanos, Consumer<Boolean> callback) {
        ShardRuntime runtime = environment.runtime();
        ViewFeeds view = registry.findView(viewId);
        CutWait wait = new CutWait(
                writer,
                view == null ? List.of() : view.getFeeds(),
                position,
                ProbeStamp.readClock(runtime.clock()),
                callback);
        if (!wait.checkFeeds()) {
            requestProofs();
            runtime.loop().schedule(Math.max(1, deadlineNanos - runtime.getNowNanos()), () -> wait.finishWait(false));
        }
    }

    /** Rebuilds the segments of {@code viewRange} from those of {@code baseRanges} that this shard owns. */
    public void rebuildSegments(int viewId, int viewRange, IntPredicate baseRanges) {
        rebuildSegments(viewId, viewRange, baseRanges, false);
    }

    /** With {@code reportsRows}, the copied rows are added to the totals of the next repair. */
    public void rebuildSegments(int viewId, int viewRange, IntPredicate baseRanges, boolean reportsRows) {
        BitSet viewRanges = new BitSet();
        viewRanges.set(viewRange);
        for (IncomingFeed feed : registry.listFeeds(viewId, baseRanges)) {
            SegmentGroup group = segments.startRebuild(feed, viewRanges);
            if (group != null && reportsRows) {
                group.markUnreportedRows();
            }
        }
    }

    /**
     * Rebuilds the segments of {@code viewRanges}, except in feeds where {@code rebuildNumber} was the last to start. A
     * feed that waits for a peer copy is left to a later call.
     */
    public void rebuildSegmentsOnce(int viewId, BitSet viewRanges, IntPredicate baseRanges, long rebuildNumber) {
        for (IncomingFeed feed : registry.listFeeds(viewId, baseRanges)) {
            if (feed.getRebuildNumber() != rebuildNumber
                    && !feed.computeAwaitingRanges().intersects(viewRanges)) {
                feed.setRebuildNumber(rebuildNumber);
                segments.startRebuild(feed, viewRanges);
            }
        }
    }

    public boolean hasStartedRebuild(int viewId, long rebuildNumber) {
        return registry.listFeeds(viewId, _ -> true).stream()
                .anyMatch(feed -> feed.getRebuildNumber() == rebuildNumber);
    }

    public TaskCounts countTasks(int viewId, IntPredicate baseRanges) {
        List<IncomingFeed> feeds = registry.listFeeds(viewId, baseRanges);
        long finishedCount = feeds.stream()
                .filter(feed -> feed.getGroups().stream().allMatch(SegmentGroup::isCompletionFlushed))
                .count();
        long copiedRowCount =
                feeds.stream().mapToLong(IncomingFeed::getCopiedRowCount).sum();
        return new TaskCounts(feeds.size(), (int) finishedCount, copiedRowCount);
    }

    /** Counts the segments of a view that cannot serve a read that tolerates a lag of {@code maxAgeNanos}. */
    public SegmentCounts countUnreadableSegments(int viewId, long maxAgeNanos) {
        SegmentCounts counts = new SegmentCounts(storage.getLayout().rangeCount());
        for (IncomingFeed feed : registry.listFeeds(viewId, _ -> true)) {
            counts.addFeed(feed, environment.runtime().clock(), maxAgeNanos);
        }
        return counts;
    }

    /**
     * Runs {@code callback} once the stored cursors of live feeds are past the writes that were acknowledged before this call, as far
     * as their sources answer in time. A snapshot for a peer copy then lies within the rows that its receiver stages.
     */
    public void storeCurrentCursors(Runnable callback) {
        subscriptions.synchronizeCursors(() -> {
            writer.storeAdvancedFeeds(Integer.MAX_VALUE);
            writer.runAfterWrite(callback);
        });
    }

    /** Runs {@code callback} once the current state of this shard's segments is durable. */
    public void flushStore(Runnable callback) {
        writer.storeAdvancedFeeds(Integer.MAX_VALUE);
        checkpointer.flushStore(callback);
    }

    /** Returns for how long live view rows have waited to be stored by this shard, at their source and here. */
    public long getBacklogNanos() {
        return writer.getBacklogNanos();
    }

    private void reconcileView(ViewFeeds view, BitSet heldRanges, BitSet targetRanges) {
        int viewId = view.getViewId();
        BitSet releasedRanges = subtract(view.getHeldRanges(), heldRanges);
        storage.acquireRanges(viewId, subtract(heldRanges, view.getHeldRanges()));
        view.setHeldRanges(heldRanges);
        writer.markViewChanged(viewId);
        for (int baseRange = 0; baseRange < storage.getLayout().rangeCount(); baseRange++) {
            if (environment.runtime().ownsRange(baseRange)) {
                boolean isNew = view.findFeed(baseRange) == null;
                if (isNew) {
                    view.addFeed(new IncomingFeed(viewId, baseRange, storage.getLayout()));
                }
                boolean isEmpty = isNew && !storage.wasViewLoaded(viewId);
                reconcileFeed(requireNonNull(view.findFeed(baseRange)), isEmpty, heldRanges, targetRanges);
            }
        }
        if (!releasedRanges.isEmpty()) {
            writer.runAfterWrite(() -> environment
                    .runtime()
                    .backgroundWorkers()
                    .run(() -> storage.releaseRanges(viewId, releasedRanges), () -> {}));
        }
    }

    /** @param isEmpty whether the store is known to hold no row of {@code feed} */
    private void reconcileFeed(IncomingFeed feed, boolean isEmpty, BitSet heldRanges, BitSet targetRanges) {
        int epoch = environment.getMetadata().ranges().get(feed.getBaseRange()).epoch();
        BitSet copiedRanges = targetRanges;
        if (feed.getEpoch() != epoch) {
            // A running peer copy writes and deletes the rows of its range, so its segments wait until it has ended.
            copiedRanges = feed.computeAwaitingRanges();
            copiedRanges.or(targetRanges);
            // Indexes of different epochs are not comparable, so no high-water mark carries over.
            segments.removeAllGroups(feed);
            feed.setEpoch(epoch);
        }
        BitSet currentRanges = feed.computeViewRanges();
        segments.removeSegments(feed, subtract(currentRanges, heldRanges));
        BitSet newRanges = subtract(heldRanges, currentRanges);
        BitSet builtRanges = subtract(newRanges, copiedRanges);
        segments.addAwaitingGroup(feed, subtract(newRanges, builtRanges));
        if (isEmpty) {
            segments.addEmptyGroup(feed, builtRanges);
        } else {
            segments.addClearingGroup(feed, builtRanges);
        }
        segments.updateStaging(feed);
    }

    private void updateDiskState() {
        boolean lacksSpace = !environment.disk().hasSpace(DiskPriority.BULK)
                && !(isRebuildingOnlySoleReplicas() && environment.disk().hasSpace(DiskPriority.RECLAIM));
        boolean isBypassed = environment.isBypassed().getAsBoolean();
        Assignment assignment = reconciledAssignment;
        if (assignment != null && (lacksSpace != areCopiesPaused || isBypassed != segments.areFeedsStopped())) {
            areCopiesPaused = lacksSpace;
            segments.setFeedsStopped(isBypassed);
            registry.listViews().forEach(view -> updatePausedJobs(view, assignment));
            subscriptions.reconcileSubscriptions(registry.listGroups());
        }
    }

    /** Such segments have no other replica to serve their reads, and their copy mostly overwrites their hidden rows. */
    private boolean isRebuildingOnlySoleReplicas() {
        return environment.getMetadata().members().size() == 1
                && registry.listGroups().stream()
                        .allMatch(group -> group.isCompletionFlushed()
                                || !group.getFeed().getGenerations().isEmpty());
    }

    private void handleTick() {
        updateDiskState();
        writer.storeAdvancedFeeds(CURSOR_RECORDS_PER_TICK);
        if (!registry.listViews().isEmpty()) {
            checkpointer.flushIfDue();
        }
    }

    /** The groups of an idle base range get no new cursor, which is what merges the others. */
    private void mergeIdleGroups() {
        registry.listViews().forEach(view -> view.getFeeds().forEach(segments::mergeGroups));
    }

    /** An automatic rebuild needs every view replica, so the slot that a paused rebuild has cleared is filled while one runs. */
    private static List<Job> listPausedJobs(ClusterMetadata metadata) {
        boolean hasAutomaticRebuild =
                metadata.jobs().stream().anyMatch(job -> job.isAutomaticRebuild() && job.state() == JobState.RUNNING);
        return metadata.jobs().stream()
                .filter(job -> job.state() == JobState.PAUSED)
                .filter(job -> job.getKind() != JobKind.REBUILD || !hasAutomaticRebuild)
                .toList();
    }

    private void updatePausedJobs(ViewFeeds view, Assignment assignment) {
        boolean isBuildPaused = areCopiesPaused;
        Map<Long, BitSet> rangesByRebuildNumber = new HashMap<>();
        for (Job job : assignment.pausedJobs()) {
            if (job.specification().containsView(view.getViewId())) {
                isBuildPaused |= job.getKind() == JobKind.BUILD;
                if (job.getKind() == JobKind.REBUILD && job.getRebuiltSlot() >= 0) {
                    rangesByRebuildNumber.put(job.getRebuildNumber(), findPausedRanges(job, assignment));
                }
            }
        }
        view.setPausedJobs(isBuildPaused, rangesByRebuildNumber);
    }

    /** A move needs its target's views in service, so only a view that has never been built is paused there. */
    private BitSet findPausedRanges(Job rebuild, Assignment assignment) {
        List<RangePlacement> placements = environment.getMetadata().ranges();
        long nodeId = environment.runtime().nodeId();
        BitSet ranges = new BitSet();
        subtract(assignment.heldRanges(), assignment.targetRanges()).stream()
                .filter(range -> placements.get(range).getSlot(nodeId) == rebuild.getRebuiltSlot())
                .forEach(ranges::set);
        return ranges;
    }

    private static BitSet subtract(BitSet minuend, BitSet subtrahend) {
        BitSet difference = (BitSet) minuend.clone();
        difference.andNot(subtrahend);
        return difference;
    }
}
