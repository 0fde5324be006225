package io.rangeview.cli.drill;

import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "hot-partitions",
        description = {
            "Page through a huge depot and one that takes 5%% of all moves, then move every shipment out of the huge one.",
            "Exits 1 on a wrong answer or a failed read."
        })
final class HotPartitionDrillCommand extends LocalDrillCommand {
    private static final int MIN_ROW_COUNT = 1_000;
    private static final int MAX_ROW_COUNT = 100_000_000;
    private static final int MAX_CLOSURE_CONCURRENCY = 4_096;

    @Option(names = "--nodes", paramLabel = "N", description = "Node processes (default: ${DEFAULT-VALUE}).")
    int nodeCount = 6;

    @Option(
            names = "--hub-rows",
            paramLabel = "N",
            description = "Shipments in the huge depot (default: ${DEFAULT-VALUE}).")
    int hubRowCount = 10_000_000;

    @Option(
            names = "--rows",
            paramLabel = "N",
            description = "Shipments in the other depots (default: ${DEFAULT-VALUE}).")
    int ordinaryRowCount = 400_000;

    @Option(names = "--buckets", paramLabel = "N", description = "The view's buckets (default: ${DEFAULT-VALUE}).")
    int bucketCount = 8;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Moves a second among the other depots (default: ${DEFAULT-VALUE}).")
    int movesPerSecond = 5_000;

    @Option(
            names = "--closure-concurrency",
            paramLabel = "N",
            description =
                    "The closure's writes in flight (default: ${DEFAULT-VALUE}, which saturates a small cluster).")
    int closureConcurrency = 1_024;

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "Of the measurements before and after the closure (default: ${DEFAULT-VALUE}).")
    int phaseSeconds = 30;

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkOptionRange("--hub-rows", hubRowCount, MIN_ROW_COUNT, MAX_ROW_COUNT);
        checkOptionRange("--rows", ordinaryRowCount, MIN_ROW_COUNT, MAX_ROW_COUNT);
        checkOptionRange("--rate", movesPerSecond, 1, Integer.MAX_VALUE);
        checkOptionRange("--closure-concurrency", closureConcurrency, 1, MAX_CLOSURE_CONCURRENCY);
        checkOptionRange("--seconds", phaseSeconds, 1, 86_400);
        var options = new HotPartitionDrill.Options(
                hubRowCount,
                ordinaryRowCount,
                bucketCount,
                movesPerSecond,
                closureConcurrency,
                Duration.ofSeconds(phaseSeconds));
        return runDrill(
                nodeCount, nodeCount, (cluster, report) -> new HotPartitionDrill(cluster, options, report).runPhases());
    }
}
