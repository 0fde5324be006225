package io.rangeview.bench.checker;

import java.util.List;
import java.util.SortedMap;

/**
 * Wrong answers.
 *
 * @param examples the first few of each kind, one line each
 */
public record Violations(long totalCount, SortedMap<ViolationKind, Long> countsByKind, List<String> examples) {}
