package io.rangeview.simulation.move;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.DiskUsage;
import io.rangeview.metrics.Counters.Counter;
import io.rangeview.node.NodeOptions;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class ChangeLogPinTest {
    private static final int ROW_COUNT = 40;
    private static final long MAX_LOG_BYTES = 256 << 10;
    private static final Duration RETENTION = Duration.ofSeconds(30);
    private static final Duration DELAY_PER_ROW = Duration.ofSeconds(5);

    @Test
    void buildThatOutlastsTheRetentionScansEachRowOncePerReplica() {
        ShipmentCluster cluster = new ShipmentCluster(
                1,
                new ClusterIdentity(new UUID(0, 1), "scripted", 1, 1, 3),
                ShipmentCluster.createOptions(RETENTION, NodeOptions.DEFAULT.queueBytes()),
                ShipmentCluster.LARGE_LOG_OPTIONS);
        Machine machine = cluster.getMachine(0);
        cluster.writeRows(machine, ROW_COUNT, 1, 10);
        cluster.getMachines()
                .forEach(source -> source.callNode(node -> {
                    node.getFaultInjector().setChunkDivisor(Integer.MAX_VALUE);
                    node.getFaultInjector().setCopyChunkDelay(DELAY_PER_ROW);
                }));

        cluster.startView(DRIVER_VIEW);
        for (int driver = 0; driver < 2 * ROW_COUNT; driver++) {
            cluster.runFor(DELAY_PER_ROW);
            cluster.writeRows(machine, 1, driver, 10);
        }

        assertThat(cluster.sumCounter(Counter.SCANNED_BASE_ROWS)).isEqualTo(3 * ROW_COUNT);
        cluster.assertConvergence(ROW_COUNT);
    }

    @Test
    void stalledBuildDoesNotLetTheChangeLogGrowWithoutABound() {
        assertThat(measureChangeLogOfSlowBuild(new DiskUsage(MAX_LOG_BYTES, 0))).isLessThan(5 * MAX_LOG_BYTES / 2);
    }

    @Test
    void slowBuildKeepsItsChangeLogWhileTheDiskHasSpace() {
        assertThat(measureChangeLogOfSlowBuild(DiskUsage.UNLIMITED)).isGreaterThan(5 * MAX_LOG_BYTES);
    }

    @Test
    void slowBuildKeepsNoMoreChangeLogThanTheDiskHasFree() {
        assertThat(measureChangeLogOfSlowBuild(new DiskUsage(4 * MAX_LOG_BYTES, 0)))
                .isLessThan(9 * MAX_LOG_BYTES / 2);
    }

    private static long measureChangeLogOfSlowBuild(DiskUsage diskUsage) {
        NodeOptions defaults = NodeOptions.DEFAULT;
        var options = new NodeOptions(
                defaults.requestTimeout(),
                Duration.ofSeconds(2),
                MAX_LOG_BYTES,
                defaults.imageLogMaxBytes(),
                defaults.memoryBytesPerShard());
        var cluster = new ShipmentCluster(
                1,
                new ClusterIdentity(new UUID(0, 1), "scripted", 1, 1, 3),
                options,
                ShipmentCluster.LARGE_LOG_OPTIONS);
        Machine machine = cluster.getMachine(0);
        cluster.writeRows(machine, 100, 1, 10);
        cluster.getMachines()
                .forEach(source -> source.callNode(node -> {
                    node.getFaultInjector().setChunkDivisor(100);
                    node.getFaultInjector().setCopyChunkDelay(DELAY_PER_ROW);
                }));
        cluster.writeRows(machine, 200, 1, 20_000);
        cluster.startView(DRIVER_VIEW);
        cluster.runFor(Duration.ofMinutes(2));
        machine.setDiskUsage(diskUsage);

        for (int driver = 0; driver < 300; driver++) {
            cluster.writeRows(machine, 50, driver, 10);
            cluster.runFor(Duration.ofMillis(200));
        }

        return measureChangeLogBytes(machine);
    }

    private static long measureChangeLogBytes(Machine machine) {
        long byteCount = 0;
        try (StoreIterator records = machine.getDisk()
                .getBaseStore()
                .openIterator(Family.CHANGE_LOG, new byte[0], new byte[] {-1, -1}, false, true)) {
            while (records.next()) {
                byteCount += records.getValue().length;
            }
        }
        return byteCount;
    }
}
