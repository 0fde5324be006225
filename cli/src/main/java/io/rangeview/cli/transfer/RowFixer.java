package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import io.rangeview.codec.ErrorTag;
import io.rangeview.query.api.RowCopy;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/**
 * Makes the differing columns of a target row equal to the source's. Thread-safe.
 *
 * <p>The fix has the timestamp of the read that found the difference. Earlier writes had arrived by the end of the settle
 * time without changing those columns, and later writes beat the fix. The source's own write times would lose to a value
 * or tombstone that only the target has.
 *
 * <p>A fix is one log entry, so neither a reader nor an interruption separates its deletions from its values. Only a very large set or map
 * precedes that entry. Its elements outlast the deletion.
 */
final class RowFixer {
    /** The year 2000. An application with lower timestamps does not count microseconds, and could never overwrite a fix. */
    private static final long MIN_CLOCK_MICROS = 946_684_800_000_000L;

    private final RetryingSession session;
    private final TableLayout table;
    private final RowCopier copier;
    private final boolean writesMarkers;

    /** Without {@code writesMarkers}, only a row without cells gets a marker. */
    RowFixer(RetryingSession session, TableLayout table, boolean writesMarkers) {
        this.session = session;
        this.table = table;
        this.copier = new RowCopier(session, table);
        this.writesMarkers = writesMarkers;
    }

    /** @throws UnfixableRowException if the server refuses the fix, as for a row beyond a limit; nothing is deleted then */
    void fixRow(RowVerifier.Difference difference) {
        long deleteMicros = chooseTimestamp(difference.rows(), difference.columnIndexes());
        CompletableFuture<?> fix = deletesRow(difference)
                ? session.executeStatement(bindRowDelete(difference.key(), deleteMicros))
                : session.retryOperation(
                        () -> copier.sendCopies(difference.key(), () -> createReplacement(difference, deleteMicros)));
        try {
            fix.join();
        } catch (CompletionException failure) {
            if (failure.getCause() instanceof InvalidQueryException refusal) {
                String message = String.valueOf(refusal.getMessage());
                throw ErrorTag.OUTDATED_REPLACEMENT.isTagOf(message)
                        ? new OutdatedFixException(failure)
                        : new UnfixableRowException(message);
            }
            throw failure;
        }
    }

    /** Deletes the differing columns at {@code deleteMicros}, and writes the source's a microsecond later. */
    private List<RowCopy> createReplacement(RowVerifier.Difference difference, long deleteMicros) {
        long nowSeconds = Instant.now().getEpochSecond();
        long readMicros = getReadMicros(difference.rows());
        CellRow source = difference.rows().source();
        List<RowCopy.ColumnCopy> deletions = new ArrayList<>();
        Map<Integer, List<Cell>> values = new TreeMap<>();
        for (int index : difference.columnIndexes().tailSet(0)) {
            deletions.add(copier.createDeletion(index, deleteMicros));
            List<Cell> cells = source == null ? List.of() : source.getCells(index);
            if (cells.isEmpty()) {
                continue;
            }
            values.put(
                    index,
                    cells.stream()
                            .map(cell -> cell.withWriteTime(deleteMicros + 1))
                            .toList());
            if (deleteMicros > readMicros && table.columns().get(index).isMultiCellList()) {
                // The server refuses a replacement after a later list edit, and no edit is later than a fix in the
                // future.
                // So it also gets one element with the time of the read, which the deletion covers.
                Cell element = cells.getFirst().withoutExpiry().withWriteTime(readMicros);
                deletions.add(copier.createCollection(index, List.of(element), nowSeconds));
            }
        }
        RowCopy.Marker marker = source != null && needsMarker(difference, source)
                ? copier.createMarker(chooseMarkerRow(difference, source, nowSeconds), deleteMicros + 1, nowSeconds)
                : null;
        return copier.createCopies(
                new RowCopy(RowOperation.REPLACEMENT_READ_TIME, marker, deletions),
                new CellRow(difference.key(), values),
                nowSeconds);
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

    private boolean deletesRow(RowVerifier.Difference difference) {
        return difference.rows().source() == null
                && difference.columnIndexes().contains(RowDifferences.EXISTENCE)
                && difference.key().size() == table.getPrimaryKey().size();
    }

    private BoundStatement bindRowDelete(List<ByteBuffer> key, long micros) {
        PreparedStatement delete = session.session()
                .prepare("DELETE FROM " + table.name() + " USING TIMESTAMP ? WHERE "
                        + TableLayout.formatKeyRestriction(table.getPrimaryKey()));
        return BoundKeys.bindKey(delete, 1, key).setLong(0, micros).build();
    }
}
