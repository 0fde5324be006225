package io.rangeview.coordinator.trace;

import io.rangeview.codec.Json;
import io.rangeview.codec.protobuf.ProtobufMessage;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import io.rangeview.transport.rpc.RpcChannel;
import io.rangeview.transport.rpc.RpcEndpoint;
import io.rangeview.transport.rpc.RpcRoute;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this node's latest traces in memory. Drivers ask any node for a trace, so the low 32 bits of its id name the node
 * that has it. Thread-safe.
 */
public final class TraceStore {
    private static final int MAX_BYTES = 4 << 20;
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ShardRuntime runtime;
    private final Transport transport;
    private final RpcChannel<Request> channel;
    private final SequencedMap<UUID, byte[]> jsonById = new LinkedHashMap<>();
    private int byteCount;

    private record Request(long mostSignificantBits, long leastSignificantBits) implements ProtobufMessage {}

    private record Response(byte @Nullable [] json) implements ProtobufMessage {}

    /** Call it on the loop of {@code runtime}. */
    public TraceStore(ShardRuntime runtime, Transport transport) {
        this.runtime = runtime;
        this.transport = transport;
        this.channel = new RpcChannel<>(runtime, transport, Channel.TRACE);
        channel.startServer(Request.class, this::handleRequest);
    }

    /** Returns {@code uniqueId} with the bits that name this node. */
    public UUID createId(UUID uniqueId) {
        return new UUID(
                uniqueId.getMostSignificantBits(),
                (uniqueId.getLeastSignificantBits() & (-1L << Integer.SIZE))
                        | Integer.toUnsignedLong((int) runtime.nodeId()));
    }

    public synchronized void addTrace(Trace trace) {
        byte[] json = Json.encode(trace);
        jsonById.put(trace.id(), json);
        byteCount += json.length;
        while (byteCount > MAX_BYTES) {
            byteCount -= jsonById.sequencedValues().removeFirst().length;
        }
    }

    /** The result is empty if the trace is evicted, or its node does not answer. */
    public CompletableFuture<Optional<Trace>> fetchTrace(UUID id) {
        CompletableFuture<Optional<Response>> response = new CompletableFuture<>();
        runtime.loop().execute(() -> {
            long ownerId = transport.getReachablePeers().stream()
                    .filter(nodeId -> nodeId.intValue() == (int) id.getLeastSignificantBits())
                    .findFirst()
                    .orElse(runtime.nodeId());
            channel.startCall(
                    RpcRoute.createDirect(ownerId),
                    new Request(id.getMostSignificantBits(), id.getLeastSignificantBits()),
                    Response.class,
                    TIMEOUT_NANOS,
                    response::complete);
        });
        return response.thenApply(
                outcome -> outcome.map(Response::json).map(json -> Json.decodeKnownFields(json, Trace.class)));
    }

    private synchronized void handleRequest(RpcEndpoint.Caller caller, Request request) {
        UUID id = new UUID(request.mostSignificantBits(), request.leastSignificantBits());
        channel.sendResponse(caller, new Response(jsonById.get(id)));
    }
}
