package io.rangeview.simulation.drift;

import static io.rangeview.simulation.cluster.ClusterFixtures.findReplica;
import static io.rangeview.simulation.cluster.ClusterFixtures.isSuccessful;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.metrics.Counters.Counter;
import io.rangeview.node.NodeOptions;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.cluster.SliceDigestChecker;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A large table gets its slice digests, and two of three replicas then die before their chains have confirmed a write. */
final class SliceDigestTest {
    private static final int ROW_COUNT = 400;
    private static final int STOP_COUNT = 30;
    private static final int MANIFEST_BYTES = 900;
    private static final int TABLE_BYTES = ROW_COUNT * STOP_COUNT * MANIFEST_BYTES;

    /** A scan of the table then takes 8 s. */
    private static final Duration WORKER_DELAY = Duration.ofMillis(200);

    /** A table of 400 partitions then counts as large. */
    private static final int CHUNK_DIVISOR = 1024;

    /** Marks a test whose cluster has nodes for replacement replicas. */
    private static final String SPARE_NODES = "spare-nodes";

    private ShipmentCluster cluster;
    private Machine leader;
    private Machine survivor;

    @BeforeEach
    void startCluster(TestInfo test) {
        int nodeCount = test.getTags().contains(SPARE_NODES) ? 7 : 5;
        cluster = new ShipmentCluster(
                1,
                new ClusterIdentity(new UUID(0, 1), "scripted", 1, 1, nodeCount, ReplicaLayout.TWO_WITNESSES),
                NodeOptions.DEFAULT,
                ShipmentCluster.LARGE_LOG_OPTIONS);
        leader = findReplica(cluster, 0, 0);
        survivor = findReplica(cluster, 0, 2);
    }

    @Test
    void survivorServesBeforeItHasReadTheTable() {
        fillSlices();
        long startBytes = getReadBytes();

        writeAndKillOtherReplicas(0, ShipmentCluster.createUpsert(0, 2, 10));

        assertThat(waitUntilServing()).isTrue();
        assertThat(getReadBytes() - startBytes).as("bytes read").isLessThan(TABLE_BYTES / 2);
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(isServing()).isTrue();
    }

    @Test
    void survivorFindsAMissingRowOfAnotherSliceAfterwards() {
        fillSlices();
        deleteStoredRow(7);

        writeAndKillOtherReplicas(0, ShipmentCluster.createUpsert(0, 2, 10));

        assertThat(waitUntilServing()).isTrue();
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(isServing()).isFalse();
    }

    @Test
    void survivorRefusesReadsAfterAWriteToAMissingRow() {
        fillSlices();
        deleteStoredRow(7);

        writeAndKillOtherReplicas(7, ShipmentCluster.createUpsert(0, 2, 10));

        assertThat(waitUntilServing()).isFalse();
    }

