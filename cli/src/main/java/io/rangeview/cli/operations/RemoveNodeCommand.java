package io.rangeview.cli.operations;

import io.rangeview.admin.AdminClient;
import io.rangeview.admin.ClusterStatus;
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
        AdminClient liveNode = client.connectToLiveNode();
        long nodeId = AdminRetries.repeatUntilAccepted(
                        getErrorOutput(), "the removal is accepted", () -> liveNode.removeNode(address))
                .nodeId();
        getErrorOutput().println("Removing " + address + "; the removal continues if this command is interrupted.");
        if (isWaitSkipped) {
            return ExitCode.OK;
        }
        ClusterStatus status = client.waitUntilRemoved(nodeId, Poller.NO_TIMEOUT);
        getOutput().println("Removed " + address + ".");
        nodes.stream()
                .filter(removed -> removed.id() == nodeId)
                .flatMap(removed -> status.nodes().stream()
                        .filter(other -> other.live() && other.address().equals(removed.address())))
                .forEach(other -> getOutput()
                        .println("That was the dead member " + nodeId + ". Node " + other.id()
                                + " runs at the same address, and is still a member."));
        return ExitCode.OK;
    }
}
