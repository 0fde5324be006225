package io.rangeview.coordinator;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.codec.ByteReader;
import io.rangeview.coordinator.message.RangeRequest;
import io.rangeview.memory.MemoryUse;
import io.rangeview.request.Reply;
import io.rangeview.request.RequestException;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import io.rangeview.transport.rpc.RpcEndpoint;
import io.rangeview.transport.rpc.RpcRoute;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The REQUEST channel of one shard. A request to this node skips encoding. One that arrives after its deadline is
 * dropped (invariant I16).
 *
 * <pre>
 * request   attempt (varint), range (varint), {@link RangeRequest},
 *           the sender's monotonic clock (8 bytes), the nanoseconds until the deadline (varint)
 * response  attempt (varint), {@link Reply}
 * </pre>
 */
final class RequestChannel {
    private static final int MAX_SMALL_RESULT_BYTES = 64 << 10;
    private static final int MIN_CONGESTED_BYTES = 1 << 20;

    private final CoordinatorEnvironment environment;
    private final ShardRuntime runtime;
    private final Transport transport;
    private final RpcEndpoint endpoint;
    private final long congestedBytes;
    private final Long2ObjectHashMap<SenderClock> clocksBySenderId = new Long2ObjectHashMap<>();
    private final RequestHandler requestHandler;
    private final ReplyHandler replyHandler;

    @FunctionalInterface
    interface ReplyHandler {
        void handleReply(long callId, int attempt, Reply reply);
    }

    RequestChannel(CoordinatorEnvironment environment, RequestHandler requestHandler, ReplyHandler replyHandler) {
        this.environment = environment;
        this.congestedBytes = Math.max(
                MIN_CONGESTED_BYTES,
                environment.getAccount(MemoryUse.WRITE_REQUESTS).getMaxBytes() / 4);
        this.runtime = environment.runtime();
        this.transport = environment.transport();
        this.requestHandler = requestHandler;
        this.replyHandler = replyHandler;
        this.endpoint = new RpcEndpoint(runtime.nodeId(), transport, Channel.REQUEST);
        endpoint.setListeners(
                this::handleRequest,
                (callId, reader) -> replyHandler.handleReply(callId, reader.readVarInt(), Reply.readFrom(reader)));
        transport.addPeerListener((nodeId, _) -> clocksBySenderId.remove(nodeId));
    }

    /** Sends the current attempt of {@code call} through its target to {@code destinationId}. The reply never arrives inside this call. */
    void sendRequest(Call call, RangeRequest request, long destinationId) {
        long callId = call.getId();
        int attempt = call.getAttemptCount();
        if (call.getTargetId() == runtime.nodeId()) {
            requestHandler.handleRequest(
                    runtime.nodeId(),
                    call.getRange(),
                    request,
                    call.getDeadlineNanos(),
                    reply -> runtime.loop().execute(() -> replyHandler.handleReply(callId, attempt, reply)));
            return;
        }
        long nowNanos = runtime.getNowNanos();
        endpoint.sendRequest(new RpcRoute(call.getTargetId(), destinationId), callId, writer -> {
            writer.writeVarLong(attempt).writeVarLong(call.getRange());
            request.writeTo(writer);
            writer.writeLong(nowNanos).writeVarLong(Math.max(0, call.getDeadlineNanos() - nowNanos));
        });
    }

    /** A relay that cannot reach the destination answers the request itself, and so names the leader that it knows. */
    private void handleRequest(RpcEndpoint.Caller caller, ByteReader reader) {
        long senderId = caller.route().nodeId();
        int attempt = reader.readVarInt();
        int range = reader.readVarInt();
        RangeRequest request = RangeRequest.readFrom(reader);
        long nowNanos = runtime.getNowNanos();
        long deadlineNanos = clocksBySenderId
                .computeIfAbsent(senderId, _ -> new SenderClock(runtime.getNowNanos()))
                .translateDeadline(reader.readLong(), reader.readVarLong(), nowNanos);
        if (deadlineNanos - nowNanos > 0) {
            ClusterMetadata metadata = environment.metadata().get();
            RequestValidator.validateRequest(request, range, metadata.getLayout(), metadata.schema());
            requestHandler.handleRequest(
                    senderId,
                    range,
                    request,
                    deadlineNanos,
                    reply -> sendReply(
                            caller, attempt, refuseIfCongested(caller.route().peerId(), reply)));
        }
    }

    /** Rows must not fill the connection's queue, because the transport would then drop replies and view rows. */
    private Reply refuseIfCongested(long nodeId, Reply reply) {
        if (reply instanceof Reply.Success success
                && success.result() != null
                && success.result().rows().length > MAX_SMALL_RESULT_BYTES
                && transport.getQueuedBytes(nodeId) > congestedBytes) {
            String cause = "its replica has " + transport.getQueuedBytes(nodeId) + " unsent bytes for the coordinator";
            return new Reply.Retry(new RequestException(RequestException.Kind.OVERLOADED, cause), ShardRuntime.NO_NODE);
        }
        return reply;
    }

    private void sendReply(RpcEndpoint.Caller caller, int attempt, Reply reply) {
        endpoint.sendResponse(caller, writer -> reply.writeTo(writer.writeVarLong(attempt)));
    }
}
