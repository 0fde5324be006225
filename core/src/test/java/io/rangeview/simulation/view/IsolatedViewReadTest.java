package io.rangeview.simulation.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.repair.DriftInjector;
import io.rangeview.repair.DriftKind;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.ClusterFixtures;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.Shipments;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Reads of a view with a raised {@code max_staleness}, through a node that reaches no other. */
final class IsolatedViewReadTest {
    private static final int ROW_COUNT = 4;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);
    private final Machine survivor = cluster.getMachine(0);

    @Test
    void returnsAReferencedValueThatTheNodeHolds() {
        Table view = isolateSurvivor(Shipments.withReferences(ShipmentCluster.DRIVER_VIEW));

        assertThat(ClusterFixtures.readRange(cluster, survivor, view, 0)).hasSize(ROW_COUNT);
    }

    @Test
    void refusesAReferencedValueThatTheNodeLacks() {
        Table view = isolateSurvivor(Shipments.withReferences(ShipmentCluster.DRIVER_VIEW));
        DriftInjector.damageRows(
                survivor.getDisk().getBaseStore(),
                survivor.getDisk().getViewStore(),
                survivor.getMetadata(),
                Shipments.TABLE,
                DriftKind.MISSING,
                1);

        assertThat(ClusterFixtures.listFailedReads(cluster, survivor, view)).hasSize(1);
    }

    @Test
    void warnsOfStaleRowsInEachReadOfASnapshot() {
        Table view = isolateSurvivor(ShipmentCluster.DRIVER_VIEW);
        KeyRange keys = KeyRange.ofPrefix(RowKeys.encodeRowKey(view, List.of(Values.encodeInt(1)), List.of()));
        ReadRequest request = ModelRow.createRequest(view, 0, keys, false, 1, false);

        ReadResult firstResult = read(request.withSnapshots(SnapshotRetention.ALWAYS, List.of()));
        ReadResult secondResult = read(request.withKeys(firstResult.remainingKeys())
                .withSnapshots(SnapshotRetention.ALWAYS, firstResult.snapshotIds()));

        assertThat(firstResult.warnings()).singleElement().asString().contains("may be stale");
        assertThat(secondResult.warnings()).singleElement().asString().contains("may be stale");
    }

    private ReadResult read(ReadRequest request) {
        return cluster.waitFor(cluster.call(survivor, node -> node.getDatabase().read(request)));
    }

    private Table isolateSurvivor(Table definition) {
        Table view = definition.withView(
                definition.view().withMaxStalenessMillis(Duration.ofHours(1).toMillis()));
        cluster.createView(view);
        cluster.writeRows(survivor, ROW_COUNT, 1, 2_000);
        cluster.runFor(Duration.ofSeconds(2));
        ClusterFixtures.listOthers(cluster, survivor).forEach(Machine::crash);
        cluster.runFor(Duration.ofSeconds(20));
        return view;
    }
}
