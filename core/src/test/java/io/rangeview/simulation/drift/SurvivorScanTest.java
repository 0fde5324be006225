package io.rangeview.simulation.drift;

import static io.rangeview.simulation.cluster.ClusterFixtures.findReplica;
import static io.rangeview.simulation.cluster.ClusterFixtures.isSuccessful;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.node.NodeOptions;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.row.LargeCells;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Two of three replicas die before their delta chains have confirmed the last write, so the survivor scans its rows. */
final class SurvivorScanTest {
    private static final int LARGE_ROW_COUNT = 100;
    private static final int MANIFEST_BYTES = 20_000;

    private final ShipmentCluster cluster = new ShipmentCluster(
            1,
            new ClusterIdentity(new UUID(0, 1), "scripted", 1, 1, 5, ReplicaLayout.TWO_WITNESSES),
            NodeOptions.DEFAULT,
            ShipmentCluster.LARGE_LOG_OPTIONS);
    private final Machine leader = findReplica(cluster, 0, 0);
    private final Machine survivor = findReplica(cluster, 0, 2);

    @Test
    void readsNoLargeCell() {
        cluster.writeRows(leader, LARGE_ROW_COUNT, 1, MANIFEST_BYTES);
        cluster.runFor(Duration.ofSeconds(2));
        long startBytes = survivor.getDisk().getBaseStore().getReadBytes();

        updateRowAndKillOtherReplicas();
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(survivor.getDisk().getBaseStore().getReadBytes() - startBytes)
                .as("bytes read")
                .isLessThan(LARGE_ROW_COUNT * MANIFEST_BYTES / 10);
        assertThat(isSuccessful(cluster, cluster.startRead(survivor, Shipments.TABLE, 0, false)))
                .isTrue();
    }

    @Test
    void refusesARowWhoseLargeCellIsDamaged() {
        cluster.writeRows(leader, 2, 1, MANIFEST_BYTES);
        cluster.runFor(Duration.ofSeconds(2));
        byte[] rowKey =
                RowKeys.encodeRowKey(Shipments.TABLE, List.of(Values.encodeInt(1)), List.of(Values.encodeInt(0)));
        byte[] damagedValue = new byte[MANIFEST_BYTES];
        Arrays.fill(damagedValue, (byte) 1);
        WriteSet writes = new WriteSet();
        writes.put(Family.LARGE_CELLS, LargeCells.encodeKey(rowKey, Shipments.MANIFEST), damagedValue);
        survivor.getDisk().getBaseStore().write(writes);

        updateRowAndKillOtherReplicas();
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(isSuccessful(cluster, cluster.startRead(survivor, Shipments.TABLE, 0, false)))
                .isFalse();
    }

    private void updateRowAndKillOtherReplicas() {
        cluster.getCluster().getNetwork().setFilter((_, _, channel, _) -> channel == Channel.CHAIN);
        cluster.waitFor(cluster.startWrite(leader, 0, List.of(ShipmentCluster.createUpsert(0, 2, 10))));
        cluster.runFor(Duration.ofMillis(300));
        findReplica(cluster, 0, 1).crash();
        leader.crash();
        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
    }
}
