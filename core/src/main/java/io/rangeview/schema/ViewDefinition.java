package io.rangeview.schema;

import java.util.List;

/**
 * What makes a {@link Table} a view. A live base row has a view row if it matches every filter and none of the view's
 * key columns is null.
 *
 * @param whereClause the CQL text of {@code filters}
 * @param includesAllColumns whether the view was created with {@code SELECT *}
 * @param maxStalenessMillis how far a read that is not serial may lag behind the base table
 */
public record ViewDefinition(
        int baseTableId,
        List<ColumnFilter> filters,
        String whereClause,
        boolean includesAllColumns,
        long maxStalenessMillis) {

    public ViewDefinition {
        filters = List.copyOf(filters);
    }

    public ViewDefinition withBaseTableId(int newBaseTableId) {
        return new ViewDefinition(newBaseTableId, filters, whereClause, includesAllColumns, maxStalenessMillis);
    }

    public ViewDefinition withMaxStalenessMillis(long newMaxStalenessMillis) {
        return new ViewDefinition(baseTableId, filters, whereClause, includesAllColumns, newMaxStalenessMillis);
    }
}
