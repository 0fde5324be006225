package io.rangeview.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.Condition;
import io.rangeview.request.Conditions;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A large cluster sends commit indexes in rounds, but a follower must apply a condition before its client gets the answer. All times are simulated. */
class DeferredCommitTest {
    private static final int NODE_COUNT = 24;

    private final ShipmentCluster cluster = new ShipmentCluster(1, NODE_COUNT, 64);

    @Test
    void aConditionWaitsForNoRoundOfDeferredMessages() {
        cluster.createView(ShipmentCluster.DRIVER_VIEW);
        cluster.getMachines().forEach(machine -> machine.getDisk().setLatencyNanos(100_000));
        long maxNanos = 0;

        for (int id = 0; id < 400; id++) {
            long startNanos = cluster.getSimulator().getNowNanos();
            assertThat(insertIfAbsent(cluster.getMachine(id % NODE_COUNT), id)).isTrue();
            maxNanos = Math.max(maxNanos, cluster.getSimulator().getNowNanos() - startNanos);
        }

        assertThat(Duration.ofNanos(maxNanos)).isLessThan(Duration.ofMillis(5));
    }

    private boolean insertIfAbsent(Machine coordinator, int id) {
        var upsert = ShipmentCluster.createUpsert(0, id, 10);
        PartitionWrite write = new PartitionWrite(
                        Shipments.TABLE.id(),
                        coordinator.getMetadata().schema().version(),
                        List.of(Values.encodeInt(id)),
                        List.of(upsert),
                        WriteTimestamp.NONE,
                        true)
                .withConditions(new Conditions(
                        List.of(new Condition.RowExists(List.of(Values.encodeInt(0)), false)), List.of()));
        return cluster.waitFor(
                        cluster.call(coordinator, node -> node.getDatabase().writeIf(write)))
                .isApplied();
    }
}
