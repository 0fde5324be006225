package io.rangeview.simulation.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.metrics.Counters.Counter;
import io.rangeview.request.RowOperation;
import io.rangeview.runtime.Urgency;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.SendOrderChecker;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The loops apply small writes to resident rows, and leave everything else to the workers. */
class InlineApplyTest {
    private static final int ROW_COUNT = 200;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3);

    @Test
    void appliesMostSmallWritesOnTheLoopsAndSendsInOrder() {
        SendOrderChecker checker = cluster.getCluster().enableSendOrderChecker();

        long inlineCount = countInlineEntries(Set.of(Urgency.values()), 10);

        assertThat(inlineCount).isBetween(3L * ROW_COUNT / 2, 3L * ROW_COUNT - 1);
        assertThat(checker.getAnswerCheckCount()).isGreaterThan(ROW_COUNT / 4);
        assertThat(checker.getFrameCheckCount()).isGreaterThan(ROW_COUNT);
    }

    @Test
    void leavesFollowersToTheWorkersWhileOnlyLeadersHaveABudget() {
        assertThat(countInlineEntries(Set.of(Urgency.HIGH), 10)).isBetween(ROW_COUNT / 2L, (long) ROW_COUNT);
    }

    @Test
    void loadsTheRowsOfNewEntriesOnEachReplicaWhileReadsAreSlow() {
        countInlineEntries(Set.of(Urgency.values()), 10);

        // A write names its row and its partition's header.
        assertThat(cluster.getMachines())
                .extracting(machine -> machine.getDisk().getBaseStore().getRequestedKeyCount())
                .containsOnly(2L * ROW_COUNT);
    }

    @Test
    void appliesAnEntryOnceItsLoadHasEnded() {
        List<Runnable> loadCallbacks = writeWithHeldLoads();
        long appliedCount = cluster.sumCounter(Counter.APPLIED_ENTRIES);

        loadCallbacks.forEach(Runnable::run);
        cluster.runFor(Duration.ofMillis(50));

        assertThat(cluster.sumCounter(Counter.APPLIED_ENTRIES)).isEqualTo(appliedCount + 3);
    }

    @Test
    void appliesAnEntryWhoseLoadNeverEnds() {
        assertThat(writeWithHeldLoads()).hasSize(3);
        long appliedCount = cluster.sumCounter(Counter.APPLIED_ENTRIES);

        cluster.runFor(Duration.ofMillis(500));

        assertThat(cluster.sumCounter(Counter.APPLIED_ENTRIES)).isEqualTo(appliedCount + 3);
    }

    @Test
    void leavesLargeWritesToTheWorkers() {
        assertThat(countInlineEntries(Set.of(Urgency.values()), 20_000)).isZero();
    }

    @Test
    void leavesWritesToTheWorkersWhileTheStoreHasNoRoom() {
        cluster.createView(ShipmentCluster.DRIVER_VIEW);
        cluster.getCluster().setInlineUrgencies(Set.of(Urgency.values()));
        Machine fullMachine = cluster.getMachine(0);
        fullMachine.getDisk().getBaseStore().setNearWriteStall(true);

        cluster.writeRows(cluster.getMachine(1), 20, 0, 10);

        assertThat(cluster.getCounter(fullMachine, Counter.APPLIED_ENTRIES)).isPositive();
        assertThat(cluster.getCounter(fullMachine, Counter.INLINE_APPLIED_ENTRIES))
                .isZero();
        assertThat(cluster.sumCounter(Counter.INLINE_APPLIED_ENTRIES)).isPositive();
    }

    /** Beyond 64, a partition's range tombstones are in records that only its header names. */
    @Test
    void leavesWritesToAPartitionWithHeaderPagesToTheWorkers() {
        cluster.getCluster().setInlineUrgencies(Set.of(Urgency.values()));
        List<RowOperation> deletes = IntStream.range(0, 100)
                .mapToObj(stop -> RowKeys.encodeRowKey(
                        Shipments.TABLE, List.of(Values.encodeInt(0)), List.of(Values.encodeInt(2 * stop))))
                .<RowOperation>map(key -> new RowOperation.DeleteRange(KeyRange.ofPrefix(key)))
                .toList();
        cluster.waitFor(cluster.startWrite(cluster.getMachine(0), 0, deletes));

        for (int stop = 0; stop < 20; stop++) {
            cluster.waitFor(
                    cluster.startWrite(cluster.getMachine(0), 0, List.of(ShipmentCluster.createUpsert(stop, 1, 10))));
        }

        assertThat(cluster.sumCounter(Counter.LOOP_BLOCKING_READS)).isZero();
    }

    /** Starts a write, and returns the callbacks of its loads once it is committed. */
    private List<Runnable> writeWithHeldLoads() {
        cluster.writeRows(cluster.getMachine(0), 1, 0, 10);
        cluster.runFor(Duration.ofSeconds(1));
        List<Runnable> loadCallbacks = new ArrayList<>();
        cluster.getMachines()
                .forEach(machine -> machine.getDisk().getBaseStore().setLoadCallbackExecutor(loadCallbacks::add));
        var _ = cluster.startWrite(cluster.getMachine(0), 0, List.of(ShipmentCluster.createUpsert(0, 1, 10)));
        cluster.runFor(Duration.ofMillis(100));
        return loadCallbacks;
    }

    private long countInlineEntries(Set<Urgency> urgencies, int manifestBytes) {
        cluster.createView(ShipmentCluster.DRIVER_VIEW);
        cluster.getCluster().setInlineUrgencies(urgencies);
        for (int id = 0; id < ROW_COUNT; id++) {
            cluster.waitFor(cluster.startWrite(
                    cluster.getMachine(id % 3), id, List.of(ShipmentCluster.createUpsert(0, id, manifestBytes))));
        }
        cluster.runFor(Duration.ofSeconds(1));
        cluster.assertConvergence(ROW_COUNT);
        assertThat(cluster.sumCounter(Counter.LOOP_BLOCKING_READS)).isZero();
        return cluster.sumCounter(Counter.INLINE_APPLIED_ENTRIES);
    }
}
