package io.rangeview.simulation.availability;

import static io.rangeview.simulation.cluster.ClusterFixtures.findMachine;
import static io.rangeview.simulation.cluster.ClusterFixtures.getNodeId;
import static io.rangeview.simulation.cluster.ClusterFixtures.listFailedReads;
import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.node.NodeOptions;
import io.rangeview.schema.RangeLayout;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.SimulatedStore;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.Family;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.replica.RangeSalvage;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A range with witnesses keeps one replica, whose change log no longer reaches its last comparison with the other two. */
final class TrimmedSurvivorTest {
    private static final long CHANGE_LOG_MAX_BYTES = 200;

    private final ShipmentCluster cluster = new ShipmentCluster(
            1,
            new ClusterIdentity(new UUID(0, 1), "scripted", 1, 1, 5, ReplicaLayout.TWO_WITNESSES),
            new NodeOptions(
                    NodeOptions.DEFAULT.requestTimeout(),
                    Duration.ofSeconds(10),
                    CHANGE_LOG_MAX_BYTES,
                    NodeOptions.DEFAULT.imageLogMaxBytes(),
                    MemoryAccounts.computeShardBytes(NodeOptions.DEFAULT.queueBytes())),
            SimulatedProcess.SMALL_LOG_OPTIONS);
    private final List<Machine> replicas =
            cluster.getCluster().getLatestMetadata().ranges().getFirst().replicas().stream()
                    .map(nodeId -> findMachine(cluster, nodeId))
                    .toList();
    private final Machine survivor = replicas.getLast();
    private long lastComparedIndex;

    @BeforeEach
    void stopComparingTheSurvivor() {
        cluster.createView(DRIVER_VIEW);
        cluster.writeRows(replicas.getFirst(), 4, 1, 10);
        cluster.runFor(Duration.ofSeconds(2));
        lastComparedIndex = cluster.getStatus(survivor).replicas().getFirst().appliedIndex();
        long survivorId = getNodeId(survivor);
        cluster.getCluster()
                .getNetwork()
                .setFilter((senderId, receiverId, channel, _) ->
                        channel == Channel.CHAIN && (senderId == survivorId || receiverId == survivorId));
    }

    @Test
    void servesViewReads() {
        writeBeyondChangeLogSize();

        crashOtherReplicas();

        assertThat(listFailedReads(cluster, survivor, DRIVER_VIEW)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void servesNothingAndIsNotCopiedAfterAMissedUpdate(boolean isRestarted) {
        survivor.skipWrite();
        cluster.runFor(Duration.ofMillis(100));
        cluster.waitFor(cluster.startWrite(replicas.getFirst(), 3, List.of(ShipmentCluster.createUpsert(0, 2, 10))));
        writeBeyondChangeLogSize();
        if (isRestarted) {
            restartSurvivor();
        }

        crashOtherReplicas();

        assertThat(listFailedReads(cluster, survivor, Shipments.TABLE)).isNotEmpty();
        Machine spareMachine = cluster.getCluster().addMachine();
        spareMachine.start();
        cluster.runFor(Duration.ofSeconds(30));
        assertThat(cluster.listStoredRows(spareMachine, Shipments.TABLE)).isEmpty();
    }

    @Test
    void servesViewReadsAfterARestart() {
        writeBeyondChangeLogSize();
        restartSurvivor();

        crashOtherReplicas();

        assertThat(listFailedReads(cluster, survivor, DRIVER_VIEW))
                .as("failed view reads")
                .isEmpty();
    }

    @Test
    void servesViewReadsAfterASalvage() {
        writeBeyondChangeLogSize();
        SimulatedStore store = survivor.getDisk().getBaseStore();
        store.flush();
        survivor.stop();
        StoreReader source = store.copy();
        WriteSet deletion = new WriteSet();
        for (Family family : Family.values()) {
            deletion.deleteRange(family, new byte[0], RangeBounds.getEndOfKeys());
        }
        store.write(deletion);
        assertThat(new RangeSalvage(source, store::write, new RangeKeyspace(new RangeLayout(1), 0)).copyRange())
                .isTrue();
        store.flush();
        survivor.start();
        cluster.runFor(Duration.ofSeconds(10));

        crashOtherReplicas();

        assertThat(listFailedReads(cluster, survivor, DRIVER_VIEW)).isEmpty();
    }

    @Test
    void servesViewReadsAfterASnapshotACrashAndOneComparison() {
        survivor.stop();
        for (int round = 0; round < 40; round++) {
            cluster.writeRows(replicas.getFirst(), 4, 1, 4000);
        }
        cluster.runFor(Duration.ofSeconds(10));
        survivor.start();
        cluster.runFor(Duration.ofSeconds(10));
        survivor.crash();
        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
        survivor.start();
        cluster.runFor(Duration.ofSeconds(10));

        crashOtherReplicas();

        assertThat(listFailedReads(cluster, survivor, DRIVER_VIEW)).isEmpty();
    }

    private void writeBeyondChangeLogSize() {
        for (int driver = 2; driver < 20; driver++) {
            cluster.writeRows(replicas.getFirst(), 1, driver, 10);
        }
        // Trimming stops at the checkpoint, which a range writes after it has been idle for a while.
        cluster.runFor(Duration.ofMinutes(2));
        var changeLog = new ChangeLog(
                survivor.getDisk().getBaseStore(),
                new RangeKeyspace(survivor.getMetadata().getLayout(), 0));
        cluster.waitUntil("the change log is trimmed", () -> changeLog.findChain(lastComparedIndex + 2) == null);
    }

    private void restartSurvivor() {
        survivor.getDisk().getBaseStore().flush();
        survivor.stop();
        cluster.runFor(Duration.ofSeconds(5));
        survivor.start();
        cluster.runFor(Duration.ofSeconds(10));
    }

    private void crashOtherReplicas() {
        replicas.subList(0, 2).forEach(Machine::crash);
        cluster.runFor(Duration.ofSeconds(15));
        assertThat(cluster.getStatus(survivor).replicas().getFirst().leaderId()).isEqualTo(getNodeId(survivor));
    }
}
