package io.rangeview.simulation.drift;

import static io.rangeview.simulation.cluster.ClusterFixtures.findReplica;
import static io.rangeview.simulation.cluster.ClusterFixtures.isSuccessful;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.node.NodeOptions;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Cargo;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.row.RowStorage;
import io.rangeview.table.slice.SliceDigests;
import io.rangeview.table.slice.StoredSlices;
import io.rangeview.transport.Channel;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two of three replicas die before their chains have confirmed the sweep of a new aggregate view. */
final class SurvivorAggregateSweepTest {
    private static final int PARTITION_COUNT = 400;
    private static final int LEG_COUNT = 5;
    private static final long ROW_COUNT = PARTITION_COUNT * LEG_COUNT;

    /** The table then counts as large, and gets slices. */
    private static final int CHUNK_DIVISOR = 1024;

    /** The survivor's paced scan of all rows then spends over 20 s on the shipments table. */
    private static final Duration WORKER_DELAY = Duration.ofMillis(200);

    private final ShipmentCluster cluster = new ShipmentCluster(
            1,
            new ClusterIdentity(new UUID(0, 1), "scripted", 1, 1, 5, ReplicaLayout.TWO_WITNESSES),
            NodeOptions.DEFAULT,
            ShipmentCluster.LARGE_LOG_OPTIONS);
    private final Machine leader = findReplica(cluster, 0, 0);
    private final Machine survivor = findReplica(cluster, 0, 2);

    @Test
    void intactSurvivorServesTheTotals() {
        insertRows();

        createViewAndKillOtherReplicas();

        assertThat(readRowCounts()).containsOnly(ROW_COUNT);
    }

    @Test
    void survivorServesNoTotalsOfASweepThatPassedOverOneLostRow() {
        insertRows();
        var writes = new WriteSet();
        writes.delete(
                Family.ROWS,
                RowKeys.encodeRowKey(
                        Cargo.findTable(getSchema()), List.of(Values.encodeInt(7)), List.of(Values.encodeInt(0))));
        survivor.getDisk().getBaseStore().write(writes);

        createViewAndKillOtherReplicas();

        assertThat(readRowCounts()).isEmpty();
    }

    @Test
    void survivorServesNoTotalsOfASweepThatPassedOverALostSlice() {
        insertRows();
        deleteOneSlice();

        createViewAndKillOtherReplicas();

        assertThat(readRowCounts()).as("row counts in the totals").isSubsetOf(ROW_COUNT);
    }

    private void insertRows() {
        List<RowOperation> upserts = IntStream.range(0, 100)
                .mapToObj(stop -> ShipmentCluster.createUpsert(stop, 1, 900))
                .toList();
        for (int id = 0; id < PARTITION_COUNT; id++) {
            cluster.waitFor(cluster.startWrite(leader, id, upserts));
        }
        cluster.waitFor(cluster.call(leader, node -> node.getDatabase().changeSchema(Cargo::addTable)));
        IntStream.range(0, PARTITION_COUNT).forEach(this::writePartition);
        setChunkDivisor(CHUNK_DIVISOR);
        IntStream.range(0, 10).forEach(this::writePartition);
        cluster.runFor(Duration.ofSeconds(10));
        setChunkDivisor(1);
    }

    private void deleteOneSlice() {
        Store store = survivor.getDisk().getBaseStore();
        int tableId = Cargo.findTable(getSchema()).id();
        SliceDigests digests = StoredSlices.loadRecord(store, new RangeKeyspace(new RangeLayout(1), 0))
                .digests();
        KeyRange keys = IntStream.range(digests.getSliceCount(tableId) / 2, digests.getSliceCount(tableId))
                .mapToObj(sliceIndex -> digests.getKeys(tableId, sliceIndex))
                .filter(sliceKeys -> RowStorage.hasRecords(store, sliceKeys))
                .findFirst()
                .orElseThrow();
        var writes = new WriteSet();
        writes.deleteRange(Family.ROWS, keys.start(), keys.end());
        store.write(writes);
    }

    private void createViewAndKillOtherReplicas() {
        cluster.getCluster().getNetwork().setFilter((_, _, channel, _) -> channel == Channel.CHAIN);
        var _ = cluster.call(leader, node -> node.getDatabase().changeSchema(Cargo::createOrDropView));
        cluster.runFor(Duration.ofSeconds(1));
        survivor.getProcess().setWorkerDelayNanos(WORKER_DELAY.toNanos());
        findReplica(cluster, 0, 1).crash();
        leader.crash();
        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
    }

    /** Returns the sum of the groups' row counts for each successful read within 60 s. */
    private List<Long> readRowCounts() {
        Table view = Cargo.listViews(getSchema()).getFirst();
        KeyRange keys = KeyRange.ofPrefix(RowKeys.encodeRowKey(view, List.of(Values.encodeInt(0)), List.of()));
        ReadRequest request = Cargo.createRead(view, getSchema().version(), keys, false, Integer.MAX_VALUE, false);
        List<Long> rowCounts = new ArrayList<>();
        long endNanos =
                cluster.getSimulator().getNowNanos() + Duration.ofSeconds(60).toNanos();
        while (cluster.getSimulator().getNowNanos() < endNanos) {
            CompletableFuture<ReadResult> read =
                    cluster.call(survivor, node -> node.getDatabase().read(request));
            if (isSuccessful(cluster, read)) {
                rowCounts.add(Cargo.decodeGroups(view, read.join()).stream()
                        .mapToLong(Cargo.Group::rowCount)
                        .sum());
            }
            cluster.runFor(Duration.ofMillis(100));
        }
        return rowCounts;
    }

    private void writePartition(int id) {
        List<RowOperation> inserts = IntStream.range(0, LEG_COUNT)
                .mapToObj(leg -> Cargo.createInsert(leg, 0, 1, BigInteger.TWO, 0))
                .toList();
        Schema schema = getSchema();
        var write = new PartitionWrite(
                Cargo.findTable(schema).id(),
                schema.version(),
                List.of(Values.encodeInt(id)),
                inserts,
                WriteTimestamp.NONE,
                true);
        cluster.waitFor(cluster.call(leader, node -> node.getDatabase().write(write)));
    }

    private void setChunkDivisor(int divisor) {
        for (Machine machine : cluster.getMachines()) {
            machine.callNode(node -> node.getFaultInjector().setChunkDivisor(divisor));
        }
    }

    private Schema getSchema() {
        return cluster.getCluster().getLatestMetadata().schema();
    }
}
