package io.rangeview.simulation.load;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.simulation.cluster.FeedTraffic;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.cluster.SteadyLoad;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Six nodes in three racks, of which the third is lost under load. All times are simulated. */
final class RackReturnTest {
    private static final int RANGE_COUNT = 8;

    private ShipmentCluster cluster;
    private List<Machine> lostMachines;
    private SteadyLoad load;

    @ParameterizedTest
    @ValueSource(ints = {7, 8})
    void returningRackFeedsItsOwnViewsAndFailsNoRequest(int featureVersion) {
        loseRack(featureVersion);
        var traffic = new FeedTraffic(cluster);

        lostMachines.forEach(Machine::start);
        lostMachines.forEach(load::connectTo);
        cluster.waitUntilHealthy();

        assertThat(cluster.getMachines())
                .filteredOn(machine -> !lostMachines.contains(machine))
                .allSatisfy(machine -> assertThat(traffic.countFramesBetween(machine, lostMachines))
                        .as("frames from %s", machine)
                        .isZero());
        assertThat(load.finishLoad()).isEmpty();
        cluster.assertConvergence(SteadyLoad.ROW_COUNT);
    }

    @Test
    void nodeThatReturnsAloneTakesTheFeedsOfItsRackFromOtherRacks() {
        loseRack(8);
        Machine machine = lostMachines.getFirst();

        machine.start();
        cluster.runFor(Duration.ofSeconds(12));

        assertThat(cluster.getStatus(machine).findView(DRIVER_VIEW.id()).readableRanges())
                .hasSize(RANGE_COUNT / 2);
        assertThat(load.finishLoad()).isEmpty();
    }

    private void loseRack(int featureVersion) {
        cluster = ShipmentCluster.createWithFeatureVersion(1, 6, RANGE_COUNT, featureVersion);
        cluster.createView(DRIVER_VIEW);
        cluster.getCluster().setCostFactor(1);
        lostMachines = List.of(cluster.getMachine(2), cluster.getMachine(5));
        load = new SteadyLoad(cluster);
        cluster.runFor(Duration.ofSeconds(6));
        lostMachines.forEach(load::disconnectFrom);
        lostMachines.forEach(Machine::crash);
        cluster.runFor(Duration.ofSeconds(20));
    }
}
