package io.rangeview.simulation.paging;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.flow.LoadReport;
import io.rangeview.flow.NodePhase;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedStore;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which of three replicas reads a page of a view partition. */
final class PageRoutingTest {
    private static final int NODE_COUNT = 3;
    private static final int ROW_COUNT = 10;
    private static final int MANIFEST_BYTES = 500;

    private final ShipmentCluster cluster = new ShipmentCluster(1, NODE_COUNT);

    @BeforeEach
    void createView() {
        cluster.createView(DRIVER_VIEW);
    }

    @Test
    void coordinatorReadsItsOwnReplicaWhileItsCacheSuffices() {
        moveRows(1);

        assertThat(listServingNodes(1, ROW_COUNT)).containsExactly(0, 1, 2);
    }

    @Test
    void allCoordinatorsChooseOneReplicaForEachPartitionOfLargeViews() {
        markCachesExceeded();
        Set<Integer> allServingNodes = new HashSet<>();

        for (int driver = 1; driver <= 12; driver++) {
            moveRows(driver);
            List<Integer> servingNodes = listServingNodes(driver, ROW_COUNT);
            assertThat(servingNodes).containsOnly(servingNodes.getFirst());
            assertThat(listServingNodes(driver, 1)).containsExactly(0, 1, 2);
            allServingNodes.addAll(servingNodes);
        }

        assertThat(allServingNodes).hasSize(NODE_COUNT);
    }

    @Test
    void anotherReplicaServesPageWithoutCachingIfChosenOneIsDown() {
        markCachesExceeded();
        moveRows(1);
        int chosenIndex = findServingNode(0, 1, ROW_COUNT);

        cluster.getMachine(chosenIndex).crash();

        int servingIndex = findServingNode((chosenIndex + 1) % NODE_COUNT, 1, ROW_COUNT);
        assertThat(getViewStore(chosenIndex).getCachingSnapshotCount()).isOne();
        assertThat(getViewStore(servingIndex).getCachingSnapshotCount()).isZero();
    }

    @Test
    void anotherReplicaCachesAPageThatItServesRepeatedly() {
        markCachesExceeded();
        moveRows(1);
        int chosenIndex = findServingNode(0, 1, ROW_COUNT);
        int otherIndex = (chosenIndex + 1) % NODE_COUNT;
        reportLag(chosenIndex, otherIndex, Duration.ofMillis(1500));

        assertThat(findServingNode(otherIndex, 1, ROW_COUNT)).isEqualTo(otherIndex);
        assertThat(findServingNode(otherIndex, 1, ROW_COUNT)).isEqualTo(otherIndex);

        assertThat(getViewStore(otherIndex).getCachingSnapshotCount()).isOne();
    }

    @Test
    void coordinatorWhoseWritesAreDelayedTakesOverNoPage() {
        markCachesExceeded();
        moveRows(1);
        int chosenIndex = findServingNode(0, 1, ROW_COUNT);
        int coordinatorIndex = (chosenIndex + 1) % NODE_COUNT;
        Machine coordinator = cluster.getMachine(coordinatorIndex);
        coordinator.getProcess().setWorkerDelayNanos(Duration.ofMillis(60).toNanos());
        for (int index = 0; index < 100; index++) {
            var _ = cluster.startWrite(
                    coordinator, ROW_COUNT + index, List.of(ShipmentCluster.createUpsert(0, 2, MANIFEST_BYTES)));
            cluster.runFor(Duration.ofMillis(10));
        }
        coordinator.getProcess().setWorkerDelayNanos(0);
        cluster.runFor(Duration.ofMillis(70));

        reportLag(chosenIndex, coordinatorIndex, Duration.ofMillis(1500));

        assertThat(findServingNode(coordinatorIndex, 1, ROW_COUNT)).isEqualTo(chosenIndex);
    }

