package io.rangeview.simulation.move;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static io.rangeview.simulation.cluster.ShipmentCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.metrics.Counters.Counter;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shard has so many feeds that it installs each peer copy in several steps, between which rows move. */
final class PeerCopyInstallationTest {
    private static final int RANGE_COUNT = 64;
    private static final int ROW_COUNT = 200;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3, RANGE_COUNT);
    private final Machine target = cluster.getMachine(2);

    @BeforeEach
    void emptyTargetDisk() {
        cluster.createView(DRIVER_VIEW);
        for (int id = 0; id < ROW_COUNT; id++) {
            moveRow(id);
        }
        target.replaceDisk(new SimulatedDisk(cluster.getSimulator()));
        target.start();
        cluster.runFor(Duration.ofSeconds(1));
    }

    @Test
    void scansNoBaseRow() {
        moveRowsUntilCopyCount(RANGE_COUNT);

        cluster.assertConvergence(ROW_COUNT);
        assertThat(cluster.sumCounter(Counter.SCANNED_BASE_ROWS)).isZero();
    }

    @Test
    void rebuildsTheRemainingSegmentsAfterAPowerLossBetweenSteps() {
        moveRowsUntilCopyCount(RANGE_COUNT / 2);
        cluster.runFor(Duration.ofMillis(7));
        target.getDisk().getViewStore().flush();
        target.getProcess().cutPower();
        target.start();

        cluster.assertConvergence(ROW_COUNT);
        assertThat(cluster.sumCounter(Counter.SCANNED_BASE_ROWS)).isPositive();
    }

    private void moveRowsUntilCopyCount(int copyCount) {
        for (int count = 0; cluster.getCounter(target, Counter.PEER_COPIES) < copyCount; count++) {
            assertThat(count).as("writes before copy %d", copyCount).isLessThan(200 * ROW_COUNT);
            moveRow(count % ROW_COUNT);
        }
    }

    private void moveRow(int id) {
        int driver = cluster.getSimulator().getRandom().nextInt();
        cluster.waitFor(cluster.startWrite(cluster.getMachine(0), id, List.of(createUpsert(0, driver, 10))));
    }
}
