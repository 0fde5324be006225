package io.rangeview.cli.standby;

import io.rangeview.admin.StandbyRequest;
import io.rangeview.admin.StandbyStatus;
import io.rangeview.cli.client.ClusterClient;
import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.command.CommandException;
import io.rangeview.cli.command.ConnectionArguments;
import io.rangeview.cli.console.Poller;
import java.io.IOException;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "promote", description = "Make the standby a primary, once 'fence' has stopped the former one.")
public final class StandbyPromoteCommand extends BaseCommand {
    @Option(
            names = "--accept-data-loss",
            description = "Promote without a fence, and lose the writes that the archive lacks.")
    boolean acceptsDataLoss;

    @Mixin
    ConnectionArguments connection;

    @Override
    public Integer call() throws IOException, InterruptedException {
        StandbyStatus status = promoteStandby(connection.createClusterClient(), acceptsDataLoss);
        getOutput()
                .println("The cluster is " + status.describeState()
                        + ". Point the clients at it, and back it up to a new location.");
        return ExitCode.OK;
    }

    /** Returns once the cluster accepts writes. */
    public static StandbyStatus promoteStandby(ClusterClient client, boolean acceptsDataLoss)
            throws InterruptedException {
        var request = new StandbyRequest.Promote(acceptsDataLoss);
        return client.waitForValue(
                "the standby is promoted",
                Poller.NO_TIMEOUT,
                current -> current.connectToLiveNode().promoteStandby(request),
                StandbyPromoteCommand::findPendingReason);
    }

    private static Optional<String> findPendingReason(StandbyStatus status) {
        if (status.problem() != null) {
            throw new CommandException("the cluster is " + status.describeState());
        }
        return status.lagSeconds() == null ? Optional.empty() : Optional.of("the cluster is " + status.describeState());
    }
}
