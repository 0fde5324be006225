package io.rangeview.server.security;

import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.UUID;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * The certificate authority of one cluster, with ECDSA P-256 keys. Every node holds its key and issues its own
 * certificate at each start, so adding a node or changing an address needs no signing step.
 */
public final class CertificateAuthority {
    private static final Duration VALIDITY = Duration.ofDays(30 * 365);

    /** A machine whose clock is behind must accept a certificate that was issued a moment ago. */
    private static final Duration BACKDATING = Duration.ofDays(30);

    private static final int SERIAL_NUMBER_BITS = 127;

    private final X509Certificate certificate;
    private final PrivateKey privateKey;

    public CertificateAuthority(X509Certificate certificate, PrivateKey privateKey) {
        this.certificate = certificate;
        this.privateKey = privateKey;
    }

    public static CertificateAuthority generateAuthority(UUID clusterId) throws GeneralSecurityException, IOException {
        KeyPair keyPair = generateKeyPair();
        X500Principal name = new X500Principal("CN=Rangeview cluster " + clusterId);
        Date start = Date.from(Instant.now().minus(BACKDATING));
        Date expiry = Date.from(Instant.now().plus(VALIDITY));
        X509v3CertificateBuilder builder = createBuilder(name, start, expiry, name, keyPair.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        return new CertificateAuthority(signCertificate(builder, keyPair.getPrivate()), keyPair.getPrivate());
    }

    public X509Certificate getCertificate() {
        return certificate;
    }

    public PrivateKey getPrivateKey() {
        return privateKey;
    }

    /** Creates a key and a certificate for {@code address}, valid as a TLS server and client. */
    public NodeCertificate issueNodeCertificate(InetAddress address) throws GeneralSecurityException, IOException {
        KeyPair keyPair = generateKeyPair();
        GeneralNames names = new GeneralNames(new GeneralName(GeneralName.iPAddress, address.getHostAddress()));
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        X509v3CertificateBuilder builder = createBuilder(
                        certificate.getSubjectX500Principal(),
                        certificate.getNotBefore(),
                        certificate.getNotAfter(),
                        new X500Principal("CN=" + address.getHostAddress()),
                        keyPair.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, names)
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getPublicKey()));
        X509Certificate nodeCertificate = signCertificate(builder, privateKey);
        // Fails if the authority's key file and certificate file are from different clusters.
        nodeCertificate.verify(certificate.getPublicKey());
        return new NodeCertificate(keyPair.getPrivate(), nodeCertificate, certificate);
    }

    private static X509v3CertificateBuilder createBuilder(
            X500Principal issuer, Date notBefore, Date notAfter, X500Principal subject, PublicKey publicKey)
            throws GeneralSecurityException, IOException {
        BigInteger serialNumber = new BigInteger(SERIAL_NUMBER_BITS, new SecureRandom());
        return new JcaX509v3CertificateBuilder(issuer, serialNumber, notBefore, notAfter, subject, publicKey)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
    }

    private static X509Certificate signCertificate(X509v3CertificateBuilder builder, PrivateKey signingKey)
            throws GeneralSecurityException {
        try {
            return new JcaX509CertificateConverter()
                    .getCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey)));
        } catch (OperatorCreationException exception) {
            throw new GeneralSecurityException(exception);
        }
    }

    private static KeyPair generateKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }
}
