package io.rangeview.simulation.paging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.coordinator.ViewCut;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.memory.MemoryUse;
import io.rangeview.node.Node;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.request.RetainedCut;
import io.rangeview.request.RowOperation;
import io.rangeview.request.ViewKeyChange;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.CutRead;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.cluster.StoredRows;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.table.read.ReferencingResult;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of all partitions of a view on seven nodes, while its rows keep moving between them. */
final class ViewCutTest {
    private static final int NODE_COUNT = 7;
    private static final int RANGE_COUNT = 16;
    private static final int ROW_COUNT = 24;
    private static final int DRIVER_COUNT = 8;
    private static final int LARGE_MANIFEST_BYTES = 20_000;
    private static final List<Integer> ALL_IDS =
            IntStream.range(0, ROW_COUNT).boxed().toList();

    private final ShipmentCluster cluster = new ShipmentCluster(1, NODE_COUNT, RANGE_COUNT);
    private final SplittableRandom random = new SplittableRandom(1);
    private Table view;
    private int manifestBytes;
    private boolean isMoving;
    private boolean changesManifests;

    @ParameterizedTest(name = "{0} buckets, references: {1}, manifest of {2} bytes, scan: {3}, serial: {4}")
    @CsvSource({
        "1, false, 10, false, false",
        "1, false, 10, true, true",
        "1, false, 20000, false, true",
        "3, false, 10, true, false",
        "3, true, 20000, false, false"
    })
    void returnsEachMovingRowOnce(
            int bucketCount, boolean hasReferences, int rowManifestBytes, boolean isScan, boolean isSerial) {
        createView(bucketCount, hasReferences, rowManifestBytes);
        Machine slowMachine = cluster.getMachine(1);
        cluster.getCluster()
                .getNetwork()
                .setSlowLink(slowMachine.getAddress(), Duration.ofMillis(10).toNanos(), 0);
        startMoves();

        int wrongResultCount = 0;
        for (int round = 0; round < 3 * NODE_COUNT; round++) {
            Machine coordinator = cluster.getMachine(round % NODE_COUNT);
            assertThat(readIds(
                            coordinator,
                            node -> createRead(node, isScan, isSerial).readRows()))
                    .isEqualTo(ALL_IDS);
            List<Integer> idsWithoutCut = readIds(
                    coordinator, node -> createRead(node, isScan, isSerial).readRanges(node.getDatabase()::read));
            wrongResultCount += idsWithoutCut.equals(ALL_IDS) ? 0 : 1;
        }

        assertThat(wrongResultCount)
                .as("wrong results of the same reads without a cut")
                .isPositive();
        isMoving = false;
        cluster.runFor(Duration.ofSeconds(7));
        assertThat(countOpenSnapshots()).isZero();
        assertThat(cluster.getMachines()).allMatch(machine -> getRecordedBytes(machine) == 0);
    }

    @Test
    void refusesARowThatMovedWithANewReferencedValue() {
        createView(1, true, LARGE_MANIFEST_BYTES);
        ViewCut cut = openCut();
        cluster.waitFor(cluster.startWrite(
                cluster.getMachine(0), 0, List.of(ShipmentCluster.createUpsert(0, 1, LARGE_MANIFEST_BYTES + 1))));
        cluster.runFor(Duration.ofSeconds(1));

        assertThatThrownBy(() -> readCut(cut)).cause().matches(ReferencingResult::isKeyChangeFailure);
    }

    @Test
    void returnsReferencedValuesThatLivedBetweenTwoBaseSnapshots() {
        createView(1, true, LARGE_MANIFEST_BYTES);
        changesManifests = true;
        startMoves();
        cluster.runFor(Duration.ofMillis(500));

        for (int round = 0; round < 3; round++) {
            assertThat(readCut(openCut())).isEqualTo(ALL_IDS);
        }
    }

    @Test
    void refusesToReadAfterTheLossOfASnapshot() {
        createView(1, false, 10);
        ViewCut cut = openCut();
        assertThat(readCut(cut)).isEqualTo(ALL_IDS);

        cluster.getMachines().stream().skip(1).forEach(Machine::crash);
        cluster.getMachines().stream().skip(1).forEach(Machine::start);
        cluster.waitUntilHealthy();

        assertThatThrownBy(() -> readCut(cut)).cause().hasMessageContaining("has expired");
    }

