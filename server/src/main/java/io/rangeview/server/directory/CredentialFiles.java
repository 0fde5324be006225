package io.rangeview.server.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangeview.admin.ClientCredentials;
import io.rangeview.admin.service.AdminServer;
import io.rangeview.protocol.Superuser;
import io.rangeview.server.config.ConfigurationException;
import io.rangeview.server.security.CertificateAuthority;
import io.rangeview.server.security.NodeCertificate;
import io.rangeview.server.security.NodeSecurity;
import io.rangeview.server.security.Pem;
import io.rangeview.storage.DurableFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.Set;
import java.util.UUID;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * The credentials in a {@link ClusterDirectory}:
 *
 * <pre>
 * ca.crt          the authority's certificate; clients need it
 * ca.key          the authority's key; whoever has it can join as a node
 * admin-password  the password of the superuser, "admin"
 * </pre>
 */
final class CredentialFiles {
    private static final String SUPERUSER_NAME = "admin";
    private static final String CERTIFICATE_FILE = "ca.crt";
    private static final String KEY_FILE = "ca.key";
    private static final String PASSWORD_FILE = "admin-password";
    private static final int GENERATED_PASSWORD_BYTES = 24;
    private static final int MIN_PASSWORD_LENGTH = 16;

    private final Path directory;

    CredentialFiles(Path directory) {
        this.directory = directory;
    }

    void generateFiles(UUID clusterId) throws IOException, GeneralSecurityException {
        CertificateAuthority authority = CertificateAuthority.generateAuthority(clusterId);
        byte[] passwordBytes = new byte[GENERATED_PASSWORD_BYTES];
        new SecureRandom().nextBytes(passwordBytes);
        String password = Base64.getUrlEncoder().encodeToString(passwordBytes);
        DurableFiles.writeFile(directory.resolve(CERTIFICATE_FILE), Pem.encodeCertificate(authority.getCertificate()));
        DurableFiles.writeFile(directory.resolve(KEY_FILE), Pem.encodePrivateKey(authority.getPrivateKey()));
        DurableFiles.writeFile(directory.resolve(PASSWORD_FILE), (password + "\n").getBytes(UTF_8));
    }

    NodeSecurity createNodeSecurity(InetAddress address) throws IOException, GeneralSecurityException {
        CertificateAuthority authority =
                new CertificateAuthority(readCertificate(), Pem.decodePrivateKey(readSecretFile(KEY_FILE)));
        NodeCertificate certificate = authority.issueNodeCertificate(address);
        return new NodeSecurity(
                certificate.createInternodeContexts(),
                certificate.createCqlContext(),
                new AdminServer.Security(
                        certificate.createAdminContext(), Superuser.createWithPassword(SUPERUSER_NAME, readPassword())),
                authority.getCertificate().getNotAfter().toInstant());
    }

    ClientCredentials readClientCredentials() throws IOException, GeneralSecurityException {
        KeyStore trustStore = KeyStore.getInstance("JKS");
        trustStore.load(null, null);
        trustStore.setCertificateEntry("cluster", readCertificate());
        TrustManagerFactory trustManagers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trustManagers.init(trustStore);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trustManagers.getTrustManagers(), null);
        return new ClientCredentials(context, SUPERUSER_NAME, readPassword());
    }

    private X509Certificate readCertificate() throws IOException, GeneralSecurityException {
        return Pem.decodeCertificate(Files.readAllBytes(directory.resolve(CERTIFICATE_FILE)));
    }

    private String readPassword() throws IOException {
        String password = new String(readSecretFile(PASSWORD_FILE), UTF_8).strip();
        if (password.length() < MIN_PASSWORD_LENGTH) {
            throw new ConfigurationException(
                    directory.resolve(PASSWORD_FILE) + " must hold at least " + MIN_PASSWORD_LENGTH + " characters");
        }
        return password;
    }

    private byte[] readSecretFile(String name) throws IOException {
        Path file = directory.resolve(name);
        Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(file);
        if (!PosixFilePermissions.fromString("rwx------").containsAll(permissions)) {
            throw new ConfigurationException(file + " has the permissions " + PosixFilePermissions.toString(permissions)
                    + ", but only its owner may have access; run chmod 600 on it");
        }
        return Files.readAllBytes(file);
    }
}
