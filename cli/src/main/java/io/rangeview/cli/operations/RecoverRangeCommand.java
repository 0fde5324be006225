package io.rangeview.cli.operations;

import io.rangeview.admin.AdminException;
import io.rangeview.admin.ClusterStatus;
import io.rangeview.admin.ClusterStatus.RangeSummary;
import io.rangeview.admin.MessageResponse;
import io.rangeview.cli.client.ClusterClient;
import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.command.CommandException;
import io.rangeview.cli.command.ConnectionArguments;
import io.rangeview.cli.command.RangeInterval;
import io.rangeview.cli.console.Poller;
import io.rangeview.replication.QuorumStatus.WaitCause;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "recover-range",
        description = {
            "Make ranges that lost their majority for good available again, from their one surviving replica.",
            "Acknowledged writes that the survivor never received are lost. Without --accept-data-loss, the command"
                    + " only lists the affected ranges and exits 1."
        })
public final class RecoverRangeCommand extends BaseCommand {
    private static final Duration SECOND_REPLICA_TIMEOUT = Duration.ofSeconds(20);

    @Option(
            names = "--ranges",
            required = true,
            paramLabel = "A-B",
            description = "Base range indexes, inclusive. Without --keep, those with a live majority are skipped.")
    RangeInterval ranges;

    @Option(names = "--accept-data-loss", description = "Confirm that the other replicas will never return.")
    boolean isDataLossAccepted;

    @Option(
            names = "--keep",
            paramLabel = "ADDRESS",
            description = "Continue every range in --ranges from this node's replica, even if a majority is live. For"
                    + " replicas that disagree, or that cannot verify their disks. If none of the ranges has a live replica,"
                    + " they restart on this node without their rows.")
    @Nullable
    String keptAddress;

    @Mixin
    ConnectionArguments connection;

