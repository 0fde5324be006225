package io.rangeview.simulation.cluster;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.cluster.placement.VoterSelector;
import io.rangeview.repair.DriftInjector;
import io.rangeview.repair.DriftKind;
import io.rangeview.schema.Table;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The faults that add, remove or damage a copy of the data. The promises cover one lost copy at a time, or two with five voters, so each loss
 * waits until the cluster has recovered from the one before. Crashes and network faults may overlap with all of them.
 */
final class ReplicaFaults {
    private static final long SECOND = 1_000_000_000;

    /** A command times out after 10 s, so its outcome is settled by then. */
    private static final long COMMAND_NANOS = 12 * SECOND;

    private static final int MAX_MACHINE_COUNT = 7;
    private static final int METADATA_VOTER_COUNT = 5;

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final Operator operator;
    private final DiskBackups backups;
    private boolean isCopyLost;
    private boolean isDoubleLoss;
    private long layoutSettledNanos;

    ReplicaFaults(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.simulator = cluster.getSimulator();
        this.operator = new Operator(cluster);
        this.backups = new DiskBackups(cluster);
        // A lagging replica may skip a write that the others applied before the fault.
        cluster.getRangeDrift().startComparingChains();
    }

    void addNode() {
        if (cluster.getMachines().size()
                < Math.max(MAX_MACHINE_COUNT, cluster.getShape().identity().initialNodeCount() + 1)) {
            cluster.addMachine().start();
        }
    }

    void removeNode(Machine machine) {
        if (cluster.getMachines().size() > getLayout().getVoterCount() && beginLoss("remove " + machine)) {
            operator.removeNode(machine.getDisk().getNodeId());
            simulator.schedule(COMMAND_NANOS, this::endLossOnceHealthy);
        }
    }

    void destroyNode(Machine machine) {
        if (beginLoss("destroy " + machine)) {
            destroyMachines(List.of(machine));
        }
    }

    void destroyTwoNodes(Machine first) {
        destroyTwoNodes(drawPair(first));
    }

    void destroyTwoNodes(List<Machine> machines) {
        if (beginDoubleLoss("destroy " + machines)) {
            destroyMachines(machines);
        }
    }

    /** The old copies are from the same moment, as those of a rack that is restored from snapshots. */
    void loseTwoDisks(Machine first) {
        List<Machine> machines = drawPair(first);
        if (!beginDoubleLoss("plan the loss of the disks of " + machines)) {
            return;
        }
        List<SimulatedDisk> disks = machines.stream()
                .map(machine -> simulator.drawBoolean(0.4)
                        ? new SimulatedDisk(simulator)
                        : backups.copyDisk(machine).copy())
                .toList();
        simulator.schedule(simulator.drawDelayNanos(SECOND / 100, 5 * SECOND), () -> {
            cluster.logEvent("replace the disks of " + machines);
            cluster.countEvent("two_disks_replaced");
            for (int index = 0; index < machines.size(); index++) {
                machines.get(index).replaceDisk(disks.get(index));
                simulator.schedule(simulator.drawDelayNanos(SECOND / 100, 3 * SECOND), machines.get(index)::start);
            }
            machines.forEach(machine -> machine.setOldDiskDetectionRequired(
                    machine.isOldDiskDetectionRequired() && backups.isContradicted(machine.getDisk())));
            simulator.schedule(8 * SECOND, this::endLossOnceHealthy);
        });
    }

    /** A cluster that has lost two copies needs all five replicas. */
    void changeLayout() {
        if (!isDoubleLoss) {
            operator.submit(new MetadataCommand.SetReplicaLayout(drawNextLayout()));
            layoutSettledNanos = simulator.getNowNanos() + COMMAND_NANOS;
        }
    }

    void emptyDisk(Machine machine) {
        if (beginLoss("empty the disk of " + machine)) {
            swapDisk(machine, new SimulatedDisk(simulator));
        }
    }

