package io.rangeview.coordinator.trace;

import java.util.List;
import java.util.UUID;

/**
 * What a coordinator did for one finished request.
 *
 * @param statement has no values
 */
public record Trace(
        UUID id, long coordinatorId, String clientAddress, String statement, int durationMicros, List<Event> events) {
    /** {@code nodeId} is the coordinator, or the replica whose answer arrived after {@code elapsedMicros}. */
    public record Event(long nodeId, int elapsedMicros, String activity) {}
}
