package io.rangeview.cli.drill;

import static io.rangeview.cli.drill.DrillReport.formatMillis;

import io.rangeview.cli.chaos.ChaosCluster;
import io.rangeview.cli.console.TextTable;
import io.rangeview.cli.local.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Takes one node after another away and starts it again, under load. It requires that no write takes over 1.5 s and no
 * request is refused, except those that the missing node itself had received.
 */
public final class FailoverDrill {
    private static final double MAX_WRITE_MILLIS = 1_500;
    private static final Duration OUTAGE_DURATION = Duration.ofSeconds(4);
    private final ChaosCluster cluster;
    private final DrillTraffic traffic;
    private final DrillReport report;
    private final Duration recoveryDuration;
    private final TextTable table = new TextTable(
            "round",
            "phase",
            "seconds",
            "longest write (ms)",
            "view read",
            "SERIAL read",
            "failed",
            "workload: longest write",
            "failed");

    /** How a node is taken away. */
    public enum Signal {
        /** Its sockets close. */
        KILL,
        /** It falls silent, as after a power loss. It is killed just before it starts again. */
        STOP
    }

    /** Creates a drill that measures for {@code recoveryDuration} after a node leads ranges again. */
    public FailoverDrill(ChaosCluster cluster, DrillTraffic traffic, Duration recoveryDuration, DrillReport report) {
        this.recoveryDuration = recoveryDuration;
        this.cluster = cluster;
        this.traffic = traffic;
        this.report = report;
    }

    /** Uses the signals in turn. */
    public void runRounds(int roundCount, List<Signal> signals) throws IOException, InterruptedException {
        List<LocalNode> nodes = cluster.getNodes();
        for (int round = 0; round < roundCount; round++) {
            LocalNode victim = nodes.get(round % nodes.size());
            Signal signal = signals.get(round % signals.size());
            runRound((round + 1) + ": SIG" + signal + " node" + victim.number(), victim, signal);
        }
        report.printTable(table);
    }

    private void runRound(String name, LocalNode victim, Signal signal) throws IOException, InterruptedException {
        report.printProgress("Round " + name);
        if (signal == Signal.STOP) {
            cluster.sendSignal("STOP", victim);
        } else {
            cluster.killNodes(List.of(victim));
        }
        Thread.sleep(OUTAGE_DURATION);
        cluster.killNodes(List.of(victim));
        cluster.launchNodes(List.of(victim));
        // The requests that the node had received end with its sockets, well before a new JVM listens.
        Thread.sleep(Duration.ofMillis(500));
        DrillTraffic.Interval outage = traffic.takeInterval();
        recordPhase(name, "outage", outage, outage.probes().excludeNode(victim), signal == Signal.KILL);

        cluster.waitUntilSettled();
        cluster.waitForStatus(
                "node" + victim.number() + " leads ranges again",
                status -> status.ranges().stream()
                                .anyMatch(range -> range.leader().equals(victim.address()))
                        ? Optional.empty()
                        : Optional.of("it leads none"));
        Thread.sleep(recoveryDuration);
        DrillTraffic.Interval recovery = traffic.takeInterval();
        recordPhase(name, "return", recovery, recovery.probes(), true);
    }

    private static long countFailures(ProbeSamples probes) {
        return probes.countErrors().values().stream().mapToLong(Long::longValue).sum();
    }

    /** The workload cannot tell which node had a request, so its figures include those that a silent node holds. */
    private void recordPhase(
            String name, String phase, DrillTraffic.Interval interval, ProbeSamples probes, boolean isWorkloadJudged) {
        double probeWriteMillis = probes.findMaxLatencyMillis(ProbeSamples.Kind.WRITE);
        double workloadWriteMillis = interval.workload().writeLatency().maxMillis();
        table.addRow(
                name,
                phase,
                Math.round(interval.workload().elapsedSeconds()),
                formatMillis(probeWriteMillis),
                formatMillis(probes.findMaxLatencyMillis(ProbeSamples.Kind.VIEW_READ)),
                formatMillis(probes.findMaxLatencyMillis(ProbeSamples.Kind.SERIAL_READ)),
                countFailures(probes),
                formatMillis(workloadWriteMillis),
                interval.workload().getErrorCount());
        String subject = "round " + name + ", " + phase + ": ";
        double writeMillis = Math.max(probeWriteMillis, isWorkloadJudged ? workloadWriteMillis : 0);
        report.checkCondition(
                writeMillis <= MAX_WRITE_MILLIS, subject + "a write took " + formatMillis(writeMillis) + " ms");
        report.checkCondition(probes.countErrors().isEmpty(), subject + probes.countErrors());
        report.checkCondition(
                !isWorkloadJudged
                        || interval.findWorkloadErrorsBeyondConnections().isEmpty(),
                subject + interval.findWorkloadErrorsBeyondConnections());
    }
}
