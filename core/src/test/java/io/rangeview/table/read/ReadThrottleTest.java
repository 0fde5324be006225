package io.rangeview.table.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteWriter;
import io.rangeview.flow.CostScheduler;
import io.rangeview.flow.ReadBacklog;
import io.rangeview.flow.ServiceLimits;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.SnapshotId;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.runtime.PendingTasks;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.Simulator;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.apply.TestRange;
import io.rangeview.table.row.CellSection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ReadThrottleTest {
    private static final KeyRange TABLE_KEYS =
            RowKeys.getTokenKeyRange(Shipments.TABLE.id(), Long.MIN_VALUE, Long.MAX_VALUE);
    private static final KeyRange PARTITION_KEYS =
            KeyRange.ofPrefix(RowKeys.encodePartitionPrefix(Shipments.TABLE, List.of(Values.encodeInt(1))));

    private static final KeyRange QUEUE_KEYS =
            KeyRange.ofPrefix(RowKeys.encodePartitionPrefix(Shipments.TABLE, List.of(Values.encodeInt(2))));
    private static final SnapshotId SNAPSHOT_ID = new SnapshotId(1, 0, 1, 0, 0);

    private final Store store = new TestRange().baseStore;
    private final Simulator simulator = new Simulator(1);
    private final SimulatedDisk disk = new SimulatedDisk(simulator);
    private final ShardRuntime runtime =
            new SimulatedProcess(new SimulatedNetwork(simulator), SimulatedNetwork.getAddress(0), disk, 1).getShard(0);
    private final CostScheduler scheduler = new CostScheduler(runtime.clock());
    private final ReadThrottle throttle = new ReadThrottle(
            runtime, new PendingTasks(), new MemoryAccounts(MemoryAccounts.computeShardBytes(32 << 20), 1), scheduler);
    private final List<String> results = new ArrayList<>();

    @Test
    void runsAPointReadBeforeWaitingScansAndDropsThoseThatPassTheirDeadline() {
        disk.setLatencyNanos(Duration.ofMillis(100).toNanos());
        submitRead("point", PARTITION_KEYS);
        simulator.runFor(Duration.ofMillis(110));
        for (int index = 0; index < 6; index++) {
            submitRead("scan", TABLE_KEYS);
        }
        simulator.runFor(Duration.ofMillis(10));
        submitRead("point", PARTITION_KEYS);
        simulator.runFor(Duration.ofSeconds(1));

        assertThat(results).containsExactly("point", "scan", "point", "scan", "scan", "scan", "refusal", "refusal");
    }

    @Test
    void continuesALongReadInItsRunWhileNoScanRuns() {
        writeDeletedRows();
        submitLongRead("long");
        simulator.runFor(Duration.ofSeconds(1));

        assertThat(results).containsExactly("run of long", "long: 0 rows");
    }

    @Test
    void movesLongReadsBehindTheRunningScanAndStartsTheirRepetitionsThere() {
        writeDeletedRows();
        disk.setLatencyNanos(Duration.ofMillis(10).toNanos());
        submitRead("point", PARTITION_KEYS);
        simulator.runFor(Duration.ofMillis(20));
        submitRead("scan", TABLE_KEYS);
        submitRead("scan", TABLE_KEYS);
        submitLongRead("first");
        simulator.runFor(Duration.ofMillis(200));
        assertThat(results).containsSubsequence("run of first", "scan", "run of first", "first: 0 rows");

        results.clear();
        submitLongRead("second");
        submitLongRead("third");
        submitRead("point", PARTITION_KEYS);
        simulator.runFor(Duration.ofMillis(200));
        assertThat(results).containsSubsequence("point", "third: 0 rows");
        assertThat(results)
                .filteredOn(result -> !result.equals("point"))
                .containsExactly("run of second", "second: 0 rows", "run of third", "third: 0 rows");
    }

    @Test
    void chargesDeletedRowsToTheScansWhileWritesAreDelayed() {
        writeDeletedRows();
        delayWrites();
        for (int index = 0; index < 8; index++) {
            submitLongRead("long");
            simulator.runFor(Duration.ofMillis(5));
        }
        submitRead("point", PARTITION_KEYS);
        simulator.runFor(Duration.ofMillis(60));

        // Each costs 10 ms, and the reads get an eighth of the time.
        assertThat(results).contains("point").filteredOn("long: 0 rows"::equals).hasSizeBetween(1, 3);
    }

    @Test
    void refusesOnArrivalAReadThatWouldWaitForOverHalfOfItsAttempt() {
        delayWrites();
        for (int index = 0; index < 3000; index++) {
            submitRead("point", PARTITION_KEYS);
        }
        simulator.runFor(Duration.ofMillis(60));
        assertThat(throttle.getBacklog()).isEqualTo(ReadBacklog.BUSY);
        assertThat(results).doesNotContain("refusal");

        submitRead("late", PARTITION_KEYS);
        assertThat(results).endsWith("refusal");

        simulator.runFor(Duration.ofMillis(180));
        assertThat(throttle.getBacklog()).isEqualTo(ReadBacklog.NONE);
    }

    @Test
    void startsAReadThatContinuesASnapshotBeforeNewReads() {
        delayWrites();
        for (int index = 0; index < 1000; index++) {
            submitRead("new", PARTITION_KEYS);
        }
        ReadRequest request =
                createRequest(PARTITION_KEYS).withSnapshots(SnapshotRetention.ALWAYS, List.of(SNAPSHOT_ID));
        createRead(request).submit(() -> "continued", results::add);
        simulator.runFor(Duration.ofSeconds(1));

        assertThat(results.indexOf("continued")).isBetween(0, 100);
    }

    private void delayWrites() {
        for (int tick = 0; tick < 2; tick++) {
            simulator.runFor(Duration.ofMillis(100));
            scheduler.recordWrites(1, 0);
            scheduler.handleTick(ServiceLimits.MAX_QUEUE_DELAY_NANOS, false);
        }
    }

    private void writeDeletedRows() {
        WriteSet writes = new WriteSet();
        for (int index = 0; index < 20_000; index++) {
            writes.put(
                    Family.ROWS,
                    new ByteWriter()
                            .writeRaw(QUEUE_KEYS.start())
                            .writeInt(index)
                            .toByteArray(),
                    CellSection.EMPTY.toBytes());
        }
        store.write(writes);
    }

    private void submitLongRead(String name) {
        ReadRequest request = createRequest(QUEUE_KEYS);
        ReadThrottle.Read read = createRead(request);
        read.submit(
                () -> {
                    results.add("run of " + name);
                    return read.readRows(store, request, List.of());
                },
                result -> results.add(name + ": " + result.rowCount() + " rows"));
    }

    private void submitRead(String name, KeyRange keys) {
        createRead(createRequest(keys)).submit(() -> name, results::add);
    }

    private static ReadRequest createRequest(KeyRange keys) {
        return new ReadRequest(Shipments.TABLE.id(), 1, keys, false, List.of(), 1, false);
    }

    private ReadThrottle.Read createRead(ReadRequest request) {
        long deadlineNanos = runtime.getNowNanos() + Duration.ofMillis(350).toNanos();
        return throttle.createRead(request, deadlineNanos, _ -> results.add("refusal"));
    }
}
