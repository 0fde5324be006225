package io.rangeview.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** TLS handshakes between in-memory channels, with the contexts that the transport uses. */
class InternodeTlsTest {
    private static final String ACCEPTOR_ADDRESS = "127.0.0.1";
    private static final int MAX_ROUND_TRIPS = 5;

    private final CertificateAuthority authority = CertificateAuthority.generateAuthority(new UUID(1, 2));
    private final CertificateAuthority otherAuthority = CertificateAuthority.generateAuthority(new UUID(3, 4));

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

    private static SslContext createClientContext(CertificateAuthority issuer) throws Exception {
        return issuer.issueNodeCertificate(InetAddress.ofLiteral("127.0.0.2"))
                .createInternodeContexts()
                .clientContext();
    }

    private static SslContext createServerContext(CertificateAuthority issuer, String address) throws Exception {
        return issuer.issueNodeCertificate(InetAddress.ofLiteral(address))
                .createInternodeContexts()
                .serverContext();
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
