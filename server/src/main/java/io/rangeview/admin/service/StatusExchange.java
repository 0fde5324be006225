package io.rangeview.admin.service;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.Json;
import io.rangeview.node.NodeStatus;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Asks all reachable nodes for their {@link NodeStatus} over {@link Channel#STATUS}, and answers their requests. It runs
 * on the loop of shard 0, and leaves JSON to workers.
 *
 * <p>A request is {@code [0][request id:8]}, and a response is {@code [1][request id:8][length][JSON]}.
 */
public final class StatusExchange {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private record Round(
            Set<Long> awaitedNodeIds, Map<Long, byte[]> responses, CompletableFuture<Map<Long, NodeStatus>> result) {}

    private final ShardRuntime runtime;
    private final Transport transport;
    private final Supplier<CompletableFuture<NodeStatus>> localStatusSupplier;
    private final Map<Long, Round> roundsByRequestId = new HashMap<>();

    public StatusExchange(
            ShardRuntime runtime, Transport transport, Supplier<CompletableFuture<NodeStatus>> localStatusSupplier) {
        this.runtime = runtime;
        this.transport = transport;
        this.localStatusSupplier = localStatusSupplier;
    }

    /** Starts to answer requests. Thread-safe. */
    public void start() {
        runtime.loop().execute(() -> transport.setHandler(Channel.STATUS, this::handleMessage));
    }

    /** Returns the status of each node that answers in time, this one included, by node id. Thread-safe. */
    public CompletableFuture<Map<Long, NodeStatus>> collectStatuses() {
        CompletableFuture<Map<Long, NodeStatus>> result = new CompletableFuture<>();
        runtime.loop().execute(() -> startRound(result));
        return result;
    }

    private void startRound(CompletableFuture<Map<Long, NodeStatus>> result) {
        long requestId = runtime.random().nextLong();
        List<Long> nodeIds = new ArrayList<>(transport.getReachablePeers());
        nodeIds.add(runtime.nodeId());
        roundsByRequestId.put(requestId, new Round(new HashSet<>(nodeIds), new TreeMap<>(), result));
        for (long nodeId : nodeIds) {
            transport.send(
                    nodeId, Channel.STATUS, writer -> writer.writeBoolean(false).writeLong(requestId));
        }
        runtime.loop().schedule(TIMEOUT_NANOS, () -> finishRound(requestId));
    }

    private void handleMessage(long senderId, ByteReader reader) {
        boolean isResponse = reader.readBoolean();
        long requestId = reader.readLong();
        if (isResponse) {
            handleResponse(senderId, requestId, reader.readBytes());
        } else {
            localStatusSupplier.get().thenAccept(status -> sendResponse(senderId, requestId, status));
        }
    }

    private void sendResponse(long recipientId, long requestId, NodeStatus status) {
        runtime.foregroundWorkers()
                .submit(
                        () -> Json.encode(status),
                        json -> transport.send(
                                recipientId,
                                Channel.STATUS,
                                writer -> writer.writeBoolean(true)
                                        .writeLong(requestId)
                                        .writeBytes(json)));
    }

    private void handleResponse(long senderId, long requestId, byte[] json) {
        Round round = roundsByRequestId.get(requestId);
        if (round != null && round.awaitedNodeIds().remove(senderId)) {
            round.responses().put(senderId, json);
            if (round.awaitedNodeIds().isEmpty()) {
                finishRound(requestId);
            }
        }
    }

    private void finishRound(long requestId) {
        Round round = roundsByRequestId.remove(requestId);
        if (round != null) {
            // An invalid response fails the result, not the node.
            round.result()
                    .completeAsync(
                            () -> decodeResponses(round.responses()),
                            task -> runtime.foregroundWorkers().run(task, () -> {}));
        }
    }

    private static Map<Long, NodeStatus> decodeResponses(Map<Long, byte[]> responses) {
        Map<Long, NodeStatus> statuses = new TreeMap<>();
        responses.forEach((nodeId, json) -> statuses.put(nodeId, Json.decodeKnownFields(json, NodeStatus.class)));
        return statuses;
    }
}
