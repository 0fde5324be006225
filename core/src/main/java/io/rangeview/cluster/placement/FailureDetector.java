package io.rangeview.cluster.placement;

import static io.rangeview.cluster.placement.VoterSelector.countMatches;

import io.rangeview.cluster.DiskUsage;
import io.rangeview.cluster.LeaveCause;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.NodeFailure;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.cluster.SlowNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/**
 * Tells dead nodes from outages, and finds the disks that stay full and the replicas that stay behind. Not thread-safe.
 *
 * <p>A node is dead when it has been unreachable for the timeout without being part of an outage. An outage is more
 * than a fifth of the cluster, or more than half of a rack or site, being unreachable; as many nodes as the {@link ReplicaLayout} tolerates are one only
 * if they are a whole site. Copying an
 * outage's share would overload the survivors and is wasted when the nodes return.
 */
public final class FailureDetector {
    private static final int OUTAGE_DIVISOR = 5;

    /** Long enough to connect to a member that is running. */
    private static final long RECONNECT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final long timeoutNanos;
    private final Map<Long, Long> downSinceNanos = new TreeMap<>();

    /** Like {@code downSinceNanos}, but restarted by a long outage, so that the last node to return is not dead at once. */
    private final Map<Long, Long> isolatedSinceNanos = new TreeMap<>();

    /** When each member of {@code isolatedSinceNanos} became part of the current outage. */
    private final Map<Long, Long> outageSinceNanos = new TreeMap<>();

    private final Map<Long, Long> fullSinceNanos = new TreeMap<>();

    /** The fewest replicas that a node has had behind, and since when. */
    private record Lag(int replicaCount, long sinceNanos) {}

    private final Map<Long, Lag> lagsByNodeId = new TreeMap<>();

    public FailureDetector(Duration nodeDownTimeout) {
        timeoutNanos = nodeDownTimeout.toNanos();
    }

    /** Discards all observations. */
    public void resetTimers() {
        downSinceNanos.clear();
        isolatedSinceNanos.clear();
        outageSinceNanos.clear();
        fullSinceNanos.clear();
        lagsByNodeId.clear();
    }

    /** Leaves the last {@code unobservedNanos} out of all timers, and lets none expire before a reconnect is possible. */
    public void postponeTimeouts(long unobservedNanos, long nowNanos) {
        long maxElapsedNanos = Math.max(0, timeoutNanos - RECONNECT_NANOS);
        for (Map<Long, Long> timers : List.of(downSinceNanos, isolatedSinceNanos)) {
            timers.replaceAll((_, sinceNanos) ->
                    nowNanos - Math.clamp(nowNanos - sinceNanos - unobservedNanos, 0, maxElapsedNanos));
        }
    }

    /** Records one observation of {@code members} and returns their health. */
    public ClusterHealth observeMembers(
            List<Member> members,
            ReplicaLayout layout,
            LongPredicate isReachable,
            Map<Long, DiskUsage> diskUsages,
            long nowNanos) {
        Map<Long, Duration> downDurations = new TreeMap<>();
        for (Member member : members) {
            if (!isReachable.test(member.getId())) {
                long sinceNanos = downSinceNanos.computeIfAbsent(member.getId(), _ -> nowNanos);
                downDurations.put(member.getId(), Duration.ofNanos(nowNanos - sinceNanos));
            }
        }
        downSinceNanos.keySet().retainAll(downDurations.keySet());

        List<Long> isolatedIds = listIsolatedFailures(members, layout, downDurations.keySet());
        updateOutages(isolatedIds, nowNanos);
        List<Long> deadNodeIds = new ArrayList<>();
        for (long nodeId : isolatedIds) {
            if (nowNanos - isolatedSinceNanos.computeIfAbsent(nodeId, _ -> nowNanos) >= timeoutNanos) {
                deadNodeIds.add(nodeId);
            }
        }
        return new ClusterHealth(
                downDurations,
                deadNodeIds,
                new TreeMap<>(diskUsages),
                List.of(),
                List.of(),
                observeDisks(diskUsages, nowNanos),
                (_, _) -> false,
                Map.of(),
                List.of());
    }