    @ParameterizedTest(name = "{0} buckets")
    @ValueSource(ints = {1, 3})
    void anotherCoordinatorContinuesInARetainedCutWithinMaxStaleness(int bucketCount) {
        createView(bucketCount, false, 10);
        startMoves();
        RetainedCut retained = openCut().retainSnapshots();
        cluster.runFor(Duration.ofSeconds(6));
        isMoving = false;
        ViewCut cut = findCut(retained);

        cluster.waitFor(cut.resumeSnapshots());
        assertThat(readCut(cut)).isEqualTo(ALL_IDS);

        cluster.runFor(Duration.ofSeconds(30));
        assertThatThrownBy(() -> cluster.waitFor(cut.resumeSnapshots()))
                .hasRootCauseMessage(RequestException.EXPIRED_PAGE_MESSAGE);
        assertThat(readCut(cut)).as("rows for a comparison").isEqualTo(ALL_IDS);

        cluster.runFor(Duration.ofSeconds(61));
        assertThat(countOpenSnapshots()).isZero();
        assertThat(cluster.getMachines()).allMatch(machine -> getRecordedBytes(machine) == 0);
    }

    @Test
    void provesThatNoRowHasMovedAfterAnInsertButNotAfterAMove() {
        createView(1, false, 10);
        cluster.runFor(Duration.ofSeconds(10));
        RetainedCut retained = openCut().retainSnapshots();

        writeRow(ROW_COUNT, 1);
        cluster.runFor(Duration.ofMinutes(2));
        assertThat(cluster.waitFor(openCut().hasAllKeysOf(retained))).isTrue();

        writeRow(0, 1);
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(cluster.waitFor(openCut().hasAllKeysOf(retained))).isFalse();
    }

    @Test
    void provesThatNoRowHasMovedSoonAfterTheLossOfASnapshot() {
        createView(1, false, 10);
        cluster.runFor(Duration.ofSeconds(10));
        RetainedCut retained = openCut().retainSnapshots();
        writeRow(ROW_COUNT, 1);
        cluster.getMachines().stream()
                .skip(1)
                .filter(machine -> retained.listIds().stream()
                        .anyMatch(id -> id.nodeId() == machine.getProcess().getNodeId()))
                .findFirst()
                .orElseThrow()
                .stop();
        cluster.runFor(Duration.ofSeconds(1));

        // CutPager opens a serial cut if an ordinary one has no proof. It must not wait for the clock margin instead.
        long startNanos = cluster.getSimulator().getNowNanos();
        boolean isProvenEarly = cluster.waitFor(openCut(true).hasAllKeysOf(retained));
        assertThat(Duration.ofNanos(cluster.getSimulator().getNowNanos() - startNanos))
                .as("simulated duration of the proof")
                .isLessThan(Duration.ofMillis(100));
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(cluster.waitFor(openCut().hasAllKeysOf(retained))).isTrue();
        assertThat(isProvenEarly).as("proof soon after the loss of a snapshot").isTrue();
    }

    @Test
    void aRestartedReplicaProvesNothingAboutEarlierMoves() {
        createView(1, false, 10);
        cluster.runFor(Duration.ofSeconds(10));
        RetainedCut retained = openCut().retainSnapshots();
        writeRow(0, 1);
        cluster.runFor(Duration.ofSeconds(10));

        cluster.getMachines().forEach(Machine::stop);
        cluster.getMachines().forEach(Machine::start);
        cluster.waitUntilHealthy();
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(cluster.waitFor(openCut().hasAllKeysOf(retained))).isFalse();
        assertThat(cluster.waitFor(openCut().evaluateKeyChanges(retained, Long.MAX_VALUE, List::copyOf)))
                .isEmpty();
    }

