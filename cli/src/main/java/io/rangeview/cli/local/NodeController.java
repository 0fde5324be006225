package io.rangeview.cli.local;

import io.rangeview.admin.AdminException;
import io.rangeview.admin.ClusterStatus;
import io.rangeview.admin.NodeDescription;
import io.rangeview.cli.console.Poller;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Starts and stops the nodes of a local cluster, and waits for the result. */
public final class NodeController {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(90);

    /** Views need a few probe rounds after a restart. A cluster that is unhealthy for longer still serves. */
    private static final Duration HEALTH_GRACE_PERIOD = Duration.ofSeconds(5);

    private final LocalCluster cluster;
    private final PrintWriter progressOutput;
    private final Poller poller;

    public NodeController(LocalCluster cluster, PrintWriter progressOutput) {
        this.cluster = cluster;
        this.progressOutput = progressOutput;
        this.poller = new Poller(progressOutput);
    }

    /** Starts every stopped node. Returns the serving nodes once every range has a leader. */
    public List<LocalNode> startCluster(Duration timeout) throws IOException, InterruptedException {
        List<LocalNode> servingNodes = startNodes(cluster.listNodes(), timeout);
        LocalNode firstNode = servingNodes.getFirst();
        long graceDeadlineNanos = System.nanoTime() + HEALTH_GRACE_PERIOD.toNanos();
        poller.waitUntil("every range has a leader", timeout, () -> findUnavailability(firstNode, graceDeadlineNanos));
        return servingNodes;
    }

    /** Starts {@code node} unless it is running, and returns when it serves. */
    public void startNode(LocalNode node, Duration timeout) throws IOException, InterruptedException {
        startNodes(List.of(node), timeout);
    }

    /** Sends SIGTERM, then SIGKILL after 30 s. Returns how many of {@code nodes} were running. */
    public int stopNodes(List<LocalNode> nodes) throws IOException, InterruptedException {
        List<ProcessHandle> processes = findProcesses(nodes);
        processes.forEach(ProcessHandle::destroy);
        try {
            poller.waitUntil("the nodes exit", STOP_TIMEOUT, () -> {
                long runningCount = processes.stream()
                        .filter(process -> !Processes.hasExited(process))
                        .count();
                return runningCount == 0 ? Optional.empty() : Optional.of(runningCount + " nodes are still running");
            });
        } catch (Poller.WaitTimeoutException timeout) {
            progressOutput.println(timeout.getMessage() + "; sending SIGKILL");
            Processes.killProcesses(processes);
        }
        deletePidFiles(nodes);
        return processes.size();
    }

    /** Sends SIGKILL, as in a crash. Returns how many of {@code nodes} were running. */
    public int killNodes(List<LocalNode> nodes) throws IOException, InterruptedException {
        List<ProcessHandle> processes = findProcesses(nodes);
        Processes.killProcesses(processes);
        deletePidFiles(nodes);
        return processes.size();
    }

    private List<LocalNode> startNodes(List<LocalNode> nodes, Duration timeout)
            throws IOException, InterruptedException {
        Map<LocalNode, Process> startedProcesses = cluster.startProcesses(nodes);
        List<LocalNode> pendingNodes = new ArrayList<>(nodes);
        List<LocalNode> memberNodes = new ArrayList<>(nodes);
        poller.waitUntil("the nodes serve", timeout, () -> {
            for (LocalNode node : List.copyOf(pendingNodes)) {
                if (hasExitedAsRemoved(node, startedProcesses.get(node))) {
                    progressOutput.println(
                            "node " + node.number() + " exited, because it was removed from the cluster");
                    pendingNodes.remove(node);
                    memberNodes.remove(node);
                } else if (isServing(node)) {
                    pendingNodes.remove(node);
                }
            }
            return pendingNodes.stream()
                    .findFirst()
                    .map(node -> "node " + node.number() + " is starting (log: " + node.getLogFile() + ")");
        });
        if (memberNodes.isEmpty()) {
            throw new LocalClusterException("no node started; to add a removed node again, delete "
                    + nodes.getFirst().getDataDirectory());
        }
        return memberNodes;
    }

    /** A node exits with status 0 by itself only after {@code remove-node}. Throws on any other exit. */
    private static boolean hasExitedAsRemoved(LocalNode node, @Nullable Process process) {
        if (process == null || process.isAlive()) {
            return false;
        }
        if (process.exitValue() != 0) {
            throw new LocalClusterException("node " + node.number() + " exited with status " + process.exitValue()
                    + ": " + node.readLastLogMessage() + " (log: " + node.getLogFile() + ")");
        }
        return true;
    }

    /** Compares process ids, because a node of another cluster may be listening on the same address. */
    private static boolean isServing(LocalNode node) {
        try {
            NodeDescription description = node.createAdminClient().describeNode();
            return description.serving()
                    && node.findProcess()
                            .filter(process -> process.pid() == description.pid())
                            .isPresent();
        } catch (AdminException _) {
            return false;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static Optional<String> findUnavailability(LocalNode node, long graceDeadlineNanos) {
        ClusterStatus status;
        try {
            status = node.createAdminClient().getStatus();
        } catch (AdminException failure) {
            return Optional.of(String.valueOf(failure.getMessage()));
        }
        long leaderlessCount = status.ranges().stream()
                .filter(range -> range.leader().isEmpty())
                .count();
        if (leaderlessCount > 0) {
            return Optional.of(leaderlessCount + " ranges have no leader");
        }
        return System.nanoTime() - graceDeadlineNanos < 0
                ? status.problems().stream().findFirst()
                : Optional.empty();
    }

    private static List<ProcessHandle> findProcesses(List<LocalNode> nodes) throws IOException {
        List<ProcessHandle> processes = new ArrayList<>();
        for (LocalNode node : nodes) {
            node.findProcess().ifPresent(processes::add);
        }
        return processes;
    }

    private static void deletePidFiles(List<LocalNode> nodes) throws IOException {
        for (LocalNode node : nodes) {
            Files.deleteIfExists(node.getPidFile());
        }
    }
}
