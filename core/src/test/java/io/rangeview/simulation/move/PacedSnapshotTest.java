package io.rangeview.simulation.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.metrics.Counters.Counter;
import io.rangeview.node.Node;
import io.rangeview.request.RowOperation;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.storage.log.RaftLog;
import io.rangeview.storage.log.RaftLogOptions;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A returned node serves clients and syncs slowly, so its copies get the minimum rate. The range is written faster than that. */
final class PacedSnapshotTest {
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(10);
    private static final int ROWS_PER_WRITE = 400;
    private static final int PARTITION_COUNT = 600;

    private final ShipmentCluster cluster =
            new ShipmentCluster(1, 3, 1, 64 << 20, new RaftLogOptions(64 << 10, 128 << 10, 256 << 10, 0));
    private final Machine receiver = cluster.getMachine(2);
    private int writeCount;

    @Test
    void catchesUpWithWritesAboveTheMinimumCopyRate() {
        cluster.waitFor(cluster.call(receiver, Node::flushStores));
        receiver.getProcess().kill();
        cluster.runFor(Duration.ofSeconds(5));
        while (writeCount < PARTITION_COUNT) {
            writePartition();
        }

        receiver.getDisk().setSyncDelayNanos(Duration.ofMillis(30).toNanos());
        receiver.start();
        long deadlineNanos = cluster.getSimulator().getNowNanos() + CATCH_UP_TIMEOUT.toNanos();
        while (!isFollowingLog() && cluster.getSimulator().getNowNanos() < deadlineNanos) {
            writePartition();
            var _ = cluster.startWrite(receiver, PARTITION_COUNT, List.of(ShipmentCluster.createUpsert(0, 0, 0)));
        }

        assertThat(isFollowingLog()).as("whether the replica follows the log").isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 30})
    void catchesUpIfItsDiskIsFasterThanTheWrites(int latencyMillis) {
        assertCatchesUpDuringLargeWrites(Duration.ofMillis(latencyMillis));
    }

    @Test
    @ExpectedFailure(message = "[bytes of later snapshots]")
    void catchesUpIfItsDiskIsSlowerThanTheWrites() {
        // Whether one latency needs a further snapshot depends on the schedule.
        for (int latencyMillis : new int[] {55, 65, 75, 50, 60, 70}) {
            new PacedSnapshotTest().assertCatchesUpDuringLargeWrites(Duration.ofMillis(latencyMillis));
        }
    }

    private void assertCatchesUpDuringLargeWrites(Duration diskLatency) {
        receiver.getProcess().kill();
        cluster.runFor(Duration.ofSeconds(5));
        writeLargeRows(PARTITION_COUNT);

        receiver.start();
        receiver.getDisk().setLatencyNanos(diskLatency.toNanos());
        writeLargeRows(3 * PARTITION_COUNT);
        long restoredBytes = cluster.getCounter(receiver, Counter.RESTORED_BYTES);
        writeLargeRows(2 * PARTITION_COUNT);

        assertThat(cluster.getCounter(receiver, Counter.RESTORED_BYTES) - restoredBytes)
                .as("bytes of later snapshots")
                .isZero();

        RaftLog log = receiver.getProcess().getRaftLog();
        assertThat(log.getBaseIndex(0)).as("index of the last snapshot").isGreaterThan(PARTITION_COUNT);
        assertThat(log.getGroup(0).lastIndex() - log.getBaseIndex(0))
                .as("entries after the last snapshot")
                .isPositive();
    }

    private void writeLargeRows(int rowCount) {
        for (int index = 0; index < rowCount; index++) {
            var _ = cluster.startWrite(
                    cluster.getMachine(0),
                    index % PARTITION_COUNT,
                    List.of(ShipmentCluster.createUpsert(0, writeCount++, 10_000)));
            cluster.runFor(WRITE_INTERVAL);
        }
    }

    private void writePartition() {
        List<RowOperation> operations = IntStream.range(0, ROWS_PER_WRITE)
                .mapToObj(stop -> ShipmentCluster.createUpsert(stop, writeCount, 0))
                .toList();
        var _ = cluster.startWrite(cluster.getMachine(0), writeCount++ % PARTITION_COUNT, operations);
        cluster.runFor(WRITE_INTERVAL);
    }

    private boolean isFollowingLog() {
        RaftLog log = receiver.getProcess().getRaftLog();
        return log.getGroup(0).lastIndex() > Math.max(PARTITION_COUNT, log.getBaseIndex(0));
    }
}
