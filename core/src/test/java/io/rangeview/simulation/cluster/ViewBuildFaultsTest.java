package io.rangeview.simulation.cluster;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static io.rangeview.simulation.cluster.ShipmentCluster.createUpsert;
import static io.rangeview.simulation.cluster.ShipmentCluster.listValues;
import static io.rangeview.simulation.model.Shipments.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.metrics.Counters.Counter;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedStore;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.row.ViewFunction;
import io.rangeview.view.source.OmittedRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

/** Kinds of fault that have stopped view builds in other databases, or made them skip rows. */
final class ViewBuildFaultsTest {
    private static final int ROW_COUNT = 400;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3);
    private final Machine machine = cluster.getMachine(2);

    @Test
    void resumesBuildFromKeyCheckpointsAfterAllNodesLosePower() {
        interruptBuild();

        cluster.getMachines().forEach(Machine::start);

        cluster.assertConvergence(ROW_COUNT);
        assertThat(cluster.getCounter(machine, Counter.COPIED_VIEW_ROWS)).isBetween(1L, ROW_COUNT * 3L / 4);
    }

    @Test
    void restartsOnlyTheRangeWhoseCheckpointIsInvalid() {
        interruptBuild();
        SimulatedStore store = machine.getDisk().getViewStore();
        WriteSet writes = new WriteSet();
        try (StoreIterator records = store.openIterator(
                Family.STATE,
                Values.encodeInt(DRIVER_VIEW.id()),
                Values.encodeInt(DRIVER_VIEW.id() + 1),
                false,
                false)) {
            assertThat(records.next()).isTrue();
            writes.put(Family.STATE, records.getKey(), new byte[] {-1, -1});
        }
        store.write(writes);
        store.flush();

        cluster.getMachines().forEach(Machine::start);

        cluster.assertConvergence(ROW_COUNT);
        assertThat(cluster.getCounter(machine, Counter.COPIED_VIEW_ROWS))
                .isGreaterThan(cluster.getCounter(cluster.getMachine(1), Counter.COPIED_VIEW_ROWS))
                .isLessThan(ROW_COUNT * 3L / 4);
    }

    @Test
    void buildsLargePartitionInBoundedWrites() {
        int rowBytes = 100_000;
        int stopCount = 120;
        for (int stop = 0; stop < stopCount; stop++) {
            cluster.waitFor(cluster.startWrite(machine, 0, List.of(createUpsert(stop, 1, rowBytes))));
        }
        List<Long> writeSizes = new ArrayList<>();
        machine.getDisk().getViewStore().setWriteListener(writes -> writeSizes.add(writes.getByteCount()));

        cluster.createView(DRIVER_VIEW);

        cluster.assertConvergence(stopCount);
        assertThat(writeSizes).allMatch(byteCount -> byteCount < rowBytes * stopCount / 4);
    }

    @Test
    void reportsRowWhoseViewKeyIsTooLongAndBuildsTheOthers() {
        Table view = createManifestView();
        cluster.writeRows(machine, 10, 1, ViewFunction.MAX_KEY_VALUE_BYTES);
        cluster.waitFor(
                cluster.startWrite(machine, 7, List.of(createUpsert(3, 1, ViewFunction.MAX_KEY_VALUE_BYTES + 1))));

        List<String> logLines = captureLog(() -> cluster.createView(view));

        assertThat(listValues(cluster.listRows(view), Shipments.STOP))
                .hasSize(10)
                .containsOnly(0);
        assertThat(logLines)
                .isNotEmpty()
                .allMatch(line -> line.contains(
                        "View freight.by_manifest omits the row of freight.shipments with id = 7 AND stop = 3"));
        assertThat(listOmittedKeys()).containsOnly("id = 7 AND stop = 3");

        cluster.waitFor(cluster.startWrite(machine, 7, List.of(createUpsert(3, 1, 10))));
        cluster.runJob(JobKind.REBUILD, view.id());

        assertThat(cluster.listRows(view)).hasSize(11);
        assertThat(listOmittedKeys()).isEmpty();
    }

    @Test
    void limitsTheRateOfReportsOfOmittedRows() {
        int stopCount = 150;
        cluster.waitFor(cluster.startWrite(
                machine,
                0,
                IntStream.range(0, stopCount)
                        .mapToObj(stop -> createUpsert(stop, 1, ViewFunction.MAX_KEY_VALUE_BYTES + 1))
                        .toList()));

        List<String> logLines = captureLog(() -> cluster.createView(createManifestView()));

        assertThat(cluster.sumCounter(Counter.OVERSIZED_VIEW_KEYS)).isEqualTo(3L * stopCount);
        assertThat(logLines).hasSize(3 * 100);
    }

    /** Cuts the power of all nodes after the build's first checkpoints, when more than half of the rows are copied. */
    private void interruptBuild() {
        cluster.writeRows(machine, ROW_COUNT, 1, 1_000);
        cluster.getMachines()
                .forEach(each -> each.callNode(node -> {
                    node.getFaultInjector().setChunkDivisor(200);
                    node.getFaultInjector().setCopyChunkDelay(Duration.ofSeconds(1));
                }));
        cluster.startView(DRIVER_VIEW);
        while (cluster.getCounter(machine, Counter.COPIED_VIEW_ROWS) < ROW_COUNT * 2 / 3) {
            cluster.runFor(Duration.ofMillis(100));
        }
        cluster.getMachines().forEach(each -> each.getProcess().cutPower());
    }

    private List<String> listOmittedKeys() {
        return cluster.getMachines().stream()
                .flatMap(each -> cluster.getStatus(each).views().getFirst().omittedRows().stream())
                .toList();
    }

    private static List<String> captureLog(Runnable action) {
        Logger logger = (Logger) LoggerFactory.getLogger(OmittedRows.class);
        ListAppender<ILoggingEvent> appender = new ListAppender<>();
        appender.start();
        logger.addAppender(appender);
        logger.setLevel(Level.WARN);
        logger.setAdditive(false);
        try {
            action.run();
        } finally {
            logger.detachAppender(appender);
            logger.setLevel(null);
            logger.setAdditive(true);
        }
        return appender.list.stream().map(ILoggingEvent::getFormattedMessage).toList();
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
