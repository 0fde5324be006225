package io.rangeview.simulation.view;

import static io.rangeview.simulation.cluster.ClusterFixtures.isSuccessful;
import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.schema.IndexDefinition;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.Shipments;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node that cannot know that its view replicas are older than {@code max_staleness}. */
final class OldViewKeyTest {
    private static final int ROW_COUNT = 5;
    private static final int OLD_DRIVER = 1;
    private static final int NEW_DRIVER = 2;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);
    private final Machine writer = cluster.getMachine(0);
    private final Machine reader = cluster.getMachine(2);

    @BeforeEach
    void createView() {
        cluster.createView(DRIVER_VIEW);
        cluster.writeRows(writer, ROW_COUNT, OLD_DRIVER, 10);
        cluster.assertConvergence(ROW_COUNT);
    }

    @Test
    void isNotServedAfterAPauseThatStoppedBothClocks() {
        long pauseNanos = cluster.getSimulator().getNowNanos();
        reader.getProcess().pause();
        moveRows();
        reader.getProcess()
                .getClock()
                .shiftClocks(
                        Duration.ofNanos(pauseNanos - cluster.getSimulator().getNowNanos()));
        cluster.getCluster().getNetwork().isolate(reader.getAddress());
        reader.getProcess().resume();

        // This is what the CQL layer does for a read without a driver timestamp.
        OptionalLong peerMicros =
                cluster.waitFor(cluster.call(reader, node -> node.getDatabase().confirmTimeMicros()));
        assertThat(peerMicros).isEmpty();
        ReadRequest request = ModelRow.createRequest(
                        DRIVER_VIEW,
                        0,
                        RowKeys.getTokenKeyRange(DRIVER_VIEW.id(), Long.MIN_VALUE, Long.MAX_VALUE),
                        false,
                        100,
                        false)
                .withSuspectedPause(ClusterClock.UNCONFIRMED_PAUSE_MICROS);
        assertThat(isSuccessful(
                        cluster, cluster.call(reader, node -> node.getDatabase().read(request))))
                .isFalse();
    }

    @Test
    void isNotServedByAnIsolatedNodeAfterALowerBoundWasAcknowledged() {
        cluster.waitFor(setMaxStaleness(Duration.ofHours(1)));
        cluster.waitUntilHealthy();
        cluster.getCluster().getNetwork().isolate(reader.getAddress());
        cluster.runFor(Duration.ofSeconds(3));

        if (isSuccessful(cluster, setMaxStaleness(Duration.ofSeconds(8)))) {
            moveRows();
            assertOldDriverIsNotServed();
        }
    }

    @Test
    void lowerBoundIsAcknowledgedOnceEveryNodeHasIt() {
        cluster.waitFor(setMaxStaleness(Duration.ofHours(1)));

        cluster.waitFor(setMaxStaleness(Duration.ofSeconds(8)));

        cluster.getCluster().getNetwork().isolate(reader.getAddress());
        moveRows();
        assertOldDriverIsNotServed();
    }

    @Test
    void lowerBoundIsConfirmedWithoutADeadNodeOnceTheFormerOneHasElapsed() {
        cluster.waitFor(setMaxStaleness(Duration.ofSeconds(30)));
        reader.crash();
        cluster.runFor(Duration.ofSeconds(3));

        assertThatThrownBy(() -> cluster.waitFor(setMaxStaleness(Duration.ofSeconds(8))))
                .hasMessageContaining("former max_staleness of 30 s");

        cluster.runFor(Duration.ofSeconds(35));
        assertThat(cluster.getCluster().getLatestMetadata().schema().getStalenessDecreases())
                .isEmpty();
    }

    @Test
    void boundBelowTheDefaultIsNotAcknowledgedWhileAnIsolatedNodeServesOldRows() {
        cluster.getCluster().getNetwork().isolate(reader.getAddress());
        cluster.runFor(Duration.ofSeconds(2));

        assertThatThrownBy(() -> cluster.waitFor(setMaxStaleness(Duration.ofSeconds(1))))
                .hasMessageContaining("former max_staleness of 8 s");

        cluster.runFor(Duration.ofSeconds(13));
        assertThat(cluster.getCluster().getLatestMetadata().schema().getStalenessDecreases())
                .isEmpty();
    }

    @Test
    void recreationWithALowerBoundWaitsForAnIsolatedNode() {
        assertThatThrownBy(() -> recreateViewWithoutReader(1000)).hasMessageContaining("former max_staleness of 8 s");
    }

    @Test
    void tableWithTheNameOfADroppedViewWaitsForAnIsolatedNode() {
        cluster.waitFor(setMaxStaleness(Duration.ofHours(1)));
        cluster.runFor(Duration.ofSeconds(3));

        assertThatThrownBy(this::replaceViewByTable).hasMessageContaining("former max_staleness of 3600 s");
    }

    @Test
    void tableWithTheNameOfADroppedViewWithTheDefaultBoundWaitsForNoNode() {
        assertThat(replaceViewByTable()).isTrue();
    }

    @Test
    void recreationWithTheSameBoundWaitsForNoNode() {
        assertThat(recreateViewWithoutReader(8000)).isTrue();
    }

    @Test
    void dropOfALaggingIndexWaitsForAnIsolatedNode() {
        assertThatThrownBy(() -> dropIndexWithoutReader(Map.of("max_staleness", "1h")))
                .hasMessageContaining("former max_staleness of 3600 s");
    }

    @Test
    void dropOfAnIndexWithoutMaxStalenessWaitsForNoNode() {
        assertThat(dropIndexWithoutReader(Map.of())).isTrue();
    }

    private boolean dropIndexWithoutReader(Map<String, String> options) {
        Table index = new IndexDefinition(
                        "by_driver_index", Shipments.DRIVER, IndexDefinition.Target.WHOLE_VALUE, null, options)
                .createView(
                        DRIVER_VIEW.id() + 1,
                        Shipments.TABLE,
                        Duration.ofHours(1).toMillis(),
                        1);
        cluster.waitFor(
                cluster.call(writer, node -> node.getDatabase().changeSchema(schema -> schema.withTable(index))));
        cluster.runFor(Duration.ofSeconds(3));
        cluster.getCluster().getNetwork().isolate(reader.getAddress());
        cluster.runFor(Duration.ofSeconds(3));
        return cluster.waitFor(cluster.call(
                writer,
                node -> node.getDatabase()
                        .changeSchema(schema -> schema.withContent(
                                schema.keyspaces(),
                                schema.tables().stream()
                                        .filter(table -> !table.isIndex())
                                        .toList()))));
    }

    private boolean recreateViewWithoutReader(long maxStalenessMillis) {
        return replaceViewWithoutReader(
                DRIVER_VIEW.withView(DRIVER_VIEW.view().withMaxStalenessMillis(maxStalenessMillis)));
    }

    private boolean replaceViewByTable() {
        return replaceViewWithoutReader(Shipments.TABLE.withName(DRIVER_VIEW.keyspace(), DRIVER_VIEW.name()));
    }

    private boolean replaceViewWithoutReader(Table successor) {
        cluster.getCluster().getNetwork().isolate(reader.getAddress());
        cluster.runFor(Duration.ofSeconds(2));
        cluster.waitFor(cluster.call(
                writer,
                node -> node.getDatabase().changeSchema(schema -> schema.withTables(List.of(Shipments.TABLE)))));
        return cluster.waitFor(cluster.call(
                writer,
                node -> node.getDatabase()
                        .changeSchema(schema -> schema.withTable(successor.withId(schema.nextTableId())))));
    }

    private void moveRows() {
        cluster.runFor(Duration.ofSeconds(3));
        cluster.writeRows(writer, ROW_COUNT, NEW_DRIVER, 10);
        cluster.runFor(Duration.ofSeconds(15));
    }

    private CompletableFuture<Boolean> setMaxStaleness(Duration maxStaleness) {
        Table view = DRIVER_VIEW.withView(DRIVER_VIEW.view().withMaxStalenessMillis(maxStaleness.toMillis()));
        return cluster.call(
                writer,
                node -> node.getDatabase().changeSchema(schema -> schema.withTables(List.of(Shipments.TABLE, view))));
    }

    private void assertOldDriverIsNotServed() {
        CompletableFuture<ReadResult> read = cluster.startRead(reader, DRIVER_VIEW, 0, false);
        List<ModelRow> rows = isSuccessful(cluster, read) ? ModelRow.decodeRows(DRIVER_VIEW, read.join()) : List.of();
        assertThat(ShipmentCluster.listValues(rows, Shipments.DRIVER))
                .as("drivers in the answer")
                .doesNotContain(OLD_DRIVER);
    }
}
