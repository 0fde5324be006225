package io.rangeview.cli.drill;

import io.rangeview.bench.history.Profile;
import io.rangeview.bench.history.WorkloadOptions;
import io.rangeview.bench.report.Rate;
import io.rangeview.cli.chaos.ChaosCluster;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Option;

/** A drill under the {@code nilo} workload. */
abstract class TrafficDrillCommand extends LocalDrillCommand {
    @Option(names = "--profile", paramLabel = "PROFILE", description = "full or projected (default: projected).")
    Profile profile = Profile.PROJECTED;

    @Option(names = "--rows", paramLabel = "N", description = "Shipments to load (default: ${DEFAULT-VALUE}).")
    int rowCount = 200_000;

    @Option(
            names = "--rate",
            paramLabel = "N|P%",
            description =
                    "Writes a second, or a share of the measured peak (default: 50%%). For events, a share of the highest rate within the service limits (default: 60%%).")
    String rateText = "50%";

    @Option(names = "--warm-up-seconds", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int warmUpSeconds = 60;

    DrillTraffic.RateBasis rateBasis = DrillTraffic.RateBasis.PEAK;

    /** The steps of one drill while the traffic runs. */
    @FunctionalInterface
    interface TrafficDrill {
        void runSteps(ChaosCluster cluster, DrillTraffic traffic, DrillReport report)
                throws IOException, InterruptedException;

        /** Runs when the traffic has ended, its answers are checked and its sessions are closed. */
        default void runFinalSteps(ChaosCluster cluster, DrillTraffic traffic, DrillReport report)
                throws IOException, InterruptedException {}
    }

    final int runUnderTraffic(int initialNodeCount, int maxNodeCount, TrafficDrill drill)
            throws IOException, InterruptedException {
        checkOptionRange("--warm-up-seconds", warmUpSeconds, 0, 3_600);
        Rate rate = parseOptions(() -> Rate.parseRate(rateText));
        WorkloadOptions options = parseOptions(
                () -> new WorkloadOptions("nilo", profile, rowCount, WorkloadOptions.generateSeed(), true));
        return runDrill(initialNodeCount, maxNodeCount, (cluster, report) -> {
            var traffic = new DrillTraffic(cluster, options, report);
            try (traffic) {
                traffic.startTraffic(rate, rateBasis, Duration.ofSeconds(warmUpSeconds));
                drill.runSteps(cluster, traffic, report);
                traffic.checkAnswers();
            }
            drill.runFinalSteps(cluster, traffic, report);
        });
    }
}
