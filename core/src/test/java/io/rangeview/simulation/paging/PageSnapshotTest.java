package io.rangeview.simulation.paging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.cluster.StoredRows;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.simulation.view.ReferenceViewTest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads that continue in retained snapshots of a view partition of 2.4 MB, ordered by {@code version}. */
final class PageSnapshotTest {
    private static final int ROW_COUNT = 60;
    private static final int MANIFEST_BYTES = 40_000;
    private static final int DRIVER = 0;
    private static final List<Integer> ALL_IDS =
            IntStream.range(0, ROW_COUNT).boxed().toList();

    private final ShipmentCluster cluster = new ShipmentCluster(1, 4);
    private Machine coordinator = cluster.getMachine(0);
    private Table view;
    private ReadRequest request;

    @ParameterizedTest(name = "{0} buckets, references: {1}, reversed: {2}")
    @CsvSource({"1, false, false", "1, true, true", "3, false, true", "3, true, false", "64, false, false"})
    void returnsEachMovedRowOnce(int bucketCount, boolean hasReferences, boolean isReversed) {
        createView(bucketCount, hasReferences, isReversed);
        ReadResult firstResult = readRows(request);
        setVersion(0, 1_000);
        setVersion(ROW_COUNT - 1, -1);
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(readAllIds(firstResult)).isEqualTo(isReversed ? ALL_IDS.reversed() : ALL_IDS);
        assertThat(readAllIds(firstResult.withSnapshotIds(List.of())).stream().distinct())
                .as("the rows of two snapshots")
                .hasSize(ROW_COUNT - 1);
    }

    @ParameterizedTest(name = "{0} buckets")
    @ValueSource(ints = {1, 3})
    void retainsSnapshotsOnlyFromAShortResultUntilTheirRelease(int bucketCount) {
        createView(bucketCount, false, false);

        assertThat(readRows(request.withRowLimit(5)).snapshotIds()).isEmpty();
        assertThat(countOpenSnapshots()).isZero();
        ReadResult firstResult = readRows(request);
        assertThat(countOpenSnapshots()).isEqualTo(bucketCount);
        coordinator.callNode(node -> node.getDatabase().releaseSnapshots(firstResult.snapshotIds()));
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(countOpenSnapshots()).isZero();
    }

    @Test
    void refusesToContinueAfterTheIdleTimeout() {
        createView(1, false, false);
        ReadResult firstResult = readRows(request);
        for (int round = 0; round < 3; round++) {
            cluster.runFor(Duration.ofSeconds(3));
            assertThat(readAllIds(firstResult)).isEqualTo(ALL_IDS);
        }
        cluster.runFor(Duration.ofSeconds(6));

        assertThat(countOpenSnapshots()).isZero();
        assertUnavailable(firstResult, "has expired");
    }

    @Test
    void continuesOnlyOnTheReplicaThatHasTheSnapshot() {
        createView(1, false, false);
        ReadResult firstResult = readRows(request);
        long holderId = firstResult.snapshotIds().getFirst().nodeId();
        for (Machine machine : cluster.getMachines()) {
            if (machine.getDisk().getNodeId() != holderId) {
                coordinator = machine;
                assertThat(readAllIds(firstResult)).isEqualTo(ALL_IDS);
            }
        }
        cluster.getMachines().stream()
                .filter(machine -> machine.getDisk().getNodeId() == holderId)
                .forEach(Machine::crash);
        cluster.runFor(Duration.ofSeconds(4));

        assertUnavailable(firstResult, "its replica is unreachable");
    }

    @Test
    void keepsAllSnapshotsThatOutliveTheirWriteBuffers() {
        createView(1, false, false);
        coordinator = StoredRows.findHolders(
                        cluster.getCluster(),
                        coordinator.getMetadata(),
                        coordinator
                                .getMetadata()
                                .getLayout()
                                .getRange(RowKeys.getToken(request.keys().start())))
                .getFirst();
        List<ReadResult> firstResults =
                Stream.generate(() -> readRows(request)).limit(257).toList();
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(countOpenSnapshots()).isEqualTo(257);
        assertThat(readAllIds(firstResults.getFirst())).isEqualTo(ALL_IDS);
        assertThat(readAllIds(firstResults.getLast())).isEqualTo(ALL_IDS);
    }

