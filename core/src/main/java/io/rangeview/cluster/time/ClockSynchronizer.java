package io.rangeview.cluster.time;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MetadataService;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import io.rangeview.transport.rpc.RpcChannel;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's {@link ClusterClock} with the majority of the active members' wall clocks. It runs on shard 0.
 *
 * <p>A round asks each reachable peer once, and ends with a {@link ClockVote}. Samples of different rounds are never
 * combined, so clocks that are wrong one after another form no majority.
 *
 * <pre>
 * paced  -> urgent  a peer's cluster time disagrees with this node's
 * any    -> paced   a new round, if the clock is synchronized: a fixed number of queries a second, at any cluster size
 * any    -> urgent  a new round otherwise: all queries at once, and a vote after each reply
 * </pre>
 *
 * <p>A new round starts a second after the last query, and at once if the wall clock steps or the voters change.
 * So does one after a peer's time has shown a pause. It votes only at its end.
 */
public final class ClockSynchronizer {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClockSynchronizer.class);
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int PACED_QUERIES_PER_TICK = 2;
    private static final long REPLY_TIMEOUT_MICROS = TimeUnit.SECONDS.toMicros(1);

    private final ShardRuntime runtime;
    private final ClusterClock clock;
    private final Transport transport;
    private final RpcChannel<ClockQuery> channel;
    private final PauseDetector pauseDetector;
    private final StallGuard stallGuard;
    private final ArrivalSurveyor arrivalSurveyor;
    private final DriftMeter driftMeter = new DriftMeter();
    private Set<Long> voterIds = Set.of();
    private int voterCount = Integer.MAX_VALUE;
    private Round round;

    /** The result of the last vote, as offsets from the monotonic clock, which then showed {@link #voteMicros}. */
    private @Nullable NodeTime votedTime;

    private long voteMicros;
    private boolean isWallClockWrong;

    private final class Round {
        final long wallOffsetMicros = clock.getWallOffsetMicros();
        final ClockVote vote = new ClockVote(voterCount);
        final ArrayDeque<Long> unaskedPeerIds = new ArrayDeque<>(transport.getReachablePeers());
        final Set<Long> askedPeerIds = new HashSet<>();
        final Set<Long> answeredPeerIds = new HashSet<>();
        long lastSendMicros = clock.getMonotonicMicros();
        boolean isUrgent = !clock.isSynchronized();
        boolean requiresAllReplies;

        boolean isComplete() {
            return unaskedPeerIds.isEmpty() && answeredPeerIds.size() == askedPeerIds.size();
        }
    }

    public ClockSynchronizer(ShardRuntime runtime, Transport transport) {
        this.runtime = runtime;
        this.clock = runtime.clusterClock();
        this.transport = transport;
        this.channel = new RpcChannel<>(runtime, transport, Channel.CLOCK);
        this.pauseDetector = new PauseDetector(runtime, transport, channel, this::handlePause);
        this.arrivalSurveyor = new ArrivalSurveyor(runtime, transport, channel);
        this.stallGuard = new StallGuard(clock, transport, channel);
        this.round = new Round();
    }

    public ArrivalSurvey getArrivalSurvey() {
        return arrivalSurveyor;
    }

    public void start(MetadataService metadataService) {
        channel.startServer(ClockQuery.class, (caller, query) -> channel.sendResponse(caller, readClocks(query)));
        transport.addPeerListener(this::handleReachabilityChange);
        clock.setPeerTimeSource(pauseDetector::confirmTimeMicros);
        updateVoters(metadataService.getMetadata());
        metadataService.addListener(runtime.loop(), this::updateVoters);
        runtime.loop().scheduleRepeatedly(TICK_NANOS, this::handleTick);
    }

    /** The initial nodes count before they have joined, so that the founder's clock does not decide alone. */
    private void updateVoters(ClusterMetadata metadata) {
        pauseDetector.updateMembers(metadata);
        arrivalSurveyor.updateMembers(metadata);
        Set<Long> activeIds = metadata.members().stream()
                .filter(Member::isActive)
                .map(Member::getId)
                .collect(Collectors.toSet());
        int minCount = metadata.ranges().isEmpty() ? metadata.identity().initialNodeCount() : 1;
        int newCount = Math.max(minCount, activeIds.size());
        if (newCount != voterCount || !activeIds.equals(voterIds)) {
            voterIds = activeIds;
            voterCount = newCount;
            startRound();
        }
    }

    private void handleReachabilityChange(long peerId, boolean isReachable) {
        if (!isReachable) {
            pauseDetector.removePeer(peerId);
        } else if (!clock.isSynchronized()) {
            sendQuery(peerId);
        }
    }

    private void handleTick() {
        pauseDetector.handleTick();
        stallGuard.handleTick(voterCount > 1);
        if (clock.hasSteppedSince(round.wallOffsetMicros) || !(round.isUrgent || clock.isSynchronized())) {
            startRound();
        } else if (!round.unaskedPeerIds.isEmpty()) {
            sendQueries();
        } else if (clock.getMonotonicMicros() - round.lastSendMicros >= REPLY_TIMEOUT_MICROS) {
            if (!round.isComplete()) {
                applyVote();
            }
            startRound();
        }
    }

    private void startRound() {
        round = new Round();
        if (voterIds.contains(runtime.nodeId())) {
            round.vote.addWallClock(new ClockSample(round.wallOffsetMicros, round.wallOffsetMicros));
        }
        sendQueries();
        if (round.isComplete()) {
            applyVote();
        }
    }

    private void sendQueries() {
        int queryCount = round.isUrgent ? Integer.MAX_VALUE : PACED_QUERIES_PER_TICK;
        for (; queryCount > 0 && !round.unaskedPeerIds.isEmpty(); queryCount--) {
            sendQuery(round.unaskedPeerIds.removeFirst());
        }
    }

    private void sendQuery(long peerId) {
        Round queryRound = round;
        long sendMicros = clock.getMonotonicMicros();
        round.lastSendMicros = sendMicros;
        round.askedPeerIds.add(peerId);
        channel.pollNode(
                peerId,
                new ClockQuery(),
                ClockQuery.Reply.class,
                ClockQuery.TIMEOUT_NANOS,
                reply -> handleReply(queryRound, peerId, sendMicros, reply));
    }

    private ClockQuery.Reply readClocks(ClockQuery query) {
        NodeTime offsets = clock.isSynchronized() ? findOwnOffsets() : null;
        long wallClockMicros = runtime.clock().getWallClockMicros();
        return new ClockQuery.Reply(
                wallClockMicros,
                offsets == null ? null : offsets.shiftBy(clock.getMonotonicMicros()),
                arrivalSurveyor.readArrivals(query.writerIds()));
    }

    private void handleReply(Round queryRound, long senderId, long sendMicros, ClockQuery.Reply reply) {
        if (!queryRound.equals(round) || !round.answeredPeerIds.add(senderId)) {
            return;
        }
        addSample(senderId, sendMicros, reply);
        // A sample that shows a pause has started a new round.
        if (queryRound.equals(round) && (round.isComplete() || !(clock.isSynchronized() || round.requiresAllReplies))) {
            applyVote();
        }
    }

    /** The earlier samples may precede the pause. The clock that showed it may also be the wrong one, so it must not decide alone. */
    private void handlePause() {
        startRound();
        round.requiresAllReplies = true;
    }

    private void addSample(long senderId, long sendMicros, ClockQuery.Reply reply) {
        long nowMicros = clock.getMonotonicMicros();
        if (voterIds.contains(senderId)) {
            round.vote.addWallClock(ClockSample.ofReading(reply.wallClockMicros(), sendMicros, nowMicros));
        }
        NodeTime time = reply.time();
        if (time != null) {
            ClockSample clusterTime = ClockSample.ofReading(time.earliestMicros(), sendMicros, nowMicros);
            long offsetMicros = clock.getOffsetMicros();
            round.vote.addPeerTime(time, sendMicros, nowMicros);
            round.isUrgent |=
                    Math.abs(clusterTime.clampOffset(offsetMicros) - offsetMicros) > ClusterClock.TOLERANCE_MICROS;
            pauseDetector.recordPeerTime(senderId, time, sendMicros);
        }
    }

    private @Nullable NodeTime findOwnOffsets() {
        return votedTime == null
                ? null
                : votedTime.advanceBy(clock.getMonotonicMicros() - voteMicros, driftMeter.isSlow());
    }

    private void applyVote() {
        NodeTime time = round.vote.computeOffsets(findOwnOffsets(), round.wallOffsetMicros);
        if (time == null) {
            return;
        }
        votedTime = time;
        voteMicros = clock.getMonotonicMicros();
        logUncertainty(time.getUncertaintyMicros());
        arrivalSurveyor.recordReplacedOffset();
        clock.setAgreement(time.earliestMicros(), time.getUncertaintyMicros(), round.wallOffsetMicros);
        driftMeter.recordVote(round.vote.getPeerTimeCount(), voteMicros, time.estimateMicros());
        logWallClockError(round.wallOffsetMicros - time.estimateMicros());
        pauseDetector.finishQueryIfConfirmed();
    }

    private void logUncertainty(long uncertaintyMicros) {
        boolean wasUncertain = clock.getUncertaintyMicros() != 0;
        if (uncertaintyMicros != 0 && !wasUncertain) {
            LOGGER.warn(
                    "The reachable nodes' clocks differ by {} ms, and no majority decides. Requests that depend on the difference are refused",
                    TimeUnit.MICROSECONDS.toMillis(uncertaintyMicros));
        } else if (uncertaintyMicros == 0 && wasUncertain) {
            LOGGER.info("The cluster time is certain again");
        }
    }

    private void logWallClockError(long errorMicros) {
        boolean wasWrong = isWallClockWrong;
        isWallClockWrong = Math.abs(errorMicros) > ClusterClock.TOLERANCE_MICROS;
        if (isWallClockWrong && !wasWrong) {
            LOGGER.warn(
                    "This node's clock differs from the cluster time by {} ms. The node uses the cluster time",
                    TimeUnit.MICROSECONDS.toMillis(errorMicros));
        } else if (wasWrong && !isWallClockWrong) {
            LOGGER.info("This node's clock agrees with the cluster time again");
        }
    }
}
