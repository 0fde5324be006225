package io.rangeview.bench.shape;

import com.datastax.oss.driver.api.core.CqlSession;
import io.rangeview.bench.history.WorkloadException;
import io.rangeview.bench.report.CpuMeter;
import io.rangeview.bench.report.LatencySummary;
import io.rangeview.bench.workload.ParallelTasks;
import io.rangeview.bench.workload.Retries;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** The steps of one shape on its existing tables. All writes of a row use one session, whose timestamps order them. */
final class ShapeRun {
    private static final int ROWS_PER_VIEW_KEY = 120;
    private static final int MIN_VIEW_KEY_COUNT = 16;
    private static final int COLUMNS_PER_LOAD_WRITE = 14;
    private static final int MAX_LOAD_THREAD_COUNT = 512;
    private static final int LOAD_BYTES_IN_FLIGHT = 4 << 20;
    private static final int SCAN_SPLIT_BITS = 4;
    private static final Duration MAX_VIEW_LAG = Duration.ofSeconds(10);
    private static final Duration RESCAN_DELAY = Duration.ofMillis(200);

    private final Shape shape;
    private final ShapeSchema schema;
    private final TableLayout layout;
    private final CellRecord record;
    private final List<ShapeClient> clients;

    ShapeRun(Shape shape, ShapeSchema schema, List<CqlSession> sessions) {
        this.shape = shape;
        this.schema = schema;
        layout = shape.getLayout();
        int rowsPerKey = shape.getTraffic() instanceof Traffic.Pages(int rowCount) ? rowCount : ROWS_PER_VIEW_KEY;
        record = new CellRecord(layout, Math.max(MIN_VIEW_KEY_COUNT, layout.rowCount() / rowsPerKey));
        clients = sessions.stream()
                .map(session -> new ShapeClient(session, schema, record))
                .toList();
    }

    /** Waits until the empty views answer, and writes every cell. A row of many columns takes several updates. */
    void loadRows() {
        checkTables(0);
        int columnCount = layout.getColumnCount();
        int writeByteCount = COLUMNS_PER_LOAD_WRITE * layout.valueByteCount();
        ParallelTasks.runTasks(
                Math.min(MAX_LOAD_THREAD_COUNT, LOAD_BYTES_IN_FLIGHT / writeByteCount),
                layout.rowCount() * Math.ceilDiv(columnCount, COLUMNS_PER_LOAD_WRITE),
                taskIndex -> {
                    int rowIndex = taskIndex % layout.rowCount();
                    int firstColumn = taskIndex / layout.rowCount() * COLUMNS_PER_LOAD_WRITE;
                    int endColumn = Math.min(columnCount, firstColumn + COLUMNS_PER_LOAD_WRITE);
                    getClient(rowIndex).sendWrite(record.createLoadWrite(rowIndex, firstColumn, endColumn), true);
                },
                _ -> {});
        if (shape.getTraffic() instanceof Traffic.Pages) {
            checkTables(); // Pages are compared with the record, so the views must be current.
        }
    }

    /** Runs a closed loop for {@code duration}, and then waits for the requests in flight, which count too. */
    ShapeResult measureTraffic(Duration duration, List<ProcessHandle> serverProcesses) {
        clients.forEach(ShapeClient::takeRetryCount);
        var latencyMicros = new Recorder(3);
        var compilerMeter = new CompilerMeter(serverProcesses);
        var cpuMeter = new CpuMeter(serverProcesses);
        long startNanos = System.nanoTime();
        ParallelTasks.runTasks(
                shape.getInFlightCount(),
                shape.getInFlightCount(),
                _ -> sendRequestsUntil(startNanos + duration.toNanos(), latencyMicros),
                _ -> {});
        Duration elapsedTime = Duration.ofNanos(System.nanoTime() - startNanos);
        Duration cpuTime = cpuMeter.takeCpuTime();
        return new ShapeResult(
                shape,
                elapsedTime,
                LatencySummary.summarizeMicros(latencyMicros.getIntervalHistogram()),
                cpuTime,
                compilerMeter.measureCpuTime(),
                clients.stream().mapToLong(ShapeClient::takeRetryCount).sum());
    }

    /** Compares the base table with the record, and then each view, which may lag by {@link #MAX_VIEW_LAG}. */
    void checkTables() {
        checkTables(layout.rowCount());
    }

    private void checkTables(int expectedRowCount) {
        long deadlineNanos = System.nanoTime() + MAX_VIEW_LAG.toNanos();
        for (int viewIndex = ShapeSchema.BASE_TABLE; viewIndex < layout.viewCount(); viewIndex++) {
            while (true) {
                boolean isLastScan = viewIndex == ShapeSchema.BASE_TABLE || System.nanoTime() - deadlineNanos > 0;
                String difference = scanTable(viewIndex, expectedRowCount);
                if (difference == null) {
                    break;
                }
                if (isLastScan) {
                    throw new WorkloadException(schema.getTableName(viewIndex) + " is wrong: " + difference);
                }
                Retries.sleepFor(RESCAN_DELAY);
            }
        }
    }

    private @Nullable String scanTable(int viewIndex, int expectedRowCount) {
        var checker = new AnswerChecker(record, expectedRowCount);
        int splitCount = 1 << SCAN_SPLIT_BITS;
        long splitWidth = 1L << (Long.SIZE - SCAN_SPLIT_BITS);
        ParallelTasks.runTasks(
                splitCount,
                splitCount,
                split -> {
                    long firstToken = Long.MIN_VALUE + split * splitWidth;
                    getClient(split).scanRange(viewIndex, firstToken, firstToken + splitWidth - 1, checker);
                },
                _ -> {});
        return checker.findDifference();
    }

    /** The latency of a page includes its check. */
    private void sendRequestsUntil(long deadlineNanos, Recorder latencyMicros) {
        long startNanos = System.nanoTime();
        while (startNanos - deadlineNanos < 0) {
            switch (shape.getTraffic()) {
                case Traffic.Updates(boolean isPrepared) -> sendUpdate(isPrepared);
                case Traffic.RowReads _ -> getRandomClient().readRow(drawRowIndex());
                case Traffic.Pages _ -> getRandomClient().readPage(record.drawViewKey());
            }
            long endNanos = System.nanoTime();
            latencyMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(endNanos - startNanos));
            startNanos = endNanos;
        }
    }

    private void sendUpdate(boolean isPrepared) {
        RandomGenerator random = ThreadLocalRandom.current();
        int rowIndex = drawRowIndex();
        int column = random.nextInt(3) == 0
                ? random.nextInt(layout.viewCount())
                : random.nextInt(layout.viewCount(), layout.getColumnCount());
        getClient(rowIndex).sendWrite(record.updateCell(rowIndex, column), isPrepared);
    }

    private int drawRowIndex() {
        RandomGenerator random = ThreadLocalRandom.current();
        int hotRowCount = layout.rowCount() / 10;
        return hotRowCount > 0 && random.nextInt(5) > 0
                ? random.nextInt(hotRowCount)
                : random.nextInt(hotRowCount, layout.rowCount());
    }

    private ShapeClient getRandomClient() {
        return getClient(ThreadLocalRandom.current().nextInt(clients.size()));
    }

    private ShapeClient getClient(int index) {
        return clients.get(index % clients.size());
    }
}
