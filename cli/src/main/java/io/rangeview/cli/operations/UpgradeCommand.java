package io.rangeview.cli.operations;

import io.rangeview.admin.UpgradeStatus;
import io.rangeview.admin.UpgradeStatus.NodeRelease;
import io.rangeview.cli.client.ClusterClient;
import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.command.CommandException;
import io.rangeview.cli.command.ConnectionArguments;
import io.rangeview.cli.console.TextTable;
import io.rangeview.codec.FeatureVersions;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "upgrade",
        description = {
            "Show each node's release and the active feature version, or finalize an upgrade.",
            "Until then, a node can go back to the previous release, and new features are refused."
        })
public final class UpgradeCommand extends BaseCommand {
    @Option(
            names = "--finalize",
            description =
                    "Activate the new feature version, and wait. Every node must run the new release. It cannot be undone.")
    boolean isFinalizationRequested;

    @Option(names = "--json", description = "Print the result as JSON.")
    boolean isJson;

    @Mixin
    ConnectionArguments connection;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterClient client = connection.createClusterClient();
        UpgradeStatus status = isFinalizationRequested
                ? client.waitUntilFeatureVersionIsActive(
                        client.connectToLiveNode().finalizeUpgrade().targetFeatureVersion())
                : client.getUpgradeStatus();
        if (isFinalizationRequested) {
            checkFinalization(status);
        }
        if (isJson) {
            printJson(status);
        } else {
            printStatus(status);
        }
        return ExitCode.OK;
    }

    /** Nodes of an earlier release report no upgrade while all upgraded nodes are down. */
    static void checkFinalization(UpgradeStatus status) {
        List<String> downAddresses = status.nodes().stream()
                .filter(node -> !node.live())
                .map(NodeRelease::address)
                .toList();
        if (status.activeFeatureVersion() < FeatureVersions.SUPPORTED.latest() && !downAddresses.isEmpty()) {
            throw new CommandException("feature version " + FeatureVersions.SUPPORTED.latest()
                    + " is not active, and cannot be finalized while these nodes are down: "
                    + String.join(", ", downAddresses));
        }
    }

    private void printStatus(UpgradeStatus status) {
        getOutput()
                .printf(
                        "Feature version %d is active, and %s.%n%n",
                        status.activeFeatureVersion(), status.describeState());
        boolean hasSeveralSites =
                status.nodes().stream().map(NodeRelease::site).distinct().count() > 1;
        var table = new TextTable("node", "rack", "live", "release", "latest feature version");
        for (NodeRelease node : status.nodes()) {
            table.addRow(
                    node.address(),
                    hasSeveralSites ? node.site() + "/" + node.rack() : node.rack(),
                    node.live() ? "yes" : "NO",
                    Objects.requireNonNullElse(node.release(), ""),
                    node.live() ? String.valueOf(node.latestFeatureVersion()) : "");
        }
        table.printTable(getOutput());
    }
}
