package io.rangeview.schema;

/**
 * A raised {@code max_staleness} that was lowered, or dropped with its view, and that an isolated node may still apply.
 *
 * @param schemaVersion the version of the latest decrease
 */
public record StalenessDecrease(long schemaVersion, long formerMillis) {
    /** Returns whether {@code table} must wait for a decrease of its name. A base table tolerates the default bound, as a new view does. */
    public static boolean isAwaitedBy(Table table, Schema schema) {
        StalenessDecrease decrease = schema.getStalenessDecreases().get(table.getQualifiedName());
        return decrease != null && (table.isView() || decrease.formerMillis > Schema.DEFAULT_MAX_STALENESS_MILLIS);
    }
}
