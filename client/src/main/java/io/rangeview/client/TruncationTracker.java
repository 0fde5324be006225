package io.rangeview.client;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The truncations of an ordered session that have an unknown outcome. A later write to such a table names it, so that the
 * server first makes sure that the truncation has taken effect or never will. Thread-safe.
 */
final class TruncationTracker {
    private final Map<String, Long> sequenceNumbersByQualifiedName = new ConcurrentHashMap<>();

    void addTruncation(String qualifiedName, long sequenceNumber) {
        sequenceNumbersByQualifiedName.merge(qualifiedName, sequenceNumber, Math::max);
    }

    /** Returns the sequence numbers of the truncations that may concern {@code scope}, by the qualified names of their tables. */
    Map<String, Long> selectTruncations(WriteScope scope) {
        if (sequenceNumbersByQualifiedName.isEmpty()) {
            return Map.of();
        }
        Map<String, Long> truncations = new HashMap<>(sequenceNumbersByQualifiedName);
        truncations.keySet().removeIf(name -> !scope.containsTable(name.substring(name.indexOf('.') + 1)));
        return truncations;
    }

    /** Call this with a result of {@link #selectTruncations} once a write that names them has succeeded. */
    void removeTruncations(Map<String, Long> truncations) {
        truncations.forEach(sequenceNumbersByQualifiedName::remove);
    }
}