    /** The write's timestamp is too low to change any row, so the change log does not name its partition. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void survivorChecksOnlyTheSliceOfAWriteWithoutEffect(boolean hasDrift) {
        fillSlices();
        if (hasDrift) {
            deleteStoredRow(7);
        }
        long startBytes = getReadBytes();

        writeAndKillOtherReplicas(7, new RowOperation.Timestamped(1, ShipmentCluster.createUpsert(1, 2, 10)));

        assertThat(waitUntilServing()).isEqualTo(!hasDrift);
        if (!hasDrift) {
            assertThat(getReadBytes() - startBytes).as("bytes read").isLessThan(TABLE_BYTES / 2);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void survivorChecksTheSliceOfAnExpiryDuringItsFullScan(boolean hasDrift) {
        fillSlices();
        writeExpiringRow(7, 5);
        if (hasDrift) {
            deleteStoredRow(7);
        }
        writeAndKillOtherReplicas(0, ShipmentCluster.createUpsert(0, 2, 10));
        assertThat(waitUntilServing()).isTrue();
        assertThat(cluster.getCounter(survivor, Counter.EXPIRED_ROWS)).isZero();

        cluster.waitUntil("the row expires", () -> cluster.getCounter(survivor, Counter.EXPIRED_ROWS) > 0);
        cluster.runFor(Duration.ofMillis(100));

        assertThat(waitUntilServing()).isEqualTo(!hasDrift);
    }

    /** Each step of the audit takes a second, so the TTLs put the expiry into each of them. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5, 6, 7, 8, 9, 10})
    void viewGetsNoDeltaOfAnExpiryInADriftedSlice(int ttlSeconds) {
        cluster.createView(ShipmentCluster.DRIVER_VIEW);
        fillSlices();
        writeExpiringRow(7, ttlSeconds);
        deleteStoredRow(7);
        writeAndKillOtherReplicas(0, ShipmentCluster.createUpsert(0, 2, 10));
        survivor.getProcess().setWorkerDelayNanos(Duration.ofSeconds(1).toNanos());
        byte[] viewKey = RowKeys.encodeRowKey(
                ShipmentCluster.DRIVER_VIEW,
                List.of(Values.encodeInt(1)),
                List.of(Values.encodeInt(7), Values.encodeInt(STOP_COUNT)));

        cluster.runFor(Duration.ofSeconds(25));

        assertThat(cluster.getCounter(survivor, Counter.EXPIRED_ROWS)).isOne();
        assertThat(survivor.getDisk().getViewStore().get(Family.ROWS, viewKey))
                .as("stored view row")
                .isNotNull();
    }

    @Test
    @Tag(SPARE_NODES)
    void survivorAcceptsWritesBeforeItHasReadTheTable() {
        fillSlices();
        killOtherReplicasAndDropSnapshots();
        long startBytes = getReadBytes();

        for (int id = 0; id < 3; id++) {
            cluster.waitFor(cluster.startWrite(survivor, id, List.of(ShipmentCluster.createUpsert(0, 2, 10))));
        }

        assertThat(isServing()).isTrue();
        assertThat(getReadBytes() - startBytes).as("bytes read").isLessThan(TABLE_BYTES / 2);
    }

    @Test
    @Tag(SPARE_NODES)
    void servingSurvivorNeitherAcknowledgesNorFeedsAWriteToAMissingRow() {
        cluster.createView(ShipmentCluster.DRIVER_VIEW);
        fillSlices();
        killOtherReplicasAndDropSnapshots();
        deleteStoredRow(7);
        cluster.writeRows(survivor, 1, 2, 10);
        assertThat(isServing()).isTrue();

        CompletableFuture<?> write = cluster.startWrite(survivor, 7, List.of(ShipmentCluster.createUpsert(0, 5, 10)));
        cluster.runFor(Duration.ofSeconds(25));

        assertThat(write).isCompletedExceptionally();
        assertThat(isServing()).isFalse();
        byte[] viewKey = RowKeys.encodeRowKey(
                ShipmentCluster.DRIVER_VIEW,
                List.of(Values.encodeInt(5)),
                List.of(Values.encodeInt(7), Values.encodeInt(0)));
        for (Machine machine : cluster.getMachines()) {
            assertThat(machine.getDisk().getViewStore().get(Family.ROWS, viewKey))
                    .isNull();
        }
    }

    @Test
    void slicesFollowWritesDuringTheirScanAndOutlastARestart() {
        cluster.writeRows(leader, ROW_COUNT, 1, MANIFEST_BYTES);
        setChunkDivisor(CHUNK_DIVISOR);
        for (int writeIndex = 0; writeIndex < 3000; writeIndex++) {
            int id = writeIndex % (ROW_COUNT + 50);
            List<RowOperation> update = List.of(ShipmentCluster.createUpsert(0, writeIndex, MANIFEST_BYTES));
            cluster.getSimulator().schedule(writeIndex * 500_000L, () -> {
                var _ = cluster.startWrite(leader, id, update);
            });
        }
        cluster.runFor(Duration.ofSeconds(10));
        cluster.writeRows(leader, 10, 3, MANIFEST_BYTES);
        survivor.crash();
        survivor.start();
        cluster.waitUntilHealthy();

        assertThat(countCheckedSlices(survivor)).isGreaterThan(100);
        assertThat(countCheckedSlices(leader)).isGreaterThan(100);
    }

    @Test
    void restartedReplicaUsesItsStoredSlicesWithoutAScan() {
        fillSlices();
        survivor.getDisk().getBaseStore().flush();
        survivor.crash();
        cluster.writeRows(leader, 10, 3, MANIFEST_BYTES);
        long startBytes = getReadBytes();
        survivor.start();
        cluster.waitUntilHealthy();
        cluster.runFor(Duration.ofSeconds(5));

        writeAndKillOtherReplicas(0, ShipmentCluster.createUpsert(0, 2, 10));

        assertThat(waitUntilServing()).isTrue();
        assertThat(getReadBytes() - startBytes).as("bytes read").isLessThan(TABLE_BYTES / 2);
    }

    private void fillSlices() {
        List<RowOperation> upserts = IntStream.range(0, STOP_COUNT)
                .mapToObj(stop -> ShipmentCluster.createUpsert(stop, 1, MANIFEST_BYTES))
                .toList();
        for (int id = 0; id < ROW_COUNT; id++) {
            cluster.waitFor(cluster.startWrite(leader, id, upserts));
        }
        setChunkDivisor(CHUNK_DIVISOR);
        cluster.writeRows(leader, 10, 1, MANIFEST_BYTES);
        cluster.runFor(Duration.ofSeconds(10));
        setChunkDivisor(1);
        cluster.writeRows(leader, 1, 1, MANIFEST_BYTES);
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(countCheckedSlices(survivor)).isGreaterThan(100);
    }

    private void killOtherReplicasAndDropSnapshots() {
        cluster.getCluster().getNetwork().setFilter((_, _, channel, _) -> channel == Channel.SNAPSHOT);
        findReplica(cluster, 0, 1).crash();
        leader.crash();
        cluster.runFor(Duration.ofSeconds(10));
        survivor.getProcess().setWorkerDelayNanos(WORKER_DELAY.toNanos());
    }

    private long getReadBytes() {
        return survivor.getDisk().getBaseStore().getReadBytes();
    }

    private static int countCheckedSlices(Machine machine) {
        return SliceDigestChecker.checkSlices(machine, new RangeKeyspace(new RangeLayout(1), 0));
    }

    private void setChunkDivisor(int divisor) {
        for (Machine machine : cluster.getMachines()) {
            machine.callNode(node -> node.getFaultInjector().setChunkDivisor(divisor));
        }
    }

    /** Adds a row to partition {@code id}, and waits until the replicas have confirmed it. */
    private void writeExpiringRow(int id, int ttlSeconds) {
        RowOperation insert = new RowOperation.Upsert(
                List.of(Values.encodeInt(STOP_COUNT)),
                true,
                List.of(new RowOperation.Assignment(Shipments.DRIVER, Values.encodeInt(1))),
                List.of(),
                ttlSeconds);
        cluster.waitFor(cluster.startWrite(leader, id, List.of(insert)));
        cluster.runFor(Duration.ofSeconds(1));
    }

