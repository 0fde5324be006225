package io.rangeview.cli.drill;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "failover",
        description = {
            "Kill or freeze one node after another, and start it again.",
            "Exits 1 if a write takes over 1.5 s or a request fails, unless the missing node had received it."
        })
final class FailoverDrillCommand extends TrafficDrillCommand {
    @Option(names = "--nodes", paramLabel = "N", description = "Node processes (default: ${DEFAULT-VALUE}).")
    int nodeCount = 6;

    @Option(names = "--rounds", paramLabel = "N", description = "One node each (default: ${DEFAULT-VALUE}).")
    int roundCount = 12;

    @Option(
            names = "--signals",
            paramLabel = "SIGNAL",
            split = ",",
            defaultValue = "kill,stop",
            description = "Any of kill and stop, used in turn (default: both).")
    List<FailoverDrill.Signal> signals;

    @Option(
            names = "--recovery-seconds",
            paramLabel = "N",
            description =
                    "From a node's return to the next round, in which its JVM warms up (default: ${DEFAULT-VALUE}).")
    int recoverySeconds = 40;

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkOptionRange("--rounds", roundCount, 1, 100_000);
        checkOptionRange("--recovery-seconds", recoverySeconds, 0, 3_600);
        Duration recoveryDuration = Duration.ofSeconds(recoverySeconds);
        return runUnderTraffic(
                nodeCount,
                nodeCount,
                (cluster, traffic, report) ->
                        new FailoverDrill(cluster, traffic, recoveryDuration, report).runRounds(roundCount, signals));
    }
}
