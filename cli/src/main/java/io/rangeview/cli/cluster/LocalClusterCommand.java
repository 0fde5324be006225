package io.rangeview.cli.cluster;

import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.local.LocalCluster;
import io.rangeview.cli.local.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Option;

/** What the {@code cluster} subcommands share. */
abstract class LocalClusterCommand extends BaseCommand {
    static final Duration START_TIMEOUT = Duration.ofMinutes(3);

    @Option(names = "--directory", required = true, paramLabel = "D", description = "The cluster's directory.")
    Path directory;

    final LocalNode getNode(LocalCluster cluster, int nodeNumber) throws IOException {
        List<LocalNode> nodes = cluster.listNodes();
        checkOptionRange("--node", nodeNumber, 1, nodes.size());
        return nodes.get(nodeNumber - 1);
    }

    final void printServingNode(LocalNode node) {
        getOutput()
                .println("Node " + node.number() + " serves CQL on " + node.address() + ":"
                        + node.getCqlAddress().getPort() + ".");
    }
}
