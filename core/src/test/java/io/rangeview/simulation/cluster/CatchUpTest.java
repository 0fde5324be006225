package io.rangeview.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.metrics.Counters.Counter;
import io.rangeview.simulation.RetainedBytes;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.transport.Channel;
import io.rangeview.view.stream.StreamEvent;
import java.time.Duration;
import java.util.List;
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
