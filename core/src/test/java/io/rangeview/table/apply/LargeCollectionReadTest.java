package io.rangeview.table.apply;

import static io.rangeview.table.apply.ExtendedRange.WAYPOINTS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.rangeview.flow.CostScheduler;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.memory.MemoryUse;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadRequest.Selector;
import io.rangeview.request.ReadResult;
import io.rangeview.runtime.PendingTasks;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.Simulator;
import io.rangeview.table.read.ReadThrottle;
import io.rangeview.table.read.RowReader;
import io.rangeview.testing.ExpectedFailure;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class LargeCollectionReadTest {
    private static final int ELEMENT_COUNT = 450_000;

    private final ExtendedRange range = new ExtendedRange();
    private final byte[] list = Values.encodeElements(Collections.nCopies(ELEMENT_COUNT, Values.encodeText("a")));

    @BeforeEach
    void writeList() {
        assertThat(range.write(ExtendedRange.assign(1, WAYPOINTS, list)).failure())
                .isNull();
    }

    @ParameterizedTest
    @EnumSource(names = {"VALUE", "WRITE_TIME"})
    void buildsOneLargeResultAtATimeIfTwoExceedTheLimit(Selector.Kind kind) {
        Simulator simulator = new Simulator(1);
        ShardRuntime runtime = createRuntime(simulator);
        ReadThrottle throttle = new ReadThrottle(
                runtime,
                new PendingTasks(),
                new MemoryAccounts(MemoryAccounts.computeShardBytes(12 << 20), 1),
                new CostScheduler(runtime.clock()));
        ReadRequest request = createRequest(kind);
        List<String> events = new ArrayList<>();

        for (int index = 0; index < 4; index++) {
            ReadThrottle.Read read = throttle.createRead(
                    request, runtime.getNowNanos() + Duration.ofSeconds(5).toNanos(), _ -> events.add("refused"));
            read.submit(
                    () -> {
                        ReadResult result = read.readRows(range.range.baseStore, request, List.of());
                        events.add("built");
                        return result;
                    },
                    _ -> events.add("delivered"));
        }
        simulator.runFor(Duration.ofSeconds(1));

        assertThat(String.join(" ", events))
                .isEqualTo("built delivered ".repeat(4).strip());
    }

    @Test
    void largeReadWaitsForALargeEntryAndDelaysNoSmallRead() {
        Simulator simulator = new Simulator(1);
        ShardRuntime runtime = createRuntime(simulator);
        MemoryAccounts memory = new MemoryAccounts(MemoryAccounts.computeShardBytes(12 << 20), 1);
        ReadThrottle throttle =
                new ReadThrottle(runtime, new PendingTasks(), memory, new CostScheduler(runtime.clock()));
        ReadRequest request = createRequest(Selector.Kind.VALUE, Selector.Kind.WRITE_TIME);
        long deadlineNanos = runtime.getNowNanos() + Duration.ofSeconds(5).toNanos();
        List<String> events = new ArrayList<>();
        memory.getAccount(MemoryUse.LARGE_ENTRIES).setUsedBytes(80 << 20);

        ReadThrottle.Read read = throttle.createRead(request, deadlineNanos, _ -> events.add("refused"));
        read.submit(() -> read.readRows(range.range.baseStore, request, List.of()), _ -> events.add("large"));
        throttle.createRead(request, deadlineNanos, _ -> events.add("refused")).submit(() -> "small", events::add);
        simulator.runFor(Duration.ofSeconds(1));
        assertThat(events).containsExactly("small");

        memory.getAccount(MemoryUse.LARGE_ENTRIES).setUsedBytes(0);
        simulator.runFor(Duration.ofSeconds(1));
        assertThat(events).containsExactly("small", "large");
        assertThat(memory.sumUsedBytes(MemoryUse.PARTITION_READS)).isZero();
    }

    @Test
    @ExpectedFailure(message = "[outcome of the large read]")
    void largeReadIsAnsweredBesideContinuousLargeEntries() {
        Simulator simulator = new Simulator(1);
        ShardRuntime runtime = createRuntime(simulator);
        MemoryAccounts memory = new MemoryAccounts(MemoryAccounts.computeShardBytes(12 << 20), 1);
        ReadRequest request = createRequest(Selector.Kind.VALUE, Selector.Kind.WRITE_TIME);
        List<String> events = new ArrayList<>();
        memory.getAccount(MemoryUse.LARGE_ENTRIES).setUsedBytes(80 << 20);

        ReadThrottle.Read read = new ReadThrottle(
                        runtime, new PendingTasks(), memory, new CostScheduler(runtime.clock()))
                .createRead(
                        request, runtime.getNowNanos() + Duration.ofSeconds(2).toNanos(), _ -> events.add("refused"));
        read.submit(() -> read.readRows(range.range.baseStore, request, List.of()), _ -> events.add("answered"));
        // Each entry starts in the turn in which the previous one ends.
        for (int count = 0; count < 30; count++) {
            simulator.runFor(Duration.ofMillis(100));
            memory.getAccount(MemoryUse.LARGE_ENTRIES).setUsedBytes(0);
            memory.getAccount(MemoryUse.LARGE_ENTRIES).setUsedBytes(80 << 20);
        }

        assertThat(events).as("outcome of the large read").containsExactly("answered");
    }

    private static ShardRuntime createRuntime(Simulator simulator) {
        return new SimulatedProcess(
                        new SimulatedNetwork(simulator),
                        SimulatedNetwork.getAddress(0),
                        new SimulatedDisk(simulator),
                        1)
                .getShard(0);
    }

    @Test
    void readsTheWriteTimesOfManyElementsInFewTimesTheirSize() {
        ReadRequest request = createRequest(Selector.Kind.VALUE, Selector.Kind.WRITE_TIME, Selector.Kind.TTL);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        ReadResult result = RowReader.readRows(range.range.baseStore, request, List.of());

        // One copy is the values, and one is the result.
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(3L * result.rows().length);
        assertThat(result.rows().length).isGreaterThan(list.length + ELEMENT_COUNT * (Integer.BYTES + Long.BYTES));
    }

    private static ReadRequest createRequest(Selector.Kind... kinds) {
        List<Selector> selectors = Stream.of(kinds)
                .map(kind -> new Selector(WAYPOINTS, kind, false))
                .toList();
        KeyRange keys = KeyRange.ofPrefix(RowKeys.encodePartitionPrefix(TestRange.TABLE, TestRange.ROUTE));
        return new ReadRequest(TestRange.TABLE_ID, 0, keys, false, selectors, 1, true);
    }
}
