package io.rangeview.bench.history;

import org.jspecify.annotations.Nullable;

/** The two materialized views of the {@code shipments} table. */
public enum ShipmentView {
    BY_DRIVER("shipments_by_driver", 120),
    BY_DEPOT("shipments_by_depot", 500);

    private final String tableName;
    private final int pageRowLimit;

    ShipmentView(String tableName, int pageRowLimit) {
        this.tableName = tableName;
        this.pageRowLimit = pageRowLimit;
    }

    /** Returns the name of {@code view}, or of the base table if it is null. */
    public static String getTableNameOrBase(@Nullable ShipmentView view) {
        return view == null ? "shipments" : view.tableName;
    }

    /** Returns the view's name, without its keyspace. */
    public String getTableName() {
        return tableName;
    }

    public int getPageRowLimit() {
        return pageRowLimit;
    }
}
