package io.rangeview.table.apply;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.DecodingException;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.table.row.ViewFunction;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The schema in effect at one index of a range's log, with its view functions. Immutable. */
public final class RangeSchema {
    private final Schema schema;
    private final Int2ObjectHashMap<List<ViewFunction>> viewsByBaseTableId = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<ViewFunction> viewsById = new Int2ObjectHashMap<>();

    public RangeSchema(Schema schema) {
        this.schema = schema;
        for (Table view : schema.getViews()) {
            Table baseTable = schema.findTable(requireNonNull(view.view()).baseTableId());
            if (baseTable == null) {
                throw new DecodingException("view " + view.getQualifiedName() + " has no base table");
            }
            ViewFunction function = new ViewFunction(baseTable, view);
            viewsById.put(view.id(), function);
            viewsByBaseTableId
                    .computeIfAbsent(function.getBaseTableId(), _ -> new ArrayList<>())
                    .add(function);
        }
    }

    public Schema getSchema() {
        return schema;
    }

    public List<ViewFunction> getViewsOf(int baseTableId) {
        return viewsByBaseTableId.getOrDefault(baseTableId, List.of());
    }

    public @Nullable ViewFunction findView(int viewId) {
        return viewsById.get(viewId);
    }

    /** Returns the ids of the base tables in ascending order. */
    public List<Integer> listBaseTableIds() {
        return schema.tables().stream()
                .filter(table -> !table.isView())
                .map(Table::id)
                .sorted()
                .toList();
    }
}
