package io.rangeview.simulation.availability;

import static io.rangeview.simulation.cluster.ClusterFixtures.listFailedReads;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.node.NodeOptions;
import io.rangeview.schema.RangeLayout;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.Family;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.replica.RangeSalvage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node with {@code disk_is_never_restored} restarts just after another has died. Its Raft log is intact, and trimmed. */
final class LostRangeStateTest {
    private final ShipmentCluster cluster =
            new ShipmentCluster(1, 3, 1, NodeOptions.DEFAULT.queueBytes(), SimulatedProcess.SMALL_LOG_OPTIONS);
    private final Machine survivor = cluster.getMachine(0);
    private final Machine restarted = cluster.getMachine(1);

    @BeforeEach
    void killTwoNodes() {
        for (int driver = 0; driver < 10; driver++) {
            cluster.runFor(Duration.ofSeconds(5));
            cluster.writeRows(survivor, 10, driver, 8_000);
        }
        assertThat(restarted.getProcess().getRaftLog().getBaseIndex(0)).isPositive();
        cluster.getMachine(2).getProcess().kill();
        restarted.getProcess().kill();
        restarted.declareDiskNeverRestored();
    }

    @Test
    void rangeContinuesWithAnIntactState() {
        assertThat(listFailedReadsAfterRestart()).isEmpty();
    }

    @Test
    void rangeContinuesWithAnUnreadableState() {
        WriteSet writes = new WriteSet();
        for (Family family : Family.values()) {
            writes.deleteRange(family, new byte[0], RangeBounds.getEndOfKeys());
        }
        writes.addAll(RangeSalvage.planLostState(new RangeKeyspace(new RangeLayout(1), 0), 0));
        restarted.getDisk().getBaseStore().write(writes);
        restarted.getDisk().getBaseStore().flush();

        assertThat(listFailedReadsAfterRestart()).as("failed reads").isEmpty();
    }

    private List<String> listFailedReadsAfterRestart() {
        restarted.start();
        cluster.runFor(Duration.ofSeconds(50));
        return listFailedReads(cluster, survivor, Shipments.TABLE);
    }
}
