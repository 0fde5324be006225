package io.rangeview.repair;

import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.codec.ByteReader;
import io.rangeview.schema.Column;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Table;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.CellSection;
import io.rangeview.table.row.LargeCells;
import io.rangeview.table.row.PartialRows;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.ValueLoader;
import io.rangeview.table.row.ViewRow;
import io.rangeview.view.segment.FeedGenerations;
import io.rangeview.view.segment.ViewGenerations;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Damages the stored rows of a stopped node for repair drills. It leaves cursors, digests and change logs as they are. */
public final class DriftInjector {
    private DriftInjector() {}

    /**
     * Damages up to {@code rowCount} live rows of {@code table}, spread over the ranges that the node holds, and flushes.
     *
     * @return the number of damaged rows, which is lower if the node has too few
     */
    public static int injectDrift(
            Store baseStore, Store viewStore, ClusterMetadata metadata, Table table, DriftKind kind, int rowCount) {
        return damageRows(baseStore, viewStore, metadata, table, kind, rowCount).size();
    }

    /** Like {@link #injectDrift}, but returns the range of each damaged row. */
    public static List<Integer> damageRows(
            Store baseStore, Store viewStore, ClusterMetadata metadata, Table table, DriftKind kind, int rowCount) {
        Store store = table.isView() ? viewStore : baseStore;
        WriteSet writes = new WriteSet();
        RangeLayout layout = metadata.getLayout();
        StoreReader visibleRows = table.isView()
                ? ViewGenerations.loadGenerations(store, layout, table.id()).skipHiddenRows(store)
                : store;
        List<Row> rows = selectRows(visibleRows, layout, table, kind, rowCount);
        for (Row row : rows) {
            RowMutation damage = damageRow(store, table, row, kind);
            if (table.isView()) {
                int baseRange = layout.getRange(ViewRow.getBaseToken(row.record()));
                damage = FeedGenerations.loadGenerations(store, layout, table.id(), baseRange)
                        .tagMutation(damage, layout);
            }
            damage.addTo(writes);
        }
        store.write(writes);
        store.flush();
        return rows.stream()
                .map(row -> layout.getRange(RowKeys.getToken(row.key())))
                .toList();
    }

    private record Row(byte[] key, byte[] record, List<Cell> cells) {}

    /** Takes the first row of each range, then the second of each, and so on. */
    private static List<Row> selectRows(
            StoreReader store, RangeLayout layout, Table table, DriftKind kind, int rowCount) {
        ArrayDeque<KeyRange> remainingKeys = new ArrayDeque<>();
        for (int range = 0; range < layout.rangeCount(); range++) {
            remainingKeys.add(RowKeys.getKeyRange(table.id(), layout, range));
        }
        List<Row> rows = new ArrayList<>();
        while (rows.size() < rowCount && !remainingKeys.isEmpty()) {
            KeyRange keys = remainingKeys.removeFirst();
            try (StoreIterator iterator = store.openIterator(Family.ROWS, keys.start(), keys.end(), false, false)) {
                if (iterator.next()) {
                    Row row = new Row(
                            iterator.getKey(),
                            iterator.getValue(),
                            CellSection.read(new ByteReader(iterator.getValue())));
                    if (kind == DriftKind.STALE
                            ? findChangeableCell(table, row) != null
                            : !row.cells().isEmpty()) {
                        rows.add(row);
                    }
                    remainingKeys.addLast(keys.withStart(KeyRange.getSuccessor(row.key())));
                }
            }
        }
        return rows;
    }

    private static RowMutation damageRow(Store store, Table table, Row row, DriftKind kind) {
        return switch (kind) {
            case MISSING -> RowMutation.createDelete(row.key(), LargeCells.listColumnIds(row.cells()));
            case EXTRA ->
                RowMutation.createUpdate(
                        table.isAggregateView() ? PartialRows.addSecond(row.key()) : KeyRange.getSuccessor(row.key()),
                        row.record(),
                        List.of(),
                        row.cells(),
                        ValueLoader.forStoredRow(store, row.key()));
            case STALE ->
                new RowMutation(
                        row.key(),
                        changeValue(table, row, requireNonNull(findChangeableCell(table, row))),
                        List.of(),
                        List.of());
        };
    }

    /** Returns a regular inline cell that is still valid with its lowest bit inverted, or null. */
    private static @Nullable Cell findChangeableCell(Table table, Row row) {
        if (table.isAggregateView()) {
            return row.cells().getFirst();
        }
        for (Column column : table.regularColumns()) {
            Cell cell = Cell.find(row.cells(), column.id());
            if (cell != null && !cell.isLarge() && cell.payloadLength() > 0 && column.type() != ScalarType.DURATION) {
                return cell;
            }
        }
        return null;
    }

    private static byte[] changeValue(Table table, Row row, Cell cell) {
        byte[] record = row.record().clone();
        if (table.isAggregateView()) {
            // The payload starts with the row count, whose two lowest bits are its kind and sign.
            record[cell.payloadOffset()] ^= 4;
        } else {
            record[cell.payloadOffset() + cell.payloadLength() - 1] ^= 1;
        }
        return record;
    }
}
