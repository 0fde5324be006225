package io.rangeview.cli.cluster;

import io.rangeview.cli.command.CommandException;
import io.rangeview.cli.local.LocalCluster;
import io.rangeview.cli.local.LocalNode;
import io.rangeview.cli.local.NodeController;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

@Command(
        name = "add",
        description = {
            "Add a node to a running local cluster, and return when it serves.",
            "It receives its share of the ranges in the background."
        })
final class ClusterAddCommand extends LocalClusterCommand {
    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalCluster cluster = LocalCluster.openCluster(directory);
        if (!hasRunningNode(cluster)) {
            throw new CommandException("the cluster in " + directory + " is stopped; run 'cluster start' first");
        }
        LocalNode node = cluster.addNode();
        new NodeController(cluster, getErrorOutput()).startNode(node, START_TIMEOUT);
        printServingNode(node);
        return ExitCode.OK;
    }

    private static boolean hasRunningNode(LocalCluster cluster) throws IOException {
        for (LocalNode node : cluster.listNodes()) {
            if (node.findProcess().isPresent()) {
                return true;
            }
        }
        return false;
    }
}
