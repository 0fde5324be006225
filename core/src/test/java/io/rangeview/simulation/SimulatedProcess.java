package io.rangeview.simulation;

import io.rangeview.runtime.ClusterClock;
import io.rangeview.runtime.EventLoop;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.runtime.Urgency;
import io.rangeview.runtime.WorkerPool;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.log.RaftLog;
import io.rangeview.storage.log.RaftLogOptions;
import io.rangeview.storage.log.SegmentedRaftLog;
import io.rangeview.transport.Transport;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One start of one node: its shards, transports and Raft log. To restart a node, call {@link #kill} or
 * {@link #cutPower} and create another process on the same disk and address.
 *
 * <pre>{@code
 * var simulator = new Simulator(seed);
 * var network = new SimulatedNetwork(simulator);
 * var process = new SimulatedProcess(network, SimulatedNetwork.getAddress(0), new SimulatedDisk(simulator), 1);
 * new RaftHost(process.getShard(0), process.getTransport(0), process.getRaftLog(), trust);
 * simulator.runFor(Duration.ofSeconds(5));
 * }</pre>
 */
public final class SimulatedProcess {
    /** Tiny segments, so that a short run rolls, trims and recycles them. */
    public static final RaftLogOptions SMALL_LOG_OPTIONS = new RaftLogOptions(16 << 10, 64 << 10, 128 << 10, 0);

    private final Simulator simulator;
    private final SimulatedNetwork network;
    private final InetSocketAddress address;
    private final SimulatedDisk disk;
    private final SimulatedClock clock;
    private final SimulatedProcessor processor;
    private final List<ShardRuntime> shards = new ArrayList<>();
    private final List<SimulatedTransport> transports = new ArrayList<>();
    private final List<Runnable> pausedTasks = new ArrayList<>();
    private final SegmentedRaftLog raftLog;
    private Consumer<CorruptionException> corruptionHandler = exception -> {
        throw exception;
    };
    private double workerPressure;
    private Set<Urgency> inlineUrgencies = Set.of();
    private boolean isAlive = true;
    private boolean isPaused;
    private long workerDelayNanos;
    private long snapshotNanos;

    public SimulatedProcess(SimulatedNetwork network, InetSocketAddress address, SimulatedDisk disk, int shardCount) {
        this(network, address, disk, shardCount, SMALL_LOG_OPTIONS);
    }

    public SimulatedProcess(
            SimulatedNetwork network,
            InetSocketAddress address,
            SimulatedDisk disk,
            int shardCount,
            RaftLogOptions logOptions) {
        this(network, address, disk, shardCount, logOptions, null);
    }

    private SimulatedProcess(
            SimulatedNetwork network,
            InetSocketAddress address,
            SimulatedDisk disk,
            int shardCount,
            RaftLogOptions logOptions,
            @Nullable Long continuedIncarnation) {
        this.simulator = network.getSimulator();
        this.network = network;
        this.address = address;
        this.disk = disk;
        this.clock = new SimulatedClock(simulator);
        this.processor = new SimulatedProcessor(simulator, this::runOrPauseTask);
        this.raftLog = SegmentedRaftLog.open(
                disk.getLogDirectory(), logOptions, simulator.getRandom().split(), this::scheduleLogWrite);
        long incarnation = continuedIncarnation == null ? simulator.drawId() : continuedIncarnation;
        ClusterClock clusterClock = new ClusterClock(clock);
        for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
            ShardRuntime shard = new ShardRuntime(
                    disk.getNodeId(),
                    incarnation,
                    shardIndex,
                    shardCount,
                    clock,
                    clusterClock,
                    new Loop(),
                    new Workers(1),
                    new Workers(10),
                    simulator.getRandom().split());
            shards.add(shard);
            transports.add(new SimulatedTransport(network, this, shard));
        }
        network.register(this);
    }

    /** Ends the process as SIGKILL does: its connections close, and its stores rewind to their last flush. */
    public void kill() {
        stop();
        disk.rewindStores();
        transports.forEach(SimulatedTransport::closeConnections);
    }

    /** Ends the process silently, and drops or tears the unsynced part of its log too. */
    public void cutPower() {
        stop();
        disk.cutPower();
    }

    /** Freezes all threads, as SIGSTOP does. The clock goes on. */
    public void pause() {
        isPaused = true;
        network.recordConnectivityChange();
    }

    public void resume() {
        isPaused = false;
        network.recordConnectivityChange();
        pausedTasks.forEach(task -> schedule(0, task));
        pausedTasks.clear();
    }

    /**
     * Keeps this process and its disk as a snapshot of the running machine, and frees its address. Memory cannot be copied, so
     * a process on a copy of the disk stands for the machine's further life, until {@link #revertToSnapshot}.
     */
    public void takeSnapshot() {
        pause();
        snapshotNanos = simulator.getNowNanos();
        network.unregister(this);
    }

    /** Returns a process that peers cannot tell from this one, of which {@link #takeSnapshot} was called. */
    public SimulatedProcess createContinuation(SimulatedDisk diskCopy) {
        return new SimulatedProcess(
                network,
                address,
                diskCopy,
                shards.size(),
                SMALL_LOG_OPTIONS,
                getShard(0).incarnation());
    }

    /** @param areClocksReverted false for a hypervisor that advances the clocks by the age of the snapshot */
    public void revertToSnapshot(boolean areClocksReverted) {
        if (areClocksReverted) {
            clock.shiftClocks(Duration.ofNanos(snapshotNanos - simulator.getNowNanos()));
        }
        network.register(this);
        resume();
    }

    /** Runs {@code task} after {@code delayNanos}, later if the process is paused, and never if it has ended. */
    public void schedule(long delayNanos, Runnable task) {
        simulator.schedule(delayNanos, () -> processor.execute(task));
    }

    /** Passes a {@link CorruptionException} from a task to {@code handler}, instead of ending the simulation. */
    public void setCorruptionHandler(Consumer<CorruptionException> handler) {
        corruptionHandler = handler;
    }

    public boolean isAlive() {
        return isAlive;
    }

    /** Returns whether the process is alive and not paused. */
    public boolean isRunning() {
        return isAlive && !isPaused;
    }

    public long getNodeId() {
        return disk.getNodeId();
    }

    public InetSocketAddress getAddress() {
        return address;
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    public SimulatedClock getClock() {
        return clock;
    }

    /** Sets what {@link WorkerPool#getPressure} returns, which is 0 by default. */
    public void setWorkerPressure(double pressure) {
        workerPressure = pressure;
    }

    /** Sets the work that the loops may do themselves while the workers are not delayed. By default there is none. */
    public void setInlineUrgencies(Set<Urgency> urgencies) {
        inlineUrgencies = urgencies;
    }

    /** Delays the worker tasks that are submitted from now on, but no sync of the log. */
    public void setWorkerDelayNanos(long delayNanos) {
        workerDelayNanos = delayNanos;
    }

    public SimulatedProcessor getProcessor() {
        return processor;
    }

    public RaftLog getRaftLog() {
        return raftLog;
    }

    public List<ShardRuntime> getShards() {
        return List.copyOf(shards);
    }

    public ShardRuntime getShard(int shardIndex) {
        return shards.get(shardIndex);
    }

    public List<Transport> getTransports() {
        return List.copyOf(transports);
    }

    public SimulatedTransport getTransport(int shardIndex) {
        return transports.get(shardIndex);
    }

    private void runOrPauseTask(Runnable task) {
        if (isRunning()) {
            runTask(task);
        } else if (isAlive) {
            pausedTasks.add(task);
        }
    }

    private void runTask(Runnable task) {
        simulator.setCurrentAddress(address);
        try {
            task.run();
        } catch (CorruptionException exception) {
            corruptionHandler.accept(exception);
        }
        simulator.setCurrentAddress(null);
    }

    private void stop() {
        isAlive = false;
        pausedTasks.clear();
        network.unregister(this);
    }

    /** Writes and syncs at separate times, so that a power loss can fall between them. */
    private void scheduleLogWrite() {
        schedule(simulator.drawDelayNanos(5_000, 200_000), () -> {
            raftLog.writeFrame();
            schedule(disk.drawSyncLatencyNanos(), () -> {
                if (raftLog.syncFrame()) {
                    scheduleLogWrite();
                }
            });
        });
    }

    private final class Loop implements EventLoop {
        @Override
        public long getInlineBudgetNanos(Urgency urgency) {
            return workerDelayNanos == 0 && inlineUrgencies.contains(urgency) ? Long.MAX_VALUE / 4 : 0;
        }

        @Override
        public void execute(Runnable task) {
            schedule(0, task);
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
            SimulatedProcess.this.schedule(delayNanos, task);
        }

        @Override
        public void scheduleRepeatedly(long intervalNanos, Runnable task) {
            schedule(intervalNanos + simulator.getRandom().nextLong(intervalNanos / 32 + 1), () -> {
                task.run();
                scheduleRepeatedly(intervalNanos, task);
            });
        }
    }

    /** Runs a task and its callback at separate random times, so that other tasks overtake both. */
    private final class Workers implements WorkerPool {
        private final int latencyFactor;

        Workers(int latencyFactor) {
            this.latencyFactor = latencyFactor;
        }

        @Override
        public double getPressure() {
            return workerPressure;
        }

        @Override
        public <T> void submit(Supplier<T> task, Consumer<T> callback) {
            schedule(workerDelayNanos + disk.drawLatencyNanos() * latencyFactor / 2, () -> {
                T result = task.get();
                schedule(disk.drawLatencyNanos() * latencyFactor / 2, () -> callback.accept(result));
            });
        }
    }
}
