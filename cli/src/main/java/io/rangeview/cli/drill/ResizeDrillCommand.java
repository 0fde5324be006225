package io.rangeview.cli.drill;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "resize",
        description = {
            "Grow a cluster of three nodes, restart every node in turn, and shrink it to three again.",
            "Exits 1 if a request fails, unless it was on a connection of a node that stopped."
        })
final class ResizeDrillCommand extends TrafficDrillCommand {
    @Option(names = "--nodes", paramLabel = "N", description = "The largest size (default: ${DEFAULT-VALUE}).")
    int maxNodeCount = 12;

    @Override
    public Integer call() throws IOException, InterruptedException {
        return runUnderTraffic(
                MIN_NODE_COUNT,
                maxNodeCount,
                (cluster, traffic, report) -> new ResizeDrill(cluster, traffic, report).runPhases(maxNodeCount));
    }
}
