package io.rangeview.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.server.directory.ClusterSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalClusterTest {
    private final AddressPrefix addressPrefix = AddressPrefix.findFreePrefix(3);

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"1,16", "3,32", "4,64", "6,64", "7,128", "60,1024"})
    void choosesPowerOfTwoClosestToSixteenRangesPerNode(int nodeCount, int expectedRangeCount) {
        assertThat(LocalCluster.computeDefaultRangeCount(nodeCount)).isEqualTo(expectedRangeCount);
    }

    @Test
    void doesNotSignalUnrelatedProcessThatReusedPid() throws Exception {
        LocalCluster cluster = createCluster();
        Process unrelatedProcess = new ProcessBuilder("sleep", "600").start();
        try {
            Files.writeString(cluster.listNodes().getFirst().getPidFile(), unrelatedProcess.pid() + "\n");
            var controller = new NodeController(cluster, new PrintWriter(Writer.nullWriter()));
            assertThat(controller.killNodes(cluster.listNodes())).isZero();
            assertThat(unrelatedProcess.isAlive()).isTrue();
        } finally {
            unrelatedProcess.destroyForcibly();
        }
    }

    @Test
    void refusesOccupiedPortBeforeWritingFiles() throws IOException {
        try (var _ = new ServerSocket(9042, 1, InetAddress.getByName(addressPrefix.getAddress(2)))) {
            assertThatThrownBy(this::createCluster).hasMessageContaining(addressPrefix.getAddress(2) + ":9042");
        }
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void refusesDirectoryThatHoldsNodeOfAnotherCluster() throws IOException {
        Files.createDirectory(directory.resolve("node2"));
        assertThatThrownBy(this::createCluster).hasMessageContaining("node2 exists");
    }

    @Test
    void listsAddedNodeAfterReopening() throws IOException {
        LocalNode addedNode = createCluster().addNode();
        assertThat(addedNode.address()).isEqualTo(addressPrefix.getAddress(4));
        assertThat(LocalCluster.openCluster(directory).listNodes()).hasSize(4).endsWith(addedNode);
    }

    private LocalCluster createCluster() throws IOException {
        return LocalCluster.createCluster(
                directory,
                addressPrefix,
                new ClusterSettings("test", 8, 1, 3),
                new LaunchOptions(Map.of(), List.of(), CpuList.UNPINNED));
    }
}
