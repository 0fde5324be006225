package io.rangeview.cluster.time;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Transport;
import io.rangeview.transport.rpc.RpcChannel;
import io.rangeview.transport.rpc.RpcRoute;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Asks all members for their {@link ArrivalLog}s. One round runs at a time, and serves all callers that have waited for it.
 * Only the methods of {@link ArrivalSurvey} are thread-safe.
 */
final class ArrivalSurveyor implements ArrivalSurvey {
    /** A batch keeps its locks meanwhile, and is aborted after a second without a request. */
    private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** Of one round, and of the cache. */
    private static final int MAX_WRITER_COUNT = 1024;

    /** The round that started nearest to a write's arrival gives its best bound. */
    private static final int MAX_BOUNDS_PER_WRITER = 16;

    private final ShardRuntime runtime;
    private final ClusterClock clock;
    private final Transport transport;
    private final RpcChannel<ClockQuery> channel;
    private final ArrivalLog log;
    private final SequencedMap<Long, ArrayDeque<ArrivalBound>> boundsByWriter = new LinkedHashMap<>();

    /** The coordinator's admission control limits it. */
    private final SequencedMap<Long, List<Caller>> queuedCallersByWriter = new LinkedHashMap<>();

    /** The offsets of the cluster time that were replaced within the retention of {@link #log}. */
    private final ArrayDeque<ReplacedOffset> replacedOffsets = new ArrayDeque<>();

    private List<Long> memberIds = List.of();
    private @Nullable Round round;

    /** When a node that no round asks may last have coordinated a write. A removed node does so until it learns of its removal. */
    private long lastNonMemberMicros;

    /** Of the last round. The cached bounds hold while no node's least offset has changed. */
    private long lastOffsetSumMicros;

    private record Caller(long timestampMicros, long knownMicros, CompletableFuture<Long> result) {
        long computeEarliestMicros(@Nullable ArrayDeque<ArrivalBound> bounds) {
            return bounds == null
                    ? knownMicros
                    : bounds.stream()
                            .mapToLong(bound -> bound.computeEarliestMicros(timestampMicros, knownMicros))
                            .reduce(knownMicros, Math::max);
        }
    }

    private record ReplacedOffset(long offsetMicros, long monotonicMicros) {}

    private final class Round {
        final long startMicros = clock.getMonotonicMicros();
        final long membersHash = hashMembers();
        final Map<Long, List<Caller>> callersByWriter = new LinkedHashMap<>();
        final Map<Long, ArrivalBound> boundsByWriter = new LinkedHashMap<>();
        long offsetSumMicros;
        int pendingReplyCount = memberIds.size();
    }

    ArrivalSurveyor(ShardRuntime runtime, Transport transport, RpcChannel<ClockQuery> channel) {
        this.runtime = runtime;
        this.clock = runtime.clusterClock();
        this.transport = transport;
        this.channel = channel;
        this.log = new ArrivalLog(clock.getMonotonicMicros());
        this.lastNonMemberMicros = clock.getMonotonicMicros();
        transport.addPeerListener((nodeId, _) -> recordNonMembers(List.of(nodeId)));
    }

    @Override
    public void recordArrival(long writerId, long timestampMicros) {
        log.recordArrival(writerId, timestampMicros, clock.getMonotonicMicros());
    }

    @Override
    public CompletableFuture<Long> findEarliestMicros(long writerId, long timestampMicros, long knownMicros) {
        Caller caller = new Caller(timestampMicros, knownMicros, new CompletableFuture<>());
        runtime.loop().execute(() -> {
            queuedCallersByWriter
                    .computeIfAbsent(writerId, _ -> new ArrayList<>())
                    .add(caller);
            startRound();
        });
        return caller.result();
    }

    void updateMembers(ClusterMetadata metadata) {
        List<Long> previousIds = memberIds;
        memberIds = metadata.members().stream().map(Member::getId).sorted().toList();
        recordNonMembers(previousIds);
    }

    /** Call this before the cluster time gets a new offset. */
    void recordReplacedOffset() {
        long nowMicros = clock.getMonotonicMicros();
        replacedOffsets.removeIf(old -> nowMicros - old.monotonicMicros() > ArrivalLog.GENERATION_MICROS);
        if (clock.hasAgreement()) {
            replacedOffsets.add(new ReplacedOffset(clock.getOffsetMicros(), nowMicros));
        }
    }

