package io.rangeview.simulation.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.metrics.Counters;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedRangeFiles;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.storage.space.DiskReservations;
import io.rangeview.testing.ExpectedFailure;
import io.rangeview.transport.Channel;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A node needs file copies of four ranges, and has room for two. */
final class FileSnapshotSpaceTest {
    private static final int ROW_COUNT = 400;
    private static final int MANIFEST_BYTES = 2_000;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3);
    private final Machine target = cluster.getMachine(2);

    /** An installed copy takes no further space here, as if it had replaced a directory of its size. */
    @Test
    @ExpectedFailure(message = "[installed copies]")
    void copiesThatDoNotFitTogetherRunInTurn() {
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 1, MANIFEST_BYTES);
        cluster.getCluster().enableRangeFiles();
        for (Machine machine : cluster.getMachines()) {
            machine.getDisk().getBaseStore().getRangeFiles().enableFiles();
            machine.callNode(node -> node.getFaultInjector().setChunkDivisor(50));
        }
        cluster.getCluster().getNetwork().setFilter((_, _, channel, _) -> channel == Channel.SNAPSHOT);
        target.replaceDisk(new SimulatedDisk(cluster.getSimulator()));
        target.start();
        cluster.runFor(Duration.ofSeconds(10));

        SimulatedRangeFiles files = target.getDisk().getBaseStore().getRangeFiles();
        long capacityBytes = DiskReservations.MIN_BULK_HEADROOM_BYTES + ROW_COUNT * MANIFEST_BYTES * 6L / 10;
        target.setFreeDiskBytes(() -> capacityBytes - files.countIncomingBytes());
        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
        cluster.runFor(Duration.ofMinutes(3));

        assertThat(cluster.getCounter(target, Counters.Counter.RESTORED_BYTES)).isPositive();
        assertThat(cluster.getCounter(target, Counters.Counter.FILE_SNAPSHOTS))
                .as("installed copies")
                .isEqualTo(ShipmentCluster.RANGE_COUNT);
    }
}
