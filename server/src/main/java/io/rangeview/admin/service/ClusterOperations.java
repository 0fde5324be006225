package io.rangeview.admin.service;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;

import io.rangeview.admin.AdminException;
import io.rangeview.admin.ClusterStatus;
import io.rangeview.admin.MessageResponse;
import io.rangeview.admin.RemovalResponse;
import io.rangeview.admin.ReplicationRequest;
import io.rangeview.admin.ReplicationResponse;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.JoinRevocation;
import io.rangeview.cluster.LeaveCause;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.cluster.role.Role;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.node.NodeStatus;
import io.rangeview.table.replica.SurvivorCheck;
import java.net.InetAddress;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster's status, and changes to its nodes and ranges. Every method blocks. */
final class ClusterOperations {
    private static final Pattern ENDPOINT = Pattern.compile("([0-9.]+|\\[.+]):(\\d{1,5})");

    private final AdministeredNode node;
    private final MetadataAccess metadataAccess;

    ClusterOperations(AdministeredNode node, MetadataAccess metadataAccess) {
        this.node = node;
        this.metadataAccess = metadataAccess;
    }

    ClusterStatus getStatus() {
        ClusterMetadata metadata = metadataAccess.readLatestOrLocal();
        Map<Long, NodeStatus> statuses = collectStatuses();
        return ClusterStatusBuilder.buildStatus(
                metadata, statuses, node.getMetadataService().getLeaderId(), node::isReachable, node::isWarmingUp);
    }

    /** If a live node has moved to a dead member's address, the address means the dead one. A replaced member leaves by itself, unless it blocks ranges. */
    RemovalResponse removeNode(String address) {
        ClusterMetadata metadata = metadataAccess.readLatest();
        Member member = selectMember(
                listMembersAt(metadata, address),
                candidate -> candidate.leaveCause() == LeaveCause.REPLACED
                        ? !new JoinRevocation(metadata, candidate)
                                .findSurvivorIdsByRange()
                                .isEmpty()
                        : !node.isReachable(candidate.getId()));
        checkSurvivorsAreIntact(new JoinRevocation(metadata, member).findLastReplicaIdsByRange(), address);
        metadataAccess.submitCommand(new MetadataCommand.RemoveNode(member.getId()));
        return new RemovalResponse("node " + address + " (id " + member.getId() + ") is leaving", member.getId());
    }

    ReplicationResponse setReplicaLayout(ReplicationRequest request) {
        if (request.replicaCount() == null && request.witnessCount() == null) {
            throw new AdminException(HTTP_BAD_REQUEST, "replica_count or witness_count is required");
        }
        ReplicaLayout currentLayout = metadataAccess.readLatest().replicaLayout();
        ReplicaLayout layout;
        try {
            layout = currentLayout.withCounts(request.replicaCount(), request.witnessCount());
        } catch (IllegalArgumentException exception) {
            throw new AdminException(HTTP_BAD_REQUEST, String.valueOf(exception.getMessage()));
        }
        metadataAccess.submitCommand(new MetadataCommand.SetReplicaLayout(layout));
        return new ReplicationResponse(
                "the ranges are changing to " + layout.describeCounts(),
                metadataAccess.readLatest().version(),
                layout);
    }

    ReplicationResponse setPreferredSite(@Nullable String site) {
        metadataAccess.submitCommand(new MetadataCommand.SetPreferredSite(site));
        ClusterMetadata metadata = metadataAccess.readLatest();
        return new ReplicationResponse(
                "the leaders are moving to " + (site == null ? "all sites" : "site " + site),
                metadata.version(),
                metadata.replicaLayout());
    }

    MessageResponse confirmDisks() {
        node.confirmDisks();
        return new MessageResponse("groups with a reachable majority continue without their unreachable voters");
    }

    MessageResponse confirmRoles() {
        long roleCount = metadataAccess.readLatest().roles().stream()
                .filter(Role::isSuspended)
                .count();
        if (roleCount == 0) {
            return new MessageResponse("no role is suspended");
        }
        metadataAccess.submitCommand(new MetadataCommand.ConfirmRoles());
        return new MessageResponse("confirmed " + roleCount + (roleCount == 1 ? " role" : " roles"));
    }

