package io.rangeview.flow;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Transport;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Whether one shard has working links to a majority of the members. A link that keeps failing soon after it connects, as one that
 * loses large packets does, does not work even while it is connected. Only the shard's event loop calls it.
 */
public final class Connectivity {
    /** A link that fails sooner after it has connected is flapping. */
    static final long MIN_UPTIME_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A saturated peer can be silent for less than this. */
    static final long MIN_DOWNTIME_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** Covers the reconnection after a pause of this node. */
    static final long ISOLATION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final class Link {
        long changeNanos;
        boolean followsOutage;
        boolean isFlapping;
    }

    private final ShardRuntime runtime;
    private final Transport transport;
    private final Supplier<ClusterMetadata> metadata;
    private final Long2ObjectHashMap<Link> linksByPeerId = new Long2ObjectHashMap<>();
    private boolean hasMajority = true;
    private long majorityLossNanos;
    private boolean isIsolated;

    public Connectivity(ShardRuntime runtime, Transport transport, Supplier<ClusterMetadata> metadata) {
        this.runtime = runtime;
        this.transport = transport;
        this.metadata = metadata;
        transport.addPeerListener(this::handleReachabilityChange);
    }

    /** Returns whether the shard has lacked working links to a majority for longer than a reconnection takes. */
    public boolean isIsolated() {
        return isIsolated;
    }

    /** Returns true for this node too. */
    public boolean hasWorkingLink(long nodeId) {
        Link link = linksByPeerId.get(nodeId);
        return transport.isReachable(nodeId)
                && (link == null || !link.isFlapping || runtime.getNowNanos() - link.changeNanos >= MIN_UPTIME_NANOS);
    }

    /** Returns whether {@code predicate} holds for the ids of over half of the active members, or there are none. */
    public boolean isMajority(LongPredicate predicate) {
        int memberCount = 0;
        int matchCount = 0;
        for (Member member : metadata.get().members()) {
            if (member.isActive()) {
                memberCount++;
                matchCount += predicate.test(member.getId()) ? 1 : 0;
            }
        }
        return memberCount == 0 || 2 * matchCount > memberCount;
    }

    /** Call it periodically. */
    public void updateState() {
        boolean hadMajority = hasMajority;
        hasMajority = isMajority(this::hasWorkingLink);
        if (hadMajority) {
            majorityLossNanos = runtime.getNowNanos();
        }
        isIsolated = !hasMajority && runtime.getNowNanos() - majorityLossNanos >= ISOLATION_DELAY_NANOS;
    }

    private void handleReachabilityChange(long peerId, boolean isReachable) {
        long nowNanos = runtime.getNowNanos();
        Link link = linksByPeerId.get(peerId);
        if (link == null) {
            link = new Link();
            linksByPeerId.put(peerId, link);
        } else if (isReachable) {
            link.followsOutage = nowNanos - link.changeNanos >= MIN_DOWNTIME_NANOS;
            link.isFlapping &= link.followsOutage;
        } else {
            link.isFlapping = link.followsOutage && nowNanos - link.changeNanos < MIN_UPTIME_NANOS;
        }
        link.changeNanos = nowNanos;
        if (isIsolated) {
            updateState();
        }
    }
}
