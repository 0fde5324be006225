package io.rangeview.bench.checker;

import java.util.SortedMap;

/**
 * The outcome of comparing whole tables with the record.
 *
 * @param rowCountsByTable the rows scanned in the base table and each view
 * @param violations those of this check alone
 */
public record FinalCheckResult(
        double elapsedSeconds, SortedMap<String, Long> rowCountsByTable, Violations violations) {}
