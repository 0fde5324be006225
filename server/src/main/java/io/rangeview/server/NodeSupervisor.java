package io.rangeview.server;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.server.config.NodeConfiguration;
import io.rangeview.server.directory.ClusterDirectory;
import io.rangeview.server.directory.DataDirectory;
import io.rangeview.server.directory.ReadErrorCheck;
import io.rangeview.server.directory.StartReserve;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.range.StoreName;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one node until it stops for good. It holds the lock of the data directory throughout. When the data cannot be
 * trusted, it sets the data aside and starts a new {@link NodeInstance} with a new id in the same process. After damage to
 * one store, the new instance keeps the id, and likewise after a write that has found the disk full, or a transient read error.
 */
public final class NodeSupervisor {
    public static final int EXIT_STOPPED = 0;
    public static final int EXIT_FAILURE = 1;
    public static final int EXIT_INVALID_CONFIGURATION = 2;

    private static final Logger LOGGER = LoggerFactory.getLogger(NodeSupervisor.class);

    /** A disk that damages every new copy would otherwise fill with set-aside data. */
    static final int MAX_SHORT_RUN_COUNT = 5;

    private static final Duration SHORT_RUN_DURATION = Duration.ofHours(1);
    private static final long MAX_RESTART_DELAY_SECONDS = 15;

    private final NodeConfiguration configuration;
    private final FeatureVersions featureVersions;
    private final CompletableFuture<StopReason> externalStop = new CompletableFuture<>();

    /** Nothing may reference an earlier instance, which holds the pages of both stores. */
    private volatile @Nullable NodeInstance currentInstance;

    public NodeSupervisor(NodeConfiguration configuration) {
        this(configuration, FeatureVersions.SUPPORTED);
    }

    /** With fewer {@code featureVersions} than the build has, the node acts as an earlier release. */
    NodeSupervisor(NodeConfiguration configuration, FeatureVersions featureVersions) {
        this.featureVersions = featureVersions;
        this.configuration = configuration;
    }

    /** Blocks until the node has stopped, and returns the exit code of the process. */
    public int runNode() {
        try {
            ClusterIdentity identity = new ClusterDirectory(configuration.clusterDirectory()).readIdentity();
            try (DataDirectory directory = lockDirectory()) {
                return reportStop(runInstances(identity, directory));
            }
        } catch (RuntimeException | Error failure) {
            return reportStop(
                    failure instanceof CancellationException && externalStop.isDone()
                            ? externalStop.join()
                            : StopReason.classifyFailure(failure));
        }
    }

    /** Waits after a read error. Throws {@link CancellationException} if the node is stopped meanwhile. */
    private DataDirectory lockDirectory() {
        Path path = configuration.dataDirectory();
        while (true) {
            try {
                return DataDirectory.lockDirectory(path);
            } catch (CorruptionException error) {
                if (!error.isReadError()) {
                    throw error;
                }
                LOGGER.error("This node checks a read error before it starts: {}", error.getMessage());
                new ReadErrorCheck(path, () -> false, externalStop::isDone).waitUntilReadable(error);
            }
        }
    }

    /** Makes {@link #runNode} hand over leadership and return. Thread-safe. */
    public void requestStop() {
        externalStop.complete(new StopReason.Requested());
        forwardExternalStop();
    }

    /** Stops the node after an exception on a thread that the runtime does not own. Thread-safe. */
    public void reportFailure(Throwable failure) {
        externalStop.complete(StopReason.classifyFailure(failure));
        forwardExternalStop();
    }

    @Nullable
    NodeInstance findCurrentInstance() {
        return currentInstance;
    }

    /** Called after each change of {@link #externalStop} or {@link #currentInstance}, so that no instance misses the stop. */
    private void forwardExternalStop() {
        NodeInstance instance = findCurrentInstance();
        if (instance != null && externalStop.isDone()) {
            instance.requestStop(externalStop.join());
        }
    }

