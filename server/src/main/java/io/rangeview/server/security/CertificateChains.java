package io.rangeview.server.security;

import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Finds the certificate of a key, and its issuers, among the certificates of PEM files. */
final class CertificateChains {
    private CertificateChains() {}

    /** Returns the certificate of {@code privateKey}. Of several, as after a renewal, it takes the last to expire. */
    static Optional<X509Certificate> findCertificate(PrivateKey privateKey, List<X509Certificate> candidates)
            throws GeneralSecurityException {
        Signature signer = Signature.getInstance(getSignatureAlgorithm(privateKey));
        signer.initSign(privateKey);
        byte[] signature = signer.sign();
        return candidates.stream()
                .filter(candidate -> verifySignature(signer.getAlgorithm(), signature, candidate))
                .max(Comparator.comparing(X509Certificate::getNotAfter));
    }

    /** Returns {@code certificate}, followed by each of its issuers that is in {@code candidates}. */
    static List<X509Certificate> buildChain(X509Certificate certificate, List<X509Certificate> candidates) {
        List<X509Certificate> chain = new ArrayList<>();
        Optional<X509Certificate> next = Optional.of(certificate);
        while (next.isPresent() && !chain.contains(next.get())) {
            chain.add(next.get());
            next = candidates.stream()
                    .filter(candidate -> isIssuedBy(chain.getLast(), candidate))
                    .max(Comparator.comparing(X509Certificate::getNotAfter));
        }
        return chain;
    }

    static String getSignatureAlgorithm(PrivateKey privateKey) throws InvalidKeyException {
        return switch (privateKey.getAlgorithm()) {
            case "RSA" -> "SHA256withRSA";
            case "EC" -> "SHA256withECDSA";
            default -> throw new InvalidKeyException("a key must be RSA or EC, got " + privateKey.getAlgorithm());
        };
    }

    private static boolean verifySignature(String algorithm, byte[] signature, X509Certificate certificate) {
        try {
            Signature verifier = Signature.getInstance(algorithm);
            verifier.initVerify(certificate.getPublicKey());
            return verifier.verify(signature);
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    private static boolean isIssuedBy(X509Certificate certificate, X509Certificate issuer) {
        if (!certificate.getIssuerX500Principal().equals(issuer.getSubjectX500Principal())) {
            return false;
        }
        try {
            certificate.verify(issuer.getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }
}
