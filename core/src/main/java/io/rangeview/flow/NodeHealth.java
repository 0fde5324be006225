package io.rangeview.flow;

import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import io.rangeview.transport.rpc.RpcChannel;
import io.rangeview.transport.rpc.RpcEndpoint;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which nodes are slow, by CPU, disk or link, so that leadership, feeds and reads can avoid them (I18). There is one for
 * each shard, and only its event loop calls it. See journal/design/leadership-by-health.md.
 *
 * <p>Each node judges itself. Its delay is what a write would wait for if it led: the round trip to the faster of two
 * peers less its {@linkplain SiteDistances distance}, the {@link QueueProbe}, and the committed entries that are not applied yet. Four times a second it pings two random
 * peers, and compares that delay with the higher of theirs. So one slow peer makes no other node look slow, and a
 * healthy cluster of any size sends four messages a node in each round. A slow node tells all peers, for as long as it is slow.
 */
public final class NodeHealth {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeHealth.class);
    private static final long ROUND_NANOS = ServiceLimits.MAX_QUEUE_DELAY_NANOS;
    private static final long NOTICE_INTERVAL_NANOS = 4 * ROUND_NANOS;
    private static final long NOTICE_LIFETIME_NANOS = 4 * NOTICE_INTERVAL_NANOS;

    /** A backlog is sampled once a round, so a peer that reports none may have almost a round of it. */
    private static final long MIN_SLOW_BACKLOG_NANOS = SlownessDetector.MIN_SLOW_RATIO * ROUND_NANOS;

    /** A late reply measures a slow link, so this only bounds the unanswered pings. */
    private static final long PING_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** One round until the next ping, and two for its answer over a slow link. */
    private static final long MAX_ANSWERED_PING_AGE_NANOS = 3 * ROUND_NANOS;

    /** Exceeds the payload of an ordinary Ethernet frame. */
    private static final int PING_PADDING_BYTES = 2048;

    private final ShardRuntime runtime;
    private final Transport transport;
    private final RpcChannel<HealthMessage> channel;
    private final SiteDistances distances;
    private final QueueProbe probe;
    private final LoopDelayMeter loopDelayMeter;
    private final LongSupplier applyBacklogNanos;
    private final SlownessDetector detector = new SlownessDetector();
    private final Long2LongHashMap noticeNanosByNodeId = new Long2LongHashMap(Long.MIN_VALUE);
    private final LongHashSet lostPeerIds = new LongHashSet();
    private final Long2LongHashMap returnPingNanosByPeerId = new Long2LongHashMap(Long.MIN_VALUE);
    private boolean isProbeRunning;
    private long probeStartNanos;
    private long probeNanos;
    private long answeredPingNanos;
    private long roundTripNanos;
    private long delayNanos;
    private long latestPeerDelayNanos;
    private long previousPeerDelayNanos;
    private long nextNoticeNanos;
    private boolean isAwaitingMessage;
    private boolean areAllPeersSilent;

    public NodeHealth(
            ShardRuntime runtime,
            Transport transport,
            SiteDistances distances,
            QueueProbe probe,
            LongSupplier applyBacklogNanos) {
        this.runtime = runtime;
        this.transport = transport;
        this.distances = distances;
        this.probe = probe;
        this.loopDelayMeter = new LoopDelayMeter(runtime);
        this.applyBacklogNanos = applyBacklogNanos;
        this.answeredPingNanos = runtime.getNowNanos();
        this.nextNoticeNanos = runtime.getNowNanos();
        this.channel = new RpcChannel<>(runtime, transport, Channel.HEALTH);
        channel.startServer(HealthMessage.class, this::handleMessage);
        transport.addPeerListener(this::handleReachabilityChange);
        runtime.loop().scheduleRepeatedly(ROUND_NANOS, this::runRound);
    }

    /** Returns whether this shard of {@code nodeId}, which may be this node, is slow or was so a moment ago. */
    public boolean isSlow(long nodeId) {
        return nodeId == runtime.nodeId() ? detector.isSlow() : noticeNanosByNodeId.containsKey(nodeId);
    }

    /** Returns whether no peer has sent a ping or a reply for a whole round, although some still count as reachable. */
    public boolean areAllPeersSilent() {
        return areAllPeersSilent;
    }

    /** Returns whether {@code peerId} has yet to answer the ping that it was sent when it last returned. */
    public boolean isReturnPingUnanswered(long peerId) {
        return returnPingNanosByPeerId.containsKey(peerId);
    }

    /** Returns the duration of the last {@link QueueProbe}. */
    public long getQueueNanos() {
        return probeNanos;
    }

    public LoopDelayMeter getLoopDelayMeter() {
        return loopDelayMeter;
    }

    private void runRound() {
        long nowNanos = runtime.getNowNanos();
        noticeNanosByNodeId.values().removeIf(noticeNanos -> nowNanos - noticeNanos > NOTICE_LIFETIME_NANOS);
        List<Long> peerIds = transport.getReachablePeers();
        areAllPeersSilent = isAwaitingMessage && !peerIds.isEmpty();
        isAwaitingMessage = !peerIds.isEmpty();
        // The round trip to a single peer may be long because of that peer.
        long writeDelayNanos = (peerIds.size() > 1 ? roundTripNanos : 0) + measureQueueNanos(nowNanos);
        long backlogNanos = applyBacklogNanos.getAsLong();
        delayNanos = writeDelayNanos + backlogNanos;

        if (peerIds.isEmpty()) {
            answeredPingNanos = nowNanos;
            loopDelayMeter.recordPeerDelay(0);
        } else {
            loopDelayMeter.recordOverduePing(nowNanos - answeredPingNanos - MAX_ANSWERED_PING_AGE_NANOS);
            judgeDelay(nowNanos, backlogNanos < MIN_SLOW_BACKLOG_NANOS ? writeDelayNanos : delayNanos);
            sendPings(nowNanos, peerIds);
        }
        if (detector.isSlow() && nowNanos - nextNoticeNanos >= 0) {
            nextNoticeNanos = nowNanos + NOTICE_INTERVAL_NANOS;
            peerIds.forEach(peerId -> channel.sendNotification(peerId, new HealthMessage.SlowNotice()));
        }
    }

    /** Returns the duration of the last probe, or the age of one that is stuck, and starts the next. */
    private long measureQueueNanos(long nowNanos) {
        if (isProbeRunning) {
            return Math.max(probeNanos, nowNanos - probeStartNanos);
        }
        isProbeRunning = true;
        probeStartNanos = nowNanos;
        probe.runProbe(() -> {
            isProbeRunning = false;
            probeNanos = runtime.getNowNanos() - probeStartNanos;
        });
        return probeNanos;
    }

    private void judgeDelay(long nowNanos, long judgedDelayNanos) {
        boolean wasSlow = detector.isSlow();
        long peerDelayNanos = Math.max(latestPeerDelayNanos, previousPeerDelayNanos);
        detector.addSample(nowNanos, judgedDelayNanos, peerDelayNanos);
        if (detector.isSlow() && !wasSlow) {
            LOGGER.info(
                    "Shard {} is slow and hands over its work: its delay is {} ms, of which {} ms are a round trip and {} ms the workers and the log's sync, against {} ms on its peers",
                    runtime.shardIndex(),
                    TimeUnit.NANOSECONDS.toMillis(delayNanos),
                    TimeUnit.NANOSECONDS.toMillis(roundTripNanos),
                    TimeUnit.NANOSECONDS.toMillis(probeNanos),
                    TimeUnit.NANOSECONDS.toMillis(peerDelayNanos));
        } else if (wasSlow && !detector.isSlow()) {
            LOGGER.info("Shard {} is no longer slow", runtime.shardIndex());
        }
    }

    private void sendPings(long nowNanos, List<Long> peerIds) {
        int peerCount = peerIds.size();
        int firstIndex = runtime.random().nextInt(peerCount);
        sendPing(peerIds.get(firstIndex), nowNanos);
        if (peerCount > 1) {
            int secondIndex = (firstIndex + runtime.random().nextInt(1, peerCount)) % peerCount;
            sendPing(peerIds.get(secondIndex), nowNanos);
        }
    }

    /**
     * With the padding, all links of a node that loses large packets fail at about the same time. Otherwise each fails when it happens to
     * carry one, and the node leads ranges that ever fewer peers reach.
     */
    private void sendPing(long peerId, long nowNanos) {
        channel.pollNode(
                peerId,
                new HealthMessage.Ping(new byte[PING_PADDING_BYTES]),
                HealthMessage.PingReply.class,
                PING_TIMEOUT_NANOS,
                reply -> handlePingReply(peerId, nowNanos, reply));
    }

    /** {@link Connectivity} counts a link that has returned only once it has passed a ping. */
    private void handleReachabilityChange(long peerId, boolean isReachable) {
        if (!isReachable) {
            lostPeerIds.add(peerId);
            returnPingNanosByPeerId.remove(peerId);
        } else if (lostPeerIds.remove(peerId)) {
            long nowNanos = runtime.getNowNanos();
            returnPingNanosByPeerId.put(peerId, nowNanos);
            sendPing(peerId, nowNanos);
        }
    }

    private void handleMessage(RpcEndpoint.Caller caller, HealthMessage message) {
        recordContact();
        switch (message) {
            case HealthMessage.Ping _ ->
                channel.sendResponse(
                        caller, new HealthMessage.PingReply(delayNanos, loopDelayMeter.getLocalDelayNanos()));
            case HealthMessage.SlowNotice _ ->
                noticeNanosByNodeId.put(caller.route().nodeId(), runtime.getNowNanos());
        }
    }

    private void recordContact() {
        isAwaitingMessage = false;
        areAllPeersSilent = false;
    }

    private void handlePingReply(long senderId, long pingNanos, HealthMessage.PingReply reply) {
        recordContact();
        previousPeerDelayNanos = latestPeerDelayNanos;
        latestPeerDelayNanos = reply.delayNanos();
        long elapsedNanos = runtime.getNowNanos() - pingNanos;
        if (isReturnPingUnanswered(senderId) && pingNanos - returnPingNanosByPeerId.get(senderId) >= 0) {
            returnPingNanosByPeerId.remove(senderId);
        }
        distances.recordRoundTrip(senderId, elapsedNanos, runtime.getNowNanos());
        long excessNanos = elapsedNanos - distances.getDistanceNanos(senderId);
        if (pingNanos - answeredPingNanos > 0) {
            answeredPingNanos = pingNanos;
            roundTripNanos = excessNanos;
            loopDelayMeter.recordPeerDelay(reply.loopDelayNanos());
        } else if (pingNanos == answeredPingNanos) {
            roundTripNanos = Math.min(roundTripNanos, excessNanos);
        }
    }
}
