package io.rangeview.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.bench.checker.ScanChecker;
import io.rangeview.bench.checker.ViolationCollector;
import io.rangeview.bench.checker.ViolationKind;
import io.rangeview.bench.history.ClientShare;
import io.rangeview.bench.history.ObservedRow;
import io.rangeview.bench.history.RecordFixture;
import io.rangeview.bench.history.ShipmentColumn;
import io.rangeview.bench.history.ShipmentIds;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.bench.history.WriteOutcome;
import io.rangeview.bench.history.WriteRecord;
import io.rangeview.bench.report.BenchmarkReport;
import io.rangeview.bench.report.ReportFormatter;
import io.rangeview.bench.report.ReportMerger;
import io.rangeview.bench.report.Statistics;
import io.rangeview.bench.report.StatisticsCollector;
import io.rangeview.bench.report.StatisticsWindow;
import io.rangeview.bench.workload.RecordFile;
import io.rangeview.bench.workload.RowSelector;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The record, the checks and the report of one of several clients. */
class ClientShareTest {
    private static final int ROW_COUNT = 3_000;

    private final RecordFixture fixture = new RecordFixture();
    private final ClientShare share = new ClientShare(1, 3);
    private final WriteRecord record = new WriteRecord(fixture.model, share);

    @Test
    void scanReportsOwnMissingRowAndIgnoresForeignRows() {
        writeRow(record, 1, WriteOutcome.ACKNOWLEDGED);
        writeRow(record, 4, WriteOutcome.ACKNOWLEDGED);
        var checker = new ScanChecker(record, fixture.violations, null);
        List.of(0, 1, 2).forEach(row -> checker.checkRow(fixture.createRow(row, 0)));
        checker.checkAbsentRows();

        assertThat(checker.getRowCount()).isEqualTo(1);
        assertThat(fixture.violations.getViolations().examples())
                .singleElement()
                .asString()
                .contains("LOST_WRITE", "shipment_id " + ShipmentIds.getShipmentId(4));
    }

    @Test
    void scanReportsWrongManifestOfForeignRow() {
        ObservedRow row = fixture.createRow(0, 0);
        row.values()[ShipmentColumn.MANIFEST.ordinal()] = ByteBuffer.allocate(ShipmentColumn.MANIFEST.getByteCount());
        new ScanChecker(record, fixture.violations, null).checkRow(row);

        assertThat(fixture.getViolationKinds()).containsExactly(ViolationKind.UNWRITTEN_VALUE);
    }

    @Test
    void resumedRecordEqualsSavedOne(@TempDir Path directory) throws IOException {
        var random = new SplittableRandom(1);
        for (int index = 0; index < share.countOwnedNumbers(ROW_COUNT); index++) {
            writeRow(record, share.getNumber(index), WriteOutcome.ACKNOWLEDGED);
        }
        var selector = new RowSelector(record, random, ROW_COUNT, 1, 3);
        for (int writeCount = 0; writeCount < 10_000; writeCount++) {
            writeRow(record, selector.selectRow(), WriteOutcome.values()[random.nextInt(3)]);
        }
        var file = new RecordFile(directory.resolve("record"), "test");
        file.writeRecord(record, 7);
        Files.setLastModifiedTime(file.path(), FileTime.fromMillis(0));
        var resumed = new WriteRecord(fixture.model, share);

        assertThat(file.readRecord(resumed)).isEqualTo(7);
        assertThat(resumed.getFailedWrites()).isEqualTo(record.getFailedWrites());
        for (int row = 1; row < 3 * ROW_COUNT; row += 3) {
            assertThat(resumed.isWritable(row)).isEqualTo(record.isWritable(row));
            assertThat(resumed.getCurrentHistory(row).lastVersion())
                    .isEqualTo(record.getCurrentHistory(row).lastVersion());
        }
        for (ShipmentView view : ShipmentView.values()) {
            for (int key = 0; key < fixture.model.getKeyCount(view); key++) {
                assertThat(listPartition(resumed, view, key)).isEqualTo(listPartition(record, view, key));
            }
        }
        var resumedSelector = new RowSelector(resumed, random, ROW_COUNT, 1, 3);
        for (int writeCount = 0; writeCount < 1_000; writeCount++) {
            writeRow(resumed, resumedSelector.selectRow(), WriteOutcome.ACKNOWLEDGED); // A retired row would throw.
        }
        assertThatThrownBy(() -> new RecordFile(file.path(), "other").readRecord(resumed))
                .hasMessageContaining("[test]");
    }

    @Test
    void mergedPercentilesComeFromAllSamples() {
        BenchmarkReport merged = ReportMerger.mergeReports(List.of(createReport(995, 1), createReport(5, 500)));

        Statistics statistics = merged.measurements().getFirst().statistics();
        assertThat(merged.clientCount()).isEqualTo(2);
        assertThat(statistics.acknowledgedWriteCount()).isEqualTo(1_000);
        assertThat(statistics.writeLatency().p99Millis()).isEqualTo(1);
        assertThat(statistics.writeLatency().p999Millis()).isBetween(499.0, 501.0);
        assertThat(merged.violations().totalCount()).isEqualTo(2);
        assertThat(merged.measurements().getFirst().exceededLimits()).contains("2 violations in the run");
    }

    private static BenchmarkReport createReport(int writeCount, int latencyMillis) {
        var collector = new StatisticsCollector();
        StatisticsWindow window = collector.openWindow();
        collector.addCount(StatisticsCollector.Counter.ACKNOWLEDGED_WRITES, writeCount);
        for (int index = 0; index < writeCount; index++) {
            collector.recordLatency(StatisticsCollector.Latency.WRITE, latencyMillis * 1_000_000L);
        }
        var violations = new ViolationCollector(null);
        violations.reportViolation(ViolationKind.STALE_ROW, "example");
        var measurement = new BenchmarkReport.Measurement(
                null, 1, 0, window.takeStatistics(), List.of(), null, null, null, null, List.of());
        return ReportFormatter.parseJson(ReportFormatter.formatJson(new BenchmarkReport(
                RecordFixture.OPTIONS, 1, 1, 0, List.of(measurement), null, violations.getViolations())));
    }

    private static int[] listPartition(WriteRecord record, ShipmentView view, int key) {
        return record.getPartition(view, key).copyRange(0, ShipmentIds.MAX_SHIPMENT_ID, ROW_COUNT);
    }

    private static void writeRow(WriteRecord record, int row, WriteOutcome outcome) {
        record.beginWrite(row);
        record.completeWrite(row, outcome, 0);
        record.releaseRow(row);
    }
}
