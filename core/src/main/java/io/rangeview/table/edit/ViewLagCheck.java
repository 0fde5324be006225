package io.rangeview.table.edit;

import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.aggregate.AggregateFunction;
import io.rangeview.table.aggregate.PartialDeltas;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.row.PartialRows;
import io.rangeview.table.row.ViewFunction;
import io.rangeview.table.row.ViewRow;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Tells whether a write would change a lagging view range, before any of its changes is recorded (invariant I11). */
public final class ViewLagCheck {
    private ViewLagCheck() {}

    /** Returns null unless the edits of {@code partition} change a view row in one of {@code viewRanges}. */
    public static @Nullable String findRefusalCause(PartitionEditor partition, BitSet viewRanges, RangeLayout layout) {
        for (RowEditor editor : partition.getRows()) {
            for (ViewFunction view : partition.getViews()) {
                if (changesRanges(view, editor, viewRanges, layout)) {
                    return "it changes a range of " + view.getView().describeTable() + " whose replicas lag";
                }
            }
            for (AggregateFunction aggregate : partition.getTable().getAggregates()) {
                if (changesRanges(aggregate, editor, viewRanges, layout)) {
                    return "it changes a range of " + aggregate.getView().describeTable() + " whose replicas lag";
                }
            }
            editor.discardLoadedValues();
        }
        return null;
    }

    private static boolean changesRanges(ViewFunction view, RowEditor editor, BitSet viewRanges, RangeLayout layout) {
        if (view.getIndex() != null) {
            BitSet changedRanges = new BitSet();
            view.getIndex()
                    .visitChanges(
                            editor.getKey(),
                            editor.getOldRow(),
                            editor.buildRow(),
                            editor,
                            (_, entry, _) -> changedRanges.set(entry.getViewRange(layout)));
            return changedRanges.intersects(viewRanges);
        }
        ViewRow oldRow = view.deriveRow(editor.getKey(), editor.getOldRow(), editor);
        ViewRow newRow = view.deriveRow(editor.getKey(), editor.buildRow(), editor);
        return !areEqual(oldRow, newRow)
                && (isInRanges(oldRow, viewRanges, layout) || isInRanges(newRow, viewRanges, layout));
    }

    private static boolean changesRanges(
            AggregateFunction aggregate, RowEditor editor, BitSet viewRanges, RangeLayout layout) {
        var keyspace = new RangeKeyspace(layout, layout.getRange(RowKeys.getToken(editor.getKey())));
        PartialDeltas deltas = new PartialDeltas(keyspace, null, _ -> {});
        aggregate.addRow(editor.getOldRow(), editor, -1, deltas);
        aggregate.addRow(editor.buildRow(), editor, 1, deltas);
        return deltas.getDeltas().stream()
                .filter(delta -> !delta.getTotals().isZero())
                .map(delta -> PartialRows.deriveViewKey(delta.getViewId(), delta.getKey()))
                .anyMatch(viewKey -> viewRanges.get(layout.getRange(RowKeys.getToken(viewKey))));
    }

    private static boolean areEqual(@Nullable ViewRow first, @Nullable ViewRow second) {
        return first != null
                && second != null
                && Arrays.equals(first.key(), second.key())
                && Arrays.equals(first.record(), second.record());
    }

    private static boolean isInRanges(@Nullable ViewRow row, BitSet viewRanges, RangeLayout layout) {
        return row != null && viewRanges.get(layout.getRange(RowKeys.getToken(row.key())));
    }
}
