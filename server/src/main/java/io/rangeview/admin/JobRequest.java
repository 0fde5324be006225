package io.rangeview.admin;

import org.jspecify.annotations.Nullable;

/**
 * The scope of a repair or a rebuild.
 *
 * @param view {@code keyspace.view}; null repairs all views
 * @param firstRange a base range index; null means 0
 * @param lastRange a base range index, inclusive; null means the last range
 * @param dryRun for a repair: report drift without fixing it
 */
public record JobRequest(
        @Nullable String view,
        @Nullable Integer firstRange,
        @Nullable Integer lastRange,
        boolean dryRun) {}
