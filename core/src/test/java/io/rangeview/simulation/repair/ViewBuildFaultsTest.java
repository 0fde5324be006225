package io.rangeview.simulation.repair;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static io.rangeview.simulation.cluster.ShipmentCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.metrics.Counters.Counter;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedStore;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.WriteSet;
import io.rangeview.view.stream.SegmentState;
import io.rangeview.view.subscriber.IncomingFeed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
            // One range waits for its turn, and has no progress to lose.
            do {
                assertThat(records.next()).isTrue();
            } while (!hasProgress(records));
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
    void completesNoSegmentWhileTheStoreHidesItsRows() {
        cluster.writeRows(machine, ROW_COUNT, 1, 1_000);
        cluster.getMachines()
                .forEach(each -> each.callNode(node -> node.getFaultInjector().setChunkDivisor(200)));
        List<Integer> visibleRowCounts = new ArrayList<>();
        machine.getDisk().getViewStore().setWriteListener(_ -> {
            if (countCompleteFeeds() == ShipmentCluster.RANGE_COUNT) {
                visibleRowCounts.add(
                        cluster.listStoredRows(machine, DRIVER_VIEW).size());
            }
        });

        cluster.createView(DRIVER_VIEW);

        cluster.assertConvergence(ROW_COUNT);
        assertThat(visibleRowCounts).containsOnly(ROW_COUNT);
    }

    private long countCompleteFeeds() {
        SimulatedStore store = machine.getDisk().getViewStore();
        return IncomingFeed.loadFeeds(store, machine.getMetadata().getLayout(), DRIVER_VIEW.id(), DRIVER_VIEW.id())
                .stream()
                .filter(feed -> IntStream.range(0, ShipmentCluster.RANGE_COUNT)
                        .mapToObj(feed::findPosition)
                        .allMatch(position -> position != null && position.state() == SegmentState.COMPLETE))
                .count();
    }

    private boolean hasProgress(StoreIterator feedRecords) {
        IncomingFeed feed = IncomingFeed.decode(
                feedRecords.getKey(),
                feedRecords.getValue(),
                machine.getMetadata().getLayout());
        return feed.findPosition(0).cursor() > 0;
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
}
