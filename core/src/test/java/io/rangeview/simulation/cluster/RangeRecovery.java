package io.rangeview.simulation.cluster;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.node.NodeStatus;
import io.rangeview.simulation.Simulator;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.RangeKeyspace;
import java.time.Duration;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The two cases in which an operator overrides a range: a lost majority, and two replicas that disagree. */
final class RangeRecovery {
    private static final long SECOND = 1_000_000_000;
    /** How long a disagreement must last, with no fault active, before the operator acts. */
    private static final int DISAGREEMENT_TIMEOUT_SECONDS = 20;

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final Operator operator;

    /** A range whose only copies are one that skipped a write, serving or awaiting a snapshot, and {@code intactNodeId}. */
    private record Disagreement(int range, long intactNodeId) {}

    private enum ChainComparison {
        EQUAL,
        DIFFERENT,
        /** The change logs no longer overlap. */
        TRIMMED
    }

    RangeRecovery(SimulatedCluster cluster) {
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
            cluster.recordLoss(ranges, sinceNanos);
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
                simulator.schedule(SECOND / 2, restarted::start);
                callback.run();
            });
        });
    }

    /**
     * Overrides a range in which one replica has drifted and the third cannot get a snapshot, because the other two
     * contradict each other. Writes pause first, so the override must lose none. Any other stall is left alone.
     */
    void resolveDisagreement(Clients clients) {
        // A node that has just started has no polled status yet.
        simulator.runFor(Duration.ofSeconds(1));
        Disagreement disagreement = findDisagreement();
        for (int second = 0; second < DISAGREEMENT_TIMEOUT_SECONDS; second++) {
            if (disagreement == null || !disagreement.equals(findDisagreement())) {
                return;
            }
            simulator.runFor(Duration.ofSeconds(1));
        }
        cluster.countEvent("override_of_disagreement");
        clients.setSuspended(true);
        simulator.runFor(Duration.ofSeconds(5));
        int epoch =
                cluster.getLatestMetadata().ranges().get(disagreement.range()).epoch();
        overrideRange(disagreement.range(), epoch, disagreement.intactNodeId(), true);
        simulator.runFor(Duration.ofSeconds(5));
        clients.setSuspended(false);
    }

    private @Nullable Disagreement findDisagreement() {
        ClusterMetadata metadata = cluster.getLatestMetadata();
        for (int range = 0; range < metadata.ranges().size(); range++) {
            List<Machine> copies = listServingOrDriftedReplicas(metadata, range);
            List<Machine> intact =
                    copies.stream().filter(machine -> !machine.isSkipInjected()).toList();
            if (copies.size() == 2
                    && intact.size() == 1
                    && compareChains(metadata, range, copies) == ChainComparison.DIFFERENT) {
                return new Disagreement(range, intact.getFirst().getDisk().getNodeId());
            }
            Machine lastReplica = findContradictedLastReplica(metadata, range);
            if (lastReplica != null) {
                return new Disagreement(range, lastReplica.getDisk().getNodeId());
            }
        }
        return null;
    }

    /** Returns the range's only serving replica, if one that has reported drift awaits a snapshot and may have another chain. */
    private @Nullable Machine findContradictedLastReplica(ClusterMetadata metadata, int range) {
        List<Machine> serving = listReplicas(metadata, range, (_, replica) -> replica.isServing());
        List<Machine> drifted =
                listReplicas(metadata, range, (machine, replica) -> replica.isRestoring() && hasReportedDrift(machine));
        List<Machine> restoring = listReplicas(metadata, range, (_, replica) -> replica.isRestoring());
        boolean isContradicted = serving.size() == 1
                && restoring.size() == 2
                && serving.getFirst().hasUnresolvedMismatch(range)
                && drifted.stream()
                        .anyMatch(machine -> compareChains(metadata, range, List.of(serving.getFirst(), machine))
                                != ChainComparison.EQUAL);
        return isContradicted ? serving.getFirst() : null;
    }

    private static boolean hasReportedDrift(Machine machine) {
        return machine.getStatus().counters().get("drifted_base_replicas") > 0;
    }

    private List<Machine> listServingOrDriftedReplicas(ClusterMetadata metadata, int range) {
        return listReplicas(
                metadata,
                range,
                (machine, replica) -> replica.isServing() || (machine.isSkipInjected() && replica.isRestoring()));
    }

    private List<Machine> listReplicas(
            ClusterMetadata metadata, int range, BiPredicate<Machine, NodeStatus.Replica> isSelected) {
        return cluster.getMachines().stream()
                .filter(machine -> {
                    NodeStatus status = machine.getStatus();
                    return status != null
                            && metadata.ranges().get(range).replicas().contains(status.nodeId())
                            && status.replicas().stream()
                                    .anyMatch(replica -> replica.range() == range && isSelected.test(machine, replica));
                })
                .toList();
    }

    private static ChainComparison compareChains(ClusterMetadata metadata, int range, List<Machine> machines) {
        RangeKeyspace keyspace = new RangeKeyspace(metadata.getLayout(), range);
        List<ChangeLog> changeLogs = machines.stream()
                .map(machine -> new ChangeLog(machine.getDisk().getBaseStore(), keyspace))
                .toList();
        long index = changeLogs.stream()
                .map(ChangeLog::findLastRecord)
                .mapToLong(record -> record == null ? 0 : record.getLastIndex())
                .min()
                .orElseThrow();
        Long firstChain = changeLogs.getFirst().findChain(index);
        Long lastChain = changeLogs.getLast().findChain(index);
        if (firstChain == null || lastChain == null) {
            return ChainComparison.TRIMMED;
        }
        return firstChain.equals(lastChain) ? ChainComparison.EQUAL : ChainComparison.DIFFERENT;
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
