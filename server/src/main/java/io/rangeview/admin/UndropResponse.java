package io.rangeview.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of an {@link UndropRequest}.
 *
 * @param tables the tables that are back or released, as {@code keyspace.table}
 * @param buildJobIds the jobs that build their views
 * @param displacedTable has the rows that were written to an empty table while the undrop replaced it; null if there were none
 * @param renamedTypes the new names of retained user types that did not fit the current ones
 */
public record UndropResponse(
        List<String> tables,
        List<Long> buildJobIds,
        @Nullable String displacedTable,
        List<String> renamedTypes) {}
