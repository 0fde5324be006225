package io.rangeview.view.subscriber;

import io.rangeview.flow.ServiceLimits;
import io.rangeview.runtime.Clock;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.view.gate.GateSample;
import io.rangeview.view.gate.GateState;
import io.rangeview.view.gate.GateStatus;
import io.rangeview.view.gate.ViewGate;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/** Computes one shard's gate states for the {@link ViewWriter}'s batches. It visits only the groups of feeds that have changed. */
final class GatePublisher {
    private final ViewGate gate;
    private final int shardIndex;
    private final FeedRegistry registry;
    private final StoppedRanges stoppedRanges;
    private final Map<Integer, GateSummary> summariesByViewId = new HashMap<>();
    private final Set<Integer> dueViewIds = new TreeSet<>();

    GatePublisher(ViewGate gate, int shardIndex, FeedRegistry registry, StoppedRanges stoppedRanges) {
        this.gate = gate;
        this.shardIndex = shardIndex;
        this.registry = registry;
        this.stoppedRanges = stoppedRanges;
    }

    void addLeaderlessRanges(BitSet baseRanges) {
        stoppedRanges.addRanges(baseRanges);
    }

    GateSample sampleGate(int viewId, Clock clock) {
        GateStatus status = gate.sampleStatus(viewId, shardIndex);
        if (status.isFresh(clock, ServiceLimits.VIEW_LAG_NANOS) || !status.isComplete()) {
            return new GateSample(status, status);
        }
        GateSummary summary = summariesByViewId.get(viewId);
        if (summary == null) {
            return new GateSample(GateStatus.NOT_HELD, GateStatus.NOT_HELD);
        }
        IntPredicate isRunning = range -> !stoppedRanges.containsRange(range);
        IntPredicate isHealthy = isRunning.and(range -> !stoppedRanges.dependsOnSlowReplica(range));
        // Testing each range is expensive, and stopped ones can only raise the median.
        GateStatus median = summary.sampleMedianStatus(_ -> true, clock);
        return new GateSample(
                median.isFresh(clock, ServiceLimits.VIEW_LAG_NANOS)
                        ? median
                        : summary.sampleMedianStatus(isRunning, clock),
                isHealthy.test(status.baseRange()) ? status : summary.sampleWorstStatus(isHealthy));
    }

    /** Returns the stopped base ranges that have given one of {@code viewRanges} no recent proof. */
    BitSet findStalledBaseRanges(int viewId, BitSet viewRanges, Clock clock) {
        ViewFeeds view = registry.findView(viewId);
        BitSet baseRanges = new BitSet();
        for (IncomingFeed feed : view == null ? List.<IncomingFeed>of() : view.getFeeds()) {
            boolean lacksRecentProof = feed.getGroups().stream()
                    .anyMatch(group -> group.getViewRanges().intersects(viewRanges)
                            && !group.getGateStatus().isFresh(clock, ServiceLimits.PREFERRED_PROOF_AGE_NANOS));
            baseRanges.set(feed.getBaseRange(), lacksRecentProof && stoppedRanges.containsRange(feed.getBaseRange()));
        }
        return baseRanges;
    }

    /** Notes that the status or the view ranges of one of the feed's groups have changed. */
    void markFeedChanged(IncomingFeed feed) {
        GateSummary summary = summariesByViewId.get(feed.getViewId());
        if (summary != null) {
            summary.markFeedChanged(feed);
        }
    }

    /** Notes that the view has other held ranges or feeds. */
    void invalidateSummary(int viewId) {
        summariesByViewId.remove(viewId);
    }

    void markDue(int viewId) {
        dueViewIds.add(viewId);
    }

    void markAllDue() {
        registry.listViews().forEach(view -> dueViewIds.add(view.getViewId()));
    }

    boolean hasDueStates() {
        return !dueViewIds.isEmpty();
    }

    /** Closes what the next batch closes, and returns the states to publish once the store holds that batch. */
    Map<Integer, GateState> prepareStates() {
        if (dueViewIds.isEmpty()) {
            return Map.of();
        }
        Map<Integer, GateState> states = new TreeMap<>();
        for (int viewId : dueViewIds) {
            ViewFeeds view = registry.findView(viewId);
            GateState state = view == null
                    ? GateState.EMPTY
                    : summariesByViewId
                            .computeIfAbsent(viewId, _ -> new GateSummary(view.getHeldRanges(), view.getFeeds()))
                            .computeState();
            gate.prepareState(viewId, shardIndex, state);
            states.put(viewId, state);
        }
        dueViewIds.clear();
        return states;
    }

    void publishStates(Map<Integer, GateState> states, ClusterClock clock) {
        states.forEach((viewId, state) -> {
            gate.startMoveHistories(viewId, shardIndex, state, clock);
            gate.trackUnprovenRanges(viewId, shardIndex, state, clock);
            gate.publishState(viewId, shardIndex, state);
        });
    }
}
