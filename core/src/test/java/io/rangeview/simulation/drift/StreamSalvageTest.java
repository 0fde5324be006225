package io.rangeview.simulation.drift;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.request.stream.ChangeCursor;
import io.rangeview.request.stream.ChangeRequest;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedStore;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ScriptedCluster;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.image.ImageKeys;
import io.rangeview.table.image.ImagePosition;
import io.rangeview.table.replica.RangeSalvage;
import io.rangeview.table.state.RangeState;
import io.rangeview.table.stream.ChangePageReader;
import io.rangeview.table.stream.ResultChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One record of a change stream is unreadable on one replica. Record 0 marks the start of the stream, and each other has one change. */
final class StreamSalvageTest {
    private static final int CHANGE_COUNT = 6;
    private static final RangeKeyspace KEYSPACE = new RangeKeyspace(new RangeLayout(1), 0);

    private ShipmentCluster cluster;
    private Machine machine;

    @ParameterizedTest
    @ValueSource(ints = {0, 3, CHANGE_COUNT})
    void theReplicaFetchesTheLostChanges(int recordIndex) {
        startStream();
        salvageWithout(recordIndex);
        machine.start();
        cluster.runFor(Duration.ofSeconds(10));
        cluster.waitUntilHealthy();

        assertThat(countStoredChanges()).isEqualTo(CHANGE_COUNT);
    }

    @Test
    void theReplicaFetchesTheLostChangesFromPeersThatReturnLater() {
        startStream();
        salvageWithout(3);
        List<Machine> peers = cluster.getMachines().subList(1, 3);
        peers.forEach(peer -> peer.getProcess().kill());
        machine.start();
        cluster.runFor(Duration.ofSeconds(30));
        peers.forEach(Machine::start);
        cluster.runFor(Duration.ofSeconds(30));
        cluster.waitUntilHealthy();

        assertThat(countStoredChanges()).isEqualTo(CHANGE_COUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, CHANGE_COUNT})
    void aSoleReplicaTakesWritesAndReportsTheGap(int recordIndex) {
        var soleCluster =
                new ScriptedCluster(1, Duration.ofDays(1), List.of(ChangeStreams.setEnabled(Shipments.TABLE, true)));
        machine = soleCluster.getMachine(0);
        IntConsumer rowWriter = id -> soleCluster.write(
                Shipments.TABLE, List.of(Values.encodeInt(id)), List.of(ShipmentCluster.createUpsert(0, 1, 10)));
        IntStream.range(0, CHANGE_COUNT).forEach(rowWriter);
        salvageWithout(recordIndex);
        soleCluster.startMachine(machine);
        soleCluster.runFor(Duration.ofSeconds(30));
        rowWriter.accept(CHANGE_COUNT);

        assertThatThrownBy(
                        () -> soleCluster.callNode(0, node -> node.getDatabase().readChanges(createRequest())))
                .hasMessageContaining("The cursor has expired");
    }

    private void startStream() {
        cluster = new ShipmentCluster(1, 3, 1);
        machine = cluster.getMachine(0);
        cluster.waitFor(cluster.call(
                machine,
                node -> node.getDatabase()
                        .changeSchema(schema ->
                                schema.withTables(List.of(ChangeStreams.setEnabled(Shipments.TABLE, true))))));
        for (int driver = 0; driver < CHANGE_COUNT; driver++) {
            cluster.writeRows(machine, 1, driver, 10);
            cluster.runFor(Duration.ofSeconds(1));
        }
    }

    private void salvageWithout(int recordIndex) {
        SimulatedStore store = machine.getDisk().getBaseStore();
        int logId = ChangeStreams.getChangeLogId(createRequest().cursor().streamId());
        store.flush();
        machine.getProcess().kill();
        KeyRange keys = ImageKeys.getKeys(KEYSPACE, logId, ImagePosition.MIN);
        List<byte[]> recordKeys = new ArrayList<>();
        try (StoreIterator records = store.openIterator(Family.CHANGE_LOG, keys.start(), keys.end(), false, false)) {
            while (records.next()) {
                recordKeys.add(records.getKey());
            }
        }
        // The trimmer deletes the empty first record.
        byte[] damagedKey = recordKeys.get(Math.max(0, recordIndex - (CHANGE_COUNT + 1 - recordKeys.size())));
        StoreReader damaged = new RangeSalvageTest.DamagedReader(store.copy(), damagedKey);
        WriteSet deletion = new WriteSet();
        deletion.deleteRange(Family.CHANGE_LOG, keys.start(), keys.end());
        store.write(deletion);
        new RangeSalvage(damaged, store::write, KEYSPACE).copyRange();
        store.flush();
    }

    /** Bypasses the node, which would ask another replica for what this one lacks. */
    private int countStoredChanges() {
        SimulatedStore store = machine.getDisk().getBaseStore();
        var reader = new ChangePageReader(store, KEYSPACE, 0, Shipments.TABLE, createRequest());
        return reader.readPage(RangeState.load(store, KEYSPACE).getPosition().index(), _ -> {})
                .map(page -> page.rowCount() - 1)
                .orElse(0);
    }

    private ChangeRequest createRequest() {
        Schema schema = machine.getMetadata().schema();
        ChangeCursor cursor =
                ResultChange.createEarliestCursor(schema, schema.findTable(Shipments.TABLE.id()), KEYSPACE.layout(), 0);
        return ResultChange.createRequest(schema, Shipments.TABLE, cursor, 1000);
    }
}
