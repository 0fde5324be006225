package io.rangeview.cli.drill;

import static io.rangeview.cli.drill.DrillReport.formatMillis;

import io.rangeview.bench.report.Statistics;
import io.rangeview.cli.chaos.ChaosCluster;
import io.rangeview.cli.console.TextTable;
import io.rangeview.cli.local.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Grows a cluster, restarts each node in turn, and shrinks it again, under load. It requires that no request fails,
 * except on the connections of a node that stops.
 */
public final class ResizeDrill {
    /** Drivers learn of a change within this time, and the planner, which may have more to move, runs again. */
    private static final Duration STEP_DELAY = Duration.ofSeconds(4);

    private final ChaosCluster cluster;
    private final DrillTraffic traffic;
    private final DrillReport report;
    private final TextTable table = new TextTable(
            "phase",
            "seconds",
            "writes",
            "write p99 (ms)",
            "max",
            "read p99",
            "max",
            "lag p99.9",
            "max",
            "closed connection",
            "failed");

    public ResizeDrill(ChaosCluster cluster, DrillTraffic traffic, DrillReport report) {
        this.cluster = cluster;
        this.traffic = traffic;
        this.report = report;
    }

    public void runPhases(int maxNodeCount) throws IOException, InterruptedException {
        int initialNodeCount = cluster.getNodes().size();
        while (cluster.getNodes().size() < maxNodeCount) {
            report.printProgress("Adding node" + (cluster.getNodes().size() + 1));
            cluster.startNodes(List.of(cluster.addNode()));
        }
        finishPhase("grow from " + initialNodeCount + " to " + maxNodeCount, List.of());

        for (LocalNode node : cluster.getNodes()) {
            report.printProgress("Restarting node" + node.number());
            cluster.stopNode(node);
            cluster.startNodes(List.of(node));
            cluster.waitUntilSettled();
        }
        finishPhase("rolling restart", cluster.getNodes());

        List<LocalNode> addedNodes = cluster.getNodes().subList(initialNodeCount, maxNodeCount);
        for (LocalNode node : addedNodes.reversed()) {
            report.printProgress("Removing node" + node.number());
            cluster.removeNode(node);
        }
        finishPhase("shrink to " + initialNodeCount, addedNodes);
        report.printTable(table);
    }

    private void finishPhase(String name, List<LocalNode> stoppedNodes) throws InterruptedException {
        cluster.waitUntilSettled();
        Thread.sleep(STEP_DELAY);
        cluster.waitUntilSettled();
        DrillTraffic.Interval interval = traffic.takeInterval();
        Statistics statistics = interval.workload();
        SortedMap<String, Long> errors = stoppedNodes.isEmpty()
                ? new TreeMap<>(statistics.errorCounts())
                : interval.findWorkloadErrorsBeyondConnections();
        long closedConnectionCount = statistics.getErrorCount()
                - errors.values().stream().mapToLong(Long::longValue).sum();
        errors.putAll(interval.probes().excludeStopsOf(stoppedNodes).countErrors());
        table.addRow(
                name,
                Math.round(statistics.elapsedSeconds()),
                statistics.acknowledgedWriteCount(),
                formatMillis(statistics.writeLatency().p99Millis()),
                formatMillis(statistics.writeLatency().maxMillis()),
                formatMillis(statistics.readLatency().p99Millis()),
                formatMillis(statistics.readLatency().maxMillis()),
                formatMillis(statistics.viewLag().p999Millis()),
                formatMillis(statistics.viewLag().maxMillis()),
                closedConnectionCount,
                errors);
        report.checkCondition(errors.isEmpty(), name + ": " + errors);
    }
}
