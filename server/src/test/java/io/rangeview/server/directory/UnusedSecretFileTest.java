package io.rangeview.server.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class UnusedSecretFileTest {
    @Test
    void readableAuthorityKeyIsRefusedBesideANodeCertificate(@TempDir Path root) throws IOException {
        InetAddress address = InetAddress.getLoopbackAddress();
        ClusterDirectory cluster = new ClusterDirectory(root.resolve("cluster"));
        cluster.initializeCluster(new ClusterSettings("test", 2, 1, 1), root.resolve("data"));
        cluster.issueNodeDirectory(address, List.of(), root.resolve("node"));
        Path key = Files.copy(root.resolve("cluster/ca.key"), root.resolve("node/ca.key"));
        Files.setPosixFilePermissions(key, PosixFilePermissions.fromString("rw-r--r--"));

        Throwable refusal =
                catchThrowable(() -> new ClusterDirectory(root.resolve("node")).createNodeSecurity(address, List.of()));

        assertThat(refusal).as("refusal to start").isNotNull();
        assertThat(refusal).hasMessageContaining("ca.key has the permissions rw-r--r--");
    }
}
