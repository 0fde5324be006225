package io.rangeview.simulation.cluster;

import io.rangeview.replication.DiskRecords;
import io.rangeview.simulation.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The copies of disks that a run has taken, in any state of the cluster. */
final class DiskBackups {
    private final SimulatedCluster cluster;
    private final List<SimulatedDisk> copies = new ArrayList<>();

    DiskBackups(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    SimulatedDisk copyDisk(Machine machine) {
        cluster.logEvent("copy the disk of " + machine);
        copies.add(machine.getDisk().copy());
        return copies.getLast();
    }

    /** Returns a random copy of the machine's current node, or null. */
    @Nullable
    SimulatedDisk drawCopy(Machine machine) {
        List<SimulatedDisk> ownCopies = copies.stream()
                .filter(copy -> copy.getNodeId() == machine.getDisk().getNodeId())
                .toList();
        return ownCopies.isEmpty() ? null : cluster.drawElement(ownCopies);
    }

    /** Returns whether a peer has saved a later version of the copy's node, so that the copy must be detected. */
    boolean isContradicted(SimulatedDisk copy) {
        return IntStream.range(0, cluster.getShape().identity().shardCount()).anyMatch(shardIndex -> {
            DiskRecords records = new DiskRecords(copy, shardIndex);
            return cluster.getMachines().stream()
                    .anyMatch(peer -> records.isContradictedBy(new DiskRecords(peer.getDisk(), shardIndex)));
        });
    }
}
