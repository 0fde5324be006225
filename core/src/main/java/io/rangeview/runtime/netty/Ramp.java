package io.rangeview.runtime.netty;

/** A linear transition between two thresholds. */
final class Ramp {
    private Ramp() {}

    /** Returns 0 at {@code start}, 1 at {@code end}, and the nearer of the two outside them. */
    static double computeFraction(double value, double start, double end) {
        return Math.clamp((value - start) / (end - start), 0, 1);
    }
}
