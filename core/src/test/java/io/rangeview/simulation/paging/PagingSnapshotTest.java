package io.rangeview.simulation.paging;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RowOperation;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.simulation.view.ReferenceViewTest;
import io.rangeview.testing.ExpectedFailure;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Without a fault, the snapshot of a first page stays usable. Drivers 0 and 1 have three rows each, ordered by {@code version}. */
final class PagingSnapshotTest {
    private static final int PAGE_COUNT_ABOVE_LIMIT = 17_000;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3);
    private final Machine coordinator = cluster.getMachine(0);
    private final Table view = ReferenceViewTest.createVersionOrderedView();

    @BeforeEach
    void createRows() {
        cluster.createView(view);
        for (int id = 0; id < 6; id++) {
            writeRow(id, id / 3, id, 0);
        }
        cluster.runFor(Duration.ofSeconds(10));
    }

    @Test
    void secondPageMeetsNoUnprovenExpiry() {
        writeExpiringRows();

        assertSecondPagesSucceed();
    }

    @Test
    @ExpectedFailure(message = "A value may have been renewed since the view snapshot")
    void secondPageMeetsNoUnprovenExpiryIfProofsAreSlow() {
        writeExpiringRows();
        for (Machine machine : cluster.getMachines()) {
            cluster.getCluster()
                    .getNetwork()
                    .setSlowLink(machine.getAddress(), Duration.ofMillis(150).toNanos(), 0);
        }

        assertSecondPagesSucceed();
    }

    @Test
    void laterPageOfACutMeetsNoUnprovenExpiry() {
        writeExpiringRows();
        ReadRequest request = createRequest(0);
        List<KeyRange> keyRanges = List.of(request.keys(), createRequest(1).keys());

        for (int round = 0; round < 400; round++) {
            ReadResult page = cluster.waitFor(cluster.call(
                    coordinator,
                    node -> node.getDatabase()
                            .openViewCut(request, keyRanges)
                            .thenCompose(cut -> cut.read(request).whenComplete((_, _) -> cut.close()))));
            assertThat(ShipmentCluster.listValues(ModelRow.decodeRows(view, page), Shipments.ID))
                    .startsWith(0, 1, 2);
            cluster.runFor(Duration.ofMillis(47));
        }
    }

    private void writeExpiringRows() {
        for (int ttlSeconds = 1; ttlSeconds <= 20; ttlSeconds++) {
            writeRow(100 + ttlSeconds, 0, 100, ttlSeconds);
        }
    }

    private void assertSecondPagesSucceed() {
        for (int round = 0; round < 400; round++) {
            assertThat(readSecondPage(readFirstPage(0), SnapshotRetention.ALWAYS))
                    .startsWith(1, 2);
            cluster.runFor(Duration.ofMillis(47));
        }
    }

    @Test
    void outlastsThousandsOfOtherFirstPages() {
        ReadResult firstPage = readFirstPage(0);
        readFirstPages(0, 7000);
        moveFirstRow();

        assertThat(readSecondPage(firstPage, SnapshotRetention.PAGE_START)).containsExactly(1, 2);
    }

    @Test
    void outlastsAnyNumberOfFirstPagesOfUnchangedPartitionsAfterAMove() {
        ReadResult firstPage = readFirstPage(0);
        moveFirstRow();
        readFirstPages(1, PAGE_COUNT_ABOVE_LIMIT);

        assertThat(readSecondPage(firstPage, SnapshotRetention.PAGE_START)).containsExactly(1, 2);
    }

    @Test
    @ExpectedFailure(message = "start again from the first page")
    void outlastsAnyNumberOfFirstPagesBeforeAMove() {
        ReadResult firstPage = readFirstPage(0);
        readFirstPages(1, PAGE_COUNT_ABOVE_LIMIT);
        moveFirstRow();

        assertThat(readSecondPage(firstPage, SnapshotRetention.PAGE_START)).containsExactly(1, 2);
    }

    @Test
    @ExpectedFailure(message = "A value may have been renewed since the view snapshot")
    void secondPageMeetsNoUnprovenExpiryIfTheReplicaLags() {
        writeExpiringRows();
        cluster.runFor(Duration.ofMillis(500));
        cluster.getCluster().getNetwork().blockChannel(Channel.FEED_SUBSCRIBER);
        cluster.runFor(Duration.ofSeconds(2));
        ReadResult firstPage = readFirstPage(0);

        assertThat(readSecondPage(firstPage, SnapshotRetention.ALWAYS)).startsWith(1, 2);
    }

    private void moveFirstRow() {
        writeRow(0, 0, 100, 0);
        cluster.runFor(Duration.ofSeconds(1));
    }

    private void readFirstPages(int driver, int pageCount) {
        for (int index = 0; index < pageCount; index += 100) {
            List<CompletableFuture<ReadResult>> pages =
                    Stream.generate(() -> startFirstPage(driver)).limit(100).toList();
            pages.forEach(cluster::waitFor);
        }
    }

    private ReadResult readFirstPage(int driver) {
        return cluster.waitFor(startFirstPage(driver));
    }

    private CompletableFuture<ReadResult> startFirstPage(int driver) {
        ReadRequest request = createRequest(driver).withRowLimit(1);
        return cluster.call(
                coordinator,
                node -> node.getDatabase()
                        .read(request.withSnapshots(SnapshotRetention.IF_KEYS_REMAIN, List.of()))
                        .thenCompose(page -> node.getDatabase()
                                .read(request.withSnapshots(SnapshotRetention.PAGE_END, page.snapshotIds()))
                                .thenApply(_ -> page)));
    }

    private List<Integer> readSecondPage(ReadResult firstPage, SnapshotRetention retention) {
        ReadRequest request =
                createRequest(0).withKeys(firstPage.remainingKeys()).withSnapshots(retention, firstPage.snapshotIds());
        ReadResult page = cluster.waitFor(
                cluster.call(coordinator, node -> node.getDatabase().read(request)));
        return ShipmentCluster.listValues(ModelRow.decodeRows(view, page), Shipments.ID);
    }

    private ReadRequest createRequest(int driver) {
        KeyRange keys = KeyRange.ofPrefix(RowKeys.encodeRowKey(view, List.of(Values.encodeInt(driver)), List.of()));
        return ModelRow.createRequest(view, 0, keys, false, 100, false);
    }

    private void writeRow(int id, int driver, int version, int ttlSeconds) {
        List<RowOperation.Assignment> assignments = List.of(
                new RowOperation.Assignment(Shipments.DRIVER, Values.encodeInt(driver)),
                new RowOperation.Assignment(Shipments.VERSION, Values.encodeInt(version)));
        var upsert = new RowOperation.Upsert(List.of(Values.encodeInt(0)), true, assignments, List.of(), ttlSeconds);
        cluster.waitFor(cluster.startWrite(coordinator, id, List.of(upsert)));
    }
}
