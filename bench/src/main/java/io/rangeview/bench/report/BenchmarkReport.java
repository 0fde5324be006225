package io.rangeview.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.rangeview.bench.checker.FinalCheckResult;
import io.rangeview.bench.checker.Violations;
import io.rangeview.bench.history.WorkloadOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a benchmark run. {@link ReportFormatter} prints it.
 *
 * @param finalCheck null if it was skipped
 * @param violations those of the warm-up, all measurements and the final check
 */
public record BenchmarkReport(
        WorkloadOptions workload,
        int clientCount,
        int sessionCount,
        double loadSeconds,
        List<Measurement> measurements,
        @Nullable FinalCheckResult finalCheck,
        Violations violations) {

    /** One whole minute of a measurement. */
    public record Minute(Statistics statistics) {
        @JsonProperty(value = "exceeded_limits", access = JsonProperty.Access.READ_ONLY)
        public List<String> listExceededLimits() {
            return ServiceLimits.findExceededLimits(statistics);
        }

        @JsonProperty("is_within_service_limits")
        public boolean isWithinServiceLimits() {
            return listExceededLimits().isEmpty();
        }
    }

    /**
     * One measured interval.
     *
     * @param targetWritesPerSecond null for a closed loop
     * @param minutes one entry for each whole minute
     * @param serverCpu null without process ids, or if a process exited
     * @param diskUsage null without a device
     * @param staleViewReplicaCount those that could not serve reads at the end; null if the server does not report it
     */
    public record Measurement(
            @Nullable Integer targetWritesPerSecond,
            int maxInFlight,
            int manifestPagePercent,
            Statistics statistics,
            List<Minute> minutes,
            @Nullable CpuUsage serverCpu,
            @Nullable CpuUsage clientCpu,
            @Nullable DiskUsage diskUsage,
            @Nullable Integer staleViewReplicaCount,
            List<String> exceededLimits) {

        @JsonProperty("is_within_service_limits")
        public boolean isWithinServiceLimits() {
            return exceededLimits.isEmpty();
        }

        @JsonProperty(value = "write_latency_by_minute", access = JsonProperty.Access.READ_ONLY)
        public List<LatencySummary> listWriteLatenciesByMinute() {
            return minutes.stream()
                    .map(minute -> minute.statistics().writeLatency())
                    .toList();
        }

        long countMinutesExceedingLimits() {
            return minutes.stream()
                    .filter(minute -> !minute.isWithinServiceLimits())
                    .count();
        }

        Measurement withExceededLimits(List<String> limits) {
            return new Measurement(
                    targetWritesPerSecond,
                    maxInFlight,
                    manifestPagePercent,
                    statistics,
                    minutes,
                    serverCpu,
                    clientCpu,
                    diskUsage,
                    staleViewReplicaCount,
                    limits);
        }
    }
}
