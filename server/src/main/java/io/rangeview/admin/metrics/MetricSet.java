package io.rangeview.admin.metrics;

import io.prometheus.metrics.config.EscapingScheme;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.InfoSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.rangeview.metrics.LatencyHistogram;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The samples of one scrape. Each {@code labels} parameter alternates names and values. Not thread-safe. */
final class MetricSet {
    private static final String PREFIX = "rangeview_";
    private static final double NANOS_PER_SECOND = 1e9;

    private final List<InfoSnapshot> infos = new ArrayList<>();
    private final Map<String, GaugeSnapshot.Builder> gauges = new HashMap<>();
    private final Map<String, CounterSnapshot.Builder> counters = new HashMap<>();
    private final Map<String, HistogramSnapshot.Builder> histograms = new HashMap<>();

    /** The exported name gets the suffix {@code _info}. */
    void addInfo(String name, String help, String... labels) {
        infos.add(InfoSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(new InfoSnapshot.InfoDataPointSnapshot(Labels.of(labels)))
                .build());
    }

    void addGauge(String name, String help, Number value, String... labels) {
        gauges.computeIfAbsent(
                        name, _ -> GaugeSnapshot.builder().name(PREFIX + name).help(help))
                .dataPoint(GaugeDataPointSnapshot.builder()
                        .labels(Labels.of(labels))
                        .value(value.doubleValue())
                        .build());
    }

    /** The exported name gets the suffix {@code _total}. */
    void addCounter(String name, String help, Number value, String... labels) {
        counters.computeIfAbsent(
                        name, _ -> CounterSnapshot.builder().name(PREFIX + name).help(help))
                .dataPoint(CounterDataPointSnapshot.builder()
                        .labels(Labels.of(labels))
                        .value(value.doubleValue())
                        .build());
    }

    void addHistogram(String name, String help, LatencyHistogram latencies, String... labels) {
        List<Double> upperBounds = new ArrayList<>();
        for (int index = 0; index < LatencyHistogram.BUCKET_COUNT - 1; index++) {
            upperBounds.add(LatencyHistogram.getUpperBoundNanos(index) / NANOS_PER_SECOND);
        }
        upperBounds.add(Double.POSITIVE_INFINITY);
        histograms
                .computeIfAbsent(
                        name,
                        _ -> HistogramSnapshot.builder().name(PREFIX + name).help(help))
                .dataPoint(HistogramDataPointSnapshot.builder()
                        .labels(Labels.of(labels))
                        .classicHistogramBuckets(ClassicHistogramBuckets.of(upperBounds, latencies.bucketCounts()))
                        .sum(latencies.totalNanos() / NANOS_PER_SECOND)
                        .build());
    }

    byte[] encodeText() {
        MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
        infos.forEach(snapshots::metricSnapshot);
        gauges.values().forEach(gauge -> snapshots.metricSnapshot(gauge.build()));
        counters.values().forEach(counter -> snapshots.metricSnapshot(counter.build()));
        histograms.values().forEach(histogram -> snapshots.metricSnapshot(histogram.build()));
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(output, snapshots.build(), EscapingScheme.UNDERSCORE_ESCAPING);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return output.toByteArray();
    }
}
