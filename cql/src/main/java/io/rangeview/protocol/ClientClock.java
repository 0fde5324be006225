package io.rangeview.protocol;

import static io.rangeview.request.IssueTime.MIN_UNCERTAINTY_MICROS;

import io.rangeview.request.IssueTime;
import io.rangeview.runtime.ClusterClock;
import java.util.concurrent.TimeUnit;

/**
 * Estimates from the timestamps of one connection when its requests were issued. Confined to its event loop.
 *
 * <p>A request's arrival time minus its timestamp is the offset of the client's clock plus a latency. The least recent
 * value stands for the offset, and a request's excess over it is the time for which it was delayed. A backward step of the
 * client's clock also looks like a delay, so no delay is assumed beyond a limit, which is low for a client that waits for
 * each answer.
 *
 * <p>A timestamp below one that was already answered is a step, unless the driver is monotonic by default. Then it is that
 * of a preempted thread, if the delay is below any step, or if the connection's next requests are timely.
 */
final class ClientClock {
    private static final long MIN_WINDOW_MICROS = TimeUnit.SECONDS.toMicros(10);
    private static final int MIN_WINDOW_SAMPLE_COUNT = 8;

    /** The requests of one burst share their delay, so they count as one sample. */
    private static final long SAMPLE_INTERVAL_MICROS = TimeUnit.MILLISECONDS.toMicros(10);

    /** Below the smallest step of ntpd, which is 128 ms. */
    private static final long MAX_SEQUENTIAL_DELAY_MICROS = TimeUnit.MILLISECONDS.toMicros(100);

    /** Half of the time for which a range remembers the resend hashes that it has evicted. */
    private static final long MAX_KNOWN_DELAY_MICROS = TimeUnit.MINUTES.toMicros(1);

    /**
     * The uncertainty of a new connection that pipelines. It halves with each sample. A writer that may have several clocks
     * gets none, because their offset would pass for latency, and a later write would lose.
     */
    private static final int MAX_UNCERTAINTY_MICROS = 64_000;

    private Window currentWindow = new Window();
    private Window previousWindow = new Window();
    private long nextSampleMicros = Long.MIN_VALUE;
    private int uncertaintyMicros = 2 * MAX_UNCERTAINTY_MICROS;
    private int unansweredCount;
    private boolean hasSingleClock;
    private boolean isMonotonicByDefault;

    private static final class Window {
        long minOffsetMicros = Long.MAX_VALUE;
        long maxAnsweredTimestampMicros = Long.MIN_VALUE;
        long startMicros;
        int sampleCount;
        boolean hasPipelined;
    }

    void describeWriter(boolean nowHasSingleClock, boolean isNowMonotonicByDefault) {
        hasSingleClock = nowHasSingleClock;
        isMonotonicByDefault = isNowMonotonicByDefault;
    }

    /** Records a request that arrived at {@code monotonicMicros} of this node. */
    void addRequest(long timestampMicros, long monotonicMicros) {
        if (monotonicMicros >= nextSampleMicros) {
            countSample(monotonicMicros);
        }
        currentWindow.minOffsetMicros = Math.min(currentWindow.minOffsetMicros, monotonicMicros - timestampMicros);
        currentWindow.hasPipelined |= unansweredCount++ > 0;
    }

    void addAnswer(long timestampMicros) {
        unansweredCount--;
        currentWindow.maxAnsweredTimestampMicros = Math.max(currentWindow.maxAnsweredTimestampMicros, timestampMicros);
    }

    /** Returns whether only a later request can tell if this one is that of a preempted thread, or follows a step of the clock. */
    boolean mayHaveStepped(long timestampMicros, long monotonicMicros) {
        return isMonotonicByDefault
                && hasFallen(timestampMicros)
                && hasPipelined()
                && !isTimely(timestampMicros, monotonicMicros)
                && estimateDelayMicros(timestampMicros, monotonicMicros) <= ClusterClock.TOLERANCE_MICROS;
    }

