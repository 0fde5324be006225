package io.rangeview.simulation.model;

import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnFilter;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A base row as the last write of each column, by column id. It shares no logic with the production row code. */
record RowState(int rowNumber, List<@Nullable ModelWrite> lastWrites) {
    static RowState createEmpty(int rowNumber) {
        return new RowState(rowNumber, Collections.nCopies(Shipments.MANIFEST + 1, null));
    }

    RowState apply(ModelWrite write) {
        List<@Nullable ModelWrite> updated = new ArrayList<>(lastWrites);
        for (int columnId = 0; columnId < updated.size(); columnId++) {
            if (columnId != Shipments.STOP && write.isWriting(columnId) && write.overrides(updated.get(columnId))) {
                updated.set(columnId, write);
            }
        }
        return new RowState(rowNumber, updated);
    }

    /** Returns this row as {@code table} must show it (I4), or null if it must not. */
    @Nullable
    ModelRow project(Table table) {
        Map<Integer, Integer> values = new TreeMap<>();
        for (int columnId = Shipments.DRIVER; columnId <= Shipments.MANIFEST; columnId++) {
            ModelWrite write = lastWrites.get(columnId);
            if (write != null && write.getValue(columnId) != null) {
                values.put(columnId, write.getValue(columnId));
            }
        }
        ModelWrite liveness = lastWrites.get(Shipments.ID);
        if (values.isEmpty() && (liveness == null || liveness.getKind() == ModelWrite.Kind.DELETE)) {
            return null;
        }
        values.put(Shipments.ID, rowNumber / Shipments.STOP_COUNT);
        values.put(Shipments.STOP, rowNumber % Shipments.STOP_COUNT);
        for (Column column : table.getPrimaryKey()) {
            if (!values.containsKey(column.id())) {
                return null;
            }
        }
        for (ColumnFilter filter : table.isView() ? table.view().filters() : List.<ColumnFilter>of()) {
            Integer value = values.get(filter.columnId());
            if (value == null || !filter.matches(Values.encodeInt(value))) {
                return null;
            }
        }
        values.keySet().removeIf(columnId -> table.findColumn(columnId) == null);
        return new ModelRow(values);
    }
}
