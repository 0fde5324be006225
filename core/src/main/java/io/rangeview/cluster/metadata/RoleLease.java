package io.rangeview.cluster.metadata;

import com.dynatrace.hash4j.hashing.Hashing;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.cluster.RemovedNode;
import io.rangeview.cluster.metadata.MetadataMessage.LeaseGrant;
import io.rangeview.cluster.metadata.MetadataMessage.LeaseRequest;
import io.rangeview.cluster.role.Role;
import io.rangeview.cluster.role.RoleSnapshot;
import io.rangeview.codec.Json;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.Table;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The newest committed roles that this node knows, and the lease under which it may use them. Only {@link #getRoles} is
 * thread-safe.
 *
 * <p>Any one peer grants the lease, and sends its roles if they differ. That needs neither the metadata group nor a disk.
 * It suffices because a {@link RevocationBarrier} passes over at most one member, so every peer of that one has the change.
 * The only voter of the metadata group needs no lease, because nothing commits without it.
 */
final class RoleLease {
    private static final long MIN_DURATION_MILLIS = 8000;
    private static final long RENEWAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Counted in ticks, so that a node that resumes after a pause first tries to renew its lease. */
    private static final int MAX_WAIT_TICK_COUNT = 20;

    /** The holder's clock may run 2% slower than the grantor's. */
    private static final int CLOCK_DRIFT_DIVISOR = 50;

    private record State(long version, List<Role> roles, long rolesHash) {}

    /** The newest grant to one node. {@code requestNanos} is by the holder's clock, and {@code endNanos} by this node's. */
    private record IssuedGrant(long incarnation, long requestNanos, long endNanos) {}

    private final ShardRuntime runtime;
    private final Transport transport;
    private final long startNanos;
    private final Map<Long, IssuedGrant> grantsByNodeId = new HashMap<>();
    private final List<CompletableFuture<Void>> waiters = new ArrayList<>();
    private ClusterMetadata metadata;
    private long durationNanos;

    /** Grants for requests from before the last decrease of {@code durationNanos} are ignored. */
    private long minRequestNanos;

    private long renewAtNanos;
    private int requestCount;
    private long unconfirmedTickCount;

    private volatile State state = new State(0, List.of(), hashRoles(List.of()));
    private volatile long endNanos;
    private volatile boolean isOnlyVoter;

    RoleLease(ShardRuntime runtime, Transport transport, ClusterMetadata metadata) {
        this.runtime = runtime;
        this.transport = transport;
        this.metadata = metadata;
        startNanos = runtime.getNowNanos();
        endNanos = startNanos;
        renewAtNanos = startNanos;
        minRequestNanos = startNanos;
        durationNanos = computeDurationNanos(metadata);
        adoptRoles(metadata.version(), metadata.roles());
    }

    RoleSnapshot getRoles() {
        // The lease is read first and written last, so it never covers older roles than its grant carried.
        boolean hasLease = isOnlyVoter || runtime.getNowNanos() - endNanos < 0;
        List<Role> roles = state.roles();
        return new RoleSnapshot(roles, hasLease || roles.isEmpty());
    }

    long getVersion() {
        return state.version();
    }

    /** Includes the leases that an earlier process of this node may have granted. */
    long getRemainingGrantNanos(long nodeId) {
        return Math.max(
                getRecordedGrantNanos(nodeId), startNanos + addDriftMargin(durationNanos) - runtime.getNowNanos());
    }

    /** Returns the longest remaining grant to a node that was removed while unreachable, and so may still run. */
    long computeRemovedNodeGrantNanos() {
        long remainingNanos = 0;
        for (Member member : metadata.members()) {
            if (member.isDiskLost() && !isEndpointReused(member.info())) {
                remainingNanos = Math.max(remainingNanos, getRemainingGrantNanos(member.getId()));
            }
        }
        long nowMillis = TimeUnit.MICROSECONDS.toMillis(runtime.clock().getWallClockMicros());
        for (RemovedNode node : metadata.removedNodes()) {
            if (!node.wasAlive() && node.info() != null && !isEndpointReused(node.info())) {
                // Any grant of an earlier process of this node preceded the removal.
                boolean isRecent = TimeUnit.MILLISECONDS.toNanos(nowMillis - node.removedAtMillis())
                        < addDriftMargin(durationNanos);
                remainingNanos = Math.max(
                        remainingNanos,
                        isRecent ? getRemainingGrantNanos(node.id()) : getRecordedGrantNanos(node.id()));
            }
        }
        return remainingNanos;
    }

    /** Completes {@code future} once the roles are confirmed, or their confirmation is overdue. */
    void addWaiter(CompletableFuture<Void> future) {
        waiters.add(future);
        completeWaiters();
    }

    void handleAppliedState(MetadataSnapshot applied) {
        if (applied.getMetadata().version() != metadata.version()) {
            metadata = applied.getMetadata();
            updateDuration(computeDurationNanos(metadata));
            adoptRoles(metadata.version(), metadata.roles());
        }
        isOnlyVoter = applied.position().membership().hasMajority(nodeId -> nodeId == runtime.nodeId());
        completeWaiters();
    }

    void handleTick() {
        unconfirmedTickCount = getRoles().isConfirmed() ? 0 : unconfirmedTickCount + 1;
        completeWaiters();
        long nowNanos = runtime.getNowNanos();
        if (state.roles().isEmpty() || nowNanos - renewAtNanos < 0) {
            return;
        }
        List<Long> peerIds = transport.getReachablePeers().stream()
                .filter(peerId -> metadata.findRemovedNode(peerId) == null)
                .toList();
        if (!peerIds.isEmpty()) {
            long peerId = peerIds.get(Math.floorMod(runtime.nodeId() + requestCount++, peerIds.size()));
            transport.send(
                    peerId,
                    Channel.METADATA,
                    new LeaseRequest(
                            runtime.incarnation(), nowNanos + durationNanos, durationNanos, state.rolesHash()));
        }
    }

    void handleRequest(long senderId, LeaseRequest request) {
        if (metadata.findMember(runtime.nodeId()) == null) {
            return;
        }
        long requestNanos = request.endNanos() - request.durationNanos();
        IssuedGrant previous = grantsByNodeId.get(senderId);
        if (previous == null
                || previous.incarnation() != request.incarnation()
                || requestNanos - previous.requestNanos() >= 0) {
            grantsByNodeId.put(
                    senderId,
                    new IssuedGrant(
                            request.incarnation(),
                            requestNanos,
                            runtime.getNowNanos() + addDriftMargin(request.durationNanos())));
        }
        State current = state;
        List<Role> roles = request.rolesHash() == current.rolesHash() ? null : current.roles();
        transport.send(
                senderId,
                Channel.METADATA,
                new LeaseGrant(
                        request.incarnation(),
                        request.endNanos(),
                        request.durationNanos(),
                        current.version(),
                        current.rolesHash(),
                        roles));
    }

    void handleGrant(LeaseGrant grant) {
        if (grant.roles() != null) {
            adoptRoles(grant.version(), grant.roles());
        }
        State current = state;
        boolean hasGrantedRoles = current.version() >= grant.version() || current.rolesHash() == grant.rolesHash();
        boolean isSuperseded = grant.endNanos() - grant.durationNanos() - minRequestNanos < 0;
        if (hasGrantedRoles && grant.incarnation() == runtime.incarnation() && !isSuperseded) {
            adoptRoles(grant.version(), current.roles());
            long previousEndNanos = endNanos;
            endNanos = selectLater(previousEndNanos, grant.endNanos());
            if (getRoles().isConfirmed()) {
                renewAtNanos = runtime.getNowNanos() + RENEWAL_INTERVAL_NANOS;
            }
        }
        completeWaiters();
    }

    /** Shortens the lease with the duration, because a grantor records only the newest request. */
    private void updateDuration(long newDurationNanos) {
        if (newDurationNanos < durationNanos) {
            long nowNanos = runtime.getNowNanos();
            minRequestNanos = nowNanos + 1;
            endNanos = nowNanos + Math.min(endNanos - nowNanos, newDurationNanos);
        }
        durationNanos = newDurationNanos;
    }

    private long getRecordedGrantNanos(long nodeId) {
        IssuedGrant grant = grantsByNodeId.get(nodeId);
        return grant == null ? 0 : Math.max(0, grant.endNanos() - runtime.getNowNanos());
    }

    private boolean isEndpointReused(NodeInfo info) {
        return metadata.members().stream()
                .anyMatch(member -> !member.isDiskLost() && member.info().hasSameEndpoint(info));
    }

    private void adoptRoles(long version, List<Role> roles) {
        State current = state;
        if (version > current.version()) {
            state = new State(version, roles, roles.equals(current.roles()) ? current.rolesHash() : hashRoles(roles));
        }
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

    private static long addDriftMargin(long durationNanos) {
        return durationNanos + durationNanos / CLOCK_DRIFT_DIVISOR;
    }

    private static long hashRoles(List<Role> roles) {
        return Hashing.xxh3_64().hashBytesToLong(Json.encode(roles));
    }

    private static long selectLater(long firstNanos, long secondNanos) {
        return firstNanos - secondNanos > 0 ? firstNanos : secondNanos;
    }
}
