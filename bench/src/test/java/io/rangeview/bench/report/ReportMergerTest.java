package io.rangeview.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.bench.checker.Violations;
import io.rangeview.bench.history.Profile;
import io.rangeview.bench.history.WorkloadOptions;
import io.rangeview.bench.report.BenchmarkReport.Measurement;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

final class ReportMergerTest {
    @Test
    void exceedsTheLimitsIfAViewReplicaIsBehindAtTheEnd() {
        assertThat(listExceededLimits(3)).contains("3 view replicas behind at the end");
        assertThat(listExceededLimits(0)).noneMatch(limit -> limit.contains("behind"));
        assertThat(listExceededLimits(null)).noneMatch(limit -> limit.contains("behind"));
    }

    @Test
    void reportsWorstMinuteOfAllClients() {
        BenchmarkReport first = ReportFormatter.parseJson(ReportFormatter.formatJson(createReport(0, 5, 25, 5, 5)));
        BenchmarkReport second = createReport(null, 5, 5, 30, 5);

        String text = ReportFormatter.formatText(ReportMerger.mergeReports(List.of(first, second)));

        assertThat(text).contains("write p99 30.00 ms in minute 3; 2 of 4 minutes exceed 20 ms");
    }

    /** Merges the reports of two clients, of which only the first asks for the status. */
    private static List<String> listExceededLimits(Integer staleReplicaCount) {
        BenchmarkReport merged =
                ReportMerger.mergeReports(List.of(createReport(staleReplicaCount), createReport(null)));
        return merged.measurements().getFirst().exceededLimits();
    }

    private static BenchmarkReport createReport(Integer staleReplicaCount, int... writeMillisByMinute) {
        List<LatencySummary> minutes = Arrays.stream(writeMillisByMinute)
                .mapToObj(ReportMergerTest::summarizeSample)
                .toList();
        Statistics statistics = new StatisticsCollector().openWindow().takeStatistics();
        var measurement = new Measurement(100, 1, 0, statistics, minutes, null, null, staleReplicaCount, List.of());
        var workload = new WorkloadOptions("freight", Profile.PROJECTED, 1_000, 1, false);
        return new BenchmarkReport(
                workload, 1, 1, 0, List.of(measurement), null, new Violations(0, new TreeMap<>(), List.of()));
    }

    private static LatencySummary summarizeSample(int latencyMillis) {
        var histogram = new Histogram(5);
        histogram.recordValue(1_000L * latencyMillis);
        return LatencySummary.summarizeMicros(histogram);
    }
}
