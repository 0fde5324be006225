package io.rangeview.transport.rpc;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.Encodable;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.collections.Long2ObjectHashMap;

/** Calls that end with one response of type {@code R} or with a timeout. Confined to one shard's loop. */
public final class RpcChannel<R> {
    private final ShardRuntime runtime;
    private final RpcEndpoint endpoint;
    private final Long2ObjectHashMap<Consumer<Optional<R>>> callbacksByCallId = new Long2ObjectHashMap<>();

    @FunctionalInterface
    public interface Server {
        /** Decodes {@code body} during the call, and answers through {@code endpoint} at any time. */
        void handleRequest(RpcEndpoint endpoint, RpcEndpoint.Caller caller, ByteReader body);
    }

    public RpcChannel(
            ShardRuntime runtime,
            Transport transport,
            Channel channel,
            Server server,
            Function<ByteReader, R> responseDecoder) {
        this.runtime = runtime;
        this.endpoint = new RpcEndpoint(
                runtime.nodeId(),
                transport,
                channel,
                (caller, body) -> dispatchRequest(server, caller, body),
                (callId, body) -> finishCall(callId, Optional.of(responseDecoder.apply(body))));
    }

    /** Runs {@code callback} once, never inside this call. Its argument is empty after {@code timeoutNanos}. */
    public void startCall(RpcRoute route, Encodable request, long timeoutNanos, Consumer<Optional<R>> callback) {
        long callId = runtime.random().nextLong();
        callbacksByCallId.put(callId, callback);
        endpoint.sendRequest(route, callId, request);
        runtime.loop().schedule(timeoutNanos, () -> finishCall(callId, Optional.empty()));
    }

    private void dispatchRequest(Server server, RpcEndpoint.Caller caller, ByteReader body) {
        if (!caller.isUndeliverable()) {
            server.handleRequest(endpoint, caller, body);
        }
    }

    private void finishCall(long callId, Optional<R> response) {
        Consumer<Optional<R>> callback = callbacksByCallId.remove(callId);
        if (callback != null) {
            callback.accept(response);
        }
    }
}
