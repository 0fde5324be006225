package io.rangeview.cli.cluster;

import io.rangeview.cli.local.HostList;
import io.rangeview.cli.local.LocalCluster;
import io.rangeview.server.directory.ClusterSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        description = {
            "Create the identity and credentials of a cluster of several machines. Run it once, on the first host.",
            "Then copy D/cluster to the other hosts, and run 'cluster start --hosts' on all."
        })
final class ClusterInitCommand extends LocalClusterCommand {
    @Option(
            names = "--hosts",
            required = true,
            paramLabel = "FILE",
            description = "One line for each machine: HOST RACK NODES [SITE].")
    Path hostsFile;

    @Option(names = "--name", paramLabel = "NAME", description = "The cluster's name (default: rangeview).")
    String clusterName = "rangeview";

    @Option(names = "--ranges", paramLabel = "R", description = "A power of two (default: about 16 for each node).")
    @Nullable
    Integer rangeCount;

    @Option(names = "--shards", paramLabel = "N", description = "The most event loop threads of a node (default: 1).")
    int shardCount = 1;

    @Mixin
    ReplicaLayoutArguments layoutArguments;

    @Override
    public Integer call() throws IOException {
        HostList hostList = HostList.readFile(hostsFile);
        int nodeCount = hostList.countNodes();
        ClusterSettings settings = parseOptions(() -> new ClusterSettings(
                clusterName,
                Objects.requireNonNullElse(rangeCount, LocalCluster.computeDefaultRangeCount(nodeCount)),
                shardCount,
                nodeCount,
                layoutArguments.getLayout(nodeCount)));
        Path clusterDirectory = LocalCluster.initializeFirstMachine(directory, settings);
        getOutput()
                .printf(
                        "Created a cluster of %d nodes with %d ranges. Copy %s to the other hosts, and keep it secret.%n",
                        nodeCount, settings.rangeCount(), clusterDirectory);
        return ExitCode.OK;
    }
}
