package io.rangeview.simulation.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.metrics.Counters;
import io.rangeview.request.ReadResult;
import io.rangeview.simulation.SimulatedRangeFiles;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.log.RaftLogOptions;
import io.rangeview.storage.space.DiskReservations;
import io.rangeview.testing.ExpectedFailure;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** The four replicas of a node have drifted, and it has room for the file copies of two. */
final class FileSnapshotSpaceTest {
    private static final int ROW_COUNT = 400;
    private static final int MANIFEST_BYTES = 2_000;
    private static final int SKIPPED_WRITE_COUNT = 40;

    private ShipmentCluster cluster = new ShipmentCluster(1, 3);
    private Machine target = cluster.getMachine(2);

    @Test
    void copiesThatDoNotFitTogetherRunInTurn() {
        prepareCopies();
        limitFreeSpace();

        assertDriftedReplicasAreReplaced();
        assertThat(cluster.getCounter(target, Counters.Counter.RESTORED_BYTES))
                .as("no file is copied twice")
                .isLessThan(ROW_COUNT * MANIFEST_BYTES * 3L / 2);
    }

    @Test
    void unfinishedCopiesThatFillTheDiskGiveUpTheirFiles() {
        prepareCopies();
        SimulatedRangeFiles files = target.getDisk().getBaseStore().getRangeFiles();
        // The space for all copies is gone once they are half done.
        AtomicBoolean isLimited = new AtomicBoolean();
        target.setFreeDiskBytes(() -> {
            long freeBytes = ROW_COUNT * MANIFEST_BYTES * 5L / 10 - files.countIncomingBytes();
            isLimited.compareAndSet(false, freeBytes <= 0);
            return isLimited.get() ? DiskReservations.MIN_BULK_HEADROOM_BYTES + freeBytes : 1L << 40;
        });

        assertDriftedReplicasAreReplaced();
        assertThat(isLimited).isTrue();
    }

    @Test
    void raftLogShrinksForACopyThatWaitsForSpace() {
        assertCopiesTakeSpaceOfLog(5);
    }

    /** The limit of the log counts segments of the nominal size, and these exceed it by more than a copy lacks. */
    @Test
    @ExpectedFailure(message = "[installed copies]")
    void raftLogWithOversizedSegmentsShrinksForACopy() {
        assertCopiesTakeSpaceOfLog(7);
    }

    private void assertCopiesTakeSpaceOfLog(int writeRoundCount) {
        cluster = new ShipmentCluster(1, 3, 64 << 20, new RaftLogOptions(2 << 20, 16 << 20, 32 << 20, 0));
        target = cluster.getMachine(2);
        // The log keeps these segments as spares after a flush.
        for (int round = 0; round < writeRoundCount; round++) {
            cluster.writeRows(cluster.getMachine(0), ROW_COUNT, round + 3, MANIFEST_BYTES);
        }
        driftReplicas();
        LongSupplier logBytes = () -> target.getProcess().getRaftLog().getDiskBytes();
        // Half of one copy fits beside the log. Only reservations count, because the chunks in flight after a refused
        // header would shrink so small a log.
        long capacityBytes =
                DiskReservations.MIN_BULK_HEADROOM_BYTES + logBytes.getAsLong() + ROW_COUNT * MANIFEST_BYTES / 8;
        target.setFreeDiskBytes(() -> capacityBytes - logBytes.getAsLong());

        unblockSnapshots();
        cluster.runFor(Duration.ofMinutes(3));

        assertThat(cluster.getCounter(target, Counters.Counter.FILE_SNAPSHOTS))
                .as("installed copies")
                .isEqualTo(ShipmentCluster.RANGE_COUNT);
    }

    /** A replica whose copy does not start reopens its own rows from time to time. */
    @Test
    void driftedReplicaWithoutSpaceReturnsNoOutdatedRow() {
        prepareCopies();
        target.setFreeDiskBytes(() -> DiskReservations.MIN_BULK_HEADROOM_BYTES + 30_000);
        target.start();
        cluster.runFor(Duration.ofSeconds(2));
        List<ModelRow> expectedRows = cluster.listStoredRows(cluster.getMachine(0), Shipments.TABLE, 0);

        List<CompletableFuture<ReadResult>> reads = new ArrayList<>();
        for (int step = 0; step < 1_000; step++) {
            reads.add(cluster.startRead(target, Shipments.TABLE, 0, false));
            cluster.runFor(Duration.ofMillis(20));
        }

        assertThat(cluster.getCounter(target, Counters.Counter.DRIFTED_BASE_REPLICAS))
                .as("drift found after reopening")
                .isPositive();
        assertThat(cluster.listStoredRows(target, Shipments.TABLE, 0).toString())
                .isNotEqualTo(expectedRows.toString());
        for (var read : reads) {
            assertThat(ModelRow.decodeRows(Shipments.TABLE, cluster.waitFor(read)))
                    .hasToString(expectedRows.toString());
        }
    }

    /** The next start of the target begins all copies at once. */
    private void prepareCopies() {
        driftReplicas();
        target.getProcess().kill();
        unblockSnapshots();
    }

    private void driftReplicas() {
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 1, MANIFEST_BYTES);
        cluster.getCluster().enableRangeFiles();
        for (Machine machine : cluster.getMachines()) {
            machine.getDisk().getBaseStore().getRangeFiles().enableFiles();
            machine.callNode(node -> node.getFaultInjector().setChunkDivisor(50));
        }
        cluster.getCluster().getNetwork().setFilter((_, _, channel, _) -> channel == Channel.SNAPSHOT);
        target.callNode(node -> node.getFaultInjector().skipWrites(SKIPPED_WRITE_COUNT));
        cluster.writeRows(cluster.getMachine(0), SKIPPED_WRITE_COUNT, 2, MANIFEST_BYTES);
        cluster.waitUntil(
                "all replicas have drifted",
                () -> cluster.getCounter(target, Counters.Counter.DRIFTED_BASE_REPLICAS)
                        >= ShipmentCluster.RANGE_COUNT);
        cluster.runFor(Duration.ofSeconds(1));
    }

    private void unblockSnapshots() {
        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
    }

    /** An installed copy takes no further space here, as if it had replaced a directory of its size. */
    private void limitFreeSpace() {
        SimulatedRangeFiles files = target.getDisk().getBaseStore().getRangeFiles();
        long capacityBytes = DiskReservations.MIN_BULK_HEADROOM_BYTES + ROW_COUNT * MANIFEST_BYTES * 6L / 10;
        target.setFreeDiskBytes(() -> capacityBytes - files.countIncomingBytes());
    }

    private void assertDriftedReplicasAreReplaced() {
        target.start();
        cluster.runFor(Duration.ofMinutes(3));

        assertThat(cluster.getCounter(target, Counters.Counter.RESTORED_BYTES)).isPositive();
        assertThat(cluster.getCounter(target, Counters.Counter.FILE_SNAPSHOTS))
                .as("installed copies")
                .isEqualTo(ShipmentCluster.RANGE_COUNT);
    }
}