    @Test
    void coordinatorReadsItsOwnReplicaWhilePagesOfTheRangeQueueUp() {
        markCachesExceeded();
        moveRows(1);
        int chosenIndex = findServingNode(0, 1, ROW_COUNT);
        int coordinatorIndex = (chosenIndex + 1) % NODE_COUNT;
        long initialBytes = getViewReadBytes(coordinatorIndex);

        IntStream.range(0, 48)
                .mapToObj(_ -> cluster.call(
                        cluster.getMachine(coordinatorIndex),
                        node -> node.getDatabase().read(createPageRequest(1, ROW_COUNT))))
                .toList()
                .forEach(page -> assertThat(cluster.waitFor(page).rowCount()).isEqualTo(ROW_COUNT));

        assertThat(getViewReadBytes(coordinatorIndex)).isGreaterThan(initialBytes);
        assertThat(findServingNode(coordinatorIndex, 1, ROW_COUNT)).isEqualTo(chosenIndex);
    }

    @ParameterizedTest
    @CsvSource({"500, true", "1500, false"})
    void pageLeavesTheChosenReplicaOnlyBeyondTheLagLimit(long lagMillis, boolean isChosenReplicaExpected) {
        markCachesExceeded();
        moveRows(1);
        int chosenIndex = findServingNode(0, 1, ROW_COUNT);
        int coordinatorIndex = (chosenIndex + 1) % NODE_COUNT;

        reportLag(chosenIndex, coordinatorIndex, Duration.ofMillis(lagMillis));

        assertThat(findServingNode(coordinatorIndex, 1, ROW_COUNT) == chosenIndex)
                .isEqualTo(isChosenReplicaExpected);
    }

    private void reportLag(int laggingIndex, int recipientIndex, Duration lag) {
        var report = new LoadReport(lag.toNanos(), NodePhase.SERVING, 100);
        cluster.getMachine(recipientIndex)
                .getProcess()
                .getTransport(0)
                .injectMessage(cluster.getMachine(laggingIndex).getDisk().getNodeId(), Channel.LOAD, report.toBytes());
    }

    private void markCachesExceeded() {
        cluster.getMachines()
                .forEach(machine -> machine.getDisk().getViewStore().setExceedsScanCache(true));
    }

    private void moveRows(int driver) {
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, driver, MANIFEST_BYTES);
        cluster.assertConvergence(ROW_COUNT);
    }

    /** Returns the index of the serving node for each coordinator. */
    private List<Integer> listServingNodes(int driver, int rowLimit) {
        return IntStream.range(0, NODE_COUNT)
                .mapToObj(coordinatorIndex -> findServingNode(coordinatorIndex, driver, rowLimit))
                .toList();
    }

    private static ReadRequest createPageRequest(int driver, int rowLimit) {
        KeyRange keys =
                KeyRange.ofPrefix(RowKeys.encodePartitionPrefix(DRIVER_VIEW, List.of(Values.encodeInt(driver))));
        return ModelRow.createRequest(DRIVER_VIEW, 0, keys, false, rowLimit, false);
    }

    private int findServingNode(int coordinatorIndex, int driver, int rowLimit) {
        ReadRequest request = createPageRequest(driver, rowLimit);
        long[] initialBytes =
                IntStream.range(0, NODE_COUNT).mapToLong(this::getViewReadBytes).toArray();

        Machine coordinator = cluster.getMachine(coordinatorIndex);
        ReadResult result = cluster.waitFor(
                cluster.call(coordinator, node -> node.getDatabase().read(request)));

        int[] servingNodes = IntStream.range(0, NODE_COUNT)
                .filter(index -> getViewReadBytes(index) > initialBytes[index])
                .toArray();
        assertThat(result.rowCount()).isEqualTo(rowLimit);
        assertThat(servingNodes).hasSize(1);
        return servingNodes[0];
    }

    private long getViewReadBytes(int machineIndex) {
        return getViewStore(machineIndex).getReadBytes();
    }

    private SimulatedStore getViewStore(int machineIndex) {
        return cluster.getMachine(machineIndex).getDisk().getViewStore();
    }
}
