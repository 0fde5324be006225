package io.rangeview.simulation.load;

import static io.rangeview.simulation.backup.BackupFixtures.getMetadata;
import static io.rangeview.simulation.cluster.ClusterFixtures.getNodeId;
import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static io.rangeview.simulation.cluster.ShipmentCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.testing.ExpectedFailure;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The bytes that one statement makes a node hold at once, as its messages show them. */
final class StatementMemoryTest {
    @Test
    void readOfOneRowFetchesNoLargeRowFromEveryBucket() {
        ShipmentCluster cluster = new ShipmentCluster(1, 6);
        Machine coordinator = cluster.getMachine(0);
        Table view = Shipments.withBuckets(DRIVER_VIEW, 64);
        cluster.createView(view);
        for (int id = 0; id < 64; id++) {
            cluster.waitFor(cluster.startWrite(coordinator, id, List.of(createUpsert(0, 1, 256 << 10))));
        }
        cluster.runFor(Duration.ofSeconds(2));
        LongSummaryStatistics messageBytes = new LongSummaryStatistics();
        cluster.getCluster().getNetwork().setFilter((_, receiverId, channel, message) -> {
            if (channel == Channel.REQUEST && receiverId == getNodeId(coordinator)) {
                messageBytes.accept(message.length);
            }
            return false;
        });

        KeyRange keys = KeyRange.ofPrefix(RowKeys.encodePartitionPrefix(view, List.of(Values.encodeInt(1))));
        assertThat(cluster.readPage(view, keys, false, 1).rowCount()).isEqualTo(1);

        assertThat(messageBytes.getSum()).as("bytes sent to the coordinator").isLessThan(2 << 20);
    }

