package io.rangeview.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.DriverTimeoutException;
import io.rangeview.bench.report.StatisticsCollector.Counter;
import io.rangeview.bench.report.StatisticsCollector.Latency;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StatisticsCollectorTest {
    private final StatisticsCollector collector = new StatisticsCollector();

    @Test
    void countsSamplesInEveryWindowThatWasOpen() {
        StatisticsWindow wholeRun = collector.openWindow();
        collector.addCount(Counter.ACKNOWLEDGED_WRITES, 1);
        StatisticsWindow interval = collector.openWindow();
        collector.addCount(Counter.ACKNOWLEDGED_WRITES, 2);

        assertThat(interval.takeStatistics().acknowledgedWriteCount()).isEqualTo(2);
        assertThat(interval.takeStatistics().acknowledgedWriteCount()).isZero();
        assertThat(wholeRun.takeStatistics().acknowledgedWriteCount()).isEqualTo(3);
    }

    @Test
    void holdsServiceLimitsOnlyBelowEachLimit() {
        StatisticsWindow window = collector.openWindow();
        recordLatencies(19, 49, 990);
        assertThat(ServiceLimits.findExceededLimits(window.takeStatistics())).isEmpty();

        recordLatencies(21, 51, 10_100);
        collector.recordError(Counter.UNKNOWN_WRITES, "write", new DriverTimeoutException("timeout"));
        Statistics statistics = window.takeStatistics();

        assertThat(statistics.errorCounts()).containsEntry("write: DriverTimeout", 1L);
        assertThat(ServiceLimits.findExceededLimits(statistics)).hasSize(5);
    }

    private void recordLatencies(int writeMillis, int readMillis, int lagMillis) {
        collector.recordLatency(Latency.WRITE, TimeUnit.MILLISECONDS.toNanos(writeMillis));
        collector.recordLatency(Latency.PAGE_READ, TimeUnit.MILLISECONDS.toNanos(readMillis));
        collector.recordLatency(Latency.VIEW_LAG, TimeUnit.MILLISECONDS.toNanos(lagMillis));
    }
}
