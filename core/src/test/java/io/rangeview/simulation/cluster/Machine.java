package io.rangeview.simulation.cluster;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.DiskUsage;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.cluster.RemovedNode;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobState;
import io.rangeview.cluster.metadata.MetadataOptions;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.node.Node;
import io.rangeview.node.NodeEnvironment;
import io.rangeview.node.NodeStatus;
import io.rangeview.replication.RaftGroup;
import io.rangeview.runtime.JitCompiler;
import io.rangeview.runtime.ThreadPriority;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.Simulator;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.space.DiskReservations;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.view.gate.ViewGate;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One address and its disk, on which a production {@link Node} runs. It does what the server does around a node: after
 * finding an old disk or its own removal, it starts again on an empty disk or stops for good.
 */
public final class Machine {
    private static final long POLL_INTERVAL_NANOS = 250_000_000;

    /** The drain timeout of {@code CqlServer}. */
    private static final long DRAIN_TIMEOUT_NANOS = 2_000_000_000;

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final int index;
    private SimulatedDisk disk;
    private SimulatedProcess process;
    private Node node;
    private @Nullable NodeStatus status;
    private boolean isDiskNeverRestored;
    private boolean isCompilerBusy;
    private boolean isNodeStarted;
    private boolean isDiskOld;
    private boolean isOldDiskDetectionRequired;
    private boolean isRetired;
    private boolean isDraining;
    private long drainDeadlineNanos;
    private int clientRequestCount;
    private boolean isSkipInjected;
    private boolean isJobFailureAllowed;
    private long wallClockOffsetMicros;
    private DiskUsage diskUsage = DiskUsage.UNLIMITED;
    private LongSupplier freeDiskBytes = DiskUsage.UNLIMITED::freeBytes;

    public Machine(SimulatedCluster cluster, int index, SimulatedDisk disk) {
        this.cluster = cluster;
        this.simulator = cluster.getSimulator();
        this.index = index;
        installDisk(disk);
    }

    /** Starts the node unless it is alive or retired. */
    public void start() {
        if (isRetired || isAlive()) {
            return;
        }
        cluster.logEvent("start " + this + " as node " + disk.getNodeId());
        ClusterShape shape = cluster.getShape();
        process = new SimulatedProcess(
                cluster.getNetwork(), getAddress(), disk, shape.identity().shardCount(), cluster.getLogOptions());
        process.getProcessor().setCostFactor(cluster.getCostFactor());
        process.setWorkerPressure(cluster.getWorkerPressure());
        process.setInlineUrgencies(cluster.getInlineUrgencies());
        process.getClock().setWallClockOffsetMicros(wallClockOffsetMicros);
        cluster.getClockFaults().recordStart(wallClockOffsetMicros);
        process.setCorruptionHandler(this::handleCorruption);
        disk.getViewStore().setWriteListener(new ViewOrderChecker(cluster, this)::checkWrites);
        if (cluster.hasRangeFiles()) {
            disk.getBaseStore().getRangeFiles().enableFiles();
        }
        status = null;
        isNodeStarted = false;
        clientRequestCount = 0;
        DiskReservations reservations = new DiskReservations(() -> freeDiskBytes.getAsLong());
        NodeEnvironment environment = new NodeEnvironment(
                createMetadataOptions(shape),
                process.getShards(),
                process.getTransports(),
                process.getRaftLog(),
                isDiskNeverRestored,
                disk.getBaseStore(),
                disk.getViewStore(),
                reservations,
                disk.getMetadataFile(),
                cluster.getBackupStorage(),
                "/scratch",
                (_, _) -> {},
                new JitCompiler() {
                    @Override
                    public boolean isBusy() {
                        return isCompilerBusy;
                    }

                    @Override
                    public void setPriority(ThreadPriority priority) {} // The simulation has no compiler threads.
                },
                process.getProcessor(),
                shape.options());
        Node.start(environment).thenAccept(startedNode -> {
            node = startedNode;
            node.getFaultInjector().setChunkDivisor(shape.chunkDivisor());
            ViewGate gate = node.getViewGate();
            gate.addListener(() -> cluster.getProofChecker()
                    .checkGate(this, gate, process.getShard(0).clock()));
            isNodeStarted = true;
            if (cluster.isPollingEnabled()) {
                process.getShard(0).loop().scheduleRepeatedly(POLL_INTERVAL_NANOS, this::pollNode);
            }
        });
    }

