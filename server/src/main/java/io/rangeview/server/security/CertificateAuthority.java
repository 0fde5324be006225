package io.rangeview.server.security;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNamesBuilder;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * An authority whose key is at hand, so that it can issue node certificates. Generated keys are ECDSA P-256.
 */
public final class CertificateAuthority {
    private static final Duration VALIDITY = Duration.ofDays(30 * 365);

    /** A machine whose clock is behind must accept a certificate that was issued a moment ago. */
    private static final Duration BACKDATING = Duration.ofDays(30);

    private static final int SERIAL_NUMBER_BITS = 127;

    private final X509Certificate certificate;
    private final PrivateKey privateKey;

    private CertificateAuthority(X509Certificate certificate, PrivateKey privateKey) {
        this.certificate = certificate;
        this.privateKey = privateKey;
    }

    /** Returns the one of {@code authorities} that {@code privateKey} belongs to. */
    public static CertificateAuthority selectAuthority(TrustedAuthorities authorities, PrivateKey privateKey)
            throws GeneralSecurityException {
        X509Certificate certificate = CertificateChains.findCertificate(privateKey, authorities.certificates())
                .orElseThrow(() -> new CertificateException("ca.key matches no certificate in ca.crt"));
        return new CertificateAuthority(certificate, privateKey);
    }

    /** Each authority has its own name, because some clients select the issuer in a bundle by name alone. */
    public static CertificateAuthority generateAuthority() throws GeneralSecurityException, IOException {
        KeyPair keyPair = generateKeyPair();
        X500Principal name = new X500Principal("CN=Rangeview authority " + UUID.randomUUID());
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

    /** Creates a key and a certificate for {@code names}, valid as a TLS server and client. */
    public NodeCertificate issueNodeCertificate(NodeNames names, TrustedAuthorities authorities)
            throws GeneralSecurityException, IOException {
        KeyPair keyPair = generateKeyPair();
        String address = names.address().getHostAddress();
        GeneralNamesBuilder alternativeNames =
                new GeneralNamesBuilder().addName(new GeneralName(GeneralName.iPAddress, address));
        names.dnsNames().forEach(name -> alternativeNames.addName(new GeneralName(GeneralName.dNSName, name)));
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        X509v3CertificateBuilder builder = createBuilder(
                        certificate.getSubjectX500Principal(),
                        certificate.getNotBefore(),
                        certificate.getNotAfter(),
                        new X500Principal("CN=" + address + ",OU=" + names.clusterId()),
                        keyPair.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, alternativeNames.build())
                .addExtension(Extension.authorityKeyIdentifier, false, new AuthorityKeyIdentifier(getKeyIdentifier()));
        return new NodeCertificate(
                keyPair.getPrivate(), List.of(signCertificate(builder, privateKey)), authorities, names);
    }

    /** Returns the certificate's own key identifier if it has one, whichever way that was computed. */
    private byte[] getKeyIdentifier() throws GeneralSecurityException {
        return new JcaX509ExtensionUtils()
                .createAuthorityKeyIdentifier(certificate)
                .getKeyIdentifierOctets();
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
                    .getCertificate(builder.build(
                            new JcaContentSignerBuilder(CertificateChains.getSignatureAlgorithm(signingKey))
                                    .build(signingKey)));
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
