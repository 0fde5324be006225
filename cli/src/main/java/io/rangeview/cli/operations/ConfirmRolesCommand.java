package io.rangeview.cli.operations;

import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.command.ConnectionArguments;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
        name = "confirm-roles",
        description = {
            "Give the roles their access again, after recover-metadata has suspended them.",
            "First check LIST ROLES as admin, and repeat each drop, revocation and password change that the recovery has lost."
        })
public final class ConfirmRolesCommand extends BaseCommand {
    @Mixin
    ConnectionArguments connection;

    @Override
    public Integer call() throws IOException, InterruptedException {
        getOutput()
                .println(connection
                        .createClusterClient()
                        .connectToLiveNode()
                        .confirmRoles()
                        .message());
        return ExitCode.OK;
    }
}
