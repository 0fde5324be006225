package io.rangeview.simulation.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every write that clients sent and every read that was answered. */
public final class History {
    private final List<ModelWrite> writes = new ArrayList<>();
    private final List<List<ModelWrite>> writesByRow = Stream.<List<ModelWrite>>generate(ArrayList::new)
            .limit(Shipments.ROW_COUNT)
            .toList();
    private final List<ModelRead> reads = new ArrayList<>();

    /** Returns the id that the next write must have. */
    public int getNextWriteId() {
        return writes.size();
    }

    public void addWrite(ModelWrite write) {
        writes.add(write);
        write.getRowNumbers().forEach(rowNumber -> writesByRow.get(rowNumber).add(write));
    }

    public void addRead(ModelRead read) {
        reads.add(read);
    }

    public @Nullable ModelWrite findWrite(int id) {
        return id >= 0 && id < writes.size() ? writes.get(id) : null;
    }

    /** Returns how many writes of the row have no known outcome. The cost of {@link #check} is exponential in it. */
    public long countUnknownWrites(int rowNumber) {
        return writesByRow.get(rowNumber).stream()
                .filter(write -> write.getOutcome() == ModelWrite.Outcome.UNKNOWN)
                .count();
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
        for (int rowNumber = 0; rowNumber < Shipments.ROW_COUNT; rowNumber++) {
            try {
                new RowChecker(rowNumber, writesByRow.get(rowNumber), reads).check();
            } catch (RowChecker.Violation violation) {
                violations.add(violation);
            }
        }
        if (!violations.isEmpty()) {
            violations.sort(Comparator.comparingLong(RowChecker.Violation::getTimeNanos));
            throw violations.getFirst();
        }
    }

    static String formatInterval(long startNanos, long endNanos) {
        return endNanos == Long.MAX_VALUE
                ? String.format(Locale.ROOT, "from %.6f s", startNanos / 1e9)
                : String.format(Locale.ROOT, "from %.6f s to %.6f s", startNanos / 1e9, endNanos / 1e9);
    }
}
