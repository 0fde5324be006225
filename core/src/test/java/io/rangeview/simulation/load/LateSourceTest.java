package io.rangeview.simulation.load;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static io.rangeview.simulation.cluster.ShipmentCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.MetadataCommand.SetPreferredSite;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.node.NodeOptions;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.cluster.SiteLayout;
import io.rangeview.simulation.model.Shipments;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A slow or returning node delays proofs of all views, but fails no write that does not depend on it (I11). All times are simulated. */
final class LateSourceTest {
    private static final int RANGE_COUNT = 64;
    private static final int WRITE_COUNT = 2400;

    private final List<CompletableFuture<?>> writes = new ArrayList<>();
    private final List<CompletableFuture<?>> viewReads = new ArrayList<>();
    private ShipmentCluster cluster;

    enum Cause {
        CPU,
        DISK,
        STALLING_DISK,
        LINK
    }

    @ParameterizedTest
    @CsvSource({"CPU", "STALLING_DISK", "LINK"})
    void twoSlowNodesFailNoRequestToOtherRanges(Cause cause) {
        createLoadedCluster(18, List.of());
        List<Long> slowIds = getReplicaIds(Shipments.TABLE, 0).subList(0, 2);
        Predicate<Machine> isSlow =
                machine -> slowIds.contains(machine.getDisk().getNodeId());

        listMachines(isSlow).forEach(machine -> slowDownMachine(machine, cause));
        sendRequests(
                listMachines(isSlow.negate()),
                replicaIds -> replicaIds.stream().noneMatch(slowIds::contains),
                replicaIds -> replicaIds.stream().filter(slowIds::contains).count() < 2);

        assertThat(listErrors(writes)).isEmpty();
        assertThat(listErrors(viewReads)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"CPU", "DISK"})
    void returnOfThePreferredSiteBesideASlowNodeFailsNoWriteToOtherRanges(Cause cause) {
        createLoadedCluster(9, List.of(10, 10, 10));
        Machine slowMachine = cluster.getMachine(0);
        cluster.waitFor(
                cluster.call(slowMachine, node -> node.getMetadataService().submit(new SetPreferredSite("site2"))));
        cluster.runFor(Duration.ofSeconds(30));
        Predicate<Machine> isLost = machine -> cluster.getMachines().indexOf(machine) % 3 == 2;
        cluster.getCluster()
                .getNetwork()
                .partition(
                        listMachines(isLost).stream().map(Machine::getAddress).toList(),
                        listMachines(isLost.negate()).stream()
                                .map(Machine::getAddress)
                                .toList());
        cluster.runFor(Duration.ofSeconds(5));
        for (int driver = 0; driver < 20; driver++) {
            cluster.writeRows(slowMachine, 200, driver, 10);
            cluster.runFor(Duration.ofSeconds(1));
        }

        cluster.getCluster().getNetwork().healPartitions();
        cluster.runFor(Duration.ofSeconds(2));
        slowDownMachine(slowMachine, cause);
        sendRequests(
                listMachines(isLost.negate().and(machine -> machine != slowMachine)),
                replicaIds -> !replicaIds.contains(slowMachine.getDisk().getNodeId()),
                _ -> true);

        assertThat(listErrors(writes)).isEmpty();
    }

    /** Each disk is slow enough that late proofs count as lag. */
    private void createLoadedCluster(int nodeCount, List<Integer> roundTripMillis) {
        var identity =
                new ClusterIdentity(new UUID(0, 1), "late", RANGE_COUNT, 1, nodeCount, ReplicaLayout.TWO_WITNESSES);
        cluster = new ShipmentCluster(
                1, identity, NodeOptions.DEFAULT, ShipmentCluster.LARGE_LOG_OPTIONS, new SiteLayout(roundTripMillis));
        cluster.createView(DRIVER_VIEW);
        cluster.getMachines()
                .forEach(machine ->
                        machine.getDisk().setLatencyNanos(Duration.ofMillis(40).toNanos()));
        cluster.runFor(Duration.ofSeconds(8));
    }

    private void slowDownMachine(Machine machine, Cause cause) {
        switch (cause) {
            case CPU -> machine.getProcess().getProcessor().setCostFactor(100);
            case DISK -> machine.getDisk().setLatencyNanos(Duration.ofSeconds(1).toNanos());
            case STALLING_DISK ->
                machine.getDisk().setLatencyNanos(Duration.ofMillis(2500).toNanos());
            case LINK ->
                cluster.getCluster()
                        .getNetwork()
                        .setSlowLink(
                                machine.getAddress(), Duration.ofMillis(1200).toNanos(), 0);
        }
    }

    /** Writes new rows and reads the view for 12 s. The predicates select base and view ranges by their replicas. */
    private void sendRequests(
            List<Machine> coordinators, Predicate<List<Long>> isBaseRangeUsed, Predicate<List<Long>> isViewRangeUsed) {
        int[] ids = listKeys(Shipments.TABLE, isBaseRangeUsed);
        int[] drivers = listKeys(DRIVER_VIEW, isViewRangeUsed);
        for (int index = 0; index < WRITE_COUNT; index++) {
            Machine coordinator = coordinators.get(index % coordinators.size());
            writes.add(cluster.startWrite(coordinator, ids[index], List.of(createUpsert(0, drivers[index], 1))));
            if (index % 7 == 0) {
                viewReads.add(
                        cluster.startRead(coordinator, DRIVER_VIEW, getRange(DRIVER_VIEW, drivers[index]), false));
            }
            cluster.runFor(Duration.ofMillis(5));
        }
        cluster.runFor(Duration.ofSeconds(2));
    }

    private static List<String> listErrors(List<CompletableFuture<?>> requests) {
        assertThat(requests).isNotEmpty().allMatch(CompletableFuture::isDone);
        return requests.stream()
                .filter(CompletableFuture::isCompletedExceptionally)
                .map(request -> request.exceptionNow().toString())
                .distinct()
                .toList();
    }

    private List<Machine> listMachines(Predicate<Machine> predicate) {
        return cluster.getMachines().stream().filter(predicate).toList();
    }

    private int[] listKeys(Table table, Predicate<List<Long>> replicaPredicate) {
        return IntStream.iterate(1000, key -> key + 1)
                .filter(key -> replicaPredicate.test(getReplicaIds(table, key)))
                .limit(WRITE_COUNT)
                .toArray();
    }

    private int getRange(Table table, int key) {
        return getMetadata()
                .getLayout()
                .getRange(RowKeys.getToken(RowKeys.encodePartitionPrefix(table, List.of(Values.encodeInt(key)))));
    }

    private List<Long> getReplicaIds(Table table, int key) {
        return getMetadata().getReplicas(getRange(table, key));
    }

    private ClusterMetadata getMetadata() {
        return cluster.getCluster().getLatestMetadata();
    }
}