    @ParameterizedTest(name = "{0} buckets")
    @ValueSource(ints = {1, 3})
    void refusesARowThatMovedToAnotherPartWithANewReferencedValue(int bucketCount) {
        createView(bucketCount, true, false);
        ReadResult firstResult = readRows(request);
        writeRow(ROW_COUNT - 1, ShipmentCluster.createUpsert(0, DRIVER + 1, MANIFEST_BYTES + 1));
        writeRow(ROW_COUNT - 2, ShipmentCluster.createUpsert(0, DRIVER, MANIFEST_BYTES + 1));
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(readAllIds(firstResult)).isEqualTo(ALL_IDS.subList(0, ROW_COUNT - 1));
        setVersion(ROW_COUNT - 2, -1);
        assertUnavailable(firstResult, "view key and referenced value have changed");
    }

    private void createView(int bucketCount, boolean hasReferences, boolean isReversed) {
        Table definition = Shipments.withBuckets(ReferenceViewTest.createVersionOrderedView(), bucketCount);
        view = hasReferences ? Shipments.withReferences(definition) : definition;
        cluster.createView(view);
        for (int id : ALL_IDS) {
            writeRow(id, ShipmentCluster.createUpsert(0, DRIVER, MANIFEST_BYTES));
            setVersion(id, id);
        }
        cluster.runFor(Duration.ofSeconds(1));
        KeyRange keys = KeyRange.ofPrefix(RowKeys.encodeRowKey(view, List.of(Values.encodeInt(DRIVER)), List.of()));
        request = ModelRow.createRequest(view, 0, keys, isReversed, Integer.MAX_VALUE, true)
                .withSnapshots(SnapshotRetention.IF_BELOW_ROW_LIMIT, List.of());
    }

    private void setVersion(int id, int version) {
        var assignment = new RowOperation.Assignment(Shipments.VERSION, Values.encodeInt(version));
        writeRow(id, new RowOperation.Upsert(List.of(Values.encodeInt(0)), true, List.of(assignment)));
    }

    private void writeRow(int id, RowOperation operation) {
        cluster.waitFor(cluster.startWrite(coordinator, id, List.of(operation)));
    }

    private ReadResult readRows(ReadRequest read) {
        CompletableFuture<ReadResult> result =
                cluster.call(coordinator, node -> node.getDatabase().read(read));
        return cluster.waitFor(result);
    }

    /** Returns the ids in {@code firstResult} and in the results of the reads that continue it. */
    private List<Integer> readAllIds(ReadResult firstResult) {
        List<ModelRow> rows = new ArrayList<>(ModelRow.decodeRows(view, firstResult));
        for (ReadResult result = firstResult; result.remainingKeys() != null; ) {
            result = readRows(
                    request.withKeys(result.remainingKeys()).withSnapshots(request.retention(), result.snapshotIds()));
            rows.addAll(ModelRow.decodeRows(view, result));
        }
        return ShipmentCluster.listValues(rows, Shipments.ID);
    }

    private void assertUnavailable(ReadResult firstResult, String expectedText) {
        assertThatThrownBy(() -> readAllIds(firstResult))
                .cause()
                .hasMessageContaining(expectedText)
                .isInstanceOfSatisfying(
                        RequestException.class,
                        failure -> assertThat(failure.getKind()).isEqualTo(RequestException.Kind.UNAVAILABLE));
    }

    private int countOpenSnapshots() {
        return cluster.getMachines().stream()
                .mapToInt(machine -> StoredRows.getStore(machine, true).getOpenHandleCount())
                .sum();
    }
}
