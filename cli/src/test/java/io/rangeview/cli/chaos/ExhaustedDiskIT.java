package io.rangeview.cli.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;
import static org.junit.jupiter.api.Assumptions.abort;

import io.rangeview.cli.local.AddressPrefix;
import io.rangeview.cli.local.CpuList;
import io.rangeview.cli.local.LaunchOptions;
import io.rangeview.cli.local.LocalNode;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.server.directory.ClusterSettings;
import io.rangeview.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One stopped node, whose volume another program fills. It needs the right to mount a tmpfs. */
class ExhaustedDiskIT {
    private static final String RESTART_MESSAGE = "has no space left, so this node restarts";

    private ChaosCluster cluster;
    private LocalNode node;

    @BeforeEach
    void moveNodeToSmallDisk(@TempDir Path directory) throws Exception {
        cluster = new ChaosCluster(
                directory,
                AddressPrefix.findFreePrefix(1),
                new ClusterSettings("exhausted", 4, 1, 1, ReplicaLayout.THREE_REPLICAS),
                new LaunchOptions(Map.of("memory", "512m"), List.of("-XX:TieredStopAtLevel=1"), CpuList.UNPINNED));
        node = cluster.getNodes().getFirst();
        cluster.startNodes(List.of(node));
        cluster.waitUntil(
                "the reserve exists",
                () -> Files.exists(getReserveFile()) ? Optional.empty() : Optional.of("it is missing"));
        cluster.stopNode(node);
        try {
            cluster.getSmallDisk(node).mountDisk();
        } catch (IOException failure) {
            abort("cannot mount a tmpfs: " + failure.getMessage());
        }
    }

    @AfterEach
    void closeCluster() throws IOException {
        cluster.close();
    }

    @Test
    void startsInTheSpaceOfItsReserve() throws Exception {
        assertNodeStartsOnFullDisk();
    }

    @Test
    @ExpectedFailure(message = "[log of the start on a full disk]")
    void startsAfterTheOtherProgramHasTakenItsReserveToo() throws Exception {
        Files.delete(getReserveFile());

        assertNodeStartsOnFullDisk();
    }

    @Test
    void startsOnAVolumeWithoutFreeInodes() throws Exception {
        limitFreeInodes(0);
        assertThatThrownBy(() -> Files.createFile(node.getDataDirectory().resolve("other")))
                .hasMessageContaining("No space left");

        assertNodeStarts();
    }

    @Test
    void hintsAtAVolumeWithFewFreeInodes() throws Exception {
        Path otherDirectory = Files.createDirectory(node.getDataDirectory().resolve("other"));
        for (int number = 0; number < 10_000; number++) {
            Files.createFile(otherDirectory.resolve(String.valueOf(number)));
        }
        limitFreeInodes(1_000);
        assertNodeStarts();

        assertThat(node.createAdminClient().getStatus().hints()).as("hints").anyMatch(hint -> hint.contains("inodes"));
    }

    private void limitFreeInodes(int freeCount) throws IOException, InterruptedException {
        Path directory = node.getDataDirectory();
        long usedCount;
        try (Stream<Path> paths = Files.walk(directory)) {
            usedCount = paths.count();
        }
        SystemCommands.runCommand("mount", "-o", "remount,nr_inodes=" + (usedCount + freeCount), directory);
    }

    private void assertNodeStartsOnFullDisk() throws IOException, InterruptedException {
        cluster.getSmallDisk(node).fillDisk();
        assertNodeStarts();
    }

    private void assertNodeStarts() throws IOException, InterruptedException {
        cluster.launchNodes(List.of(node));

        cluster.waitUntil(
                "the node serves or restarts",
                () -> readLog().contains(RESTART_MESSAGE)
                                || node.createAdminClient().describeNode().serving()
                        ? Optional.empty()
                        : Optional.of("it is starting"));
        assertThat(readLog()).as("log of the start on a full disk").doesNotContain(RESTART_MESSAGE);
    }

    private Path getReserveFile() {
        return node.getDataDirectory().resolve("start-reserve");
    }

    private String readLog() {
        return contentOf(node.getLogFile().toFile());
    }
}
