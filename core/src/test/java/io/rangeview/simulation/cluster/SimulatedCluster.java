package io.rangeview.simulation.cluster;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.metadata.VersionSupport;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.node.NodeStatus;
import io.rangeview.runtime.Urgency;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.Table;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.Simulator;
import io.rangeview.simulation.model.History;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.log.RaftLogOptions;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The machines of one run, its history, and the facts about injected drift that the checkers need. */
public final class SimulatedCluster {
    private static final Logger LOGGER = LoggerFactory.getLogger(SimulatedCluster.class);

    private final Simulator simulator;
    private final MemoryBackupStorage backupStorage;
    private final SimulatedNetwork network;
    private final ClusterShape shape;
    private final RaftLogOptions logOptions;
    private final long founderId;
    private final List<Machine> machines = new ArrayList<>();
    private final Map<Integer, History> historiesByTableId = new TreeMap<>();
    private final Map<Integer, Long> dropNanosByTableId = new TreeMap<>();
    private final Map<String, Long> eventCounts = new TreeMap<>();
    private final ProofChecker proofChecker;
    private final RangeDrift rangeDrift;
    private final SurvivorChecker survivorChecker;
    private CatchUpListener catchUpListener = (_, _, _) -> {};
    private double costFactor;
    private final List<Machine> machinesWithAllowedMarks = new ArrayList<>();
    private boolean hasRangeFiles;
    private double workerPressure;
    private @Nullable SendOrderChecker sendOrderChecker;
    private Set<Urgency> inlineUrgencies = Set.of();
    private long loggedEventCount;
    private boolean isDriftExpected;
    private boolean isPollingEnabled = true;
    private final ClockFaults clockFaults = new ClockFaults(this);
    private final OperatorStalls operatorStalls;
    private long damageEndNanos = -1;
    private VersionSupport versionSupport = VersionSupport.DEFAULT;

    /** Learns that a machine has just stored a segment whose cursor is below its high-water mark. */
    interface CatchUpListener {
        void handleInexactSegment(Machine machine, Table view, int viewRange);
    }

    public SimulatedCluster(Simulator simulator, ClusterShape shape) {
        this(simulator, shape, SimulatedProcess.SMALL_LOG_OPTIONS);
    }

    SimulatedCluster(Simulator simulator, ClusterShape shape, RaftLogOptions logOptions) {
        this.simulator = simulator;
        this.backupStorage = new MemoryBackupStorage(simulator);
        this.network = new SimulatedNetwork(simulator);
        this.operatorStalls = new OperatorStalls(simulator);
        this.shape = shape;
        this.logOptions = logOptions;
        this.survivorChecker =
                new SurvivorChecker(this, new RangeLayout(shape.identity().rangeCount()));
        this.rangeDrift = new RangeDrift(new RangeLayout(shape.identity().rangeCount()));
        this.proofChecker =
                new ProofChecker(this, new RangeLayout(shape.identity().rangeCount()));
        for (int index = 0; index < shape.identity().initialNodeCount(); index++) {
            addMachine();
        }
        this.founderId = machines.getFirst().getDisk().getNodeId();
    }

    /** Returns a cluster for a test that makes its own writes and checks, so that the history cannot judge its rows. */
    static SimulatedCluster createWithoutHistory(Simulator simulator, ClusterShape shape, RaftLogOptions logOptions) {
        SimulatedCluster cluster = new SimulatedCluster(simulator, shape, logOptions);
        cluster.markDriftInjected();
        cluster.markDamaged();
        return cluster;
    }

    /** Makes {@code version} the latest feature version of the processes that start from now on. */
    void setLatestFeatureVersion(int version) {
        versionSupport = new VersionSupport(new FeatureVersions(FeatureVersions.SUPPORTED.oldest(), version), _ -> {});
    }

    VersionSupport getVersionSupport() {
        return versionSupport;
    }

    /** Sets the CPU cost factor of all running and future processes. It is 0 by default, which makes work free. */
    public void setCostFactor(double factor) {
        costFactor = factor;
        machines.stream()
                .filter(Machine::isAlive)
                .forEach(machine -> machine.getProcess().getProcessor().setCostFactor(factor));
    }

    /** Sets the pressure that the workers of all running and future processes report. */
    public void setWorkerPressure(double pressure) {
        workerPressure = pressure;
        machines.stream()
                .filter(Machine::isAlive)
                .forEach(machine -> machine.getProcess().setWorkerPressure(pressure));
    }

    /** Sets the work that the loops of all running and future processes do themselves. */
    public void setInlineUrgencies(Set<Urgency> urgencies) {
        inlineUrgencies = urgencies;
        machines.stream()
                .filter(Machine::isAlive)
                .forEach(machine -> machine.getProcess().setInlineUrgencies(urgencies));
    }

    Set<Urgency> getInlineUrgencies() {
        return inlineUrgencies;
    }

    double getWorkerPressure() {
        return workerPressure;
    }

    /** Makes later processes run without the polls of their status and outages, which cost more than an idle node. */
    public void disablePolling() {
        isPollingEnabled = false;
    }

