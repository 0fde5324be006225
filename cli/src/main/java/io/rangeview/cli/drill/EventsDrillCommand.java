package io.rangeview.cli.drill;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "events",
        description = {
            "Run planned events one after another, and print the failed requests and the latencies of each.",
            "Exits 1 if a request fails, or if an event's write p99 exceeds 50 ms."
        })
final class EventsDrillCommand extends TrafficDrillCommand {
    @Option(names = "--nodes", paramLabel = "N", description = "The initial size (default: ${DEFAULT-VALUE}).")
    int nodeCount = 6;

    @Option(
            names = "--events",
            paramLabel = "EVENT",
            split = ",",
            description = "Any of ${COMPLETION-CANDIDATES} (default: all).")
    List<PlannedEvent> events = List.of(PlannedEvent.values());

    @Option(
            names = "--outage-seconds",
            paramLabel = "N",
            description = "How long nodes are away before they return (default: ${DEFAULT-VALUE}).")
    int outageSeconds = 30;

    @Option(
            names = "--recovery-seconds",
            paramLabel = "N",
            description = "How long the measurement continues after an event (default: ${DEFAULT-VALUE}).")
    int recoverySeconds = 5;

    EventsDrillCommand() {
        rateText = "60%";
        rateBasis = DrillTraffic.RateBasis.RATE_WITHIN_LIMITS;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkOptionRange("--outage-seconds", outageSeconds, 0, 3_600);
        checkOptionRange("--recovery-seconds", recoverySeconds, 1, 3_600);
        nodeSettings.put("fault_injection", "true");
        return runUnderTraffic(
                nodeCount,
                nodeCount + Collections.frequency(events, PlannedEvent.ADD),
                (cluster, traffic, report) -> new EventsDrill(
                                cluster,
                                traffic,
                                report,
                                Duration.ofSeconds(outageSeconds),
                                Duration.ofSeconds(recoverySeconds))
                        .runEvents(events));
    }
}
