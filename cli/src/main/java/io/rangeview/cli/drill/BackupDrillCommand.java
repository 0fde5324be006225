package io.rangeview.cli.drill;

import io.rangeview.cli.local.AddressPrefix;
import io.rangeview.server.directory.ClusterSettings;
import java.io.IOException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "backup",
        description = {
            "Back up a cluster while a node is killed, and restore it into a cluster of another size.",
            "Exits 1 if the copy lacks an earlier write, holds one that was not sent, or has a view unlike its table."
        })
final class BackupDrillCommand extends TrafficDrillCommand {
    @Option(names = "--nodes", paramLabel = "N", description = "Of the first cluster (default: ${DEFAULT-VALUE}).")
    int nodeCount = 3;

    @Option(names = "--target-nodes", paramLabel = "N", description = "Of the second (default: ${DEFAULT-VALUE}).")
    int targetNodeCount = 4;

    @Option(names = "--target-ranges", paramLabel = "R", description = "Of the second (default: ${DEFAULT-VALUE}).")
    int targetRangeCount = 128;

    @Option(
            names = "--location",
            paramLabel = "LOCATION",
            description = "An absolute directory or s3:// URL, which is kept (default: D/backups).")
    @Nullable
    String location;

    @Option(names = "--restore-stale-backup", description = "Restore an earlier backup, to show that the check fails.")
    boolean restoresStaleBackup;

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkOptionRange("--target-nodes", targetNodeCount, MIN_NODE_COUNT, AddressPrefix.MAX_NODE_NUMBER);
        ClusterSettings targetSettings =
                parseOptions(() -> new ClusterSettings("restored", targetRangeCount, shardCount, targetNodeCount));
        // Each run has a new cluster, which an earlier run's locations would refuse.
        String runLocation = location == null ? null : location + "/" + UUID.randomUUID();
        return runUnderTraffic(nodeCount, nodeCount, new BackupDrill(targetSettings, runLocation, restoresStaleBackup));
    }
}
