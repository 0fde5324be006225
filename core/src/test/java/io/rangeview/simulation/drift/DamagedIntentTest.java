package io.rangeview.simulation.drift;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static io.rangeview.simulation.cluster.ShipmentCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ScriptedCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.internal.IntentLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A one-node cluster loses the stored write of one part of a batch. */
final class DamagedIntentTest {
    private final ScriptedCluster cluster =
            new ScriptedCluster(1, Duration.ofDays(1), List.of(Shipments.TABLE, DRIVER_VIEW));
    private final Machine machine = cluster.getMachine(0);

    @Test
    void rowsOfALostPartAreRefusedUntilTheRangeIsRecovered() {
        cluster.allowDrift();
        machine.getDisk().setLatencyNanos(Duration.ofMillis(20).toNanos());
        long schemaVersion = machine.getMetadata().schema().version();
        List<PartitionWrite> parts = Stream.of(0, 1)
                .map(id -> new PartitionWrite(
                        Shipments.TABLE.id(),
                        schemaVersion,
                        List.of(Values.encodeInt(id)),
                        List.of(createUpsert(0, 1, 10)),
                        WriteTimestamp.NONE,
                        true))
                .toList();
        CompletableFuture<Throwable> batchFailure = new CompletableFuture<>();
        machine.callNode(node ->
                node.getDatabase().writeBatch(parts).whenComplete((_, failure) -> batchFailure.complete(failure)));
        for (int step = 0; step < 1000 && listIntentKeys().size() < 2; step++) {
            cluster.runFor(Duration.ofMillis(1));
        }
        WriteSet damage = new WriteSet();
        damage.delete(Family.ROWS, listIntentKeys().getLast());
        machine.getDisk().getBaseStore().write(damage);
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(batchFailure.getNow(null)).hasMessageContaining("the batch log are damaged");
        assertThatThrownBy(() -> cluster.countRows(0, Shipments.TABLE)).hasMessageContaining("is not available");

        var override = new MetadataCommand.OverrideRange(
                0, 0, machine.getMetadata().members().getFirst().getId(), true);
        cluster.callNode(0, node -> node.getMetadataService().submit(override));
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(cluster.countRows(0, Shipments.TABLE)).isEqualTo(1);
        assertThat(cluster.countRows(0, DRIVER_VIEW)).isEqualTo(1);
    }

    private List<byte[]> listIntentKeys() {
        List<byte[]> keys = new ArrayList<>();
        try (StoreIterator rows = machine.getDisk()
                .getBaseStore()
                .openIterator(Family.ROWS, new byte[0], new byte[] {-1}, false, false)) {
            while (rows.next()) {
                if (IntentLog.isIntentKey(rows.getKey())) {
                    keys.add(rows.getKey());
                }
            }
        }
        return keys;
    }
}
