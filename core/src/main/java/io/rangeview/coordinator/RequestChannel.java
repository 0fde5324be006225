package io.rangeview.coordinator;

import io.rangeview.codec.ByteReader;
import io.rangeview.request.Reply;
import io.rangeview.request.RequestException;
import io.rangeview.runtime.EventLoop;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.table.replica.ShardContext;
import io.rangeview.transport.Channel;

/**
 * The REQUEST channel of one shard. A request to this node skips encoding.
 *
 * <pre>
 * request   false, call id (8 bytes), attempt (varint), range (varint), {@link RangeRequest}
 * reply     true, call id (8 bytes), attempt (varint), {@link Reply}
 * </pre>
 */
final class RequestChannel {
    private static final int MAX_SMALL_RESULT_BYTES = 64 << 10;
    private static final int MIN_CONGESTED_BYTES = 1 << 20;

    private final ShardContext context;
    private final RequestHandler requestHandler;
    private final ReplyHandler replyHandler;

    @FunctionalInterface
    interface ReplyHandler {
        void handleReply(long callId, int attempt, Reply reply);
    }

    RequestChannel(ShardContext context, RequestHandler requestHandler, ReplyHandler replyHandler) {
        this.context = context;
        this.requestHandler = requestHandler;
        this.replyHandler = replyHandler;
        context.getTransport().setHandler(Channel.REQUEST, this::handleMessage);
    }

    /** Sends {@code request}. The reply never arrives inside this call. */
    void sendRequest(long nodeId, long callId, int attempt, int range, RangeRequest request) {
        if (nodeId == context.getNodeId()) {
            EventLoop loop = context.getRuntime().loop();
            requestHandler.handleRequest(
                    nodeId,
                    range,
                    request,
                    reply -> loop.execute(() -> replyHandler.handleReply(callId, attempt, reply)));
            return;
        }
        context.getTransport()
                .send(
                        nodeId,
                        Channel.REQUEST,
                        writer -> request.writeTo(writer.writeBoolean(false)
                                .writeLong(callId)
                                .writeVarLong(attempt)
                                .writeVarLong(range)));
    }

    private void handleMessage(long senderId, ByteReader reader) {
        boolean isReply = reader.readBoolean();
        long callId = reader.readLong();
        int attempt = reader.readVarInt();
        if (isReply) {
            replyHandler.handleReply(callId, attempt, Reply.readFrom(reader));
        } else {
            int range = reader.readVarInt();
            RangeRequest request = RangeRequest.readFrom(reader);
            RequestValidator.validateRequest(
                    request, range, context.getLayout(), context.getMetadata().schema());
            requestHandler.handleRequest(
                    senderId,
                    range,
                    request,
                    reply -> sendReply(senderId, callId, attempt, refuseIfCongested(senderId, reply)));
        }
    }

    /** Rows must not fill the connection's queue, because the transport would then drop Raft messages too. */
    private Reply refuseIfCongested(long nodeId, Reply reply) {
        if (reply instanceof Reply.Success success
                && success.result() != null
                && success.result().rows().length > MAX_SMALL_RESULT_BYTES
                && context.getTransport().getQueuedBytes(nodeId)
                        > Math.max(MIN_CONGESTED_BYTES, context.getQueueBytes() / 4)) {
            String cause = "its replica has " + context.getTransport().getQueuedBytes(nodeId)
                    + " unsent bytes for the coordinator";
            return new Reply.Retry(new RequestException(RequestException.Kind.OVERLOADED, cause), ShardRuntime.NO_NODE);
        }
        return reply;
    }

    private void sendReply(long nodeId, long callId, int attempt, Reply reply) {
        context.getTransport()
                .send(
                        nodeId,
                        Channel.REQUEST,
                        writer -> reply.writeTo(
                                writer.writeBoolean(true).writeLong(callId).writeVarLong(attempt)));
    }
}
