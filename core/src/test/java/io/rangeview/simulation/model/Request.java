package io.rangeview.simulation.model;

/** The times and the outcome of one write of the ledger workload. */
public final class Request {
    private final long startNanos;
    private long endNanos = Long.MAX_VALUE;
    private ModelWrite.Outcome outcome = ModelWrite.Outcome.UNKNOWN;

    public Request(long startNanos) {
        this.startNanos = startNanos;
    }

    public void complete(ModelWrite.Outcome newOutcome, long nowNanos) {
        outcome = newOutcome;
        endNanos = nowNanos;
    }

    public long getStartNanos() {
        return startNanos;
    }

    /** Returns {@link Long#MAX_VALUE} while the outcome is unknown. */
    long getEndNanos() {
        return endNanos;
    }

    ModelWrite.Outcome getOutcome() {
        return outcome;
    }

    @Override
    public String toString() {
        return outcome + " " + History.formatInterval(startNanos, endNanos);
    }
}
