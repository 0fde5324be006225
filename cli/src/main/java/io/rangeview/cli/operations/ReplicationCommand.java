package io.rangeview.cli.operations;

import io.rangeview.admin.ClusterStatus;
import io.rangeview.admin.ClusterStatus.Replication;
import io.rangeview.admin.ReplicationRequest;
import io.rangeview.admin.ReplicationResponse;
import io.rangeview.cli.client.ClusterClient;
import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.command.CommandException;
import io.rangeview.cli.command.ConnectionArguments;
import io.rangeview.cli.console.Poller;
import io.rangeview.cluster.ReplicaLayout;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "replication",
        description = {
            "Show how many replicas and witnesses each range has, or change that online and wait.",
            "Views always keep three copies."
        })
public final class ReplicationCommand extends BaseCommand {
    @Option(
            names = "--replicas",
            paramLabel = "3|5",
            description = "With 5, which needs five nodes, any two nodes may fail at once.")
    @Nullable
    Integer replicaCount;

    @Option(
            names = "--witnesses",
            paramLabel = "0|2",
            description =
                    "Further voters that store only the log. With 2, any two nodes may fail at once with three replicas.")
    @Nullable
    Integer witnessCount;

    @ArgGroup
    @Nullable
    PreferredSiteArguments siteArguments;

    @Option(names = "--no-wait", description = "Return once the cluster has accepted the change.")
    boolean isWaitSkipped;

    @Option(names = "--json", description = "Print the layout as JSON.")
    boolean isJson;

    @Mixin
    ConnectionArguments connection;

    /** Returns one sentence. */
    static String describeReplication(Replication replication) {
        int toleratedCount = replication.toleratedFailureCount();
        return "Each range keeps " + replication.getLayout().describeCounts()
                + (replication.unfinishedRangeCount() == 0
                        ? ""
                        : " (" + replication.unfinishedRangeCount() + " do not yet)")
                + ", and the cluster tolerates "
                + (toleratedCount == 0
                        ? "no further node failure"
                        : toleratedCount + " more node failure" + (toleratedCount == 1 ? "" : "s"))
                + ".";
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        // Whether the counts fit together does not depend on the current layout.
        var _ = parseOptions(() -> ReplicaLayout.THREE_REPLICAS.withCounts(replicaCount, witnessCount));
        boolean changesLayout = replicaCount != null || witnessCount != null;
        if (!changesLayout && siteArguments == null && isWaitSkipped) {
            throw createUsageError("--no-wait needs a change, such as --replicas");
        }
        ClusterClient client = connection.createClusterClient();
        if (siteArguments != null) {
            siteArguments.changePreferredSite(client, !isWaitSkipped, getErrorOutput());
        }
        ClusterStatus status = changesLayout ? changeLayout(client) : client.getStatus();
        Replication replication = status.replication();
        if (isJson) {
            printJson(replication);
        } else {
            getOutput().println(describeReplication(replication));
            SiteReports.printSites(status.sites(), getOutput());
        }
        return ExitCode.OK;
    }

    private ClusterStatus changeLayout(ClusterClient client) throws InterruptedException {
        ReplicationResponse response =
                client.connectToLiveNode().setReplicaLayout(new ReplicationRequest(replicaCount, witnessCount));
        ReplicaLayout layout = response.layout();
        getErrorOutput()
                .println("Changing to " + layout.describeCounts() + "; that continues if this command is interrupted.");
        ClusterStatus finalStatus = client.waitForStatus(
                "every range has " + layout.describeCounts(),
                Poller.NO_TIMEOUT,
                status -> status.metadataVersion() < response.metadataVersion()
                        ? Optional.of("the node has not received the change")
                        : describeRemainingWork(status, layout));
        if (!finalStatus.replication().getLayout().equals(layout)) {
            throw new CommandException("another command has changed the layout to "
                    + finalStatus.replication().getLayout().describeCounts());
        }
        return finalStatus;
    }

    private Optional<String> describeRemainingWork(ClusterStatus status, ReplicaLayout layout) {
        Replication replication = status.replication();
        if (isWaitSkipped
                || !replication.getLayout().equals(layout)
                || replication.unfinishedRangeCount() == 0
                || hasReplicaOnEveryLiveNode(status, layout)) {
            return Optional.empty();
        }
        return Optional.of(replication.unfinishedRangeCount() + " of "
                + status.ranges().size() + " ranges remain" + describeStall(status, layout));
    }

    /** Three replicas need no three nodes, as after the loss of a majority: their ranges grow with the cluster. */
    private static boolean hasReplicaOnEveryLiveNode(ClusterStatus status, ReplicaLayout layout) {
        long liveNodeCount =
                status.nodes().stream().filter(ClusterStatus.NodeSummary::live).count();
        return layout.equals(ReplicaLayout.THREE_REPLICAS)
                && status.ranges().stream()
                        .allMatch(range -> range.liveReplicas().size() == liveNodeCount
                                && range.replicas().size() <= layout.replicaCount()
                                && range.witnesses().isEmpty());
    }

    private static String describeStall(ClusterStatus status, ReplicaLayout layout) {
        List<String> downAddresses = status.nodes().stream()
                .filter(node -> !node.live())
                .map(ClusterStatus.NodeSummary::address)
                .toList();
        if (status.nodes().size() - downAddresses.size() < layout.getMinNodeCount()) {
            return "; they need " + layout.getMinNodeCount() + " live nodes, so start "
                    + String.join(", ", downAddresses) + ", add a node, or change to --replicas 3 --witnesses 0";
        }
        boolean isMoving =
                status.ranges().stream().anyMatch(range -> !range.moveTarget().isEmpty());
        return isMoving ? "" : "; none is moving, so a node may be down or lack disk space";
    }
}
