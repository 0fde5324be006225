package io.rangeview.simulation.cluster;

import io.rangeview.cluster.RangePlacement;
import io.rangeview.replication.RaftGroup;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.Simulator;
import io.rangeview.transport.Channel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Sequences of faults in which one rule alone keeps a survivor from a wrong answer. Each has three nodes, unless it says otherwise. */
final class FenceFaults {
    private static final long MILLISECOND = 1_000_000;
    private static final long SECOND = 1000 * MILLISECOND;

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final SimulatedNetwork network;
    private final ReplicaFaults replicaFaults;
    private final Machine survivor;
    private final Machine partner;
    private final Machine restarted;

    FenceFaults(SimulatedCluster cluster, ReplicaFaults replicaFaults) {
        this.cluster = cluster;
        this.simulator = cluster.getSimulator();
        this.network = cluster.getNetwork();
        this.replicaFaults = replicaFaults;
        List<Machine> machines = new ArrayList<>(cluster.getMachines());
        Collections.shuffle(machines, simulator.getRandom());
        this.survivor = machines.get(0);
        this.partner = machines.get(1);
        this.restarted = machines.get(2);
    }

    /** The survivor misses writes without a bare majority, and the only other running node has lost them with its disk. */
    void restoreOldDiskBesideLaggingReplica() {
        if (!replicaFaults.beginLoss("isolate " + survivor + ", and plan an old disk on " + restarted)) {
            return;
        }
        isolateSurvivor();
        restarted.getDisk().getBaseStore().flush();
        SimulatedDisk copy = replicaFaults.copyDisk(restarted);
        simulator.schedule(3 * SECOND, () -> {
            replicaFaults.crashFor(partner, 12 * SECOND);
            replicaFaults.restoreCopy(restarted, copy);
            network.healPartitions();
        });
    }

    /** The survivor has a bare majority, but an operator lets the others continue without it. */
    void excuseIsolatedSurvivor() {
        if (!replicaFaults.beginLoss("exclude " + restarted + ", and then excuse " + survivor)) {
            return;
        }
        replicaFaults.crashFor(restarted, 6 * SECOND);
        simulator.schedule(6 * SECOND - 1, this::isolateSurvivor);
        simulator.schedule(9 * SECOND, () -> List.of(partner, restarted).forEach(ClusterFixtures::confirmDisks));
        simulator.schedule(18 * SECOND, () -> {
            network.healPartitions();
            replicaFaults.endLossOnceHealthy();
        });
    }

    /** The leader of a bare majority commits an entry and appends further ones, of which the survivor learns nothing before the leader crashes. */
    void crashLeaderAfterUnannouncedCommit() {
        if (replicaFaults.beginLoss("exclude " + restarted + ", and then silence " + partner)) {
            restarted.crash();
            simulator.schedule(6 * SECOND, () -> silenceAfterCommit(simulator.getNowNanos() + SECOND));
        }
    }

    /** The leader of a bare majority syncs nothing and then loses power, so the survivor may commit none of its later entries. */
    void crashLeaderWithUnsyncedEntries() {
        if (!replicaFaults.beginLoss("exclude " + restarted + ", and then stall the disk of " + partner)) {
            return;
        }
        restarted.crash();
        simulator.schedule(6 * SECOND, () -> {
            Map<Integer, Long> syncedIndexes = new HashMap<>();
            listRanges()
                    .filter(range -> survivor.hasGroup(
                            range, group -> group.getMembership().hasBareMajority()))
                    .forEach(range -> syncedIndexes.put(range, getLastIndex(partner, range)));
            partner.getDisk().setSyncDelayNanos(SECOND);
            simulator.schedule(300 * MILLISECOND, () -> {
                partner.getProcess().cutPower();
                partner.getDisk().setSyncDelayNanos(0);
                runOutage(() -> syncedIndexes.forEach(this::checkCommitIndex));
            });
        });
    }

