package io.rangeview.bench.report;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Takes samples from any thread without locks, and distributes them to every open window. */
public final class StatisticsCollector {
    private static final int SIGNIFICANT_DIGITS = 3;
    private static final long MAX_LATENCY_MICROS = 3_600_000_000L;

    public enum Latency {
        WRITE,
        PAGE_READ,
        SERIAL_READ,
        VIEW_LAG
    }

    public enum Counter {
        ACKNOWLEDGED_WRITES,
        CHECKED_READS,
        CHECKED_ROWS,
        REFUSED_WRITES,
        UNKNOWN_WRITES,
        REFUSED_READS,
        FAILED_READS,
        BUILDING_VIEW_REFUSALS,
        RETRIED_REQUESTS
    }

    private final Recorder[] recorders = new Recorder[Latency.values().length];
    private final LongAdder[] counters = new LongAdder[Counter.values().length];
    private final Map<String, LongAdder> errorCounters = new ConcurrentHashMap<>();
    private final ErrorMessages errorMessages = new ErrorMessages();
    private final List<Window> windows = new ArrayList<>();

    public StatisticsCollector() {
        Arrays.setAll(recorders, _ -> new Recorder(MAX_LATENCY_MICROS, SIGNIFICANT_DIGITS));
        Arrays.setAll(counters, _ -> new LongAdder());
    }

    public void recordLatency(Latency latency, long elapsedNanos) {
        recorders[latency.ordinal()].recordValue(Math.clamp(elapsedNanos / 1_000, 0, MAX_LATENCY_MICROS));
    }

    public void addCount(Counter counter, long count) {
        counters[counter.ordinal()].add(count);
    }

    public void recordError(Counter counter, String requestKind, Throwable error) {
        addCount(counter, 1);
        String name = requestKind + ": " + RequestErrors.getErrorName(error);
        errorCounters.computeIfAbsent(name, _ -> new LongAdder()).increment();
        errorMessages.recordMessage(
                name + ": " + RequestErrors.getLastAttemptError(error).getMessage());
    }

    public ErrorMessages getErrorMessages() {
        return errorMessages;
    }

    public synchronized StatisticsWindow openWindow() {
        distributeSamples();
        Window window = new Window();
        windows.add(window);
        return window;
    }

    private void distributeSamples() {
        for (int index = 0; index < recorders.length; index++) {
            Histogram samples = recorders[index].getIntervalHistogram();
            for (Window window : windows) {
                window.histograms[index].add(samples);
            }
        }
        for (int index = 0; index < counters.length; index++) {
            long count = counters[index].sumThenReset();
            for (Window window : windows) {
                window.counts[index] += count;
            }
        }
        errorCounters.forEach((name, counter) -> {
            long count = counter.sumThenReset();
            if (count > 0) {
                windows.forEach(window -> window.errorCounts.merge(name, count, Long::sum));
            }
        });
    }

    private final class Window implements StatisticsWindow {
        private final Histogram[] histograms = new Histogram[recorders.length];
        private final long[] counts = new long[counters.length];
        private final SortedMap<String, Long> errorCounts = new TreeMap<>();
        private long startNanos = System.nanoTime();

        private Window() {
            Arrays.setAll(histograms, _ -> new Histogram(MAX_LATENCY_MICROS, SIGNIFICANT_DIGITS));
        }

        @Override
        public Statistics takeStatistics() {
            synchronized (StatisticsCollector.this) {
                distributeSamples();
                long endNanos = System.nanoTime();
                Statistics statistics = summarizeSamples((endNanos - startNanos) / 1e9);
                startNanos = endNanos;
                Arrays.stream(histograms).forEach(Histogram::reset);
                Arrays.fill(counts, 0);
                errorCounts.clear();
                return statistics;
            }
        }

        private Statistics summarizeSamples(double elapsedSeconds) {
            return new Statistics(
                    elapsedSeconds,
                    getCount(Counter.ACKNOWLEDGED_WRITES),
                    getCount(Counter.CHECKED_READS),
                    getCount(Counter.CHECKED_ROWS),
                    summarizeLatency(Latency.WRITE),
                    summarizeLatency(Latency.PAGE_READ),
                    summarizeLatency(Latency.SERIAL_READ),
                    summarizeLatency(Latency.VIEW_LAG),
                    getCount(Counter.REFUSED_WRITES),
                    getCount(Counter.UNKNOWN_WRITES),
                    getCount(Counter.REFUSED_READS),
                    getCount(Counter.FAILED_READS),
                    getCount(Counter.BUILDING_VIEW_REFUSALS),
                    getCount(Counter.RETRIED_REQUESTS),
                    new TreeMap<>(errorCounts));
        }

        private long getCount(Counter counter) {
            return counts[counter.ordinal()];
        }

        private LatencySummary summarizeLatency(Latency latency) {
            return LatencySummary.summarizeMicros(histograms[latency.ordinal()]);
        }
    }
}
