package io.rangeview.bench.workload;

import io.rangeview.bench.history.ObservedRow;
import io.rangeview.bench.history.Operation;
import io.rangeview.bench.history.PageQuery;
import io.rangeview.bench.history.ShipmentIds;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.bench.history.WorkloadOptions;
import io.rangeview.bench.history.WriteOutcome;
import io.rangeview.bench.history.WriteRecord;
import io.rangeview.bench.report.RequestErrors;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes what the client sent and received as gzipped text, one event a line. Thread-safe. Each line begins with the
 * nanoseconds since the start, which is also the scale of START. TABLE is {@code BASE} or a {@link ShipmentView}, and
 * {@link HistoryRows} defines ROW.
 *
 * <pre>
 * history FORMAT_VERSION SEED ROW_COUNT PROFILE IS_ROW_COUNT_CONSTANT
 * send SHIPMENT_ID VERSION OPERATION         the values follow from the seed, the id and the version
 * complete SHIPMENT_ID OUTCOME
 * base START SHIPMENT_ID ROW...
 * page START KIND TABLE IS_BUILDING KEY FIRST_ID LAST_ID LIMIT ROW...
 * error TABLE IS_BUILDING ERROR              a read without an answer
 * scan-begin TABLE, scan-row ROW, scan-reread SHIPMENT_ID [ROW], scan-end
 * note WALL_CLOCK_TIME TEXT
 * </pre>
 *
 * <p>Invariant: a {@code send} line is written before the request leaves, and an answer's line after it arrives, so
 * every write that a read can reflect precedes that read in the file.
 */
final class HistoryWriter implements AutoCloseable {
    static final int FORMAT_VERSION = 1;
    static final String BASE_TABLE = "BASE";

    private final WriteRecord record;
    private final long originNanos = System.nanoTime();
    private volatile @Nullable Writer output;
    private @Nullable IOException failure;

    /** Creates a writer that discards every event until {@link #openFile}. */
    HistoryWriter(WriteRecord record) {
        this.record = record;
    }

    synchronized void openFile(Path file, WorkloadOptions options) throws IOException {
        output = new OutputStreamWriter(
                new GZIPOutputStream(Files.newOutputStream(file), 1 << 16, true), StandardCharsets.UTF_8);
        writeEvent("history %s %s %s %s %s"
                .formatted(
                        FORMAT_VERSION,
                        options.seed(),
                        options.rowCount(),
                        options.profile(),
                        options.isRowCountConstant()));
    }

    void recordSend(int row, int version) {
        if (output != null) {
            Operation operation = record.getModel().getOperation(row, version);
            writeEvent("send " + ShipmentIds.getShipmentId(row) + " " + version + " " + operation);
        }
    }

    void recordCompletion(int row, WriteOutcome outcome, long completionNanos) {
        if (output != null) {
            writeLine(completionNanos, "complete " + ShipmentIds.getShipmentId(row) + " " + outcome);
        }
    }

    void recordBaseRead(long startNanos, int row, List<ObservedRow> rows) {
        if (output != null) {
            writeRows("base " + (startNanos - originNanos) + " " + ShipmentIds.getShipmentId(row), rows);
        }
    }

    void recordPage(
            long startNanos,
            CheckedReader.ViewReadKind kind,
            boolean isBuilding,
            PageQuery query,
            List<ObservedRow> rows) {
        if (output != null) {
            String event = "page " + (startNanos - originNanos) + " " + kind + " " + query.view() + " " + isBuilding
                    + " " + query.key() + " " + query.firstShipmentId() + " " + query.lastShipmentId() + " "
                    + query.rowLimit();
            writeRows(event, rows);
        }
    }

    void recordReadError(@Nullable ShipmentView view, boolean isBuilding, Throwable error) {
        if (output != null) {
            writeEvent("error " + formatTable(view) + " " + isBuilding + " " + RequestErrors.getErrorName(error));
        }
    }

    void recordScanBegin(@Nullable ShipmentView view) {
        writeEvent("scan-begin " + formatTable(view));
    }

    void recordScanRow(ObservedRow row) {
        if (output != null) {
            writeRows("scan-row", List.of(row));
        }
    }

    void recordScanReread(int row, @Nullable ObservedRow baseRow) {
        writeRows("scan-reread " + ShipmentIds.getShipmentId(row), baseRow == null ? List.of() : List.of(baseRow));
    }

    void recordScanEnd() {
        writeEvent("scan-end");
    }

    void recordNote(String text) {
        writeEvent("note " + Instant.now() + " " + text.replaceAll("\\R", " "));
    }

    /** Completes the file, and throws if any event could not be written. */
    @Override
    public synchronized void close() {
        try (Writer _ = output) {
            output = null;
            if (failure != null) {
                throw failure;
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write the history", exception);
        }
    }

    private static String formatTable(@Nullable ShipmentView view) {
        return view == null ? BASE_TABLE : view.name();
    }

    private void writeRows(String event, List<ObservedRow> rows) {
        StringBuilder line = new StringBuilder(event);
        for (ObservedRow row : rows) {
            HistoryRows.appendRow(record, row, line.append(' '));
        }
        writeEvent(line.toString());
    }

    private void writeEvent(String event) {
        writeLine(System.nanoTime(), event);
    }

    private synchronized void writeLine(long timeNanos, String event) {
        Writer writer = output;
        if (writer != null && failure == null) {
            try {
                writer.write((timeNanos - originNanos) + " " + event + "\n");
            } catch (IOException exception) {
                failure = exception;
            }
        }
    }
}
