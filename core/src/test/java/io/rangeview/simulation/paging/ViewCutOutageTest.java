package io.rangeview.simulation.paging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.coordinator.Database;
import io.rangeview.coordinator.ViewCut;
import io.rangeview.node.NodeOptions;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.RequestException;
import io.rangeview.request.RetainedCut;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.cluster.CutRead;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.cluster.StoredRows;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.testing.ExpectedFailure;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Cuts on six nodes whose feeds have stopped. The replicas of range 0 are a lagging node and two that crash. */
final class ViewCutOutageTest {
    private static final int RANGE_COUNT = 16;
    private static final int ROW_COUNT = 96;
    private static final int DRIVER_COUNT = 64;
    private static final long RAISED_STALENESS_MILLIS = Duration.ofHours(1).toMillis();
    private static final List<Integer> ALL_IDS =
            IntStream.range(0, ROW_COUNT).boxed().toList();

    private final ShipmentCluster cluster = new ShipmentCluster(1, 6, RANGE_COUNT);
    private final SimulatedNetwork network = cluster.getCluster().getNetwork();
    private final ClusterMetadata metadata = cluster.getMachine(0).getMetadata();
    private final List<Machine> replicas = cluster.getMachines().stream()
            .filter(machine ->
                    metadata.getReplicas(0).contains(machine.getProcess().getNodeId()))
            .toList();
    private final Machine laggingMachine = replicas.getFirst();
    private final Machine otherMachine = cluster.getMachines().stream()
            .filter(machine -> !replicas.contains(machine))
            .findFirst()
            .orElseThrow();
    private final List<String> warnings = new ArrayList<>();
    private Table view = ShipmentCluster.DRIVER_VIEW;

    @Test
    void refusesIfNoReplicasAgreeUnderARaisedMaxStaleness() {
        moveRowsBehindLaggingNode(RAISED_STALENESS_MILLIS);
        loseMajority(Duration.ofSeconds(3));

        for (Machine coordinator : listLiveMachines()) {
            assertThatThrownBy(() -> readIds(coordinator, listAllDrivers()))
                    .rootCause()
                    .hasMessageContaining("read one partition at a time");
        }
        assertSnapshotsAreReleased();
    }

    @Test
    void answersAReadThatEndsInItsFirstPartitionIfNoReplicasAgree() {
        moveRowsBehindLaggingNode(RAISED_STALENESS_MILLIS);
        loseMajority(Duration.ofSeconds(20));

        for (int driver : listSurvivingDrivers()) {
            List<Integer> cutDrivers = new ArrayList<>(listAllDrivers());
            Collections.swap(cutDrivers, 0, driver);
            List<Integer> ids = readIds(otherMachine, cutDrivers, List.of(driver));

            for (int range = 0; range < RANGE_COUNT; range++) {
                List<Integer> rangeIds = selectBaseRange(ids, range);
                List<Integer> movedIds = selectBaseRange(listIdsOf(driver, 1), range);
                List<Integer> formerIds = selectBaseRange(listIdsOf(driver, 0), range);
                assertThat(rangeIds).isIn(List.of(movedIds, hasMajority(range) ? movedIds : formerIds));
            }
        }
    }

    @Test
    @ExpectedFailure(message = "[failure under a raised max_staleness]")
    void returnsEachRowOnceIfNoReplicasAgreeUnderARaisedMaxStaleness() {
        moveRowsBehindLaggingNode(RAISED_STALENESS_MILLIS);
        loseMajority(Duration.ofSeconds(3));

        for (Machine coordinator : listLiveMachines()) {
            List<Integer> ids = new ArrayList<>();
            assertThat(catchThrowable(() -> ids.addAll(readIds(coordinator, listAllDrivers()))))
                    .as("failure under a raised max_staleness")
                    .isNull();
            assertThat(ids).isEqualTo(ALL_IDS);
        }
    }

    @Test
    void refusesIfNoReplicasAgreeUnderTheDefaultMaxStaleness() {
        moveRowsBehindLaggingNode(Schema.DEFAULT_MAX_STALENESS_MILLIS);
        loseMajority(Duration.ofSeconds(3));

        assertThatThrownBy(() -> readIds(otherMachine, listAllDrivers()))
                .hasRootCauseInstanceOf(RequestException.class);
    }

    @Test
    @ExpectedFailure(message = "[failure within max_staleness]")
    void answersWithinTheDefaultMaxStalenessIfNoReplicasAgree() {
        moveRowsBehindLaggingNode(Schema.DEFAULT_MAX_STALENESS_MILLIS);
        loseMajority(Duration.ofSeconds(3));

        assertThat(catchThrowable(() -> readIds(otherMachine, listAllDrivers())))
                .as("failure within max_staleness")
                .isNull();
    }

