package io.rangeview.flow;

import io.rangeview.cluster.SlowNode;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import io.rangeview.transport.rpc.RpcChannel;
import io.rangeview.transport.rpc.RpcEndpoint;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Judges whether one shard of this node is slow, by CPU, disk or link, and keeps that and its peers' verdicts in the {@link HealthDirectory}. Only the
 * shard's event loop calls it. See journal/design/leadership-by-health.md.
 *
 * <p>Its delay is what a write would wait for if it led: the round trip to the faster of two
 * peers less its {@linkplain SiteDistances distance}, the {@link QueueProbe}, and the committed entries that are not applied yet. Four times a second it pings two random
 * peers, and compares that delay with the higher of their typical ones. So one slow peer makes no other node look slow, and a
 * healthy cluster of any size sends four messages a node in each round. A slow node tells all peers, for as long as it is slow.
 */
public final class NodeHealth {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeHealth.class);
    private static final long ROUND_NANOS = ServiceLimits.MAX_QUEUE_DELAY_NANOS;
    private static final long NOTICE_INTERVAL_NANOS = 4 * ROUND_NANOS;
    private static final long NOTICE_LIFETIME_NANOS = 4 * NOTICE_INTERVAL_NANOS;

    /** A backlog is sampled once a round, so a peer that reports none may have almost a round of it. */
    private static final long MIN_SLOW_BACKLOG_NANOS = 4 * ROUND_NANOS;

    /** A node refuses no client with fewer unfinished requests, so moving its clients would gain little. */
    private static final int MIN_CLIENT_QUEUE_LENGTH = 32;

    private static final int MIN_STARVED_RATIO = 10;

    /** A late reply measures a slow link, so this only bounds the unanswered pings. */
    private static final long PING_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** One round until the next ping, and two for its answer over a slow link. */
    private static final long MAX_ANSWERED_PING_AGE_NANOS = 3 * ROUND_NANOS;

    /** Exceeds the payload of an ordinary Ethernet frame. */
    private static final int PING_PADDING_BYTES = 2048;

    /** The unfinished work of the shard. */
    public interface ShardWork {
        /** Returns the longest time for which committed entries have waited to be applied. It is called once a round. */
        long measureApplyBacklogNanos();

        /**
         * Returns {@link SlowNode#behindRanges}. It is called in each round while the shard is slow.
         *
         * @param isSlow false in one further call, which returns none and resets the samples
         */
        List<Integer> listBehindRanges(boolean isSlow);

        int countClientRequests();

        /** It may be true without cause in the first call after a pause. */
        boolean isCpuSaturated();
    }

    private final ShardRuntime runtime;
    private final Transport transport;
    private final RpcChannel<HealthMessage> channel;
    private final SiteDistances distances;
    private final QueueProbe probe;
    private final LoopDelayMeter loopDelayMeter;
    private final ShardWork work;
    private final HealthDirectory directory;
    private final SlownessDetector detector = new SlownessDetector();
    private final Long2LongHashMap noticeNanosByNodeId = new Long2LongHashMap(Long.MIN_VALUE);
    private final LongHashSet lostPeerIds = new LongHashSet();
    private final Long2LongHashMap returnPingNanosByPeerId = new Long2LongHashMap(Long.MIN_VALUE);
    private @Nullable SlowNode ownReport;
    private Runnable slownessListener = () -> {};
    private long latestDelayNanos;
    private long peersLatestDelayNanos;
    private boolean haveBothPeersAnswered;
    private boolean areWritesDelayed;
    private boolean isProbeRunning;
    private long probeStartNanos;
    private long probeNanos;
    private long answeredPingNanos;
    private long roundTripNanos;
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
            ShardWork work,
            HealthDirectory directory) {
        this.runtime = runtime;
        this.transport = transport;
        this.distances = distances;
        this.probe = probe;
        this.loopDelayMeter = new LoopDelayMeter(runtime);
        this.work = work;
        this.directory = directory;
        this.answeredPingNanos = runtime.getNowNanos();
        this.nextNoticeNanos = runtime.getNowNanos();
        this.channel = new RpcChannel<>(runtime, transport, Channel.HEALTH);
        channel.startServer(HealthMessage.class, this::handleMessage);
        transport.addPeerListener(this::handleReachabilityChange);
        runtime.loop().scheduleRepeatedly(ROUND_NANOS, this::runRound);
    }

    /** {@code listener} runs as the shard becomes slow. A timer would first wait in the shard's queue. */
    public void setSlownessListener(Runnable listener) {
        slownessListener = listener;
    }

    /** Returns whether the shard's latest delay was far above its peers' even without the entries that wait to be applied. */
    public boolean areWritesDelayed() {
        return areWritesDelayed;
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
        expireNotices(nowNanos);
        List<Long> peerIds = transport.getReachablePeers();
        if (runtime.shardIndex() == 0) {
            directory.setReachableNodeCount(peerIds.size() + 1);
        }
        areAllPeersSilent = isAwaitingMessage && !peerIds.isEmpty();
        isAwaitingMessage = !peerIds.isEmpty();
        // The round trip to a single peer may be long because of that peer.
        long writeDelayNanos = (peerIds.size() > 1 ? roundTripNanos : 0) + measureQueueNanos(nowNanos);
        long backlogNanos = work.measureApplyBacklogNanos();

        if (peerIds.isEmpty()) {
            answeredPingNanos = nowNanos;
            loopDelayMeter.recordPeerDelay(0);
        } else {
            loopDelayMeter.recordOverduePing(nowNanos - answeredPingNanos - MAX_ANSWERED_PING_AGE_NANOS);
            judgeDelay(nowNanos, writeDelayNanos, backlogNanos);
            sendPings(nowNanos, peerIds);
        }
        if (detector.isSlow() || ownReport != null) {
            publishOwnReport(nowNanos, peerIds);
        }
    }

    private void expireNotices(long nowNanos) {
        for (var entry : noticeNanosByNodeId.entrySet()) {
            if (nowNanos - entry.getValue() > NOTICE_LIFETIME_NANOS) {
                directory.recordReport(entry.getKey(), runtime.shardIndex(), null);
            }
        }
        noticeNanosByNodeId.values().removeIf(noticeNanos -> nowNanos - noticeNanos > NOTICE_LIFETIME_NANOS);
    }

    /** The queue ends when the clients leave, so it counts until the shard is no longer slow. */
    private void publishOwnReport(long nowNanos, List<Long> peerIds) {
        boolean wasSlow = ownReport != null;
        boolean hadClientQueue = ownReport != null && ownReport.hasClientQueue();
        boolean hasClientQueue =
                hadClientQueue || work.countClientRequests() * runtime.shardCount() >= MIN_CLIENT_QUEUE_LENGTH;
        List<Integer> behindRanges = work.listBehindRanges(detector.isSlow());
        ownReport = detector.isSlow() ? new SlowNode(hasClientQueue, behindRanges) : null;
        directory.recordReport(runtime.nodeId(), runtime.shardIndex(), ownReport);
        if (detector.isSlow() && (nowNanos - nextNoticeNanos >= 0 || hasClientQueue != hadClientQueue)) {
            nextNoticeNanos = nowNanos + NOTICE_INTERVAL_NANOS;
            var notice = new HealthMessage.SlowNotice(hasClientQueue, behindRanges);
            peerIds.forEach(peerId -> channel.sendNotification(peerId, notice));
        }
        if (!wasSlow) {
            slownessListener.run();
        }
    }

    /** Returns the duration of the last probe, or the age of one that is stuck, and starts the next. */
    private long measureQueueNanos(long nowNanos) {
        if (isProbeRunning) {
            return getProbeNanos(nowNanos);
        }
        isProbeRunning = true;
        probeStartNanos = nowNanos;
        probe.runProbe(() -> {
            isProbeRunning = false;
            probeNanos = runtime.getNowNanos() - probeStartNanos;
        });
        return probeNanos;
    }

    private void judgeDelay(long nowNanos, long writeDelayNanos, long backlogNanos) {
        long delayNanos = writeDelayNanos + backlogNanos;
        latestDelayNanos = delayNanos;
        detector.updateTypicalDelay(delayNanos);
        boolean wasSlow = detector.isSlow();
        long peerDelayNanos = Math.max(latestPeerDelayNanos, previousPeerDelayNanos);
        detector.addSample(
                nowNanos,
                backlogNanos < MIN_SLOW_BACKLOG_NANOS ? writeDelayNanos : delayNanos,
                peerDelayNanos,
                this::isStarvedAlone);
        areWritesDelayed = detector.exceedsTolerance(writeDelayNanos, peerDelayNanos);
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

    /**
     * Typical delays follow an overload of all nodes too late for a verdict from two samples, so that needs the latest ones of two peers. After a
     * peer's death, both survivors of its ranges are saturated, and one of them is a little earlier.
     */
    private boolean isStarvedAlone() {
        return work.isCpuSaturated()
                && haveBothPeersAnswered
                && latestDelayNanos > MIN_STARVED_RATIO * peersLatestDelayNanos;
    }

    private long getProbeNanos(long nowNanos) {
        return isProbeRunning ? Math.max(probeNanos, nowNanos - probeStartNanos) : probeNanos;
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
                        caller,
                        new HealthMessage.PingReply(
                                detector.getTypicalDelayNanos(),
                                loopDelayMeter.getLocalDelayNanos(),
                                Math.max(latestDelayNanos, getProbeNanos(runtime.getNowNanos()))));
            case HealthMessage.SlowNotice(boolean hasClientQueue, List<Integer> behindRanges) -> {
                long peerId = caller.route().nodeId();
                noticeNanosByNodeId.put(peerId, runtime.getNowNanos());
                directory.recordReport(peerId, runtime.shardIndex(), new SlowNode(hasClientQueue, behindRanges));
            }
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
            haveBothPeersAnswered = false;
            peersLatestDelayNanos = reply.latestDelayNanos();
            roundTripNanos = excessNanos;
            loopDelayMeter.recordPeerDelay(reply.loopDelayNanos());
        } else if (pingNanos == answeredPingNanos) {
            haveBothPeersAnswered = true;
            peersLatestDelayNanos = Math.max(peersLatestDelayNanos, reply.latestDelayNanos());
            roundTripNanos = Math.min(roundTripNanos, excessNanos);
        }
    }
}