    private StopReason runInstances(ClusterIdentity identity, DataDirectory directory) {
        int shortRunCount = 0;
        long restartDelaySeconds = 0;
        Set<RangeBounds> salvagedRanges = new HashSet<>();
        while (true) {
            releasePreviousInstance();
            long startNanos = System.nanoTime();
            new StartReserve(directory.getPath()).releaseFileIfNeeded();
            NodeInstance instance = new NodeInstance(configuration, identity, directory, featureVersions);
            currentInstance = instance;
            forwardExternalStop();
            StopReason reason = instance.runUntilStopped();
            if ((reason instanceof StopReason.FullDisk || reason instanceof StopReason.ReadError)
                    && instance.isClosedCompletely()) {
                boolean isRepeated =
                        System.nanoTime() - startNanos < TimeUnit.SECONDS.toNanos(MAX_RESTART_DELAY_SECONDS);
                restartDelaySeconds =
                        isRepeated ? Math.clamp(2 * restartDelaySeconds, 1, MAX_RESTART_DELAY_SECONDS) : 1;
                if (reason instanceof StopReason.FullDisk(String detail)) {
                    LOGGER.error(
                            "The disk of {} has no space left, so this node restarts in {} s. No acknowledged write is lost ({})",
                            directory.getPath(),
                            restartDelaySeconds,
                            detail);
                } else if (!externalStop.isDone()) {
                    LOGGER.warn(
                            "The read error was transient, so this node restarts with its data in {} s. Check the disk",
                            restartDelaySeconds);
                }
                externalStop
                        .copy()
                        .completeOnTimeout(reason, restartDelaySeconds, TimeUnit.SECONDS)
                        .join();
                if (externalStop.isDone()) {
                    return externalStop.join();
                }
                continue;
            }
            if (!(reason instanceof StopReason.UntrustedData || reason instanceof StopReason.DamagedStore)) {
                return reason;
            }
            if (System.nanoTime() - startNanos >= SHORT_RUN_DURATION.toNanos()) {
                shortRunCount = 0;
                salvagedRanges.clear();
            }
            StoreName rangeStore = reason instanceof StopReason.DamagedStore damage
                    ? StoreName.parseName(damage.storeDirectory().getFileName().toString())
                    : null;
            // One fault can damage many ranges, each of which is found by itself.
            boolean isFirstDamageOfRange = rangeStore != null && salvagedRanges.add(rangeStore.bounds());
            if (!instance.isRemovedAsDead() && !isFirstDamageOfRange) {
                shortRunCount++;
            }
            if (!instance.isClosedCompletely() || externalStop.isDone() || shortRunCount > MAX_SHORT_RUN_COUNT) {
                return reason;
            }
            if (reason instanceof StopReason.UntrustedData(String detail)) {
                Path target = directory.setDataAside(detail);
                LOGGER.warn("Moved the untrusted data to {}; joining the cluster as an empty node", target);
            }
        }
    }

    /** Only the garbage collector frees the native pages of closed stores, and the next instance needs that memory. */
    private void releasePreviousInstance() {
        if (currentInstance != null) {
            currentInstance = null;
            System.gc();
        }
    }

    private int reportStop(StopReason reason) {
        switch (reason) {
            case StopReason.Requested _ -> LOGGER.info("Stopped");
            case StopReason.Removed _ ->
                LOGGER.info("Stopped, because an operator removed this node; empty its data directory to join again");
            case StopReason.UntrustedData(String detail) ->
                LOGGER.error("Stopped; check the disk. The next start sets the data aside, because {}", detail);
            case StopReason.DamagedStore damage ->
                LOGGER.error(
                        "Stopped; check the disk. The next start replaces a store, because {}",
                        damage.mark().reason());
            case StopReason.FullDisk(String detail) ->
                LOGGER.error(
                        "Stopped, because the disk of {} is full. No acknowledged write is lost; free some space and"
                                + " start the node again ({})",
                        configuration.dataDirectory(),
                        detail);
            case StopReason.ReadError(CorruptionException error) ->
                LOGGER.error("Stopped after a read error; check the disk: {}", error.getMessage());
            case StopReason.InvalidConfiguration(String detail) -> LOGGER.error("Cannot start: {}", detail);
            case StopReason.Failure(Throwable cause) -> LOGGER.error("Stopped after an unexpected exception", cause);
        }
        return switch (reason) {
            case StopReason.Requested _, StopReason.Removed _ -> EXIT_STOPPED;
            case StopReason.InvalidConfiguration _ -> EXIT_INVALID_CONFIGURATION;
            case StopReason.UntrustedData _,
                    StopReason.DamagedStore _,
                    StopReason.FullDisk _,
                    StopReason.ReadError _,
                    StopReason.Failure _ -> EXIT_FAILURE;
        };
    }
}
