package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.BoundStatementBuilder;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import io.rangeview.cli.transfer.TableLayout.ColumnKind;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Merges cells into a table {@code USING TIMESTAMP}, so each loses to any later value or tombstone. Thread-safe.
 *
 * <p>CQL cannot read the marker that an {@code INSERT} leaves in a row. It is therefore written with the lowest
 * timestamp, at which it revives no deleted row and replaces no stored marker. It expires with the row's oldest cell,
 * which most likely comes from the same {@code INSERT}.
 *
 * <p>No statement can name a list element, so writing one twice would store it twice. Each attempt therefore reads the
 * stored list first, and prepends the elements whose value and write time it lacks.
 */
final class CellWriter {
    private static final long MARKER_MICROS = 1;
    private static final int MAX_BATCH_SIZE = 100;

    private final RetryingSession session;
    private final TableLayout table;
    private final boolean writesMarkers;
    private final WriteBatcher batcher;
    private final int primaryKeySize;
    private final CellReader reader;
    private final PreparedStatement markerInsert;
    private final Map<ColumnKind, CellUpdate> updates = new EnumMap<>(ColumnKind.class);
    private final Map<List<ByteBuffer>, CompletableFuture<?>> runningListWrites = new ConcurrentHashMap<>();

    /** Without {@code writesMarkers}, only a row without cells gets a marker. */
    CellWriter(RetryingSession session, TableLayout table, boolean writesMarkers, WriteBatcher batcher) {
        this.session = session;
        this.table = table;
        this.writesMarkers = writesMarkers;
        this.batcher = batcher;
        this.primaryKeySize = table.getPrimaryKey().size();
        this.reader = new CellReader(session, table);
        this.markerInsert =
                session.session().prepare(table.formatInsert(table.getPrimaryKey()) + " USING TIMESTAMP ? AND TTL ?");
        for (ColumnKind kind : List.of(ColumnKind.STATIC, ColumnKind.REGULAR)) {
            if (!table.listColumns(kind).isEmpty()) {
                updates.put(kind, new CellUpdate(session.session(), table, kind));
            }
        }
    }

    CompletableFuture<?> mergeRow(CellRow row) {
        return mergeRow(row, MARKER_MICROS);
    }

    CompletableFuture<?> mergeRow(CellRow row, long markerMicros) {
        boolean hasMarker = row.key().size() == primaryKeySize
                && (writesMarkers || row.cells().isEmpty());
        return writeRow(row, hasMarker ? OptionalLong.of(markerMicros) : OptionalLong.empty());
    }

    /** Leaves the row's marker as it is. */
    CompletableFuture<?> mergeCells(CellRow row) {
        return writeRow(row, OptionalLong.empty());
    }

    private CompletableFuture<?> writeRow(CellRow row, OptionalLong markerMicros) {
        if (row.cells().keySet().stream().noneMatch(this::isList)) {
            // Each attempt binds the row again, because its TTLs shrink.
            return batcher.addUnorderedWrite(new WriteBatcher.Write(
                    row.key(), bindRow(row, row, markerMicros), _ -> sendStatements(bindRow(row, row, markerMicros))));
        }
        // Two concurrent writes of one list would both find its elements missing.
        CompletableFuture<?> write = runningListWrites.compute(
                row.key(),
                (_, previous) -> previous == null
                        ? mergeRowWithLists(row, markerMicros)
                        : previous.thenCompose(_ -> mergeRowWithLists(row, markerMicros)));
        return write.whenComplete((_, _) -> runningListWrites.remove(row.key(), write));
    }

    private CompletableFuture<AsyncResultSet> mergeRowWithLists(CellRow row, OptionalLong markerMicros) {
        return session.retryOperation(() -> reader.readRow(row.key()).thenCompose(storedRow -> {
            CellRow missingCells = storedRow
                    .map(stored -> removeStoredListElements(row, stored))
                    .orElse(row);
            return sendStatements(bindRow(row, missingCells, markerMicros));
        }));
    }

    private CellRow removeStoredListElements(CellRow row, CellRow storedRow) {
        Map<Integer, List<Cell>> missingCells = new TreeMap<>(row.cells());
        missingCells.replaceAll(
                (index, cells) -> isList(index) ? subtractCells(cells, storedRow.getCells(index)) : cells);
        return new CellRow(row.key(), missingCells);
    }

    private static List<Cell> subtractCells(List<Cell> cells, List<Cell> storedCells) {
        Map<Cell, Integer> storedCounts = new HashMap<>();
        storedCells.forEach(cell -> storedCounts.merge(cell.withoutExpiry(), 1, Integer::sum));
        List<Cell> missingCells = new ArrayList<>();
        for (Cell cell : cells) {
            if (storedCounts.merge(cell.withoutExpiry(), -1, Integer::sum) < 0) {
                missingCells.add(cell);
            }
        }
        return missingCells;
    }

    /** Returns the statements that write the marker of {@code row}, and those of {@code missingCells} that have not expired. */
    private List<BoundStatement> bindRow(CellRow row, CellRow missingCells, OptionalLong markerMicros) {
        long nowSeconds = Instant.now().getEpochSecond();
        boolean isStatic = row.key().size() < primaryKeySize;
        List<BoundStatement> statements = new ArrayList<>();
        if (markerMicros.isPresent()) {
            bindMarker(row, markerMicros.getAsLong(), nowSeconds).ifPresent(statements::add);
        }
        CellUpdate update = updates.get(isStatic ? ColumnKind.STATIC : ColumnKind.REGULAR);
        if (update != null) {
            Map<Integer, List<Cell>> liveCells = new TreeMap<>(missingCells.cells());
            liveCells.replaceAll((_, cells) ->
                    cells.stream().filter(cell -> !cell.isExpired(nowSeconds)).toList());
            statements.addAll(update.bindCells(new CellRow(row.key(), liveCells), nowSeconds));
        }
        return statements;
    }

    /** The marker of a row without cells gets the table's default TTL. */
    private Optional<BoundStatement> bindMarker(CellRow row, long markerMicros, long nowSeconds) {
        BoundStatementBuilder builder =
                BoundKeys.bindKey(markerInsert, 0, row.key()).setLong(primaryKeySize, markerMicros);
        if (row.cells().isEmpty()) {
            return Optional.of(builder.build());
        }
        return row.streamCells()
                .min(Comparator.comparingLong(Cell::writeMicros))
                .filter(oldestCell -> !oldestCell.isExpired(nowSeconds))
                .map(oldestCell -> builder.setInt(primaryKeySize + 1, oldestCell.getTtl(nowSeconds))
                        .build());
    }

    /** Sends one batch after the other, which keeps the order of list elements. */
    private CompletableFuture<AsyncResultSet> sendStatements(List<BoundStatement> statements) {
        CompletableFuture<AsyncResultSet> result = CompletableFuture.completedFuture(null);
        for (int start = 0; start < statements.size(); start += MAX_BATCH_SIZE) {
            BatchStatement batch = BatchStatement.newInstance(BatchType.UNLOGGED)
                    .addAll(statements.subList(start, Math.min(statements.size(), start + MAX_BATCH_SIZE)));
            result = result.thenCompose(_ -> session.session().executeAsync(batch));
        }
        return result;
    }

    private boolean isList(int columnIndex) {
        return table.columns().get(columnIndex).isMultiCellList();
    }
}
