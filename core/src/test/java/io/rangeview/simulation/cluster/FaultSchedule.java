package io.rangeview.simulation.cluster;

import io.rangeview.cluster.DiskUsage;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.flow.LoadDirectory;
import io.rangeview.flow.LoadReport;
import io.rangeview.flow.NodePhase;
import io.rangeview.replication.RaftGroup;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.SimulatedStore;
import io.rangeview.simulation.SimulatedTransport;
import io.rangeview.simulation.Simulator;
import io.rangeview.storage.space.DiskReservations;
import io.rangeview.transport.Channel;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Causes random overlapping faults. Each ends by itself, some only after the views' staleness bound. */
final class FaultSchedule {
    private static final long MILLISECOND = 1_000_000;
    private static final long MAX_DURATION_NANOS = 16_000 * MILLISECOND;

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final SimulatedNetwork network;
    private final SplittableRandom random;
    private final Operator operator;
    private final ReplicaFaults replicaFaults;
    private final List<Fault> faults;
    private final long meanGapNanos;
    private int activeFaultCount;
    private long latestDurationNanos;
    private boolean isStopped;

    FaultSchedule(SimulatedCluster cluster, Scenario scenario) {
        this.cluster = cluster;
        this.simulator = cluster.getSimulator();
        this.network = cluster.getNetwork();
        this.random = simulator.getRandom().split();
        this.operator = new Operator(cluster);
        this.replicaFaults = new ReplicaFaults(cluster);
        this.faults = new ArrayList<>(scenario.drawFaults(random));
        this.meanGapNanos = simulator.drawDelayNanos(500 * MILLISECOND, 4_000 * MILLISECOND);
    }

    void start() {
        simulator.schedule((long) (random.nextExponential() * meanGapNanos), () -> {
            if (!isStopped && !faults.isEmpty()) {
                Fault fault = cluster.drawElement(faults);
                long logCount = cluster.getLoggedEventCount();
                latestDurationNanos = 0;
                cause(fault, cluster.drawMachine());
                // A fault whose precondition does not hold logs nothing.
                if (cluster.getLoggedEventCount() > logCount) {
                    cluster.countEvent(fault.name().toLowerCase(Locale.ROOT));
                    cluster.getOperatorStalls().recordFault(fault, latestDurationNanos);
                }
                start();
            }
        });
    }

    /**
     * As {@link #start}, but first fails voters of range 0 until it has a fenced survivor or, for {@link Scenario#REPLACEMENT_LOGS}, a logging
     * replacement. Random faults reach those states only in some seeds, because they may hit nodes that share no range.
     */
    void startWithSurvivor(Scenario scenario) {
        List<Machine> voters = cluster.getLatestMetadata().ranges().getFirst().getVoters().stream()
                .flatMap(nodeId -> cluster.getMachines().stream()
                        .filter(machine -> machine.getDisk().getNodeId() == nodeId))
                .toList();
        activeFaultCount++;
        if (scenario == Scenario.REPLACEMENT_LOGS) {
            replicaFaults.destroyTwoNodes(voters.subList(0, 2));
            cluster.getOperatorStalls().recordFault(Fault.TWO_DEAD_NODES_WITHOUT_SNAPSHOTS, 0);
            network.setFilter((_, _, channel, _) -> channel == Channel.SNAPSHOT);
            startAfterEvent(
                    "logging_replacement",
                    RaftGroup::hasLoggingReplacement,
                    () -> network.setFilter((_, _, _, _) -> false));
            return;
        }
        List<Machine> stopped = voters.subList(2, 2 + voters.size() / 2);
        Machine failed = voters.get(random.nextInt(2));
        cluster.logEvent("stop " + stopped + ", and then fail " + failed);
        cluster.getOperatorStalls().recordFault(Fault.FAILURE_DURING_RESTART, MAX_DURATION_NANOS);
        stopped.forEach(Machine::stopWhenSafe);
        simulator.schedule(6000 * MILLISECOND, () -> {
            failed.crash();
            stopped.forEach(Machine::crash);
            stopped.forEach(Machine::start);
            startAfterEvent("fenced_survivor", RaftGroup::isFencedSurvivor, failed::start);
        });
    }

    /** Polls until a group satisfies {@code filter}. It then counts {@code eventName}, starts the random faults, and runs {@code recovery} 5 s later. */
    private void startAfterEvent(String eventName, Predicate<RaftGroup> filter, Runnable recovery) {
        if (cluster.getMachines().stream().anyMatch(machine -> machine.hasGroup(filter))) {
            cluster.countEvent(eventName);
            start();
        } else if (!isStopped) {
            simulator.schedule(250 * MILLISECOND, () -> startAfterEvent(eventName, filter, recovery));
            return;
        }
        simulator.schedule(5000 * MILLISECOND, () -> {
            activeFaultCount--;
            recovery.run();
        });
    }

