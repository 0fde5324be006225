package io.rangeview.simulation.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.simulation.SimulatedStore;
import io.rangeview.simulation.cluster.ShipmentCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class IdleViewFlushTest {
    @Test
    void flushesTheViewStoreAMinuteAfterItsOwnLastFlush() {
        ShipmentCluster cluster = new ShipmentCluster(1, 3);
        cluster.createView(ShipmentCluster.DRIVER_VIEW);
        SimulatedStore store = cluster.getMachine(0).getDisk().getViewStore();
        store.setAutomaticFlushProbability(0);
        cluster.runFor(Duration.ofSeconds(40));
        store.flush();
        long flushCount = store.getFlushCount();

        cluster.runFor(Duration.ofSeconds(55));
        assertThat(store.getFlushCount()).as("flushes after 55 s").isEqualTo(flushCount);

        cluster.runFor(Duration.ofSeconds(10));
        assertThat(store.getFlushCount()).as("flushes after 65 s").isEqualTo(flushCount + 1);
    }
}