    boolean isPollingEnabled() {
        return isPollingEnabled;
    }

    double getCostFactor() {
        return costFactor;
    }

    RaftLogOptions getLogOptions() {
        return logOptions;
    }

    /** Gives each base range its own files, as a large one has, on the machines that start from now on. */
    public void enableRangeFiles() {
        hasRangeFiles = true;
    }

    boolean hasRangeFiles() {
        return hasRangeFiles;
    }

    /** Adds a machine with an empty disk, without starting it. */
    public Machine addMachine() {
        machines.add(new Machine(this, machines.size(), new SimulatedDisk(simulator)));
        return machines.getLast();
    }

    /** Returns the machines that are not retired. */
    public List<Machine> getMachines() {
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
    public ClusterMetadata getLatestMetadata() {
        return getMachines().stream()
                .map(Machine::getMetadata)
                .max(Comparator.comparingLong(ClusterMetadata::version))
                .orElseThrow();
    }

    /** Fails if the node reports drift that nobody injected: self-healing must not hide a bug. */
    void checkStatus(Machine machine) {
        NodeStatus status = machine.getStatus();
        if (status != null && status.counters().get("loop_blocking_reads") > 0) {
            throw new AssertionError(machine + " has read a record on its loop that it had not predicted");
        }
        if (status == null || isDriftExpected) {
            return;
        }
        // A skipped write must not reach any view, because its deltas are never confirmed.
        long baseDriftCount = machine.isSkipInjected() ? 0 : status.counters().get("drifted_base_replicas");
        if (baseDriftCount + status.counters().get("drifted_segments") > 0) {
            throw new AssertionError(machine + " found drift, but none was injected: " + status.counters());
        }
    }

    /** Counts an injected fault, or a rare path that the run has reached. */
    void countEvent(String name) {
        eventCounts.merge(name, 1L, Long::sum);
    }

    Map<String, Long> getEventCounts() {
        return eventCounts;
    }

    public RangeDrift getRangeDrift() {
        return rangeDrift;
    }

    /** Call it before the first write. */
    public SendOrderChecker enableSendOrderChecker() {
        sendOrderChecker =
                new SendOrderChecker(this, new RangeLayout(getShape().identity().rangeCount()));
        return sendOrderChecker;
    }

    void recordBaseWrites(Machine machine, WriteSet writes) {
        proofChecker.recordBaseWrites(machine, writes);
        rangeDrift.recordBaseWrites(machine, writes);
        survivorChecker.recordBaseWrites(machine, writes);
        if (sendOrderChecker != null) {
            sendOrderChecker.recordBaseWrites(machine, writes);
        }
    }

    SurvivorChecker getSurvivorChecker() {
        return survivorChecker;
    }

    public ProofChecker getProofChecker() {
        return proofChecker;
    }

    /** Records that {@code ranges} have just lost their majority, and with it any writes from {@code sinceNanos} on. */
    void recordLoss(List<Integer> ranges, long sinceNanos) {
        for (History history : getHistories()) {
            ranges.forEach(range -> history.addLoss(range, sinceNanos, simulator.getNowNanos()));
        }
    }

    /** Records that the operator has just learned that the table or view was dropped or truncated. */
    void recordDrop(int tableId) {
        dropNanosByTableId.putIfAbsent(tableId, simulator.getNowNanos());
    }

    boolean wasDroppedBefore(int tableId, long timeNanos) {
        return dropNanosByTableId.getOrDefault(tableId, Long.MAX_VALUE) < timeNanos;
    }

    CatchUpListener getCatchUpListener() {
        return catchUpListener;
    }

    void setCatchUpListener(CatchUpListener listener) {
        catchUpListener = listener;
    }

    public OperatorStalls getOperatorStalls() {
        return operatorStalls;
    }

    ClockFaults getClockFaults() {
        return clockFaults;
    }

    /** Allows any node to report any drift from now on. */
    public void markDriftInjected() {
        isDriftExpected = true;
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
        loggedEventCount++;
        LOGGER.info("{}", event);
    }

    long getLoggedEventCount() {
        return loggedEventCount;
    }

    public Simulator getSimulator() {
        return simulator;
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public MemoryBackupStorage getBackupStorage() {
        return backupStorage;
    }

    ClusterShape getShape() {
        return shape;
    }

    long getFounderId() {
        return founderId;
    }

    /** Returns the history of {@code table}, or of its base table if it is a view. */
    History getHistory(Table table) {
        return historiesByTableId.computeIfAbsent(
                table.isView() ? table.view().baseTableId() : table.id(),
                _ -> new History(new RangeLayout(shape.identity().rangeCount())));
    }

    Collection<History> getHistories() {
        return historiesByTableId.values();
    }

    /** Lets a cluster count as healthy while {@code machine} reports a wait for a range whose drift marks it still stores. */
    public void allowDriftMarks(Machine machine) {
        machinesWithAllowedMarks.add(machine);
    }

    boolean allowsDriftMarks(Machine machine) {
        return machinesWithAllowedMarks.contains(machine);
    }
}