    void excludeSchemaChanges() {
        faults.removeAll(List.of(Fault.SCHEMA_CHANGE, Fault.TABLE_CHANGE));
    }

    /** Causes no more faults. */
    void stop() {
        isStopped = true;
    }

    boolean hasActiveFault() {
        return activeFaultCount > 0;
    }

    private void cause(Fault fault, Machine machine) {
        SimulatedProcess process = machine.getProcess();
        SimulatedDisk disk = machine.getDisk();
        switch (fault) {
            case CRASH -> crash(machine);
            case CRASH_ALL -> {
                if (random.nextInt(3) == 0) {
                    cluster.getMachines().forEach(this::crash);
                }
            }
            case PAUSE -> {
                process.pause();
                undoLater("pause of " + machine, process::resume);
            }
            case CLOCK_JUMP -> {
                long offsetMicros = (random.nextBoolean() ? 1 : -1) * simulator.drawDelayNanos(1_000, 600_000_000);
                cluster.getClockFaults().stepClock(machine, offsetMicros);
                undoLater(
                        "clock offset of " + offsetMicros + " us on " + machine,
                        () -> cluster.getClockFaults().correctClock(machine));
            }
            case SLOW_DISK -> {
                disk.setMaxLatencyNanos(simulator.drawDelayNanos(20 * MILLISECOND, 500 * MILLISECOND));
                undoLater("slow disk on " + machine, () -> disk.setMaxLatencyNanos(2 * MILLISECOND));
            }
            case SLOW_CPU -> {
                process.getProcessor().setCostFactor(random.nextDouble(10, 100));
                undoLater(
                        "slow CPU on " + machine, () -> process.getProcessor().setCostFactor(cluster.getCostFactor()));
            }
            case SLOW_WORKERS -> {
                process.setWorkerDelayNanos(random.nextLong(500 * MILLISECOND, 7_000 * MILLISECOND));
                undoLater("slow workers on " + machine, () -> process.setWorkerDelayNanos(0));
            }
            case SLOW_LINK -> {
                network.setSlowLink(
                        machine.getAddress(), simulator.drawDelayNanos(20 * MILLISECOND, 400 * MILLISECOND), 0.05);
                undoLater("slow link of " + machine, () -> network.clearSlowLink(machine.getAddress()));
            }
            case WRITE_STALL -> {
                SimulatedStore store = random.nextBoolean() ? disk.getBaseStore() : disk.getViewStore();
                store.setNearWriteStall(true);
                undoLater("write stall on " + machine, () -> store.setNearWriteStall(false));
            }
            case PARTITION, ONE_WAY_PARTITION -> partition(machine, fault == Fault.ONE_WAY_PARTITION);
            case MESSAGE_LOSS -> {
                network.setLossProbability(random.nextDouble(0.3));
                undoLater("message loss", () -> network.setLossProbability(0));
            }
            case CHANNEL_LOSS -> {
                Channel lostChannel = cluster.drawElement(List.of(Channel.values()));
                network.setFilter(
                        (_, receiverId, channel, _) -> receiverId == disk.getNodeId() && channel == lostChannel);
                undoLater("loss of " + lostChannel + " to " + machine, () -> network.setFilter((_, _, _, _) -> false));
            }
            case DUPLICATION -> {
                network.setDuplicationProbability(random.nextDouble(0.3));
                undoLater("duplication", () -> network.setDuplicationProbability(0));
            }
            case DELAY -> {
                network.setMaxDelayNanos(simulator.drawDelayNanos(10 * MILLISECOND, 1_000 * MILLISECOND));
                undoLater("message delay", () -> network.setMaxDelayNanos(MILLISECOND));
            }
            case CONNECTION_RESET -> resetConnection(machine, cluster.drawMachine());
            case SCHEMA_CHANGE -> operator.createOrDropView();
            case TABLE_CHANGE -> operator.changeSecondTable();
            case LOST_MAJORITY -> replicaFaults.loseMajority();
            case SLOW_COPY -> {
                Duration delay = Duration.ofNanos(simulator.drawDelayNanos(10 * MILLISECOND, 500 * MILLISECOND));
                cluster.logEvent("delay each copy chunk of " + machine + " by " + delay);
                machine.callNode(node -> node.getFaultInjector().setCopyChunkDelay(delay));
            }
            case REBUILD -> operator.startJob(JobKind.REBUILD);
            case REPAIR -> operator.startJob(JobKind.REPAIR);
            case ADD_NODE -> replicaFaults.addNode();
            case REMOVE_NODE -> replicaFaults.removeNode(machine);
            case DEAD_NODE -> replicaFaults.destroyNode(machine);
            case TWO_DEAD_NODES -> replicaFaults.destroyTwoNodes(machine);
            case TWO_LOST_DISKS -> replicaFaults.loseTwoDisks(machine);
            case LAYOUT_CHANGE -> replicaFaults.changeLayout();
            case SITE_LOSS -> loseSite(drawSite());
            case PREFERRED_SITE_CHANGE -> changePreferredSite(machine, random.nextInt(4) == 0 ? null : drawSite());
            case EMPTY_DISK -> replicaFaults.emptyDisk(machine);
            case OLD_DISK -> replicaFaults.restoreOldDisk(machine);
            case SKIPPED_WRITE -> replicaFaults.skipWrite(machine);
            case STORED_DRIFT -> replicaFaults.damageRows(machine);
            case FULL_DISK ->
                (random.nextInt(3) == 0 ? cluster.getMachines() : List.of(machine)).forEach(this::fillDisk);
            case FAILURE_DURING_RESTART -> failNodeDuringRestart(machine);
            case TWO_DEAD_NODES_WITHOUT_SNAPSHOTS -> destroyTwoNodesWithoutSnapshots(machine);
            case OLD_DISK_OF_SURVIVOR -> new SurvivorFaults(cluster, replicaFaults).restoreOldDiskOfSurvivor();
            case DRIFT_OF_SURVIVOR -> new SurvivorFaults(cluster, replicaFaults).damageRowsOfSurvivor();
            case OLD_DISK_BESIDE_LAGGING_REPLICA ->
                new FenceFaults(cluster, replicaFaults).restoreOldDiskBesideLaggingReplica();
            case EXCUSED_SURVIVOR -> new FenceFaults(cluster, replicaFaults).excuseIsolatedSurvivor();
            case UNANNOUNCED_COMMIT -> new FenceFaults(cluster, replicaFaults).crashLeaderAfterUnannouncedCommit();
            case UNSYNCED_LEADER -> new FenceFaults(cluster, replicaFaults).crashLeaderWithUnsyncedEntries();
            case STALLED_REPLACEMENT -> new FenceFaults(cluster, replicaFaults).stallReplacement();
            case INTERRUPTED_BATCHES -> new FenceFaults(cluster, replicaFaults).interruptBatches();
            case VIEW_LAG -> {
                AtomicBoolean isActive = new AtomicBoolean(true);
                reportViewLag(
                        process,
                        new LoadReport(random.nextLong(1000, 4000) * MILLISECOND, NodePhase.SERVING, 100),
                        isActive);
                undoLater("reports of view lag to " + machine, () -> isActive.set(false));
            }
        }
    }

