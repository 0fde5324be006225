package io.rangeview.simulation.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.metrics.Counters.Counter;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.Values;
import io.rangeview.simulation.RetainedBytes;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.transport.Channel;
import io.rangeview.view.stream.StreamEvent;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CatchUpTest {
    private static final int VIEW_COUNT = 4;
    private static final int ROW_COUNT = 1_000;
    private static final long WRITE_INTERVAL_NANOS = 8_000_000;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3);

    /** A source has 16 feeds for the node, and can read chunks of 6 rows for only a part of their changes. */
    @Test
    void becomesReadableAlthoughAllCatchUpsTogetherCannotKeepUpWithTheWrites() {
        IntStream.range(0, VIEW_COUNT).forEach(index -> cluster.createView(Shipments.createDriverView(2 + index)));
        Machine lagging = cluster.getMachine(2);
        for (Machine machine : cluster.getMachines()) {
            machine.getDisk().setLatencyNanos(Duration.ofMillis(60).toNanos());
            machine.callNode(node -> node.getFaultInjector().setChunkDivisor(171));
        }
        writeRepeatedly(0);

        lagging.callNode(node -> node.getFaultInjector().dropMessages(Channel.FEED_SUBSCRIBER, Integer.MAX_VALUE));
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(countReadableRanges(lagging)).isZero();

        lagging.callNode(node -> node.getFaultInjector().dropMessages(Channel.FEED_SUBSCRIBER, 0));

        cluster.waitUntil(
                "the node can serve all views",
                () -> countReadableRanges(lagging) == VIEW_COUNT * ShipmentCluster.RANGE_COUNT);
    }

    /** The node has applied the rows' entries before its crash, and its view store has not flushed them. */
    @Test
    void readsBaseRowsThroughTheCache() {
        cluster.createView(ShipmentCluster.DRIVER_VIEW);
        Machine lagging = cluster.getMachine(2);
        lagging.getDisk().getViewStore().flush();
        lagging.getDisk().getViewStore().setAutomaticFlushProbability(0);
        cluster.writeRows(cluster.getMachine(0), 10, 1, 100);
        cluster.assertConvergence(10);
        lagging.getDisk().getBaseStore().flush();
        lagging.crash();
        long initialCount = countCachingSnapshots();

        lagging.start();
        cluster.assertConvergence(10);

        assertThat(cluster.sumCounter(Counter.CATCH_UP_ROWS)).isPositive();
        assertThat(countCachingSnapshots()).isGreaterThan(initialCount);
    }

    private long countCachingSnapshots() {
        return cluster.getMachines().stream()
                .mapToLong(machine -> machine.getDisk().getBaseStore().getCachingSnapshotCount())
                .sum();
    }

    /** The deltas of the write exceed what live frames carry, so every feed catches up over the row. */
    @Test
    void queuesOneOversizedRowForEachStream() {
        ShipmentCluster largeCluster = new ShipmentCluster(1, 3, 1, 16 << 20, ShipmentCluster.LARGE_LOG_OPTIONS);
        IntStream.range(0, 8).forEach(index -> largeCluster.createView(Shipments.createDriverView(2 + index)));
        largeCluster
                .getMachines()
                .forEach(machine ->
                        machine.getDisk().setLatencyNanos(Duration.ofMillis(20).toNanos()));
        largeCluster.writeRows(largeCluster.getMachine(0), 1, 1, 7 << 20);

        long maxFrameCount = 0;
        for (int sampleCount = 0; sampleCount < 20; sampleCount++) {
            largeCluster.runFor(Duration.ofMillis(10));
            maxFrameCount = Math.max(
                    maxFrameCount, RetainedBytes.countInstances(largeCluster.getMachines(), StreamEvent.Frame.class));
        }
        assertThat(maxFrameCount).as("queued frames of the three streams").isLessThanOrEqualTo(3);
        largeCluster.assertConvergence(1);
        assertThat(largeCluster.sumCounter(Counter.CATCH_UP_ROWS)).isPositive();
    }

    /** The read and the write of a chunk each take 20 ms, so a node with one permit delivers at most one in 30 ms. */
    @Test
    void allShardsOfANodeSendOneOversizedRowAtATime() {
        int rowCount = 4;
        ShipmentCluster largeCluster = new ShipmentCluster(
                1,
                new ClusterIdentity(new UUID(0, 1), "scripted", 8, 4, 3),
                ShipmentCluster.createOptions(Duration.ofHours(1), 4 << 20),
                ShipmentCluster.LARGE_LOG_OPTIONS);
        largeCluster.createView(Shipments.createDriverView(2));
        Machine coordinator = largeCluster.getMachine(0);
        for (int id = 0; id < rowCount; id++) {
            largeCluster.waitFor(
                    largeCluster.startWrite(coordinator, id, List.of(ShipmentCluster.createUpsert(0, 1, 7 << 20))));
            largeCluster.runFor(Duration.ofSeconds(1));
        }
        largeCluster
                .getMachines()
                .forEach(machine ->
                        machine.getDisk().setLatencyNanos(Duration.ofMillis(20).toNanos()));

        var newDriver = new RowOperation.Assignment(Shipments.DRIVER, Values.encodeInt(2));
        RowOperation move =
                new RowOperation.Upsert(List.of(Values.encodeInt(0)), true, List.of(newDriver), List.of(), 0);
        IntStream.range(0, rowCount).forEach(id -> largeCluster.startWrite(coordinator, id, List.of(move)));
        LongSummaryStatistics chunkCounts = new LongSummaryStatistics();
        while (chunkCounts.getCount() < 50) {
            long initialMutationCount = largeCluster.sumCounter(Counter.CATCH_UP_ROWS);
            largeCluster.runFor(Duration.ofMillis(30));
            // Each chunk has a delete and a put.
            chunkCounts.accept((largeCluster.sumCounter(Counter.CATCH_UP_ROWS) - initialMutationCount) / 2);
        }

        assertThat(chunkCounts.getMax()).as("chunks of three nodes in 30 ms").isLessThanOrEqualTo(3);
        assertThat(chunkCounts.getSum())
                .as("chunks before any permit has timed out")
                .isEqualTo(3L * rowCount);
        largeCluster.assertConvergence(rowCount);
    }

    private void writeRepeatedly(int number) {
        cluster.startWrite(
                cluster.getMachine(0), number % ROW_COUNT, List.of(ShipmentCluster.createUpsert(0, number, 10)));
        cluster.getSimulator().schedule(WRITE_INTERVAL_NANOS, () -> writeRepeatedly(number + 1));
    }

    private static int countReadableRanges(Machine machine) {
        return machine.getStatus().views().stream()
                .mapToInt(view -> view.readableRanges().size())
                .sum();
    }
}
