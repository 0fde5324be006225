package io.rangeview.simulation.paging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.cluster.job.JobKind;
import io.rangeview.metrics.Counters.Counter;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.SnapshotId;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.schema.KeyEncoding;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.simulation.view.ReferenceViewTest;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The second page of a view partition with the ids 0 to 5, ordered by {@code version}, after a first page of three rows. */
final class PageBoundaryTest {
    private static final int PAGE_SIZE = 3;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3);
    private Machine coordinator = cluster.getMachine(0);
    private long maxStalenessMillis = Schema.DEFAULT_MAX_STALENESS_MILLIS;
    private boolean isVersionNullable;
    private Runnable firstPagePreparation = () -> {};
    private Table view;
    private ReadRequest request;
    private ReadResult firstPage;

    @ParameterizedTest(name = "{0} buckets, reversed: {1}")
    @CsvSource({"1, false", "1, true", "4, false", "4, true"})
    void continuesInThePreviousSnapshotAfterACrossingUntilThatIsStale(int bucketCount, boolean isReversed) {
        readFirstPage(bucketCount, isReversed, SnapshotRetention.PAGE_END);
        writeRow(2, 0, 100);
        writeRow(3, 0, -1);
        coordinator = cluster.getMachine(1);

        for (int round = 0; round < 2; round++) {
            cluster.runFor(Duration.ofSeconds(3));
            assertThat(readSecondPage(SnapshotRetention.PAGE_START))
                    .isEqualTo(isReversed ? List.of(2, 1, 0) : List.of(3, 4, 5));
        }
        cluster.runFor(Duration.ofSeconds(3));
        assertExpired(SnapshotRetention.PAGE_START);
    }

    @ParameterizedTest(name = "{0} buckets, after {1} s, first replica lost: {2}")
    @CsvSource({"1, 0, false", "1, 70, false", "4, 70, false", "1, 4, true", "4, 20, true"})
    void returnsCurrentRowsIfNoneHasCrossedTheBoundary(int bucketCount, int delaySeconds, boolean isReplicaLost) {
        readFirstPage(bucketCount, false, SnapshotRetention.PAGE_END);
        writeRow(0, 1, 0);
        writeRow(1, 0, -5);
        writeRow(6, 0, 5);
        writeRow(3, 0, 100);
        writeRow(7, 0, 200);
        if (isReplicaLost) {
            crashCoordinator();
        }
        cluster.runFor(Duration.ofSeconds(delaySeconds));

        assertThat(readSecondPage(SnapshotRetention.PAGE_START)).containsExactly(4, 5, 3, 7);
    }

    /** Null sorts before the first page's end. Row 5 gets there by the removal of its value, or by a write that lets it expire earlier. */
    @ParameterizedTest(name = "TTL {0} s, then {1} s")
    @CsvSource({"13, 0", "600, 300", "0, 300"})
    void changeOfTheKeysOfANullableColumnIsACrossing(int ttlSeconds, int laterTtlSeconds) {
        isVersionNullable = true;
        firstPagePreparation = () -> writeVersion(5, ttlSeconds);
        readFirstPage(1, false, SnapshotRetention.PAGE_END);
        if (laterTtlSeconds > 0) {
            writeVersion(5, laterTtlSeconds);
        }
        cluster.runFor(Duration.ofSeconds(10));

        assertExpired(SnapshotRetention.PAGE_START);
    }

    @Test
    void rowThatLeavesAndReturnsBehindTheBoundaryIsNotRepeated() {
        readFirstPage(1, false, SnapshotRetention.PAGE_END);
        writeRow(0, 1, 0);
        cluster.runFor(Duration.ofSeconds(1));
        writeRow(0, 0, 100);

        assertThat(readSecondPage(SnapshotRetention.PAGE_START)).containsExactly(3, 4, 5);
    }

    @ParameterizedTest(name = "key expires: {0}")
    @ValueSource(booleans = {false, true})
    void returningRowIsNotRepeatedAfterAnUpdateOfItsBasePartition(boolean doesKeyExpire) {
        maxStalenessMillis = Duration.ofSeconds(30).toMillis();
        cluster.waitFor(cluster.startWrite(coordinator, 0, List.of(createUpsert(1, 0, 5, doesKeyExpire ? 13 : 0))));
        readFirstPage(1, false, SnapshotRetention.PAGE_END);
        if (!doesKeyExpire) {
            cluster.waitFor(cluster.startWrite(coordinator, 0, List.of(createUpsert(1, 1, 5, 0))));
        }
        cluster.waitUntil(
                "the row has left",
                () -> cluster.listStoredRows(coordinator, view).stream()
                                .filter(row -> row.values().get(Shipments.DRIVER) == 0)
                                .count()
                        == 6);
        cluster.runFor(Duration.ofSeconds(5));

        writeRow(0, 0, 0, 1000);
        cluster.waitFor(cluster.startWrite(coordinator, 0, List.of(createUpsert(1, 0, 100, 0))));

        assertThat(readSecondPage(SnapshotRetention.PAGE_START)).containsExactly(2, 3, 4, 5);
    }

    @Test
    void returningRowIsNotRepeatedAfterItLeftInACatchUp() {
        readFirstPage(1, false, SnapshotRetention.PAGE_END);
        List<RowOperation> moves = new ArrayList<>(List.of(createUpsert(0, 1, 0, 0)));
        for (int stop = 1; stop <= 17; stop++) {
            cluster.waitFor(
                    cluster.startWrite(coordinator, 0, List.of(ShipmentCluster.createUpsert(stop, 2, 1 << 20))));
            moves.add(createUpsert(stop, 1, 0, 0));
        }

        cluster.waitFor(cluster.startWrite(coordinator, 0, moves));
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(cluster.getCounter(coordinator, Counter.CATCH_UP_ROWS)).isPositive();
        ReadResult otherPage = readRows(request.withSnapshots(SnapshotRetention.ALWAYS, List.of()));
        writeRow(0, 0, 100);

        // A replica that needed no catch-up can have served a page in between.
        SnapshotId laterId = otherPage.snapshotIds().getFirst();
        firstPage = firstPage.withSnapshotIds(List.of(
                laterId.withOriginMicros(firstPage.snapshotIds().getFirst().originMicros())));
        assertExpired(SnapshotRetention.PAGE_START);
    }

    @ParameterizedTest(name = "first replica lost: {0}")
    @ValueSource(booleans = {false, true})
    void rowThatReturnsMinutesAndPagesLaterIsNotRepeated(boolean isReplicaLost) {
        readFirstPage(1, false, SnapshotRetention.PAGE_END);
        writeRow(0, 1, 0);
        if (isReplicaLost) {
            crashCoordinator();
        }
        cluster.runFor(Duration.ofMinutes(2));
        firstPage = readRows(request.withKeys(firstPage.remainingKeys())
                .withRowLimit(1)
                .withSnapshots(SnapshotRetention.PAGE_START, firstPage.snapshotIds()));

        writeRow(0, 0, 100);

        assertThat(readSecondPage(SnapshotRetention.PAGE_START)).containsExactly(4, 5);
    }

    /** A delete from before the copy does not tell the row's last key. */
    @Test
    void returningRowIsNotRepeatedAfterARebuild() {
        readFirstPage(1, false, SnapshotRetention.PAGE_END);
        long originMicros = firstPage.snapshotIds().getFirst().originMicros();
        writeRow(5, 1, 50);
        cluster.runJob(JobKind.REBUILD, view.id());
        cluster.waitUntilHealthy();
        cluster.runFor(Duration.ofSeconds(5));
        ReadResult otherPage = readRows(request.withSnapshots(SnapshotRetention.ALWAYS, List.of()));
        writeRow(5, 0, 100);

        // During the copy, another replica can have served the row at any key.
        firstPage = firstPage.withSnapshotIds(
                List.of(otherPage.snapshotIds().getFirst().withOriginMicros(originMicros)));
        assertExpired(SnapshotRetention.PAGE_START);
    }

    @ParameterizedTest(name = "row {0} returns at version {1}")
    @CsvSource({"5, 100, false", "0, 5, false", "0, 100, true"})
    void returnAfterThousandsOfDeparturesIsComparedWithTheBoundary(int id, int version, boolean isCrossing) {
        readFirstPage(1, false, SnapshotRetention.PAGE_END);
        writeRow(id, 1, 0);
        for (int driver = 2; driver < 4; driver++) {
            writeStops(100, driver, 3000);
        }
        writeRow(id, 0, version);
        writeRow(4, 1, 40);

        assertThat(readSecondPage(SnapshotRetention.PAGE_START))
                .isEqualTo(isCrossing ? List.of(3, 4, 5) : List.of(3, 5));
    }

    @Test
    void lateArrivalsThatRepeatNoRowAreNoCrossing() {
        readFirstPage(1, false, SnapshotRetention.PAGE_END);
        writeRow(0, 1, 0);
        writeRow(4, 1, 40);
        for (int driver = 0; driver < 2; driver++) {
            writeStops(100, driver, 3000);
        }
        cluster.runFor(Duration.ofMinutes(2));

        writeStops(101, 0, 3000);
        writeRow(4, 0, 40);
        writeRow(6, 0, 100);

        assertThat(readSecondPage(SnapshotRetention.PAGE_START)).containsExactly(3, 4, 5, 6);
    }

    @Test
    void repeatedRequestForAPageSucceedsAfterACrossing() {
        readFirstPage(1, false, SnapshotRetention.PAGE_END);
        readSecondPage(SnapshotRetention.PAGE_START);
        coordinator.callNode(node -> node.getDatabase().releaseSnapshots(firstPage.snapshotIds()));

        writeRow(0, 0, 100);

        assertThat(readSecondPage(SnapshotRetention.PAGE_START)).containsExactly(3, 4, 5);
    }

    /** A simulated snapshot pins obsolete memory at the next sweep, as a real one does after a flush. */
    @Test
    void repeatedRequestForAPageSucceedsAfterAFlushAndACrossing() {
        readFirstPage(1, false, SnapshotRetention.PAGE_END);
        readSecondPage(SnapshotRetention.PAGE_START);
        coordinator.callNode(node -> node.getDatabase().releaseSnapshots(firstPage.snapshotIds()));
        cluster.runFor(Duration.ofSeconds(1));

        writeRow(0, 0, 100);

        assertThat(readSecondPage(SnapshotRetention.PAGE_START)).containsExactly(3, 4, 5);
    }

    @Test
    @ExpectedFailure(message = "start again from the first page")
    void repeatedRequestForAPageSucceedsAfterManyOtherPagesAndACrossing() {
        maxStalenessMillis = Duration.ofMinutes(1).toMillis();
        readFirstPage(1, false, SnapshotRetention.PAGE_END);
        ReadResult repeatedPage = firstPage;
        for (int pageCount = 0; pageCount < 1100; pageCount++) {
            readSecondPage(SnapshotRetention.PAGE_START);
            coordinator.callNode(node -> node.getDatabase().releaseSnapshots(firstPage.snapshotIds()));
            firstPage = readRows(
                    request.withRowLimit(PAGE_SIZE).withSnapshots(SnapshotRetention.IF_KEYS_REMAIN, List.of()));
            readRows(request.withSnapshots(SnapshotRetention.PAGE_END, firstPage.snapshotIds()));
        }
        firstPage = repeatedPage;

        writeRow(0, 0, 100);

        assertThat(readSecondPage(SnapshotRetention.PAGE_START)).containsExactly(3, 4, 5);
    }

    @Test
    void snapshotFromBeforeARebuildIsNotContinued() {
        maxStalenessMillis = Duration.ofHours(1).toMillis();
        readFirstPage(1, false, SnapshotRetention.PAGE_END);

        cluster.runJob(JobKind.REBUILD, view.id());
        cluster.waitUntilHealthy();

        assertExpired(SnapshotRetention.PAGE_START);
    }

    @Test
    void rowThatReturnsAfterItsDeleteWasEvictedIsNotRepeated() {
        maxStalenessMillis = Duration.ofSeconds(30).toMillis();
        readFirstPage(1, false, SnapshotRetention.PAGE_END);
        writeRow(0, 1, 0);
        cluster.runFor(Duration.ofSeconds(11));
        writeRow(0, 0, 100);

        assertThat(readSecondPage(SnapshotRetention.PAGE_START))
                .as("ids of the second page")
                .containsExactly(3, 4, 5);
    }

    @Test
    void snapshotsOfPagesFollowEachExpiryOnceOneWasUnproven() {
        readFirstPage(1, false, SnapshotRetention.PAGE_END);
        for (int ttlSeconds = 1; ttlSeconds <= 20; ttlSeconds++) {
            writeRow(100 + ttlSeconds, 0, 100, ttlSeconds);
        }
        ReadRequest weakRead = ModelRow.createRequest(view, 0, request.keys(), false, 100, false);

        int failureCount = 0;
        for (int round = 0; round < 400; round++) {
            ReadResult page =
                    readRows(weakRead.withRowLimit(1).withSnapshots(SnapshotRetention.IF_KEYS_REMAIN, List.of()));
            ReadRequest nextRead = weakRead.withSnapshots(SnapshotRetention.ALWAYS, page.snapshotIds());
            failureCount += cluster.waitFor(cluster.call(
                    coordinator,
                    node -> node.getDatabase().read(nextRead).handle((_, failure) -> failure == null ? 0 : 1)));
            cluster.runFor(Duration.ofMillis(47));
        }

        assertThat(failureCount).isLessThanOrEqualTo(1);
    }

    @Test
    void otherReplicasRefuseAfterACrossing() {
        readFirstPage(1, false, SnapshotRetention.PAGE_END);
        writeRow(5, 0, -1);
        crashCoordinator();
        cluster.runFor(Duration.ofSeconds(4));

        assertExpired(SnapshotRetention.PAGE_START);
    }

    @Test
    void restartedReplicasDoNotForgetACrossing() {
        readFirstPage(1, false, SnapshotRetention.PAGE_END);
        writeRow(5, 0, -1);
        cluster.runFor(Duration.ofMinutes(3));
        cluster.getMachines().forEach(Machine::crash);
        cluster.getMachines().forEach(Machine::start);
        cluster.waitUntilHealthy();

        assertExpired(SnapshotRetention.PAGE_START);
    }

    @Test
    void continuesInAStaleSnapshotWithAWarningIfMaxStalenessIsRaised() {
        maxStalenessMillis = Duration.ofSeconds(45).toMillis();
        readFirstPage(1, false, SnapshotRetention.PAGE_END);
        writeRow(0, 0, 100);
        assertThat(startSecondPage(SnapshotRetention.PAGE_START).warnings()).isEmpty();
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(readSecondPage(SnapshotRetention.PAGE_START)).containsExactly(3, 4, 5);
        assertThat(startSecondPage(SnapshotRetention.PAGE_START).warnings())
                .singleElement()
                .asString()
                .contains("may be stale");
        cluster.runFor(Duration.ofSeconds(16));
        assertExpired(SnapshotRetention.PAGE_START);
    }

    private void readFirstPage(int bucketCount, boolean isReversed, SnapshotRetention endRetention) {
        view = Shipments.withBuckets(ReferenceViewTest.createVersionOrderedView(), bucketCount);
        view = view.withView(view.view().withMaxStalenessMillis(maxStalenessMillis));
        if (isVersionNullable) {
            view = view.withColumns(view.getColumns().stream()
                    .map(column ->
                            column.id() == Shipments.VERSION ? column.withKeyEncoding(KeyEncoding.NULLABLE) : column)
                    .toList());
        }
        cluster.createView(view);
        for (int id = 0; id < 2 * PAGE_SIZE; id++) {
            writeRow(id, 0, 10 * id);
        }
        firstPagePreparation.run();
        cluster.runFor(Duration.ofSeconds(10));
        KeyRange keys = KeyRange.ofPrefix(RowKeys.encodeRowKey(view, List.of(Values.encodeInt(0)), List.of()));
        request = ModelRow.createRequest(view, 0, keys, isReversed, 100, true);
        firstPage =
                readRows(request.withRowLimit(PAGE_SIZE).withSnapshots(SnapshotRetention.IF_KEYS_REMAIN, List.of()));
        assertThat(firstPage.rowCount()).isEqualTo(PAGE_SIZE);
        readRows(request.withSnapshots(endRetention, firstPage.snapshotIds()));
    }

    private void crashCoordinator() {
        assertThat(firstPage.snapshotIds())
                .allMatch(id -> id.nodeId() == coordinator.getDisk().getNodeId());
        cluster.runFor(Duration.ofSeconds(1));
        coordinator.crash();
        coordinator = cluster.getMachine(1);
    }

    private void writeRow(int id, int driver, int version) {
        writeRow(id, driver, version, 0);
    }

    private void writeVersion(int id, int ttlSeconds) {
        var version = new RowOperation.Assignment(Shipments.VERSION, Values.encodeInt(10 * id));
        var update =
                new RowOperation.Upsert(List.of(Values.encodeInt(0)), false, List.of(version), List.of(), ttlSeconds);
        cluster.waitFor(cluster.startWrite(coordinator, id, List.of(update)));
    }

    private void writeStops(int id, int driver, int stopCount) {
        cluster.waitFor(cluster.startWrite(
                coordinator,
                id,
                IntStream.range(0, stopCount)
                        .mapToObj(stop -> createUpsert(stop, driver, -1, 0))
                        .toList()));
    }

    private void writeRow(int id, int driver, int version, int ttlSeconds) {
        cluster.waitFor(cluster.startWrite(coordinator, id, List.of(createUpsert(0, driver, version, ttlSeconds))));
    }

    private static RowOperation createUpsert(int stop, int driver, int version, int ttlSeconds) {
        List<RowOperation.Assignment> assignments = List.of(
                new RowOperation.Assignment(Shipments.DRIVER, Values.encodeInt(driver)),
                new RowOperation.Assignment(Shipments.VERSION, Values.encodeInt(version)));
        return new RowOperation.Upsert(List.of(Values.encodeInt(stop)), true, assignments, List.of(), ttlSeconds);
    }

    private ReadResult readRows(ReadRequest read) {
        return cluster.waitFor(
                cluster.call(coordinator, node -> node.getDatabase().read(read)));
    }

    private ReadResult startSecondPage(SnapshotRetention retention) {
        return readRows(request.withKeys(firstPage.remainingKeys()).withSnapshots(retention, firstPage.snapshotIds()));
    }

    private List<Integer> readSecondPage(SnapshotRetention retention) {
        return ShipmentCluster.listValues(ModelRow.decodeRows(view, startSecondPage(retention)), Shipments.ID);
    }

    private void assertExpired(SnapshotRetention retention) {
        assertThatThrownBy(() -> readSecondPage(retention)).cause().hasMessage(RequestException.EXPIRED_PAGE_MESSAGE);
    }
}
