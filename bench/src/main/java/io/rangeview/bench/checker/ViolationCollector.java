package io.rangeview.bench.checker;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Counts violations and keeps the first examples of each kind. Thread-safe. */
public final class ViolationCollector {
    private static final int EXAMPLES_PER_KIND = 5;

    private final @Nullable ViolationCollector parent;
    private final SortedMap<ViolationKind, Long> countsByKind = new TreeMap<>();
    private final List<String> examples = new ArrayList<>();
    private long totalCount;

    /** Creates a collector that also reports to {@code parent}, unless that is null. */
    public ViolationCollector(@Nullable ViolationCollector parent) {
        this.parent = parent;
    }

    public synchronized void reportViolation(ViolationKind kind, String description) {
        totalCount++;
        if (countsByKind.merge(kind, 1L, Long::sum) <= EXAMPLES_PER_KIND) {
            examples.add(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + kind + " " + description);
        }
        if (parent != null) {
            parent.reportViolation(kind, description);
        }
    }

    public synchronized Violations getViolations() {
        return new Violations(totalCount, new TreeMap<>(countsByKind), List.copyOf(examples));
    }
}
