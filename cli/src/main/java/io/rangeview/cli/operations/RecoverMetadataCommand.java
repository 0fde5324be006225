package io.rangeview.cli.operations;

import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.command.CommandException;
import io.rangeview.cli.local.StoppedNode;
import io.rangeview.cluster.role.Role;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "recover-metadata",
        description = {
            "Make a stopped node the only metadata voter, after most voters were lost for good.",
            "Stop all survivors, and run this on each without --accept-data-loss to print its versions. Then"
                    + " confirm it on the one with the highest versions only, and start them all."
        })
final class RecoverMetadataCommand extends BaseCommand {
    @Option(names = "--data-directory", required = true, paramLabel = "DIR", description = "The node's data directory.")
    Path dataDirectory;

    @Option(names = "--accept-data-loss", description = "Confirm that the lost nodes will never return.")
    boolean isDataLossAccepted;

    @Override
    public Integer call() {
        try (StoppedNode node = StoppedNode.openDirectory(dataDirectory)) {
            getOutput()
                    .println(
                            "This node has metadata version "
                                    + node.readMetadata().version() + ", "
                                    + node.findRecoveryPoint().describeVersions() + ". Later schema"
                                    + " changes, role changes and replica moves are lost, with the rows of tables created later.");
            if (!isDataLossAccepted) {
                throw new CommandException("nothing was changed; add --accept-data-loss to proceed");
            }
            node.forceSingleMetadataVoter();
            if (node.readMetadata().roles().stream().anyMatch(Role::isSuspended)) {
                getOutput()
                        .println(
                                "The stored roles have no access until admin has checked LIST ROLES, and run confirm-roles.");
            }
        }
        getOutput().println("Start all survivors, then run recover-range, and remove-node for each lost node.");
        return ExitCode.OK;
    }
}