    /** Passes the node to {@code call} on its event loop. The call is lost unless the node is up until then. */
    public void callNode(Consumer<Node> call) {
        if (isNodeStarted) {
            process.schedule(0, () -> call.accept(node));
        }
    }

    /** Returns whether the node has started and is neither dead nor paused. */
    public boolean isRunning() {
        return isNodeStarted && process.isRunning();
    }

    /** Ends the process by SIGKILL or power loss, at random. */
    public void crash() {
        if (!isAlive()) {
            return;
        }
        boolean isPowerLoss = simulator.drawBoolean(0.5);
        cluster.logEvent((isPowerLoss ? "cut the power of " : "kill ") + this);
        if (isPowerLoss) {
            process.cutPower();
        } else {
            process.kill();
        }
    }

    /** Returns whether the node was removed, and only finishes its clients' requests, as the server does before it exits. */
    boolean isDraining() {
        return isDraining;
    }

    /** A negative {@code count} reports answered requests. */
    void addClientRequests(int count) {
        clientRequestCount += count;
    }

    /** Takes effect at the next start. */
    public void declareDiskNeverRestored() {
        isDiskNeverRestored = true;
    }

    /** Ends the process as SIGTERM does, 200 ms after its announcement. */
    public void stop() {
        callNode(Node::handOverLeadership);
        simulator.runFor(Duration.ofMillis(200));
        process.kill();
    }

    /** Ends the process as SIGTERM does, once its stop is safe. */
    public void stopWhenSafe() {
        SimulatedProcess stoppingProcess = process;
        callNode(stopping -> {
            var _ = stopping.handOverLeadership()
                    .thenCompose(_ -> stopping.awaitSafeStop())
                    .thenRun(() -> simulator.schedule(0, () -> {
                        if (stoppingProcess.isAlive()) {
                            stoppingProcess.kill();
                        }
                    }));
        });
    }

    public void retire() {
        crash();
        isRetired = true;
    }

    /** Crashes the node and swaps its disk. The caller starts it again. */
    public void replaceDisk(SimulatedDisk newDisk) {
        crash();
        isDiskOld = newDisk.getNodeId() == disk.getNodeId();
        isOldDiskDetectionRequired = isDiskOld;
        installDisk(newDisk);
    }

    /** Lets the running node find that its disk is old. */
    public void allowOldDisk() {
        isDiskOld = true;
    }

    public boolean isAlive() {
        return process != null && process.isAlive();
    }

    /** Makes the node skip its next write, unless it ends first. */
    public void skipWrite() {
        isSkipInjected = true;
        cluster.getRangeDrift().startComparingChains();
        callNode(startedNode -> startedNode.getFaultInjector().skipWrites(1));
    }

    /** Makes the wall clock of this and later processes show the true time plus {@code offsetMicros}. */
    public void setWallClockOffsetMicros(long offsetMicros) {
        wallClockOffsetMicros = offsetMicros;
        process.getClock().setWallClockOffsetMicros(offsetMicros);
    }

    public boolean hasUnresolvedMismatch(int range) {
        return findReplica(range)
                .filter(replica -> replica.getVerifier().hasUnresolvedMismatch())
                .isPresent();
    }

    Optional<BaseReplica> findReplica(int range) {
        return isNodeStarted ? node.findReplica(range) : Optional.empty();
    }

    boolean hasGroup(Predicate<RaftGroup> filter) {
        return isRunning() && node.listReplicaGroups(_ -> true).stream().anyMatch(filter);
    }

    boolean hasGroup(int range, Predicate<RaftGroup> filter) {
        return isRunning()
                && node.listReplicaGroups(other -> other == range).stream().anyMatch(filter);
    }

    boolean isFencedSurvivor(int range) {
        return hasGroup(range, RaftGroup::isFencedSurvivor);
    }

    boolean isSkipInjected() {
        return isSkipInjected;
    }

    /** An old disk that no peer has a later record of may instead catch up like any lagging replica. */
    public void setOldDiskDetectionRequired(boolean isRequired) {
        isOldDiskDetectionRequired = isRequired;
    }

    boolean isOldDiskDetectionRequired() {
        return isOldDiskDetectionRequired;
    }

    public void allowJobFailures() {
        isJobFailureAllowed = true;
    }