    /** Two replicas of a range with witnesses die. Later no node that could replace them syncs, so no later write may be acknowledged. */
    void stallReplacement() {
        int range = simulator.getRandom().nextInt(cluster.getShape().identity().rangeCount());
        List<Machine> replicas = cluster.getMachines().stream()
                .filter(machine -> getPlacement(range)
                        .replicas()
                        .contains(machine.getDisk().getNodeId()))
                .toList();
        long logCount = cluster.getLoggedEventCount();
        if (replicas.size() == 3) {
            replicaFaults.destroyTwoNodes(replicas.subList(0, 2));
        }
        if (cluster.getLoggedEventCount() == logCount) {
            return;
        }
        network.setFilter((_, _, channel, _) -> channel == Channel.SNAPSHOT);
        for (int second = 6; second < 14; second++) {
            simulator.schedule(second * SECOND, () -> stallOtherDisks(range, replicas.getLast()));
        }
        simulator.schedule(14 * SECOND, () -> network.setFilter((_, _, _, _) -> false));
    }

    /** No node gets the requests of the others for a while, so logged batches stay unfinished beside view reads. */
    void interruptBatches() {
        cluster.logEvent("drop the requests to " + survivor);
        long nodeId = survivor.getDisk().getNodeId();
        long endNanos = simulator.getNowNanos() + 2 * SECOND;
        network.setFilter((_, receiverId, channel, _) ->
                channel == Channel.REQUEST && receiverId == nodeId && simulator.getNowNanos() < endNanos);
    }

    private void stallOtherDisks(int range, Machine leader) {
        if (!leader.hasGroup(range, RaftGroup::hasLoggingReplacement)) {
            return;
        }
        cluster.countEvent("stalled_replacement");
        RangePlacement placement = getPlacement(range);
        List<Machine> others = cluster.getMachines().stream()
                .filter(machine -> !machine.equals(leader))
                .filter(machine ->
                        !placement.witnesses().contains(machine.getDisk().getNodeId())
                                || (placement.move() != null
                                        && placement.move().targetId()
                                                == machine.getDisk().getNodeId()))
                .toList();
        others.forEach(machine -> machine.getDisk().setSyncDelayNanos(400 * MILLISECOND));
        cluster.getSurvivorChecker().limitAnswers(range, getLastIndex(leader, range), 400 * MILLISECOND);
        simulator.schedule(
                400 * MILLISECOND,
                () -> others.forEach(machine -> machine.getDisk().setSyncDelayNanos(0)));
    }

    private void silenceAfterCommit(long deadlineNanos) {
        boolean hasUnannouncedCommit = listRanges()
                .anyMatch(range -> partner.hasGroup(
                        range,
                        leader -> leader.isLeader()
                                && survivor.hasGroup(
                                        range, follower -> follower.getCommitIndex() < leader.getCommitIndex())));
        if (!hasUnannouncedCommit && simulator.getNowNanos() < deadlineNanos) {
            simulator.schedule(MILLISECOND / 20, () -> silenceAfterCommit(deadlineNanos));
            return;
        }
        long partnerId = partner.getDisk().getNodeId();
        network.setFilter((senderId, _, channel, _) -> senderId == partnerId && channel == Channel.RAFT);
        simulator.schedule(700 * MILLISECOND, () -> {
            partner.getProcess().kill();
            network.setFilter((_, _, _, _) -> false);
            runOutage(() -> {});
        });
    }

    private void runOutage(Runnable finalCheck) {
        restarted.start();
        simulator.schedule(8 * SECOND, () -> {
            if (survivor.hasGroup(RaftGroup::isFencedSurvivor)) {
                cluster.countEvent("fenced_survivor");
            }
            finalCheck.run();
            partner.start();
            replicaFaults.endLossOnceHealthy();
        });
    }

    private void checkCommitIndex(int range, long syncedIndex) {
        if (survivor.hasGroup(range, group -> group.getCommitIndex() > syncedIndex)) {
            throw new AssertionError(survivor + " has committed entries of range " + range + " after index "
                    + syncedIndex + ", which no other voter has synced");
        }
    }

    private void isolateSurvivor() {
        network.partition(List.of(survivor.getAddress()), List.of(partner.getAddress(), restarted.getAddress()));
    }

    private IntStream listRanges() {
        return IntStream.range(0, cluster.getShape().identity().rangeCount());
    }

    private RangePlacement getPlacement(int range) {
        return cluster.getLatestMetadata().ranges().get(range);
    }

    private static long getLastIndex(Machine machine, int range) {
        return machine.getProcess().getRaftLog().getGroup(range).lastIndex();
    }
}
