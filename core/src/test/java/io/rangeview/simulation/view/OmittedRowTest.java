package io.rangeview.simulation.view;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static io.rangeview.simulation.cluster.ShipmentCluster.createUpsert;
import static io.rangeview.simulation.model.Shipments.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.repair.OmittedRowFinder;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.table.row.ViewFunction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

/** A view that is created over rows whose key value is too long. */
final class OmittedRowTest {
    private static final int OVERSIZED_BYTES = ViewFunction.MAX_KEY_VALUE_BYTES + 1;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3);
    private final Machine machine = cluster.getMachine(0);

    @ParameterizedTest(name = "format {0}")
    @ValueSource(ints = {1, Table.FORMAT_VERSION})
    void refusesReadsAndNamesTheRowAcrossARestartUntilItIsCorrected(int formatVersion) {
        cluster.writeRows(machine, 10, 1, ViewFunction.MAX_KEY_VALUE_BYTES);
        cluster.waitFor(cluster.startWrite(machine, 7, List.of(createUpsert(3, 1, OVERSIZED_BYTES))));
        cluster.createView(createManifestView().withFormatVersion(formatVersion));
        cluster.runFor(Duration.ofSeconds(5));
        cluster.getMachines().forEach(each -> each.getProcess().cutPower());
        cluster.getMachines().forEach(Machine::start);
        cluster.waitUntilHealthy();
        cluster.runJob(JobKind.REPAIR, JobSpecification.ALL_VIEWS);

        assertThat(getView().id()).isEqualTo(formatVersion == 1 ? 3 : 2);
        assertThat(listRefusals()).singleElement().asString().contains("freight.shipments with id = 7 AND stop = 3");
        assertThat(listOmittedKeys()).containsOnly("id = 7 AND stop = 3");

        cluster.waitFor(cluster.startWrite(machine, 7, List.of(createUpsert(3, 1, 10))));

        assertThat(listRefusals()).isEmpty();
        cluster.runFor(Duration.ofSeconds(3));
        assertThat(cluster.listRows(getView())).hasSize(11);
        assertThat(listOmittedKeys()).isEmpty();
    }

    @Test
    void correctionOfAnOmittedRowCountsAsAMoveAcrossAPageBoundary() {
        int[] manifestSizes = {10, 20, OVERSIZED_BYTES};
        for (int id = 0; id < manifestSizes.length; id++) {
            cluster.waitFor(cluster.startWrite(machine, 100 + id, List.of(createUpsert(0, 1, manifestSizes[id]))));
        }
        cluster.createView(createManifestView());
        cluster.runFor(Duration.ofSeconds(10));
        KeyRange keys = KeyRange.ofPrefix(RowKeys.encodeRowKey(getView(), List.of(Values.encodeInt(1)), List.of()));
        ReadRequest request = new ReadRequest(getView().id(), 0, keys, false, List.of(), 1, true)
                .withSnapshots(SnapshotRetention.IF_KEYS_REMAIN, List.of());
        ReadResult firstPage =
                cluster.waitFor(cluster.call(machine, node -> node.getDatabase().read(request)));

        cluster.waitFor(cluster.startWrite(machine, 102, List.of(createUpsert(0, 1, 5))));
        cluster.runFor(Duration.ofSeconds(10));

        ReadRequest nextRequest = request.withKeys(firstPage.remainingKeys())
                .withSnapshots(SnapshotRetention.PAGE_START, firstPage.snapshotIds());
        assertThatThrownBy(() -> cluster.waitFor(
                        cluster.call(machine, node -> node.getDatabase().read(nextRequest))))
                .cause()
                .hasMessage(RequestException.EXPIRED_PAGE_MESSAGE);
    }

    @Test
    void listsARowOnlyWhileItsOtherKeyColumnHasAValue() {
        writeStops(1, OVERSIZED_BYTES);
        assignCell(new RowOperation.Assignment(Shipments.DRIVER, null));
        cluster.createView(createManifestView());
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(listRefusals()).isEmpty();
        assertThat(listOmittedKeys()).isEmpty();

        assignCell(new RowOperation.Assignment(Shipments.DRIVER, Values.encodeInt(1)));
        assertThat(listOmittedKeys()).containsOnly("id = 0 AND stop = 0");

        assignCell(new RowOperation.Assignment(Shipments.DRIVER, null));
        assertThat(listOmittedKeys()).isEmpty();
    }

    @Test
    void warnsWithoutAKeyAndOnlyOnceARowIsInTheView() {
        Logger logger = (Logger) LoggerFactory.getLogger(OmittedRowFinder.class);
        ListAppender<ILoggingEvent> appender = new ListAppender<>();
        appender.start();
        logger.addAppender(appender);
        logger.setLevel(Level.WARN);
        try {
            writeStops(1, OVERSIZED_BYTES);
            assignCell(new RowOperation.Assignment(Shipments.DRIVER, null));
            cluster.createView(createManifestView());
            cluster.runFor(Duration.ofSeconds(3));
            assertThat(appender.list)
                    .as("warnings about a row outside the view")
                    .isEmpty();

            assignCell(new RowOperation.Assignment(Shipments.DRIVER, Values.encodeInt(1)));

            assertThat(appender.list)
                    .map(ILoggingEvent::getFormattedMessage)
                    .hasSize(cluster.getMachines().size())
                    .noneMatch(message -> message.contains("id = 0"));
        } finally {
            logger.setLevel(null);
            logger.detachAppender(appender);
        }
    }

    @Test
    void listsFurtherRowsAsTheFirstAreCorrected() {
        writeStops(110, OVERSIZED_BYTES);
        cluster.createView(createManifestView());
        cluster.runFor(Duration.ofSeconds(3));
        assertThat(listOmittedKeys()).hasSize(100);

        writeStops(109, 1);
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(listOmittedKeys()).containsOnly("id = 0 AND stop = 109");
    }

    @Test
    void upgradesAViewWithShortKeyValuesWithoutARebuild() {
        cluster.writeRows(machine, 10, 1, OVERSIZED_BYTES);
        cluster.createView(DRIVER_VIEW.withFormatVersion(1));

        cluster.waitUntil("the view is upgraded", () -> getView().hasCurrentFormat());

        assertThat(getView()).isEqualTo(DRIVER_VIEW);
        assertThat(listRefusals()).isEmpty();
    }

    @ParameterizedTest(name = "{0} buckets, reversed: {1}")
    @CsvSource({"1, false", "8, false", "8, true", "64, false"})
    void returnsAllRowsBeforeTheOmittedRowAndThenRefuses(int bucketCount, boolean isReversed) {
        cluster.writeRows(machine, 10, 1, 0);
        cluster.waitFor(cluster.startWrite(machine, 10, List.of(createUpsert(0, 1, OVERSIZED_BYTES))));
        for (int id = 11; id <= 20; id++) {
            cluster.waitFor(cluster.startWrite(
                    machine,
                    id,
                    List.of(new RowOperation.Upsert(
                            List.of(Values.encodeInt(0)),
                            true,
                            List.of(
                                    new RowOperation.Assignment(Shipments.DRIVER, Values.encodeInt(1)),
                                    new RowOperation.Assignment(Shipments.MANIFEST, Values.encodeInt(-1)))))));
        }
        Table view = Shipments.withBuckets(createManifestView(), bucketCount);
        cluster.createView(view);

        KeyRange keys = KeyRange.ofPrefix(RowKeys.encodeRowKey(view, List.of(Values.encodeInt(1)), List.of()));
        int rowCount = 0;
        for (int readCount = 0; readCount < 10; readCount++) {
            CompletableFuture<ReadResult> read = awaitRead(view, keys, isReversed);
            if (read.isCompletedExceptionally()) {
                assertThat(read.exceptionNow()).hasMessageContaining("id = 10 AND stop = 0");
                assertThat(rowCount).isEqualTo(10);
                return;
            }
            rowCount += read.resultNow().rowCount();
            keys = read.resultNow().remainingKeys();
        }
        fail("no read was refused");
    }

    private void assignCell(RowOperation.Assignment assignment) {
        RowOperation upsert = new RowOperation.Upsert(List.of(Values.encodeInt(0)), true, List.of(assignment));
        cluster.waitFor(cluster.startWrite(machine, 0, List.of(upsert)));
        cluster.runFor(Duration.ofSeconds(3));
    }

    private void writeStops(int stopCount, int manifestBytes) {
        cluster.waitFor(cluster.startWrite(
                machine,
                0,
                IntStream.range(0, stopCount)
                        .mapToObj(stop -> createUpsert(stop, 1, manifestBytes))
                        .toList()));
    }

    private Table getView() {
        return machine.getMetadata().schema().getViews().getFirst();
    }

    private List<String> listRefusals() {
        List<String> messages = new ArrayList<>();
        for (int range = 0; range < ShipmentCluster.RANGE_COUNT; range++) {
            CompletableFuture<ReadResult> read = cluster.startRead(machine, getView(), range, true);
            cluster.waitUntil("the read ends", read::isDone);
            while (!read.isCompletedExceptionally() && read.resultNow().remainingKeys() != null) {
                read = awaitRead(getView(), read.resultNow().remainingKeys(), false);
            }
            if (read.isCompletedExceptionally()) {
                messages.add(read.exceptionNow().getMessage());
            }
        }
        return messages;
    }

    private CompletableFuture<ReadResult> awaitRead(Table view, KeyRange keys, boolean isReversed) {
        ReadRequest request = new ReadRequest(
                view.id(), machine.getMetadata().schema().version(), keys, isReversed, List.of(), 100, true);
        CompletableFuture<ReadResult> read =
                cluster.call(machine, node -> node.getDatabase().read(request));
        cluster.waitUntil("the read ends", read::isDone);
        return read;
    }

    private List<String> listOmittedKeys() {
        return cluster.getStatus(machine).views().getFirst().omittedRows();
    }

    private static Table createManifestView() {
        List<Column> clustering = new ArrayList<>(DRIVER_VIEW.clusteringKey());
        clustering.addFirst(new Column(Shipments.MANIFEST, "manifest", ScalarType.BLOB, ColumnKind.CLUSTERING, false));
        return new Table(
                2,
                TABLE.keyspace(),
                "by_manifest",
                DRIVER_VIEW.partitionKey(),
                clustering,
                List.of(),
                Map.of(),
                DRIVER_VIEW.view());
    }
}
