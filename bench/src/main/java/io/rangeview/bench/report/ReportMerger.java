package io.rangeview.bench.report;

import io.rangeview.bench.checker.FinalCheckResult;
import io.rangeview.bench.checker.Violations;
import io.rangeview.bench.history.WorkloadException;
import io.rangeview.bench.report.BenchmarkReport.Measurement;
import io.rangeview.bench.report.BenchmarkReport.Minute;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Combines the reports of the clients of one run. Counts and histograms add up, and durations take the longest. */
public final class ReportMerger {
    private ReportMerger() {}

    /** Returns one report, whose service limits are evaluated on the combined figures. */
    public static BenchmarkReport mergeReports(List<BenchmarkReport> reports) {
        BenchmarkReport merged =
                reports.stream().reduce(ReportMerger::addReports).orElseThrow();
        List<Measurement> measurements = new ArrayList<>();
        for (Measurement measurement : merged.measurements()) {
            List<String> limits = new ArrayList<>(ServiceLimits.findExceededLimits(measurement.statistics()));
            long exceededMinuteCount = measurement.countMinutesExceedingLimits();
            if (exceededMinuteCount > 0) {
                limits.add("a limit in " + exceededMinuteCount + " of "
                        + measurement.minutes().size() + " minutes");
            }
            Integer staleReplicaCount = measurement.staleViewReplicaCount();
            if (staleReplicaCount != null && staleReplicaCount > 0) {
                limits.add(staleReplicaCount + " view replicas behind at the end");
            }
            if (merged.violations().totalCount() > 0) {
                limits.add(merged.violations().totalCount() + " violations in the run");
            }
            measurements.add(measurement.withExceededLimits(limits));
        }
        return new BenchmarkReport(
                merged.workload(),
                merged.clientCount(),
                merged.sessionCount(),
                merged.loadSeconds(),
                measurements,
                merged.finalCheck(),
                merged.violations());
    }

    private static BenchmarkReport addReports(BenchmarkReport left, BenchmarkReport right) {
        if (!left.workload().equals(right.workload())
                || left.measurements().size() != right.measurements().size()) {
            throw new WorkloadException("the clients ran different workloads or different numbers of measurements");
        }
        return new BenchmarkReport(
                left.workload(),
                left.clientCount() + right.clientCount(),
                left.sessionCount() + right.sessionCount(),
                Math.max(left.loadSeconds(), right.loadSeconds()),
                addByIndex(left.measurements(), right.measurements(), ReportMerger::addMeasurements),
                addFinalChecks(left.finalCheck(), right.finalCheck()),
                addViolations(left.violations(), right.violations()));
    }

    private static Measurement addMeasurements(Measurement left, Measurement right) {
        Statistics statistics = addStatistics(left.statistics(), right.statistics());
        Integer leftTarget = left.targetWritesPerSecond();
        Integer rightTarget = right.targetWritesPerSecond();
        return new Measurement(
                leftTarget == null || rightTarget == null ? null : leftTarget + rightTarget,
                left.maxInFlight() + right.maxInFlight(),
                left.manifestPagePercent(),
                statistics,
                addByIndex(left.minutes(), right.minutes(), ReportMerger::addMinutes),
                addCpuUsages(left.serverCpu(), right.serverCpu(), statistics),
                addCpuUsages(left.clientCpu(), right.clientCpu(), statistics),
                addDiskUsages(left.diskUsage(), right.diskUsage()),
                left.staleViewReplicaCount(), // Only the first client asks.
                List.of());
    }

    private static Minute addMinutes(Minute left, Minute right) {
        return new Minute(addStatistics(left.statistics(), right.statistics()));
    }

    private static Statistics addStatistics(Statistics left, Statistics right) {
        return new Statistics(
                Math.max(left.elapsedSeconds(), right.elapsedSeconds()),
                left.acknowledgedWriteCount() + right.acknowledgedWriteCount(),
                left.checkedReadCount() + right.checkedReadCount(),
                left.checkedRowCount() + right.checkedRowCount(),
                left.writeLatency().add(right.writeLatency()),
                left.readLatency().add(right.readLatency()),
                left.serialReadLatency().add(right.serialReadLatency()),
                left.viewLag().add(right.viewLag()),
                left.refusedWriteCount() + right.refusedWriteCount(),
                left.unknownWriteCount() + right.unknownWriteCount(),
                left.refusedReadCount() + right.refusedReadCount(),
                left.failedReadCount() + right.failedReadCount(),
                left.buildingViewRefusalCount() + right.buildingViewRefusalCount(),
                left.retriedRequestCount() + right.retriedRequestCount(),
                addCounts(left.errorCounts(), right.errorCounts()));
    }

    private static @Nullable CpuUsage addCpuUsages(
            @Nullable CpuUsage left, @Nullable CpuUsage right, Statistics statistics) {
        List<CpuUsage> usages =
                Stream.concat(Stream.ofNullable(left), Stream.ofNullable(right)).toList();
        if (usages.isEmpty()) {
            return null;
        }
        return CpuUsage.of(
                usages.stream().mapToDouble(CpuUsage::cpuSeconds).sum(),
                ThreadCpuTime.sumByName(usages.stream().flatMap(usage -> usage.threads().stream())),
                statistics);
    }

    private static @Nullable DiskUsage addDiskUsages(@Nullable DiskUsage left, @Nullable DiskUsage right) {
        return left == null ? right : right == null ? left : left.addUsage(right);
    }

    /** A check that one client skipped is incomplete. */
    private static @Nullable FinalCheckResult addFinalChecks(
            @Nullable FinalCheckResult left, @Nullable FinalCheckResult right) {
        if (left == null || right == null) {
            return null;
        }
        return new FinalCheckResult(
                Math.max(left.elapsedSeconds(), right.elapsedSeconds()),
                addCounts(left.rowCountsByTable(), right.rowCountsByTable()),
                addViolations(left.violations(), right.violations()));
    }

    private static Violations addViolations(Violations left, Violations right) {
        return new Violations(
                left.totalCount() + right.totalCount(),
                addCounts(left.countsByKind(), right.countsByKind()),
                Stream.concat(left.examples().stream(), right.examples().stream())
                        .toList());
    }

    private static <T> List<T> addByIndex(List<T> left, List<T> right, BinaryOperator<T> addition) {
        return IntStream.range(0, Math.min(left.size(), right.size()))
                .mapToObj(index -> addition.apply(left.get(index), right.get(index)))
                .toList();
    }

    private static <K> SortedMap<K, Long> addCounts(SortedMap<K, Long> left, SortedMap<K, Long> right) {
        SortedMap<K, Long> sums = new TreeMap<>(left);
        right.forEach((key, count) -> sums.merge(key, count, Long::sum));
        return sums;
    }
}
