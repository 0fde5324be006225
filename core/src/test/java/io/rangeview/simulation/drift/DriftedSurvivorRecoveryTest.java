package io.rangeview.simulation.drift;

import static io.rangeview.simulation.cluster.ClusterFixtures.findReplica;
import static io.rangeview.simulation.cluster.ClusterFixtures.getNodeId;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.node.NodeOptions;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Tokens;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sole survivor finds that it has drifted, so it can send no snapshot. Other ranges fill its log before the intact replicas return. */
final class DriftedSurvivorRecoveryTest {
    private final ShipmentCluster cluster = new ShipmentCluster(
            1,
            new ClusterIdentity(new UUID(0, 1), "scripted", 8, 1, 7, ReplicaLayout.TWO_WITNESSES),
            NodeOptions.DEFAULT,
            SimulatedProcess.SMALL_LOG_OPTIONS);
    private final int range = getRange(0);
    private final List<Machine> intactReplicas =
            List.of(findReplica(cluster, range, 0), findReplica(cluster, range, 1));
    private final Machine survivor = findReplica(cluster, range, 2);

    /** The survivor restarts before it can have found its drift, afterwards, or never. */
    @ParameterizedTest
    @ValueSource(ints = {0, 15, -1})
    void returningReplicasReplayTheLogAndReplaceTheSurvivor(int restartSeconds) {
        cluster.writeRows(survivor, 1, 1, 10);
        cluster.runFor(Duration.ofSeconds(2));
        WriteSet writes = new WriteSet();
        List<byte[]> zero = List.of(Values.encodeInt(0));
        writes.delete(Family.ROWS, RowKeys.encodeRowKey(Shipments.TABLE, zero, zero));
        survivor.getDisk().getBaseStore().write(writes);
        cluster.getCluster().getNetwork().setFilter((_, _, channel, _) -> channel == Channel.CHAIN);
        cluster.writeRows(survivor, 1, 2, 10);
        cluster.runFor(Duration.ofMillis(300));
        intactReplicas.forEach(Machine::crash);
        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
        if (restartSeconds >= 0) {
            cluster.runFor(Duration.ofSeconds(restartSeconds));
            survivor.getDisk().getBaseStore().flush();
            survivor.crash();
            survivor.start();
        }
        cluster.runFor(Duration.ofSeconds(15));
        fillLogOfSurvivor();

        intactReplicas.forEach(Machine::start);
        cluster.runFor(Duration.ofMinutes(2));

        assertThat(ShipmentCluster.listValues(
                        ModelRow.decodeRows(
                                Shipments.TABLE,
                                cluster.waitFor(cluster.startRead(survivor, Shipments.TABLE, range, true))),
                        Shipments.DRIVER))
                .containsExactly(2);
        cluster.waitUntilHealthy();
    }

    private void fillLogOfSurvivor() {
        ClusterMetadata metadata = cluster.getCluster().getLatestMetadata();
        int busyId = IntStream.range(1, 1000)
                .filter(id -> getRange(id) != range)
                .filter(id -> metadata.ranges().get(getRange(id)).getVoters().contains(getNodeId(survivor)))
                .boxed()
                .min(Comparator.comparingLong(id -> intactReplicas.stream()
                        .filter(dead ->
                                metadata.ranges().get(getRange(id)).getVoters().contains(getNodeId(dead)))
                        .count()))
                .orElseThrow();
        for (int writeIndex = 0; writeIndex < 400; writeIndex++) {
            cluster.waitFor(cluster.startWrite(survivor, busyId, List.of(ShipmentCluster.createUpsert(0, 1, 4000))));
            cluster.runFor(Duration.ofMillis(20));
        }
    }

    private int getRange(int id) {
        return cluster.getCluster().getLatestMetadata().getLayout().getRange(Tokens.computeToken(Values.encodeInt(id)));
    }
}
