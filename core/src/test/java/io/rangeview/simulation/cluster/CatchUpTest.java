package io.rangeview.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.simulation.model.Shipments;
import io.rangeview.transport.Channel;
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
