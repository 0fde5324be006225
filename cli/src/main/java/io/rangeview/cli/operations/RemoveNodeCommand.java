package io.rangeview.cli.operations;

import io.rangeview.admin.AdminClient;
import io.rangeview.admin.AdminException;
import io.rangeview.admin.ClusterStatus;
import io.rangeview.admin.ClusterStatus.NodeSummary;
import io.rangeview.cli.client.ClusterClient;
import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.command.ConnectionArguments;
import io.rangeview.cli.console.Poller;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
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
        long nodeId = requestRemoval(client.connectToLiveNode());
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

    /** Returns the id of the member, once the cluster has accepted its removal. */
    private long requestRemoval(AdminClient client) throws InterruptedException {
        AtomicLong nodeId = new AtomicLong();
        new Poller(getErrorOutput()).waitUntil("the removal is accepted", Poller.NO_TIMEOUT, () -> {
            try {
                nodeId.set(client.removeNode(address).nodeId());
                return Optional.empty();
            } catch (AdminException failure) {
                if (failure.getStatusCode() != AdminException.HTTP_TOO_EARLY) {
                    throw failure;
                }
                return Optional.of(String.valueOf(failure.getMessage()));
            }
        });
        return nodeId.get();
    }
}
