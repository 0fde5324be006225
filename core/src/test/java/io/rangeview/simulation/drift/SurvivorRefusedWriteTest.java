package io.rangeview.simulation.drift;

import static io.rangeview.simulation.cluster.ClusterFixtures.findReplica;
import static io.rangeview.simulation.cluster.ClusterFixtures.getNodeId;
import static io.rangeview.simulation.cluster.ClusterFixtures.isSuccessful;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.node.NodeOptions;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leader acknowledges an update of one row's driver and list. It and a follower then die before their chains reach the survivor. */
final class SurvivorRefusedWriteTest {
    private static final int WAYPOINTS = Shipments.MANIFEST + 1;
    private static final List<byte[]> PARTITION_KEY = List.of(Values.encodeInt(0));
    private static final List<byte[]> CLUSTERING = List.of(Values.encodeInt(0));
    private static final ElementUpdate APPEND = new ElementUpdate(
            WAYPOINTS, ElementUpdate.Kind.ADD, null, Values.encodeElements(List.of(Values.encodeText("a"))));
    private static final ElementUpdate SET_FIRST_ELEMENT =
            new ElementUpdate(WAYPOINTS, ElementUpdate.Kind.SET, Values.encodeInt(0), Values.encodeText("b"));

    private final ShipmentCluster cluster = new ShipmentCluster(
            1,
            new ClusterIdentity(new UUID(0, 1), "scripted", 1, 1, 5, ReplicaLayout.TWO_WITNESSES),
            NodeOptions.DEFAULT,
            ShipmentCluster.LARGE_LOG_OPTIONS);
    private final Machine leader = findReplica(cluster, 0, 0);
    private final Machine survivor = findReplica(cluster, 0, 2);

    @BeforeEach
    void writeRowWithList() {
        Table table = Shipments.TABLE;
        List<Column> columns = new ArrayList<>(table.regularColumns());
        columns.add(
                new Column(WAYPOINTS, "waypoints", CollectionType.ofList(ScalarType.TEXT), ColumnKind.REGULAR, false));
        Table tableWithList = new Table(
                table.id(),
                table.keyspace(),
                table.name(),
                table.partitionKey(),
                table.clusteringKey(),
                columns,
                Map.of(),
                null);
        cluster.waitFor(cluster.call(
                leader, node -> node.getDatabase().changeSchema(schema -> schema.withTable(tableWithList))));
        cluster.waitUntilHealthy();
        updateRow(1, APPEND);
        cluster.runFor(Duration.ofSeconds(2));
    }

    @Test
    void intactSurvivorServesTheUpdate() {
        updateRowAndKillOtherReplicas(SET_FIRST_ELEMENT);

        assertThat(decodeDrivers(cluster.waitFor(startSerialRead()))).containsExactly(2);
    }

    @Test
    void survivorRefusesReadsAfterAnAppendToAMissingRow() {
        deleteStoredRow();

        updateRowAndKillOtherReplicas(APPEND);

        assertThat(isSuccessful(cluster, startSerialRead())).isFalse();
    }

    /** The list index is out of bounds only on the survivor, whose chain therefore stays equal to the last confirmed one. */
    @Test
    void survivorServesAnUpdateThatFailedOnAMissingRowOrRefusesReads() {
        deleteStoredRow();

        updateRowAndKillOtherReplicas(SET_FIRST_ELEMENT);

        CompletableFuture<ReadResult> read = startSerialRead();
        if (isSuccessful(cluster, read)) {
            assertThat(decodeDrivers(read.join()))
                    .as("drivers after the acknowledged update")
                    .containsExactly(2);
        }
    }

    private void deleteStoredRow() {
        WriteSet writes = new WriteSet();
        writes.delete(Family.ROWS, RowKeys.encodeRowKey(Shipments.TABLE, PARTITION_KEY, CLUSTERING));
        survivor.getDisk().getBaseStore().write(writes);
    }

    private void updateRow(int driver, ElementUpdate listUpdate) {
        var assignment = new RowOperation.Assignment(Shipments.DRIVER, Values.encodeInt(driver));
        RowOperation update = new RowOperation.Upsert(CLUSTERING, false, List.of(assignment), List.of(listUpdate), 0);
        cluster.waitFor(cluster.startWrite(leader, 0, List.of(update)));
    }

    private void updateRowAndKillOtherReplicas(ElementUpdate listUpdate) {
        // The leader acknowledges a write by list index only after the other follower has matched its chain.
        long survivorId = getNodeId(survivor);
        cluster.getCluster()
                .getNetwork()
                .setFilter((senderId, recipientId, channel, _) ->
                        channel == Channel.CHAIN && (senderId == survivorId || recipientId == survivorId));
        updateRow(2, listUpdate);
        cluster.runFor(Duration.ofMillis(300));
        findReplica(cluster, 0, 1).crash();
        leader.crash();
        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
        cluster.runFor(Duration.ofSeconds(15));
    }

    private CompletableFuture<ReadResult> startSerialRead() {
        return cluster.startRead(survivor, Shipments.TABLE, 0, true);
    }

    private static List<Integer> decodeDrivers(ReadResult result) {
        return ShipmentCluster.listValues(ModelRow.decodeRows(Shipments.TABLE, result), Shipments.DRIVER);
    }
}
