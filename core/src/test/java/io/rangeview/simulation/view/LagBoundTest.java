package io.rangeview.simulation.view;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.simulation.cluster.ClusterFixtures;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The bound of a view's lag, on which the alerts rely, while its base range has no majority. */
final class LagBoundTest {
    private static final Duration OUTAGE_DURATION = Duration.ofSeconds(30);

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);
    private final Machine survivor = cluster.getMachine(0);

    @Test
    void growsAgainAfterARestart() {
        cluster.createView(DRIVER_VIEW);
        cluster.writeRows(survivor, 4, 1, 10);
        ClusterFixtures.listOthers(cluster, survivor).forEach(Machine::crash);
        cluster.runFor(OUTAGE_DURATION);
        assertThat(getLagBound()).isGreaterThan(OUTAGE_DURATION.dividedBy(2));

        survivor.getDisk().getViewStore().flush();
        survivor.stop();
        survivor.start();
        cluster.runFor(OUTAGE_DURATION);

        assertThat(getLagBound()).as("lag bound after the restart").isGreaterThan(OUTAGE_DURATION.dividedBy(2));
    }

    private Duration getLagBound() {
        return Duration.ofMillis(
                cluster.getStatus(survivor).findView(DRIVER_VIEW.id()).oldestProofAgeMillis());
    }
}
