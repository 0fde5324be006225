package io.rangeview.cli.cluster;

import io.rangeview.cli.local.LocalCluster;
import io.rangeview.cli.local.LocalNode;
import io.rangeview.cli.local.NodeController;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(name = "stop", description = "Stop the nodes of a local cluster. Their data stays.")
final class ClusterStopCommand extends LocalClusterCommand {
    @Option(names = "--node", paramLabel = "I", description = "Stop only this node.")
    @Nullable
    Integer nodeNumber;

    @Option(names = "--kill", description = "Send SIGKILL, as in a crash.")
    boolean isKillRequested;

    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalCluster cluster = LocalCluster.openCluster(directory);
        List<LocalNode> nodes = nodeNumber == null ? cluster.listNodes() : List.of(getNode(cluster, nodeNumber));
        var controller = new NodeController(cluster, getErrorOutput());
        int stoppedCount = isKillRequested ? controller.killNodes(nodes) : controller.stopNodes(nodes);
        getOutput().println("Stopped " + stoppedCount + (stoppedCount == 1 ? " node." : " nodes."));
        return ExitCode.OK;
    }
}
