package io.rangeview.server.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangeview.admin.ClientCredentials;
import io.rangeview.admin.service.AdminServer;
import io.rangeview.cluster.role.PasswordHash;
import io.rangeview.cluster.role.Role;
import io.rangeview.protocol.Superuser;
import io.rangeview.server.config.ConfigurationException;
import io.rangeview.server.security.CertificateAuthority;
import io.rangeview.server.security.NodeCertificate;
import io.rangeview.server.security.NodeNames;
import io.rangeview.server.security.NodeSecurity;
import io.rangeview.server.security.Pem;
import io.rangeview.server.security.TrustedAuthorities;
import io.rangeview.storage.Directories;
import io.rangeview.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import org.slf4j.LoggerFactory;

/**
 * The credentials in a {@link ClusterDirectory}:
 *
 * <pre>
 * ca.crt               the certificates of the trusted authorities; clients need it
 * ca.key               the key of one of them; whoever has it can join as a node
 * node.crt, node.key   one node's certificate and key, which take the place of ca.key
 * admin-password       the password of the superuser, "admin"
 * admin-password-hash  its hash, which takes its place on a node
 * </pre>
 */
public final class CredentialFiles {
    private static final String SUPERUSER_NAME = Role.BUILT_IN_SUPERUSER_NAME;
    private static final String CERTIFICATE_FILE = "ca.crt";
    private static final String KEY_FILE = "ca.key";
    private static final String NODE_CERTIFICATE_FILE = "node.crt";
    private static final String NODE_KEY_FILE = "node.key";
    private static final String PASSWORD_HASH_FILE = "admin-password-hash";
    private static final String PASSWORD_FILE = "admin-password";
    private static final int GENERATED_PASSWORD_BYTES = 24;
    private static final int MIN_PASSWORD_LENGTH = 16;

    private final Path directory;

    public CredentialFiles(Path directory) {
        this.directory = directory;
    }

    void generateFiles() throws IOException, GeneralSecurityException {
        writeAuthority();
        byte[] passwordBytes = new byte[GENERATED_PASSWORD_BYTES];
        new SecureRandom().nextBytes(passwordBytes);
        String password = Base64.getUrlEncoder().encodeToString(passwordBytes);

        DurableFiles.writeFile(directory.resolve(PASSWORD_FILE), (password + "\n").getBytes(UTF_8));
    }

    /** Writes a new authority to this directory, which must not exist yet. */
    public void generateAuthority() throws IOException, GeneralSecurityException {
        createNewDirectory(directory);
        writeAuthority();
    }

    /** Returns the content of {@code admin-password-hash} for this directory's password. */
    public String hashPassword() throws IOException {
        return PasswordHash.create(readPassword(), new SecureRandom()).formatText();
    }

    /** Creates {@code outputDirectory}, with credentials that hold neither the authority's key nor the password. */
    void issueNodeFiles(NodeNames names, Path outputDirectory) throws IOException, GeneralSecurityException {
        NodeCertificate certificate = issueNodeCertificate(names);
        String passwordHash = hashPassword();
        createNewDirectory(outputDirectory);
        DurableFiles.writeFile(
                outputDirectory.resolve(CERTIFICATE_FILE), Files.readAllBytes(directory.resolve(CERTIFICATE_FILE)));
        DurableFiles.writeFile(
                outputDirectory.resolve(NODE_CERTIFICATE_FILE), Pem.encodeCertificate(certificate.getCertificate()));
        DurableFiles.writeFile(
                outputDirectory.resolve(NODE_KEY_FILE), Pem.encodePrivateKey(certificate.getPrivateKey()));
        DurableFiles.writeFile(outputDirectory.resolve(PASSWORD_HASH_FILE), (passwordHash + "\n").getBytes(UTF_8));
    }

    NodeSecurity createNodeSecurity(NodeNames names) throws IOException, GeneralSecurityException {
        // A secret that this node does not read still admits whoever can read it.
        for (String name : List.of(KEY_FILE, NODE_KEY_FILE, PASSWORD_FILE, PASSWORD_HASH_FILE)) {
            if (hasFile(name)) {
                checkOwnerOnlyAccess(directory.resolve(name));
            }
        }
        NodeCertificate certificate =
                hasFile(NODE_CERTIFICATE_FILE) ? readNodeCertificate(names) : issueNodeCertificate(names);
        // Not a static field: client commands use this class too, and would pay for starting the logging library.
        LoggerFactory.getLogger(CredentialFiles.class)
                .info(
                        "The node's certificate is from '{}', and valid until {}",
                        certificate.getCertificate().getIssuerX500Principal(),
                        certificate.getExpiry());
        return new NodeSecurity(
                certificate.createInternodeContexts(),
                certificate.createCqlContext(),
                new AdminServer.Security(certificate.createAdminContext(), readSuperuser()),
                certificate.getExpiry());
    }

