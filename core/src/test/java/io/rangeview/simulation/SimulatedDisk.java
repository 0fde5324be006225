package io.rangeview.simulation;

import io.rangeview.storage.DurableFile;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A node's data directory. A new instance is an empty disk with a new node id; {@link #copy} makes an old disk. */
public final class SimulatedDisk {
    /** Several ticks, so that the log can be trimmed during a checkpoint. */
    private static final long CHECKPOINT_NANOS = 1_500_000_000;

    private final Simulator simulator;
    private final long nodeId;
    private final SimulatedStore baseStore;
    private final SimulatedStore viewStore;
    private final SimulatedLogDirectory logDirectory;
    private final MemoryFile metadataFile = new MemoryFile();
    private long syncDelayNanos;
    private long minLatencyNanos = 20_000;
    private long maxLatencyNanos = 2_000_000;

    public SimulatedDisk(Simulator simulator) {
        this(simulator, simulator.drawId());
    }

    public SimulatedDisk(Simulator simulator, long nodeId) {
        this(
                simulator,
                nodeId,
                new SimulatedStore(simulator.getRandom().split()),
                new SimulatedStore(simulator.getRandom().split()),
                new SimulatedLogDirectory());
    }

    private SimulatedDisk(
            Simulator simulator,
            long nodeId,
            SimulatedStore baseStore,
            SimulatedStore viewStore,
            SimulatedLogDirectory logDirectory) {
        this.simulator = simulator;
        this.nodeId = nodeId;
        this.baseStore = baseStore;
        this.viewStore = viewStore;
        this.logDirectory = logDirectory;
        Executor loadExecutor =
                task -> simulator.schedule(simulator.drawDelayNanos(minLatencyNanos, maxLatencyNanos), task);
        Executor checkpointExecutor = task -> simulator.schedule(CHECKPOINT_NANOS, task);
        baseStore.configureMirror(true, loadExecutor, checkpointExecutor);
        viewStore.configureMirror(false, loadExecutor, checkpointExecutor);
    }

    /** Returns an independent disk with the same node id, holding what a power loss now would leave. */
    public SimulatedDisk copy() {
        return copyWithBaseStoreOf(this);
    }

    /** As {@link #copy}, but takes the base store from {@code otherDisk}. */
    public SimulatedDisk copyWithBaseStoreOf(SimulatedDisk otherDisk) {
        SimulatedDisk copy =
                new SimulatedDisk(simulator, nodeId, otherDisk.baseStore.copy(), viewStore.copy(), logDirectory.copy());
        byte[] metadata = metadataFile.read();
        if (metadata != null) {
            copy.metadataFile.write(metadata);
        }
        copy.cutPower();
        return copy;
    }

    /** Sets the longest time of a log sync or a foreground worker task. The default is 2 ms. */
    public void setMaxLatencyNanos(long latencyNanos) {
        maxLatencyNanos = latencyNanos;
    }

    /** Makes every log sync and foreground worker task take exactly {@code latencyNanos}. */
    public void setLatencyNanos(long latencyNanos) {
        minLatencyNanos = latencyNanos;
        maxLatencyNanos = latencyNanos;
    }

    public long getNodeId() {
        return nodeId;
    }

    public SimulatedStore getBaseStore() {
        return baseStore;
    }

    public SimulatedStore getViewStore() {
        return viewStore;
    }

    public SimulatedLogDirectory getLogDirectory() {
        return logDirectory;
    }

    public DurableFile getMetadataFile() {
        return metadataFile;
    }

    public void deleteMetadataFile() {
        metadataFile.content = null;
    }

    public void emptyBaseStore() {
        WriteSet writes = new WriteSet();
        for (Family family : Family.values()) {
            writes.deleteRange(family, new byte[0], new byte[] {-1, -1});
        }
        baseStore.write(writes);
        baseStore.flush();
    }

    /** Adds {@code delayNanos} to each later log sync, but to no worker task. */
    public void setSyncDelayNanos(long delayNanos) {
        syncDelayNanos = delayNanos;
    }

    long drawSyncLatencyNanos() {
        return syncDelayNanos + drawLatencyNanos();
    }

    long drawLatencyNanos() {
        return simulator.drawDelayNanos(Math.min(minLatencyNanos, maxLatencyNanos), maxLatencyNanos);
    }

    void rewindStores() {
        baseStore.crash();
        viewStore.crash();
    }

    void cutPower() {
        rewindStores();
        logDirectory.cutPower(simulator.getRandom());
    }

    private static final class MemoryFile implements DurableFile {
        private byte @Nullable [] content;

        @Override
        public byte @Nullable [] read() {
            return content == null ? null : content.clone();
        }

        @Override
        public void write(byte[] newContent) {
            content = newContent.clone();
        }
    }
}
