package io.rangeview.cli.operations;

import io.rangeview.admin.ClusterStatus;
import io.rangeview.admin.ClusterStatus.NodeSummary;
import io.rangeview.cli.client.ClusterClient;
import io.rangeview.cli.command.CommandException;
import io.rangeview.cli.console.Poller;
import io.rangeview.cluster.ReplicaLayout;
import java.io.PrintWriter;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code replication} that move the leaders. They exclude each other. */
final class PreferredSiteArguments {
    @Option(
            names = "--preferred-site",
            paramLabel = "NAME",
            description =
                    "Lead all ranges from this site, whose writes then take one round trip between sites. Of two sites, it also gets every majority, and so two thirds of the data.")
    @Nullable
    String site;

    @Option(names = "--no-preferred-site", description = "Spread the leaders over all sites again.")
    boolean isCleared;

    /** Sets or clears the preference. If {@code shouldWait}, returns once the site leads every range of which it has a live view replica. */
    void changePreferredSite(ClusterClient client, boolean shouldWait, PrintWriter errorOutput)
            throws InterruptedException {
        long metadataVersion = client.connectToLiveNode().setPreferredSite(site).metadataVersion();
        ClusterStatus finalStatus = client.waitForStatus("the leaders have moved", Poller.NO_TIMEOUT, status -> {
            if (status.metadataVersion() < metadataVersion) {
                return Optional.of("the node has not received the change");
            }
            return shouldWait && isPreferred(status) ? describeRemainingWork(status) : Optional.empty();
        });
        if (!isCleared && !isPreferred(finalStatus)) {
            throw new CommandException("another command has changed the preferred site");
        }
        Set<String> addresses = listLiveAddresses(finalStatus);
        long foreignCount = finalStatus.ranges().stream()
                .filter(range -> !hasViewReplicaAt(range, addresses))
                .count();
        if (!isCleared && foreignCount > 0) {
            errorOutput.println(foreignCount + " of " + finalStatus.ranges().size()
                    + " ranges have no live view replica in site " + site + ", and are led from another site.");
        }
    }

    private boolean isPreferred(ClusterStatus status) {
        return status.sites().stream()
                .anyMatch(summary -> summary.preferred() && summary.name().equals(site));
    }

    private Set<String> listLiveAddresses(ClusterStatus status) {
        return status.nodes().stream()
                .filter(node -> node.site().equals(site) && node.live())
                .map(NodeSummary::address)
                .collect(Collectors.toSet());
    }

    private static boolean hasViewReplicaAt(ClusterStatus.RangeSummary range, Set<String> addresses) {
        return range.replicas().stream().limit(ReplicaLayout.VIEW_SLOT_COUNT).anyMatch(addresses::contains);
    }

    private Optional<String> describeRemainingWork(ClusterStatus status) {
        Set<String> addresses = listLiveAddresses(status);
        long remainingCount = status.ranges().stream()
                .filter(range -> !addresses.contains(range.leader()))
                .filter(range -> hasViewReplicaAt(range, addresses))
                .count();
        return remainingCount == 0
                ? Optional.empty()
                : Optional.of(remainingCount + " of " + status.ranges().size() + " ranges are led from another site");
    }
}
