package io.rangeview.simulation.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.stream.ChangeCursor;
import io.rangeview.request.stream.ChangeOperation;
import io.rangeview.request.stream.ChangeRequest;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.cluster.ClusterFixtures;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.table.stream.ResultChange;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A consumer has read changes that an earlier copy of the cluster's disks lacks. That copy then replaces the cluster. */
final class ReplacedClusterCursorTest {
    private static final int ROW_COUNT = 50;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);
    private final Machine machine = cluster.getMachine(0);

    @Test
    void cursorExpiresOrReturnsAllLaterChanges() {
        Table table = ChangeStreams.setEnabled(Shipments.TABLE, true);
        cluster.waitFor(cluster.call(
                machine, node -> node.getDatabase().changeSchema(schema -> schema.withTables(List.of(table)))));
        cluster.runFor(Duration.ofSeconds(2));
        List<SimulatedDisk> copies = cluster.getMachines().stream()
                .map(other -> other.getDisk().copy())
                .toList();
        cluster.writeRows(machine, 20, 1, 10);
        Schema schema = machine.getMetadata().schema();
        ChangeCursor earliestCursor =
                ResultChange.createEarliestCursor(schema, schema.findTable(table.id()), new RangeLayout(1), 0);
        ChangeCursor cursor =
                cluster.waitFor(startChangeRead(earliestCursor)).getLast().cursor();

        for (int index = 0; index < copies.size(); index++) {
            cluster.getMachine(index).replaceDisk(copies.get(index));
            cluster.getMachine(index).setOldDiskDetectionRequired(false);
        }
        cluster.getMachines().forEach(Machine::start);
        cluster.waitUntilHealthy();
        cluster.writeRows(machine, ROW_COUNT, 2, 10);

        CompletableFuture<List<ResultChange>> read = startChangeRead(cursor);
        if (ClusterFixtures.isSuccessful(cluster, read)) {
            assertThat(read.join().stream()
                            .filter(change -> change.operation() == ChangeOperation.INSERT)
                            .count())
                    .as("changes after the replacement")
                    .isEqualTo(ROW_COUNT);
        } else {
            assertThat(read.exceptionNow()).hasMessageContaining("The cursor has expired");
        }
    }

    private CompletableFuture<List<ResultChange>> startChangeRead(ChangeCursor cursor) {
        ChangeRequest request =
                ResultChange.createRequest(machine.getMetadata().schema(), Shipments.TABLE, cursor, 1000);
        return cluster.call(machine, node -> node.getDatabase().readChanges(request))
                .thenApply(result -> ResultChange.decodeRows(Shipments.TABLE, result));
    }
}
