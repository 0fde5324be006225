package io.rangeview.cli.operations;

import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.local.StoppedNode;
import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.server.config.ConfigurationFile;
import io.rangeview.server.config.NodeConfiguration;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "clone-node",
        description = {
            "Make the copy of a stopped node part of a separate cluster.",
            "On the first node it creates the cluster directory, which must not exist. Copy that to the other nodes, and"
                    + " run this on each."
        })
public final class CloneNodeCommand extends BaseCommand {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's new configuration.")
    Path configurationFile;

    @Override
    public Integer call() {
        NodeConfiguration configuration = ConfigurationFile.readConfiguration(configurationFile);
        try (StoppedNode node = StoppedNode.openDirectory(configuration.dataDirectory())) {
            ClusterIdentity identity = node.cloneNode(configuration);
            getOutput()
                    .printf("The node now belongs to cluster %s (%s).%n", identity.clusterName(), identity.clusterId());
            getOutput()
                    .println("Each other node of the copy needs " + configuration.clusterDirectory()
                            + " and clone-node.");
        }
        return ExitCode.OK;
    }
}
