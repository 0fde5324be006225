package io.rangeview.simulation.availability;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.simulation.cluster.ClusterFixtures;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class FullDiskTest {
    private static final int ROW_COUNT = 20;
    private static final long NORMAL_BYTES = 1L << 40;
    private static final long NEARLY_FULL_BYTES = 100 << 20;
    private static final long FULL_BYTES = 40 << 20;
    private static final RowOperation UPSERT = ShipmentCluster.createUpsert(0, 2, 10);
    private static final RowOperation DELETE = new RowOperation.DeleteRow(List.of());

    private ShipmentCluster cluster;

    @Test
    void fullDisksRefuseOnlyWritesThatAddDataUntilSpaceIsFree() {
        startCluster(3);
        setFreeBytes(cluster.getMachines(), FULL_BYTES);

        assertRefusal(0, UPSERT, "is full");
        cluster.waitFor(cluster.startWrite(cluster.getMachine(0), 1, List.of(DELETE)));
        assertReadsSucceed();
        assertThat(cluster.listRows(DRIVER_VIEW)).hasSize(ROW_COUNT - 1);
        assertThat(ShipmentCluster.listValues(cluster.listRows(Shipments.TABLE), Shipments.DRIVER))
                .containsOnly(1);

        assertRecovery();
    }

    @Test
    void firstFullOfEqualDisksRefusesWritesToAllRanges() {
        startCluster(6);
        Machine full = ClusterFixtures.findReplica(cluster, 0, 1);
        setFreeBytes(cluster.getMachines(), NEARLY_FULL_BYTES);
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 1, 10);
        setFreeBytes(List.of(full), FULL_BYTES);

        for (int id = 0; id < ROW_COUNT; id++) {
            assertRefusal(id, UPSERT, "the disk of node " + full.getAddress().getHostString());
        }
        assertReadsSucceed();
        assertRecovery();
    }

    @ParameterizedTest
    @ValueSource(longs = {FULL_BYTES, 0})
    void oneFullNodeStoresNothingAndFailsNoRequest(long freeBytes) {
        startCluster(3);
        Machine full = cluster.getMachine(1);
        full.setFreeDiskBytes(() -> freeBytes);
        for (int round = 0; round < 50; round++) {
            cluster.writeRows(cluster.getMachine(round % 3), ROW_COUNT, round, 10);
            cluster.runFor(Duration.ofMillis(200));
        }
        List<Long> usage = measureUsage(full);

        cluster.writeRows(full, ROW_COUNT, 99, 10_000);
        assertReadsSucceed();

        assertThat(measureUsage(full)).isEqualTo(usage);
        assertThat(ShipmentCluster.listValues(cluster.listRows(Shipments.TABLE), Shipments.DRIVER))
                .containsOnly(99);
        assertRecovery();
    }

    /** Its own replica appends nothing, so it would hold each read until the attempt times out. */
    @Test
    void bypassedNodeSendsItsReadsToOtherReplicas() {
        startCluster(3);
        Machine full = cluster.getMachine(1);
        setFreeBytes(List.of(full), FULL_BYTES);
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 2, 10);

        var read = cluster.startRead(full, Shipments.TABLE, 0, false);
        cluster.runFor(Duration.ofMillis(100));

        assertThat(read).isCompleted();
    }

    @Test
    void fullNodesThatHoldAllReplicasOfARangeKeepItsViewsFresh() {
        startCluster(9);

        setFreeBytes(
                IntStream.range(0, 3)
                        .mapToObj(slot -> ClusterFixtures.findReplica(cluster, 0, slot))
                        .toList(),
                FULL_BYTES);

        assertReadsSucceed();
        assertRecovery();
    }

    @Test
    void bypassedNodeRestoresTheMajorityAfterAnotherNodeDies() {
        startCluster(3);
        setFreeBytes(List.of(cluster.getMachine(1)), FULL_BYTES);
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 2, 10);
        cluster.getMachine(2).getProcess().kill();

        assertReadsSucceed();
        assertRefusal(0, UPSERT, cluster.getMachine(1).getAddress().getHostString());
        cluster.waitFor(cluster.startWrite(cluster.getMachine(0), 1, List.of(DELETE)));
    }

    @ParameterizedTest
    @CsvSource({"0, 0, false", "2, 0, false", "0, 6, false", "2, 6, false", "0, 6, true", "2, 6, true"})
    void writesResumeWhenAnotherNodeReturnsBesideABypassedOne(int machineIndex, int absentSeconds, boolean isPaused) {
        startCluster(3);
        Machine full = cluster.getMachine(1);
        Machine absent = cluster.getMachine(machineIndex);
        setFreeBytes(List.of(full), FULL_BYTES);
        cluster.writeRows(absent, ROW_COUNT, 2, 10);

        if (isPaused) {
            absent.getProcess().pause();
            cluster.runFor(Duration.ofSeconds(absentSeconds));
            absent.getProcess().resume();
        } else {
            absent.getProcess().kill();
            cluster.runFor(Duration.ofSeconds(absentSeconds));
            absent.start();
        }
        cluster.runFor(Duration.ofSeconds(20));

        cluster.writeRows(absent, ROW_COUNT, 3, 10);
        cluster.runFor(Duration.ofSeconds(5));
        List<Long> usage = measureUsage(full);
        cluster.writeRows(absent, ROW_COUNT, 4, 10);
        cluster.runFor(Duration.ofSeconds(15));
        assertThat(measureUsage(full)).isEqualTo(usage);
        assertRecovery();
    }

    @Test
    @ExpectedFailure(message = "[rows on the full node]")
    void deletesFreeTheSpaceOfABypassedNode() {
        startCluster(3);
        Machine full = cluster.getMachine(1);
        setFreeBytes(List.of(full), FULL_BYTES);

        for (int id = 0; id < ROW_COUNT; id++) {
            cluster.waitFor(cluster.startWrite(cluster.getMachine(0), id, List.of(DELETE)));
        }
        cluster.runFor(Duration.ofMinutes(1));

        assertThat(cluster.listStoredRows(cluster.getMachine(0), Shipments.TABLE))
                .isEmpty();
        assertThat(cluster.listStoredRows(full, Shipments.TABLE))
                .as("rows on the full node")
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {FULL_BYTES, 0})
    void replicasLeaveADiskThatStaysFullAndReturnOnceItHasSpace(long freeBytes) {
        startCluster(6);
        Machine full = ClusterFixtures.findReplica(cluster, 0, 1);
        long replicaCount = countReplicas(full);
        setFreeBytes(List.of(full), freeBytes);
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 2, 10);
        cluster.runFor(Duration.ofSeconds(40));
        assertThat(countReplicas(full)).as("replicas before node_down_timeout").isEqualTo(replicaCount);

        cluster.runFor(Duration.ofMinutes(1));

        assertThat(countReplicas(full)).isZero();
        assertThat(cluster.listStoredRows(full, Shipments.TABLE)).isEmpty();
        assertThat(cluster.listStoredRows(full, DRIVER_VIEW)).isEmpty();
        assertReadsSucceed();
        assertRecovery();
        cluster.waitUntil("the replicas have returned", () -> countReplicas(full) == replicaCount);
    }

    @Test
    void bypassedNodeAppliesDeletesInTheSpaceOfAMovedReplica() {
        cluster = new ShipmentCluster(1, 6, 16);
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 1, 10);
        Machine full = ClusterFixtures.findReplica(cluster, 0, 1);
        long replicaCount = countReplicas(full);
        setFreeBytes(List.of(full), FULL_BYTES);
        for (int id = 0; id < ROW_COUNT; id++) {
            cluster.waitFor(cluster.startWrite(cluster.getMachine(0), id, List.of(DELETE)));
        }

        cluster.waitUntil("a replica has moved", () -> countReplicas(full) < replicaCount);
        setFreeBytes(List.of(full), NEARLY_FULL_BYTES);
        cluster.runFor(Duration.ofMinutes(2));

        assertThat(countReplicas(full)).isPositive();
        assertThat(cluster.listStoredRows(full, Shipments.TABLE)).isEmpty();
    }

    @Test
    void replicasStayOnAFullDiskIfItsRackHasNoOtherNode() {
        startCluster(4);
        Machine full = cluster.getMachine(1);

        setFreeBytes(List.of(full), FULL_BYTES);
        cluster.runFor(Duration.ofMinutes(2));

        assertThat(countReplicas(full)).isEqualTo(ShipmentCluster.RANGE_COUNT);
    }

    @Test
    void exhaustedDisksRefuseDeletesAndServeReadsAfterARestart() {
        startCluster(3);
        setFreeBytes(cluster.getMachines(), 0);
        cluster.getMachines().forEach(machine -> machine.getProcess().kill());
        cluster.getMachines().forEach(Machine::start);

        assertReadsSucceed();
        assertRefusal(0, DELETE, "its reserve included");
        assertRecovery();
    }

    private void startCluster(int nodeCount) {
        cluster = new ShipmentCluster(1, nodeCount);
        cluster.createView(DRIVER_VIEW);
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 1, 10);
        cluster.runFor(Duration.ofSeconds(1));
    }

    private void setFreeBytes(List<Machine> machines, long freeBytes) {
        machines.forEach(machine -> machine.setFreeDiskBytes(() -> freeBytes));
        cluster.runFor(Duration.ofSeconds(10));
    }

    private long countReplicas(Machine machine) {
        return cluster.getCluster().getLatestMetadata().ranges().stream()
                .filter(placement -> placement.replicas().contains(ClusterFixtures.getNodeId(machine)))
                .count();
    }

    private static List<Long> measureUsage(Machine machine) {
        return List.of(
                machine.getProcess().getRaftLog().getGroup(0).lastIndex(),
                machine.getDisk().getViewStore().getWrittenBytes());
    }

    private void assertRefusal(int id, RowOperation operation, String expectedText) {
        var write = cluster.startWrite(cluster.getMachine(0), id, List.of(operation));
        cluster.runFor(Duration.ofMillis(100));
        assertThat(write).isCompletedExceptionally();
        assertThat(write.exceptionNow())
                .hasMessageContaining(expectedText)
                .isInstanceOfSatisfying(
                        RequestException.class,
                        failure -> assertThat(failure.getKind()).isEqualTo(RequestException.Kind.OVERLOADED));
    }

    /** Waits for longer than the views' staleness bound first. */
    private void assertReadsSucceed() {
        cluster.runFor(Duration.ofSeconds(15));
        for (Machine machine : cluster.getMachines().subList(0, 2)) {
            assertThat(ClusterFixtures.listFailedReads(cluster, machine, Shipments.TABLE))
                    .isEmpty();
            assertThat(ClusterFixtures.listFailedReads(cluster, machine, DRIVER_VIEW))
                    .isEmpty();
        }
    }

    private void assertRecovery() {
        setFreeBytes(cluster.getMachines(), NORMAL_BYTES);
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 3, 10);
        cluster.assertConvergence(ROW_COUNT);
    }
}
