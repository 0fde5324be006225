package io.rangeview.protocol;

import io.rangeview.request.IssueTime;
import io.rangeview.runtime.ClusterClock;
import java.util.concurrent.TimeUnit;

/**
 * Estimates from the timestamps of one connection when its requests were issued. Confined to its event loop.
 *
 * <p>A request's arrival time minus its timestamp is the offset of the client's clock plus a latency. The least recent
 * value stands for the offset, and a request's excess over it is the time for which it was delayed. A backward step of the
 * client's clock also looks like a delay, so no delay is assumed if the timestamp is below one that was already
 * answered, or if the delay would exceed a limit. The limit is low for a client that waits for each answer.
 */
final class ClientClock {
    private static final long MIN_WINDOW_MICROS = TimeUnit.SECONDS.toMicros(10);
    private static final int MIN_WINDOW_SAMPLE_COUNT = 8;

    /** The requests of one burst share their delay, so they count as one sample. */
    private static final long SAMPLE_INTERVAL_MICROS = TimeUnit.MILLISECONDS.toMicros(10);

    /** Below the smallest step of ntpd, which is 128 ms. */
    private static final long MAX_SEQUENTIAL_DELAY_MICROS = TimeUnit.MILLISECONDS.toMicros(100);

    /**
     * The uncertainty of a new connection that pipelines. It halves with each sample. A writer that may have several clocks
     * gets none, because their offset would pass for latency, and a later write would lose.
     */
    private static final int MAX_UNCERTAINTY_MICROS = 64_000;

    /** Covers the error of the cluster time, and is less than a commit and the two hops to and from a client. */
    private static final int MIN_UNCERTAINTY_MICROS = 500;

    /** A stalled generator adds 1 for each request of its session. The Python driver needs longer to issue a request. */
    private static final long MAX_STALLED_STEP_MICROS = 10;

    /** Above the drivers' heartbeat intervals, and below the two minutes for which a range remembers a write. */
    static final long MAX_SILENCE_MICROS = TimeUnit.SECONDS.toMicros(100);

    private Window currentWindow = new Window();
    private Window previousWindow = new Window();
    private long nextSampleMicros = Long.MIN_VALUE;
    private int uncertaintyMicros = 2 * MAX_UNCERTAINTY_MICROS;
    private int unansweredCount;
    private boolean hasSingleClock;
    private boolean isOffsetConfirmed;
    private boolean hasTimelyRequest;
    private long lastTimestampMicros;
    private long lastArrivalMicros;
    private long lastFrameMicros = Long.MIN_VALUE;
    private long silenceEndMicros;
    private long firstArrivalMicros = Long.MAX_VALUE;

    /** The least arrival time minus timestamp since the last stalled timestamp, or {@link Long#MIN_VALUE} without one. */
    private long stallOffsetMicros = Long.MIN_VALUE;

    private static final class Window {
        long minOffsetMicros = Long.MAX_VALUE;
        long maxAnsweredTimestampMicros = Long.MIN_VALUE;
        long startMicros;
        int sampleCount;
        boolean hasPipelined;
    }

    /** Notes that the connection's writer is one driver instance, and not an address that several clocks may share. */
    void assumeSingleClock() {
        hasSingleClock = true;
    }

    /**
     * After a fast clock is corrected, a monotonic generator stalls until the clock has caught up. Timestamps in the future that barely
     * advance therefore show a new offset, and no delay. A silence of over 2 s may hide a delay, and so remains one.
     *
     * <p>Call this before {@link #addRequest}, unless the request may be of one burst with its predecessor.
     *
     * @param ageMicros this node's time minus {@code timestampMicros}
     */
    void detectStall(long timestampMicros, long monotonicMicros, long ageMicros) {
        long stepMicros = timestampMicros - lastTimestampMicros;
        if (ageMicros < 0
                && stepMicros > 0
                && stepMicros <= MAX_STALLED_STEP_MICROS
                && estimateDelayWithoutStallMicros(timestampMicros, monotonicMicros) <= ClusterClock.TOLERANCE_MICROS) {
            stallOffsetMicros = monotonicMicros - timestampMicros;
        }
    }

