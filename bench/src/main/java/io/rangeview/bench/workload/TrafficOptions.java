package io.rangeview.bench.workload;

/**
 * The load that runs in the background.
 *
 * @param writesPerSecond the rate of an open loop, or {@link #CLOSED_LOOP}
 * @param maxInFlight the limit on concurrent writes and page reads; an open loop that reaches it falls behind its
 *     schedule, and the delay counts as latency
 * @param lagProbesPerSecond how many view key changes a second are followed until they are visible
 * @param isSerialReadEnabled also samples view reads at SERIAL, which Cassandra does not offer
 * @param manifestPagePercent the share of the pages that also select the manifest
 */
public record TrafficOptions(
        int writesPerSecond,
        int maxInFlight,
        int lagProbesPerSecond,
        boolean isSerialReadEnabled,
        int manifestPagePercent) {
    public static final int CLOSED_LOOP = 0;
    public static final int DEFAULT_CLOSED_LOOP_IN_FLIGHT = 1_024;
    public static final int DEFAULT_OPEN_LOOP_IN_FLIGHT = 8_192;

    public TrafficOptions {
        if (writesPerSecond < 0) {
            throw new IllegalArgumentException("writesPerSecond must not be negative, got " + writesPerSecond);
        }
        if (maxInFlight < 1) {
            throw new IllegalArgumentException("maxInFlight must be positive, got " + maxInFlight);
        }
        if (lagProbesPerSecond < 0) {
            throw new IllegalArgumentException("lagProbesPerSecond must not be negative, got " + lagProbesPerSecond);
        }
    }

    /** Creates traffic whose pages select only the small columns. */
    public TrafficOptions(int writesPerSecond, int maxInFlight, int lagProbesPerSecond, boolean isSerialReadEnabled) {
        this(writesPerSecond, maxInFlight, lagProbesPerSecond, isSerialReadEnabled, 0);
    }

    /** Returns an open loop with 100 lag probes a second and SERIAL view reads. */
    public static TrafficOptions ofRate(int writesPerSecond) {
        return new TrafficOptions(writesPerSecond, DEFAULT_OPEN_LOOP_IN_FLIGHT, 100, true);
    }

    public TrafficOptions withManifestPagePercent(int newPercent) {
        return new TrafficOptions(writesPerSecond, maxInFlight, lagProbesPerSecond, isSerialReadEnabled, newPercent);
    }

    public boolean isClosedLoop() {
        return writesPerSecond == CLOSED_LOOP;
    }
}
