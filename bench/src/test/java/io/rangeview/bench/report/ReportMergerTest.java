package io.rangeview.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.bench.checker.Violations;
import io.rangeview.bench.history.Profile;
import io.rangeview.bench.history.WorkloadOptions;
import io.rangeview.bench.report.BenchmarkReport.Measurement;
import io.rangeview.bench.report.BenchmarkReport.Minute;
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

    @Test
    void exceedsTheLimitsIfAnyMinuteDoes() {
        BenchmarkReport merged = ReportMerger.mergeReports(List.of(createReport(0, 5, 25, 5)));

        assertThat(merged.measurements().getFirst().exceededLimits()).containsExactly("a limit in 1 of 3 minutes");
        assertThat(ReportFormatter.formatText(merged))
                .containsPattern("minute 1 .*limits held")
                .containsPattern("minute 2 .*limits exceeded: write p99 25.0 ms > 20 ms");
        assertThat(ReportFormatter.formatJson(merged))
                .contains("\"exceeded_limits\" : [ \"write p99 25.0 ms > 20 ms\" ]", "\"write_latency_by_minute\"");
    }

    @Test
    void holdsTheLimitsIfEveryMinuteDoes() {
        BenchmarkReport merged = ReportMerger.mergeReports(List.of(createReport(0, 5, 19)));

        assertThat(merged.measurements().getFirst().exceededLimits()).isEmpty();
    }

    /** Merges the reports of two clients, of which only the first asks for the status. */
    private static List<String> listExceededLimits(Integer staleReplicaCount) {
        BenchmarkReport merged =
                ReportMerger.mergeReports(List.of(createReport(staleReplicaCount), createReport(null)));
        return merged.measurements().getFirst().exceededLimits();
    }

    private static BenchmarkReport createReport(Integer staleReplicaCount, int... writeMillisByMinute) {
        List<Minute> minutes = Arrays.stream(writeMillisByMinute)
                .mapToObj(ReportMergerTest::createMinute)
                .toList();
        Statistics statistics = createMinute(1).statistics();
        var measurement =
                new Measurement(100, 1, 0, statistics, minutes, null, null, null, staleReplicaCount, List.of());
        var workload = new WorkloadOptions("freight", Profile.PROJECTED, 1_000, 1, false);
        return new BenchmarkReport(
                workload, 1, 1, 0, List.of(measurement), null, new Violations(0, new TreeMap<>(), List.of()));
    }

    private static Minute createMinute(int writeMillis) {
        LatencySummary fast = summarizeSample(1);
        return new Minute(new Statistics(
                60, 1, 1, 1, summarizeSample(writeMillis), fast, fast, fast, 0, 0, 0, 0, 0, 0, new TreeMap<>()));
    }

    private static LatencySummary summarizeSample(int latencyMillis) {
        var histogram = new Histogram(5);
        histogram.recordValue(1_000L * latencyMillis);
        return LatencySummary.summarizeMicros(histogram);
    }
}
