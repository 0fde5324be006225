package io.rangeview.cli.standby;

import io.rangeview.admin.StandbyStatus;
import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.command.ConnectionArguments;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show the state, the applied time and the lag.")
final class StandbyStatusCommand extends BaseCommand {
    @Option(names = "--json", description = "Print the status as JSON.")
    boolean isJson;

    @Mixin
    ConnectionArguments connection;

    @Override
    public Integer call() throws IOException, InterruptedException {
        StandbyStatus status =
                connection.createClusterClient().connectToLiveNode().getStandbyStatus();
        if (isJson) {
            printJson(status);
        } else {
            getOutput().println("The cluster is " + status.describeState() + ".");
        }
        return ExitCode.OK;
    }
}