    @Test
    void choosesReplicasThatAgree() {
        moveRowsBehindLaggingNode(RAISED_STALENESS_MILLIS);
        loseMajority(Duration.ofSeconds(20));

        for (Machine coordinator : listLiveMachines()) {
            assertThat(readIds(coordinator, listSurvivingDrivers())).isEqualTo(ALL_IDS);
        }
        assertThat(warnings).isNotEmpty().allMatch(warning -> warning.contains("may be stale"));
        assertSnapshotsAreReleased();
    }

    @Test
    void choosesReplicasThatAgreeIfFeedsStopWithoutALostMajority() {
        stopFeedsBesideLaggingNode();

        for (Machine coordinator : listLiveMachines()) {
            assertThat(readIds(coordinator, listAllDrivers())).isEqualTo(ALL_IDS);
        }
        assertThat(warnings).isNotEmpty().allMatch(warning -> warning.contains("may be stale"));
    }

    @Test
    @ExpectedFailure(message = "[simulated duration of the read]")
    void answersWithinTheRequestTimeoutIfFeedsStopWithoutALostMajority() {
        stopFeedsBesideLaggingNode();

        for (Machine coordinator : listLiveMachines()) {
            long startNanos = cluster.getSimulator().getNowNanos();
            assertThat(readIds(coordinator, listAllDrivers())).isEqualTo(ALL_IDS);
            assertThat(Duration.ofNanos(cluster.getSimulator().getNowNanos() - startNanos))
                    .as("simulated duration of the read")
                    .isLessThan(NodeOptions.DEFAULT.requestTimeout());
        }
    }

    @Test
    void needsOnlyTheViewRangesThatItReads() {
        createView(RAISED_STALENESS_MILLIS);
        cluster.runFor(Duration.ofSeconds(6));
        replicas.forEach(Machine::crash);
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(readIds(otherMachine, listAllDrivers(), listSurvivingDrivers()))
                .isEqualTo(ALL_IDS);
        assertThatThrownBy(() -> readIds(otherMachine, listAllDrivers()))
                .hasRootCauseInstanceOf(RequestException.class);
    }

    @Test
    void cutThatLacksAViewRangeProvesNothingAboutMoves() {
        createView(RAISED_STALENESS_MILLIS);
        cluster.runFor(Duration.ofSeconds(20));
        RetainedCut retained = openCut().retainSnapshots();
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(cluster.waitFor(openCut().hasAllKeysOf(retained))).isTrue();
        replicas.forEach(Machine::crash);
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(cluster.waitFor(openCut().hasAllKeysOf(retained)))
                .as("proof of a partial cut")
                .isFalse();
        assertThat(cluster.waitFor(openCut().evaluateKeyChanges(retained, Long.MAX_VALUE, List::copyOf)))
                .isEmpty();
    }

    @Test
    void releasesTheSnapshotsOfAnIsolatedNode() {
        createView(RAISED_STALENESS_MILLIS);
        cluster.runFor(Duration.ofSeconds(6));
        network.isolate(laggingMachine.getAddress());
        cluster.runFor(Duration.ofSeconds(20));
        List<Integer> localDrivers = listAllDrivers().stream()
                .filter(driver -> getViewReplicaIds(driver)
                        .contains(laggingMachine.getProcess().getNodeId()))
                .toList();

        readIds(laggingMachine, localDrivers);

        assertSnapshotsAreReleased();
    }

    private ViewCut openCut() {
        List<KeyRange> keyRanges = listAllDrivers().stream().map(this::getKeys).toList();
        return cluster.waitFor(cluster.call(otherMachine, node -> {
            long schemaVersion = node.getDatabase().getMetadata().schema().version();
            ReadRequest request = ModelRow.createRequest(view, schemaVersion, keyRanges.getFirst(), false, 1, false);
            return node.getDatabase().openViewCut(request, keyRanges);
        }));
    }

    private void stopFeedsBesideLaggingNode() {
        moveRowsBehindLaggingNode(RAISED_STALENESS_MILLIS);
        cluster.runFor(Duration.ofSeconds(6));
        network.blockChannel(Channel.FEED_SOURCE);
        network.blockChannel(Channel.FEED_SUBSCRIBER);
        network.healPartitions();
        cluster.runFor(Duration.ofSeconds(20));
    }

    private void createView(long maxStalenessMillis) {
        view = view.withView(view.view().withMaxStalenessMillis(maxStalenessMillis));
        cluster.createView(view);
        writeRows(0);
    }