    private void crash(Machine machine) {
        if (machine.isAlive()) {
            machine.crash();
            undoLater("outage of " + machine, machine::start);
        }
    }

    private void failNodeDuringRestart(Machine failed) {
        if (hasActiveFault()) {
            return;
        }
        List<Machine> others = cluster.getMachines().stream()
                .filter(machine -> machine.isRunning() && !machine.equals(failed))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(others, random);
        int stoppedCount = Math.min(
                others.size(), cluster.getLatestMetadata().replicaLayout().getVoterCount() / 2);
        List<Machine> stopped = others.subList(0, stoppedCount);
        List<InetSocketAddress> runningAddresses = others.subList(stoppedCount, others.size()).stream()
                .map(Machine::getAddress)
                .toList();
        cluster.logEvent("stop " + stopped + ", and then fail " + failed);
        stopped.forEach(Machine::stopWhenSafe);
        long failureNanos = random.nextLong(500, 3000) * MILLISECOND;
        long returnNanos = failureNanos + random.nextLong(4000) * MILLISECOND;
        latestDurationNanos = returnNanos + random.nextLong(3000, 12_000) * MILLISECOND;
        activeFaultCount++;
        simulator.schedule(
                failureNanos,
                random.nextInt(3) == 0
                        ? () -> network.partition(List.of(failed.getAddress()), runningAddresses)
                        : failed::crash);
        simulator.schedule(
                returnNanos,
                () -> stopped.forEach(machine -> {
                    machine.crash();
                    machine.start();
                }));
        simulator.schedule(latestDurationNanos, () -> {
            if (cluster.getMachines().stream().anyMatch(machine -> machine.hasGroup(RaftGroup::isFencedSurvivor))) {
                cluster.countEvent("fenced_survivor");
            }
            cluster.logEvent("end the failure of " + failed);
            activeFaultCount--;
            network.healPartitions();
            failed.start();
        });
    }

