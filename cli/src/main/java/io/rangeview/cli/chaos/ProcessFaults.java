package io.rangeview.cli.chaos;

import io.rangeview.admin.AdminClient;
import io.rangeview.admin.BlockedPeers;
import io.rangeview.admin.ClusterStatus;
import io.rangeview.cli.local.LocalNode;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.cluster.metadata.MetadataRecovery;
import io.rangeview.storage.ChecksummedFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** Faults that kill, pause or disconnect nodes and leave their files intact. Each method also ends its fault. */
final class ProcessFaults {
    /** Longer than both the default {@code max_staleness} and the 10 s that the checker allows. */
    private static final int MIN_OUTAGE_SECONDS = 11;

    private static final int MAX_OUTAGE_SECONDS = 14;

    /** An election, and the 3 s after which the new leader excludes a silent voter. */
    private static final int EXCLUSION_SECONDS = 4;

    private final RoundContext context;
    private final ChaosCluster cluster;
    private final Timeline timeline;
    private final LocalNode victim;

    ProcessFaults(RoundContext context) {
        this.context = context;
        this.cluster = context.cluster();
        this.timeline = context.timeline();
        this.victim = context.victim();
    }

    void crashNodes(List<LocalNode> nodes) throws IOException, InterruptedException {
        context.killNodes(nodes);
        context.sleepBetween(0, MAX_OUTAGE_SECONDS);
        context.startNodes(nodes);
    }

    void pauseNode() throws IOException, InterruptedException {
        ProcessHandle process = cluster.getProcess(victim);
        SystemCommands.sendSignal("STOP", process);
        timeline.recordEvent("SIGSTOP: " + context.getVictimName());
        context.sleepBetween(MIN_OUTAGE_SECONDS, MAX_OUTAGE_SECONDS);
        SystemCommands.sendSignal("CONT", process);
        timeline.recordEvent("SIGCONT: " + context.getVictimName());
    }

    void isolateNode() throws InterruptedException {
        partitionNodes(List.of(victim), true, true);
    }

    void partitionOneWay() throws InterruptedException {
        boolean isInboundBlocked = context.random().nextBoolean();
        partitionNodes(List.of(victim), isInboundBlocked, !isInboundBlocked);
    }

    void splitCluster() throws InterruptedException {
        List<LocalNode> otherNodes = context.listOtherNodes();
        partitionNodes(otherNodes.subList(0, (otherNodes.size() + 1) / 2), true, true);
    }

    void crashMetadataMajority() throws IOException, InterruptedException {
        var file = new ChecksummedFile(victim.getDataDirectory().resolve("metadata"));
        List<Long> voterIds = MetadataRecovery.readVoterIds(file);
        List<String> addresses = cluster.waitForStatus("a node answers", _ -> Optional.empty()).nodes().stream()
                .filter(node -> voterIds.contains(node.id()))
                .map(ClusterStatus.NodeSummary::address)
                .toList();
        List<LocalNode> voters = new ArrayList<>(cluster.listNodesAt(addresses));
        Collections.shuffle(voters, context.random());
        crashNodes(voters.subList(0, Math.min(voters.size(), voterIds.size() / 2 + 1)));
    }

    void crashRangeMajority() throws IOException, InterruptedException {
        List<LocalNode> replicas = shuffleReplicas();
        crashNodes(replicas.subList(0, replicas.size() / 2 + 1));
    }

