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
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
        List<ViewRow> oldRows = view.deriveRows(editor.getKey(), editor.getOldRow(), editor);
        List<ViewRow> newRows = view.deriveRows(editor.getKey(), editor.buildRow(), editor);
        return !areEqual(oldRows, newRows)
                && Stream.concat(oldRows.stream(), newRows.stream())
                        .anyMatch(row -> viewRanges.get(row.getViewRange(layout)));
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

    private static boolean areEqual(List<ViewRow> first, List<ViewRow> second) {
        return first.size() == second.size()
                && IntStream.range(0, first.size())
                        .allMatch(index -> Arrays.equals(
                                        first.get(index).key(),
                                        second.get(index).key())
                                && Arrays.equals(
                                        first.get(index).record(),
                                        second.get(index).record()));
    }
}
