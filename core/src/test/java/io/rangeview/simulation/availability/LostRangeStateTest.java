package io.rangeview.simulation.availability;

import static io.rangeview.simulation.cluster.ClusterFixtures.getNodeId;
import static io.rangeview.simulation.cluster.ClusterFixtures.listFailedReads;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.node.NodeOptions;
import io.rangeview.schema.RangeLayout;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.cluster.ClusterFixtures;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.Family;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.replica.RangeSalvage;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node with {@code disk_is_never_restored} restarts just after another has died. Its Raft log is intact, and trimmed. */
final class LostRangeStateTest {
    private final ShipmentCluster cluster =
            new ShipmentCluster(1, 3, 1, NodeOptions.DEFAULT.queueBytes(), SimulatedProcess.SMALL_LOG_OPTIONS);
    private final Machine survivor = cluster.getMachine(0);
    private final Machine restarted = cluster.getMachine(1);

    private void killTwoNodes(boolean isSurvivorBehind) {
        for (int driver = 0; driver < 10; driver++) {
            cluster.runFor(Duration.ofSeconds(5));
            cluster.writeRows(survivor, 10, driver, 8_000);
        }
        assertThat(restarted.getProcess().getRaftLog().getBaseIndex(0)).isPositive();
        if (isSurvivorBehind) {
            long survivorId = getNodeId(survivor);
            cluster.getCluster()
                    .getNetwork()
                    .setFilter((senderId, receiverId, channel, _) ->
                            channel == Channel.RAFT && (senderId == survivorId || receiverId == survivorId));
            cluster.runFor(Duration.ofSeconds(2));
            cluster.writeRows(restarted, 1, 10, 10);
            cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
        }
        cluster.getMachine(2).getProcess().kill();
        restarted.getProcess().kill();
        restarted.declareDiskNeverRestored();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rangeContinuesWithAnIntactState(boolean isSurvivorBehind) {
        killTwoNodes(isSurvivorBehind);

        assertThat(listFailedReadsAfterRestart()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rangeContinuesWithAnUnreadableState(boolean isSurvivorBehind) {
        killTwoNodes(isSurvivorBehind);
        WriteSet writes = new WriteSet();
        for (Family family : Family.values()) {
            writes.deleteRange(family, new byte[0], RangeBounds.getEndOfKeys());
        }
        writes.addAll(RangeSalvage.planLostState(new RangeKeyspace(new RangeLayout(1), 0), 0));
        restarted.getDisk().getBaseStore().write(writes);
        restarted.getDisk().getBaseStore().flush();

        assertThat(listFailedReadsAfterRestart()).as("failed reads").isEmpty();
        assertThat(ShipmentCluster.listValues(
                        ClusterFixtures.readRange(cluster, survivor, Shipments.TABLE, 0), Shipments.DRIVER))
                .hasSize(10)
                .contains(isSurvivorBehind ? 10 : 9);
    }

    private List<String> listFailedReadsAfterRestart() {
        restarted.start();
        cluster.runFor(Duration.ofSeconds(50));
        return listFailedReads(cluster, survivor, Shipments.TABLE);
    }
}
