package io.rangeview.query.parse;

/** One column of {@code ORDER BY} or {@code CLUSTERING ORDER BY}. */
public record Ordering(String columnName, boolean isDescending) {}
