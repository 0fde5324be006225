package io.rangeview.server.directory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.rangeview.server.security.NodeSecurity;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Credentials that {@code openssl} has written: a root, an intermediate, and a node's certificate. */
class ExternalAuthorityTest {
    private static final int COMMAND_NOT_FOUND = 127;
    private static final String EC_KEY = "ecparam -name prime256v1 -genkey";
    private static final String ADDRESS_EXTENSION = " -addext subjectAltName=IP:127.0.0.1";

    @TempDir
    Path root;

    private Path directory;
    private UUID clusterId;

    @BeforeEach
    void createAuthorities() throws Exception {
        directory = root.resolve("cluster");
        clusterId = new ClusterDirectory(directory)
                .initializeCluster(new ClusterSettings("test", 2, 1, 1), root.resolve("data"))
                .clusterId();
        Files.delete(directory.resolve("ca.key"));
        runOpenssl(EC_KEY + " -out root.key");
        runOpenssl("req -x509 -key root.key -subj /CN=root -out ca.crt");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"genrsa -traditional", "genrsa", EC_KEY, "genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-384"
            })
    void acceptsEachKeyFormForANodeAndForItsIssuer(String keyCommand) throws Exception {
        issueCertificate(keyCommand, "-subj /OU=" + clusterId + ADDRESS_EXTENSION);
        assertThat(loadSecurity().certificateExpiry()).isBefore(Instant.now().plus(Duration.ofDays(3)));

        Files.delete(directory.resolve("node.crt"));
        Files.move(directory.resolve("issuer.key"), directory.resolve("ca.key"));
        appendIssuer("ca.crt");
        assertThat(loadSecurity().certificateExpiry()).isAfter(Instant.now().plus(Duration.ofDays(3)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            -subj /CN=web -addext subjectAltName=IP:127.0.0.1                                     | lacks the cluster id
            -subj /OU=%s -addext subjectAltName=DNS:db1.example.test                              | IP:127.0.0.1
            -subj /OU=%s -addext subjectAltName=IP:127.0.0.1 -addext extendedKeyUsage=serverAuth | client authentication
            """)
    void namesWhatACertificateLacks(String options, String expectedText) throws Exception {
        issueCertificate(EC_KEY, options.formatted(clusterId));
        assertThatThrownBy(this::loadSecurity).hasMessageContaining(expectedText);
    }

    @Test
    void refusesAnUntrustedIssuerAndAMismatchedOrEncryptedKey() throws Exception {
        issueCertificate(EC_KEY, "-subj /OU=" + clusterId + ADDRESS_EXTENSION);
        runOpenssl("req -x509 -key node.key -subj /CN=other -out ca.crt");
        assertThatThrownBy(this::loadSecurity).hasMessageContaining("whose issuer is 'CN=issuer'");
        runOpenssl(EC_KEY + " -out node.key");
        assertThatThrownBy(this::loadSecurity).hasMessageContaining("node.key matches no certificate");
        runOpenssl("pkey -in root.key -aes128 -passout pass:secret -out node.key");
        assertThatThrownBy(this::loadSecurity).hasMessageContaining("it is encrypted");
    }

    private void issueCertificate(String keyCommand, String options) throws Exception {
        runOpenssl(keyCommand + " -out issuer.key");
        runOpenssl(keyCommand + " -out node.key");
        runOpenssl("req -x509 -key issuer.key -subj /CN=issuer -CA ca.crt -CAkey root.key -out issuer.crt");
        runOpenssl("req -x509 -key node.key -days 2 -CA issuer.crt -CAkey issuer.key -out node.crt"
                + " -addext basicConstraints=CA:false " + options);
        appendIssuer("node.crt");
    }

    private void appendIssuer(String fileName) throws IOException {
        Files.write(
                directory.resolve(fileName),
                Files.readAllBytes(directory.resolve("issuer.crt")),
                StandardOpenOption.APPEND);
    }

    private NodeSecurity loadSecurity() {
        return new ClusterDirectory(directory).createNodeSecurity(InetAddress.ofLiteral("127.0.0.1"), List.of());
    }

    private void runOpenssl(String arguments) throws IOException, InterruptedException {
        Process process = new ProcessBuilder("sh", "-c", "openssl " + arguments)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assumeTrue(process.waitFor() != COMMAND_NOT_FOUND, "openssl is not installed");
        assertThat(process.exitValue()).as(output).isZero();
    }
}
