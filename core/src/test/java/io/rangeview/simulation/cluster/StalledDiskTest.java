package io.rangeview.simulation.cluster;

import static io.rangeview.simulation.cluster.BackupFixtures.getMetadata;
import static io.rangeview.simulation.cluster.ClusterFixtures.findMetadataLeader;
import static io.rangeview.simulation.cluster.ClusterFixtures.getNodeId;
import static io.rangeview.simulation.cluster.ClusterFixtures.listOthers;
import static io.rangeview.simulation.cluster.ShipmentCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.simulation.model.Shipments;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node whose disk calls do not return, while its event loop and network work. */
final class StalledDiskTest {
    private static final long STALL_NANOS = Duration.ofDays(1).toNanos();

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3, 8);

    @Test
    @ExpectedFailure(message = "[ranges without a leader]")
    void otherTwoNodesElectLeadersAfterOneOfThemRestarts() {
        Machine restarted = cluster.getMachine(0);
        cluster.getMachine(2).getDisk().setLatencyNanos(STALL_NANOS);
        for (int id = 0; id < 200; id++) {
            var _ = cluster.startWrite(restarted, id, List.of(createUpsert(0, 1, 10)));
            cluster.runFor(Duration.ofMillis(100));
        }

        restarted.getProcess().kill();
        restarted.start();
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(cluster.getStatus(cluster.getMachine(1)).replicas())
                .filteredOn(replica -> replica.leaderId() == 0)
                .as("ranges without a leader")
                .isEmpty();
    }

    @Test
    @ExpectedFailure(message = "[replicas of the new node]")
    void newNodeGetsItsShareWhileTheMetadataLeaderIsStalled() {
        Machine leader = findMetadataLeader(cluster);
        leader.getDisk().setLatencyNanos(STALL_NANOS);
        Machine intact = listOthers(cluster, leader).getFirst();
        intact.callNode(node -> node.getDatabase().changeSchema(schema -> schema.withTable(Shipments.createTable(2))));
        cluster.runFor(Duration.ofSeconds(20));

        Machine added = cluster.getCluster().addMachine();
        added.start();
        cluster.runFor(Duration.ofMinutes(2));

        assertThat(getMetadata(cluster).findMember(getNodeId(added))).isNotNull();
        assertThat(cluster.getStatus(added).replicas())
                .as("replicas of the new node")
                .isNotEmpty();
    }
}
