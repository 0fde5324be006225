package io.rangeview.protocol;

import java.time.Duration;

/**
 * Bounds on what clients can make one node hold.
 *
 * @param maxFrameBytes body size above which a request is refused as invalid
 * @param maxConnections open client connections of the node
 * @param perConnection what one connection may have in flight
 * @param perNode what all connections together may have in flight
 * @param handshakeTimeout time from accepting a connection to the end of its TLS handshake, STARTUP and login
 * @param stallTimeout time for which a client may leave a frame unfinished or its responses unread; the connection is
 *     closed after one to two times this
 */
public record CqlLimits(
        int maxFrameBytes,
        int maxConnections,
        InFlight perConnection,
        InFlight perNode,
        Duration handshakeTimeout,
        Duration stallTimeout) {

    private static final int DEFAULT_MAX_FRAME_BYTES = 16 << 20;
    private static final long MAX_DEFAULT_REQUEST_BYTES = 256 << 20;

    /**
     * Exceeding any of these is answered with {@code Overloaded}.
     *
     * @param maxRequests requests that have begun to arrive and have no response yet
     * @param maxRequestBytes total body size of those requests
     * @param maxResponseBytes responses that the socket has not accepted yet
     */
    public record InFlight(int maxRequests, long maxRequestBytes, long maxResponseBytes) {}

    public CqlLimits {
        long maxRequestBytes = Math.min(perConnection.maxRequestBytes(), perNode.maxRequestBytes());
        if (maxFrameBytes <= 0 || maxFrameBytes > maxRequestBytes) {
            throw new IllegalArgumentException(
                    "maxFrameBytes must be from 1 to maxRequestBytes " + maxRequestBytes + ", got " + maxFrameBytes);
        }
    }

    /** Returns these limits with a frame size of at most {@code byteCount}. */
    public CqlLimits withMaxFrameBytes(long byteCount) {
        return new CqlLimits(
                (int) Math.min(maxFrameBytes, byteCount),
                maxConnections,
                perConnection,
                perNode,
                handshakeTimeout,
                stallTimeout);
    }

    /** Returns these limits with so few connections that the port has at most {@code socketCount} sockets. */
    public CqlLimits withMaxSockets(int socketCount) {
        return new CqlLimits(
                maxFrameBytes,
                Math.clamp(socketCount - ConnectionAcceptor.MAX_REFUSED_CONNECTIONS, 1, maxConnections),
                perConnection,
                perNode,
                handshakeTimeout,
                stallTimeout);
    }

    /** Returns the default limits of a JVM whose heap can grow to {@code maxHeapBytes}. */
    public static CqlLimits createForHeap(long maxHeapBytes) {
        long requestBytes = Math.clamp(maxHeapBytes / 8, DEFAULT_MAX_FRAME_BYTES, MAX_DEFAULT_REQUEST_BYTES);
        long responseBytes = maxHeapBytes / 4;
        return new CqlLimits(
                DEFAULT_MAX_FRAME_BYTES,
                2048,
                new InFlight(8192, Math.max(requestBytes / 2, DEFAULT_MAX_FRAME_BYTES), responseBytes / 2),
                new InFlight(32_768, requestBytes, responseBytes),
                Duration.ofSeconds(10),
                Duration.ofSeconds(30));
    }
}