    private void moveRowsBehindLaggingNode(long maxStalenessMillis) {
        createView(maxStalenessMillis);
        cluster.runFor(Duration.ofSeconds(1));
        network.isolate(laggingMachine.getAddress());
        cluster.runFor(Duration.ofMillis(1500));
        writeRows(1);
    }

    /** Spreads the rows over {@link #listSurvivingDrivers}. Another {@code offset} moves each row. */
    private void writeRows(int offset) {
        List<Integer> drivers = listSurvivingDrivers();
        ALL_IDS.stream()
                .map(id -> cluster.startWrite(
                        otherMachine,
                        id,
                        List.of(ShipmentCluster.createUpsert(0, drivers.get((id + offset) % drivers.size()), 10))))
                .toList()
                .forEach(cluster::waitFor);
    }

    /** Returns the rows that {@link #writeRows} with {@code offset} gives to {@code driver}. */
    private List<Integer> listIdsOf(int driver, int offset) {
        List<Integer> drivers = listSurvivingDrivers();
        return ALL_IDS.stream()
                .filter(id -> drivers.get((id + offset) % drivers.size()) == driver)
                .toList();
    }

    private List<Integer> selectBaseRange(List<Integer> ids, int range) {
        return ids.stream()
                .filter(id -> RowKeys.getKeyRange(Shipments.TABLE.id(), metadata.getLayout(), range)
                        .contains(RowKeys.encodePartitionPrefix(Shipments.TABLE, List.of(Values.encodeInt(id)))))
                .toList();
    }

    private boolean hasMajority(int range) {
        return listLiveMachines().stream()
                        .filter(machine -> metadata.getReplicas(range)
                                .contains(machine.getProcess().getNodeId()))
                        .count()
                > 1;
    }

    private void loseMajority(Duration outage) {
        cluster.runFor(Duration.ofMillis(500));
        replicas.stream().skip(1).forEach(Machine::crash);
        network.healPartitions();
        cluster.runFor(outage);
    }

    private List<Machine> listLiveMachines() {
        return cluster.getMachines().stream().filter(Machine::isRunning).toList();
    }

    private static List<Integer> listAllDrivers() {
        return IntStream.range(0, DRIVER_COUNT).boxed().toList();
    }

    /** Returns the drivers whose partition has a replica besides those of range 0. */
    private List<Integer> listSurvivingDrivers() {
        return listAllDrivers().stream()
                .filter(driver -> !metadata.getReplicas(0).containsAll(getViewReplicaIds(driver)))
                .toList();
    }

    private Set<Long> getViewReplicaIds(int driver) {
        int range =
                metadata.getLayout().getRange(RowKeys.getToken(getKeys(driver).start()));
        return new HashSet<>(metadata.getViewReplicas(range));
    }

    private KeyRange getKeys(int driver) {
        return KeyRange.ofPrefix(RowKeys.encodeRowKey(view, List.of(Values.encodeInt(driver)), List.of()));
    }

    private List<Integer> readIds(Machine coordinator, List<Integer> drivers) {
        return readIds(coordinator, drivers, drivers);
    }

    /** Reads {@code readDrivers} in a cut of {@code cutDrivers}, without a second attempt. */
    private List<Integer> readIds(Machine coordinator, List<Integer> cutDrivers, List<Integer> readDrivers) {
        List<ModelRow> rows = ModelRow.decodeRows(view, cluster.waitFor(cluster.call(coordinator, node -> {
            Database database = node.getDatabase();
            long schemaVersion = database.getMetadata().schema().version();
            ReadRequest request = ModelRow.createRequest(
                    view, schemaVersion, getKeys(cutDrivers.getFirst()), false, ROW_COUNT, false);
            CutRead read = new CutRead(
                    database, request, readDrivers.stream().map(this::getKeys).toList());
            return database.openViewCut(
                            request, cutDrivers.stream().map(this::getKeys).toList())
                    .thenCompose(cut -> read.readRanges(
                                    rangeRequest -> cut.read(rangeRequest).thenApply(result -> {
                                        warnings.addAll(result.warnings());
                                        return result;
                                    }))
                            .whenComplete((_, _) -> cut.close()));
        })));
        return ShipmentCluster.listValues(rows, Shipments.ID).stream().sorted().toList();
    }

    private void assertSnapshotsAreReleased() {
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(listLiveMachines())
                .allSatisfy(
                        machine -> assertThat(StoredRows.getStore(machine, true).getOpenHandleCount())
                                .isZero());
    }
}
