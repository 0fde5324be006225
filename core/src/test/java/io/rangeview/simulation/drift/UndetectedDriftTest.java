package io.rangeview.simulation.drift;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.ScriptedCluster;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A stored row changes under valid checksums, and no repair has scanned it yet. */
final class UndetectedDriftTest {
    @Test
    @ExpectedFailure(message = "[row counts through each node]")
    void serialReadReturnsARowThatOneReplicaHasLost() {
        var cluster = new ScriptedCluster(3, Duration.ofDays(1), List.of(Shipments.TABLE));
        List<byte[]> key = List.of(Values.encodeInt(0));
        cluster.write(Shipments.TABLE, key, List.of(ShipmentCluster.createUpsert(0, 1, 10)));
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(countRowsThroughEachNode(cluster)).containsOnly(1);
        cluster.allowDrift();
        WriteSet damage = new WriteSet();
        damage.delete(Family.ROWS, RowKeys.encodeRowKey(Shipments.TABLE, key, key));

        cluster.getMachine(cluster.findLeaderIndex()).getDisk().getBaseStore().write(damage);

        assertThat(countRowsThroughEachNode(cluster))
                .as("row counts through each node")
                .containsOnly(1);
    }

    private static List<Integer> countRowsThroughEachNode(ScriptedCluster cluster) {
        return IntStream.range(0, 3)
                .mapToObj(index -> cluster.countRows(index, Shipments.TABLE))
                .toList();
    }
}