    /** A range that continues from one replica. */
    record Recovery(int range, String survivorAddress, boolean isCopyComplete, List<String> lostAddresses) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterClient client = connection.createClusterClient();
        List<Recovery> recoveries = keptAddress == null
                ? planRecoveries(client.getStatus(), ranges)
                : planForcedRecoveries(client.getStatus(), ranges, keptAddress);
        for (Recovery recovery : recoveries) {
            getOutput()
                    .printf(
                            "Range %d: keeps the copy on %s and discards those on %s.%n",
                            recovery.range(),
                            recovery.survivorAddress(),
                            String.join(" and ", recovery.lostAddresses()));
            if (!recovery.isCopyComplete()) {
                getOutput()
                        .printf(
                                "Range %d: that copy is missing or was being replaced, so ALL rows of the range may be lost.%n",
                                recovery.range());
            }
        }
        getOutput()
                .println("Every acknowledged write that a surviving copy never received is lost, and the view rows"
                        + " of these ranges are rebuilt. If a lost node can be started again, do that instead.");
        boolean isMetadataWaiting = client.getStatus().waits().stream().anyMatch(ClusterStatus.Wait::metadata);
        if (isMetadataWaiting) {
            getOutput()
                    .println(
                            "The metadata group waits, so this also runs confirm-disks for all ranges. No running node may have been restored from a copy of its disk.");
        }
        if (!isDataLossAccepted) {
            throw new CommandException("nothing was changed; add --accept-data-loss to proceed");
        }
        if (isMetadataWaiting) {
            client.connectToLiveNode().confirmDisks(); // An override needs a metadata leader.
        }
        overrideRanges(client, recoveries);
        client.waitForStatus(
                "the ranges have leaders",
                Poller.NO_TIMEOUT,
                status -> recoveries.stream()
                        .filter(recovery ->
                                status.ranges().get(recovery.range()).leader().isEmpty())
                        .findFirst()
                        .map(recovery -> "range " + recovery.range() + " has no leader"));
        getOutput()
                .println(
                        "Recovered " + recoveries.size()
                                + " ranges. Now run remove-node for each lost node that has not rejoined. A last remaining node refuses writes until then.");
        waitForSecondReplicas(client, recoveries);
        return ExitCode.OK;
    }

    /** The refusal of one range does not keep the others unavailable. */
    private void overrideRanges(ClusterClient client, List<Recovery> recoveries) throws InterruptedException {
        List<String> refusals = new ArrayList<>();
        for (Recovery recovery : recoveries) {
            try {
                MessageResponse response = AdminRetries.repeatUntilAccepted(
                        getErrorOutput(),
                        "the override is accepted",
                        () -> client.connectToLiveNode()
                                .overrideRange(recovery.range(), recovery.survivorAddress(), keptAddress != null));
                if (keptAddress != null) {
                    getOutput().println(response.message());
                }
            } catch (AdminException failure) {
                if (failure.getStatusCode() != HttpURLConnection.HTTP_CONFLICT) {
                    throw failure;
                }
                refusals.add(String.valueOf(failure.getMessage()));
            }
        }
        if (!refusals.isEmpty()) {
            throw new CommandException("recovered " + (recoveries.size() - refusals.size()) + " of " + recoveries.size()
                    + " ranges:\n" + String.join("\n", refusals));
        }
    }

    /** The copy of a large range takes long, and the remaining steps of the recovery need not wait for it. */
    private void waitForSecondReplicas(ClusterClient client, List<Recovery> recoveries) throws InterruptedException {
        try {
            client.waitForStatus(
                    "the ranges have a second replica",
                    SECOND_REPLICA_TIMEOUT,
                    status -> findPendingCopies(status, recoveries));
        } catch (Poller.WaitTimeoutException _) {
            getOutput()
                    .println(
                            "Some ranges still have one replica, and refuse writes until a second node has copied them. Wait for that with 'rangeview status --wait-healthy 3600'.");
        }
    }

    private static Optional<String> findPendingCopies(ClusterStatus status, List<Recovery> recoveries) {
        long liveNodeCount =
                status.nodes().stream().filter(ClusterStatus.NodeSummary::live).count();
        long rangeCount = recoveries.stream()
                .filter(recovery ->
                        status.ranges().get(recovery.range()).replicas().size() == 1)
                .count();
        return liveNodeCount == 1 || rangeCount == 0
                ? Optional.empty()
                : Optional.of(rangeCount + " ranges have one replica");
    }

    static List<Recovery> planRecoveries(ClusterStatus status, RangeInterval interval) {
        List<Recovery> recoveries = listRanges(status, interval).stream()
                .filter(range -> hasLostMajority(status, range))
                .map(RecoverRangeCommand::planRecovery)
                .toList();
        if (recoveries.isEmpty()) {
            throw new CommandException("every range in --ranges has a live majority; use remove-node for a dead node");
        }
        return recoveries;
    }

    static List<Recovery> planForcedRecoveries(ClusterStatus status, RangeInterval interval, String address) {
        List<Recovery> recoveries = new ArrayList<>();
        List<RangeSummary> ranges = listRanges(status, interval);
        boolean hasLiveReplica =
                ranges.stream().anyMatch(range -> !range.liveReplicas().isEmpty());
        for (RangeSummary range : ranges) {
            if (hasLiveReplica && !range.liveReplicas().contains(address)) {
                throw new CommandException("--keep must be one of " + range.liveReplicas()
                        + ", the live replicas of range " + range.range() + ", got " + address);
            }
            List<String> discardedAddresses = range.replicas().stream()
                    .filter(other -> !other.equals(address))
                    .toList();
            recoveries.add(new Recovery(
                    range.range(),
                    address,
                    hasLiveReplica && !range.restoringReplicas().contains(address),
                    discardedAddresses));
        }
        return recoveries;
    }

    private static List<RangeSummary> listRanges(ClusterStatus status, RangeInterval interval) {
        if (interval.lastRange() >= status.ranges().size()) {
            throw new CommandException(
                    "--ranges must be within 0-" + (status.ranges().size() - 1) + ", got " + interval.lastRange());
        }
        return status.ranges().subList(interval.firstRange(), interval.lastRange() + 1);
    }

    /** The target of a move can be a voter before it is one of the range's replicas. */
    private static boolean hasLostMajority(ClusterStatus status, RangeSummary range) {
        return !range.hasLiveMajority()
                || (!range.moveTarget().isEmpty()
                        && status.waits().stream()
                                .anyMatch(wait -> wait.cause() == WaitCause.NO_MAJORITY
                                        && wait.ranges().contains(range.range())));
    }

    private static Recovery planRecovery(RangeSummary range) {
        List<String> survivors = range.liveReplicas();
        if (survivors.isEmpty()) {
            throw new CommandException("range " + range.range() + " has no live replica among " + range.replicas()
                    + ". Start one of them. If all are lost for good, give up its rows with --ranges " + range.range()
                    + "-" + range.range() + " --keep ADDRESS, naming any live node");
        }
        String survivor = survivors.stream()
                .filter(address -> !range.restoringReplicas().contains(address))
                .findFirst()
                .orElseGet(survivors::getFirst);
        List<String> lostAddresses = Stream.concat(range.replicas().stream(), Stream.of(range.moveTarget()))
                .filter(address -> !address.isEmpty() && !address.equals(survivor))
                .distinct()
                .toList();
        return new Recovery(range.range(), survivor, !range.restoringReplicas().contains(survivor), lostAddresses);
    }
}
