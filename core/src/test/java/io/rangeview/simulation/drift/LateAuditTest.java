package io.rangeview.simulation.drift;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.node.NodeOptions;
import io.rangeview.request.RequestException;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LateAuditTest {
    private static final Duration RETENTION = Duration.ofSeconds(3);
    private static final long CHANGE_LOG_MAX_BYTES = 4096;
    private static final int ROW_COUNT = 2;
    private static final int OLD_DRIVER = 1;
    private static final int NEW_DRIVER = 2;

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void findsAMissedUpdateThatIsOlderThanTheChangeLogRetention(int driftedIndex) {
        ShipmentCluster cluster = new ShipmentCluster(
                1,
                new ClusterIdentity(new UUID(0, 1), "scripted", 1, 1, 3),
                ShipmentCluster.createOptions(RETENTION, NodeOptions.DEFAULT.queueBytes()),
                ShipmentCluster.LARGE_LOG_OPTIONS);

        assertAuditRepairsMissedUpdate(cluster, driftedIndex, ROW_COUNT, 0);
    }

    @Test
    void findsAMissedUpdateThatTheSizeLimitHasTrimmedFromTheChangeLog() {
        NodeOptions defaults = NodeOptions.DEFAULT;
        ShipmentCluster cluster = new ShipmentCluster(
                1,
                new ClusterIdentity(new UUID(0, 1), "scripted", 1, 1, 3),
                new NodeOptions(
                        defaults.requestTimeout(),
                        defaults.changeLogRetention(),
                        CHANGE_LOG_MAX_BYTES,
                        defaults.imageLogMaxBytes(),
                        defaults.memoryBytesPerShard()),
                ShipmentCluster.LARGE_LOG_OPTIONS);

        assertAuditRepairsMissedUpdate(cluster, 0, 100, 20);
    }

    private static void assertAuditRepairsMissedUpdate(
            ShipmentCluster cluster, int driftedIndex, int rowCount, int maxRefusedCount) {
        cluster.writeRows(cluster.getMachine(0), rowCount, OLD_DRIVER, 10);
        cluster.getMachine(2).getProcess().kill();
        cluster.runFor(Duration.ofSeconds(10));

        cluster.getCluster().getNetwork().setFilter((_, _, channel, _) -> channel == Channel.CHAIN);
        cluster.getMachine(driftedIndex).skipWrite();
        List<CompletableFuture<?>> writes = new ArrayList<>();
        for (int id = 0; id < rowCount; id++) {
            writes.add(cluster.startWrite(
                    cluster.getMachine(0), id, List.of(ShipmentCluster.createUpsert(0, NEW_DRIVER + id, 10))));
            cluster.runFor(Duration.ofMillis(100));
        }
        cluster.runFor(Duration.ofMinutes(5));
        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(writes.getFirst()).as("skipped write").isCompleted();
        assertThat(writes).filteredOn(LateAuditTest::isRefused).hasSizeLessThanOrEqualTo(maxRefusedCount);
        List<Integer> expectedDrivers = IntStream.range(0, rowCount)
                .mapToObj(id -> isRefused(writes.get(id)) ? OLD_DRIVER : NEW_DRIVER + id)
                .toList();
        assertThat(listDrivers(cluster, 0))
                .as("drivers after the audit")
                .containsExactlyInAnyOrderElementsOf(expectedDrivers)
                .isEqualTo(listDrivers(cluster, 1));
    }

    /** Without chain reports, the leader finds its followers lagging, and refuses some writes before they enter the log. */
    private static boolean isRefused(CompletableFuture<?> write) {
        return write.isCompletedExceptionally()
                && write.exceptionNow() instanceof RequestException failure
                && failure.getKind() == RequestException.Kind.OVERLOADED;
    }

    private static List<Integer> listDrivers(ShipmentCluster cluster, int machineIndex) {
        return ShipmentCluster.listValues(
                cluster.listStoredRows(cluster.getMachine(machineIndex), Shipments.TABLE), Shipments.DRIVER);
    }
}
