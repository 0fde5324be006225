package io.rangeview.server.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.protocol.Credentials;
import io.rangeview.protocol.LoginVerifier;
import io.rangeview.protocol.Superuser;
import io.rangeview.query.log.AuditLog;
import io.rangeview.runtime.netty.SystemClock;
import io.rangeview.server.security.Pem;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterDirectoryTest {
    private static final ClusterSettings SETTINGS = new ClusterSettings("test", 16, 1, 3);

    @TempDir
    Path root;

    @Test
    void marksOnlyTheDirectoryThatInitWasGivenAsTheFounder() throws IOException {
        ClusterDirectory cluster = initializeCluster("cluster");
        ClusterIdentity identity = cluster.readIdentity();
        assertThat(identity.rangeCount()).isEqualTo(16);
        try (DataDirectory directory = DataDirectory.lockDirectory(root.resolve("cluster-data"))) {
            assertThat(directory.loadIdentity(identity.clusterId()).isFounder()).isTrue();
            Files.delete(directory.getPath().resolve("identity"));
            assertThat(directory.loadIdentity(identity.clusterId()).isFounder()).isFalse();
        }
    }

    @Test
    void neverOverwritesAClusterOrANode() {
        ClusterDirectory cluster = initializeCluster("cluster");
        ClusterDirectory other = new ClusterDirectory(root.resolve("other"));
        assertThatThrownBy(() -> cluster.initializeCluster(SETTINGS, root.resolve("other-data")))
                .hasMessageContaining("already describes a cluster");
        assertThatThrownBy(() -> other.initializeCluster(SETTINGS, root.resolve("cluster-data")))
                .hasMessageContaining("already holds a node");
    }

    @Test
    void generatesPrivateFilesAndADifferentPasswordEachTime() throws IOException {
        String password = initializeCluster("first").readClientCredentials().password();
        assertThat(initializeCluster("second").readClientCredentials().password())
                .isNotEqualTo(password);
        for (String name : List.of("ca.key", "admin-password")) {
            assertThat(Files.getPosixFilePermissions(root.resolve("first").resolve(name)))
                    .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        }
    }

    @Test
    void ignoresTheByteOrderMarkOfThePasswordFile() throws IOException {
        ClusterDirectory cluster = initializeCluster("cluster");
        Files.writeString(root.resolve("cluster/admin-password"), "\ufeffa-password-of-an-operator\r\n");

        assertThat(cluster.readClientCredentials().password()).isEqualTo("a-password-of-an-operator");
    }

    @Test
    void keepsThePasswordOutOfStringForms() {
        ClusterDirectory cluster = initializeCluster("cluster");
        String text = cluster.readClientCredentials() + " "
                + cluster.createNodeSecurity(InetAddress.getLoopbackAddress(), List.of());
        assertThat(text).doesNotContain(cluster.readClientCredentials().password());
    }

    @Test
    void refusesAKeyThatOtherUsersCanRead() throws IOException {
        ClusterDirectory cluster = initializeCluster("cluster");
        Files.setPosixFilePermissions(root.resolve("cluster/ca.key"), PosixFilePermissions.fromString("rw-r--r--"));
        assertThatThrownBy(() -> cluster.createNodeSecurity(InetAddress.getLoopbackAddress(), List.of()))
                .hasMessageContaining("chmod 600");
    }

    @Test
    void refusesAKeyOfAnotherCluster() throws IOException {
        ClusterDirectory cluster = initializeCluster("first");
        initializeCluster("second");
        Files.move(root.resolve("second/ca.key"), root.resolve("first/ca.key"), StandardCopyOption.REPLACE_EXISTING);
        assertThatThrownBy(() -> cluster.createNodeSecurity(InetAddress.getLoopbackAddress(), List.of()))
                .hasMessageContaining("cannot use the credentials");
    }

    @Test
    void issuesANodeDirectoryWithoutTheAuthorityKeyOrThePassword() throws IOException {
        ClusterDirectory cluster = initializeCluster("cluster");
        Path output = root.resolve("node");
        InetAddress address = InetAddress.getLoopbackAddress();
        cluster.issueNodeDirectory(address, List.of("db1.example.test"), output);

        assertThat(output.toFile().list())
                .containsExactlyInAnyOrder("cluster.json", "ca.crt", "node.crt", "node.key", "admin-password-hash");
        assertThat(Pem.readCertificates(output.resolve("node.crt")).getFirst().toString())
                .contains("DNSName: db1.example.test");
        Superuser superuser = new ClusterDirectory(output)
                .createNodeSecurity(address, List.of())
                .admin()
                .superuser();
        LoginVerifier verifier = new LoginVerifier(superuser, new AuditLog("cql", new SystemClock()));
        String password = cluster.readClientCredentials().password();
        assertThat(verifier.verifyLogin(new Credentials("admin", password), null, ""))
                .isTrue();
        assertThat(verifier.verifyLogin(new Credentials("admin", password + "x"), null, ""))
                .isFalse();
        assertThatThrownBy(() -> cluster.issueNodeDirectory(address, List.of(), output))
                .hasMessageContaining("already exists");
        assertThatThrownBy(() -> cluster.issueNodeDirectory(address, List.of("a b"), output))
                .hasMessageContaining("not a DNS name");
    }

    @Test
    void refusesAHashOfAnotherPassword() throws IOException {
        ClusterDirectory cluster = initializeCluster("first");
        initializeCluster("second")
                .issueNodeDirectory(InetAddress.getLoopbackAddress(), List.of(), root.resolve("node"));
        Files.move(root.resolve("node/admin-password-hash"), root.resolve("first/admin-password-hash"));
        assertThatThrownBy(() -> cluster.createNodeSecurity(InetAddress.getLoopbackAddress(), List.of()))
                .hasMessageContaining("is not the hash of admin-password");
    }

    private ClusterDirectory initializeCluster(String name) {
        ClusterDirectory cluster = new ClusterDirectory(root.resolve(name));
        cluster.initializeCluster(SETTINGS, root.resolve(name + "-data"));
        return cluster;
    }
}
