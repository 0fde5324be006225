package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.type.ListType;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Merges cells into a table {@code USING TIMESTAMP}, so each loses to any later value or tombstone. Thread-safe.
 *
 * <p>Cassandra cannot select the marker that an {@code INSERT} leaves in a row. An unknown marker is written with the lowest
 * timestamp, at which it revives no deleted row and replaces no stored marker.
 *
 * <p>No statement can name a list element. Rangeview skips a copied element that it has stored, however late an attempt arrives.
 * For Cassandra, each attempt reads the stored list first, and prepends the elements whose value and write time it lacks.
 */
final class CellWriter {
    private static final long UNKNOWN_MARKER_MICROS = 1;
    private static final int MAX_BATCH_SIZE = 100;

    private final RetryingSession session;
    private final TableLayout table;
    private final boolean writesMarkers;
    private final WriteBatcher batcher;
    private final CellBinder binder;

    /** Null if the server skips the list elements that it has stored. */
    private final @Nullable CellReader listReader;

    private final Map<List<ByteBuffer>, CompletableFuture<?>> runningListWrites = new ConcurrentHashMap<>();

    /** Without {@code writesMarkers}, only a row without cells gets a marker. */
    CellWriter(RetryingSession session, TableLayout table, boolean writesMarkers, WriteBatcher batcher) {
        this.session = session;
        this.table = table;
        this.writesMarkers = writesMarkers;
        this.batcher = batcher;
        this.listReader = table.supportsCopies() ? null : new CellReader(session, table);
        this.binder = new CellBinder(session.session(), table);
    }

    /** {@code readMicros} is when {@code row} was read from its source, or {@link CellBinder#UNKNOWN_READ_MICROS}. */
    CompletableFuture<?> mergeRow(CellRow row, long readMicros) {
        CellReader reader = listReader;
        if (reader == null || row.cells().keySet().stream().noneMatch(this::isList)) {
            List<BoundStatement> statements =
                    bindRow(row, row, readMicros).stream().flatMap(List::stream).toList();
            // Each attempt binds the row again, because its TTLs shrink.
            return batcher.addUnorderedWrite(new WriteBatcher.Write(
                    row.key(), statements, _ -> session.sendBatches(bindRow(row, row, readMicros), MAX_BATCH_SIZE)));
        }
        // Two concurrent writes of one list would both find its elements missing.
        CompletableFuture<?> write = runningListWrites.compute(
                row.key(),
                (_, previous) -> previous == null
                        ? mergeRowWithLists(reader, row)
                        : previous.thenCompose(_ -> mergeRowWithLists(reader, row)));
        return write.whenComplete((_, _) -> runningListWrites.remove(row.key(), write));
    }

    private CompletableFuture<AsyncResultSet> mergeRowWithLists(CellReader reader, CellRow row) {
        return session.retryOperation(() -> reader.readRow(row.key()).thenCompose(storedRow -> {
            CellRow missingCells = storedRow
                    .map(stored -> removeStoredListElements(row, stored))
                    .orElse(row);
            return session.sendBatches(bindRow(row, missingCells, CellBinder.UNKNOWN_READ_MICROS), MAX_BATCH_SIZE);
        }));
    }

    private CellRow removeStoredListElements(CellRow row, CellRow storedRow) {
        Map<Integer, List<Cell>> missingCells = new TreeMap<>(row.cells());
        missingCells.replaceAll(
                (index, cells) -> isList(index) ? subtractCells(index, cells, storedRow.getCells(index)) : cells);
        return new CellRow(row.key(), missingCells);
    }

    private List<Cell> subtractCells(int columnIndex, List<Cell> cells, List<Cell> storedCells) {
        var normalizer =
                new ValueNormalizer(((ListType) table.columns().get(columnIndex).type()).getElementType());
        UnaryOperator<Cell> toIdentity = cell ->
                new Cell(null, normalizer.normalizeValue(cell.value()), cell.writeMicros(), TimeColumns.NO_EXPIRY);
        Map<Cell, Integer> storedCounts = new HashMap<>();
        storedCells.forEach(cell -> storedCounts.merge(toIdentity.apply(cell), 1, Integer::sum));
        List<Cell> missingCells = new ArrayList<>();
        for (Cell cell : cells) {
            if (storedCounts.merge(toIdentity.apply(cell), -1, Integer::sum) < 0) {
                missingCells.add(cell);
            }
        }
        return missingCells;
    }

    /** Returns the statements that write the marker of {@code row} and {@code missingCells}, grouped as by {@link CellUpdate#bindCells}. */
    private List<List<BoundStatement>> bindRow(CellRow row, CellRow missingCells, long readMicros) {
        long nowSeconds = Instant.now().getEpochSecond();
        List<List<BoundStatement>> groups = new ArrayList<>();
        if (writesMarkers || row.cells().isEmpty()) {
            long markerMicros =
                    row.marker() == null ? UNKNOWN_MARKER_MICROS : row.marker().writeMicros();
            binder.bindMarker(row, markerMicros, readMicros, nowSeconds)
                    .map(List::of)
                    .ifPresent(groups::add);
        }
        groups.addAll(binder.bindCells(missingCells, readMicros, nowSeconds));
        return groups;
    }

    private boolean isList(int columnIndex) {
        return table.columns().get(columnIndex).isMultiCellList();
    }
}