    /** Returns whether the request's apparent delay is less than any step of a clock. */
    boolean isTimely(long timestampMicros, long monotonicMicros) {
        return estimateDelayMicros(timestampMicros, monotonicMicros) <= MAX_SEQUENTIAL_DELAY_MICROS;
    }

    /**
     * Returns the issue time of the request that was just added, which arrived at {@code clusterMicros}.
     *
     * @param isClockSteady whether a request that {@link #isTimely} has followed it
     */
    IssueTime estimateIssueTime(long timestampMicros, long monotonicMicros, long clusterMicros, boolean isClockSteady) {
        long delayMicros = estimateDelayMicros(timestampMicros, monotonicMicros);
        if (delayMicros > MAX_KNOWN_DELAY_MICROS && timestampMicros < clusterMicros - MAX_KNOWN_DELAY_MICROS) {
            return IssueTime.UNKNOWN;
        }
        boolean followsStep = hasFallen(timestampMicros)
                && !(isMonotonicByDefault && (isClockSteady || isTimely(timestampMicros, monotonicMicros)));
        long maxDelayMicros = hasPipelined() ? ClusterClock.TOLERANCE_MICROS : MAX_SEQUENTIAL_DELAY_MICROS;
        if (followsStep || delayMicros < 0 || delayMicros > maxDelayMicros) {
            return new IssueTime(clusterMicros, 0);
        }
        long issueMicros = clusterMicros - delayMicros;
        return new IssueTime(issueMicros, computeUncertaintyMicros(issueMicros - timestampMicros));
    }

    /** As {@link #estimateIssueTime}, for any delay. Returns 0 before the first answer, because all requests so far may share a delay. */
    long estimateSteadyIssueMicros(long timestampMicros, long monotonicMicros, long clusterMicros) {
        return getMaxAnsweredMicros() != Long.MIN_VALUE
                ? clusterMicros - estimateDelayMicros(timestampMicros, monotonicMicros)
                : 0;
    }

    /**
     * On a busy machine, even the least latency of a connection can exceed a whole write on another.
     *
     * @param clockLagMicros by how much the client's clock seems to be slow. On a cold node, all of that can be latency
     */
    private int computeUncertaintyMicros(long clockLagMicros) {
        if (!hasSingleClock) {
            return MIN_UNCERTAINTY_MICROS;
        }
        if (isMonotonicByDefault) {
            boolean mayBeLatency =
                    hasPipelined() && clockLagMicros > 0 && clockLagMicros <= ClusterClock.TOLERANCE_MICROS;
            return (int) (MAX_SEQUENTIAL_DELAY_MICROS + (mayBeLatency ? clockLagMicros : 0));
        }
        return hasPipelined() ? uncertaintyMicros : MIN_UNCERTAINTY_MICROS;
    }

    private long estimateDelayMicros(long timestampMicros, long monotonicMicros) {
        return monotonicMicros
                - timestampMicros
                - Math.min(currentWindow.minOffsetMicros, previousWindow.minOffsetMicros);
    }

    /** Returns whether a request with a higher timestamp has been answered. */
    boolean hasFallen(long timestampMicros) {
        return timestampMicros < getMaxAnsweredMicros();
    }

    private long getMaxAnsweredMicros() {
        return Math.max(currentWindow.maxAnsweredTimestampMicros, previousWindow.maxAnsweredTimestampMicros);
    }

    private boolean hasPipelined() {
        return currentWindow.hasPipelined || previousWindow.hasPipelined;
    }

    private void countSample(long monotonicMicros) {
        nextSampleMicros = monotonicMicros + SAMPLE_INTERVAL_MICROS;
        uncertaintyMicros = Math.max(MIN_UNCERTAINTY_MICROS, uncertaintyMicros / 2);
        if (currentWindow.sampleCount >= MIN_WINDOW_SAMPLE_COUNT
                && monotonicMicros - currentWindow.startMicros >= MIN_WINDOW_MICROS) {
            previousWindow = currentWindow;
            currentWindow = new Window();
        }
        if (currentWindow.sampleCount++ == 0) {
            currentWindow.startMicros = monotonicMicros;
        }
    }
}