    /**
     * Returns {@link ClusterHealth#laggingNodeIds}. A node that has returned catches up range by range, and each restarts its timeout. After the
     * timeout, a node stays among them until no replica is behind.
     */
    public List<Long> observeSlowNodes(Map<Long, SlowNode> slowNodes, long nowNanos) {
        Map<Long, Lag> previousLags = Map.copyOf(lagsByNodeId);
        lagsByNodeId.clear();
        List<Long> laggingNodeIds = new ArrayList<>();
        slowNodes.forEach((nodeId, node) -> {
            var newLag = new Lag(node.behindRanges().size(), nowNanos);
            Lag lag = previousLags.getOrDefault(nodeId, newLag);
            if (newLag.replicaCount() == 0) {
                return;
            }
            if (nowNanos - lag.sinceNanos() >= timeoutNanos) {
                laggingNodeIds.add(nodeId);
            } else if (newLag.replicaCount() < lag.replicaCount()) {
                lag = newLag;
            }
            lagsByNodeId.put(nodeId, lag);
        });
        return laggingNodeIds;
    }

    /** Returns {@link ClusterHealth#fullNodeIds}. A node stays among them until it has room to catch up. */
    private List<Long> observeDisks(Map<Long, DiskUsage> diskUsages, long nowNanos) {
        fullSinceNanos.keySet().retainAll(diskUsages.keySet());
        List<Long> fullNodeIds = new ArrayList<>();
        diskUsages.forEach((nodeId, usage) -> {
            Long sinceNanos = fullSinceNanos.get(nodeId);
            if (sinceNanos != null && nowNanos - sinceNanos >= timeoutNanos && DiskBudget.isNearlyFull(usage)) {
                fullNodeIds.add(nodeId);
            } else if (usage.freeBytes() == 0) {
                fullSinceNanos.putIfAbsent(nodeId, nowNanos);
            } else {
                fullSinceNanos.remove(nodeId);
            }
        });
        return fullNodeIds;
    }

    /** In a small cluster, a pause or restart of a second node is an outage. One that short restarts no timeout. */
    private void updateOutages(List<Long> isolatedIds, long nowNanos) {
        long maxOutageNanos = Math.max(RECONNECT_NANOS, timeoutNanos / 10);
        isolatedSinceNanos
                .keySet()
                .removeIf(nodeId -> !downSinceNanos.containsKey(nodeId)
                        || nowNanos - outageSinceNanos.getOrDefault(nodeId, nowNanos) > maxOutageNanos);
        isolatedSinceNanos.keySet().forEach(nodeId -> outageSinceNanos.putIfAbsent(nodeId, nowNanos));
        outageSinceNanos
                .keySet()
                .removeIf(nodeId -> !isolatedSinceNanos.containsKey(nodeId) || isolatedIds.contains(nodeId));
    }

    /** Returns the members that were unreachable in the last observation. */
    public List<NodeFailure> listFailures(long nowNanos) {
        List<NodeFailure> failures = new ArrayList<>();
        downSinceNanos.forEach((nodeId, sinceNanos) -> {
            Long timeoutStartNanos = outageSinceNanos.containsKey(nodeId) ? null : isolatedSinceNanos.get(nodeId);
            Long remainingMillis = timeoutStartNanos == null
                    ? null
                    : TimeUnit.NANOSECONDS.toMillis(Math.max(0, timeoutNanos - (nowNanos - timeoutStartNanos)));
            failures.add(
                    new NodeFailure(nodeId, TimeUnit.NANOSECONDS.toMillis(nowNanos - sinceNanos), remainingMillis));
        });
        return failures;
    }

    /** Returns the active members among {@code downIds} that are not part of an outage. */
    static List<Long> listIsolatedFailures(List<Member> members, ReplicaLayout layout, Set<Long> downIds) {
        // A member that timed out still counts, so that an outage that spreads slowly is recognized.
        List<Member> counted = members.stream()
                .filter(member -> member.isActive() || member.leaveCause() == LeaveCause.DOWN_TIMEOUT)
                .toList();
        List<Member> down = counted.stream()
                .filter(member -> downIds.contains(member.getId()))
                .toList();
        int toleratedCount = layout.getToleratedFailureCount();
        if (down.size() > Math.max(toleratedCount, counted.size() / OUTAGE_DIVISOR)) {
            return List.of();
        }
        List<Long> isolatedIds = new ArrayList<>();
        for (Member member : down) {
            long rackSize = countMatches(counted, member, NodeInfo::getQualifiedRack);
            long siteSize = countMatches(counted, member, NodeInfo::site);
            long siteDownCount = countMatches(down, member, NodeInfo::site);
            boolean isRackOutage =
                    countMatches(down, member, NodeInfo::getQualifiedRack) > Math.max(toleratedCount, rackSize / 2);
            boolean isSiteOutage = siteSize < counted.size()
                    && (siteDownCount == siteSize || siteDownCount > Math.max(toleratedCount, siteSize / 2));
            if (member.isActive() && !isRackOutage && !isSiteOutage) {
                isolatedIds.add(member.getId());
            }
        }
        return isolatedIds;
    }
}
