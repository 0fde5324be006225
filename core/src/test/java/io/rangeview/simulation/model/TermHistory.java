package io.rangeview.simulation.model;

import io.rangeview.schema.Column;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** The writes that add a term to one column of one of the {@link Parcels}, or remove it. */
public final class TermHistory {
    private final Map<Term, List<Change>> changesByTerm = new HashMap<>();

    private record Term(int rowNumber, Column column, int value) {
        Term {
            rowNumber -= column.isStatic() ? rowNumber % Parcels.PIECE_COUNT : 0;
        }
    }

    private record Change(Request request, boolean isPresent) {}

    public void addChange(int rowNumber, Column column, int value, boolean isPresent, Request request) {
        changesByTerm
                .computeIfAbsent(new Term(rowNumber, column, value), _ -> new ArrayList<>())
                .add(new Change(request, isPresent));
    }

    /** Returns whether the row can have had, or lacked, the term at some time since {@code startNanos}. */
    public boolean isPossible(int rowNumber, Column column, int value, boolean isPresent, long startNanos) {
        List<Change> changes = changesByTerm.getOrDefault(new Term(rowNumber, column, value), List.of());
        // A change is overwritten if it ended before the start of one that was acknowledged in time.
        OptionalLong overwriteNanos = changes.stream()
                .map(Change::request)
                .filter(request ->
                        request.getOutcome() == ModelWrite.Outcome.APPLIED && request.getEndNanos() < startNanos)
                .mapToLong(Request::getStartNanos)
                .max();
        return (overwriteNanos.isEmpty() && !isPresent)
                || changes.stream()
                        .anyMatch(change -> change.isPresent() == isPresent
                                && change.request().getOutcome() != ModelWrite.Outcome.NOT_APPLIED
                                && change.request().getEndNanos() >= overwriteNanos.orElse(0));
    }
}
