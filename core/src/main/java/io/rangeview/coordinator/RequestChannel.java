package io.rangeview.coordinator;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.FeatureVersions;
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
 *           the sender's monotonic clock (8 bytes), the nanoseconds until the deadline (varint),
 *           for a read from feature version 7: the allowed bytes of its rows (varint)
 * response  attempt (varint), {@link Reply},
 *           if that replaces rows above the allowed bytes: the replica's node id (8 bytes), their size (varint)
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
    private final ReplyReservations reservations;

    @FunctionalInterface
    interface ReplyHandler {
        void handleReply(long callId, int attempt, Reply reply);
    }

    /** Takes a refusal in place of rows that exceed {@link ReplyReservations#getAllowedBytes}. */
    @FunctionalInterface
    interface OversizeHandler {
        void handleOversize(long callId, int attempt, Reply.Retry refusal, long nodeId, int resultBytes);
    }

    RequestChannel(
            CoordinatorEnvironment environment,
            RequestHandler requestHandler,
            ReplyReservations reservations,
            ReplyHandler replyHandler,
            OversizeHandler oversizeHandler) {
        this.reservations = reservations;
        this.environment = environment;
        this.congestedBytes = Math.max(
                MIN_CONGESTED_BYTES,
                environment.getAccount(MemoryUse.WRITE_REQUESTS).getMaxBytes() / 4);
        this.runtime = environment.runtime();
        this.transport = environment.transport();
        this.requestHandler = requestHandler;
        this.replyHandler = replyHandler;
        this.endpoint = new RpcEndpoint(runtime.nodeId(), transport, Channel.REQUEST);
        endpoint.setListeners(this::handleRequest, (callId, reader) -> {
            int attempt = reader.readVarInt();
            Reply reply = Reply.readFrom(reader);
            if (reply instanceof Reply.Retry refusal && reader.hasRemaining()) {
                oversizeHandler.handleOversize(callId, attempt, refusal, reader.readLong(), reader.readVarInt());
            } else {
                replyHandler.handleReply(callId, attempt, reply);
            }
        });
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
        long nowNanos = call.getAttemptStartNanos();
        boolean statesAllowance = !call.getOperation().isWrite()
                && environment.metadata().get().features().activeVersion() >= FeatureVersions.CORRECTED_APPLY;
        long allowedBytes = statesAllowance ? reservations.getAllowedBytes(call) : 0;
        endpoint.sendRequest(new RpcRoute(call.getTargetId(), destinationId), callId, writer -> {
            writer.writeVarLong(attempt).writeVarLong(call.getRange());
            request.writeTo(writer);
            writer.writeLong(nowNanos).writeVarLong(Math.max(0, call.getDeadlineNanos() - nowNanos));
            if (statesAllowance) {
                writer.writeVarLong(allowedBytes);
            }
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
        long allowedBytes = reader.hasRemaining() ? reader.readVarLong() : Long.MAX_VALUE;
        if (deadlineNanos - nowNanos > 0) {
            ClusterMetadata metadata = environment.metadata().get();
            RequestValidator.validateRequest(request, range, metadata.getLayout(), metadata.schema());
            requestHandler.handleRequest(
                    senderId, range, request, deadlineNanos, reply -> sendReply(caller, attempt, reply, allowedBytes));
        }
    }

    /** Rows must not fill the connection's queue, because the transport would then drop replies and view rows. */
    private Reply refuseIfCongested(long nodeId, Reply reply) {
        if (countRowBytes(reply) > MAX_SMALL_RESULT_BYTES && transport.getQueuedBytes(nodeId) > congestedBytes) {
            String cause = "its replica has " + transport.getQueuedBytes(nodeId) + " unsent bytes for the coordinator";
            return createRefusal(cause);
        }
        return reply;
    }

    private void sendReply(RpcEndpoint.Caller caller, int attempt, Reply reply, long allowedBytes) {
        int rowBytes = countRowBytes(reply);
        boolean isOversized = rowBytes > allowedBytes;
        Reply sentReply = isOversized
                ? createRefusal("the coordinator has not reserved the memory for a result of " + rowBytes + " bytes")
                : refuseIfCongested(caller.route().peerId(), reply);
        endpoint.sendResponse(caller, writer -> {
            sentReply.writeTo(writer.writeVarLong(attempt));
            if (isOversized) {
                writer.writeLong(runtime.nodeId()).writeVarLong(rowBytes);
            }
        });
    }

    private static int countRowBytes(Reply reply) {
        return reply instanceof Reply.Success success && success.result() != null
                ? success.result().rows().length
                : 0;
    }

    private static Reply createRefusal(String cause) {
        return new Reply.Retry(new RequestException(RequestException.Kind.OVERLOADED, cause), ShardRuntime.NO_NODE);
    }
}
