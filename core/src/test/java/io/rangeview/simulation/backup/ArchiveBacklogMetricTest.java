package io.rangeview.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.metrics.Counters;
import io.rangeview.simulation.cluster.ShipmentCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The status page shows this counter as the size of the change streams. */
final class ArchiveBacklogMetricTest {
    private final ShipmentCluster cluster = new ShipmentCluster(1, 3);

    @Test
    void archiveOfATableWithoutAStreamIsNoChangeStream() {
        ArchiveFixtures.startArchive(cluster);

        long maxBytes = 0;
        for (int second = 0; second < 30; second++) {
            cluster.writeRows(cluster.getMachine(0), 4, second, 100);
            cluster.runFor(Duration.ofSeconds(1));
            maxBytes = Math.max(maxBytes, cluster.sumCounter(Counters.Counter.CHANGE_STREAM_BYTES));
        }

        assertThat(maxBytes).as("highest size of the change streams").isZero();
    }
}
