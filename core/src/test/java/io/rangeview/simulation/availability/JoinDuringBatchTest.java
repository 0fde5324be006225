package io.rangeview.simulation.availability;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.node.Node;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ScriptedCluster;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A second node joins a cluster of one while logged batches are in flight, and its copy never ends. */
final class JoinDuringBatchTest {
    private static final int CLIENT_COUNT = 8;

    private final ScriptedCluster cluster =
            new ScriptedCluster(1, Duration.ofDays(1), List.of(Shipments.TABLE, DRIVER_VIEW));
    private final Machine founder = cluster.getMachine(0);

    @Test
    void readsContinueWhileWritesAreRefused() {
        cluster.getCluster().getNetwork().blockChannel(Channel.SNAPSHOT);
        List<CompletableFuture<Void>> clients = IntStream.range(0, CLIENT_COUNT)
                .mapToObj(this::writeUntilFailure)
                .toList();
        cluster.runFor(Duration.ofMillis(50));

        cluster.addMachine();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(founder.getMetadata().acceptsSingleCopy()).isFalse();
        assertThat(clients).allMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(cluster.countRows(0, Shipments.TABLE)).isEqualTo(2 * CLIENT_COUNT);
        assertThat(cluster.countRows(0, DRIVER_VIEW)).isEqualTo(2 * CLIENT_COUNT);
    }

    private CompletableFuture<Void> writeUntilFailure(int clientIndex) {
        long schemaVersion = founder.getMetadata().schema().version();
        List<PartitionWrite> batch = Stream.of(clientIndex, clientIndex + CLIENT_COUNT)
                .map(id -> new PartitionWrite(
                        Shipments.TABLE.id(),
                        schemaVersion,
                        List.of(Values.encodeInt(id)),
                        List.of(ShipmentCluster.createUpsert(0, 1, 10)),
                        WriteTimestamp.NONE,
                        true))
                .toList();
        CompletableFuture<Node> node = new CompletableFuture<>();
        founder.callNode(node::complete);
        return node.thenCompose(started -> started.getDatabase().writeBatch(batch))
                .thenCompose(_ -> writeUntilFailure(clientIndex));
    }
}
