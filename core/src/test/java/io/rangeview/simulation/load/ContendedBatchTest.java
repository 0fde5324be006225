package io.rangeview.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.PartitionWrite;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.ClusterFixtures;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Overload should refuse a batch, and not apply it after its driver has timed out. All times are simulated. */
final class ContendedBatchTest {
    /** A busy node, as in {@link SaturatedNodeTest}. */
    private static final int COST_FACTOR = 60;

    private static final Duration DRIVER_TIMEOUT = Duration.ofSeconds(2);

    @ParameterizedTest(name = "{0} batches of {1} partitions")
    @CsvSource({"500, 4", "4, 1000"})
    @ExpectedFailure(message = "[batches that were applied after the timeout]")
    void concurrentBatchesAreAppliedInTimeOrRefused(int batchCount, int partitionCount) {
        ShipmentCluster cluster = new ShipmentCluster(1, 3);
        cluster.getCluster().setCostFactor(COST_FACTOR);
        List<CompletableFuture<Void>> batches = IntStream.range(0, batchCount)
                .mapToObj(number -> startBatch(cluster, number, partitionCount))
                .toList();

        cluster.runFor(DRIVER_TIMEOUT);

        List<CompletableFuture<Void>> lateBatches =
                batches.stream().filter(batch -> !batch.isDone()).toList();
        long appliedCount = lateBatches.stream()
                .filter(batch -> ClusterFixtures.isSuccessful(cluster, batch))
                .count();
        assertThat(appliedCount)
                .as("batches that were applied after the timeout")
                .isZero();
    }

    private static CompletableFuture<Void> startBatch(ShipmentCluster cluster, int number, int partitionCount) {
        Machine coordinator = cluster.getMachine(number % 3);
        long schemaVersion = coordinator.getMetadata().schema().version();
        List<PartitionWrite> batch = IntStream.range(0, partitionCount)
                .mapToObj(id -> new PartitionWrite(
                        Shipments.TABLE.id(),
                        schemaVersion,
                        List.of(Values.encodeInt(id)),
                        List.of(ShipmentCluster.createUpsert(0, number, 10)),
                        WriteTimestamp.NONE,
                        true))
                .toList();
        return cluster.call(coordinator, node -> node.getDatabase().writeBatch(batch));
    }
}
