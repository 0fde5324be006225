package io.rangeview.server.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.rangeview.transport.netty.TransportOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.bouncycastle.asn1.x509.GeneralName;

/** A node's key and certificate chain, and the TLS contexts of its three ports. */
public final class NodeCertificate {
    private static final String INTERNODE_PROTOCOL = "TLSv1.3";

    private final PrivateKey privateKey;
    private final X509Certificate[] chain;
    private final NodeTrustManager trustManager;
    private final KeyManagerFactory keyManagers;

    /**
     * Throws {@link CertificateException} if peers would refuse the certificate.
     *
     * @param certificates the node's certificate and any intermediates, in any order
     */
    public NodeCertificate(
            PrivateKey privateKey, List<X509Certificate> certificates, TrustedAuthorities authorities, NodeNames names)
            throws GeneralSecurityException, IOException {
        X509Certificate certificate = CertificateChains.findCertificate(privateKey, certificates)
                .orElseThrow(() -> new CertificateException("node.key matches no certificate in node.crt"));
        List<X509Certificate> issuers = Stream.concat(certificates.stream(), authorities.certificates().stream())
                .toList();
        this.privateKey = privateKey;
        this.chain = CertificateChains.buildChain(certificate, issuers).toArray(X509Certificate[]::new);
        this.trustManager = new NodeTrustManager(authorities.createTrustManager(), names.clusterId());
        checkTrust();
        checkAddress(names.address());

        // JKS, because PKCS12 would spend start-up time on deriving a key from the empty password.
        KeyStore keyStore = KeyStore.getInstance("JKS");
        keyStore.load(null, null);
        keyStore.setKeyEntry("node", privateKey, new char[0], chain);
        this.keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        this.keyManagers.init(keyStore, new char[0]);
    }

    public PrivateKey getPrivateKey() {
        return privateKey;
    }

    public X509Certificate getCertificate() {
        return chain[0];
    }

    /** Returns when the first certificate of the chain expires. */
    public Instant getExpiry() {
        return Stream.of(chain)
                .map(certificate -> certificate.getNotAfter().toInstant())
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    /** Returns contexts that accept only certificates of this cluster, and check the acceptor's IP address. */
    public TransportOptions.TlsContexts createInternodeContexts() throws IOException {
        SslContext serverContext = SslContextBuilder.forServer(keyManagers)
                .trustManager(trustManager)
                .clientAuth(ClientAuth.REQUIRE)
                .protocols(INTERNODE_PROTOCOL)
                .build();
        SslContext clientContext = SslContextBuilder.forClient()
                .keyManager(keyManagers)
                .trustManager(trustManager)
                .endpointIdentificationAlgorithm("HTTPS")
                .protocols(INTERNODE_PROTOCOL)
                .build();
        return new TransportOptions.TlsContexts(serverContext, clientContext);
    }

    public SslContext createCqlContext() throws IOException {
        return SslContextBuilder.forServer(keyManagers)
                .trustManager(trustManager)
                .build();
    }

    public SSLContext createAdminContext() throws GeneralSecurityException {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keyManagers.getKeyManagers(), new TrustManager[0], null);
        return context;
    }

    private void checkTrust() throws CertificateException {
        if (getExpiry().isBefore(Instant.now())) {
            throw new CertificateException("the node's certificate or one of its issuers expired at " + getExpiry());
        }
        try {
            trustManager.checkServerTrusted(chain, "UNKNOWN");
            trustManager.checkClientTrusted(chain, "UNKNOWN");
        } catch (CertificateException exception) {
            throw new CertificateException(
                    "peers with this ca.crt would refuse the node's certificate, whose issuer is '"
                            + chain[0].getIssuerX500Principal() + "': " + exception.getMessage(),
                    exception);
        }
    }

    /** Peers and drivers connect by IP address. */
    private void checkAddress(InetAddress address) throws CertificateException {
        Collection<List<?>> alternativeNames = chain[0].getSubjectAlternativeNames();
        if (alternativeNames == null
                || !alternativeNames.contains(List.<Object>of(GeneralName.iPAddress, address.getHostAddress()))) {
            throw new CertificateException(
                    "the node's certificate lacks the subject alternative name IP:" + address.getHostAddress());
        }
    }
}