    /** Records a request that arrived at {@code monotonicMicros} of this node. */
    void addRequest(long timestampMicros, long monotonicMicros) {
        isOffsetConfirmed = isOffsetConfirmed || isArrivingInRealTime(timestampMicros, monotonicMicros);
        recordFrame(monotonicMicros);
        lastTimestampMicros = timestampMicros;
        lastArrivalMicros = monotonicMicros;
        firstArrivalMicros = Math.min(firstArrivalMicros, monotonicMicros);
        if (monotonicMicros >= nextSampleMicros) {
            countSample(monotonicMicros);
        }
        currentWindow.minOffsetMicros = Math.min(currentWindow.minOffsetMicros, monotonicMicros - timestampMicros);
        stallOffsetMicros = Math.min(stallOffsetMicros, monotonicMicros - timestampMicros);
        currentWindow.hasPipelined |= unansweredCount++ > 0;
    }

    /** Records the arrival of a request, or of a heartbeat. */
    void recordFrame(long monotonicMicros) {
        if (lastFrameMicros < monotonicMicros - MAX_SILENCE_MICROS) {
            silenceEndMicros = monotonicMicros;
        }
        lastFrameMicros = monotonicMicros;
    }

    /** Returns the arrival time of the last frame that had no predecessor within {@link #MAX_SILENCE_MICROS}. */
    long getSilenceEndMicros() {
        return silenceEndMicros;
    }

    /** Notes that the request that was just added belongs to no backlog. */
    void confirmOffset() {
        isOffsetConfirmed = true;
        hasTimelyRequest = true;
    }

    /** Returns whether {@link #confirmOffset} was called. Unlike {@link #isOffsetConfirmed}, no backlog satisfies it by chance. */
    boolean hasTimelyRequest() {
        return hasTimelyRequest;
    }

    /** Returns false while all requests may be a backlog, whose delay {@link #estimateDelayMicros} would omit. */
    boolean isOffsetConfirmed() {
        return isOffsetConfirmed;
    }

    long getFirstArrivalMicros() {
        return firstArrivalMicros;
    }

    void addAnswer(long timestampMicros) {
        unansweredCount--;
        currentWindow.maxAnsweredTimestampMicros = Math.max(currentWindow.maxAnsweredTimestampMicros, timestampMicros);
    }

    /** Returns the apparent delay of the request that was just added. */
    long estimateDelayMicros(long timestampMicros, long monotonicMicros) {
        return monotonicMicros
                - timestampMicros
                - Math.min(currentWindow.minOffsetMicros, previousWindow.minOffsetMicros);
    }

    /** As {@link #estimateDelayMicros}, without the part that {@link #detectStall} has explained. */
    long estimateDelayWithoutStallMicros(long timestampMicros, long monotonicMicros) {
        long delayMicros = estimateDelayMicros(timestampMicros, monotonicMicros);
        return stallOffsetMicros == Long.MIN_VALUE
                ? delayMicros
                : Math.min(delayMicros, monotonicMicros - timestampMicros - stallOffsetMicros);
    }

    /** Returns the issue time of the request that was just added, which arrived at {@code clusterMicros}. */
    IssueTime estimateIssueTime(long timestampMicros, long monotonicMicros, long clusterMicros) {
        long delayMicros = estimateDelayMicros(timestampMicros, monotonicMicros);
        if (delayMicros > LateRequestDetector.MAX_DELAY_MICROS
                && timestampMicros < clusterMicros - LateRequestDetector.MAX_DELAY_MICROS) {
            return IssueTime.UNKNOWN;
        }
        boolean hasFallen = timestampMicros
                < Math.max(currentWindow.maxAnsweredTimestampMicros, previousWindow.maxAnsweredTimestampMicros);
        boolean hasPipelined = currentWindow.hasPipelined || previousWindow.hasPipelined;
        long maxDelayMicros = hasPipelined ? ClusterClock.TOLERANCE_MICROS : MAX_SEQUENTIAL_DELAY_MICROS;
        if (hasFallen || delayMicros < 0 || delayMicros > maxDelayMicros) {
            return new IssueTime(clusterMicros, 0);
        }
        return new IssueTime(
                clusterMicros - delayMicros,
                hasPipelined && hasSingleClock ? uncertaintyMicros : MIN_UNCERTAINTY_MICROS);
    }

    /** A backlog arrives at once, whereas a sequential client's requests are as far apart as their timestamps. */
    private boolean isArrivingInRealTime(long timestampMicros, long monotonicMicros) {
        long intervalMicros = monotonicMicros - lastArrivalMicros;
        return currentWindow.sampleCount > 0
                && unansweredCount == 0
                && Math.abs(timestampMicros - lastTimestampMicros - intervalMicros) < intervalMicros / 8;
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
