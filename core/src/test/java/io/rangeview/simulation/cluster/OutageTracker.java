package io.rangeview.simulation.cluster;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobState;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.transport.Transport;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks the cause of every failed job. A job may fail only by naming a node that, while the job existed, some other node
 * had been unable to reach for {@code node_down_timeout}, and could not have replaced: a second member was unreachable
 * too, or there was no spare member. Reachability comes from the simulated transports.
 */
final class OutageTracker {
    private static final long POLL_INTERVAL_NANOS = 100_000_000;
    /** A node samples reachability, so it may miss a return that is shorter than this. */
    private static final long SAMPLING_TOLERANCE_NANOS = 400_000_000;
    /** The metadata leader keeps its timers through a pause of its own process that is no longer than this. */
    private static final long MAX_OBSERVATION_GAP_NANOS = 1_000_000_000;
    /** The planner may have made its decision this long before the job appeared in any node's metadata. */
    private static final long DECISION_TOLERANCE_NANOS = 2_000_000_000;

    private static final class Outage {
        long startNanos;
        long endNanos;
        /** Whether the observer has not seen the node reachable since {@code endNanos}. */
        boolean isOpen;
    }

    private final SimulatedCluster cluster;
    private final Map<Long, Long> firstSeenNanosByJobId = new HashMap<>();
    private final Map<String, Long> lastIrreplaceableNanosByAddress = new HashMap<>();

    OutageTracker(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Records what the machine's current process can reach, and checks the jobs in its metadata, until it ends. */
    void observe(Machine machine) {
        SimulatedProcess process = machine.getProcess();
        Transport transport = process.getTransport(0);
        Map<Long, Outage> outages = new HashMap<>();
        transport.addPeerListener((nodeId, isReachable) -> extendOutage(outages, nodeId).isOpen = !isReachable);
        process.getShard(0).loop().scheduleRepeatedly(POLL_INTERVAL_NANOS, () -> {
            ClusterMetadata metadata = machine.getMetadata();
            recordOutages(metadata, transport, outages);
            metadata.jobs().forEach(this::checkJob);
        });
    }

    private void recordOutages(ClusterMetadata metadata, Transport transport, Map<Long, Outage> outages) {
        long timeoutNanos = cluster.getShape().nodeDownTimeout().toNanos();
        for (Member member : metadata.members()) {
            if (!transport.isReachable(member.getId())) {
                extendOutage(outages, member.getId()).isOpen = true;
            }
        }
        for (Member member : metadata.members()) {
            Outage outage = outages.get(member.getId());
            if (isRecent(outage)
                    && outage.endNanos - outage.startNanos >= timeoutNanos - SAMPLING_TOLERANCE_NANOS
                    && !canReplace(member, metadata, outages)) {
                lastIrreplaceableNanosByAddress.put(member.info().address(), getNowNanos());
            }
        }
    }

    private boolean canReplace(Member member, ClusterMetadata metadata, Map<Long, Outage> outages) {
        int activeCount = 0;
        for (Member other : metadata.members()) {
            if (other.getId() != member.getId()) {
                if (isRecent(outages.get(other.getId()))) {
                    return false;
                }
                activeCount += other.isActive() ? 1 : 0;
            }
        }
        return activeCount >= RangePlacement.REPLICA_COUNT;
    }

    private Outage extendOutage(Map<Long, Outage> outages, long nodeId) {
        Outage outage = outages.get(nodeId);
        boolean wasObserverPaused =
                outage != null && outage.isOpen && getNowNanos() - outage.endNanos <= MAX_OBSERVATION_GAP_NANOS;
        if (!isRecent(outage) && !wasObserverPaused) {
            outage = new Outage();
            outage.startNanos = getNowNanos();
            outages.put(nodeId, outage);
        }
        outage.endNanos = getNowNanos();
        return outage;
    }

    private void checkJob(Job job) {
        long firstSeenNanos = firstSeenNanosByJobId.computeIfAbsent(job.id(), _ -> getNowNanos());
        // A backup or restore also fails because of its location, so its test states the expected outcome.
        if (job.state() != JobState.FAILED || job.getKind().hasDriver()) {
            return;
        }
        boolean hasCause = lastIrreplaceableNanosByAddress.entrySet().stream()
                .anyMatch(node -> node.getValue() >= firstSeenNanos - DECISION_TOLERANCE_NANOS
                        && job.failure().startsWith("node " + node.getKey() + " is down and its replicas cannot be"));
        if (!hasCause) {
            throw new AssertionError("a job failed without cause: " + job);
        }
    }

    private boolean isRecent(Outage outage) {
        return outage != null && getNowNanos() - outage.endNanos <= SAMPLING_TOLERANCE_NANOS;
    }

    private long getNowNanos() {
        return cluster.getSimulator().getNowNanos();
    }
}
