package io.rangeview.transport.netty;

import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a node's transports.
 *
 * @param listenAddress its IP address is also the source address of outgoing connections
 * @param maxQueuedBytes the send queues of all shards and peers share this limit, and their bulk queues half as much
 * @param tls null for plain TCP
 */
public record TransportOptions(
        UUID clusterId,
        InetSocketAddress listenAddress,
        long maxQueuedBytes,
        @Nullable TlsContexts tls) {

    /** Mutual TLS: both contexts present the node's certificate and require one from the peer. */
    public record TlsContexts(SslContext serverContext, SslContext clientContext) {}
}
