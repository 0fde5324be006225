package io.rangeview.simulation.cluster;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.repair.DriftInjector;
import io.rangeview.repair.DriftKind;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.Simulator;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.table.row.Hashes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The faults that make a range's last replica wrong, so that only the rules of a survivor keep it from serving. Each is a lost copy. */
final class SurvivorFaults {
    private static final long SECOND = 1_000_000_000;

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final ReplicaFaults replicaFaults;

    SurvivorFaults(SimulatedCluster cluster, ReplicaFaults replicaFaults) {
        this.cluster = cluster;
        this.simulator = cluster.getSimulator();
        this.replicaFaults = replicaFaults;
    }

    /** One of three replicas is excluded. The second then fails, as the first returns and the third restarts from a disk that has that exclusion. */
    void restoreOldDiskOfSurvivor() {
        List<Machine> replicas = drawReplicas();
        if (replicas.size() != 3 || !replicaFaults.beginLoss("plan an old disk on the survivor of " + replicas)) {
            return;
        }
        Machine survivor = replicas.get(2);
        replicaFaults.crashFor(replicas.get(0), 8 * SECOND);
        simulator.schedule(5 * SECOND, () -> {
            // The flush lets the copy know that its whole log is committed.
            survivor.getDisk().getBaseStore().flush();
            SimulatedDisk copy = replicaFaults.copyDisk(survivor);
            simulator.schedule(3 * SECOND - 1, () -> {
                replicaFaults.crashFor(replicas.get(1), 12 * SECOND);
                replicaFaults.restoreCopy(survivor, copy);
            });
        });
    }

    /** Values change in the store of a running replica, at about the time at which both other replicas of one of its ranges crash. */
    void damageRowsOfSurvivor() {
        List<Machine> replicas = drawReplicas();
        if (!replicaFaults.beginLoss("damage rows on the survivor of " + replicas)) {
            return;
        }
        Machine survivor = replicas.getLast();
        long crashDelayNanos = simulator.drawDelayNanos(SECOND / 1000, SECOND);
        simulator.schedule(
                crashDelayNanos,
                () -> replicas.subList(0, replicas.size() - 1)
                        .forEach(replica -> replicaFaults.crashFor(replica, 10 * SECOND)));
        damageRows(survivor);
        simulator.schedule(
                crashDelayNanos + 11 * SECOND,
                () -> new Operator(cluster).repairEverything(() -> {
                    cluster.logEvent("the repair is done");
                    cluster.markRepaired();
                    replicaFaults.endLossOnceHealthy();
                }));
    }

    private void damageRows(Machine machine) {
        ClusterMetadata metadata = machine.getMetadata();
        Table table = metadata.schema().findTable(Shipments.TABLE.id());
        SimulatedDisk disk = machine.getDisk();
        cluster.markDriftInjected();
        cluster.markDamaged();
        Set<Long> oldHashes = hashRows(disk, table);
        int rowCount = simulator.getRandom().nextInt(4, 32);
        cluster.getRangeDrift()
                .recordDamagedBaseRows(DriftInjector.damageRows(
                        disk.getBaseStore(), disk.getViewStore(), metadata, table, DriftKind.STALE, rowCount));
        hashRows(disk, table).stream()
                .filter(hash -> !oldHashes.contains(hash))
                .forEach(cluster.getSurvivorChecker()::recordDamagedRow);
    }

    private static Set<Long> hashRows(SimulatedDisk disk, Table table) {
        KeyRange keys = RowKeys.getTokenKeyRange(table.id(), Long.MIN_VALUE, Long.MAX_VALUE);
        Set<Long> hashes = new HashSet<>();
        try (StoreIterator rows =
                disk.getBaseStore().openIterator(Family.ROWS, keys.start(), keys.end(), false, true)) {
            while (rows.next()) {
                hashes.add(Hashes.hashRow(rows.getKey(), rows.getValue()));
            }
        }
        return hashes;
    }

    /** Returns the replicas of a random range, in random order. */
    private List<Machine> drawReplicas() {
        List<Long> replicaIds =
                cluster.drawElement(cluster.getLatestMetadata().ranges()).replicas();
        List<Machine> replicas = new ArrayList<>(cluster.getMachines());
        replicas.removeIf(machine -> !replicaIds.contains(machine.getDisk().getNodeId()));
        Collections.shuffle(replicas, simulator.getRandom());
        return replicas;
    }
}
