package io.rangeview.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.random.RandomGenerator;

/** The service limits that the product promises, and the time constants of flow control that follow from them. */
public final class ServiceLimits {
    /** The 99th percentile of write latency. */
    public static final long WRITE_LATENCY_NANOS = MILLISECONDS.toNanos(20);

    /** The 99th percentile of read latency, and of write latency during a restore, build or repair. */
    public static final long READ_LATENCY_NANOS = MILLISECONDS.toNanos(50);

    /** The 99.9th percentile of the time from a write's acknowledgement until views show it. */
    public static final long VIEW_LAG_NANOS = SECONDS.toNanos(1);

    /** No view answer is older, unless the view's {@code max_staleness} allows it. */
    public static final long MAX_VIEW_LAG_NANOS = SECONDS.toNanos(10);

    /** How often an idle feed is proved fresh. */
    public static final long PROOF_INTERVAL_NANOS = VIEW_LAG_NANOS / 4;

    /** A view replica with an older proof leaves reads to its peers. */
    public static final long PREFERRED_PROOF_AGE_NANOS = 2 * VIEW_LAG_NANOS;

    /** The longest that a request should wait in a queue. Beyond it, refusing the excess is better than queueing it. */
    public static final long MAX_QUEUE_DELAY_NANOS = VIEW_LAG_NANOS / 4;

    /** A coordinator repeats a request that has had no reply for this long. */
    public static final long ATTEMPT_TIMEOUT_NANOS = MILLISECONDS.toNanos(450);

    /** The lag of two replicas of a range from which writes to that range are refused. */
    public static final long MIN_REFUSAL_LAG_NANOS = VIEW_LAG_NANOS * 6 / 10;

    /** The lag of two replicas of a range from which every write that changes it is refused. It is below the
     * age at which feeds change their source, which adds load.
     */
    public static final long FULL_REFUSAL_LAG_NANOS = VIEW_LAG_NANOS * 3 / 2;

    private ServiceLimits() {}

    /** Returns the lag that one write tolerates. So the refused share rises evenly between the two refusal lags. */
    public static long drawToleratedLagNanos(RandomGenerator random) {
        return random.nextLong(MIN_REFUSAL_LAG_NANOS, FULL_REFUSAL_LAG_NANOS);
    }
}
