package io.rangeview.server.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.rangeview.transport.netty.TransportOptions;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/** A node's key and certificate, which exist in memory only, and the TLS contexts of its three ports. */
public final class NodeCertificate {
    private static final String INTERNODE_PROTOCOL = "TLSv1.3";

    private final KeyManagerFactory keyManagers;
    private final X509Certificate authorityCertificate;

    NodeCertificate(PrivateKey privateKey, X509Certificate certificate, X509Certificate authorityCertificate)
            throws GeneralSecurityException, IOException {
        // JKS, because PKCS12 would spend start-up time on deriving a key from the empty password.
        KeyStore keyStore = KeyStore.getInstance("JKS");
        keyStore.load(null, null);
        keyStore.setKeyEntry("node", privateKey, new char[0], new X509Certificate[] {certificate});
        this.keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        this.keyManagers.init(keyStore, new char[0]);
        this.authorityCertificate = authorityCertificate;
    }

    /** Returns contexts that accept only certificates of this cluster, and check the acceptor's IP address. */
    public TransportOptions.TlsContexts createInternodeContexts() throws IOException {
        SslContext serverContext = SslContextBuilder.forServer(keyManagers)
                .trustManager(authorityCertificate)
                .clientAuth(ClientAuth.REQUIRE)
                .protocols(INTERNODE_PROTOCOL)
                .build();
        SslContext clientContext = SslContextBuilder.forClient()
                .keyManager(keyManagers)
                .trustManager(authorityCertificate)
                .endpointIdentificationAlgorithm("HTTPS")
                .protocols(INTERNODE_PROTOCOL)
                .build();
        return new TransportOptions.TlsContexts(serverContext, clientContext);
    }

    public SslContext createCqlContext() throws IOException {
        return SslContextBuilder.forServer(keyManagers)
                .trustManager(authorityCertificate)
                .build();
    }

    public SSLContext createAdminContext() throws GeneralSecurityException {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keyManagers.getKeyManagers(), new TrustManager[0], null);
        return context;
    }
}
