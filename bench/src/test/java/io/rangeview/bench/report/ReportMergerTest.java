package io.rangeview.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.bench.checker.Violations;
import io.rangeview.bench.history.Profile;
import io.rangeview.bench.history.WorkloadOptions;
import io.rangeview.bench.report.BenchmarkReport.Measurement;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class ReportMergerTest {
    @Test
    void exceedsTheLimitsIfAViewReplicaIsBehindAtTheEnd() {
        assertThat(listExceededLimits(3)).contains("3 view replicas behind at the end");
        assertThat(listExceededLimits(0)).noneMatch(limit -> limit.contains("behind"));
        assertThat(listExceededLimits(null)).noneMatch(limit -> limit.contains("behind"));
    }

    /** Merges the reports of two clients, of which only the first asks for the status. */
    private static List<String> listExceededLimits(Integer staleReplicaCount) {
        BenchmarkReport merged =
                ReportMerger.mergeReports(List.of(createReport(staleReplicaCount), createReport(null)));
        return merged.measurements().getFirst().exceededLimits();
    }

    private static BenchmarkReport createReport(Integer staleReplicaCount) {
        Statistics statistics = new StatisticsCollector().openWindow().takeStatistics();
        var measurement = new Measurement(100, 1, 0, statistics, null, null, staleReplicaCount, List.of());
        var workload = new WorkloadOptions("freight", Profile.PROJECTED, 1_000, 1, false);
        return new BenchmarkReport(
                workload, 1, 1, 0, List.of(measurement), null, new Violations(0, new TreeMap<>(), List.of()));
    }
}
