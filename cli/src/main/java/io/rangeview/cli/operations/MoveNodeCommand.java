package io.rangeview.cli.operations;

import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.local.StoppedNode;
import io.rangeview.server.config.ConfigurationFile;
import io.rangeview.server.config.NodeConfiguration;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "move-node",
        description = {
            "Let a stopped node start at a new address, as the same member.",
            "It must never run at its old address again. For a copy of a node, use clone-node."
        })
public final class MoveNodeCommand extends BaseCommand {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's new configuration.")
    Path configurationFile;

    @Override
    public Integer call() {
        NodeConfiguration configuration = ConfigurationFile.readConfiguration(configurationFile);
        try (StoppedNode node = StoppedNode.openDirectory(configuration.dataDirectory())) {
            node.moveNode(configuration);
            getOutput()
                    .println("The node can now start at "
                            + configuration.address().getHostAddress() + ".");
        }
        return ExitCode.OK;
    }
}