    private void destroyTwoNodesWithoutSnapshots(Machine machine) {
        long logCount = cluster.getLoggedEventCount();
        replicaFaults.destroyTwoNodes(machine);
        if (cluster.getLoggedEventCount() == logCount) {
            return;
        }
        network.setFilter((_, _, channel, _) -> channel == Channel.SNAPSHOT);
        activeFaultCount++;
        simulator.schedule(random.nextLong(8000, 25_000) * MILLISECOND, () -> {
            if (cluster.getMachines().stream().anyMatch(other -> other.hasGroup(RaftGroup::hasLoggingReplacement))) {
                cluster.countEvent("logging_replacement");
            }
            cluster.logEvent("end the loss of snapshots");
            activeFaultCount--;
            network.setFilter((_, _, _, _) -> false);
        });
    }

    private String drawSite() {
        return cluster.drawElement(cluster.getLatestMetadata().listSites());
    }

    private void changePreferredSite(Machine machine, String site) {
        cluster.logEvent("set the preferred site to " + site);
        machine.callNode(node -> {
            var _ = node.getMetadataService().submit(new MetadataCommand.SetPreferredSite(site));
        });
    }

    private void loseSite(String site) {
        Map<Boolean, List<Machine>> machinesByLoss = cluster.getMachines().stream()
                .collect(Collectors.partitioningBy(machine -> {
                    Member member = cluster.getLatestMetadata()
                            .findMember(machine.getDisk().getNodeId());
                    return member != null && member.info().site().equals(site);
                }));
        if (random.nextBoolean()) {
            List<Machine> victims =
                    machinesByLoss.get(true).stream().filter(Machine::isAlive).toList();
            victims.forEach(Machine::crash);
            undoLater("outage of " + site, () -> victims.forEach(Machine::start));
        } else {
            network.partition(
                    machinesByLoss.get(true).stream().map(Machine::getAddress).toList(),
                    machinesByLoss.get(false).stream().map(Machine::getAddress).toList());
            undoLater("partition of " + site, network::healPartitions);
        }
    }

    private void fillDisk(Machine machine) {
        long freeBytes = random.nextLong(DiskReservations.MIN_BULK_HEADROOM_BYTES);
        machine.setFreeDiskBytes(() -> freeBytes);
        undoLater(
                "full disk on " + machine + ", with " + freeBytes + " bytes free",
                () -> machine.setDiskUsage(DiskUsage.UNLIMITED));
    }

    private void partition(Machine machine, boolean isOneWay) {
        List<InetSocketAddress> side = new ArrayList<>();
        List<InetSocketAddress> otherSide = new ArrayList<>();
        for (Machine other : cluster.getMachines()) {
            if (other.equals(machine) || random.nextInt(4) == 0) {
                side.add(other.getAddress());
            } else if (random.nextInt(6) > 0) {
                otherSide.add(other.getAddress());
            }
        }
        boolean isSwapped = random.nextBoolean();
        List<InetSocketAddress> sources = isSwapped ? otherSide : side;
        List<InetSocketAddress> destinations = isSwapped ? side : otherSide;
        if (isOneWay) {
            sources.forEach(source -> destinations.forEach(destination -> network.blockLink(source, destination)));
        } else {
            network.partition(sources, destinations);
        }
        undoLater("partition " + sources + (isOneWay ? " -> " : " <-> ") + destinations, network::healPartitions);
    }

    private void resetConnection(Machine machine, Machine peer) {
        cluster.logEvent("reset a connection between " + machine + " and " + peer);
        int shardIndex = random.nextInt(cluster.getShape().identity().shardCount());
        machine.getProcess()
                .getTransport(shardIndex)
                .resetConnection(peer.getDisk().getNodeId());
    }

    private void reportViewLag(SimulatedProcess process, LoadReport report, AtomicBoolean isActive) {
        process.schedule(LoadDirectory.TICK_NANOS, () -> {
            for (int shardIndex = 0; shardIndex < process.getShards().size(); shardIndex++) {
                SimulatedTransport transport = process.getTransport(shardIndex);
                for (long peerId : transport.getReachablePeers()) {
                    transport.injectMessage(peerId, Channel.LOAD, report.toBytes());
                }
            }
            if (isActive.get()) {
                reportViewLag(process, report, isActive);
            }
        });
    }

    private void undoLater(String description, Runnable undo) {
        cluster.logEvent("begin " + description);
        long durationNanos = random.nextBoolean()
                ? random.nextLong(MAX_DURATION_NANOS)
                : simulator.drawDelayNanos(10 * MILLISECOND, MAX_DURATION_NANOS);
        latestDurationNanos = Math.max(latestDurationNanos, durationNanos);
        activeFaultCount++;
        simulator.schedule(durationNanos, () -> {
            cluster.logEvent("end " + description);
            activeFaultCount--;
            undo.run();
        });
    }
}