    /**
     * Restarts one replica of a range while another stays dead. Once the logs have excluded the dead node, the restarted
     * one must count in a quorum again by itself. After an earlier restart it must do so after {@code confirm-disks}.
     */
    void restartBesideDeadNode() throws IOException, InterruptedException {
        List<LocalNode> replicas = shuffleReplicas().subList(0, 2);
        context.killNodes(List.of(replicas.getFirst()));
        context.sleepBetween(1, 3);
        boolean isRestoring = context.round().activity() == Activity.RESTORE;
        boolean isConfirmationAllowed = context.random().nextBoolean();
        if (!isRestoring && !isConfirmationAllowed) {
            context.sleepBetween(EXCLUSION_SECONDS, EXCLUSION_SECONDS + 1);
        }
        context.killNodes(List.of(replicas.getLast()));
        if (isRestoring) {
            // A third copy is missing, so a range may have no majority until the dead node returns.
            cluster.launchNodes(List.of(replicas.getLast()));
            context.sleepBetween(4, 8);
        } else {
            context.startNodes(List.of(replicas.getLast()));
            if (isConfirmationAllowed) {
                cluster.callNode(replicas.getLast(), AdminClient::confirmDisks);
                timeline.recordEvent("confirm-disks");
            }
            cluster.waitForStatus(
                    "every range has a leader without the dead node",
                    status -> status.ranges().stream()
                            .filter(range -> range.leader().isEmpty())
                            .findFirst()
                            .map(range -> "range " + range.range() + " has no leader"));
            timeline.checkPromise(Promise.RECOVERY, true, "every range has a leader while one node is dead");
            context.sleepBetween(1, 3);
        }
        context.startNodes(List.of(replicas.getFirst()));
    }

    /**
     * Leaves as many nodes dead as the layout tolerates and the cluster can spare, until it has replaced them. They then return with the
     * data of removed members.
     */
    void loseNodes() throws IOException, InterruptedException {
        ReplicaLayout layout = cluster.getLayout();
        int lostCount =
                Math.min(layout.getToleratedFailureCount(), cluster.getNodes().size() - layout.getVoterCount());
        List<LocalNode> lostNodes = new ArrayList<>(List.of(victim));
        if (lostCount > 1 && !context.round().activity().reducesRedundancy()) {
            lostNodes.add(context.listOtherNodes().getFirst());
        }
        context.killNodes(lostNodes);
        cluster.waitUntilSettled();
        timeline.checkPromise(
                Promise.P6, true, "the share of " + ChaosCluster.formatNodes(lostNodes) + " is on other nodes");
        context.startNodes(lostNodes);
    }

    /** Returns the replicas of a random range. */
    private List<LocalNode> shuffleReplicas() throws InterruptedException {
        List<ClusterStatus.RangeSummary> ranges =
                cluster.waitForStatus("a node answers", _ -> Optional.empty()).ranges();
        List<String> addresses =
                ranges.get(context.random().nextInt(ranges.size())).replicas();
        List<LocalNode> replicas = new ArrayList<>(cluster.listNodesAt(addresses));
        Collections.shuffle(replicas, context.random());
        return replicas;
    }

    /** Drops internode traffic between {@code side} and the other nodes. Clients still reach every node. */
    private void partitionNodes(List<LocalNode> side, boolean isInboundBlocked, boolean isOutboundBlocked)
            throws InterruptedException {
        List<String> otherAddresses = cluster.getNodes().stream()
                .filter(node -> !side.contains(node))
                .map(LocalNode::address)
                .toList();
        setBlockedPeers(
                side,
                new BlockedPeers(
                        isInboundBlocked ? otherAddresses : List.of(), isOutboundBlocked ? otherAddresses : List.of()));
        timeline.recordEvent("partition: %s, inbound blocked: %s, outbound blocked: %s"
                .formatted(ChaosCluster.formatNodes(side), isInboundBlocked, isOutboundBlocked));
        context.sleepBetween(MIN_OUTAGE_SECONDS, MAX_OUTAGE_SECONDS);
        setBlockedPeers(side, BlockedPeers.NONE);
        timeline.recordEvent("partition ended");
    }

    private void setBlockedPeers(List<LocalNode> nodes, BlockedPeers blockedPeers) throws InterruptedException {
        for (LocalNode node : nodes) {
            cluster.callNode(node, client -> client.setBlockedPeers(blockedPeers));
        }
    }
}
