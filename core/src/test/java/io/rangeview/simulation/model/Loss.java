package io.rangeview.simulation.model;

/** The loss of a majority at {@code timeNanos}: a row may return to any state that it had since {@code sinceNanos}. */
record Loss(long sinceNanos, long timeNanos) {
    boolean mayErase(ModelWrite write) {
        return write.getStartNanos() <= timeNanos && write.getEndNanos() >= sinceNanos;
    }
}
