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

    @Test
    void givesEachNodeOfMachineItsOwnPorts() throws IOException {
        HostList hostList = readHosts("127.1.0.1 rack1 2 # first\n\n127.1.0.2 rack2 3\n");
        LocalCluster.initializeFirstMachine(directory, new ClusterSettings("test", 8, 1, hostList.countNodes()));
        MachineLayout machine = MachineLayout.of(hostList, hostList.findLocalHost("127.1.0.1"));
        LocalCluster.prepareMachine(directory, machine);

        assertThat(LocalCluster.openCluster(directory).listNodes())
                .extracting(LocalNode::cqlPort)
                .containsExactly(9042, 9043);
        assertThat(machine.createSettings(1)).containsEntry("seeds", List.of("127.1.0.2:7000"));
        assertThat(machine.createSettings(2))
                .containsEntry("internode_port", 7001)
                .containsEntry("admin_port", 7181)
                .containsEntry("seeds", List.of("127.1.0.1:7000", "127.1.0.2:7000"));
        MachineLayout otherMachine = MachineLayout.of(hostList, hostList.findLocalHost("127.1.0.2"));
        assertThatThrownBy(() -> LocalCluster.prepareMachine(directory, otherMachine))
                .hasMessageContaining("only their number may grow");
    }

    @Test
    void doesNotCreateClusterForMachineWithEmptyDirectory() throws IOException {
        HostList hostList = readHosts("127.1.0.1 rack1 2");
        assertThatThrownBy(() -> LocalCluster.prepareMachine(
                        directory, MachineLayout.of(hostList, hostList.findLocalHost(null))))
                .hasMessageContaining("cluster init");
    }

    @ParameterizedTest
    @CsvSource({"a rack1,line 1", "a rack1 0,line 1", "a rack1 129,line 1", "a rack1 1;a rack2 1,twice", "' ',no host"})
    void refusesMalformedHostList(String text, String expectedMessage) {
        assertThatThrownBy(() -> readHosts(text.replace(';', '\n'))).hasMessageContaining(expectedMessage);
    }

    private HostList readHosts(String text) throws IOException {
        return HostList.readFile(Files.writeString(directory.resolve("hosts"), text));
    }

    private LocalCluster createCluster() throws IOException {
        return LocalCluster.createCluster(
                directory,
                addressPrefix,
                new ClusterSettings("test", 8, 1, 3),
                new LaunchOptions(Map.of(), List.of(), CpuList.UNPINNED));
    }
}
