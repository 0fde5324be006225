package io.rangeview.admin.service;

import io.rangeview.codec.Json;
import io.rangeview.codec.protobuf.ProtobufMessage;
import io.rangeview.node.NodeStatus;
import io.rangeview.replication.DiskStallDetector;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.table.replica.SurvivorCheck;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import io.rangeview.transport.rpc.RpcChannel;
import io.rangeview.transport.rpc.RpcEndpoint;
import io.rangeview.transport.rpc.RpcRoute;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Asks all reachable nodes for their {@link NodeStatus} over {@link Channel#STATUS}, and answers their requests. It runs
 * on the loop of shard 0, and leaves JSON to workers.
 *
 * <p>A node that only a responder reaches is asked through that one, so that a broken link does not look like a dead node.
 */
public final class StatusExchange {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(DiskStallDetector.STALL_SECONDS);

    private record Round(
            Map<Integer, Long> survivorIdsByRange,
            boolean probesDisks,
            long deadlineNanos,
            Set<Long> awaitedNodeIds,
            Map<Long, byte[]> responses,
            Map<Integer, SurvivorCheck.Result> checkResults,
            Consumer<Round> callback) {}

    /** @param probesDisk whether the node answers only after a successful write to its disk */
    private record Request(List<Integer> checkedRanges, boolean probesDisk) implements ProtobufMessage {}

    private record Response(List<Long> reachableIds, Map<Integer, SurvivorCheck.Result> checkResults, byte[] json)
            implements ProtobufMessage {}

    private final ShardRuntime runtime;
    private final Transport transport;
    private final Supplier<CompletableFuture<NodeStatus>> localStatusSupplier;
    private final Function<List<Integer>, CompletableFuture<Map<Integer, SurvivorCheck.Result>>> survivorCheckPoller;
    private final Supplier<CompletableFuture<Void>> diskProbe;
    private final RpcChannel<Request> channel;

    public StatusExchange(
            ShardRuntime runtime,
            Transport transport,
            Supplier<CompletableFuture<NodeStatus>> localStatusSupplier,
            Function<List<Integer>, CompletableFuture<Map<Integer, SurvivorCheck.Result>>> survivorCheckPoller,
            Supplier<CompletableFuture<Void>> diskProbe) {
        this.diskProbe = diskProbe;
        this.runtime = runtime;
        this.transport = transport;
        this.localStatusSupplier = localStatusSupplier;
        this.survivorCheckPoller = survivorCheckPoller;
        this.channel = new RpcChannel<>(runtime, transport, Channel.STATUS);
    }

    /** Starts to answer requests. Thread-safe. */
    public void start() {
        runtime.loop().execute(() -> channel.startServer(Request.class, this::handleRequest));
    }

    /** Returns the status of each node that answers in time, this one included, by node id. Thread-safe. */
    public CompletableFuture<Map<Long, NodeStatus>> collectStatuses() {
        CompletableFuture<Map<Long, NodeStatus>> result = new CompletableFuture<>();
        // An invalid response fails the result, not the node.
        runtime.loop()
                .execute(() -> startRound(
                        Map.of(),
                        false,
                        round -> result.completeAsync(
                                () -> decodeResponses(round.responses()),
                                task -> runtime.foregroundWorkers().run(task, () -> {}))));
        return result;
    }

    /** Polls the {@link SurvivorCheck} of each range on its node. The result omits the ranges whose node does not answer in time. Thread-safe. */
    public CompletableFuture<Map<Integer, SurvivorCheck.Result>> pollSurvivorChecks(
            Map<Integer, Long> survivorIdsByRange) {
        CompletableFuture<Map<Integer, SurvivorCheck.Result>> result = new CompletableFuture<>();
        runtime.loop()
                .execute(() -> startRound(survivorIdsByRange, false, round -> result.complete(round.checkResults())));
        return result;
    }

    /** Returns the ids of the nodes that complete a write to their disk in time. Nodes of 0.4.0 answer without one. Thread-safe. */
    public CompletableFuture<Set<Long>> probeDisks() {
        CompletableFuture<Set<Long>> result = new CompletableFuture<>();
        runtime.loop()
                .execute(() -> startRound(
                        Map.of(),
                        true,
                        round -> result.complete(round.responses().keySet())));
        return result;
    }

    private void startRound(Map<Integer, Long> survivorIdsByRange, boolean probesDisks, Consumer<Round> callback) {
        List<Long> nodeIds = new ArrayList<>(transport.getReachablePeers());
        nodeIds.add(runtime.nodeId());
        Round round = new Round(
                survivorIdsByRange,
                probesDisks,
                runtime.getNowNanos() + (probesDisks ? PROBE_TIMEOUT_NANOS : TIMEOUT_NANOS),
                new HashSet<>(nodeIds),
                new TreeMap<>(),
                new TreeMap<>(),
                callback);
        nodeIds.forEach(nodeId -> sendRequest(RpcRoute.createDirect(nodeId), round));
    }

    private void sendRequest(RpcRoute route, Round round) {
        List<Integer> ranges = round.survivorIdsByRange().entrySet().stream()
                .filter(survivor -> survivor.getValue() == route.nodeId())
                .map(Map.Entry::getKey)
                .toList();
        channel.startCall(
                route,
                new Request(ranges, round.probesDisks()),
                Response.class,
                Math.max(0, round.deadlineNanos() - runtime.getNowNanos()),
                response -> handleResponse(route, round, response));
    }

    private void handleRequest(RpcEndpoint.Caller caller, Request request) {
        CompletableFuture<Void> probe =
                request.probesDisk() ? diskProbe.get() : CompletableFuture.completedFuture(null);
        survivorCheckPoller
                .apply(request.checkedRanges())
                .thenCombine(probe, (checkResults, _) -> checkResults)
                .thenAcceptBoth(
                        localStatusSupplier.get(),
                        (checkResults, status) -> runtime.foregroundWorkers()
                                .submit(
                                        () -> Json.encode(status),
                                        json -> channel.sendResponse(
                                                caller,
                                                new Response(transport.getReachablePeers(), checkResults, json))));
    }

    private void handleResponse(RpcRoute route, Round round, Optional<Response> outcome) {
        round.awaitedNodeIds().remove(route.nodeId());
        outcome.ifPresent(response -> {
            round.responses().put(route.nodeId(), response.json());
            round.checkResults().putAll(response.checkResults());
            for (long nodeId : response.reachableIds()) {
                if (route.isDirect()
                        && !round.responses().containsKey(nodeId)
                        && round.awaitedNodeIds().add(nodeId)) {
                    sendRequest(new RpcRoute(route.nodeId(), nodeId), round);
                }
            }
        });
        if (round.awaitedNodeIds().isEmpty()) {
            round.callback().accept(round);
        }
    }

    private static Map<Long, NodeStatus> decodeResponses(Map<Long, byte[]> responses) {
        Map<Long, NodeStatus> statuses = new TreeMap<>();
        responses.forEach((nodeId, json) -> statuses.put(nodeId, Json.decodeKnownFields(json, NodeStatus.class)));
        return statuses;
    }
}