    private void deleteStoredRow(int id) {
        WriteSet writes = new WriteSet();
        writes.delete(
                Family.ROWS,
                RowKeys.encodeRowKey(Shipments.TABLE, List.of(Values.encodeInt(id)), List.of(Values.encodeInt(0))));
        survivor.getDisk().getBaseStore().write(writes);
    }

    private void writeAndKillOtherReplicas(int id, RowOperation operation) {
        cluster.getCluster().getNetwork().setFilter((_, _, channel, _) -> channel == Channel.CHAIN);
        cluster.waitFor(cluster.startWrite(leader, id, List.of(operation)));
        cluster.runFor(Duration.ofMillis(300));
        survivor.getProcess().setWorkerDelayNanos(WORKER_DELAY.toNanos());
        findReplica(cluster, 0, 1).crash();
        leader.crash();
        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
    }

    private boolean waitUntilServing() {
        long deadlineNanos =
                cluster.getSimulator().getNowNanos() + Duration.ofSeconds(30).toNanos();
        while (cluster.getSimulator().getNowNanos() < deadlineNanos) {
            if (isServing()) {
                return true;
            }
            cluster.runFor(Duration.ofMillis(100));
        }
        return false;
    }

    private boolean isServing() {
        KeyRange keys = KeyRange.ofPrefix(RowKeys.encodePartitionPrefix(Shipments.TABLE, List.of(Values.encodeInt(1))));
        ReadRequest request = ModelRow.createRequest(Shipments.TABLE, 0, keys, false, 1, false);
        return isSuccessful(
                cluster, cluster.call(survivor, node -> node.getDatabase().read(request)));
    }
}
