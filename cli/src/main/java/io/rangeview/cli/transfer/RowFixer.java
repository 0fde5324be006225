package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import io.rangeview.cli.transfer.TableLayout.TableColumn;
import io.rangeview.request.RowOperation;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Makes the differing columns of a target row equal to the source's. Thread-safe.
 *
 * <p>The fix has the timestamp of the read that found the difference. Earlier writes had arrived by the end of the settle
 * time without changing those columns, and later writes beat the fix. The source's own write times would lose to a value
 * or tombstone that only the target has.
 *
 * <p>A fix of up to {@link #MAX_BATCH_SIZE} statements is one batch on one partition, so neither a reader nor an interruption
 * separates its delete from its writes. A larger one sends the delete and the lists in its last batch.
 */
final class RowFixer {
    static final String LIST_ASSIGNMENT_ADVICE =
            "assign the whole list in both tables with UPDATE, which gives its elements one TTL";

    /** The year 2000. An application with lower timestamps does not count microseconds, and could never overwrite a fix. */
    private static final long MIN_CLOCK_MICROS = 946_684_800_000_000L;

    /** The limit of a batch. Only a row with more distinct expiries takes further batches. */
    private static final int MAX_BATCH_SIZE = 10_000;

    private static final Pattern OVERSIZED_REQUEST_MESSAGE =
            Pattern.compile("the request has \\d+ bytes, above the limit");

    private final RetryingSession session;
    private final TableLayout table;
    private final CellBinder binder;
    private final boolean writesMarkers;

    /** Without {@code writesMarkers}, only a row without cells gets a marker. */
    RowFixer(RetryingSession session, TableLayout table, boolean writesMarkers) {
        this.session = session;
        this.table = table;
        this.binder = new CellBinder(session.session(), table);
        this.writesMarkers = writesMarkers;
    }

    /** @throws UnfixableRowException if the lists do not fit in one batch, or a batch exceeds the request size; nothing is deleted then */
    void fixRow(RowVerifier.Difference difference) {
        long deleteMicros = chooseTimestamp(difference.rows(), difference.columnIndexes());
        Optional<BoundStatement> delete = bindDelete(difference, deleteMicros);
        // Each attempt binds the cells again, because their TTLs shrink.
        try {
            session.retryOperation(() -> session.sendBatches(bindFix(difference, delete, deleteMicros), MAX_BATCH_SIZE))
                    .join();
        } catch (CompletionException failure) {
            if (failure.getCause() instanceof InvalidQueryException refusal) {
                String message = String.valueOf(refusal.getMessage());
                if (message.contains(RowOperation.OUTDATED_REPLACEMENT_MESSAGE)) {
                    throw new OutdatedFixException(failure);
                }
                if (OVERSIZED_REQUEST_MESSAGE.matcher(message).find()) {
                    throw new UnfixableRowException(
                            message
                                    + "; raise the nodes' memory, which allows up to 16 MiB, or write the row again in both tables, in several requests");
                }
            }
            throw failure;
        }
    }

    /** The last group has the delete, the marker and the lists. The other cells outlast the delete, so they can precede it. */
    private List<List<BoundStatement>> bindFix(
            RowVerifier.Difference difference, Optional<BoundStatement> delete, long deleteMicros) {
        List<BoundStatement> lastGroup = new ArrayList<>(delete.stream().toList());
        List<List<BoundStatement>> groups = new ArrayList<>();
        CellRow source = difference.rows().source();
        if (source != null) {
            long nowSeconds = Instant.now().getEpochSecond();
            if (needsMarker(difference, source)) {
                binder.bindMarker(
                                chooseMarkerRow(difference, source, nowSeconds),
                                deleteMicros + 1,
                                CellBinder.UNKNOWN_READ_MICROS,
                                nowSeconds)
                        .ifPresent(lastGroup::add);
            }
            Map<Integer, List<Cell>> lists = new TreeMap<>();
            Map<Integer, List<Cell>> otherColumns = new TreeMap<>();
            source.cells().forEach((index, cells) -> {
                if (difference.columnIndexes().contains(index)) {
                    (table.columns().get(index).isMultiCellList() ? lists : otherColumns)
                            .put(
                                    index,
                                    cells.stream()
                                            .map(cell -> cell.withWriteTime(deleteMicros + 1))
                                            .toList());
                }
            });
            groups.addAll(bindReplacement(difference, otherColumns, nowSeconds));
            long readMicros = getReadMicros(difference.rows());
            if (deleteMicros > readMicros) {
                bindReplacement(difference, createEditChecks(lists, readMicros), nowSeconds)
                        .forEach(lastGroup::addAll);
            }
            bindReplacement(difference, lists, nowSeconds).forEach(lastGroup::addAll);
        }
        if (lastGroup.size() > MAX_BATCH_SIZE) {
            throw new UnfixableRowException("its lists have more distinct expiries than fit in one batch of "
                    + MAX_BATCH_SIZE + " statements; " + LIST_ASSIGNMENT_ADVICE);
        }
        if (!lastGroup.isEmpty()) {
            groups.add(lastGroup);
        }
        return groups;
    }

    private List<List<BoundStatement>> bindReplacement(
            RowVerifier.Difference difference, Map<Integer, List<Cell>> cells, long nowSeconds) {
        return binder.bindCells(new CellRow(difference.key(), cells), RowOperation.REPLACEMENT_READ_TIME, nowSeconds);
    }

    /**
     * Returns one element of each list at {@code readMicros}, which the fix's delete covers. The server refuses a replacement after
     * a later list edit, and no edit is later than a fix whose timestamp is in the future.
     */
    private static Map<Integer, List<Cell>> createEditChecks(Map<Integer, List<Cell>> lists, long readMicros) {
        Map<Integer, List<Cell>> checks = new TreeMap<>(lists);
        checks.replaceAll((_, cells) -> cells.stream()
                .limit(1)
                .map(cell -> cell.withoutExpiry().withWriteTime(readMicros))
                .toList());
        return checks;
    }

    private static long getReadMicros(RowVerifier.RowPair rows) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, rows.startTime());
    }

    /** CQL cannot delete a marker without the row's cells, so a marker that only the target has gets a TTL of one second. */
    private static CellRow chooseMarkerRow(RowVerifier.Difference difference, CellRow source, long nowSeconds) {
        Cell marker = source.marker();
        return difference.columnIndexes().contains(RowDifferences.MARKER)
                        && marker != null
                        && marker.isExpired(nowSeconds)
                ? new CellRow(source.key(), Map.of(), Cell.createMarker(marker.writeMicros(), nowSeconds + 1))
                : source;
    }

    /** An estimate of the source's marker must not replace the target's own. */
    private boolean needsMarker(RowVerifier.Difference difference, CellRow source) {
        if (difference.columnIndexes().contains(RowDifferences.MARKER)) {
            return true;
        }
        if (!writesMarkers && !source.cells().isEmpty()) {
            return false;
        }
        if (source.marker() != null || difference.columnIndexes().contains(RowDifferences.EXISTENCE)) {
            return true;
        }
        return source.cells().isEmpty() && findTargetMarker(difference.rows()).isEmpty();
    }

    private static Optional<Cell> findTargetMarker(RowVerifier.RowPair rows) {
        return Optional.ofNullable(rows.target())
                .map(CellRow::marker)
                .filter(marker -> !marker.equals(Cell.ABSENT_MARKER));
    }

    private static long chooseTimestamp(RowVerifier.RowPair rows, SortedSet<Integer> columnIndexes) {
        LongSummaryStatistics writeTimes = Stream.concat(
                        Stream.ofNullable(rows.source()), Stream.ofNullable(rows.target()))
                .flatMap(row -> columnIndexes.tailSet(0).stream().flatMap(index -> row.getCells(index).stream()))
                .mapToLong(Cell::writeMicros)
                .summaryStatistics();
        checkWriteTime(writeTimes.getMin());
        boolean fixesMarker = columnIndexes.contains(RowDifferences.MARKER);
        if (fixesMarker && rows.source() != null) {
            rows.source().streamCells().forEach(cell -> checkWriteTime(cell.writeMicros()));
        }
        if (fixesMarker || rows.source() == null || rows.source().cells().isEmpty()) {
            findTargetMarker(rows).ifPresent(marker -> writeTimes.accept(marker.writeMicros()));
        }
        return Math.max(getReadMicros(rows), writeTimes.getMax());
    }

    private static void checkWriteTime(long micros) {
        if (micros < MIN_CLOCK_MICROS) {
            throw new TransferException("--fix needs write times in microseconds since 1970, got " + micros);
        }
    }

    private Optional<BoundStatement> bindDelete(RowVerifier.Difference difference, long micros) {
        List<ByteBuffer> key = difference.key();
        boolean deletesRow = difference.rows().source() == null
                && difference.columnIndexes().contains(RowDifferences.EXISTENCE)
                && key.size() == table.getPrimaryKey().size();
        List<TableColumn> columns = difference.columnIndexes().tailSet(0).stream()
                .map(table.columns()::get)
                .toList();
        if (!deletesRow && columns.isEmpty()) {
            return Optional.empty();
        }
        PreparedStatement delete = session.session()
                .prepare("DELETE " + (deletesRow ? "" : TableLayout.joinNames(columns)) + " FROM " + table.name()
                        + " USING TIMESTAMP ? WHERE "
                        + TableLayout.formatKeyRestriction(table.getPrimaryKey().subList(0, key.size())));
        return Optional.of(BoundKeys.bindKey(delete, 1, key).setLong(0, micros).build());
    }
}