    MessageResponse overrideRange(long range, @Nullable String survivorAddress, boolean isForced) {
        ClusterMetadata metadata = metadataAccess.readLatest();
        if (range >= metadata.ranges().size()) {
            throw new AdminException(
                    HTTP_NOT_FOUND,
                    "range " + range + " must be below " + metadata.ranges().size());
        }
        long survivorId = selectMember(
                        listMembersAt(metadata, survivorAddress), candidate -> node.isReachable(candidate.getId()))
                .getId();
        RangePlacement placement = metadata.ranges().get((int) range);
        // A node that replays its log answers with its status, although it does not count as reachable.
        Map<Long, NodeStatus> statuses = collectStatuses();
        checkLogCopyHasEnded((int) range, placement, survivorId, statuses, isForced);
        String laterLogAddresses = listMembersWithLaterLogs(metadata, (int) range, survivorId, statuses).stream()
                .map(member -> member.info().address())
                .collect(Collectors.joining(" and "));
        boolean checksLogs = !isForced && !placement.hasLiveMajority(statuses::containsKey);
        String overrideCommand =
                "recover-range --ranges " + range + "-" + range + " --keep " + survivorAddress + " --accept-data-loss";
        Member oldWitness = findWitnessWithUnknownLog(metadata, placement, statuses);
        if (checksLogs && oldWitness != null) {
            throw new AdminException(
                    HTTP_CONFLICT,
                    "range " + range + " is unchanged: the witness "
                            + oldWitness.info().address()
                            + " runs release 0.4.0, which does not report whether its log has later writes."
                            + " Upgrade the surviving nodes, or give up such writes with " + overrideCommand);
        }
        if (checksLogs && !laterLogAddresses.isEmpty()) {
            throw new AdminException(
                    HTTP_CONFLICT,
                    "range " + range + " is unchanged: " + laterLogAddresses + " holds later writes than "
                            + survivorAddress
                            + ", which cannot copy them, usually because that log no longer has the entries in between."
                            + " Start another member of the range, upgrade a survivor of release 0.4.0, or give up those writes with "
                            + overrideCommand);
        }
        int epoch = placement.epoch();
        metadataAccess.submitCommand(new MetadataCommand.OverrideRange((int) range, epoch, survivorId, isForced));
        return new MessageResponse("range " + range + " continues from " + survivorAddress + " in epoch " + (epoch + 1)
                + (laterLogAddresses.isEmpty() ? "" : ", without the later writes on " + laterLogAddresses));
    }

    /** Parses an IP address literal. It never queries DNS. */
    static InetAddress parseAddress(@Nullable String text) {
        try {
            return InetAddress.ofLiteral(String.valueOf(text));
        } catch (IllegalArgumentException _) {
            throw new AdminException(HTTP_BAD_REQUEST, "expected an IP address, got '" + text + "'");
        }
    }

    /** The override deletes the logs of the other members, which can hold acknowledged writes that the survivor lacks. */
    private void checkLogCopyHasEnded(
            int range, RangePlacement placement, long survivorId, Map<Long, NodeStatus> statuses, boolean isForced) {
        NodeStatus status = statuses.get(survivorId);
        if (status == null && !node.isReachable(survivorId)) {
            throw new AdminException(
                    HTTP_CONFLICT, "node " + survivorId + " is not a reachable replica of range " + range);
        }
        List<Long> otherLiveIds = Stream.concat(placement.getVoters().stream(), placement.getVotersAfterMove().stream())
                .filter(nodeId -> nodeId != survivorId && statuses.containsKey(nodeId))
                .toList();
        String cause = null;
        if (status == null) {
            cause = "has not sent its status";
        } else if (status.quorums().stream()
                .anyMatch(quorum -> quorum.groupId() == range && quorum.isLogCopyPending())) {
            cause = "is copying the log of another live member";
        } else if (!isForced && !otherLiveIds.isEmpty() && placement.isHeldBy(survivorId)) {
            if (findReplica(statuses, survivorId, range).isEmpty()) {
                cause = "has not opened it yet";
            } else if (!Collections.disjoint(status.unreachableNodeIds(), otherLiveIds)) {
                cause = "does not reach another live member, whose log may have later writes";
            }
        }
        if (cause != null) {
            throw new AdminException(AdminException.HTTP_TOO_EARLY, "the survivor of range " + range + " " + cause);
        }
    }

    private static @Nullable Member findWitnessWithUnknownLog(
            ClusterMetadata metadata, RangePlacement placement, Map<Long, NodeStatus> statuses) {
        return metadata.members().stream()
                .filter(member -> {
                    NodeStatus status = statuses.get(member.getId());
                    return status != null
                            && placement.isWitnessedBy(member.getId())
                            && status.process().latestFeatureVersion() < FeatureVersions.CORRECTED_APPLY;
                })
                .findFirst()
                .orElse(null);
    }