    /** Copies a disk at any moment, and restores that or an earlier copy if no other copy of the data is lost. */
    void restoreOldDisk(Machine machine) {
        SimulatedDisk earlierCopy = simulator.drawBoolean(0.3) ? backups.drawCopy(machine) : null;
        if (!beginLoss("plan an old disk on " + machine)) {
            cluster.getMachines().forEach(backups::copyDisk);
            return;
        }
        // The worst case: one peer misses what follows the copy, and is the only one there after the restore.
        Machine lagging = cluster.drawMachine();
        boolean isWorstCase = !lagging.equals(machine) && simulator.drawBoolean(0.6);
        long copyDelayNanos =
                simulator.drawBoolean(0.3) ? 0 : simulator.getRandom().nextLong(5 * SECOND);
        long restoreDelayNanos = copyDelayNanos + simulator.drawDelayNanos(SECOND / 100, 5 * SECOND);
        if (isWorstCase) {
            crashFor(lagging, restoreDelayNanos + SECOND);
        }
        simulator.schedule(copyDelayNanos, () -> {
            SimulatedDisk copy = earlierCopy == null ? backups.copyDisk(machine) : earlierCopy;
            simulator.schedule(restoreDelayNanos - copyDelayNanos, () -> {
                if (isWorstCase) {
                    cluster.getMachines().stream()
                            .filter(other -> !other.equals(machine) && !other.equals(lagging))
                            .forEach(other -> crashFor(other, 12 * SECOND));
                }
                restoreCopy(machine, copy);
            });
        });
    }

    void loseMajority() {
        if (VoterSelector.getExpectedVoterCount(cluster.getLatestMetadata().members(), getLayout())
                < METADATA_VOTER_COUNT) {
            addNode();
            return;
        }
        if (!beginLoss("plan the loss of a majority")) {
            return;
        }
        // The delay lets a new node become a metadata voter, and all followers catch up.
        simulator.schedule(3 * SECOND, () -> {
            List<Long> replicas =
                    cluster.drawElement(cluster.getLatestMetadata().ranges()).replicas();
            List<Machine> lostMachines = new ArrayList<>(cluster.getMachines());
            lostMachines.removeIf(
                    machine -> !replicas.contains(machine.getDisk().getNodeId()));
            Machine survivor = lostMachines.remove(simulator.getRandom().nextInt(lostMachines.size()));
            if (ClusterHealth.findReplicaProblem(cluster) == null) {
                cluster.logEvent("destroy " + lostMachines + ", leaving " + survivor);
                operator.confirmDisksWhileAwaited(lostMachines);
                new RangeRecovery(cluster).loseMajority(lostMachines, survivor, this::endLossOnceHealthy);
            } else {
                endLossOnceHealthy();
            }
        });
    }

    /** The skip happens at an unknown later time, so it is the run's last loss. */
    void skipWrite(Machine machine) {
        if (beginLoss("skip a write on " + machine)) {
            cluster.countEvent("write_skip");
            machine.skipWrite();
            Machine arbiter = cluster.drawMachine();
            if (!arbiter.equals(machine) && simulator.drawBoolean(0.3)) {
                crashFor(arbiter, 20 * SECOND);
            }
        }
    }

    /** Reads count again from the moment that the repair is done, which checks P3 and I10. */
    void damageRows(Machine machine) {
        ClusterMetadata metadata = machine.getMetadata();
        if (metadata.schema().tables().isEmpty()) {
            return;
        }
        Table table = cluster.drawElement(metadata.schema().tables());
        DriftKind kind = cluster.drawElement(List.of(DriftKind.values()));
        if (beginLoss("inject " + kind + " rows into " + table.name() + " on " + machine)) {
            machine.crash();
            cluster.markDriftInjected();
            cluster.markDamaged();
            SimulatedDisk disk = machine.getDisk();
            int rowCount = simulator.getRandom().nextInt(1, 4);
            List<Integer> ranges =
                    DriftInjector.damageRows(disk.getBaseStore(), disk.getViewStore(), metadata, table, kind, rowCount);
            if (!table.isView()) {
                cluster.getRangeDrift().recordDamagedBaseRows(ranges);
            }
            disk.getBaseStore().flush();
            disk.getViewStore().flush();
            machine.start();
            operator.repairEverything(() -> {
                cluster.logEvent("the repair is done");
                cluster.markRepaired();
                if (machine.isAlive() && simulator.drawBoolean(0.5)) {
                    machine.crash(); // It must not undo the repair.
                    machine.start();
                }
                endLossOnceHealthy();
            });
        }
    }