    @ParameterizedTest(name = "{0} buckets")
    @ValueSource(ints = {1, 3})
    void listsBothKeysOfAMove(int bucketCount) {
        createView(bucketCount, false, 10);
        cluster.runFor(Duration.ofSeconds(10));
        RetainedCut retained = openCut().retainSnapshots();
        writeRow(0, 1);
        cluster.runFor(Duration.ofMinutes(2));

        List<ViewKeyChange> changes = cluster.waitFor(
                        openCut().evaluateKeyChanges(retained, Long.MAX_VALUE, List::copyOf))
                .orElseThrow();

        assertThat(changes).extracting(ViewKeyChange::isDelete).containsOnly(true, false);
        assertThat(changes)
                .allMatch(change -> change.rowId() == changes.getFirst().rowId());
        assertThat(changes)
                .allMatch(change -> KeyRange.ofPrefix(RowKeys.encodeRowKey(
                                view, List.of(Values.encodeInt(change.isDelete() ? 0 : 1)), List.of()))
                        .contains(change.key()));
    }

    @Test
    void serialCutListsAMoveThatTheEarlierCutLacksAtOnce() {
        createView(1, false, 10);
        cluster.runFor(Duration.ofSeconds(10));
        RetainedCut retained = openCut().retainSnapshots();
        writeRow(0, 1);

        assertThat(cluster.waitFor(openCut(true).listChangesOfRemovedRows(retained, List.of()))
                        .orElseThrow())
                .extracting(ViewKeyChange::isDelete)
                .containsOnly(true, false);
    }

    @ParameterizedTest(name = "{0} buckets")
    @ValueSource(ints = {1, 3})
    void listsOnlyTheInsertsOfRemovedRows(int bucketCount) {
        createView(bucketCount, false, 10);
        cluster.runFor(Duration.ofSeconds(10));
        RetainedCut retained = openCut().retainSnapshots();
        writeRow(ROW_COUNT, 0);
        cluster.runFor(Duration.ofSeconds(10));
        long removedRowId = cluster.waitFor(openCut().evaluateKeyChanges(retained, Long.MAX_VALUE, List::getFirst))
                .orElseThrow()
                .rowId();
        IntStream.rangeClosed(1, 1500).forEach(index -> writeRow(ROW_COUNT + index, 0));
        writeRow(0, 1);
        cluster.runFor(Duration.ofSeconds(10));

        List<ViewKeyChange> changes = cluster.waitFor(
                        openCut().listChangesOfRemovedRows(retained, List.of(removedRowId)))
                .orElseThrow();

        long movedRowId = changes.stream()
                .filter(ViewKeyChange::isDelete)
                .findFirst()
                .orElseThrow()
                .rowId();
        assertThat(changes)
                .filteredOn(change -> !change.isDelete())
                .extracting(ViewKeyChange::rowId)
                .containsOnly(movedRowId, removedRowId);
    }

    @Test
    @ExpectedFailure(message = "[list without the other inserts]")
    void listsOnlyTheInsertsOfRemovedRowsAfterManyDeletes() {
        createView(1, false, 10);
        cluster.runFor(Duration.ofSeconds(10));
        RetainedCut retained = openCut().retainSnapshots();
        IntStream.rangeClosed(1, 1500).forEach(index -> writeRow(0, index % 2));
        cluster.runFor(Duration.ofSeconds(10));
        ViewCut cut = openCut();

        assertThat(cluster.waitFor(cut.evaluateKeyChanges(retained, Long.MAX_VALUE, List::size)))
                .isPresent();
        assertThat(cluster.waitFor(cut.listChangesOfRemovedRows(retained, List.of())))
                .as("list without the other inserts")
                .isPresent();
    }

    @Test
    void concurrentPagesWaitForTheMemoryOfLongChangeLists() {
        int insertCount = 1500;
        createView(1, false, 10);
        cluster.runFor(Duration.ofSeconds(10));
        RetainedCut retained = openCut().retainSnapshots();
        IntStream.range(0, insertCount).forEach(index -> writeRow(ROW_COUNT + index, 0));
        cluster.runFor(Duration.ofSeconds(10));
        ViewCut cut = openCut();
        MemoryAccount account = cluster.waitFor(cluster.call(
                cluster.getMachine(0),
                node -> CompletableFuture.completedFuture(
                        node.getDatabase().getMemoryAccounts().getAccount(MemoryUse.KEY_CHANGE_LISTS))));
        List<Long> reservedBytes = new ArrayList<>();

        List<CompletableFuture<Optional<Integer>>> changeCounts = IntStream.range(0, 40)
                .mapToObj(_ -> cut.evaluateKeyChanges(retained, Long.MAX_VALUE, changes -> {
                    reservedBytes.add(account.getUsedBytes());
                    return changes.size();
                }))
                .toList();

        assertThat(changeCounts)
                .allSatisfy(count -> assertThat(cluster.waitFor(count)).contains(insertCount));
        long bytesPerList = reservedBytes.getLast();
        assertThat(reservedBytes)
                .allSatisfy(bytes -> assertThat(bytes).isBetween(1L, Math.max(bytesPerList, account.getMaxBytes())));
        assertThat(account.getUsedBytes()).isZero();
    }

