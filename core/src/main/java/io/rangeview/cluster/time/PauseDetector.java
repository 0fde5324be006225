package io.rangeview.cluster.time;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Transport;
import io.rangeview.transport.rpc.RpcChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Learns from the peers' cluster times that this node's clocks have stopped, and serves {@link ClusterClock#confirmTimeMicros}.
 * A confirmation needs a majority with this node, since several nodes can pause together. Concurrent callers share one query.
 * Only {@link #confirmTimeMicros} is thread-safe.
 */
final class PauseDetector {
    private static final long MIN_PAUSE_MICROS = TimeUnit.SECONDS.toMicros(1);

    /** Counted in ticks, so that a node that resumes has the time to connect again. */
    private static final int MAX_SILENT_TICK_COUNT = 15;

    private final ShardRuntime runtime;
    private final ClusterClock clock;
    private final Transport transport;
    private final RpcChannel<ClockQuery> channel;

    /** Runs when a pause has left the clock unsynchronized. */
    private final Runnable pauseListener;

    /** The offsets of the peers that are ahead, so that one pause counts once. */
    private final Map<Long, Long> leadingOffsetsByPeerId = new HashMap<>();

    private final List<CompletableFuture<OptionalLong>> queuedFutures = new ArrayList<>();
    private List<CompletableFuture<OptionalLong>> queryFutures = List.of();
    private final Map<Long, Long> replyMicrosByPeerId = new HashMap<>();
    private int requiredReplyCount = 1;
    private int queryTickCount;
    private int finishedQueryCount;
    private int sendCount;
    private long silentTickCount = MAX_SILENT_TICK_COUNT;
    private volatile boolean isOnlyMember;

    PauseDetector(ShardRuntime runtime, Transport transport, RpcChannel<ClockQuery> channel, Runnable pauseListener) {
        this.runtime = runtime;
        this.clock = runtime.clusterClock();
        this.transport = transport;
        this.channel = channel;
        this.pauseListener = pauseListener;
    }

    void updateMembers(ClusterMetadata metadata) {
        isOnlyMember = metadata.members().size() == 1;
        requiredReplyCount = Math.max(1, metadata.countActiveMembers() / 2);
    }

    CompletableFuture<OptionalLong> confirmTimeMicros() {
        if (isOnlyMember) {
            return CompletableFuture.completedFuture(OptionalLong.of(clock.getTimeMicros()));
        }
        CompletableFuture<OptionalLong> future = new CompletableFuture<>();
        runtime.loop().execute(() -> {
            queuedFutures.add(future);
            startQuery();
        });
        return future;
    }

    void handleTick() {
        if (!queryFutures.isEmpty() || !isMajorityReachable()) {
            silentTickCount++;
        }
        if (!queryFutures.isEmpty()) {
            queryTickCount++;
            continueQuery();
        }
    }

    /** After a pause, callers also wait for the corrected time, since they evaluate functions such as {@code now()} by it. */
    void finishQueryIfConfirmed() {
        if (!queryFutures.isEmpty() && replyMicrosByPeerId.size() >= requiredReplyCount && clock.isSynchronized()) {
            finishQuery(OptionalLong.of(Collections.max(replyMicrosByPeerId.values())));
        }
    }

    /** Takes the reply to a query of {@code sendMicros}. The latest times are compared, because the earliest follow a stopped clock. */
    void recordPeerTime(long peerId, NodeTime time, long sendMicros) {
        ClockSample clusterTime = ClockSample.ofReading(time.latestMicros(), sendMicros, clock.getMonotonicMicros());
        if (silentTickCount > 0 && isMajorityReachable()) {
            silentTickCount = 0;
        }
        long ownOffsetMicros = clock.getOffsetMicros() + clock.getUncertaintyMicros();
        if (clusterTime.minOffsetMicros() - ownOffsetMicros < MIN_PAUSE_MICROS) {
            leadingOffsetsByPeerId.remove(peerId);
            return;
        }
        long pauseMicros = clusterTime.minOffsetMicros()
                - leadingOffsetsByPeerId.values().stream().reduce(ownOffsetMicros, Math::max);
        leadingOffsetsByPeerId.put(peerId, clusterTime.minOffsetMicros());
        if (pauseMicros >= MIN_PAUSE_MICROS) {
            boolean wasSynchronized = clock.isSynchronized();
            clock.recordPause(TimeUnit.MICROSECONDS.toNanos(pauseMicros));
            if (wasSynchronized) {
                pauseListener.run();
            }
        }
    }

    void removePeer(long peerId) {
        leadingOffsetsByPeerId.remove(peerId);
    }

    private boolean isMajorityReachable() {
        return transport.getReachablePeers().size() >= requiredReplyCount;
    }

    private void startQuery() {
        if (queryFutures.isEmpty() && !queuedFutures.isEmpty()) {
            queryFutures = List.copyOf(queuedFutures);
            queuedFutures.clear();
            replyMicrosByPeerId.clear();
            queryTickCount = 0;
            continueQuery();
        }
    }

    private void continueQuery() {
        if (Math.max(silentTickCount, queryTickCount) >= MAX_SILENT_TICK_COUNT) {
            finishQuery(OptionalLong.empty());
            return;
        }
        List<Long> peerIds = transport.getReachablePeers();
        // The spare queries avoid a wait for a slow peer.
        int queryCount = requiredReplyCount + 1 + requiredReplyCount / 4;
        for (int index = 0; index < Math.min(queryCount, peerIds.size()); index++) {
            queryPeer(peerIds.get(Math.floorMod(sendCount++, peerIds.size())));
        }
    }

    private void queryPeer(long peerId) {
        int queryNumber = finishedQueryCount;
        long sendMicros = clock.getMonotonicMicros();
        channel.pollNode(peerId, new ClockQuery(), ClockQuery.Reply.class, ClockQuery.TIMEOUT_NANOS, reply -> {
            NodeTime time = reply.time();
            if (time != null && queryNumber == finishedQueryCount) {
                recordPeerTime(peerId, time, sendMicros);
                replyMicrosByPeerId.put(peerId, time.earliestMicros());
                finishQueryIfConfirmed();
            }
        });
    }

    private void finishQuery(OptionalLong timeMicros) {
        List<CompletableFuture<OptionalLong>> futures = queryFutures;
        finishedQueryCount++;
        queryFutures = List.of();
        futures.forEach(future -> future.complete(timeMicros));
        startQuery();
    }
}
