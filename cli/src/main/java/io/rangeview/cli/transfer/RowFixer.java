package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import io.rangeview.cli.transfer.TableLayout.TableColumn;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Makes the differing columns of a target row equal to the source's. Thread-safe.
 *
 * <p>The fix has the timestamp of the read that found the difference. Earlier writes had arrived by the end of the settle
 * time without changing those columns, and later writes beat the fix. The source's own write times would lose to a value
 * or tombstone that only the target has.
 */
final class RowFixer {
    /** The year 2000. An application with lower timestamps does not count microseconds, and could never overwrite a fix. */
    private static final long MIN_CLOCK_MICROS = 946_684_800_000_000L;

    private final RetryingSession session;
    private final TableLayout table;
    private final CellWriter writer;

    RowFixer(RetryingSession session, TableLayout table, CellWriter writer) {
        this.session = session;
        this.table = table;
        this.writer = writer;
    }

    void fixRow(RowVerifier.Difference difference) {
        List<ByteBuffer> key = difference.key();
        CellRow source = difference.rows().source();
        Set<Integer> columnIndexes = difference.columnIndexes().tailSet(0);
        boolean differsInExistence = difference.columnIndexes().contains(RowDifferences.EXISTENCE);
        long deleteMicros = chooseTimestamp(difference.rows(), columnIndexes);
        if (source == null
                && differsInExistence
                && key.size() == table.getPrimaryKey().size()) {
            deleteCells(key, List.of(), deleteMicros);
        } else if (!columnIndexes.isEmpty()) {
            deleteCells(key, columnIndexes.stream().map(table.columns()::get).toList(), deleteMicros);
        }
        if (source == null) {
            return;
        }
        Map<Integer, List<Cell>> cells = new TreeMap<>(source.cells());
        cells.keySet().retainAll(columnIndexes);
        cells.replaceAll((_, column) -> column.stream()
                .map(cell -> cell.withWriteTime(deleteMicros + 1))
                .toList());
        if (!cells.isEmpty() || source.cells().isEmpty()) {
            var row = new CellRow(key, cells);
            boolean needsMarker = differsInExistence || cells.isEmpty();
            (needsMarker ? writer.mergeRow(row, deleteMicros + 1) : writer.mergeCells(row)).join();
        }
    }

    private static long chooseTimestamp(RowVerifier.RowPair rows, Set<Integer> columnIndexes) {
        LongSummaryStatistics writeTimes = Stream.concat(
                        Stream.ofNullable(rows.source()), Stream.ofNullable(rows.target()))
                .flatMap(row -> columnIndexes.stream().flatMap(index -> row.getCells(index).stream()))
                .mapToLong(Cell::writeMicros)
                .summaryStatistics();
        if (writeTimes.getMin() < MIN_CLOCK_MICROS) {
            throw new TransferException(
                    "--fix needs write times in microseconds since 1970, got " + writeTimes.getMin());
        }
        return Math.max(ChronoUnit.MICROS.between(Instant.EPOCH, rows.startTime()), writeTimes.getMax());
    }

    /** Deletes the whole row if {@code columns} is empty. */
    private void deleteCells(List<ByteBuffer> key, List<TableColumn> columns, long micros) {
        PreparedStatement delete = session.session()
                .prepare("DELETE " + TableLayout.joinNames(columns) + " FROM " + table.name()
                        + " USING TIMESTAMP ? WHERE "
                        + TableLayout.formatKeyRestriction(table.getPrimaryKey().subList(0, key.size())));
        session.executeStatement(
                        BoundKeys.bindKey(delete, 1, key).setLong(0, micros).build())
                .join();
    }
}
