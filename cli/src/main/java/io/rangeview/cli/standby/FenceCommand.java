package io.rangeview.cli.standby;

import io.rangeview.admin.StandbyRequest;
import io.rangeview.cli.client.ClusterClient;
import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.command.ConnectionArguments;
import io.rangeview.cli.console.Poller;
import java.io.IOException;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "fence",
        description = "Stop the writes for a standby's promotion, and wait until the last is archived.")
public final class FenceCommand extends BaseCommand {
    @Option(names = "--lift", description = "Accept writes again, unless a standby was promoted.")
    boolean isLift;

    @Mixin
    ConnectionArguments connection;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterClient client = connection.createClusterClient();
        if (isLift) {
            getOutput().println(client.connectToLiveNode().liftFence().message());
            return ExitCode.OK;
        }
        fenceCluster(client);
        getOutput()
                .println(
                        "The cluster is fenced, and its last write is archived. Run 'rangeview standby promote' on the standby.");
        return ExitCode.OK;
    }

    /** Returns once the last write is archived. */
    public static void fenceCluster(ClusterClient client) throws InterruptedException {
        StandbyRequest.Fence fence = client.connectToLiveNode().startFence();
        client.waitForValue(
                "the last write is archived",
                Poller.NO_TIMEOUT,
                current -> current.connectToLiveNode().advanceFence(fence),
                progress -> progress.archived()
                        ? Optional.empty()
                        : Optional.of("the cluster is fenced, and its archive has not reached the fence"));
    }
}
