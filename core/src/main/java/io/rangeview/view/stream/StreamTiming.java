package io.rangeview.view.stream;

import io.rangeview.flow.ServiceLimits;

/** The time constants on which the two ends of a stream depend together. */
public final class StreamTiming {
    /** The interval of a subscriber's periodic probes. */
    public static final long PROBE_INTERVAL_NANOS = 2 * ServiceLimits.PROOF_INTERVAL_NANOS;

    /** For how long a proof waits for the slowest base range, before it lists that range as an exception. */
    public static final long CONFIRMATION_TIMEOUT_NANOS = ServiceLimits.PROOF_INTERVAL_NANOS;

    /** A subscriber leaves a source that has given a stream, or one live feed, no proof for this long. */
    public static final long PROOF_TIMEOUT_NANOS = ServiceLimits.PREFERRED_PROOF_AGE_NANOS;

    /**
     * A proof of one feed that arrives this late does not count against {@link #PROOF_TIMEOUT_NANOS}. Admission refuses all writes
     * at that lag, so overload alone moves no feed, which would add a catch-up to it.
     */
    public static final long MAX_PROOF_DELAY_NANOS = ServiceLimits.FULL_REFUSAL_LAG_NANOS;

    /** While other sources lag too, a live feed stays until its proof is this old, which leaves time to move before reads are refused. */
    public static final long MAX_OVERLOADED_PROOF_AGE_NANOS = 3 * PROOF_TIMEOUT_NANOS;

    /** The longest that the cursor of a live feed without deltas stays behind. */
    public static final long CURSOR_INTERVAL_NANOS = 5 * ServiceLimits.VIEW_LAG_NANOS;

    /** For how long a source keeps deltas, so that a feed whose source has just failed continues without a catch-up. */
    public static final long DELTA_RETENTION_NANOS =
            CURSOR_INTERVAL_NANOS + PROOF_TIMEOUT_NANOS + 2 * PROBE_INTERVAL_NANOS;

    /** A source forgets a stream on which it has received nothing for this long. */
    public static final long SUBSCRIBER_TIMEOUT_NANOS = ServiceLimits.MAX_VIEW_LAG_NANOS;

    private StreamTiming() {}
}
