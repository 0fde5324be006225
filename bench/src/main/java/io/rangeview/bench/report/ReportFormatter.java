package io.rangeview.bench.report;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.rangeview.bench.checker.FinalCheckResult;
import io.rangeview.bench.checker.Violations;
import io.rangeview.bench.history.LargeCellMode;
import io.rangeview.bench.history.WorkloadException;
import io.rangeview.bench.history.WorkloadOptions;
import io.rangeview.bench.report.BenchmarkReport.Measurement;
import io.rangeview.bench.report.BenchmarkReport.Minute;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats results as text and as JSON. */
public final class ReportFormatter {
    private final StringBuilder text = new StringBuilder();

    private ReportFormatter() {}

    /** Returns the report with its record components as snake_case fields. */
    public static String formatJson(BenchmarkReport report) {
        try {
            return createMapper().writerWithDefaultPrettyPrinter().writeValueAsString(report) + "\n";
        } catch (JsonProcessingException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public static BenchmarkReport parseJson(String json) {
        try {
            return createMapper().readValue(json, BenchmarkReport.class);
        } catch (JsonProcessingException exception) {
            throw new WorkloadException("cannot parse a client's report", exception);
        }
    }

    public static String formatText(BenchmarkReport report) {
        ReportFormatter formatter = new ReportFormatter();
        formatter.appendLine("workload", formatWorkload(report.workload()));
        report.measurements().forEach(formatter::appendMeasurement);
        formatter.text.append('\n');
        FinalCheckResult finalCheck = report.finalCheck();
        if (finalCheck == null) {
            formatter.appendLine("final check", "skipped");
        } else {
            finalCheck
                    .rowCountsByTable()
                    .forEach((table, rowCount) -> formatter.appendLine(
                            "final check", String.format(Locale.ROOT, "%,d rows in %s", rowCount, table)));
        }
        Violations violations = report.violations();
        formatter.appendLine(
                "violations",
                violations.totalCount() == 0 ? "none" : violations.totalCount() + " " + violations.countsByKind());
        violations.examples().forEach(example -> formatter.appendLine("", example));
        return formatter.text.toString();
    }

    /** Returns the main figures of an interval in one line. */
    public static String formatInterval(Statistics statistics) {
        return String.format(
                Locale.ROOT,
                "%,7.0f writes/s, p99 write %.1f read %.1f lag %.1f ms, max write %.0f ms, %d errors (%d refused reads)",
                statistics.getWritesPerSecond(),
                statistics.writeLatency().p99Millis(),
                statistics.readLatency().p99Millis(),
                statistics.viewLag().p99Millis(),
                statistics.writeLatency().maxMillis(),
                statistics.getErrorCount(),
                statistics.refusedReadCount());
    }

    public static String formatWorkload(WorkloadOptions workload) {
        return String.format(
                Locale.ROOT,
                "nilo, profile %s%s, %,d rows, %s, seed %d",
                workload.profile().name().toLowerCase(Locale.ROOT),
                workload.largeCells() == LargeCellMode.COPY
                        ? ""
                        : " with " + workload.largeCells().formatOption(),
                workload.rowCount(),
                workload.isRowCountConstant() ? "3% inserts and 3% deletes" : "5% inserts and 1% deletes",
                workload.seed());
    }

    private static JsonMapper createMapper() {
        return JsonMapper.builder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
                .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
                .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES) // Derived values are written too.
                .build();
    }

    private void appendMeasurement(Measurement measurement) {
        Statistics statistics = measurement.statistics();
        Integer target = measurement.targetWritesPerSecond();
        String load = target == null
                ? String.format(Locale.ROOT, "closed loop, %,d in flight", measurement.maxInFlight())
                : String.format(Locale.ROOT, "open loop at %,d", target);
        if (measurement.manifestPagePercent() > 0) {
            load += ", " + measurement.manifestPagePercent() + "% of the pages with manifests";
        }
        text.append('\n');
        appendLine(
                "writes/s",
                String.format(
                        Locale.ROOT,
                        "%,.0f over %.0f s (%s)",
                        statistics.getWritesPerSecond(),
                        statistics.elapsedSeconds(),
                        load));
        appendLatency("write latency", statistics.writeLatency());
        appendWorstMinute(measurement.listWriteLatenciesByMinute());
        appendLatency("read latency", statistics.readLatency());
        appendLatency("SERIAL read", statistics.serialReadLatency());
        appendLatency("view lag", statistics.viewLag());
        appendLine(
                "checked",
                String.format(
                        Locale.ROOT,
                        "%,d reads with %,d rows",
                        statistics.checkedReadCount(),
                        statistics.checkedRowCount()));
        appendErrors(statistics);
        appendCpuUsage("server CPU", measurement.serverCpu());
        appendThreadTimes(measurement.serverCpu());
        appendCpuUsage("client CPU", measurement.clientCpu());
        appendDiskUsage(measurement.diskUsage(), statistics);
        appendMinutes(measurement.minutes());
        appendLine("service limits", formatLimits(measurement.exceededLimits()));
    }

    private void appendMinutes(List<Minute> minutes) {
        if (minutes.size() < 2) {
            return;
        }
        for (int index = 0; index < minutes.size(); index++) {
            Minute minute = minutes.get(index);
            appendLine(
                    "minute " + (index + 1),
                    formatInterval(minute.statistics()).strip() + "; limits "
                            + formatLimits(minute.listExceededLimits()));
        }
    }

    private static String formatLimits(List<String> exceededLimits) {
        return exceededLimits.isEmpty() ? "held" : "exceeded: " + String.join("; ", exceededLimits);
    }

    private void appendLatency(String name, LatencySummary latency) {
        if (latency.sampleCount() > 0) {
            appendLine(
                    name,
                    String.format(
                            Locale.ROOT,
                            "p50 %.2f, p99 %.2f, p99.9 %.2f, max %.2f ms (%,d samples)",
                            latency.p50Millis(),
                            latency.p99Millis(),
                            latency.p999Millis(),
                            latency.maxMillis(),
                            latency.sampleCount()));
        }
    }

    private void appendWorstMinute(List<LatencySummary> minutes) {
        if (minutes.size() < 2) {
            return;
        }
        LatencySummary worst = Collections.max(minutes, Comparator.comparingDouble(LatencySummary::p99Millis));
        long exceededCount = minutes.stream()
                .filter(minute -> minute.p99Millis() > ServiceLimits.MAX_WRITE_P99_MILLIS)
                .count();
        appendLine(
                "worst minute",
                String.format(
                        Locale.ROOT,
                        "write p99 %.2f ms in minute %d; %d of %d minutes exceed %d ms",
                        worst.p99Millis(),
                        minutes.indexOf(worst) + 1,
                        exceededCount,
                        minutes.size(),
                        ServiceLimits.MAX_WRITE_P99_MILLIS));
    }

    private void appendErrors(Statistics statistics) {
        appendLine("refusals", statistics.refusedWriteCount() + " writes, " + statistics.refusedReadCount() + " reads");
        appendLine(
                "other errors",
                statistics.unknownWriteCount() + " writes of unknown outcome, " + statistics.failedReadCount()
                        + " reads");
        statistics.errorCounts().forEach((name, count) -> appendLine("", count + " x " + name));
        if (statistics.retriedRequestCount() > 0) {
            appendLine("driver retries", statistics.retriedRequestCount() + " requests succeeded on a later attempt");
        }
    }

    private void appendCpuUsage(String name, @Nullable CpuUsage usage) {
        if (usage != null) {
            appendLine(
                    name,
                    String.format(
                            Locale.ROOT,
                            "%,.1f us per write, %,.0f writes/s per core, %.2f cores used",
                            usage.microsPerWrite(),
                            usage.writesPerCoreSecond(),
                            usage.coresUsed()));
        }
    }

    private void appendThreadTimes(@Nullable CpuUsage usage) {
        if (usage == null || usage.threads().isEmpty()) {
            return;
        }
        double microsPerCpuSecond = usage.microsPerWrite() / usage.cpuSeconds();
        appendLine(
                "by thread",
                usage.threads().stream()
                        .filter(thread -> thread.cpuSeconds() >= usage.cpuSeconds() / 100)
                        .map(thread -> String.format(
                                Locale.ROOT,
                                "%s %.1f (%.1f)",
                                thread.name(),
                                thread.cpuSeconds() * microsPerCpuSecond,
                                thread.kernelSeconds() * microsPerCpuSecond))
                        .collect(Collectors.joining(", ", "", " us (kernel)")));
    }

    private void appendDiskUsage(@Nullable DiskUsage usage, Statistics statistics) {
        if (usage != null && statistics.acknowledgedWriteCount() > 0) {
            appendLine(
                    "disk",
                    String.format(
                            Locale.ROOT,
                            "%,.1f KB read and %,.1f KB written per write, %,.0f MB/s",
                            usage.readBytes() / 1e3 / statistics.acknowledgedWriteCount(),
                            usage.writtenBytes() / 1e3 / statistics.acknowledgedWriteCount(),
                            (usage.readBytes() + usage.writtenBytes()) / 1e6 / statistics.elapsedSeconds()));
        }
    }

    private void appendLine(String name, String value) {
        text.append("%-15s %s\n".formatted(name, value));
    }
}
