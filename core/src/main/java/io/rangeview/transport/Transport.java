package io.rangeview.transport;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.Encodable;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Messages between one shard and the same shard of other nodes. Not thread-safe: only the shard's event loop calls it,
 * and it calls handlers and listeners on that loop, never inside {@link #send}.
 *
 * <p>All messages sent to one node in one turn of the loop travel in one write. A connection delivers in order, but
 * users must tolerate loss, duplication and delay. A node may send to itself. Before a message is handled, the recipient's clock gets the
 * {@link io.rangeview.runtime.ClusterClock#getReachedSeconds} that the sender had when it sent that message.
 *
 * <p>There are three classes of traffic. Bulk messages ({@link #sendBulk}) have a queue and a byte limit of their own, and
 * neither displace nor delay the others. Those share a queue, of which the last part is reserved for control channels
 * ({@link Channel#isControl}). The rest is live traffic.
 */
public interface Transport {
    /** The largest encoded message. */
    int MAX_MESSAGE_BYTES = 64 << 20;

    /** With at most this many peers, {@link #sendDeferrable} defers nothing. */
    int MAX_PEER_COUNT_WITHOUT_DEFERRAL = 12;

    /** Receives the messages of one channel. */
    @FunctionalInterface
    interface MessageHandler {
        /** Handles one message. The bytes behind {@code reader} are valid only during this call. */
        void handleMessage(long senderId, ByteReader reader);
    }

    /** Receives the decoded messages of one channel. */
    @FunctionalInterface
    interface DecodedMessageHandler<T> {
        void handleMessage(long senderId, T message);
    }

    /** Observes {@link #isReachable}. */
    @FunctionalInterface
    interface PeerListener {
        /** Reports a change. A lost connection is always reported, even if a new one replaces it at once. */
        void handleReachabilityChange(long nodeId, boolean isReachable);
    }

    /** Encodes {@code message} now. It is dropped if the node has no connection or its bounded queue is full. */
    void send(long nodeId, Channel channel, Encodable message);

    /**
     * Like {@link #send}, but in a large cluster the message may wait up to 150 ms for others to the same node. The order of
     * messages is kept, and a later {@link #send} ends the wait.
     */
    void sendDeferrable(long nodeId, Channel channel, Encodable message);

    /** Returns whether {@link #sendDeferrable} lets a message to the node wait. */
    boolean defersMessagesTo(long nodeId);

    /**
     * Runs {@code sender} just before the deferred messages are next written, so that those which it defers do not wait. A caller can so
     * collect in one message what would otherwise wait as many.
     */
    void runBeforeDeferredWrites(Runnable sender);

    /**
     * Like {@link #send}, for a chunk of a copy or catch-up. Bulk messages keep their order, and arrive after earlier
     * messages of any class, but <b>later messages of {@link #send} overtake them</b>. One that is sent from {@link
     * #runWhenBulkWritable} is lost only with the connection.
     */
    void sendBulk(long nodeId, Channel channel, Encodable message);

    /**
     * Runs {@code sender} exactly once, possibly inside this call, when the node's bulk queue has room for one more message
     * or the node has no connection. Senders run in the order of their calls.
     */
    void runWhenBulkWritable(long nodeId, Runnable sender);

    void setHandler(Channel channel, MessageHandler handler);

    /**
     * Like {@link #setHandler}, for a channel whose messages are immutable instances of {@code type}, and whose senders bound the
     * bytes in flight. Messages from this node to itself may then skip encoding.
     */
    default <T extends Encodable> void setDecodingHandler(
            Channel channel, Class<T> type, Function<ByteReader, T> decoder, DecodedMessageHandler<T> handler) {
        setHandler(channel, (senderId, reader) -> handler.handleMessage(senderId, decoder.apply(reader)));
    }

    void addPeerListener(PeerListener listener);

    /** Returns the address at which a connected peer listens, or null if it has no connection. */
    @Nullable
    InetSocketAddress findPeerAddress(long nodeId);

    /** Returns whether the node is this one, or is connected and has sent any bytes within about a second. */
    boolean isReachable(long nodeId);

    /** Returns the ids of the other reachable nodes, in ascending order. */
    List<Long> getReachablePeers();

    /** Returns what the distance of the node's site adds to a round trip. That is 0 within a site, and for a transport that measures none. */
    default long getDistanceNanos(long nodeId) {
        return 0;
    }

    /** Returns the bytes accepted by {@link #send} for the node and not yet written to its socket. */
    long getQueuedBytes(long nodeId);

    /**
     * Keeps a connection to whichever node of this cluster listens at each of {@code addresses}. Node ids come from the
     * handshake. Incoming connections from other addresses are accepted too.
     */
    void setPeerAddresses(List<InetSocketAddress> addresses);
}
