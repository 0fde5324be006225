package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cli.fixture.ParcelTable;
import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.cli.local.LocalNode;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Nodes that restart on their data with another number of threads. */
class MachineChangeIT {
    private static final int RANGE_COUNT = 8;
    private static final int ROW_COUNT = 200;
    private static final int DRIVER_COUNT = 10;

    @Test
    void nodesWithDifferentEventLoopCountsServeOneCluster() throws Exception {
        try (var cluster = ProcessCluster.startCluster("event-loops", 3, RANGE_COUNT, "--shards=4");
                var parcels = new ParcelTable(cluster)) {
            parcels.loadParcels(ROW_COUNT, DRIVER_COUNT);
            parcels.buildView();

            restartWithSetting(cluster, cluster.getNode(1), "event_loop_threads", "3");
            restartWithSetting(cluster, cluster.getNode(2), "event_loop_threads", "1");
            restartWithSetting(cluster, cluster.getNode(3), "event_loop_threads", "9");
            moveParcels(parcels, 1);

            assertThat(listEventLoopThreads(cluster.getNode(1))).hasSize(3);
            assertThat(listEventLoopThreads(cluster.getNode(2))).hasSize(1);
            assertThat(listEventLoopThreads(cluster.getNode(3))).hasSize(4);
            parcels.assertRowsEqualModel();
            cluster.assertNoDrift();
        }
    }

    private static void restartWithSetting(ProcessCluster cluster, LocalNode node, String key, String value)
            throws IOException, InterruptedException {
        cluster.stopNode(node);
        writeSetting(node.getConfigurationFile(), key, value);
        cluster.startNode(node);
        cluster.waitUntilHealthy();
    }

    private static void writeSetting(Path configurationFile, String key, String value) throws IOException {
        List<String> lines = new ArrayList<>(Files.readAllLines(configurationFile));
        lines.removeIf(line -> line.startsWith(key + ":"));
        lines.add(key + ": " + value);
        Files.write(configurationFile, lines);
    }

    private static void moveParcels(ParcelTable parcels, int driverOffset) {
        for (int id = 0; id < ROW_COUNT; id++) {
            parcels.updateDriver(id, (id + driverOffset) % DRIVER_COUNT);
        }
        parcels.waitForWrites();
    }

    private static Set<String> listEventLoopThreads(LocalNode node) throws IOException {
        Set<String> names = new TreeSet<>();
        Path taskDirectory = Path.of("/proc/" + node.findProcess().orElseThrow().pid() + "/task");
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(taskDirectory)) {
            for (Path thread : threads) {
                try {
                    names.add(Files.readString(thread.resolve("comm")).strip());
                } catch (IOException _) {
                    // The thread has ended since the listing, which no event loop does.
                }
            }
        }
        names.removeIf(name -> !name.matches("shard\\d+"));
        return names;
    }
}
