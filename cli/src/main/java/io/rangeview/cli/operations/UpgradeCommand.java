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
        UpgradeStatus status = considerDownNodes(
                isFinalizationRequested
                        ? client.waitUntilFeatureVersionIsActive(
                                client.connectToLiveNode().finalizeUpgrade().targetFeatureVersion())
                        : client.getUpgradeStatus());
        if (isFinalizationRequested && status.state() == UpgradeStatus.State.UPGRADING) {
            throw new CommandException("cannot finalize, because " + status.describeState());
        }
        if (isJson) {
            printJson(status);
        } else {
            printStatus(status);
        }
        return ExitCode.OK;
    }

    /** Nodes of an earlier release report no upgrade while all upgraded nodes are down. */
    static UpgradeStatus considerDownNodes(UpgradeStatus status) {
        int latestVersion = FeatureVersions.SUPPORTED.latest();
        boolean mayBeUpgrading = status.state() == UpgradeStatus.State.FINALIZED
                && status.activeFeatureVersion() < latestVersion
                && !status.nodes().stream().allMatch(NodeRelease::live);
        return mayBeUpgrading
                ? new UpgradeStatus(
                        UpgradeStatus.State.UPGRADING, status.activeFeatureVersion(), latestVersion, status.nodes())
                : status;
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
