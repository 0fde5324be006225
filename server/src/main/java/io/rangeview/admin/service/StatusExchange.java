package io.rangeview.admin.service;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.Encodable;
import io.rangeview.codec.Json;
import io.rangeview.node.NodeStatus;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.table.replica.SurvivorCheck;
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
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Asks all reachable nodes for their {@link NodeStatus} over {@link Channel#STATUS}, and answers their requests. It runs
 * on the loop of shard 0, and leaves JSON to workers.
 *
 * <p>A node that only a responder reaches is asked through that one, so that a broken link does not look like a dead node.
 *
 * <p>A message starts with {@code [origin id:8][destination id:8]}. A request continues with {@code [0][request id:8][ranges to check]}, and a response
 * with {@code [1][request id:8][reachable peer ids][ranges and check results][length][JSON]}.
 */
public final class StatusExchange {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private record Round(
            Map<Integer, Long> survivorIdsByRange,
            Set<Long> awaitedNodeIds,
            Map<Long, byte[]> responses,
            Map<Integer, SurvivorCheck.Result> checkResults,
            Consumer<Round> callback) {}

    private final ShardRuntime runtime;
    private final Transport transport;
    private final Supplier<CompletableFuture<NodeStatus>> localStatusSupplier;
    private final Function<List<Integer>, CompletableFuture<Map<Integer, SurvivorCheck.Result>>> survivorCheckPoller;
    private final Map<Long, Round> roundsByRequestId = new HashMap<>();

    public StatusExchange(
            ShardRuntime runtime,
            Transport transport,
            Supplier<CompletableFuture<NodeStatus>> localStatusSupplier,
            Function<List<Integer>, CompletableFuture<Map<Integer, SurvivorCheck.Result>>> survivorCheckPoller) {
        this.runtime = runtime;
        this.transport = transport;
        this.localStatusSupplier = localStatusSupplier;
        this.survivorCheckPoller = survivorCheckPoller;
    }

    /** Starts to answer requests. Thread-safe. */
    public void start() {
        runtime.loop().execute(() -> transport.setHandler(Channel.STATUS, this::handleMessage));
    }

    /** Returns the status of each node that answers in time, this one included, by node id. Thread-safe. */
    public CompletableFuture<Map<Long, NodeStatus>> collectStatuses() {
        CompletableFuture<Map<Long, NodeStatus>> result = new CompletableFuture<>();
        // An invalid response fails the result, not the node.
        runtime.loop()
                .execute(() -> startRound(
                        Map.of(),
                        round -> result.completeAsync(
                                () -> decodeResponses(round.responses()),
                                task -> runtime.foregroundWorkers().run(task, () -> {}))));
        return result;
    }

    /** Polls the {@link SurvivorCheck} of each range on its node. The result omits the ranges whose node does not answer in time. Thread-safe. */
    public CompletableFuture<Map<Integer, SurvivorCheck.Result>> pollSurvivorChecks(
            Map<Integer, Long> survivorIdsByRange) {
        CompletableFuture<Map<Integer, SurvivorCheck.Result>> result = new CompletableFuture<>();
        runtime.loop().execute(() -> startRound(survivorIdsByRange, round -> result.complete(round.checkResults())));
        return result;
    }

    private void startRound(Map<Integer, Long> survivorIdsByRange, Consumer<Round> callback) {
        long requestId = runtime.random().nextLong();
        List<Long> nodeIds = new ArrayList<>(transport.getReachablePeers());
        nodeIds.add(runtime.nodeId());
        Round round = new Round(survivorIdsByRange, new HashSet<>(nodeIds), new TreeMap<>(), new TreeMap<>(), callback);
        roundsByRequestId.put(requestId, round);
        nodeIds.forEach(nodeId -> sendRequest(nodeId, nodeId, requestId, round));
        runtime.loop().schedule(TIMEOUT_NANOS, () -> finishRound(requestId));
    }

    private void sendRequest(long peerId, long destinationId, long requestId, Round round) {
        List<Integer> ranges = round.survivorIdsByRange().entrySet().stream()
                .filter(survivor -> survivor.getValue() == destinationId)
                .map(Map.Entry::getKey)
                .toList();
        sendMessage(
                peerId,
                runtime.nodeId(),
                destinationId,
                writer -> writer.writeBoolean(false)
                        .writeLong(requestId)
                        .writeList(ranges, (range, output) -> output.writeVarLong(range)));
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
            List<Map.Entry<Integer, SurvivorCheck.Result>> checkResults = reader.readList(
                    input -> Map.entry(input.readVarInt(), input.readEnum(SurvivorCheck.Result.values())));
            handleResponse(
                    originId,
                    requestId,
                    originId == peerId ? reachableIds : List.of(),
                    checkResults,
                    reader.readBytes());
        } else {
            survivorCheckPoller
                    .apply(reader.readList(ByteReader::readVarInt))
                    .thenAcceptBoth(
                            localStatusSupplier.get(),
                            (checkResults, status) -> sendResponse(peerId, originId, requestId, checkResults, status));
        }
    }

    private void sendResponse(
            long peerId,
            long recipientId,
            long requestId,
            Map<Integer, SurvivorCheck.Result> checkResults,
            NodeStatus status) {
        runtime.foregroundWorkers().submit(() -> Json.encode(status), json -> {
            List<Long> reachableIds = transport.getReachablePeers();
            sendMessage(peerId, runtime.nodeId(), recipientId, writer -> {
                writer.writeBoolean(true).writeLong(requestId);
                writer.writeList(reachableIds, (nodeId, output) -> output.writeLong(nodeId));
                writer.writeList(
                        List.copyOf(checkResults.entrySet()),
                        (result, output) -> output.writeVarLong(result.getKey()).writeEnum(result.getValue()));
                writer.writeBytes(json);
            });
        });
    }

    private void handleResponse(
            long senderId,
            long requestId,
            List<Long> relayableIds,
            List<Map.Entry<Integer, SurvivorCheck.Result>> checkResults,
            byte[] json) {
        Round round = roundsByRequestId.get(requestId);
        if (round == null || !round.awaitedNodeIds().remove(senderId)) {
            return;
        }
        round.responses().put(senderId, json);
        checkResults.forEach(result -> round.checkResults().put(result.getKey(), result.getValue()));
        for (long nodeId : relayableIds) {
            if (!round.responses().containsKey(nodeId) && round.awaitedNodeIds().add(nodeId)) {
                sendRequest(senderId, nodeId, requestId, round);
            }
        }
        if (round.awaitedNodeIds().isEmpty()) {
            finishRound(requestId);
        }
    }

    private void finishRound(long requestId) {
        Round round = roundsByRequestId.remove(requestId);
        if (round != null) {
            round.callback().accept(round);
        }
    }

    private static Map<Long, NodeStatus> decodeResponses(Map<Long, byte[]> responses) {
        Map<Long, NodeStatus> statuses = new TreeMap<>();
        responses.forEach((nodeId, json) -> statuses.put(nodeId, Json.decodeKnownFields(json, NodeStatus.class)));
        return statuses;
    }
}
