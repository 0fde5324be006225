package io.rangeview.simulation.cluster;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static io.rangeview.simulation.cluster.ShipmentCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobState;
import io.rangeview.metrics.Counters.Counter;
import io.rangeview.simulation.SimulatedStore;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The bytes and messages of repairs. */
final class RepairCostTest {
    private static final int MANIFEST_BYTES = 2_000;

    @Test
    void repairsDriftInOneBaseRangeWithThreeTimesItsShareOfBytes() {
        int rangeCount = 16;
        int rowCount = 1_600;
        ShipmentCluster cluster = createCluster(6, rangeCount, rowCount);
        long shareBytes =
                streamStores(cluster).mapToLong(SimulatedStore::getDiskBytes).sum() / rangeCount;
        long earlierBytes = sumStoreTraffic(cluster);

        Machine drifted = StoredRows.findHolders(
                        cluster.getCluster(), cluster.getCluster().getLatestMetadata(), 0)
                .getFirst();
        drifted.callNode(node -> node.getFaultInjector().skipWrites(1));
        for (int id = 0; cluster.getCounter(drifted, Counter.DRIFTED_BASE_REPLICAS) == 0; id++) {
            cluster.waitFor(cluster.startWrite(drifted, id, List.of(createUpsert(0, -1, MANIFEST_BYTES))));
            cluster.runFor(Duration.ofMillis(500));
        }
        cluster.waitUntil(
                "the automatic job is done",
                () -> drifted.getMetadata().jobs().stream()
                        .anyMatch(job -> job.isAutomatic() && job.state() == JobState.DONE));

        assertThat(sumStoreTraffic(cluster) - earlierBytes).isBetween(shareBytes / 2, 3 * shareBytes);
        cluster.assertConvergence(rowCount);
    }

    @ParameterizedTest(name = "{0} nodes, {1} ranges")
    @CsvSource({"6, 32", "9, 128"})
    void sendsDigestMessagesPerNodePairAndNotPerSegment(int nodeCount, int rangeCount) {
        ShipmentCluster cluster = createCluster(nodeCount, rangeCount, 400);
        AtomicLong messageCount = new AtomicLong();
        cluster.getCluster().getNetwork().setFilter((_, _, channel, _) -> {
            messageCount.addAndGet(channel == Channel.DIGEST ? 1 : 0);
            return false;
        });
        SteadyLoad load = new SteadyLoad(cluster);
        cluster.runFor(Duration.ofSeconds(1));

        Job repair = cluster.runJob(JobKind.REPAIR, JobSpecification.ALL_VIEWS);

        assertThat(load.finishLoad()).isEmpty();
        assertThat(repair.getTotals().hasDrift()).isFalse();
        assertThat(messageCount.get()).isLessThanOrEqualTo(2L * rangeCount * nodeCount);
    }

    private static ShipmentCluster createCluster(int nodeCount, int rangeCount, int rowCount) {
        ShipmentCluster cluster = new ShipmentCluster(1, nodeCount, rangeCount);
        cluster.createView(DRIVER_VIEW);
        // The checker of view writes reads each row back, which would count as store traffic.
        streamStores(cluster).forEach(store -> store.setWriteListener(_ -> {}));
        for (int firstId = 0; firstId < rowCount; firstId += 100) {
            IntStream.range(firstId, firstId + 100)
                    .mapToObj(id ->
                            cluster.startWrite(cluster.getMachine(0), id, List.of(createUpsert(0, id, MANIFEST_BYTES))))
                    .toList()
                    .forEach(cluster::waitFor);
        }
        cluster.assertConvergence(rowCount);
        streamStores(cluster).forEach(SimulatedStore::flush);
        return cluster;
    }

    private static long sumStoreTraffic(ShipmentCluster cluster) {
        return streamStores(cluster)
                .mapToLong(store -> store.getReadBytes() + store.getWrittenBytes())
                .sum();
    }

    private static Stream<SimulatedStore> streamStores(ShipmentCluster cluster) {
        return cluster.getMachines().stream()
                .flatMap(machine -> Stream.of(
                        machine.getDisk().getBaseStore(), machine.getDisk().getViewStore()));
    }
}