    /** Returns null if {@code writerIds} is empty, or the clock is unsynchronized. */
    ClockQuery.@Nullable Arrivals readArrivals(List<Long> writerIds) {
        if (writerIds.isEmpty() || !clock.isSynchronized()) {
            return null;
        }
        long offsetMicros = replacedOffsets.stream()
                .mapToLong(ReplacedOffset::offsetMicros)
                .reduce(clock.getOffsetMicros(), Math::min);
        recordNonMembers(transport.getReachablePeers());
        long nowMicros = clock.getMonotonicMicros();
        return new ClockQuery.Arrivals(
                nowMicros + offsetMicros,
                writerIds.stream()
                        .map(writerId -> log.computeClientMicros(writerId, nowMicros))
                        .toList(),
                Math.min(log.computeRetentionMicros(nowMicros), nowMicros - lastNonMemberMicros),
                hashMembers(),
                offsetMicros);
    }

    private void recordNonMembers(List<Long> nodeIds) {
        if (nodeIds.stream().anyMatch(nodeId -> Collections.binarySearch(memberIds, nodeId) < 0)) {
            lastNonMemberMicros = clock.getMonotonicMicros();
        }
    }

    private void startRound() {
        if (round != null || queuedCallersByWriter.isEmpty()) {
            return;
        }
        Round newRound = new Round();
        round = newRound;
        while (!queuedCallersByWriter.isEmpty() && newRound.callersByWriter.size() < MAX_WRITER_COUNT) {
            Map.Entry<Long, List<Caller>> entry = queuedCallersByWriter.pollFirstEntry();
            newRound.callersByWriter.put(entry.getKey(), entry.getValue());
        }
        List<Long> peerIds =
                memberIds.stream().filter(id -> id != runtime.nodeId()).toList();
        if (peerIds.size() == memberIds.size() || !peerIds.stream().allMatch(transport::isReachable)) {
            finishRound(newRound, Map.of());
            return;
        }
        ClockQuery query = new ClockQuery(List.copyOf(newRound.callersByWriter.keySet()));
        ClockQuery.Arrivals ownArrivals = readArrivals(query.writerIds());
        for (long peerId : peerIds) {
            channel.startCall(
                    RpcRoute.createDirect(peerId),
                    query,
                    ClockQuery.Reply.class,
                    TIMEOUT_NANOS,
                    reply -> addReply(
                            newRound,
                            query,
                            reply.map(ClockQuery.Reply::arrivals).orElse(null)));
        }
        addReply(newRound, query, ownArrivals);
    }

    private void addReply(Round queryRound, ClockQuery query, ClockQuery.@Nullable Arrivals arrivals) {
        if (!queryRound.equals(round)) {
            return;
        }
        // A peer may know a member that this node has not asked.
        if (arrivals == null
                || arrivals.membersHash() != queryRound.membersHash
                || arrivals.clientMicros().size() != query.writerIds().size()) {
            finishRound(queryRound, Map.of());
            return;
        }
        long roundTripMicros = clock.getMonotonicMicros() - queryRound.startMicros;
        for (int index = 0; index < query.writerIds().size(); index++) {
            queryRound.boundsByWriter.merge(
                    query.writerIds().get(index),
                    ArrivalBound.fromReply(
                            arrivals.clusterMicros(),
                            arrivals.clientMicros().get(index),
                            arrivals.retentionMicros(),
                            roundTripMicros),
                    ArrivalBound::mergeBound);
        }
        queryRound.offsetSumMicros += arrivals.offsetMicros();
        if (--queryRound.pendingReplyCount == 0) {
            finishRound(queryRound, queryRound.boundsByWriter);
        }
    }

    private void finishRound(Round finishedRound, Map<Long, ArrivalBound> newBoundsByWriter) {
        round = null;
        if (newBoundsByWriter.isEmpty() || finishedRound.offsetSumMicros != lastOffsetSumMicros) {
            boundsByWriter.clear();
        }
        lastOffsetSumMicros = finishedRound.offsetSumMicros;
        newBoundsByWriter.forEach(this::cacheBound);
        finishedRound.callersByWriter.forEach((writerId, callers) -> callers.forEach(
                caller -> caller.result().complete(caller.computeEarliestMicros(boundsByWriter.get(writerId)))));
        startRound();
    }

    private void cacheBound(long writerId, ArrivalBound bound) {
        ArrayDeque<ArrivalBound> bounds = boundsByWriter.getOrDefault(writerId, new ArrayDeque<>());
        if (bounds.size() == MAX_BOUNDS_PER_WRITER) {
            bounds.removeFirst();
        }
        bounds.addLast(bound);
        boundsByWriter.putLast(writerId, bounds);
        if (boundsByWriter.size() > MAX_WRITER_COUNT) {
            boundsByWriter.pollFirstEntry();
        }
    }

    private long hashMembers() {
        return memberIds.stream().mapToLong(Long::longValue).reduce(0, (hash, id) -> 31 * hash + id);
    }
}
