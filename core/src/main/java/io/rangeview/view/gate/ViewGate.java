package io.rangeview.view.gate;

import io.rangeview.runtime.ClusterClock;
import io.rangeview.schema.RangeLayout;
import io.rangeview.view.paging.FrameRecorders;
import io.rangeview.view.paging.MoveHistory;
import io.rangeview.view.paging.ReclaimableSnapshots;
import io.rangeview.view.segment.FeedGenerations;
import io.rangeview.view.segment.ViewGenerations;
import io.rangeview.view.stream.ProbeStamp;
import io.rangeview.view.watch.PartitionWatches;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;

/**
 * The freshness gate of one node. Each shard publishes the state of its segments, and any thread may ask about a view
 * range.
 *
 * <p>A shard closes a range before a store write that makes it inexact, and opens it after the write that makes it
 * exact. So a snapshot is covered by a status if {@link #getCloseCount} was the same before the status was read and
 * after the snapshot was opened.
 */
public final class ViewGate {
    private final int shardCount;
    private final Map<Integer, AtomicReferenceArray<GateState>> statesByViewId = new ConcurrentHashMap<>();
    private final Map<Integer, ViewGenerations> generationsByViewId = new ConcurrentHashMap<>();
    private final AtomicLong closeCount = new AtomicLong();

    /** By view and view range, the close count with which its latest build or removal started. */
    private final Map<Integer, Map<Integer, Long>> buildCloseCountsByViewId = new ConcurrentHashMap<>();

    /** The monotonic time of the last proof of each shard that now lacks one, or of the first such state. */
    private final Map<ViewShard, Long> unprovenSinceMicros = new ConcurrentHashMap<>();

    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final MoveHistory moveHistory = new MoveHistory();
    private final FrameRecorders frameRecorders = new FrameRecorders();
    private final ReclaimableSnapshots reclaimableSnapshots = new ReclaimableSnapshots();
    private final PartitionWatches partitionWatches;

    private record ViewShard(int viewId, int shardIndex) {}

    public ViewGate(int shardCount) {
        this.shardCount = shardCount;
        this.partitionWatches = new PartitionWatches(shardCount);
    }

    public GateStatus getStatus(int viewId, int viewRange) {
        GateStatus status = getState(viewId, 0).getStatus(viewRange);
        for (int shardIndex = 1; shardIndex < shardCount; shardIndex++) {
            status = status.combine(getState(viewId, shardIndex).getStatus(viewRange));
        }
        return status;
    }

    /** Returns the status of one shard's segments of one held view range. Lag is the same in all of them. */
    public GateStatus sampleStatus(int viewId, int shardIndex) {
        GateState state = getState(viewId, shardIndex);
        return state.getStatus(Math.max(0, state.heldRanges().nextSetBit(0)));
    }

    /** Closes what {@code nextState} closes, and opens nothing. Call it before the store write that leads to that state. */
    public void prepareState(int viewId, int shardIndex, GateState nextState) {
        GateState state = getState(viewId, shardIndex);
        boolean closesRange = nextState.closesAnyRangeOf(state);
        int[] discardedRanges = nextState.findDiscardedRanges(state).toArray();
        if (closesRange) {
            ProbeStamp lastProof = sampleStatus(viewId, shardIndex).oldestProof();
            if (lastProof != null && nextState.hasUnprovenRange()) {
                unprovenSinceMicros.putIfAbsent(
                        new ViewShard(viewId, shardIndex), TimeUnit.NANOSECONDS.toMicros(lastProof.monotonicNanos()));
            }
            setState(viewId, shardIndex, state.intersect(nextState));
        } else if (discardedRanges.length == 0) {
            return;
        }
        long newCloseCount = closeCount.incrementAndGet();
        for (int range : discardedRanges) {
            buildCloseCountsByViewId
                    .computeIfAbsent(viewId, _ -> new ConcurrentHashMap<>())
                    .merge(range, newCloseCount, Math::max);
        }
    }

    /** Returns whether this node has given up any segment of the view range since {@link #getCloseCount} returned {@code oldCloseCount}. */
    boolean hasBuildStartedSince(int viewId, int viewRange, long oldCloseCount) {
        // The counts end with the node's last range of the view. A range that it holds again has started a build since.
        return !getStatus(viewId, viewRange).isComplete()
                || buildCloseCountsByViewId.getOrDefault(viewId, Map.of()).getOrDefault(viewRange, 0L) > oldCloseCount;
    }

