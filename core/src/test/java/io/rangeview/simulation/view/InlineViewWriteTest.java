package io.rangeview.simulation.view;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.runtime.Urgency;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class InlineViewWriteTest {
    private final ShipmentCluster cluster = new ShipmentCluster(1, 3);

    /** A worker's task waits for the simulated disk, and the loop does not. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void loopStoresAViewRowItselfUnlessTheStoreHasNoRoom(boolean isStoreFull) {
        cluster.createView(DRIVER_VIEW);
        cluster.getCluster().setInlineUrgencies(Set.of(Urgency.values()));
        Machine machine = cluster.getMachine(0);
        cluster.writeRows(machine, 1, 0, 10);
        cluster.runFor(Duration.ofSeconds(1));
        machine.getDisk().getViewStore().setNearWriteStall(isStoreFull);
        machine.getDisk().setLatencyNanos(Duration.ofMillis(200).toNanos());

        var _ = cluster.startWrite(machine, 0, List.of(ShipmentCluster.createUpsert(1, 0, 10)));
        cluster.waitUntil(
                "the base replica has the row",
                () -> cluster.listStoredRows(machine, Shipments.TABLE).size() == 2);
        cluster.runFor(Duration.ofMillis(50));

        assertThat(cluster.listStoredRows(machine, DRIVER_VIEW)).hasSize(isStoreFull ? 1 : 2);
        cluster.runFor(Duration.ofSeconds(1));
        cluster.assertViewEqualsBase();
    }
}
