package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.BoundStatementBuilder;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import io.rangeview.cli.transfer.TableLayout.ColumnKind;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Binds the statements that write the cells and the marker of a row with their times. It omits what has expired. Thread-safe. */
final class CellBinder {
    /** As {@code USING READTIME}, it leaves the order to timestamps. */
    static final long UNKNOWN_READ_MICROS = Long.MAX_VALUE;

    private final int primaryKeySize;
    private final boolean hasReadTime;
    private final PreparedStatement markerInsert;
    private final Map<ColumnKind, CellUpdate> updates = new EnumMap<>(ColumnKind.class);

    CellBinder(CqlSession session, TableLayout table) {
        this.primaryKeySize = table.getPrimaryKey().size();
        this.hasReadTime = table.supportsCopies();
        this.markerInsert = session.prepare(table.formatInsert(table.getPrimaryKey()) + CellUpdate.formatUsing(table));
        for (ColumnKind kind : List.of(ColumnKind.STATIC, ColumnKind.REGULAR)) {
            if (!table.listColumns(kind).isEmpty()) {
                updates.put(kind, new CellUpdate(session, table, kind));
            }
        }
    }

    /** Returns what {@link CellUpdate#bindCells} does. */
    List<List<BoundStatement>> bindCells(CellRow row, long readMicros, long nowSeconds) {
        CellUpdate update = updates.get(row.key().size() < primaryKeySize ? ColumnKind.STATIC : ColumnKind.REGULAR);
        if (update == null) {
            return List.of();
        }
        Map<Integer, List<Cell>> liveCells = new TreeMap<>(row.cells());
        liveCells.replaceAll((_, cells) ->
                cells.stream().filter(cell -> !cell.isExpired(nowSeconds)).toList());
        return update.bindCells(new CellRow(row.key(), liveCells), readMicros, nowSeconds);
    }

    /**
     * An unknown marker expires with the row's oldest cell, which most likely comes from the same {@code INSERT}. In a row without
     * cells it gets the table's default TTL. Static cells have no marker.
     */
    Optional<BoundStatement> bindMarker(CellRow row, long writeMicros, long readMicros, long nowSeconds) {
        Cell expirySource = row.marker() != null
                ? row.marker()
                : row.streamCells()
                        .min(Comparator.comparingLong(Cell::writeMicros))
                        .orElse(null);
        if (row.key().size() < primaryKeySize || (expirySource != null && expirySource.isExpired(nowSeconds))) {
            return Optional.empty();
        }
        BoundStatementBuilder builder =
                BoundKeys.bindKey(markerInsert, 0, row.key()).setLong(primaryKeySize, writeMicros);
        if (expirySource != null) {
            builder = builder.setInt(primaryKeySize + 1, expirySource.getTtl(nowSeconds));
        }
        return Optional.of((hasReadTime ? builder.setLong(primaryKeySize + 2, readMicros) : builder).build());
    }
}
