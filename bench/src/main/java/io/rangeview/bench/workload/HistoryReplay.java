package io.rangeview.bench.workload;

import io.rangeview.bench.checker.PageChecker;
import io.rangeview.bench.checker.RowChecker;
import io.rangeview.bench.checker.ScanChecker;
import io.rangeview.bench.checker.ViolationCollector;
import io.rangeview.bench.checker.Violations;
import io.rangeview.bench.history.ObservedRow;
import io.rangeview.bench.history.PageQuery;
import io.rangeview.bench.history.Profile;
import io.rangeview.bench.history.ShipmentIds;
import io.rangeview.bench.history.ShipmentModel;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.bench.history.WorkloadOptions;
import io.rangeview.bench.history.WriteOutcome;
import io.rangeview.bench.history.WriteRecord;
import io.rangeview.bench.workload.CheckedReader.ViewReadKind;
import io.rangeview.bench.workload.HistoryListener.Read;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** Passes a file of {@link HistoryWriter} through the same checkers as a live run. It needs no server. */
public final class HistoryReplay {
    private final WriteRecord record;
    private final HistoryListener listener;
    private final Map<Integer, @Nullable ObservedRow> rereadBaseRows = new HashMap<>();
    private @Nullable Scan currentScan;
    private @Nullable ScanChecker baseScan;

    private record Scan(ScanChecker checker, ViolationCollector violations, boolean isView) {}

    private HistoryReplay(WorkloadOptions options, HistoryListener listener) {
        this.record = new WriteRecord(new ShipmentModel(options));
        this.listener = listener;
    }

    /** Checks every answer in {@code file}. Throws if the file is truncated or malformed. */
    public static void replayHistory(Path file, HistoryListener listener) throws IOException {
        long lineNumber = 1;
        try (InputStream input = Files.newInputStream(file);
                var reader = new BufferedReader(
                        new InputStreamReader(new GZIPInputStream(input, 1 << 16), StandardCharsets.UTF_8))) {
            var replay = new HistoryReplay(parseHeader(String.valueOf(reader.readLine())), listener);
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                lineNumber++;
                replay.handleEvent(line.split(" ", -1));
            }
        } catch (IllegalArgumentException | IllegalStateException | IndexOutOfBoundsException exception) {
            throw new IOException("line " + lineNumber + " of " + file + " is invalid: " + exception, exception);
        }
    }

    private static WorkloadOptions parseHeader(String line) {
        String[] fields = line.split(" ", -1);
        if (!fields[1].equals("history") || Integer.parseInt(fields[2]) != HistoryWriter.FORMAT_VERSION) {
            throw new IllegalArgumentException("expected a history of format " + HistoryWriter.FORMAT_VERSION);
        }
        return new WorkloadOptions(
                WorkloadOptions.DEFAULT_KEYSPACE,
                Profile.valueOf(fields[5]),
                Integer.parseInt(fields[4]),
                Long.parseLong(fields[3]),
                Boolean.parseBoolean(fields[6]));
    }

    private void handleEvent(String[] fields) {
        switch (fields[1]) {
            case "send" -> replaySend(parseRowNumber(fields[2]), Integer.parseInt(fields[3]));
            case "complete" ->
                replayCompletion(parseRowNumber(fields[2]), WriteOutcome.valueOf(fields[3]), Long.parseLong(fields[0]));
            case "base" -> replayBaseRead(Long.parseLong(fields[2]), parseRowNumber(fields[3]), parseRows(fields, 4));
            case "page" -> replayPage(fields);
            case "error" -> replayError(parseTable(fields[2]) != null, Boolean.parseBoolean(fields[3]));
            case "scan-begin" -> beginScan(parseTable(fields[2]));
            case "scan-row" -> parseRows(fields, 2).forEach(getCurrentScan().checker()::checkRow);
            case "scan-reread" ->
                rereadBaseRows.put(
                        parseRowNumber(fields[2]),
                        fields.length > 3 ? parseRows(fields, 3).getFirst() : null);
            case "scan-end" -> endScan(getCurrentScan());
            case "note" -> listener.handleNote(String.join(" ", Arrays.copyOfRange(fields, 3, fields.length)));
            default -> throw new IllegalArgumentException("unknown event " + fields[1]);
        }
    }

    private void replaySend(int row, int version) {
        int expectedVersion = record.beginWrite(row);
        if (version != expectedVersion) {
            throw new IllegalArgumentException("expected version " + expectedVersion + ", got " + version);
        }
    }

    private void replayCompletion(int row, WriteOutcome outcome, long completionNanos) {
        record.completeWrite(row, outcome, completionNanos);
        record.releaseRow(row);
        listener.handleWrite(outcome == WriteOutcome.ACKNOWLEDGED);
    }

    private void replayBaseRead(long startNanos, int row, List<ObservedRow> rows) {
        var violations = new ViolationCollector(null);
        new RowChecker(violations, null, "base read").checkBaseRead(record.getHistory(row, startNanos), rows);
        listener.handleRead(new Read(false, false, false, true, rows.size(), violations.getViolations()));
    }

    private void replayPage(String[] fields) {
        ViewReadKind kind = ViewReadKind.valueOf(fields[3]);
        var query = new PageQuery(
                ShipmentView.valueOf(fields[4]),
                Integer.parseInt(fields[6]),
                Integer.parseInt(fields[7]),
                Integer.parseInt(fields[8]),
                Integer.parseInt(fields[9]));
        List<ObservedRow> rows = parseRows(fields, 10);
        var violations = new ViolationCollector(null);
        new PageChecker(record, new RowChecker(violations, query.view(), kind + " at " + fields[0]))
                .checkPage(query, rows, kind.computeCutoffNanos(Long.parseLong(fields[2])));
        listener.handleRead(
                new Read(true, false, Boolean.parseBoolean(fields[5]), true, rows.size(), violations.getViolations()));
    }

    private void replayError(boolean isView, boolean isBuilding) {
        listener.handleRead(
                new Read(isView, false, isBuilding, false, 0, new ViolationCollector(null).getViolations()));
    }

    private void beginScan(@Nullable ShipmentView view) {
        var violations = new ViolationCollector(null);
        currentScan = new Scan(new ScanChecker(record, violations, view), violations, view != null);
        rereadBaseRows.clear();
    }

    private void endScan(Scan scan) {
        scan.checker().checkAbsentRows();
        if (scan.isView()) {
            scan.checker().compareWithBase(Objects.requireNonNull(baseScan, "base scan"), rereadBaseRows::get);
        } else {
            baseScan = scan.checker();
        }
        currentScan = null;
        Violations violations = scan.violations().getViolations();
        listener.handleRead(
                new Read(scan.isView(), true, false, true, scan.checker().getRowCount(), violations));
    }

    private Scan getCurrentScan() {
        if (currentScan == null) {
            throw new IllegalStateException("no scan has begun");
        }
        return currentScan;
    }

    private List<ObservedRow> parseRows(String[] fields, int firstIndex) {
        return Arrays.stream(fields, firstIndex, fields.length)
                .map(field -> HistoryRows.parseRow(record.getModel(), field))
                .toList();
    }

    private static int parseRowNumber(String shipmentId) {
        return ShipmentIds.getRow(Long.parseLong(shipmentId));
    }

    private static @Nullable ShipmentView parseTable(String name) {
        return name.equals(HistoryWriter.BASE_TABLE) ? null : ShipmentView.valueOf(name);
    }
}
