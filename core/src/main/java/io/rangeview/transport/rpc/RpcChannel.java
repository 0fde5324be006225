package io.rangeview.transport.rpc;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.protobuf.ProtobufMessage;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import io.rangeview.transport.rpc.RpcEndpoint.Caller;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Requests of type {@code Q}: calls, which end with one response or with a timeout, and notifications, which have no response. The
 * network may duplicate a request. Confined to one shard's loop.
 */
public final class RpcChannel<Q extends ProtobufMessage> {
    private static final long NOTIFICATION_ID = 0;

    private final ShardRuntime runtime;
    private final RpcEndpoint endpoint;
    private final Map<Long, Call<?>> callsById = new LinkedHashMap<>();

    /** A loop's timers cannot be cancelled, so all calls share the one for the earliest deadline. */
    private boolean isTimerScheduled;

    private long timerDeadlineNanos;

    private record Call<R extends ProtobufMessage>(
            long id, long deadlineNanos, Class<R> responseType, Consumer<Optional<R>> callback) {}

    public RpcChannel(ShardRuntime runtime, Transport transport, Channel channel) {
        this.runtime = runtime;
        this.endpoint = new RpcEndpoint(runtime.nodeId(), transport, channel);
    }

    /** Starts to receive responses and requests. {@code server} may answer at any time, or never. */
    public void startServer(Class<Q> requestType, BiConsumer<Caller, Q> server) {
        endpoint.setListeners(
                (caller, body) -> {
                    if (!caller.isUndeliverable()) {
                        server.accept(caller, ProtobufMessage.readMessage(body, requestType));
                    }
                },
                this::handleResponse);
    }

    /** Runs {@code callback} once, never inside this call. Its argument is empty after {@code timeoutNanos}. */
    public <R extends ProtobufMessage> void startCall(
            RpcRoute route, Q request, Class<R> responseType, long timeoutNanos, Consumer<Optional<R>> callback) {
        // A random id matches no response to an earlier process of this node.
        long callId = runtime.random().nextLong(NOTIFICATION_ID + 1, Long.MAX_VALUE);
        long deadlineNanos = runtime.getNowNanos() + timeoutNanos;
        callsById.put(callId, new Call<>(callId, deadlineNanos, responseType, callback));
        endpoint.sendRequest(route, callId, request);
        scheduleTimer(deadlineNanos);
    }

    /** As {@link #startCall}, for a caller that asks again on a schedule of its own, and so ignores a timeout. */
    public <R extends ProtobufMessage> void pollNode(
            long nodeId, Q request, Class<R> responseType, long timeoutNanos, Consumer<R> callback) {
        startCall(
                RpcRoute.createDirect(nodeId),
                request,
                responseType,
                timeoutNanos,
                response -> response.ifPresent(callback));
    }

    public void sendNotification(long nodeId, Q notification) {
        endpoint.sendRequest(RpcRoute.createDirect(nodeId), NOTIFICATION_ID, notification);
    }

    public void sendResponse(Caller caller, ProtobufMessage response) {
        endpoint.sendResponse(caller, response);
    }

    /** As {@link #sendResponse}, for a large response that must not delay live traffic. */
    public void sendBulkResponse(Caller caller, ProtobufMessage response) {
        endpoint.sendBulkResponse(caller, response);
    }

    private void handleResponse(long callId, ByteReader body) {
        Call<?> call = callsById.get(callId);
        if (call != null) {
            finishCall(call, body);
        }
    }

    /** If {@code body} cannot be decoded, the call remains until its timeout. */
    private <R extends ProtobufMessage> void finishCall(Call<R> call, ByteReader body) {
        R response = ProtobufMessage.readMessage(body, call.responseType());
        callsById.remove(call.id());
        call.callback().accept(Optional.of(response));
    }

    private void scheduleTimer(long deadlineNanos) {
        if (!isTimerScheduled || deadlineNanos - timerDeadlineNanos < 0) {
            isTimerScheduled = true;
            timerDeadlineNanos = deadlineNanos;
            runtime.loop().schedule(Math.max(0, deadlineNanos - runtime.getNowNanos()), () -> {
                if (deadlineNanos == timerDeadlineNanos) {
                    isTimerScheduled = false;
                    expireCalls(deadlineNanos);
                }
            });
        }
    }

    private void expireCalls(long deadlineNanos) {
        List<Call<?>> expiredCalls = callsById.values().stream()
                .filter(call -> deadlineNanos - call.deadlineNanos() >= 0)
                .toList();
        expiredCalls.forEach(call -> callsById.remove(call.id()));
        callsById.values().stream()
                .mapToLong(call -> call.deadlineNanos() - deadlineNanos)
                .min()
                .ifPresent(offsetNanos -> scheduleTimer(deadlineNanos + offsetNanos));
        expiredCalls.forEach(call -> call.callback().accept(Optional.empty()));
    }
}
