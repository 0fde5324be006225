package io.rangeview.simulation.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.metrics.Counters;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Parcels;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A catch-up may cost no more than following the log live, or it never ends under writes. */
final class CollectionIndexCatchUpTest {
    private static final int ELEMENT_COUNT = 500;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);
    private final Machine coordinator = cluster.getMachine(0);
    private final Machine lagging = cluster.getMachine(2);

    @Test
    void sendsOnlyTheAddedElementOfALargeSet() {
        cluster.waitFor(cluster.call(coordinator, node -> node.getDatabase().changeSchema(Parcels::addTables)));
        cluster.waitUntilHealthy();
        addLabels(0, ELEMENT_COUNT);
        cluster.runFor(Duration.ofSeconds(2));
        lagging.getDisk().getViewStore().flush();
        lagging.stop();
        addLabels(ELEMENT_COUNT, ELEMENT_COUNT + 1);
        cluster.runFor(Duration.ofSeconds(40));

        lagging.start();
        cluster.waitUntilHealthy();

        assertThat(cluster.sumCounter(Counters.Counter.CATCH_UP_ROWS))
                .as("index entries of the catch-up")
                .isLessThan(ELEMENT_COUNT / 10);
    }

    private void addLabels(int firstLabel, int endLabel) {
        byte[] labels = ((CollectionType) Parcels.LABELS.type())
                .encodeElements(IntStream.range(firstLabel, endLabel)
                        .mapToObj(Values::encodeInt)
                        .toList());
        List<ElementUpdate> additions =
                List.of(new ElementUpdate(Parcels.LABELS.id(), ElementUpdate.Kind.ADD, null, labels));
        Schema schema = coordinator.getMetadata().schema();
        var upsert =
                new RowOperation.Upsert(Parcels.encodeClustering(0, Parcels.LABELS), true, List.of(), additions, 0);
        var write = new PartitionWrite(
                Parcels.findTable(schema).id(),
                schema.version(),
                Parcels.encodePartitionKey(0),
                List.of(upsert),
                WriteTimestamp.NONE,
                true);
        cluster.waitFor(cluster.call(coordinator, node -> node.getDatabase().write(write)));
    }
}
