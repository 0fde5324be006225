package io.rangeview.admin.service;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.Encodable;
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
 * <p>A node that only a responder reaches is asked through that one, so that a broken link does not look like a dead node.
 *
 * <p>A message starts with {@code [origin id:8][destination id:8]}. A request continues with {@code [0][request id:8]}, and a response
 * with {@code [1][request id:8][reachable peer ids][length][JSON]}.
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
        nodeIds.forEach(nodeId -> sendRequest(nodeId, nodeId, requestId));
        runtime.loop().schedule(TIMEOUT_NANOS, () -> finishRound(requestId));
    }

    private void sendRequest(long peerId, long destinationId, long requestId) {
        sendMessage(
                peerId,
                runtime.nodeId(),
                destinationId,
                writer -> writer.writeBoolean(false).writeLong(requestId));
    }

    private void sendMessage(long peerId, long originId, long destinationId, Encodable content) {
        transport.send(
                peerId,
                Channel.STATUS,
                writer -> content.writeTo(writer.writeLong(originId).writeLong(destinationId)));
    }

    private void handleMessage(long peerId, ByteReader reader) {
        long originId = reader.readLong();
        long destinationId = reader.readLong();
        if (destinationId != runtime.nodeId()) {
            byte[] content = reader.readRaw(reader.getRemaining());
            sendMessage(destinationId, originId, destinationId, writer -> writer.writeRaw(content));
            return;
        }
        boolean isResponse = reader.readBoolean();
        long requestId = reader.readLong();
        if (isResponse) {
            List<Long> reachableIds = reader.readList(ByteReader::readLong);
            handleResponse(originId, requestId, originId == peerId ? reachableIds : List.of(), reader.readBytes());
        } else {
            localStatusSupplier.get().thenAccept(status -> sendResponse(peerId, originId, requestId, status));
        }
    }

    private void sendResponse(long peerId, long recipientId, long requestId, NodeStatus status) {
        runtime.foregroundWorkers().submit(() -> Json.encode(status), json -> {
            List<Long> reachableIds = transport.getReachablePeers();
            sendMessage(peerId, runtime.nodeId(), recipientId, writer -> {
                writer.writeBoolean(true).writeLong(requestId);
                writer.writeList(reachableIds, (nodeId, output) -> output.writeLong(nodeId));
                writer.writeBytes(json);
            });
        });
    }

    private void handleResponse(long senderId, long requestId, List<Long> relayableIds, byte[] json) {
        Round round = roundsByRequestId.get(requestId);
        if (round == null || !round.awaitedNodeIds().remove(senderId)) {
            return;
        }
        round.responses().put(senderId, json);
        for (long nodeId : relayableIds) {
            if (!round.responses().containsKey(nodeId) && round.awaitedNodeIds().add(nodeId)) {
                sendRequest(senderId, nodeId, requestId);
            }
        }
        if (round.awaitedNodeIds().isEmpty()) {
            finishRound(requestId);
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
