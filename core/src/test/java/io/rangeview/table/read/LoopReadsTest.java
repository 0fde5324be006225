package io.rangeview.table.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.flow.CostScheduler;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.request.ReadRequest;
import io.rangeview.runtime.PendingTasks;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.runtime.Urgency;
import io.rangeview.schema.KeyRange;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.SimulatedTier;
import io.rangeview.simulation.Simulator;
import io.rangeview.storage.Family;
import io.rangeview.storage.ResidentSnapshot;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.resident.ResidentOptions;
import io.rangeview.storage.resident.ResidentStore;
import io.rangeview.table.apply.TestRange;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class LoopReadsTest {
    private static final int ROW_COUNT = 2000;
    private static final int CAPACITY_BYTES = 8 << 20;
    /** One cell, of column 1, with one byte. */
    private static final byte[] RECORD = {4, 1, 2, 7};

    private final Simulator simulator = new Simulator(1);
    private final SimulatedProcess process = new SimulatedProcess(
            new SimulatedNetwork(simulator), SimulatedNetwork.getAddress(0), new SimulatedDisk(simulator), 1);
    private final ShardRuntime runtime = process.getShard(0);
    private final ReadThrottle throttle = new ReadThrottle(
            runtime,
            new PendingTasks(),
            new MemoryAccounts(MemoryAccounts.computeShardBytes(32 << 20), 1),
            new CostScheduler(runtime.clock()));
    private final Queue<Runnable> storeTasks = new ArrayDeque<>();
    private final KeyRange partitionKeys = new KeyRange(TestRange.getRowKey(0), TestRange.getRowKey(ROW_COUNT));
    private SimulatedTier tier = new SimulatedTier(storeTasks::add);
    private ResidentStore store = openStore();

    /** Leaves all rows only in the tier. */
    @BeforeEach
    void writeRows() {
        process.setInlineUrgencies(Set.of(Urgency.values()));
        WriteSet writes = new WriteSet();
        for (int stop = 0; stop < ROW_COUNT; stop++) {
            writes.put(Family.ROWS, TestRange.getRowKey(stop), RECORD);
        }
        store.write(writes);
        store.close();
        tier = tier.reopenTier();
        store = openStore();
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void readsResidentRowsOnTheLoopWithoutTheTier() {
        assertThat(readRows(100)).containsExactly("loop", "worker", "100 rows");
        long tierReadCount = tier.getReadCount();

        assertThat(readRows(100)).containsExactly("loop", "100 rows");
        assertThat(tier.getReadCount()).isEqualTo(tierReadCount);
    }

    @Test
    void repeatsOnAWorkerAReadWhoseLaterRowsAreNotResident() {
        readRows(100);

        assertThat(readRows(200)).containsExactly("loop", "worker", "200 rows");
    }

    @Test
    void repeatsOnAWorkerAReadOfManyResidentRows() {
        readRows(ROW_COUNT);

        assertThat(readRows(1024)).containsExactly("loop", "1024 rows");
        assertThat(readRows(1025)).containsExactly("loop", "worker", "1025 rows");
    }

    @Test
    void triesOnlyASampleWhileMostReadsAreRepeated() {
        List<String> events = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            events.addAll(readRows(ROW_COUNT));
        }

        assertThat(events).filteredOn("loop"::equals).hasSizeBetween(10, 20);
    }

    @Test
    void leavesReadsToTheWorkersWhileTheLoopHasNoTime() {
        readRows(100);
        process.setInlineUrgencies(Set.of(Urgency.HIGH));

        assertThat(readRows(100)).containsExactly("worker", "100 rows");
    }

    /** Returns where the read has run, and its result. */
    private List<String> readRows(int rowLimit) {
        List<String> events = new ArrayList<>();
        ReadRequest request = new ReadRequest(
                TestRange.TABLE_ID,
                0,
                partitionKeys,
                false,
                List.of(new ReadRequest.Selector(1, false)),
                rowLimit,
                false);
        ReadThrottle.Read read = throttle.createRead(
                request, runtime.getNowNanos() + Duration.ofSeconds(1).toNanos(), _ -> events.add("refusal"));
        read.allowLoop(store.openResidentAccess());
        read.submit(
                () -> {
                    ResidentSnapshot loopSnapshot = read.openSnapshotIfOnLoop();
                    events.add(loopSnapshot == null ? "worker" : "loop");
                    try (StoreSnapshot snapshot = loopSnapshot == null ? store.openCachingSnapshot() : loopSnapshot) {
                        return read.readRows(
                                loopSnapshot == null ? snapshot : read.preventBlocking(loopSnapshot),
                                request,
                                List.of());
                    }
                },
                result -> events.add(result.rowCount() + " rows"));
        simulator.runFor(Duration.ofMillis(100));
        return events;
    }

    private ResidentStore openStore() {
        var environment =
                new ResidentOptions.Environment(runtime::getNowNanos, storeTasks::add, storeTasks::add, true, null);
        return new ResidentStore(
                tier,
                new ResidentOptions(
                        CAPACITY_BYTES,
                        CAPACITY_BYTES,
                        1 << 20,
                        Long.MAX_VALUE,
                        false,
                        ResidentOptions.DEFAULT_PAGE_BYTES,
                        environment));
    }
}