    ReclaimableSnapshots getReclaimableSnapshots() {
        return reclaimableSnapshots;
    }

    public FrameRecorders getFrameRecorders() {
        return frameRecorders;
    }

    public PartitionWatches getPartitionWatches() {
        return partitionWatches;
    }

    public MoveHistory getMoveHistory() {
        return moveHistory;
    }

    /** Starts the move history of each view range that {@code nextState} opens. Call it before {@link #publishState}. */
    public void startMoveHistories(int viewId, int shardIndex, GateState nextState, ClusterClock clock) {
        moveHistory.recordClockOffset(clock);
        GateState state = getState(viewId, shardIndex);
        if (state.closesAnyRangeOf(nextState)) {
            nextState.heldRanges().stream()
                    .filter(range -> nextState.getStatus(range).isReady()
                            && !state.getStatus(range).isReady())
                    .forEach(range -> moveHistory.startRange(viewId, range, clock.getMonotonicMicros()));
        }
    }

    /** Starts or ends the time that {@link #computeUnprovenMicros} measures. Call it before {@link #publishState}. */
    public void trackUnprovenRanges(int viewId, int shardIndex, GateState nextState, ClusterClock clock) {
        ViewShard key = new ViewShard(viewId, shardIndex);
        if (!nextState.hasUnprovenRange()) {
            unprovenSinceMicros.remove(key);
        } else {
            unprovenSinceMicros.putIfAbsent(key, clock.getMonotonicMicros());
        }
    }

    /** Returns for how long some complete range of the view has had no proof, or 0. */
    public long computeUnprovenMicros(int viewId, ClusterClock clock) {
        long nowMicros = clock.getMonotonicMicros();
        return IntStream.range(0, shardCount)
                .mapToLong(shardIndex ->
                        nowMicros - unprovenSinceMicros.getOrDefault(new ViewShard(viewId, shardIndex), nowMicros))
                .max()
                .orElse(0);
    }

    /** Publishes a prepared state once the store holds it. */
    public void publishState(int viewId, int shardIndex, GateState state) {
        setState(viewId, shardIndex, state);
        listeners.forEach(Runnable::run);
    }

    /**
     * Returns the view's generations. They change only in closed ranges, so they cover a snapshot if the status does and
     * they were read between the two.
     */
    public ViewGenerations getGenerations(int viewId) {
        return generationsByViewId.getOrDefault(viewId, ViewGenerations.NONE);
    }

    /** Publishes a feed's generations once the store holds them, and before any state that opens their view ranges. */
    public void publishGenerations(RangeLayout layout, int viewId, int baseRange, FeedGenerations generations) {
        generationsByViewId.compute(viewId, (_, current) -> {
            ViewGenerations updated =
                    Objects.requireNonNullElse(current, ViewGenerations.NONE).withFeed(layout, baseRange, generations);
            return updated.isEmpty() ? null : updated;
        });
    }

    long getCloseCount() {
        return closeCount.get();
    }

    /** Runs {@code listener} on the publishing shard's loop after each published state. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    private GateState getState(int viewId, int shardIndex) {
        AtomicReferenceArray<GateState> states = statesByViewId.get(viewId);
        GateState state = states == null ? null : states.get(shardIndex);
        return state == null ? GateState.EMPTY : state;
    }

    private void setState(int viewId, int shardIndex, GateState state) {
        statesByViewId.compute(viewId, (_, oldStates) -> {
            AtomicReferenceArray<GateState> states =
                    oldStates == null ? new AtomicReferenceArray<>(shardCount) : oldStates;
            states.set(shardIndex, state);
            boolean isHeld = IntStream.range(0, shardCount)
                    .mapToObj(states::get)
                    .anyMatch(shardState ->
                            shardState != null && !shardState.heldRanges().isEmpty());
            if (!isHeld) {
                moveHistory.removeView(viewId);
                buildCloseCountsByViewId.remove(viewId);
            }
            return isHeld ? states : null;
        });
    }
}
