package io.rangeview.server.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;

/** Certificates and PKCS #8 keys in the PEM text format, which drivers and {@code openssl} read. */
public final class Pem {
    private static final int LINE_LENGTH = 64;

    private Pem() {}

    public static byte[] encodeCertificate(X509Certificate certificate) throws GeneralSecurityException {
        return encodeBlock("CERTIFICATE", certificate.getEncoded());
    }

    public static byte[] encodePrivateKey(PrivateKey key) {
        return encodeBlock("PRIVATE KEY", key.getEncoded());
    }

    public static X509Certificate decodeCertificate(byte[] text) throws GeneralSecurityException {
        return (X509Certificate)
                CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(text));
    }

    public static PrivateKey decodePrivateKey(byte[] text) throws GeneralSecurityException {
        String base64 = new String(text, US_ASCII).replaceAll("-----[A-Z ]+-----", "");
        try {
            return KeyFactory.getInstance("EC")
                    .generatePrivate(
                            new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(base64)));
        } catch (IllegalArgumentException exception) {
            throw new InvalidKeySpecException("the private key is not in PEM format", exception);
        }
    }

    private static byte[] encodeBlock(String label, byte[] content) {
        String base64 = Base64.getMimeEncoder(LINE_LENGTH, new byte[] {'\n'}).encodeToString(content);
        return ("-----BEGIN " + label + "-----\n" + base64 + "\n-----END " + label + "-----\n").getBytes(US_ASCII);
    }
}
