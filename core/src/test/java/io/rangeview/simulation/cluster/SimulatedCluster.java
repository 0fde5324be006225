package io.rangeview.simulation.cluster;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.node.NodeStatus;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.Simulator;
import io.rangeview.simulation.model.History;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The machines of one run, its history, and the facts about injected drift that the checkers need. */
final class SimulatedCluster {
    private static final Logger LOGGER = LoggerFactory.getLogger(SimulatedCluster.class);

    private final Simulator simulator;
    private final SimulatedNetwork network;
    private final ClusterShape shape;
    private final long founderId;
    private final List<Machine> machines = new ArrayList<>();
    private final History history = new History();
    private boolean hadOutage;
    private boolean isDriftInjected;
    private long damageEndNanos = -1;

    SimulatedCluster(Simulator simulator) {
        this(simulator, ClusterShape.draw(simulator.getRandom()));
    }

    SimulatedCluster(Simulator simulator, ClusterShape shape) {
        this.simulator = simulator;
        this.network = new SimulatedNetwork(simulator);
        this.shape = shape;
        for (int index = 0; index < shape.identity().initialNodeCount(); index++) {
            addMachine();
        }
        this.founderId = machines.getFirst().getDisk().getNodeId();
    }

    /** Adds a machine with an empty disk, without starting it. */
    Machine addMachine() {
        machines.add(new Machine(this, machines.size(), new SimulatedDisk(simulator)));
        return machines.getLast();
    }

    /** Returns the machines that are not retired. */
    List<Machine> getMachines() {
        return machines.stream().filter(machine -> !machine.isRetired()).toList();
    }

    Machine drawMachine() {
        return drawElement(getMachines());
    }

    <T> T drawElement(List<T> elements) {
        return elements.get(simulator.getRandom().nextInt(elements.size()));
    }

    List<InetSocketAddress> getSeedAddresses() {
        return machines.stream().map(Machine::getAddress).toList();
    }

    /** Returns the most recent metadata that any machine has. */
    ClusterMetadata getLatestMetadata() {
        return getMachines().stream()
                .map(Machine::getMetadata)
                .max(Comparator.comparingLong(ClusterMetadata::version))
                .orElseThrow();
    }

    /** Fails if the node reports drift that nobody injected: self-healing must not hide a bug. */
    void checkStatus(Machine machine) {
        NodeStatus status = machine.getStatus();
        if (status != null
                && !isDriftInjected
                && status.counters().get("drifted_base_replicas")
                                + status.counters().get("drifted_segments")
                        > 0) {
            throw new AssertionError(machine + " found drift, but none was injected: " + status.counters());
        }
    }

    /** Records a fault that can make a node seem down for longer than the node timeout. */
    void markOutage() {
        hadOutage = true;
    }

    boolean hadOutage() {
        return hadOutage;
    }

    void markDriftInjected() {
        isDriftInjected = true;
    }

    /** Stored rows are wrong by construction from now until {@link #markRepaired}. */
    void markDamaged() {
        damageEndNanos = Long.MAX_VALUE;
    }

    void markRepaired() {
        damageEndNanos = simulator.getNowNanos();
    }

    /** Returns whether damaged rows may have existed at any time from {@code timeNanos} until now. */
    boolean wasDamagedSince(long timeNanos) {
        return timeNanos <= damageEndNanos;
    }

    void logEvent(String event) {
        LOGGER.info("{}", event);
    }

    Simulator getSimulator() {
        return simulator;
    }

    SimulatedNetwork getNetwork() {
        return network;
    }

    ClusterShape getShape() {
        return shape;
    }

    long getFounderId() {
        return founderId;
    }

    History getHistory() {
        return history;
    }
}
