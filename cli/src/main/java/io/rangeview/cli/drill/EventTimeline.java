package io.rangeview.cli.drill;

import io.rangeview.bench.report.Statistics;
import io.rangeview.bench.report.StatisticsWindow;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.DoubleAccumulator;

/** Prints what the workload sees in each second, from its creation until it is closed. */
final class EventTimeline implements AutoCloseable {
    private final DrillTraffic traffic;
    private final DrillReport report;
    private final StatisticsWindow window;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final DoubleAccumulator maxWriteP99Millis = new DoubleAccumulator(Math::max, 0);

    @SuppressWarnings("FutureReturnValueIgnored") // close() ends the task.
    EventTimeline(DrillTraffic traffic, DrillReport report) {
        this.traffic = traffic;
        this.report = report;
        this.window = traffic.openStatisticsWindow();
        traffic.takeErrorMessages();
        timer.scheduleAtFixedRate(this::printInterval, 1, 1, TimeUnit.SECONDS);
    }

    /** Returns the highest write p99 of a second. */
    double getMaxWriteP99Millis() {
        return maxWriteP99Millis.get();
    }

    @Override
    public void close() {
        timer.close();
        printInterval();
    }

    private void printInterval() {
        Statistics statistics = window.takeStatistics();
        maxWriteP99Millis.accumulate(statistics.writeLatency().p99Millis());
        report.printProgress(String.format(
                Locale.ROOT,
                "  %tT %,7.0f writes/s, p50 %5.1f, p99 %6.1f ms; read p99 %6.1f; max view lag %6.1f; %d failed",
                LocalTime.now(ZoneOffset.UTC),
                statistics.getWritesPerSecond(),
                statistics.writeLatency().p50Millis(),
                statistics.writeLatency().p99Millis(),
                statistics.readLatency().p99Millis(),
                statistics.viewLag().maxMillis(),
                statistics.getErrorCount()));
        traffic.takeErrorMessages().forEach(message -> report.printProgress("    " + message));
    }
}