    public boolean isRetired() {
        return isRetired;
    }

    public InetSocketAddress getAddress() {
        return SimulatedNetwork.getAddress(index);
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    /** Returns the current or last process. */
    public SimulatedProcess getProcess() {
        return process;
    }

    /** Returns the metadata of the current or last node. */
    public ClusterMetadata getMetadata() {
        return node == null
                ? ClusterMetadata.createEmpty(cluster.getShape().identity())
                : node.getDatabase().getMetadata();
    }

    /** Returns the latest polled status of this start of the node. */
    public @Nullable NodeStatus getStatus() {
        return status;
    }

    @Override
    public String toString() {
        return getAddress().getAddress().getHostAddress();
    }

    /** Sets the usage that the node reports to the metadata leader. It does not limit the simulated disk. */
    public void setDiskUsage(DiskUsage diskUsage) {
        this.diskUsage = diskUsage;
        freeDiskBytes = () -> diskUsage.freeBytes() + DiskReservations.MIN_BULK_HEADROOM_BYTES;
    }

    /** Sets the free space of the volume, including the reserve. */
    public void setFreeDiskBytes(LongSupplier supplier) {
        freeDiskBytes = supplier;
    }

    private void installDisk(SimulatedDisk newDisk) {
        disk = newDisk;
        disk.getBaseStore().setWriteListener(writes -> cluster.recordBaseWrites(this, writes));
    }

    private MetadataOptions createMetadataOptions(ClusterShape shape) {
        long nodeId = disk.getNodeId();
        NodeInfo self = new NodeInfo(
                nodeId,
                shape.sites().placeMachine(index, cluster.getNetwork()),
                "rack" + index % 3,
                "machine" + index,
                toString(),
                SimulatedNetwork.PORT,
                9042,
                7180);
        List<InetSocketAddress> seeds = cluster.getSeedAddresses();
        return MetadataOptions.createDefault(shape.identity(), self, nodeId == cluster.getFounderId(), () -> seeds)
                .withDiskUsageSupplier(() -> new DiskUsage(
                        Math.max(0, freeDiskBytes.getAsLong() - DiskReservations.MIN_BULK_HEADROOM_BYTES),
                        diskUsage.usedBytes()))
                .withVersionSupport(cluster.getVersionSupport())
                .withNodeDownTimeout(shape.nodeDownTimeout())
                .withBackgroundRepairInterval(shape.backgroundRepairInterval());
    }

    private void pollNode() {
        for (Job job : getMetadata().jobs()) {
            // A backup or restore can fail because of its location, so its test states the expected outcome.
            if (job.state() == JobState.FAILED
                    && !isJobFailureAllowed
                    && !job.getKind().hasDriver()) {
                throw new AssertionError("a job failed: " + job);
            }
        }
        RemovedNode removal = getMetadata().findRemovedNode(disk.getNodeId());
        if (removal == null) {
            node.getLocalStatus().thenAccept(newStatus -> status = newStatus);
            cluster.checkStatus(this);
        } else if (removal.shouldStop()) {
            if (!isDraining) {
                isDraining = true;
                drainDeadlineNanos = simulator.getNowNanos() + DRAIN_TIMEOUT_NANOS;
            }
            if (clientRequestCount == 0 || simulator.getNowNanos() >= drainDeadlineNanos) {
                cluster.logEvent(this + " was removed and stops");
                retire();
            }
        } else {
            restartOnEmptyDisk("it was removed in its absence");
        }
    }

    private void handleCorruption(CorruptionException exception) {
        if (!isDiskOld) {
            throw new AssertionError(this + " discards an intact disk", exception);
        }
        restartOnEmptyDisk(exception.getMessage());
    }

    private void restartOnEmptyDisk(String reason) {
        cluster.countEvent("disk_set_aside");
        cluster.logEvent(this + " sets its data aside: " + reason);
        replaceDisk(new SimulatedDisk(simulator));
        simulator.schedule(POLL_INTERVAL_NANOS, this::start);
    }

    Optional<MemoryAccounts> findMemoryAccounts() {
        return Optional.ofNullable(node)
                .map(startedNode -> startedNode.getDatabase().getMemoryAccounts());
    }

    public void setCompilerBusy(boolean isBusy) {
        isCompilerBusy = isBusy;
    }
}