    private static List<Member> listMembersWithLaterLogs(
            ClusterMetadata metadata, int range, long survivorId, Map<Long, NodeStatus> statuses) {
        NodeStatus.Replica survivor = findReplica(statuses, survivorId, range).orElse(null);
        return metadata.members().stream()
                .filter(member -> survivor != null
                        && member.getId() != survivorId
                        && metadata.ranges().get(range).hasMember(member.getId())
                        && findReplica(statuses, member.getId(), range)
                                .filter(survivor::lacksEntriesOf)
                                .isPresent())
                .toList();
    }

    private static Optional<NodeStatus.Replica> findReplica(Map<Long, NodeStatus> statuses, long nodeId, int range) {
        return Stream.ofNullable(statuses.get(nodeId))
                .flatMap(status -> status.replicas().stream())
                .filter(replica -> replica.range() == range)
                .findFirst();
    }

    /** The metadata does not know whether the node at {@code address} has a range's only intact rows. */
    private void checkSurvivorsAreIntact(Map<Integer, Long> survivorIdsByRange, String address) {
        if (survivorIdsByRange.isEmpty()) {
            return;
        }
        Map<Integer, SurvivorCheck.Result> results =
                MetadataAccess.awaitResult(node.pollSurvivorChecks(survivorIdsByRange), "the node is stalled");
        for (int range : survivorIdsByRange.keySet()) {
            String cause = describeFailure(results.get(range));
            if (cause != null) {
                throw new AdminException(
                        HTTP_CONFLICT,
                        "cannot remove node " + address + ": the other replica of range " + range + " " + cause
                                + ". Start both nodes, run repair and try again; only if that is impossible or fails, run recover-range first");
            }
        }
        int runningCount = Collections.frequency(results.values(), SurvivorCheck.Result.RUNNING);
        if (runningCount > 0) {
            throw new AdminException(
                    AdminException.HTTP_TOO_EARLY, "checking the remaining replica of " + runningCount + " ranges");
        }
    }

    private static @Nullable String describeFailure(SurvivorCheck.@Nullable Result result) {
        return switch (result) {
            case RUNNING, INTACT -> null;
            case DAMAGED -> "is damaged or being restored";
            case UNVERIFIED_DISK -> "has restarted, and only this node can show that its disk is not an old copy";
            case UNVERIFIED_WRITE -> "may have missed a write that only this node can confirm";
            case null -> "does not answer";
        };
    }

    private Map<Long, NodeStatus> collectStatuses() {
        return MetadataAccess.awaitResult(node.collectStatuses(), "the node is stalled");
    }

    /** Returns the newest of {@code members} that is preferred, or else the newest. */
    private static Member selectMember(List<Member> members, Predicate<Member> isPreferred) {
        return members.reversed().stream().filter(isPreferred).findFirst().orElseGet(members::getLast);
    }

    /**
     * Lists the members at {@code ADDRESS:INTERNODE_PORT}, or at an address that has one node or one on the default port. A
     * member whose disk was replaced shares its endpoint with the newer member until its share has moved.
     */
    private static List<Member> listMembersAt(ClusterMetadata metadata, @Nullable String nodeName) {
        Matcher endpoint = ENDPOINT.matcher(String.valueOf(nodeName));
        boolean hasPort = endpoint.matches();
        InetAddress address = parseAddress(hasPort ? endpoint.group(1) : nodeName);
        int port = hasPort ? Integer.parseInt(endpoint.group(2)) : NodeInfo.DEFAULT_INTERNODE_PORT;
        List<Member> addressMatches = metadata.members().stream()
                .filter(member -> parseAddress(member.info().address()).equals(address))
                .toList();
        List<Member> endpointMatches = addressMatches.stream()
                .filter(member -> member.info().internodePort() == port)
                .toList();
        if (!endpointMatches.isEmpty()) {
            return endpointMatches;
        }
        if (hasPort || addressMatches.isEmpty()) {
            throw new AdminException(HTTP_NOT_FOUND, "no node of the cluster has the address " + nodeName);
        }
        if (addressMatches.stream()
                .anyMatch(member ->
                        !member.info().hasSameEndpoint(addressMatches.getLast().info()))) {
            throw new AdminException(
                    HTTP_BAD_REQUEST,
                    "several nodes have the address " + nodeName + "; add the internode port, as status does");
        }
        return addressMatches;
    }
}
