package io.rangeview.simulation.model;

import io.rangeview.request.RowOperation.Assignment;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One write that a client sent, and what it learned of the outcome. */
public final class ModelWrite {
    /** What the write does to each of its rows. */
    public enum Kind {
        INSERT,
        UPDATE,
        DELETE
    }

    /** What the client knows. An unknown write may take effect at any later time, or never. */
    public enum Outcome {
        UNKNOWN,
        APPLIED,
        NOT_APPLIED
    }

    /** The size from which a view can reference a value. */
    private static final int LARGE_VALUE_BYTES = 1024;

    private final int id;
    private final Kind kind;
    private final List<Integer> rowNumbers;
    private final Map<Integer, @Nullable Integer> values = new TreeMap<>();
    private final boolean isOrderedById;
    private final boolean hasLargeValue;
    private final long startNanos;
    private long endNanos = Long.MAX_VALUE;
    private Outcome outcome = Outcome.UNKNOWN;

    /** With {@code isOrderedById} the write loses, cell by cell, to a higher id; otherwise it wins by log order (I3). */
    public ModelWrite(
            int id,
            Kind kind,
            List<Integer> rowNumbers,
            List<Assignment> assignments,
            boolean isOrderedById,
            long startNanos) {
        this.id = id;
        this.kind = kind;
        this.rowNumbers = rowNumbers;
        this.isOrderedById = isOrderedById;
        this.hasLargeValue = assignments.stream()
                .anyMatch(assignment -> assignment.value() != null && assignment.value().length >= LARGE_VALUE_BYTES);
        this.startNanos = startNanos;
        for (Assignment assignment : assignments) {
            byte[] value = assignment.value();
            values.put(
                    assignment.columnId(), value == null ? null : ModelRow.decodeValue(assignment.columnId(), value));
        }
    }

    public void complete(Outcome knownOutcome, long nowNanos) {
        outcome = knownOutcome;
        endNanos = nowNanos;
    }

    /** Returns whether this write was acknowledged before {@code other} was sent. */
    public boolean precedes(ModelWrite other) {
        return outcome == Outcome.APPLIED && endNanos < other.startNanos;
    }

    public int getId() {
        return id;
    }

    public List<Integer> getRowNumbers() {
        return rowNumbers;
    }

    public Outcome getOutcome() {
        return outcome;
    }

    Kind getKind() {
        return kind;
    }

    boolean isOrderedById() {
        return isOrderedById;
    }

    boolean hasLargeValue() {
        return hasLargeValue;
    }

    long getStartNanos() {
        return startNanos;
    }

    long getEndNanos() {
        return endNanos;
    }

    /** Returns whether the write sets or deletes the column. {@link Shipments#ID} stands for the row's liveness. */
    boolean isWriting(int columnId) {
        return kind == Kind.DELETE || (columnId == Shipments.ID ? kind == Kind.INSERT : values.containsKey(columnId));
    }

    boolean overrides(@Nullable ModelWrite stored) {
        return stored == null || !isOrderedById || id > stored.id;
    }

    @Nullable
    Integer getValue(int columnId) {
        return values.get(columnId);
    }

    @Override
    public String toString() {
        return "write " + id + " " + kind + " " + new ModelRow(values) + (isOrderedById ? " by timestamp " : " ")
                + outcome + " " + History.formatInterval(startNanos, endNanos);
    }
}
