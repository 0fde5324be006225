package io.rangeview.admin;

import java.util.Map;

/**
 * The state of one node's CQL port.
 *
 * @param errorCounts the error responses since the start, by the name of the error code
 */
public record CqlStatistics(int connectionCount, int inFlightRequestCount, Map<String, Long> errorCounts) {
    public static final CqlStatistics CLOSED = new CqlStatistics(0, 0, Map.of());
}