    @Test
    void readsOfReferencesWaitForMemoryWhileRepliesAreLost() {
        int queueBytes = 1 << 20;
        int rowCount = 20;
        int manifestBytes = 10_000;
        ShipmentCluster cluster = new ShipmentCluster(1, 6, 16, queueBytes, ShipmentCluster.LARGE_LOG_OPTIONS);
        Machine coordinator = cluster.getMachine(0);
        Table view = Shipments.withReferences(DRIVER_VIEW);
        cluster.createView(view);
        for (int id = 0; id < rowCount; id++) {
            cluster.waitFor(cluster.startWrite(coordinator, id, List.of(createUpsert(0, 1, manifestBytes))));
        }
        cluster.runFor(Duration.ofSeconds(2));
        LongSummaryStatistics replyBytes = new LongSummaryStatistics();
        cluster.getCluster().getNetwork().setFilter((_, receiverId, channel, message) -> {
            boolean hasValues = channel == Channel.REQUEST
                    && receiverId == getNodeId(coordinator)
                    && message.length > manifestBytes;
            replyBytes.accept(hasValues ? message.length : 0);
            return hasValues;
        });
        KeyRange keys = KeyRange.ofPrefix(RowKeys.encodePartitionPrefix(view, List.of(Values.encodeInt(1))));
        ReadRequest request = ModelRow.createRequest(view, 0, keys, false, rowCount, false);

        List<CompletableFuture<ReadResult>> reads = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            reads.add(cluster.call(coordinator, node -> node.getDatabase().read(request)));
            cluster.runFor(Duration.ofMillis(1));
        }
        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);

        assertThat(replyBytes.getSum()).as("bytes fetched for unfinished reads").isBetween(1L, 3L * queueBytes);
        assertThat(reads).allMatch(read -> cluster.waitFor(read).rowCount() == rowCount);
    }

    @Test
    void excessReadsOfBucketsWaitOrAreRefused() {
        ShipmentCluster cluster = new ShipmentCluster(1, 3, 16, 1 << 20, ShipmentCluster.LARGE_LOG_OPTIONS);
        Machine coordinator = cluster.getMachine(0);
        Table view = Shipments.withBuckets(Shipments.withReferences(DRIVER_VIEW), 16);
        cluster.createView(view);
        for (int id = 0; id < 60; id++) {
            cluster.waitFor(cluster.startWrite(coordinator, id, List.of(createUpsert(0, 1, 10_000))));
        }
        cluster.runFor(Duration.ofSeconds(2));
        KeyRange keys = KeyRange.ofPrefix(RowKeys.encodePartitionPrefix(view, List.of(Values.encodeInt(1))));
        ReadRequest request = ModelRow.createRequest(view, 0, keys, false, 20, false);
        int expectedRowCount =
                cluster.readPage(view, keys, false, request.rowLimit()).rowCount();
        assertThat(expectedRowCount).isGreaterThan(10);

        List<CompletableFuture<ReadResult>> reads = new ArrayList<>();
        for (int index = 0; index < 64; index++) {
            reads.add(cluster.call(coordinator, node -> node.getDatabase().read(request)));
        }
        cluster.waitUntil("all reads end", () -> reads.stream().allMatch(CompletableFuture::isDone));

        assertThat(reads)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .allMatch(read -> read.exceptionNow() instanceof RequestException failure
                        && failure.getKind() == RequestException.Kind.OVERLOADED);
        assertThat(reads.stream()
                        .filter(read ->
                                !read.isCompletedExceptionally() && read.join().rowCount() < expectedRowCount / 2)
                        .count())
                .as("reads that discarded fetched rows without a refusal")
                .isZero();
    }

    /** Otherwise a burst of statements on a large schema outruns the disks, and times out. */
    @Test
    @ExpectedFailure(message = "[Raft bytes of the small schema change]")
    void smallSchemaChangeDoesNotReplicateTheWholeSchema() {
        ShipmentCluster cluster = new ShipmentCluster(1, 3, 16);
        byte[] incompressibleBytes = new byte[64 << 10];
        new Random(1).nextBytes(incompressibleBytes);
        Table largeTable = Shipments.createTable(2)
                .withOptions(Map.of("comment", HexFormat.of().formatHex(incompressibleBytes)));
        createTable(cluster, largeTable);
        LongSummaryStatistics messageBytes = new LongSummaryStatistics();
        cluster.getCluster().getNetwork().setFilter((_, _, channel, message) -> {
            if (channel == Channel.RAFT) {
                messageBytes.accept(message.length);
            }
            return false;
        });

        createTable(cluster, Shipments.createTable(3));

        assertThat(messageBytes.getSum())
                .as("Raft bytes of the small schema change")
                .isLessThan((long) cluster.getRangeCount() * incompressibleBytes.length);
    }

    @Test
    void schemaEntriesOfAllRangesStayNearTheLimitOfProposals() {
        int queueBytes = 256 << 10;
        long syncNanos = Duration.ofMillis(100).toNanos();
        ShipmentCluster cluster = new ShipmentCluster(1, 3, 64, queueBytes, ShipmentCluster.LARGE_LOG_OPTIONS);
        byte[] incompressibleBytes = new byte[queueBytes / 4];
        new Random(1).nextBytes(incompressibleBytes);
        Table table = Shipments.createTable(2)
                .withOptions(Map.of("comment", HexFormat.of().formatHex(incompressibleBytes)));
        cluster.getMachines().forEach(machine -> machine.getDisk().setLatencyNanos(syncNanos));
        // No entry that is sent within the duration of one sync is committed before its end.
        Map<Long, Long> sentBytesByInterval = new TreeMap<>();
        cluster.getCluster().getNetwork().setFilter((senderId, receiverId, channel, message) -> {
            if (channel == Channel.RAFT
                    && senderId == getNodeId(cluster.getMachine(1))
                    && receiverId == getNodeId(cluster.getMachine(2))) {
                sentBytesByInterval.merge(
                        cluster.getSimulator().getNowNanos() / syncNanos, (long) message.length, Long::sum);
            }
            return false;
        });

        cluster.getMachine(0).callNode(node -> node.getDatabase().changeSchema(schema -> schema.withTable(table)));
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(getMetadata(cluster).schema().findTable(table.id())).isNotNull();
        assertThat(Collections.max(sentBytesByInterval.values()))
                .as("uncommitted bytes of one leader")
                .isLessThan(2L * queueBytes);
    }

    private static void createTable(ShipmentCluster cluster, Table table) {
        cluster.waitFor(cluster.call(
                cluster.getMachine(0), node -> node.getDatabase().changeSchema(schema -> schema.withTable(table))));
        cluster.runFor(Duration.ofSeconds(2));
    }
}
