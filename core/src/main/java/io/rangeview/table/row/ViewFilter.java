package io.rangeview.table.row;

import static java.util.Objects.requireNonNull;

import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnFilter;
import io.rangeview.schema.Operator;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether and when a base row satisfies a view's {@code WHERE} clause. Immutable.
 *
 * <p>Between writes, values only expire. That makes {@code IS NULL} start to hold and any other filter cease to hold, so
 * the row satisfies the clause during one interval. Its view row exists if the interval is not empty, even if it lies in
 * the future, and carries it in its {@link RowExpiry}. No result depends on when the expired values are removed.
 */
final class ViewFilter {
    private final List<Integer> baseClusteringIds;

    /** The key columns that are not nullable, and the columns of all filters but {@code IS NULL}. None of them may be null. */
    private final BitSet requiredColumnIds = new BitSet();

    /** The columns of {@code IS NULL}. */
    private final BitSet nullColumnIds = new BitSet();

    private final BitSet nullableKeyIds = new BitSet();

    /** The filters of required columns that a complete key does not imply. */
    private final List<ColumnFilter> valueFilters = new ArrayList<>();

    /** The filters that can fail while their column still has other elements. */
    private final List<ColumnFilter> elementFilters;

    ViewFilter(Table baseTable, Table view, BitSet keyColumnIds) {
        baseClusteringIds = baseTable.clusteringKey().stream().map(Column::id).toList();
        for (ColumnFilter filter : requireNonNull(view.view()).filters()) {
            if (filter.operator() == Operator.IS_NULL) {
                nullColumnIds.set(filter.columnId());
            } else if (filter.operator() != Operator.IS_NOT_NULL || !keyColumnIds.get(filter.columnId())) {
                requiredColumnIds.set(filter.columnId());
                valueFilters.add(filter);
            }
        }
        view.getPrimaryKey()
                .forEach(column -> (column.isNullableKey() ? nullableKeyIds : requiredColumnIds).set(column.id()));
        elementFilters = valueFilters.stream()
                .filter(filter -> view.hasCurrentFormat() && filter.testsExpirableElement())
                .toList();
    }

    /** Returns the {@linkplain ColumnSet folded mask} of the key and filter columns. */
    long computeColumnMask() {
        return new ColumnSet(requiredColumnIds).getFoldedMask()
                | new ColumnSet(nullColumnIds).getFoldedMask()
                | new ColumnSet(nullableKeyIds).getFoldedMask();
    }

    /** Returns whether each row that has every required key column of the view matches. */
    boolean isImpliedByKey() {
        return valueFilters.isEmpty() && nullColumnIds.isEmpty();
    }

    boolean dependsOnColumn(int columnId) {
        return requiredColumnIds.get(columnId) || nullColumnIds.get(columnId) || nullableKeyIds.get(columnId);
    }

    /** Returns whether {@link #matchesRow} can differ between rows that have the same values and other TTLs. */
    boolean dependsOnExpiry() {
        return !nullColumnIds.isEmpty();
    }

    /** Returns whether {@code row}, which has every required key column of the view, satisfies the clause at any time. */
    boolean matchesRow(BaseRow row, ValueLoader loader) {
        for (int index = 0; index < valueFilters.size(); index++) {
            ColumnFilter filter = valueFilters.get(index);
            byte[] value =
                    filter.isMultiColumn() ? loadTuple(filter, row, loader) : loadValue(filter.columnId(), row, loader);
            if (!filter.matches(value)) {
                return false;
            }
        }
        return nullColumnIds.isEmpty() || matchesNullFilters(row, loader);
    }

    /** Returns the expiry of the view row of a {@code row} that matches. */
    @Nullable
    RowExpiry deriveExpiry(BaseRow row, IntPredicate isSelected, ValueLoader loader) {
        RowExpiry baseExpiry = row.expiry();
        if (baseExpiry == null) {
            return null;
        }
        long filterExpirySeconds = 0;
        for (ColumnFilter filter : elementFilters) {
            CellExpiry cellExpiry = baseExpiry.findCell(filter.columnId());
            Cell cell = Cell.find(row.cells(), filter.columnId());
            if (cellExpiry != null && cell != null) {
                long seconds = cellExpiry.getLastExpirySeconds(filter.findMatchingEntries(loader.loadValue(cell)));
                filterExpirySeconds = RowExpiry.getEarlier(filterExpirySeconds, seconds);
            }
        }
        return baseExpiry.deriveViewExpiry(isSelected, requiredColumnIds, nullColumnIds, filterExpirySeconds);
    }

    private boolean matchesNullFilters(BaseRow row, ValueLoader loader) {
        for (Cell cell : row.cells()) {
            if (!cell.isTombstone() && nullColumnIds.get(cell.columnId()) && isPermanent(cell, row)) {
                return false;
            }
        }
        RowExpiry expiry = deriveExpiry(row, _ -> false, loader);
        return expiry == null || expiry.isRowEverVisible();
    }

    private static boolean isPermanent(Cell cell, BaseRow row) {
        CellExpiry expiry = row.expiry() == null ? null : row.expiry().findCell(cell.columnId());
        return expiry == null || expiry.expiresAtSeconds() == 0;
    }

    private byte[] loadTuple(ColumnFilter filter, BaseRow row, ValueLoader loader) {
        int firstIndex = baseClusteringIds.indexOf(filter.columnId());
        List<byte @Nullable []> fields = new ArrayList<>();
        for (int index = 0; index < filter.type().getSubtypes().size(); index++) {
            fields.add(loadValue(baseClusteringIds.get(firstIndex + index), row, loader));
        }
        return Values.encodeFields(fields);
    }

    private static byte @Nullable [] loadValue(int columnId, BaseRow row, ValueLoader loader) {
        Cell cell = Cell.find(row.cells(), columnId);
        return cell == null || cell.isTombstone() ? null : loader.loadValue(cell);
    }
}
