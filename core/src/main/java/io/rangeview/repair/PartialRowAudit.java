package io.rangeview.repair;

import io.rangeview.codec.ByteReader;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.aggregate.AggregateFunction;
import io.rangeview.table.aggregate.PartialDelta;
import io.rangeview.table.aggregate.PartialDeltas;
import io.rangeview.table.aggregate.Totals;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.ValueLoader;
import io.rangeview.table.state.RangeState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Checks invariant I21 during a scan of one range, in constant memory. Digests show that the stored partial rows are those that apply has written, but
 * not that they are right. So this adds up the base rows' contributions, each times the hash of its partial row's key, and subtracts the partial rows likewise.
 */
public final class PartialRowAudit {
    private final RangeState state;
    private final Map<Integer, Totals> differencesByViewId = new TreeMap<>();

    /** @param state that of the scan's snapshot */
    public PartialRowAudit(RangeState state) {
        this.state = state;
    }

    /** Takes any live record of the range. */
    public void addRow(byte[] key, BaseRow row, ValueLoader loader) {
        int tableId = RowKeys.getTableId(key);
        if (InternalTables.isPartialTable(tableId)) {
            AggregateFunction aggregate =
                    Objects.requireNonNull(state.getSchema().findAggregate(InternalTables.getOwnerId(tableId)));
            Totals totals = aggregate.createTotals();
            totals.addEncodedTotals(new ByteReader(row.cells().getFirst().payload()));
            addTotals(aggregate, key, totals, -1);
            return;
        }
        BaseTable table = state.getSchema().findBaseTable(tableId);
        for (AggregateFunction aggregate : table == null ? List.<AggregateFunction>of() : table.getAggregates()) {
            if (state.getPendingWork().isAggregated(aggregate.getView().id(), key)) {
                PartialDeltas deltas = new PartialDeltas(state.getKeyspace(), null, _ -> {});
                aggregate.addRow(row, loader, 1, deltas);
                for (PartialDelta delta : deltas.getDeltas()) {
                    addTotals(aggregate, delta.getKey(), delta.getTotals(), 1);
                }
            }
        }
    }

    /** Returns the views whose partial rows differ from the base rows. Call it after the last row. */
    public List<Integer> listWrongViewIds() {
        return differencesByViewId.entrySet().stream()
                .filter(entry -> !entry.getValue().isZero() && !isSweepAtStart(entry.getKey()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Such a sweep first deletes any partial rows. */
    private boolean isSweepAtStart(int viewId) {
        return !state.getPendingWork()
                .isAggregated(viewId, state.getKeyspace().getRowKeys(viewId).start());
    }

    private void addTotals(AggregateFunction aggregate, byte[] partialKey, Totals totals, int sign) {
        int factor = (int) (Hashes.hashBytes(partialKey) >>> (Integer.SIZE + 1)) | 1;
        differencesByViewId
                .computeIfAbsent(aggregate.getView().id(), _ -> aggregate.createTotals())
                .addProduct(totals, sign * factor);
    }
}
