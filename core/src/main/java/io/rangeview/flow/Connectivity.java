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
 * loses large packets does, does not work even while it is connected. That holds only while its peer is in full
 * service, so that a fault of all links does not make all nodes refuse. Only the shard's event loop calls it.
 */
public final class Connectivity {
    /** A link that fails sooner after it has connected is flapping, until it has lasted this long. */
    static final long STABLE_UPTIME_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A saturated peer can be silent for less than this. */
    static final long MIN_DOWNTIME_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** Covers the reconnection after a pause of this node. */
    static final long ISOLATION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final class Link {
        long changeNanos;
        boolean followsOutage;
        long requiredUptimeNanos;
    }

    private final ShardRuntime runtime;
    private final Transport transport;
    private final Supplier<ClusterMetadata> metadata;
    private final LongPredicate isInFullService;
    private final LongPredicate isLinkUntested;
    private final Long2ObjectHashMap<Link> linksByPeerId = new Long2ObjectHashMap<>();
    private boolean hasMajority = true;
    private long majorityLossNanos;
    private long majorityStartNanos;
    private boolean isIsolated;

    /** @param isLinkUntested whether no large message is known to have reached a peer since its return */
    public Connectivity(
            ShardRuntime runtime,
            Transport transport,
            Supplier<ClusterMetadata> metadata,
            LongPredicate isInFullService,
            LongPredicate isLinkUntested) {
        this.isLinkUntested = isLinkUntested;
        this.isInFullService = isInFullService;
        this.runtime = runtime;
        this.transport = transport;
        this.metadata = metadata;
        this.majorityStartNanos = runtime.getNowNanos();
        transport.addPeerListener(this::handleReachabilityChange);
    }

    public boolean hasMajority() {
        return hasMajority;
    }

    /** Returns for how long {@link #hasMajority} has been true without interruption, or 0 while it is false. */
    public long getMajorityDurationNanos() {
        return hasMajority ? runtime.getNowNanos() - majorityStartNanos : 0;
    }

    /** Returns whether the shard has lacked working links to a majority for longer than a reconnection takes. */
    public boolean isIsolated() {
        return isIsolated;
    }

    /** Returns true for this node too. */
    public boolean hasWorkingLink(long nodeId) {
        Link link = linksByPeerId.get(nodeId);
        return transport.isReachable(nodeId) && (link == null || isLinkStable(nodeId, link));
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
        linksByPeerId.forEachLong((peerId, link) -> {
            if (link.requiredUptimeNanos > 0 && !isInFullService.test(peerId)) {
                link.requiredUptimeNanos = 0;
            }
        });
        boolean hadMajority = hasMajority;
        hasMajority = isMajority(this::hasWorkingLink);
        if (hadMajority) {
            majorityLossNanos = runtime.getNowNanos();
        } else {
            majorityStartNanos = runtime.getNowNanos();
        }
        isIsolated = !hasMajority && runtime.getNowNanos() - majorityLossNanos >= ISOLATION_DELAY_NANOS;
    }

    private boolean isLinkStable(long peerId, Link link) {
        long uptimeNanos = runtime.getNowNanos() - link.changeNanos;
        return uptimeNanos >= STABLE_UPTIME_NANOS
                || (uptimeNanos >= link.requiredUptimeNanos && !(link.followsOutage && isLinkUntested.test(peerId)));
    }

    private void handleReachabilityChange(long peerId, boolean isReachable) {
        long nowNanos = runtime.getNowNanos();
        Link link = linksByPeerId.get(peerId);
        if (link == null) {
            link = new Link();
            linksByPeerId.put(peerId, link);
        } else if (isReachable) {
            link.followsOutage = nowNanos - link.changeNanos >= MIN_DOWNTIME_NANOS;
            link.requiredUptimeNanos = link.followsOutage ? link.requiredUptimeNanos : 0;
        } else {
            long uptimeNanos = nowNanos - link.changeNanos;
            link.requiredUptimeNanos =
                    link.followsOutage && uptimeNanos < STABLE_UPTIME_NANOS ? STABLE_UPTIME_NANOS : 0;
        }
        link.changeNanos = nowNanos;
        if (!isReachable || !hasMajority) {
            updateState();
        }
    }
}
