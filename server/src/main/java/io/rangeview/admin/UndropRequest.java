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
        @Nullable String targetTable) {}
