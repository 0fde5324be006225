package io.rangeview.simulation.model;

import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every write that clients sent to one base table, and every read of it or its views that was answered. */
public final class History {
    private final List<ModelWrite> writes = new ArrayList<>();
    private final List<List<ModelWrite>> writesByRow = Stream.<List<ModelWrite>>generate(ArrayList::new)
            .limit(Shipments.ROW_COUNT)
            .toList();
    private final List<List<ModelWrite>> unknownWritesByRow = Stream.<List<ModelWrite>>generate(ArrayList::new)
            .limit(Shipments.ROW_COUNT)
            .toList();
    private final List<ModelRead> reads = new ArrayList<>();
    private final List<PagedRead> pagedReads = new ArrayList<>();

    private final List<List<Loss>> lossesByRow = Stream.<List<Loss>>generate(ArrayList::new)
            .limit(Shipments.ROW_COUNT)
            .toList();
    /** The row numbers of each base range. */
    private final Map<Integer, List<Integer>> rowsByRange = new TreeMap<>();

    public History(RangeLayout layout) {
        for (int rowNumber = 0; rowNumber < Shipments.ROW_COUNT; rowNumber++) {
            int range = layout.getRange(RowKeys.getToken(Shipments.encodeRowKey(Shipments.TABLE, rowNumber)));
            rowsByRange.computeIfAbsent(range, _ -> new ArrayList<>()).add(rowNumber);
        }
    }

    /** Allows the rows of {@code range} to return, at {@code nowNanos}, to a state from {@code sinceNanos} on. */
    public void addLoss(int range, long sinceNanos, long nowNanos) {
        for (int rowNumber : rowsByRange.getOrDefault(range, List.of())) {
            lossesByRow.get(rowNumber).add(new Loss(sinceNanos, nowNanos));
        }
    }

    public boolean mayBeLost(ModelWrite write) {
        return lossesByRow.get(write.getRowNumbers().getFirst()).stream().anyMatch(loss -> loss.mayErase(write));
    }

    /** Returns the id that the next write must have. */
    public int getNextWriteId() {
        return writes.size();
    }

    public void addWrite(ModelWrite write) {
        writes.add(write);
        for (int rowNumber : write.getRowNumbers()) {
            writesByRow.get(rowNumber).add(write);
            unknownWritesByRow.get(rowNumber).add(write);
        }
    }

    public void addRead(ModelRead read) {
        reads.add(read);
    }

    /** The caller also adds each page as a read. */
    public void addPagedRead(PagedRead read) {
        pagedReads.add(read);
    }

    public @Nullable ModelWrite findWrite(int id) {
        return id >= 0 && id < writes.size() ? writes.get(id) : null;
    }

    /** Returns how many writes of the row have no known outcome. The cost of {@link #check} is exponential in it. */
    public long countUnknownWrites(int rowNumber) {
        List<ModelWrite> unknownWrites = unknownWritesByRow.get(rowNumber);
        unknownWrites.removeIf(write -> write.getOutcome() != ModelWrite.Outcome.UNKNOWN);
        return unknownWrites.size();
    }

    public long countAppliedWrites() {
        return writes.stream()
                .filter(write -> write.getOutcome() == ModelWrite.Outcome.APPLIED)
                .count();
    }

    public int getReadCount() {
        return reads.size();
    }

    /** Throws an {@link AssertionError} that describes the earliest wrong answer, if there is one. */
    public void check() {
        List<RowChecker.Violation> violations = new ArrayList<>();
        for (List<Integer> rowNumbers : rowsByRange.values()) {
            List<RowChecker> checkers = new ArrayList<>();
            for (int rowNumber : rowNumbers) {
                RowChecker checker =
                        new RowChecker(rowNumber, writesByRow.get(rowNumber), lossesByRow.get(rowNumber), reads);
                collectViolation(checker::checkLinearizability, violations);
                checkers.add(checker);
            }
            if (checkers.stream().allMatch(RowChecker::isLinearizable)) {
                collectViolation(() -> checkStaleReads(checkers), violations);
                checkers.forEach(
                        checker -> collectViolation(() -> pagedReads.forEach(checker::checkPages), violations));
            }
        }
        if (!violations.isEmpty()) {
            violations.sort(Comparator.comparingLong(RowChecker.Violation::getTimeNanos));
            throw violations.getFirst();
        }
    }

    /**
     * Requires that the rows of one base range and bucket, in each read that may be stale, show the base at one common time. A
     * segment whose cursor is below its high-water mark fails this (I8). Only a row whose referenced value has changed since
     * that time may be newer.
     */
    private void checkStaleReads(List<RowChecker> checkers) {
        for (ModelRead read : reads) {
            if (!read.isCurrent()) {
                Map<Integer, List<RowChecker>> checkersByBucket = checkers.stream()
                        .collect(Collectors.groupingBy(
                                checker -> Shipments.computeBucket(read.table(), checker.getRowNumber()),
                                TreeMap::new,
                                Collectors.toList()));
                checkersByBucket.values().forEach(bucketCheckers -> findCommonTime(read, bucketCheckers));
            }
        }
    }

    private static void findCommonTime(ModelRead read, List<RowChecker> checkers) {
        long timeNanos = read.endNanos();
        int matchingCount = 0;
        for (int index = 0; matchingCount < checkers.size(); index = (index + 1) % checkers.size()) {
            long matchNanos = checkers.get(index).findLastMatch(read, timeNanos);
            matchingCount = matchNanos == timeNanos ? matchingCount + 1 : 1;
            timeNanos = matchNanos;
        }
    }

    private static void collectViolation(Runnable check, List<RowChecker.Violation> violations) {
        try {
            check.run();
        } catch (RowChecker.Violation violation) {
            violations.add(violation);
        }
    }

    static String formatInterval(long startNanos, long endNanos) {
        return endNanos == Long.MAX_VALUE
                ? String.format(Locale.ROOT, "from %.6f s", startNanos / 1e9)
                : String.format(Locale.ROOT, "from %.6f s to %.6f s", startNanos / 1e9, endNanos / 1e9);
    }
}
