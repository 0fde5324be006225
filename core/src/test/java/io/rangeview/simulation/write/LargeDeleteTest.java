package io.rangeview.simulation.write;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static io.rangeview.simulation.cluster.ShipmentCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedClock;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.table.edit.PartitionEditor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Bounds the refusals that the cluster simulation accepts beside a delete of several steps. All times are simulated. */
final class LargeDeleteTest {
    private static final int STEP_COUNT = 10;
    private static final int ROW_COUNT = STEP_COUNT * PartitionEditor.MAX_DELETED_ROWS_PER_ENTRY;
    private static final Duration MAX_STEP_DURATION = Duration.ofMillis(20);

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3);
    private final Machine machine = cluster.getMachine(0);

    @Test
    void refusesWritesOnlyForTheDurationOfItsSteps() {
        cluster.createView(DRIVER_VIEW);
        cluster.waitFor(cluster.startWrite(
                machine,
                0,
                IntStream.range(0, ROW_COUNT)
                        .mapToObj(stop -> createUpsert(stop, 1, 1))
                        .toList()));
        cluster.runFor(Duration.ofSeconds(1));

        var _ = startWrite(1, new RowOperation.DeleteRow(List.of()));
        CompletableFuture<Void> concurrentWrite = writeLastRow();
        cluster.runFor(MAX_STEP_DURATION.multipliedBy(STEP_COUNT));

        assertThat(concurrentWrite.exceptionNow()).hasMessageContaining("an earlier delete");
        cluster.waitFor(writeLastRow());
        cluster.assertConvergence(1);
    }

    private CompletableFuture<Void> writeLastRow() {
        return startWrite(2, createUpsert(ROW_COUNT - 1, 2, 1));
    }

    private CompletableFuture<Void> startWrite(long writerId, RowOperation operation) {
        long nowMicros =
                SimulatedClock.START_WALL_CLOCK_MICROS + cluster.getSimulator().getNowNanos() / 1000;
        var write = new PartitionWrite(
                Shipments.TABLE.id(),
                machine.getMetadata().schema().version(),
                List.of(Values.encodeInt(0)),
                List.of(operation),
                WriteTimestamp.ofDriver(nowMicros + writerId, writerId),
                true);
        return cluster.call(machine, node -> node.getDatabase().write(write));
    }
}
