package io.rangeview.cli.operations;

import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.command.ConnectionArguments;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
        name = "confirm-disks",
        description = {
            "Stop waiting for unreachable voters, when status says that ranges wait for them.",
            "This states that no running node was restored from a backup or snapshot. If one was, acknowledged writes"
                    + " can be lost."
        })
public final class ConfirmDisksCommand extends BaseCommand {
    @Mixin
    ConnectionArguments connection;

    @Override
    public Integer call() throws IOException, InterruptedException {
        connection.createClusterClient().connectToLiveNode().confirmDisks();
        getOutput().println("Confirmed. Each group with a reachable majority now elects a leader; check with status.");
        return ExitCode.OK;
    }
}
