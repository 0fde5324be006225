package io.rangeview.admin;

import org.jspecify.annotations.Nullable;

/**
 * Selects retained tables, to bring them back or to release them. A release without a field selects all.
 *
 * @param table {@code keyspace.table}
 * @param targetTable the name that {@code table} gets; null keeps its name
 */
public record UndropRequest(
        @Nullable String keyspace,
        @Nullable String table,
        @Nullable String targetTable) {
    /** Returns what an operator must know after an undrop without a result. Only one table under its own name can displace another. */
    public String describeUnknownOutcome() {
        boolean mayDisplaceTable = table != null && (targetTable == null || targetTable.equals(table));
        return "the undrop may still take effect"
                + (mayDisplaceTable
                        ? ". If the keyspace then has a table displaced_N, it has any rows that were written to "
                                + table + " during the undrop"
                        : "");
    }
}
