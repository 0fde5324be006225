package io.rangeview.server.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMEncryptedKeyPair;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.pkcs.PKCS8EncryptedPrivateKeyInfo;
import org.bouncycastle.util.encoders.DecoderException;

/** Certificates and keys in the PEM text format, which drivers and {@code openssl} read. */
public final class Pem {
    private static final int LINE_LENGTH = 64;

    private Pem() {}

    public static byte[] encodeCertificate(X509Certificate certificate) throws GeneralSecurityException {
        return encodeBlock("CERTIFICATE", certificate.getEncoded());
    }

    public static byte[] encodePrivateKey(PrivateKey key) {
        return encodeBlock("PRIVATE KEY", key.getEncoded());
    }

    /** Returns all certificates in {@code file}, and at least one. */
    public static List<X509Certificate> readCertificates(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            List<X509Certificate> certificates =
                    CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
                            .map(X509Certificate.class::cast)
                            .toList();
            if (certificates.isEmpty()) {
                throw new CertificateException("it is empty");
            }
            return certificates;
        } catch (CertificateException exception) {
            throw new IOException(file + " is not a PEM certificate file: " + exception.getMessage(), exception);
        }
    }

    /** Returns the first private key in {@code file}, in PKCS #8, PKCS #1 (RSA) or SEC 1 (EC) form. */
    public static PrivateKey readPrivateKey(Path file) throws IOException {
        try (PEMParser parser = new PEMParser(Files.newBufferedReader(file, StandardCharsets.ISO_8859_1))) {
            return new JcaPEMKeyConverter().getPrivateKey(findPrivateKey(parser));
        } catch (IOException | DecoderException exception) {
            throw new IOException("cannot read the key in " + file + ": " + exception.getMessage(), exception);
        }
    }

    private static PrivateKeyInfo findPrivateKey(PEMParser parser) throws IOException {
        for (Object block = parser.readObject(); block != null; block = parser.readObject()) {
            if (block instanceof PrivateKeyInfo key) {
                return key;
            }
            if (block instanceof PEMKeyPair keyPair) {
                return keyPair.getPrivateKeyInfo();
            }
            if (block instanceof PEMEncryptedKeyPair || block instanceof PKCS8EncryptedPrivateKeyInfo) {
                throw new IOException("it is encrypted; decrypt it with 'openssl pkey'");
            }
        }
        throw new IOException("there is no private key in PEM format");
    }

    private static byte[] encodeBlock(String label, byte[] content) {
        String base64 = Base64.getMimeEncoder(LINE_LENGTH, new byte[] {'\n'}).encodeToString(content);
        return ("-----BEGIN " + label + "-----\n" + base64 + "\n-----END " + label + "-----\n").getBytes(US_ASCII);
    }
}
