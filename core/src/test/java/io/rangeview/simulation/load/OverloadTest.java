package io.rangeview.simulation.load;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static io.rangeview.simulation.cluster.ShipmentCluster.createUpsert;
import static io.rangeview.simulation.cluster.ShipmentCluster.listValues;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.node.NodeStatus;
import io.rangeview.request.RequestException;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Open-loop load on a simulated cluster whose disks limit its capacity. All times are simulated. */
final class OverloadTest {
    /** One range applies 256 entries per worker task. */
    private static final Duration SLOW_DISK_LATENCY = Duration.ofMillis(100);

    private static final int PARTITION_CAPACITY_PER_SECOND = 2_560;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3);
    private final BitSet acknowledgedStops = new BitSet();
    private final BitSet refusedStops = new BitSet();
    private int nextStop;

    /** The outcomes of the writes that started in one interval. */
    private static final class Outcomes {
        final List<Long> latencyMillis = new ArrayList<>();
        int overloadedCount;
        int otherFailureCount;
    }

    @Test
    void refusesExcessWritesToHotPartitionAndKeepsItsGoodput() {
        cluster.createView(DRIVER_VIEW);
        cluster.getMachines().forEach(machine -> machine.getDisk().setLatencyNanos(SLOW_DISK_LATENCY.toNanos()));

        Outcomes onset = offerWrites(3 * PARTITION_CAPACITY_PER_SECOND, 2, _ -> 0);
        Outcomes overload = offerWrites(3 * PARTITION_CAPACITY_PER_SECOND, 6, _ -> 0);
        assertViewIsReadableEverywhere();
        offerWrites(PARTITION_CAPACITY_PER_SECOND / 4, 2, _ -> 0);
        Outcomes recovery = offerWrites(PARTITION_CAPACITY_PER_SECOND / 2, 2, _ -> 0);
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(onset.overloadedCount).isPositive();
        assertThat(overload.otherFailureCount).as("timeouts under overload").isZero();
        assertThat(overload.latencyMillis.size() / 6)
                .as("goodput")
                .isGreaterThan(PARTITION_CAPACITY_PER_SECOND * 3 / 4);
        assertThat(recovery.latencyMillis.size())
                .as("writes after the overload")
                .isEqualTo(PARTITION_CAPACITY_PER_SECOND);
        assertThatErrorsWereTrue();
    }

    @Test
    void answersViewReadsWhileWritesAreAtTheCoordinatorsLimit() {
        cluster.createView(DRIVER_VIEW);
        Machine machine = cluster.getMachine(0);
        List<CompletableFuture<Void>> writes = IntStream.range(0, 5_000)
                .mapToObj(id -> cluster.startWrite(machine, id, List.of(createUpsert(0, 1, 10))))
                .toList();

        cluster.waitFor(cluster.startRead(machine, DRIVER_VIEW, 0, false));
        assertThat(writes.getLast()).isCompletedExceptionally();
    }

    @Test
    void acceptsWritesWhileReadsAreAtTheCoordinatorsLimit() {
        cluster.createView(DRIVER_VIEW);
        Machine machine = cluster.getMachine(0);
        var reads = IntStream.range(0, 5_000)
                .mapToObj(_ -> cluster.startRead(machine, DRIVER_VIEW, 0, false))
                .toList();
        CompletableFuture<?>[] writes = IntStream.range(0, 1_000)
                .mapToObj(id -> cluster.startWrite(machine, id, List.of(createUpsert(0, 1, 10))))
                .toArray(CompletableFuture<?>[]::new);

        cluster.waitFor(CompletableFuture.allOf(writes));
        assertThat(reads.getLast()).isCompletedExceptionally();
    }

    @Test
    void oneSlowNodeCausesNoRefusalAndDelaysOtherLeadersLittle() {
        cluster.createView(DRIVER_VIEW);
        cluster.getMachine(2).getDisk().setLatencyNanos(Duration.ofMillis(400).toNanos());

        Outcomes outcomes = offerWrites(500, 10, stop -> stop);
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(outcomes.latencyMillis.size()).as("acknowledged writes").isEqualTo(5_000);
        // The slow node leads at most two of the four ranges.
        assertThat(outcomes.latencyMillis.stream().sorted().toList().get(2_000)).isLessThan(20);
        cluster.getMachine(2).getDisk().setLatencyNanos(Duration.ofMillis(1).toNanos());
        assertThatErrorsWereTrue();
    }

    /** Inserts new rows at a fixed rate through all nodes in turn. The result fills as the writes end. */
    private Outcomes offerWrites(int writesPerSecond, int seconds, IntUnaryOperator partitionOfStop) {
        Outcomes outcomes = new Outcomes();
        List<Machine> machines = cluster.getMachines();
        long intervalNanos = Duration.ofSeconds(1).toNanos() / writesPerSecond;
        for (int index = 0; index < writesPerSecond * seconds; index++) {
            int stop = nextStop++;
            long startNanos = cluster.getSimulator().getNowNanos();
            cluster.startWrite(
                            machines.get(stop % machines.size()),
                            partitionOfStop.applyAsInt(stop),
                            List.of(createUpsert(stop, stop % 7, 10)))
                    .whenComplete((_, failure) -> recordOutcome(outcomes, stop, startNanos, failure));
            cluster.runFor(Duration.ofNanos(intervalNanos));
        }
        return outcomes;
    }

    private void recordOutcome(Outcomes outcomes, int stop, long startNanos, Throwable failure) {
        if (failure == null) {
            acknowledgedStops.set(stop);
            outcomes.latencyMillis.add(Duration.ofNanos(cluster.getSimulator().getNowNanos() - startNanos)
                    .toMillis());
            return;
        }
        RequestException.Kind kind = ((RequestException) failure.getCause()).getKind();
        refusedStops.set(stop, kind != RequestException.Kind.TIMEOUT);
        if (kind == RequestException.Kind.OVERLOADED) {
            outcomes.overloadedCount++;
        } else {
            outcomes.otherFailureCount++;
        }
    }

    private void assertViewIsReadableEverywhere() {
        for (Machine machine : cluster.getMachines()) {
            NodeStatus.View view = cluster.getStatus(machine).views().getFirst();
            assertThat(view.readableRanges()).hasSize(view.heldRangeCount());
        }
    }

    private void assertThatErrorsWereTrue() {
        cluster.waitUntilHealthy();
        cluster.runFor(Duration.ofSeconds(2));
        cluster.assertViewEqualsBase();
        BitSet storedStops = new BitSet();
        listValues(cluster.listRows(Shipments.TABLE), Shipments.STOP).forEach(storedStops::set);
        assertThat(storedStops.intersects(refusedStops))
                .as("a refused write is stored")
                .isFalse();
        acknowledgedStops.andNot(storedStops);
        assertThat(acknowledgedStops.cardinality()).as("lost writes").isZero();
    }
}
