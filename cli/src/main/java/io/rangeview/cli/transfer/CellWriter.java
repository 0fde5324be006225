package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.type.ListType;
import io.rangeview.cli.console.FailureMessages;
import io.rangeview.query.api.QueryLimits;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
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

    /** The values of a batch that fits the request size of the smallest node. */
    private static final int MAX_LIST_BATCH_BYTES = 2 << 20;

    /** The parts of a split list share a batch up to this size, which leaves the rest of the request to their stored predecessor. */
    private static final int MAX_MERGED_PART_BYTES = 128 << 10;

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
        if (row.cells().keySet().stream().noneMatch(this::isList)) {
            return batcher.addUnorderedWrite(createWrite(row, readMicros, MAX_BATCH_SIZE));
        }
        if (reader == null) {
            return copyRowWithLists(row, readMicros);
        }
        // Two concurrent writes of one list would both find its elements missing.
        CompletableFuture<?> write = runningListWrites.compute(
                row.key(),
                (_, previous) -> previous == null
                        ? mergeRowWithLists(reader, row)
                        : previous.thenCompose(_ -> mergeRowWithLists(reader, row)));
        return write.whenComplete((_, _) -> runningListWrites.remove(row.key(), write));
    }

    private WriteBatcher.Write createWrite(CellRow row, long readMicros, int maxBatchSize) {
        List<BoundStatement> statements =
                bindRow(row, row, readMicros).stream().flatMap(List::stream).toList();
        // Each attempt binds the row again, because its TTLs shrink.
        return new WriteBatcher.Write(
                row.key(), statements, _ -> session.sendBatches(bindRow(row, row, readMicros), maxBatchSize));
    }

    /** The server inserts an element after its stored predecessor only within one request, so several need the stored row. */
    private CompletableFuture<?> copyRowWithLists(CellRow row, long readMicros) {
        WriteBatcher.Write write = createWrite(row, readMicros, QueryLimits.MAX_BATCH_STATEMENT_COUNT);
        int statementCount = write.statements().size();
        if (statementCount <= MAX_BATCH_SIZE
                || (statementCount <= QueryLimits.MAX_BATCH_STATEMENT_COUNT
                        && write.countValueBytes() <= MAX_LIST_BATCH_BYTES)) {
            return batcher.addUnorderedWrite(write);
        }
        CellReader reader;
        try {
            // Only such a row needs the permission to read the table.
            reader = new CellReader(session, table);
        } catch (DriverException failure) {
            return batcher.addUnorderedWrite(createWrite(row, readMicros, MAX_BATCH_SIZE))
                    .thenRun(() -> {
                        throw new UnfixableRowException(
                                "the row is imported, but the order of its lists cannot be checked ("
                                        + FailureMessages.describeFailure(failure) + "); use compare for this row");
                    });
        }
        var splitWrite = new WriteBatcher.Write(
                row.key(),
                write.statements(),
                _ -> reader.readRow(row.key())
                        .thenApply(storedRow ->
                                bindSplitRow(row, storedRow.orElse(new CellRow(row.key(), Map.of())), readMicros))
                        .thenCompose(session::sendSeparateBatches));
        return batcher.addUnorderedWrite(splitWrite)
                .thenCompose(_ -> reader.readRow(row.key()))
                .thenAccept(storedRow -> storedRow.ifPresent(stored -> checkListOrder(row, stored)));
    }

    /** Returns the batches that write {@code row}. Each list has its own. */
    private List<List<BoundStatement>> bindSplitRow(CellRow row, CellRow storedRow, long readMicros) {
        Map<Integer, List<Cell>> otherColumns = new TreeMap<>(row.cells());
        otherColumns.keySet().removeIf(this::isList);
        List<List<BoundStatement>> batches = RetryingSession.mergeGroups(
                bindRow(row, new CellRow(row.key(), otherColumns), readMicros), MAX_BATCH_SIZE);
        for (int index : row.cells().keySet()) {
            if (isList(index)) {
                batches.addAll(bindSplitList(row, storedRow, index, readMicros));
            }
        }
        return batches;
    }

    /**
     * Returns the batches of one list, from its end to its start. A batch whose first element is missing also copies the nearest
     * stored predecessor, after which the server inserts it.
     */
    private List<List<BoundStatement>> bindSplitList(CellRow row, CellRow storedRow, int columnIndex, long readMicros) {
        long nowSeconds = Instant.now().getEpochSecond();
        List<Cell> cells = row.getCells(columnIndex).stream()
                .filter(cell -> !cell.isExpired(nowSeconds))
                .toList();
        BitSet storedIndexes = ListMatcher.findStoredIndexes(
                listIdentities(columnIndex, cells), listIdentities(columnIndex, storedRow.getCells(columnIndex)));
        Function<List<Cell>, List<List<BoundStatement>>> bindElements = elements ->
                binder.bindCells(new CellRow(row.key(), Map.of(columnIndex, elements)), readMicros, nowSeconds);
        List<List<BoundStatement>> batches = new ArrayList<>();
        int endIndex = cells.size();
        for (List<Cell> part :
                ListSplitter.splitBetweenKeys(cells, Cell::writeMicros).reversed()) {
            List<List<BoundStatement>> groups = bindElements.apply(part);
            if (batches.isEmpty()) {
                batches.addAll(groups);
            } else if (groups.size() == 1
                    && batches.getLast().size() + groups.getFirst().size() <= MAX_BATCH_SIZE
                    && WriteBatcher.Write.countValueBytes(batches.getLast())
                                    + WriteBatcher.Write.countValueBytes(groups.getFirst())
                            <= MAX_MERGED_PART_BYTES) {
                batches.getLast().addAll(groups.getFirst());
            } else {
                int storedIndex = storedIndexes.previousSetBit(endIndex);
                if (storedIndex >= 0
                        && storedIndex < endIndex
                        && batches.getLast().size() < QueryLimits.MAX_BATCH_STATEMENT_COUNT) {
                    bindElements.apply(List.of(cells.get(storedIndex))).forEach(batches.getLast()::addAll);
                }
                batches.addAll(groups);
            }
            endIndex -= part.size();
        }
        return batches;
    }

    /** The stored list can change between the read and the last request. */
    private void checkListOrder(CellRow row, CellRow storedRow) {
        for (int index : row.cells().keySet()) {
            if (isList(index)
                    && !ListMatcher.hasSameOrder(
                            listIdentities(index, row.getCells(index)),
                            listIdentities(index, storedRow.getCells(index)))) {
                throw new UnfixableRowException(
                        "column " + table.columns().get(index).name()
                                + " is imported, but its elements are in another order than in the file; use compare --fix for this row"
                                + " or, if it has about " + QueryLimits.MAX_BATCH_STATEMENT_COUNT
                                + " or more distinct expiries, " + RowFixer.LIST_ASSIGNMENT_ADVICE);
            }
        }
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

    /** A list element is identified by its normalized value and its write time. */
    private List<Cell> listIdentities(int columnIndex, List<Cell> cells) {
        var normalizer =
                new ValueNormalizer(((ListType) table.columns().get(columnIndex).type()).getElementType());
        return cells.stream()
                .map(cell -> new Cell(
                        null, normalizer.normalizeValue(cell.value()), cell.writeMicros(), TimeColumns.NO_EXPIRY))
                .toList();
    }

    private List<Cell> subtractCells(int columnIndex, List<Cell> cells, List<Cell> storedCells) {
        Map<Cell, Integer> storedCounts = ListMatcher.countCells(listIdentities(columnIndex, storedCells));
        List<Cell> identities = listIdentities(columnIndex, cells);
        List<Cell> missingCells = new ArrayList<>();
        for (int index = 0; index < cells.size(); index++) {
            if (storedCounts.merge(identities.get(index), -1, Integer::sum) < 0) {
                missingCells.add(cells.get(index));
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