    private void writeRow(int id, int driver) {
        cluster.waitFor(
                cluster.startWrite(cluster.getMachine(0), id, List.of(ShipmentCluster.createUpsert(0, driver, 10))));
    }

    private ViewCut findCut(RetainedCut retained) {
        return cluster.waitFor(cluster.call(
                cluster.getMachine(1),
                node -> CompletableFuture.completedFuture(node.getDatabase()
                        .findViewCut(createRead(node, false, false).request(), retained))));
    }

    private void createView(int bucketCount, boolean hasReferences, int rowManifestBytes) {
        Table definition = Shipments.withBuckets(ShipmentCluster.DRIVER_VIEW, bucketCount);
        view = hasReferences ? Shipments.withReferences(definition) : definition;
        manifestBytes = rowManifestBytes;
        cluster.createView(view);
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 0, manifestBytes);
        cluster.runFor(Duration.ofSeconds(1));
    }

    private void startMoves() {
        isMoving = true;
        ALL_IDS.forEach(this::moveRow);
    }

    private void moveRow(int id) {
        int byteCount = changesManifests ? random.nextInt(2000, 8000) : manifestBytes;
        RowOperation move = ShipmentCluster.createUpsert(0, random.nextInt(DRIVER_COUNT), byteCount);
        var _ = cluster.startWrite(cluster.getMachine(id % NODE_COUNT), id, List.of(move))
                .thenRun(() -> {
                    if (isMoving) {
                        cluster.getSimulator().schedule(random.nextLong(10_000_000), () -> moveRow(id));
                    }
                });
    }

    private CutRead createRead(Node node, boolean isScan, boolean isSerial) {
        List<KeyRange> keyRanges = isScan
                ? List.of(RowKeys.getTokenKeyRange(view.id(), Long.MIN_VALUE, Long.MAX_VALUE))
                : IntStream.range(0, DRIVER_COUNT)
                        .mapToObj(driver -> KeyRange.ofPrefix(
                                RowKeys.encodeRowKey(view, List.of(Values.encodeInt(driver)), List.of())))
                        .toList();
        long schemaVersion = node.getDatabase().getMetadata().schema().version();
        return new CutRead(
                node.getDatabase(),
                ModelRow.createRequest(view, schemaVersion, keyRanges.getFirst(), false, 3, isSerial),
                keyRanges);
    }

    private ViewCut openCut() {
        return openCut(false);
    }

    private ViewCut openCut(boolean isSerial) {
        return cluster.waitFor(cluster.call(cluster.getMachine(0), node -> {
            CutRead read = createRead(node, false, isSerial);
            return node.getDatabase().openViewCut(read.request(), read.keyRanges());
        }));
    }

    private List<Integer> readCut(ViewCut cut) {
        return readIds(
                cluster.getMachine(0), node -> createRead(node, false, false).readRanges(cut::read));
    }

    private List<Integer> readIds(Machine coordinator, Function<Node, CompletableFuture<ReadResult>> reader) {
        List<ModelRow> rows = ModelRow.decodeRows(view, cluster.waitFor(cluster.call(coordinator, reader)));
        return ShipmentCluster.listValues(rows, Shipments.ID).stream().sorted().toList();
    }

    private long getRecordedBytes(Machine machine) {
        return cluster.waitFor(cluster.call(
                machine,
                node -> CompletableFuture.completedFuture(node.getDatabase()
                        .getMemoryAccounts()
                        .getAccount(MemoryUse.CUT_ROWS)
                        .getUsedBytes())));
    }

    private int countOpenSnapshots() {
        return cluster.getMachines().stream()
                .mapToInt(machine -> StoredRows.getStore(machine, true).getOpenHandleCount())
                .sum();
    }
}
