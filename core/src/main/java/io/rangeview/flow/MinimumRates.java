package io.rangeview.flow;

import java.time.Duration;

/**
 * The bytes a second that maintenance gets on an overloaded node, so that it meets its deadline there too.
 *
 * @param restoreRate for {@link MaintenancePriority#RESTORE}
 * @param scanRate for less urgent work
 */
public record MinimumRates(double restoreRate, double scanRate) {
    /** The rates of a node that meets its deadlines with less. */
    static final MinimumRates SMALL_NODE = new MinimumRates(64 << 20, 16 << 20);

    /** A lost node's share is back within the hour, with {@code node_down_timeout} and the catch-up. */
    private static final Duration RESTORE_DEADLINE = Duration.ofMinutes(45);

    /** A repair ends before the next day's starts. */
    private static final Duration SCAN_DEADLINE = Duration.ofHours(20);

    /** A {@link MaintenancePause} can take half of the time. */
    private static final double PAUSE_FACTOR = 2;

    /** Covers the check of copied files (25%), the cost of small view rows (30%), and receivers with one range more than the mean (12%). */
    private static final double RESTORE_COST_PER_BYTE = 1.7;

    /**
     * Returns the rates of a node whose stores have {@code nodeBytes}. None exceeds the rate at which maintenance starts, because clients
     * would then have no protection.
     *
     * @param rackSize the nodes of its rack, which share the restore of one of them
     */
    public static MinimumRates computeRates(long nodeBytes, long rackSize) {
        double restoredBytes = RESTORE_COST_PER_BYTE * nodeBytes / Math.max(1, rackSize - 1);
        return new MinimumRates(
                computeRate(restoredBytes, RESTORE_DEADLINE, SMALL_NODE.restoreRate),
                computeRate((double) nodeBytes, SCAN_DEADLINE, SMALL_NODE.scanRate));
    }

    double getRate(MaintenancePriority priority) {
        return switch (priority) {
            case SECOND_COPY, UNPACED_COPY -> MaintenanceBucket.INITIAL_BYTES_PER_SECOND;
            case CATCH_UP, RESTORE -> restoreRate;
            case REBUILD, SCRUB -> scanRate;
        };
    }

    private static double computeRate(double costBytes, Duration deadline, double minRate) {
        return Math.clamp(PAUSE_FACTOR * costBytes / deadline.toSeconds(), minRate, (double)
                MaintenanceBucket.INITIAL_BYTES_PER_SECOND);
    }
}
