package io.rangeview.transport.netty;

import io.netty.handler.ssl.SslContext;
import io.rangeview.codec.FeatureVersions;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a node's transports.
 *
 * @param listenAddress where peers reach the node
 * @param maxQueuedBytes the send queues of all shards and peers share this limit, and their bulk queues half as much
 * @param tls null for plain TCP
 * @param featureVersions those of the build, from the active one on. Called on every event loop
 * @param bindAddress the local address of the port and of outgoing connections; may be the wildcard address
 * @param claimedName the DNS name that a peer must resolve to {@code listenAddress} before it accepts the node. Empty if the node is
 *     at the address that its data directory records
 * @param nameResolver returns the addresses of a name that a peer claims, or none. It may block
 */
public record TransportOptions(
        UUID clusterId,
        InetSocketAddress listenAddress,
        long maxQueuedBytes,
        @Nullable TlsContexts tls,
        Supplier<FeatureVersions> featureVersions,
        InetAddress bindAddress,
        String claimedName,
        Function<String, List<InetAddress>> nameResolver) {
    public TransportOptions(
            UUID clusterId, InetSocketAddress listenAddress, long maxQueuedBytes, @Nullable TlsContexts tls) {
        this(
                clusterId,
                listenAddress,
                maxQueuedBytes,
                tls,
                () -> FeatureVersions.SUPPORTED,
                listenAddress.getAddress(),
                "",
                _ -> List.of());
    }

    /** Mutual TLS: both contexts present the node's certificate and require one from the peer. */
    public record TlsContexts(SslContext serverContext, SslContext clientContext) {}
}
