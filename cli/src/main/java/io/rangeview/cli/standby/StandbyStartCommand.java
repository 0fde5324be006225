package io.rangeview.cli.standby;

import io.rangeview.admin.StandbyRequest;
import io.rangeview.admin.StandbyStatus;
import io.rangeview.cli.client.ClusterClient;
import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.command.CommandException;
import io.rangeview.cli.command.ConnectionArguments;
import io.rangeview.cli.console.Poller;
import io.rangeview.cli.operations.BackupJobCommand;
import io.rangeview.server.config.ConfigurationException;
import io.rangeview.server.config.Units;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "start", description = "Make a new cluster a standby, and wait until its views are built.")
final class StandbyStartCommand extends BaseCommand {
    @Option(
            names = "--from",
            required = true,
            paramLabel = "LOCATION",
            description = "The location of the primary's continuous backup.")
    String location = "";

    @Option(
            names = "--max-lag",
            paramLabel = "PERIOD",
            description = "Refuse reads at this lag, such as 5m. Default: 60s.")
    @Nullable
    String maxLag;

    @Mixin
    ConnectionArguments connection;

    @Override
    public Integer call() throws IOException, InterruptedException {
        var request = new StandbyRequest.Start(BackupJobCommand.resolveLocation(location), parseMaxLagSeconds());
        ClusterClient client = connection.createClusterClient();
        var _ = client.connectToLiveNode().startStandby(request);
        StandbyStatus status = client.waitForValue(
                "the views are built",
                Poller.NO_TIMEOUT,
                current -> current.connectToLiveNode().getStandbyStatus(),
                StandbyStartCommand::findPendingReason);
        getOutput().println("The cluster is " + status.describeState() + ".");
        return ExitCode.OK;
    }

    private static Optional<String> findPendingReason(StandbyStatus status) {
        if (status.problem() != null) {
            throw new CommandException("the cluster is " + status.describeState()
                    + (status.state() == StandbyStatus.State.PRIMARY ? "" : ". It keeps trying"));
        }
        if (status.appliedTime() == null) {
            return Optional.of("loading the backup");
        }
        return status.buildingViewCount() == 0
                ? Optional.empty()
                : Optional.of("building " + status.buildingViewCount() + " views");
    }

    private @Nullable Long parseMaxLagSeconds() {
        try {
            return maxLag == null
                    ? null
                    : Units.parseDuration("--max-lag", maxLag).toSeconds();
        } catch (ConfigurationException exception) {
            throw createUsageError(String.valueOf(exception.getMessage()));
        }
    }
}
