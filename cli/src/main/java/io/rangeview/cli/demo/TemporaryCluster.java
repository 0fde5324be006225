package io.rangeview.cli.demo;

import io.rangeview.cli.local.AddressPrefix;
import io.rangeview.cli.local.CpuList;
import io.rangeview.cli.local.Directories;
import io.rangeview.cli.local.LaunchOptions;
import io.rangeview.cli.local.LocalCluster;
import io.rangeview.cli.local.NodeController;
import io.rangeview.server.directory.ClusterSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** A local cluster that {@link #close}, Ctrl-C and SIGTERM all remove. Its nodes are detached, so no signal reaches them. */
final class TemporaryCluster implements AutoCloseable {
    private static final int NODE_COUNT = 6;

    /** Six nodes and the client stay below 6 GiB. */
    private static final String NODE_MEMORY = "768m";

    /** Below this, six optimizing compilers take more CPU time than their code saves in two minutes. */
    private static final int MIN_CPUS_FOR_OPTIMIZING_COMPILER = 12;

    private static final Duration OWNER_EXIT_TIMEOUT = Duration.ofSeconds(3);

    private final Path directory;
    private final LocalCluster cluster;
    private final boolean isDirectoryKept;
    private final PrintWriter output;
    private final Thread ownerThread = Thread.currentThread();
    private final CountDownLatch closedLatch = new CountDownLatch(1);
    private volatile boolean isSignalReceived;

    TemporaryCluster(boolean isDirectoryKept, PrintWriter output) throws IOException {
        this.isDirectoryKept = isDirectoryKept;
        this.output = output;
        AddressPrefix addressPrefix = AddressPrefix.findFreePrefix(NODE_COUNT);
        var settings = new ClusterSettings("demo", LocalCluster.computeDefaultRangeCount(NODE_COUNT), 1, NODE_COUNT);
        Path parent =
                Path.of(Objects.requireNonNullElse(System.getenv("TMPDIR"), System.getProperty("java.io.tmpdir")));
        directory = Files.createTempDirectory(parent, "rangeview-demo-");
        synchronized (this) { // The hook waits here, so a signal cannot leave a half-created directory.
            Runtime.getRuntime().addShutdownHook(new Thread(this::handleShutdown, "demo-cleanup"));
            try {
                cluster = LocalCluster.createCluster(directory, addressPrefix, settings, createLaunchOptions());
            } catch (IOException | RuntimeException failure) {
                closedLatch.countDown();
                Directories.deleteRecursively(directory);
                throw failure;
            }
        }
    }

    LocalCluster getCluster() {
        return cluster;
    }

    Path getDirectory() {
        return directory;
    }

    boolean isSignalReceived() {
        return isSignalReceived;
    }

    @Override
    public synchronized void close() throws IOException {
        Thread.interrupted(); // An interrupt must not end the wait for the killed nodes.
        try {
            if (isDirectoryKept) {
                new NodeController(cluster, output).killNodes(cluster.listNodes());
            } else {
                cluster.deleteCluster();
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while removing " + directory, exception);
        } finally {
            closedLatch.countDown();
        }
    }

    /** Lets the owner clean up, and does it instead if the owner is blocked. */
    private void handleShutdown() {
        synchronized (this) {
            if (closedLatch.getCount() == 0) {
                return;
            }
            isSignalReceived = true;
            ownerThread.interrupt();
        }
        try {
            if (!closedLatch.await(OWNER_EXIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
                close();
            }
        } catch (IOException | InterruptedException failure) {
            output.println("cannot remove " + directory + ": " + failure);
        }
    }

    private static LaunchOptions createLaunchOptions() {
        boolean hasFewCpus = Runtime.getRuntime().availableProcessors() < MIN_CPUS_FOR_OPTIMIZING_COMPILER;
        return new LaunchOptions(
                Map.of("memory", NODE_MEMORY, "fault_injection", "true"),
                hasFewCpus ? List.of("-XX:TieredStopAtLevel=1") : List.of(),
                CpuList.UNPINNED);
    }
}
