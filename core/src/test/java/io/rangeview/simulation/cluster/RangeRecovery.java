package io.rangeview.simulation.cluster;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.node.NodeStatus;
import io.rangeview.replication.QuorumStatus;
import io.rangeview.replication.QuorumStatus.WaitCause;
import io.rangeview.simulation.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The two cases in which an operator overrides a range: a lost majority, and two replicas that disagree. */
public final class RangeRecovery {
    private static final long SECOND = 1_000_000_000;
    /** How long a wait must last, with no fault active, before the operator acts. */
    private static final long WAIT_TIMEOUT_NANOS = 20 * SECOND;

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final Operator operator;

    /** The time since which the status has listed each range as waiting for an intact copy. */
    private final Map<Integer, Long> waitStartNanosByRange = new TreeMap<>();

    public RangeRecovery(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.simulator = cluster.getSimulator();
        this.operator = new Operator(cluster);
    }

    /**
     * Destroys two replicas of a range while its third may lag, overrides every range that has lost its majority, and
     * replaces the two nodes. The cluster must be healthy, with five metadata voters and no other fault.
     */
    void loseMajority(List<Machine> lostMachines, Machine survivor, Runnable callback) {
        long sinceNanos = simulator.getNowNanos() - SECOND;
        if (simulator.drawBoolean(0.7)) {
            survivor.crash();
            cluster.getOperatorStalls().recordFault(Fault.CRASH, 0);
        }
        simulator.schedule(simulator.getRandom().nextLong(SECOND * 3 / 2), () -> {
            ClusterMetadata metadata = cluster.getLatestMetadata();
            List<Long> lostIds = lostMachines.stream()
                    .map(machine -> machine.getDisk().getNodeId())
                    .toList();
            List<Integer> ranges = IntStream.range(0, metadata.ranges().size())
                    .filter(range -> metadata.ranges().get(range).replicas().containsAll(lostIds))
                    .boxed()
                    .toList();
            lostMachines.forEach(Machine::retire);
            cluster.getOperatorStalls().recordNodeLoss();
            cluster.recordLoss(ranges, sinceNanos);
            cluster.getOperatorStalls()
                    .recordStall(OperatorStalls.Kind.RECOVER_RANGE, "ranges " + ranges + " have no majority");
            survivor.start();
            for (int range : ranges) {
                RangePlacement placement = metadata.ranges().get(range);
                long survivorId = placement.replicas().stream()
                        .filter(nodeId -> !lostIds.contains(nodeId))
                        .findFirst()
                        .orElseThrow();
                // After the request timeout, so that no coordinator retries a write of the old epoch.
                simulator.schedule(3 * SECOND, () -> overrideRange(range, placement.epoch(), survivorId, false));
            }
            simulator.schedule(simulator.getRandom().nextLong(4 * SECOND, 6 * SECOND), () -> {
                lostIds.forEach(_ -> cluster.addMachine().start());
                lostIds.forEach(this::removeNode);
                Machine restarted = simulator.drawBoolean(0.5) ? survivor : cluster.drawMachine();
                restarted.crash();
                cluster.getOperatorStalls().recordFault(Fault.CRASH, 0);
                simulator.schedule(SECOND / 2, restarted::start);
                callback.run();
            });
        });
    }

    /**
     * Follows "Drift" in docs/operations.md for each range whose wait the status has listed for {@link #WAIT_TIMEOUT_NANOS}. All nodes must
     * be running. The model allows no loss, so a wrong choice fails the run, as does a stall that the status does not list.
     */
    public void resolveListedWaits(Clients clients) {
        List<NodeStatus> statuses = operator.listStatuses();
        List<Integer> ranges = statuses.stream()
                .flatMap(status -> status.quorums().stream())
                .filter(quorum -> quorum.waitCause() == WaitCause.UNCONFIRMED_SOURCE
                        || quorum.waitCause() == WaitCause.DAMAGED_ROWS)
                .map(QuorumStatus::groupId)
                .distinct()
                .toList();
        waitStartNanosByRange.keySet().retainAll(ranges);
        for (int range : ranges) {
            long startNanos = waitStartNanosByRange.computeIfAbsent(range, _ -> simulator.getNowNanos());
            if (simulator.getNowNanos() - startNanos >= WAIT_TIMEOUT_NANOS) {
                keepServingReplica(range, statuses, clients);
                waitStartNanosByRange.remove(range);
                return;
            }
        }
    }

    /** Keeps a serving replica that the status does not call damaged. The choice between two is random. */
    private void keepServingReplica(int range, List<NodeStatus> statuses, Clients clients) {
        List<Long> servingIds = statuses.stream()
                .filter(status -> status.replicas().stream()
                        .anyMatch(replica -> replica.range() == range && replica.isServing() && !replica.isWitness()))
                .filter(status -> status.quorums().stream()
                        .noneMatch(quorum -> quorum.groupId() == range && quorum.waitCause() == WaitCause.DAMAGED_ROWS))
                .map(NodeStatus::nodeId)
                .toList();
        String description =
                "range " + range + " waits for an intact copy, and its undamaged serving replicas are " + servingIds;
        cluster.logEvent(description);
        cluster.getOperatorStalls().recordStall(OperatorStalls.Kind.RECOVER_RANGE_KEEP, description);
        cluster.getRangeDrift().recordOverride(range, description);
        if (servingIds.isEmpty()) {
            throw new AssertionError(description);
        }
        clients.setSuspended(true);
        simulator.runFor(Duration.ofSeconds(5));
        overrideRange(
                range, cluster.getLatestMetadata().ranges().get(range).epoch(), cluster.drawElement(servingIds), true);
        simulator.runFor(Duration.ofSeconds(5));
        clients.setSuspended(false);
    }

    private void overrideRange(int range, int epoch, long survivorId, boolean isForced) {
        if (cluster.getLatestMetadata().ranges().get(range).epoch() == epoch) {
            operator.submit(new MetadataCommand.OverrideRange(range, epoch, survivorId, isForced));
            simulator.schedule(SECOND, () -> overrideRange(range, epoch, survivorId, isForced));
        }
    }

    private void removeNode(long nodeId) {
        if (cluster.getLatestMetadata().findMember(nodeId) != null) {
            operator.removeNode(nodeId);
            simulator.schedule(SECOND, () -> removeNode(nodeId));
        }
    }
}
