package io.rangeview.cli.operations;

import io.rangeview.admin.ClusterStatus.NodeSummary;
import io.rangeview.cli.client.ClusterClient;
import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.command.ConnectionArguments;
import io.rangeview.cli.console.Poller;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "remove-node",
        description = {"Move a live or dead node's share to the others, and wait.", "A live node then exits."})
public final class RemoveNodeCommand extends BaseCommand {
    @Parameters(paramLabel = "ADDRESS", description = "The node's address, as status lists it.")
    String address;

    @Option(names = "--no-wait", description = "Return once the cluster has accepted the removal.")
    boolean isWaitSkipped;

    @Mixin
    ConnectionArguments connection;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterClient client = connection.createClusterClient();
        List<NodeSummary> nodes = client.getStatus().nodes();
        client.connectToLiveNode().removeNode(address);
        getErrorOutput().println("Removing " + address + "; the removal continues if this command is interrupted.");
        if (isWaitSkipped) {
            return ExitCode.OK;
        }
        for (NodeSummary node : nodes) {
            if (node.address().equals(address)) {
                client.waitUntilRemoved(node.id(), Poller.NO_TIMEOUT);
            }
        }
        getOutput().println("Removed " + address + ".");
        return ExitCode.OK;
    }
}
