package io.rangeview.simulation.drift;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Two of three replicas skip the same update, as they might through one bug of the compiler. */
final class IdenticalDriftTest {
    private static final int OLD_DRIVER = 1;
    private static final int NEW_DRIVER = 2;

    @Test
    @ExpectedFailure(message = "[drivers after the acknowledged update]")
    void twoReplicasThatSkipAnUpdateDoNotOutvoteTheThird() {
        ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);
        Machine intactMachine = cluster.getMachine(0);
        cluster.writeRows(intactMachine, 1, OLD_DRIVER, 10);
        cluster.runFor(Duration.ofSeconds(5));
        cluster.getMachines().subList(1, 3).forEach(Machine::skipWrite);
        cluster.runFor(Duration.ofMillis(100));

        CompletableFuture<Void> update =
                cluster.startWrite(intactMachine, 0, List.of(ShipmentCluster.createUpsert(0, NEW_DRIVER, 10)));
        cluster.runFor(Duration.ofMinutes(1));

        assertThat(update).isDone();
        assertThat(ShipmentCluster.listValues(cluster.listStoredRows(intactMachine, Shipments.TABLE), Shipments.DRIVER))
                .as("drivers after the acknowledged update")
                .hasSize(1)
                .allMatch(driver -> driver == NEW_DRIVER || update.isCompletedExceptionally());
    }
}
