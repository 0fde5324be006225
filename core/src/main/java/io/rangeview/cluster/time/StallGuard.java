package io.rangeview.cluster.time;

import io.rangeview.runtime.ClusterClock;
import io.rangeview.transport.Transport;
import io.rangeview.transport.rpc.RpcChannel;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a node from passing on a second that only its own clock has reached. After a gap between two ticks, or a time without peers, that clock may have
 * jumped, or drifted without a correction. So it reaches no further second until a peer's time has confirmed it.
 */
final class StallGuard {
    private static final long MAX_TICK_GAP_MICROS = TimeUnit.MILLISECONDS.toMicros(300);

    /** How far a confirmed clock may be ahead of the peer's. */
    private static final long MAX_LEAD_MICROS = TimeUnit.MILLISECONDS.toMicros(150);

    private final ClusterClock clock;
    private final Transport transport;
    private final RpcChannel<ClockQuery> channel;
    private long lastTickMicros;
    private long stallEndMicros;
    private boolean isConfirmed = true;
    private int queryCount;

    StallGuard(ClusterClock clock, Transport transport, RpcChannel<ClockQuery> channel) {
        this.clock = clock;
        this.transport = transport;
        this.channel = channel;
        this.lastTickMicros = clock.getMonotonicMicros();
    }

    /** @param hasOtherVoters false if this node's clock decides alone */
    void handleTick(boolean hasOtherVoters) {
        long nowMicros = clock.getMonotonicMicros();
        if (nowMicros - lastTickMicros > MAX_TICK_GAP_MICROS
                || transport.getReachablePeers().isEmpty()) {
            isConfirmed = false;
            stallEndMicros = nowMicros;
        }
        lastTickMicros = nowMicros;
        if (isConfirmed || !hasOtherVoters) {
            confirmClock();
        } else {
            queryPeer(nowMicros);
        }
    }

    private void confirmClock() {
        isConfirmed = true;
        clock.setConfirmedUntil(lastTickMicros + MAX_TICK_GAP_MICROS);
    }

    private void queryPeer(long sendMicros) {
        List<Long> peerIds = transport.getReachablePeers();
        if (peerIds.isEmpty()) {
            return;
        }
        long peerId = peerIds.get(Math.floorMod(queryCount++, peerIds.size()));
        channel.pollNode(peerId, new ClockQuery(), ClockQuery.Reply.class, ClockQuery.TIMEOUT_NANOS, reply -> {
            NodeTime time = reply.time();
            if (time != null
                    && sendMicros >= stallEndMicros
                    && sendMicros + clock.getOffsetMicros() <= time.latestMicros() + MAX_LEAD_MICROS) {
                confirmClock();
            }
        });
    }
}
