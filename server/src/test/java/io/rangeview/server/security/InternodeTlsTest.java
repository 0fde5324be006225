package io.rangeview.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.rangeview.transport.netty.TransportOptions;
import java.net.InetAddress;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** TLS handshakes between in-memory channels, with the contexts that the transport uses. */
class InternodeTlsTest {
    private static final String ACCEPTOR_ADDRESS = "127.0.0.1";
    private static final int MAX_ROUND_TRIPS = 5;
    private static final UUID CLUSTER_ID = new UUID(1, 2);

    private final CertificateAuthority authority = CertificateAuthority.generateAuthority();
    private final CertificateAuthority otherAuthority = CertificateAuthority.generateAuthority();

    InternodeTlsTest() throws Exception {}

    @Test
    void connectsNodesOfOneCluster() throws Exception {
        assertThat(completeHandshake(createClientContext(authority), createServerContext(authority, ACCEPTOR_ADDRESS)))
                .isTrue();
    }

    @Test
    void refusesAnInitiatorWithoutACertificate() throws Exception {
        SslContext anonymous = SslContextBuilder.forClient()
                .trustManager(authority.getCertificate())
                .build();
        assertThat(completeHandshake(anonymous, createServerContext(authority, ACCEPTOR_ADDRESS)))
                .isFalse();
    }

    @Test
    void refusesANodeOfAnotherCluster() throws Exception {
        SslContext acceptor = createServerContext(otherAuthority, ACCEPTOR_ADDRESS);
        assertThat(completeHandshake(createClientContext(authority), acceptor)).isFalse();
    }

    @Test
    void refusesAnAcceptorWithTheCertificateOfAnotherAddress() throws Exception {
        assertThat(completeHandshake(createClientContext(authority), createServerContext(authority, "127.0.0.9")))
                .isFalse();
    }

    @Test
    void connectsNodesOfTwoAuthoritiesThatTrustBoth() throws Exception {
        var oldNode = createContexts(CLUSTER_ID, ACCEPTOR_ADDRESS, authority, otherAuthority);
        var newNode = createContexts(CLUSTER_ID, ACCEPTOR_ADDRESS, otherAuthority, authority);
        assertThat(completeHandshake(oldNode.clientContext(), newNode.serverContext()))
                .isTrue();
        assertThat(completeHandshake(newNode.clientContext(), oldNode.serverContext()))
                .isTrue();
    }

    @Test
    void refusesATrustedCertificateWithoutTheClusterId() throws Exception {
        var member = createContexts(CLUSTER_ID, ACCEPTOR_ADDRESS, authority);
        var nonMember = createContexts(new UUID(3, 4), ACCEPTOR_ADDRESS, authority);
        SslContext trustingInitiator =
                createTrustingInitiator(issueCertificate(new UUID(3, 4), ACCEPTOR_ADDRESS, authority));
        assertThat(completeHandshake(member.clientContext(), nonMember.serverContext()))
                .isFalse();
        assertThat(completeHandshake(trustingInitiator, member.serverContext())).isFalse();
        assertThat(completeHandshake(
                        createTrustingInitiator(issueCertificate(CLUSTER_ID, ACCEPTOR_ADDRESS, authority)),
                        member.serverContext()))
                .isTrue();
    }

    /** Returns a context that does not check the acceptor's cluster id. */
    private SslContext createTrustingInitiator(NodeCertificate certificate) throws Exception {
        return SslContextBuilder.forClient()
                .keyManager(certificate.getPrivateKey(), certificate.getCertificate())
                .trustManager(authority.getCertificate())
                .build();
    }

    private static SslContext createClientContext(CertificateAuthority issuer) throws Exception {
        return createContexts(CLUSTER_ID, "127.0.0.2", issuer).clientContext();
    }

    private static SslContext createServerContext(CertificateAuthority issuer, String address) throws Exception {
        return createContexts(CLUSTER_ID, address, issuer).serverContext();
    }

    private static TransportOptions.TlsContexts createContexts(
            UUID clusterId, String address, CertificateAuthority... authorities) throws Exception {
        return issueCertificate(clusterId, address, authorities).createInternodeContexts();
    }

    /** The node trusts all {@code authorities}, and the first issues its certificate. */
    private static NodeCertificate issueCertificate(UUID clusterId, String address, CertificateAuthority... authorities)
            throws Exception {
        return authorities[0].issueNodeCertificate(
                new NodeNames(clusterId, InetAddress.ofLiteral(address), List.of()),
                new TrustedAuthorities(Stream.of(authorities)
                        .map(CertificateAuthority::getCertificate)
                        .toList()));
    }

    private static boolean completeHandshake(SslContext clientContext, SslContext serverContext) {
        EmbeddedChannel client = new EmbeddedChannel();
        EmbeddedChannel server = new EmbeddedChannel();
        SslHandler serverHandler = serverContext.newHandler(server.alloc());
        server.pipeline().addLast(serverHandler);
        client.pipeline().addLast(clientContext.newHandler(client.alloc(), ACCEPTOR_ADDRESS, 7000));
        try {
            for (int roundTrip = 0; roundTrip < MAX_ROUND_TRIPS; roundTrip++) {
                transferBytes(client, server);
                transferBytes(server, client);
            }
            return serverHandler.handshakeFuture().isSuccess();
        } catch (DecoderException _) {
            return false;
        }
    }

    private static void transferBytes(EmbeddedChannel source, EmbeddedChannel target) {
        for (ByteBuf bytes = source.readOutbound(); bytes != null; bytes = source.readOutbound()) {
            target.writeInbound(bytes);
        }
    }
}
