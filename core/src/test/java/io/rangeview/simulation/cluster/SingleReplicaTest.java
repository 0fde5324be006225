package io.rangeview.simulation.cluster;

import static io.rangeview.simulation.cluster.ClusterFixtures.getNodeId;
import static io.rangeview.simulation.cluster.ClusterFixtures.isSuccessful;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Ranges with one replica, in a cluster of several nodes. */
final class SingleReplicaTest {
    @Test
    void overriddenRangeRefusesWritesUntilItHasASecondReplica() {
        ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);
        Machine survivor = cluster.getMachine(0);
        setSnapshotsDropped(cluster, true);
        var override = new MetadataCommand.OverrideRange(0, 0, getNodeId(survivor), true);
        cluster.waitFor(cluster.call(survivor, node -> node.getMetadataService().submit(override)));
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(ClusterFixtures.listFailedReads(cluster, survivor, Shipments.TABLE))
                .isEmpty();
        assertThat(isSuccessful(
                        cluster, cluster.startWrite(survivor, 0, List.of(ShipmentCluster.createUpsert(0, 1, 10)))))
                .isFalse();

        setSnapshotsDropped(cluster, false);
        cluster.waitUntilHealthy();
        cluster.writeRows(survivor, 10, 1, 10);
    }

    @Test
    void addedNodesAreJoiningUntilEveryRangeHasTheirReplicas() {
        ScriptedCluster cluster = new ScriptedCluster(1, Duration.ofDays(1), List.of(Shipments.TABLE));
        Machine founder = cluster.getMachine(0);
        cluster.addMachine();
        cluster.addMachine();

        cluster.waitUntil("both nodes have joined", Duration.ofSeconds(60), () -> {
            int joinedCount = founder.getMetadata().countJoinedMembers();
            assertThat(founder.getMetadata().getReplicas(0)).hasSize(joinedCount);
            assertThat(founder.getMetadata().acceptsSingleCopy()).isEqualTo(joinedCount == 1);
            return joinedCount == 3;
        });
    }

    private static void setSnapshotsDropped(ShipmentCluster cluster, boolean isDropped) {
        cluster.getCluster().getNetwork().setFilter((_, _, channel, _) -> isDropped && channel == Channel.SNAPSHOT);
    }
}
