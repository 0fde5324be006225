package io.rangeview.repair.digest;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import io.rangeview.transport.rpc.RpcChannel;
import io.rangeview.transport.rpc.RpcRoute;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Asks for the digests of one shard's base ranges, with one message for each source node and 512 KiB of digests. A query goes to this node's own
 * or paired replica first, and to each other replica at most once.
 */
public final class DigestClient {
    /** Longer than a server takes to give up, so it expires only if a message or the server is lost. */
    private static final long TIMEOUT_NANOS = 3 * ChangeLogReader.TIMEOUT_NANOS;

    private final ShardRuntime runtime;
    private final Transport transport;
    private final Supplier<ClusterMetadata> metadata;
    private final RpcChannel<DigestRequest> channel;

    private static final class Call {
        final DigestRequest request;
        final Consumer<DigestAnswers> callback;
        final DigestAnswers answers = new DigestAnswers();
        int unansweredRequestCount;

        Call(DigestRequest request, Consumer<DigestAnswers> callback) {
            this.request = request;
            this.callback = callback;
        }
    }

    private record SentRequest(Call call, List<DigestQuery> queries, int attemptIndex) {}

    public DigestClient(
            ShardRuntime runtime, Transport transport, Supplier<ClusterMetadata> metadata, DigestServer localServer) {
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
            long sourceId =
                    selectSource(query.baseRange(), call.request.viewRanges().getFirst(), attemptIndex);
            if (sourceId != ShardRuntime.NO_NODE) {
                queriesBySourceId
                        .computeIfAbsent(sourceId, _ -> new ArrayList<>())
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

    /** Returns the reachable replica that has offset {@code attemptIndex} from the preferred one, or {@code NO_NODE}. */
    private long selectSource(int baseRange, int viewRange, int attemptIndex) {
        List<RangePlacement> placements = metadata.get().ranges();
        if (placements.isEmpty()) {
            return ShardRuntime.NO_NODE;
        }
        List<Long> replicas = placements.get(baseRange).replicas();
        int ownSlot = replicas.indexOf(runtime.nodeId());
        int firstSlot = ownSlot >= 0 ? ownSlot : placements.get(viewRange).getSlot(runtime.nodeId());
        int skippedCount = 0;
        for (int offset = 0; offset < replicas.size(); offset++) {
            long nodeId = replicas.get(Math.floorMod(firstSlot + offset, replicas.size()));
            if (transport.isReachable(nodeId) && skippedCount++ == attemptIndex) {
                return nodeId;
            }
        }
        return ShardRuntime.NO_NODE;
    }
}