    ClientCredentials readClientCredentials() throws IOException {
        return new ClientCredentials(readAuthorities().createClientContext(), SUPERUSER_NAME, readPassword());
    }

    private void writeAuthority() throws IOException, GeneralSecurityException {
        CertificateAuthority authority = CertificateAuthority.generateAuthority();
        DurableFiles.writeFile(directory.resolve(CERTIFICATE_FILE), Pem.encodeCertificate(authority.getCertificate()));
        DurableFiles.writeFile(directory.resolve(KEY_FILE), Pem.encodePrivateKey(authority.getPrivateKey()));
    }

    private NodeCertificate issueNodeCertificate(NodeNames names) throws IOException, GeneralSecurityException {
        TrustedAuthorities authorities = readAuthorities();
        return CertificateAuthority.selectAuthority(authorities, Pem.readPrivateKey(getSecretFile(KEY_FILE)))
                .issueNodeCertificate(names, authorities);
    }

    private NodeCertificate readNodeCertificate(NodeNames names) throws IOException, GeneralSecurityException {
        return new NodeCertificate(
                Pem.readPrivateKey(getSecretFile(NODE_KEY_FILE)),
                Pem.readCertificates(directory.resolve(NODE_CERTIFICATE_FILE)),
                readAuthorities(),
                names);
    }

    private TrustedAuthorities readAuthorities() throws IOException {
        return TrustedAuthorities.readFile(directory.resolve(CERTIFICATE_FILE));
    }

    private Superuser readSuperuser() throws IOException {
        if (!hasFile(PASSWORD_HASH_FILE)) {
            return Superuser.createWithPassword(SUPERUSER_NAME, readPassword());
        }
        Path file = getSecretFile(PASSWORD_HASH_FILE);
        PasswordHash hash = PasswordHash.parseText(Files.readString(file).strip());
        if (hash == null) {
            throw new ConfigurationException(file + " must hold the output of 'rangeview credentials hash-password'");
        }
        if (hasFile(PASSWORD_FILE) && !hash.matchesPassword(readPassword())) {
            throw new ConfigurationException(
                    file + " is not the hash of " + PASSWORD_FILE + "; delete the outdated one");
        }
        return Superuser.createWithHash(SUPERUSER_NAME, hash);
    }

    private String readPassword() throws IOException {
        String password = new String(Files.readAllBytes(getSecretFile(PASSWORD_FILE)), UTF_8)
                .replaceFirst("^\ufeff", "")
                .strip();
        if (password.length() < MIN_PASSWORD_LENGTH) {
            throw new ConfigurationException(
                    directory.resolve(PASSWORD_FILE) + " must hold at least " + MIN_PASSWORD_LENGTH + " characters");
        }
        return password;
    }

    private boolean hasFile(String name) {
        return Files.exists(directory.resolve(name));
    }

    private Path getSecretFile(String name) throws IOException {
        Path file = directory.resolve(name);
        checkOwnerOnlyAccess(file);
        return file;
    }

    private static void checkOwnerOnlyAccess(Path file) throws IOException {
        Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(file);
        // A secret mount belongs to root, and grants access to the node's user through the group.
        boolean isSecretMount = permissions.equals(PosixFilePermissions.fromString("r--r-----"))
                && Files.getAttribute(file, "unix:uid").equals(0);
        if (!isSecretMount && !PosixFilePermissions.fromString("rwx------").containsAll(permissions)) {
            throw new ConfigurationException(
                    file + " has the permissions " + PosixFilePermissions.toString(permissions)
                            + ", but only its owner may have access; run chmod 600 on it. A secret mount may instead have the owner root and mode 0440");
        }
    }

    private static void createNewDirectory(Path newDirectory) throws IOException {
        if (Files.exists(newDirectory)) {
            throw new ConfigurationException(newDirectory + " already exists; name a new directory");
        }
        Directories.createPrivateDirectory(newDirectory);
    }
}
