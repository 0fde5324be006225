package io.rangeview.server.security;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/** The certificate authorities in a PEM file. There are several during a rotation, or with intermediates. */
public record TrustedAuthorities(List<X509Certificate> certificates) {
    public static TrustedAuthorities readFile(Path file) throws IOException {
        return new TrustedAuthorities(Pem.readCertificates(file));
    }

    /** Returns a client's context, which trusts only these authorities. */
    public SSLContext createClientContext() throws IOException {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, new TrustManager[] {createTrustManager()}, null);
            return context;
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("the JDK does not provide TLS", exception);
        }
    }

    X509ExtendedTrustManager createTrustManager() throws GeneralSecurityException, IOException {
        KeyStore trustStore = KeyStore.getInstance("JKS");
        trustStore.load(null, null);
        for (X509Certificate certificate : certificates) {
            trustStore.setCertificateEntry("authority-" + trustStore.size(), certificate);
        }
        TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(trustStore);
        return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
    }
}
