package io.rangeview.storage;

/** How far flushes or compactions lag behind the writes of a store, in ascending order. */
public enum Backlog {
    NONE,
    /** They should run faster. */
    GROWING,
    /** Writes will soon block. */
    NEAR_STALL;

    private static final double NEAR_STALL_FRACTION = 0.85;

    /** Classifies a backlog that blocks writes at a {@code stallFraction} of 1, and is normal below {@code growingFraction}. */
    public static Backlog classify(double stallFraction, double growingFraction) {
        if (stallFraction >= NEAR_STALL_FRACTION) {
            return NEAR_STALL;
        }
        return stallFraction >= growingFraction ? GROWING : NONE;
    }
}
