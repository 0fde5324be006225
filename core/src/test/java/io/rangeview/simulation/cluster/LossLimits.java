package io.rangeview.simulation.cluster;

import io.rangeview.replication.DiskRecords;
import io.rangeview.simulation.SimulatedDisk;
import java.util.List;
import java.util.stream.IntStream;

/** The two limits of old-disk detection, in journal/old-disk-detection.md. No fault is injected beyond them. */
final class LossLimits {
    private LossLimits() {}

    /**
     * Returns whether enough of the copy's witnesses have saved a later version. Otherwise the others and the copy have
     * the same disks as after a power loss of the cluster, and nothing can tell that the copy is old.
     */
    static boolean isDetectable(SimulatedCluster cluster, SimulatedDisk copy) {
        return listShards(cluster).allMatch(shardIndex -> {
            DiskRecords records = new DiskRecords(copy, shardIndex);
            List<Long> informedIds = cluster.getMachines().stream()
                    .map(Machine::getDisk)
                    .filter(disk -> records.isContradictedBy(new DiskRecords(disk, shardIndex)))
                    .map(SimulatedDisk::getNodeId)
                    .toList();
            return !records.hasWitnessMajority(nodeId -> !informedIds.contains(nodeId));
        });
    }

    /** Returns whether every other node could verify its disk after a restart if {@code lostMachines} never returned. */
    static boolean areDispensable(SimulatedCluster cluster, List<Machine> lostMachines) {
        List<SimulatedDisk> disks = cluster.getMachines().stream()
                .filter(machine -> !lostMachines.contains(machine))
                .map(Machine::getDisk)
                .toList();
        List<Long> remainingIds = disks.stream().map(SimulatedDisk::getNodeId).toList();
        return listShards(cluster)
                .allMatch(shardIndex -> disks.stream()
                        .allMatch(
                                disk -> new DiskRecords(disk, shardIndex).hasWitnessMajority(remainingIds::contains)));
    }

    private static IntStream listShards(SimulatedCluster cluster) {
        return IntStream.range(0, cluster.getShape().identity().shardCount());
    }
}
