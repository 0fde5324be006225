package io.rangeview.transport.rpc;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;

/**
 * Frames and relays the requests and responses of one channel, on one shard's loop. It has no state, so a protocol may repeat a
 * request, and answer it several times. {@link RpcChannel} adds timeouts for calls with one response.
 *
 * <pre>
 * request   0, call id (8 bytes), body
 * response  1, call id (8 bytes), body
 * relayed   2, the ids of its origin and its destination (8 bytes each), a request or a response
 * </pre>
 */
public final class RpcEndpoint {
    private static final int REQUEST_TAG = 0;
    private static final int RESPONSE_TAG = 1;
    private static final int RELAYED_TAG = 2;

    private final long localNodeId;
    private final Transport transport;
    private final Channel channel;

    /**
     * Where the response to a request goes.
     *
     * @param isUndeliverable whether this node was to relay the request, and cannot reach its destination
     */
    public record Caller(RpcRoute route, long callId, boolean isUndeliverable) {}

    @FunctionalInterface
    public interface RequestListener {
        void handleRequest(Caller caller, ByteReader body);
    }

    @FunctionalInterface
    public interface ResponseListener {
        void handleResponse(long callId, ByteReader body);
    }

    public RpcEndpoint(long localNodeId, Transport transport, Channel channel) {
        this.localNodeId = localNodeId;
        this.transport = transport;
        this.channel = channel;
    }

    public void setListeners(RequestListener requests, ResponseListener responses) {
        transport.setHandler(channel, (peerId, reader) -> handleMessage(peerId, reader, requests, responses));
    }

    public void sendRequest(RpcRoute route, long callId, Encodable body) {
        transport.send(route.peerId(), channel, frameBody(route, REQUEST_TAG, callId, body));
    }

    public void sendResponse(Caller caller, Encodable body) {
        transport.send(
                caller.route().peerId(), channel, frameBody(caller.route(), RESPONSE_TAG, caller.callId(), body));
    }

    /** As {@link #sendResponse}, for a large body that must not delay live traffic. */
    public void sendBulkResponse(Caller caller, Encodable body) {
        long peerId = caller.route().peerId();
        transport.runWhenBulkWritable(
                peerId,
                () -> transport.sendBulk(
                        peerId, channel, frameBody(caller.route(), RESPONSE_TAG, caller.callId(), body)));
    }

    private Encodable frameBody(RpcRoute route, int tag, long callId, Encodable body) {
        Encodable message = writer -> body.writeTo(writer.writeByte(tag).writeLong(callId));
        return route.isDirect() ? message : wrapMessage(localNodeId, route.nodeId(), message);
    }

    private static Encodable wrapMessage(long originId, long destinationId, Encodable message) {
        return writer -> message.writeTo(
                writer.writeByte(RELAYED_TAG).writeLong(originId).writeLong(destinationId));
    }

    private void handleMessage(long peerId, ByteReader reader, RequestListener requests, ResponseListener responses) {
        long originId = peerId;
        long destinationId = localNodeId;
        int tag = reader.readByte();
        if (tag == RELAYED_TAG) {
            originId = reader.readLong();
            destinationId = reader.readLong();
            tag = reader.readByte();
        }
        if (tag != REQUEST_TAG && tag != RESPONSE_TAG) {
            throw new DecodingException("unknown RPC tag " + tag);
        }
        if (destinationId != localNodeId && (tag == RESPONSE_TAG || transport.isReachable(destinationId))) {
            relayMessage(originId, destinationId, tag, reader.readRaw(reader.getRemaining()));
        } else if (tag == RESPONSE_TAG) {
            responses.handleResponse(reader.readLong(), reader);
        } else {
            requests.handleRequest(
                    new Caller(new RpcRoute(peerId, originId), reader.readLong(), destinationId != localNodeId),
                    reader);
        }
    }

    private void relayMessage(long originId, long destinationId, int tag, byte[] content) {
        transport.send(
                destinationId,
                channel,
                wrapMessage(
                        originId, destinationId, writer -> writer.writeByte(tag).writeRaw(content)));
    }
}
