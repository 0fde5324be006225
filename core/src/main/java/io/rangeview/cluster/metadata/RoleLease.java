package io.rangeview.cluster.metadata;

import com.dynatrace.hash4j.hashing.Hashing;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.InternalCommand;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.RemovedNode;
import io.rangeview.cluster.metadata.MetadataMessage.LeaseGrant;
import io.rangeview.cluster.metadata.MetadataMessage.LeaseRequest;
import io.rangeview.cluster.metadata.MetadataMessage.RoleUpdate;
import io.rangeview.cluster.role.MissedRevocation;
import io.rangeview.cluster.role.Role;
import io.rangeview.cluster.role.RoleSnapshot;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.codec.Json;
import io.rangeview.raft.Membership;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.Table;
import io.rangeview.transport.Transport;
import io.rangeview.transport.rpc.RpcChannel;
import io.rangeview.transport.rpc.RpcEndpoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The newest committed roles that this node knows, and the lease under which it may use them. Only {@link #getRoles} is
 * thread-safe.
 *
 * <p>Any one peer that reaches a majority of some Raft group grants the lease, and sends its roles if they differ.
 * That needs neither the metadata group nor a disk.
 * It suffices because a {@link RevocationBarrier} passes over at most one member, so every peer that this one asks has the change.
 * The only voter of the metadata group needs no lease, because nothing commits without it. A node that learns of its removal
 * releases its lease, with a request of duration 0 to every peer, which the metadata then records.
 *
 * <p>The lease runs by every clock that this node can read. If the peers fail to confirm its time, it may have been paused, so its
 * current grant loses {@link ClusterClock#UNCONFIRMED_PAUSE_MICROS}. A grant that is requested afterwards is whole again.
 */
final class RoleLease {
    private static final long MIN_DURATION_MILLIS = 8000;
    private static final long RENEWAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A late grant counts from its request, so this only bounds the unanswered requests. */
    private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** Counted in ticks, so that a node that resumes after a pause first tries to renew its lease. */
    private static final int MAX_WAIT_TICK_COUNT = 20;

    /** The holder's clock may run 2% slower than the grantor's. */
    private static final int CLOCK_DRIFT_DIVISOR = 50;

    /** How long after its last contact with the cluster a node may still believe that it reaches a majority. */
    private static final long DETECTION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** This node's lease, and its {@link ClusterClock#getWallOffsetMicros} when the grant arrived. */
    private record HeldGrant(long requestNanos, long endNanos, long wallOffsetMicros) {}

    /** @param effectiveRoles {@code roles} without the access of the pending revocations */
    private record State(long version, List<Role> roles, long rolesHash, List<Role> effectiveRoles) {}

    /** The newest grant to one node. {@code requestNanos} is by the holder's clock, and {@code endNanos} by this node's. */
    private record IssuedGrant(long incarnation, long requestNanos, long endNanos) {}

    private final ShardRuntime runtime;
    private final Transport transport;
    private final RpcChannel<MetadataMessage> channel;
    private final long startNanos;
    private final Map<Long, IssuedGrant> grantsByNodeId = new HashMap<>();
    private final List<CompletableFuture<Void>> waiters = new ArrayList<>();
    private final Map<Long, Long> contactNanosByNodeId = new HashMap<>();
    private final Set<Long> releasedNodeIds = new TreeSet<>();
    private ClusterMetadata metadata;
    private @Nullable Membership membership;
    private List<MissedRevocation> pendingRevocations = List.of();
    private int epoch;
    private long durationNanos;

    /** Grants for requests from before the last decrease of {@code durationNanos} are ignored. */
    private long minRequestNanos;

    private long renewAtNanos;
    private int requestCount;
    private long unconfirmedTickCount;

    private volatile State state = new State(0, List.of(), hashRoles(List.of()), List.of());
    private volatile HeldGrant heldGrant;
    private volatile boolean isOnlyVoter;

    /** The grants that were requested before this time may precede a pause that no peer has ruled out. */
    private final AtomicLong unconfirmedNanos;

    RoleLease(
            ShardRuntime runtime, Transport transport, RpcChannel<MetadataMessage> channel, ClusterMetadata metadata) {
        this.runtime = runtime;
        this.transport = transport;
        this.channel = channel;
        this.metadata = metadata;
        startNanos = runtime.getNowNanos();
        heldGrant = new HeldGrant(startNanos, startNanos, runtime.clusterClock().getWallOffsetMicros());
        unconfirmedNanos = new AtomicLong(startNanos);
        runtime.clusterClock().setConfirmationFailureListener(this::handleUnconfirmedTime);
        renewAtNanos = startNanos;
        minRequestNanos = startNanos;
        durationNanos = computeDurationNanos(metadata);
        adoptRoles(metadata.version(), metadata.roles());
    }

    RoleSnapshot getRoles() {
        // The lease is read first and written last, so it never covers older roles than its grant carried.
        long remainingNanos = isOnlyVoter ? Long.MAX_VALUE : computeRemainingNanos(heldGrant);
        List<Role> roles = state.effectiveRoles();
        return new RoleSnapshot(roles, roles.isEmpty() ? Long.MAX_VALUE : remainingNanos);
    }

    long getVersion() {
        return state.version();
    }

    /** Includes the leases that an earlier process of this node may have granted. */
    long getRemainingGrantNanos(long nodeId) {
        long earlierDurationNanos = grantsByNodeId.containsKey(nodeId) ? durationNanos : computeFormerDurationNanos();
        return Math.max(
                getRecordedGrantNanos(nodeId),
                startNanos + addDriftMargin(earlierDurationNanos) - runtime.getNowNanos());
    }

    /** Returns the longest remaining lease of a removed node that may not know of its removal, and so may still run. */
    long computeRemovedNodeGrantNanos() {
        List<Long> nodeIds = listRemovedHolderIds(Long.MAX_VALUE);
        long formerDurationNanos = addDriftMargin(computeFormerDurationNanos());
        long remainingNanos =
                nodeIds.stream().mapToLong(this::getRecordedGrantNanos).max().orElse(0);
        // Any grant of an earlier process of this node preceded the removal.
        for (long nodeId : listRemovedHolderIds(formerDurationNanos + DETECTION_DELAY_NANOS)) {
            remainingNanos = Math.max(remainingNanos, getRemainingGrantNanos(nodeId));
            if (nodeIds.size() > 1) {
                long lastRenewalNanos = contactNanosByNodeId.getOrDefault(nodeId, startNanos) + DETECTION_DELAY_NANOS;
                remainingNanos =
                        Math.max(remainingNanos, lastRenewalNanos + formerDurationNanos - runtime.getNowNanos());
            }
        }
        return remainingNanos;
    }

    /** Returns the command that stores a release which is only in memory, or null if there is none or the feature version lacks it. */
    @Nullable
    InternalCommand findReleaseCommand() {
        if (releasedNodeIds.isEmpty() || metadata.features().activeVersion() < FeatureVersions.CORRECTED_APPLY) {
            return null;
        }
        return metadata.removedNodes().stream()
                .filter(node -> !node.hasReleasedLease() && releasedNodeIds.contains(node.id()))
                .findFirst()
                .map(node -> new InternalCommand.RecordLeaseRelease(node.id()))
                .orElse(null);
    }

    /** Completes {@code future} once the roles are confirmed, or their confirmation is overdue. */
    void addWaiter(CompletableFuture<Void> future) {
        waiters.add(future);
        completeWaiters();
    }

    void handleAppliedState(MetadataSnapshot applied) {
        if (applied.getMetadata().version() != metadata.version()) {
            metadata = applied.getMetadata();
            if (metadata.findRemovedNode(runtime.nodeId()) == null) {
                updateDuration(computeDurationNanos(metadata));
            } else {
                updateDuration(0);
                transport.getReachablePeers().forEach(this::requestLease);
            }
            adoptRoles(metadata.version(), metadata.roles());
        }
        if (!applied.recoveryHistory().pendingRevocations().equals(pendingRevocations)) {
            pendingRevocations = applied.recoveryHistory().pendingRevocations();
            setRoles(state.version(), state.roles());
        }
        epoch = applied.epoch();
        membership = applied.position().membership();
        isOnlyVoter = membership.hasMajority(nodeId -> nodeId == runtime.nodeId());
        completeWaiters();
    }

    void recordContact(long nodeId) {
        contactNanosByNodeId.put(nodeId, runtime.getNowNanos());
    }

    void handleTick() {
        unconfirmedTickCount = getRoles().isConfirmed() ? 0 : unconfirmedTickCount + 1;
        completeWaiters();
        long nowNanos = runtime.getNowNanos();
        if (state.roles().isEmpty() || (unconfirmedTickCount == 0 && nowNanos - renewAtNanos < 0)) {
            return;
        }
        List<Long> peerIds = transport.getReachablePeers().stream()
                .filter(peerId -> metadata.findRemovedNode(peerId) == null && !isRemovedInAbsence(peerId))
                .toList();
        if (!peerIds.isEmpty()) {
            requestLease(peerIds.get(Math.floorMod(runtime.nodeId() + requestCount++, peerIds.size())));
        }
    }

    void handleRequest(RpcEndpoint.Caller caller, LeaseRequest request) {
        if (metadata.findMember(runtime.nodeId()) == null) {
            return;
        }
        long senderId = caller.route().nodeId();
        long requestNanos = request.requestNanos();
        IssuedGrant previous = grantsByNodeId.get(senderId);
        boolean isNewest = previous == null
                || previous.incarnation() != request.incarnation()
                || requestNanos - previous.requestNanos() >= 0;
        // A node with a stalled disk stays connected after its removal. Its renewals would delay every revocation.
        boolean isRemoved = metadata.findRemovedNode(senderId) != null || isRemovedInAbsence(senderId);
        if (request.durationNanos() == 0) {
            releasedNodeIds.add(senderId);
        }
        if (isNewest && !isRemoved) {
            grantsByNodeId.put(
                    senderId,
                    new IssuedGrant(
                            request.incarnation(),
                            requestNanos,
                            runtime.getNowNanos() + addDriftMargin(request.durationNanos())));
        }
        long grantedNanos = !isRemoved && canReachMajority() ? Math.min(request.durationNanos(), durationNanos) : 0;
        State current = state;
        RoleUpdate update = request.rolesHash() == current.rolesHash() ? null : new RoleUpdate(current.roles());
        channel.sendResponse(
                caller,
                new LeaseGrant(
                        grantedNanos,
                        current.version(),
                        current.rolesHash(),
                        update,
                        List.copyOf(releasedNodeIds),
                        epoch));
    }

    private void requestLease(long peerId) {
        long nowNanos = runtime.getNowNanos();
        LeaseRequest request = new LeaseRequest(runtime.incarnation(), nowNanos, durationNanos, state.rolesHash());
        channel.pollNode(
                peerId, request, LeaseGrant.class, REQUEST_TIMEOUT_NANOS, grant -> handleGrant(nowNanos, grant));
    }

    /** A node that was reachable at its removal can be cut off before it receives that entry. */
    private List<Long> listRemovedHolderIds(long maxAgeNanos) {
        return AbsentNodes.listNodeIds(
                metadata,
                runtime.clock(),
                maxAgeNanos,
                node -> !node.hasReleasedLease() && !releasedNodeIds.contains(node.id()));
    }

    private void handleGrant(long requestNanos, LeaseGrant grant) {
        releasedNodeIds.addAll(grant.releasedNodeIds());
        if (grant.epoch() > epoch) {
            // A recovery raises the version, but may lack revocations that this node has.
            return;
        }
        if (grant.update() != null) {
            adoptRoles(grant.version(), grant.update().roles());
        }
        State current = state;
        boolean hasGrantedRoles = current.version() >= grant.version() || current.rolesHash() == grant.rolesHash();
        boolean isSuperseded = requestNanos - minRequestNanos < 0;
        if (hasGrantedRoles && !isSuperseded) {
            adoptRoles(grant.version(), current.roles());
            HeldGrant newGrant = new HeldGrant(
                    requestNanos,
                    requestNanos + grant.durationNanos(),
                    runtime.clusterClock().getWallOffsetMicros());
            if (computeRemainingNanos(newGrant) > computeRemainingNanos(heldGrant)) {
                heldGrant = newGrant;
            }
            if (grant.durationNanos() > 0 && getRoles().isConfirmed()) {
                unconfirmedTickCount = 0;
                renewAtNanos = runtime.getNowNanos() + RENEWAL_INTERVAL_NANOS;
            }
        }
        completeWaiters();
    }

    /** Only the first failure for each grant counts, so that frequent ones do not overtake every renewal. */
    private void handleUnconfirmedTime(long queryNanos) {
        long requestNanos = heldGrant.requestNanos();
        unconfirmedNanos.updateAndGet(
                nanos -> requestNanos - nanos >= 0 && queryNanos - nanos > 0 ? queryNanos : nanos);
    }

    /** Shortens the lease with the duration, because a grantor records only the newest request. */
    private void updateDuration(long newDurationNanos) {
        if (newDurationNanos < durationNanos) {
            long nowNanos = runtime.getNowNanos();
            minRequestNanos = nowNanos + 1;
            HeldGrant grant = heldGrant;
            heldGrant = new HeldGrant(
                    grant.requestNanos(),
                    nowNanos + Math.min(grant.endNanos() - nowNanos, newDurationNanos),
                    grant.wallOffsetMicros());
        }
        durationNanos = newDurationNanos;
    }

    private boolean isRemovedInAbsence(long nodeId) {
        Member member = metadata.findMember(nodeId);
        if (member != null) {
            return member.isDiskLost();
        }
        RemovedNode node = metadata.findRemovedNode(nodeId);
        return node != null && !node.wasAlive();
    }

    private long getRecordedGrantNanos(long nodeId) {
        IssuedGrant grant = grantsByNodeId.get(nodeId);
        return grant == null ? 0 : Math.max(0, grant.endNanos() - runtime.getNowNanos());
    }

    /** The monotonic clock can stop, so the wall clock and the peers' clocks count too. */
    private long computeRemainingNanos(HeldGrant grant) {
        ClusterClock clock = runtime.clusterClock();
        long pauseNanos = Math.max(
                clock.computePauseNanosSince(grant.requestNanos()),
                TimeUnit.MICROSECONDS.toNanos(clock.getWallOffsetMicros() - grant.wallOffsetMicros()));
        if (grant.requestNanos() - unconfirmedNanos.get() < 0) {
            pauseNanos += TimeUnit.MICROSECONDS.toNanos(ClusterClock.UNCONFIRMED_PAUSE_MICROS);
        }
        return grant.endNanos() - runtime.getNowNanos() - pauseNanos;
    }

    /** Nodes that form no majority of any group can be removed together, so they must not renew each other's leases. */
    private boolean canReachMajority() {
        return metadata.ranges().isEmpty()
                || (membership != null && membership.hasMajority(transport::isReachable))
                || metadata.ranges().stream().anyMatch(placement -> placement.hasLiveMajority(transport::isReachable));
    }

    /** Returns the duration by a node that has missed every decrease of {@code max_staleness} that is still unconfirmed. */
    private long computeFormerDurationNanos() {
        return metadata.schema().getStalenessDecreases().values().stream()
                .mapToLong(decrease -> TimeUnit.MILLISECONDS.toNanos(decrease.formerMillis()))
                .reduce(durationNanos, Math::max);
    }

    private void adoptRoles(long version, List<Role> roles) {
        if (version > state.version()) {
            setRoles(version, roles);
        }
    }

    private void setRoles(long version, List<Role> roles) {
        State current = state;
        state = new State(
                version,
                roles,
                roles.equals(current.roles()) ? current.rolesHash() : hashRoles(roles),
                MissedRevocation.applyRevocations(pendingRevocations, roles));
    }

    private void completeWaiters() {
        if (!waiters.isEmpty() && (getRoles().isConfirmed() || unconfirmedTickCount >= MAX_WAIT_TICK_COUNT)) {
            List<CompletableFuture<Void>> futures = List.copyOf(waiters);
            waiters.clear();
            futures.forEach(future -> future.complete(null));
        }
    }

    /** A node without peers serves only views, so the lease lasts as long as any view may be read. */
    private static long computeDurationNanos(ClusterMetadata metadata) {
        long durationMillis = MIN_DURATION_MILLIS;
        for (Table view : metadata.schema().getViews()) {
            durationMillis =
                    Math.max(durationMillis, Objects.requireNonNull(view.view()).maxStalenessMillis());
        }
        return TimeUnit.MILLISECONDS.toNanos(durationMillis);
    }

    static long addDriftMargin(long durationNanos) {
        return durationNanos + durationNanos / CLOCK_DRIFT_DIVISOR;
    }

    private static long hashRoles(List<Role> roles) {
        return Hashing.xxh3_64().hashBytesToLong(Json.encode(roles));
    }
}
