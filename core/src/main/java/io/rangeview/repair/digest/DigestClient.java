package io.rangeview.repair.digest;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import io.rangeview.transport.rpc.RpcChannel;
import io.rangeview.transport.rpc.RpcRoute;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Asks for the digests of one shard's base ranges, with one message for each source node and 512 KiB of digests. A query goes to this node's own
 * or paired replica first, and to each other replica at most once. A replica goes last if its node is slow, or a repair has yet to scrub it.
 */
public final class DigestClient {
    /** Longer than a server takes to give up, so it expires only if a message or the server is lost. */
    private static final long TIMEOUT_NANOS = 3 * ChangeLogReader.TIMEOUT_NANOS;

    private final ShardRuntime runtime;
    private final Transport transport;
    private final Supplier<ClusterMetadata> metadata;
    private final LongPredicate isSlow;
    private final RpcChannel<DigestRequest> channel;

    private static final class Call {
        final DigestRequest request;
        final Consumer<DigestAnswers> callback;
        final DigestAnswers answers = new DigestAnswers();
        final Map<Integer, List<Long>> sourceIdsByRange = new HashMap<>();
        int unansweredRequestCount;

        Call(DigestRequest request, Consumer<DigestAnswers> callback) {
            this.request = request;
            this.callback = callback;
        }
    }

    private record SentRequest(Call call, List<DigestQuery> queries, int attemptIndex) {}

    public DigestClient(
            ShardRuntime runtime,
            Transport transport,
            Supplier<ClusterMetadata> metadata,
            LongPredicate isSlow,
            DigestServer localServer) {
        this.isSlow = isSlow;
        this.channel = new RpcChannel<>(runtime, transport, Channel.DIGEST);
        channel.startServer(
                DigestRequest.class,
                (caller, request) ->
                        localServer.handleRequest(request, response -> channel.sendBulkResponse(caller, response)));
        this.runtime = runtime;
        this.transport = transport;
        this.metadata = metadata;
    }

    /** Sends those of the request's queries whose base ranges this shard owns. */
    void requestDigests(DigestRequest request, Consumer<DigestAnswers> callback) {
        List<DigestQuery> ownQueries = request.queries().stream()
                .filter(query -> runtime.ownsRange(query.baseRange()))
                .toList();
        sendQueries(new Call(request, callback), ownQueries, 0);
    }

    private void handleResponse(SentRequest sent, DigestResponse response) {
        Call call = sent.call();
        List<DigestQuery> unansweredQueries = new ArrayList<>();
        for (int index = 0; index < sent.queries().size(); index++) {
            boolean isAnswered = index < response.digests().size()
                    && response.digests().get(index).length
                            == call.request.viewRanges().size();
            if (isAnswered) {
                call.answers.addDigests(
                        sent.queries().get(index), response.digests().get(index));
            } else {
                unansweredQueries.add(sent.queries().get(index));
            }
        }
        if (response.isScrubPending()) {
            call.answers.markScrubPending();
        }
        call.unansweredRequestCount--;
        sendQueries(call, unansweredQueries, sent.attemptIndex() + 1);
    }

    /** Completes the call if nothing is left to wait for. */
    private void sendQueries(Call call, List<DigestQuery> queries, int attemptIndex) {
        Map<Long, List<DigestQuery>> queriesBySourceId = new TreeMap<>();
        for (DigestQuery query : queries) {
            List<Long> sourceIds = call.sourceIdsByRange.computeIfAbsent(
                    query.baseRange(),
                    range -> listSources(range, call.request.viewRanges().getFirst()));
            if (attemptIndex < sourceIds.size()) {
                queriesBySourceId
                        .computeIfAbsent(sourceIds.get(attemptIndex), _ -> new ArrayList<>())
                        .add(query);
            }
        }
        queriesBySourceId.forEach(
                (sourceId, sourceQueries) -> sendRequests(sourceId, call, sourceQueries, attemptIndex));
        if (call.unansweredRequestCount == 0) {
            call.callback.accept(call.answers);
        }
    }

    private void sendRequests(long sourceId, Call call, List<DigestQuery> queries, int attemptIndex) {
        int maxQueryCount =
                DigestRequest.MAX_DIGEST_COUNT / call.request.viewRanges().size();
        for (int start = 0; start < queries.size(); start += maxQueryCount) {
            List<DigestQuery> slice = queries.subList(start, Math.min(queries.size(), start + maxQueryCount));
            sendRequest(sourceId, new SentRequest(call, slice, attemptIndex));
        }
    }

    private void sendRequest(long sourceId, SentRequest sent) {
        sent.call().unansweredRequestCount++;
        channel.startCall(
                RpcRoute.createDirect(sourceId),
                sent.call().request.withQueries(sent.queries()),
                DigestResponse.class,
                TIMEOUT_NANOS,
                response -> handleResponse(sent, response.orElse(DigestResponse.EMPTY)));
    }

    /** Returns the reachable replicas of {@code baseRange}, from the preferred one on. */
    private List<Long> listSources(int baseRange, int viewRange) {
        ClusterMetadata cluster = metadata.get();
        if (cluster.ranges().isEmpty()) {
            return List.of();
        }
        List<Long> sourceIds = new ArrayList<>(cluster.getReplicas(baseRange));
        int ownSlot = sourceIds.indexOf(runtime.nodeId());
        Collections.rotate(
                sourceIds,
                -(ownSlot >= 0 ? ownSlot : cluster.ranges().get(viewRange).getSlot(runtime.nodeId())));
        sourceIds.removeIf(nodeId -> !transport.isReachable(nodeId));
        sourceIds.sort(Comparator.<Long, Boolean>comparing(
                        nodeId -> cluster.jobs().stream().anyMatch(job -> job.awaitsBaseScrub(nodeId, baseRange)))
                .thenComparing(isSlow::test));
        return sourceIds;
    }
}
