package io.rangeview.table.apply;

import static io.rangeview.table.apply.ExtendedRange.WAYPOINTS;
import static io.rangeview.table.apply.ExtendedRange.encodeTexts;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.rangeview.metrics.Counters;
import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.RowOperation;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.FaultInjector;
import io.rangeview.table.command.Command;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The work to apply a batch of many statements, measured as allocated bytes. */
final class LargeBatchTest {
    private static final int STATEMENT_COUNT = 10_000;
    private static final long MAX_ALLOCATED_BYTES = 400 << 20;

    private final ExtendedRange range = new ExtendedRange();

    @Test
    void rangeDeletesDoNotScanEachOthersTombstones() {
        assertThat(measureBatch(index -> TestRange.deleteStops(2 * index, 2 * index + 1)))
                .isLessThan(MAX_ALLOCATED_BYTES);

        range.write(1, ExtendedRange.insert(500), ExtendedRange.insert(501));
        assertThat(range.readRows(ExtendedRange.STOP)).containsExactly("501");
    }

    @Test
    void removalsDoNotEachDecodeTheList() {
        String[] elements = IntStream.range(0, 2 * STATEMENT_COUNT + 2)
                .mapToObj(index -> String.valueOf(index % (STATEMENT_COUNT + 1)))
                .toArray(String[]::new);
        range.write(1, ExtendedRange.assign(1, WAYPOINTS, encodeTexts(elements)));

        assertThat(measureBatch(index -> ExtendedRange.updateElements(
                        1, WAYPOINTS, ElementUpdate.Kind.REMOVE, null, encodeTexts(String.valueOf(index), "absent"))))
                .isLessThan(MAX_ALLOCATED_BYTES);
        assertThat(range.readRows(WAYPOINTS)).containsExactly("[10000,10000]");
    }

    @Test
    void expiryDoesNotDecodeTheRangeTombstonesForEachRow() {
        writeExpiredRowsAndRangeTombstones();

        assertThat(measureAllocation(range::expireRows)).isLessThan(MAX_ALLOCATED_BYTES);
        assertThat(range.listRecords(TestRange.VIEW_ID)).isEmpty();
    }

    /** RocksDB copies each value that it returns, whereas the simulated store allocates nothing. */
    @Test
    void expiryDoesNotReadTheRangeTombstonesForEachRow() {
        writeExpiredRowsAndRangeTombstones();
        AtomicLong readBytes = new AtomicLong();
        StoreReader store = (StoreReader) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {StoreReader.class}, (_, method, arguments) -> {
                    Object result = method.invoke(range.range.baseStore, arguments);
                    readBytes.addAndGet(result instanceof byte[] value ? value.length : 0);
                    return result;
                });
        Entry entry = new Entry(
                range.range.getAppliedIndex() + 1,
                1,
                EntryType.COMMAND,
                Command.encodeExpireRows(range.getNowMicros()));

        AppliedBatch batch = new BatchApplier(store, range.range.state, new FaultInjector(), new Counters())
                .applyEntries(List.of(entry), new WriteSet());

        assertThat(batch.deltas().decodeDeltas()).hasSizeGreaterThan(100);
        assertThat(readBytes).hasValueLessThan(1 << 20);
    }

    private void writeExpiredRowsAndRangeTombstones() {
        range.write(IntStream.range(-500, 0)
                .mapToObj(stop -> ExtendedRange.withTtl(1, ExtendedRange.assignText(stop, TestRange.DEPOT, "north")))
                .toArray(RowOperation[]::new));
        measureBatch(index -> TestRange.deleteStops(2 * index, 2 * index + 1));
        range.advanceTime(Duration.ofSeconds(2));
    }

    private long measureBatch(IntFunction<RowOperation> operationFactory) {
        RowOperation[] operations =
                IntStream.range(0, STATEMENT_COUNT).mapToObj(operationFactory).toArray(RowOperation[]::new);
        return measureAllocation(
                () -> assertThat(range.write(operations).failure()).isNull());
    }

    private static long measureAllocation(Runnable action) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        action.run();
        return threads.getCurrentThreadAllocatedBytes() - startBytes;
    }
}
