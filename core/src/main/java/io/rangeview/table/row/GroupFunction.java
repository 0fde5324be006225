package io.rangeview.table.row;

import io.rangeview.codec.ScratchBuffer;
import io.rangeview.schema.InvalidValueException;
import io.rangeview.schema.Table;
import io.rangeview.schema.ViewAggregate;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides to which group of an aggregate view a base row belongs, and when. Times are Unix seconds. Immutable. */
public final class GroupFunction {
    private final ViewPlan plan;
    private final ViewFilter filter;
    private final KeyVersions keyVersions;
    private final long dependencyMask;

    /** From {@code startSeconds} until {@code endSeconds}. Either is 0 for no bound. */
    public record Interval(long startSeconds, long endSeconds) {
        static final Interval ALWAYS = new Interval(0, 0);
    }

    public GroupFunction(Table baseTable, Table view) {
        BitSet keyColumnIds = new BitSet();
        view.getPrimaryKey().forEach(column -> keyColumnIds.set(column.id()));
        BitSet argumentIds = new BitSet();
        view.getAggregates().stream()
                .mapToInt(ViewAggregate::argumentId)
                .filter(columnId -> columnId != ViewAggregate.ALL_ROWS)
                .forEach(argumentIds::set);

        this.keyVersions = new KeyVersions(view);
        this.plan = new ViewPlan(view);
        this.filter = new ViewFilter(baseTable, view, keyColumnIds);
        this.dependencyMask = filter.computeColumnMask() | new ColumnSet(argumentIds).getFoldedMask();
    }

    /** Returns whether {@code foldedMask} may include a key or filter column, or the argument of an aggregate. */
    public boolean mayDependOnColumns(long foldedMask) {
        return (dependencyMask & foldedMask) != 0;
    }

    /** Returns whether {@code row} belongs to a group at any time. */
    public boolean matchesRow(BaseRow row, ValueLoader loader) {
        try {
            return !row.isStatic() && plan.hasKeyCells(row.cells()) && filter.matchesRow(row, loader);
        } catch (InvalidValueException exception) {
            throw new DriftException("a stored value that the view filters is invalid: " + exception.getMessage());
        }
    }

    /** Returns a {@code row} that matches once for each group that it is in, as the values of nullable key columns expire. */
    public List<BaseRow> listVersions(BaseRow row, ValueLoader loader) {
        return keyVersions.mayMoveByExpiry(row) ? keyVersions.listVersions(row, filter, loader) : List.of(row);
    }

    public int getMaxVersionCount() {
        return keyVersions.getMaxVersionCount();
    }

    /** Returns the key of the group of one of {@link #listVersions}. */
    public byte[] deriveGroupKey(BaseRow row, ValueLoader loader, @Nullable ScratchBuffer scratch) {
        return plan.writeKey(row.cells(), loader, scratch).toByteArray();
    }

    /** Returns when {@code row} is in the group of its {@code version}. */
    public Interval deriveInterval(BaseRow row, BaseRow version, ValueLoader loader) {
        RowExpiry expiry = row.expiry() == null ? null : filter.deriveExpiry(row, _ -> false, loader);
        Interval interval = expiry == null
                ? Interval.ALWAYS
                : new Interval(expiry.getRowStartSeconds(), expiry.getRowExpirySeconds());
        RowExpiry keyExpiry = version.expiry();
        return keyExpiry == null
                ? interval
                : new Interval(
                        Math.max(interval.startSeconds(), keyExpiry.getKeyStartSeconds()),
                        RowExpiry.getEarlier(interval.endSeconds(), keyExpiry.getKeyEndSeconds()));
    }

    /** Returns the part of {@code interval} in which the live cell of a column has not expired, or null if there is none. */
    public static @Nullable Interval limitToCell(Interval interval, BaseRow row, int columnId) {
        CellExpiry expiry = row.expiry() == null ? null : row.expiry().findCell(columnId);
        if (expiry == null) {
            return interval;
        }
        long endSeconds = RowExpiry.getEarlier(interval.endSeconds(), expiry.expiresAtSeconds());
        return RowExpiry.isDue(endSeconds, interval.startSeconds())
                ? null
                : new Interval(interval.startSeconds(), endSeconds);
    }
}