    private void destroyMachines(List<Machine> machines) {
        machines.forEach(Machine::retire);
        cluster.getOperatorStalls().recordNodeLoss();
        operator.confirmDisksWhileAwaited(machines);
        for (Machine machine : machines) {
            cluster.addMachine().start();
            if (simulator.drawBoolean(0.5) || isInLostSite(machine)) {
                simulator.schedule(
                        2 * SECOND, () -> operator.removeNode(machine.getDisk().getNodeId()));
            }
        }
        endLossOnceHealthy();
    }

    /** The share of a site without a remaining member moves only after an operator's removal. */
    private boolean isInLostSite(Machine machine) {
        ClusterMetadata metadata = cluster.getLatestMetadata();
        Member member = metadata.findMember(machine.getDisk().getNodeId());
        return member != null
                && cluster.getMachines().stream()
                        .map(other -> metadata.findMember(other.getDisk().getNodeId()))
                        .noneMatch(other -> other != null
                                && other.info().site().equals(member.info().site()));
    }

    private List<Machine> drawPair(Machine first) {
        return List.of(
                first,
                cluster.drawElement(cluster.getMachines().stream()
                        .filter(other -> !other.equals(first))
                        .toList()));
    }

    /** Only a cluster that has started with witnesses returns to them. */
    private ReplicaLayout drawNextLayout() {
        List<ReplicaLayout> layouts = Stream.of(
                        ReplicaLayout.THREE_REPLICAS,
                        ReplicaLayout.FIVE_REPLICAS,
                        cluster.getShape().identity().initialReplicaLayout())
                .distinct()
                .filter(layout -> !layout.equals(getLayout()))
                .toList();
        return layouts.size() == 1 ? layouts.getFirst() : cluster.drawElement(layouts);
    }

    private ReplicaLayout getLayout() {
        return cluster.getLatestMetadata().replicaLayout();
    }

    private boolean beginDoubleLoss(String description) {
        boolean hasBegun = getLayout().getToleratedFailureCount() == 2
                && simulator.getNowNanos() >= layoutSettledNanos
                && beginLoss(description);
        isDoubleLoss |= hasBegun;
        return hasBegun;
    }

    SimulatedDisk copyDisk(Machine machine) {
        return backups.copyDisk(machine);
    }

    void crashFor(Machine machine, long durationNanos) {
        if (machine.isAlive()) {
            machine.crash();
            cluster.getOperatorStalls().recordFault(Fault.CRASH, durationNanos);
            simulator.schedule(durationNanos, machine::start);
        }
    }

    void restoreCopy(Machine machine, SimulatedDisk copy) {
        if (machine.getDisk().getNodeId() != copy.getNodeId()) {
            endLossOnceHealthy();
            return;
        }
        boolean isContradicted = backups.isContradicted(copy);
        cluster.logEvent("restore the old disk of " + machine);
        cluster.countEvent(isContradicted ? "old_disk_restored" : "unrecorded_old_disk_restored");
        swapDisk(machine, copy.copy());
        machine.setOldDiskDetectionRequired(isContradicted);
    }

    private void swapDisk(Machine machine, SimulatedDisk disk) {
        machine.replaceDisk(disk);
        simulator.schedule(simulator.drawDelayNanos(SECOND / 100, 3 * SECOND), () -> {
            machine.start();
            simulator.schedule(5 * SECOND, this::endLossOnceHealthy);
        });
    }

    boolean beginLoss(String description) {
        if (isCopyLost || ClusterHealth.findReplicaProblem(cluster) != null) {
            return false;
        }
        cluster.logEvent(description);
        isCopyLost = true;
        return true;
    }

    void endLossOnceHealthy() {
        simulator.schedule(SECOND, () -> {
            if (ClusterHealth.findReplicaProblem(cluster) == null) {
                isCopyLost = false;
                isDoubleLoss = false;
            } else {
                endLossOnceHealthy();
            }
        });
    }
}
