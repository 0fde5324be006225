package io.rangeview.cluster.time;

import io.rangeview.codec.protobuf.ProtobufMessage;
import io.rangeview.runtime.ClusterClock;

/**
 * What one node knows about the time. In a message the times are since the Unix epoch, and in a {@link ClockVote} they are offsets from
 * the voting node's monotonic clock.
 *
 * @param earliestMicros the cluster time
 * @param latestMicros the latest time that may be right. It equals {@code earliestMicros} unless clocks disagree
 * @param estimateMicros the time by this node's own monotonic clock. Only a majority corrects it, so a difference between two clocks stays visible
 * @param unconfirmedMicros how long ago a majority last confirmed or corrected {@code estimateMicros}
 * @param isSlow whether the {@link DriftMeter} has found that this node's monotonic clock runs slow
 */
record NodeTime(long earliestMicros, long latestMicros, long estimateMicros, long unconfirmedMicros, boolean isSlow)
        implements ProtobufMessage {
    /** Linux lets a time daemon change a clock's rate by about a tenth. */
    private static final int MAX_RATE_ERROR_DIVISOR = 8;

    long getUncertaintyMicros() {
        return latestMicros - earliestMicros;
    }

    /** Returns a lower bound of the true time. A monotonic clock can stop or run fast, but cannot jump ahead. */
    long getMinTrueMicros() {
        return estimateMicros - ClusterClock.TOLERANCE_MICROS - unconfirmedMicros / MAX_RATE_ERROR_DIVISOR;
    }

    NodeTime shiftBy(long micros) {
        return new NodeTime(
                earliestMicros + micros, latestMicros + micros, estimateMicros + micros, unconfirmedMicros, isSlow);
    }

    /** Returns these offsets {@code elapsedMicros} after their vote. */
    NodeTime advanceBy(long elapsedMicros, boolean isNowSlow) {
        return new NodeTime(earliestMicros, latestMicros, estimateMicros, unconfirmedMicros + elapsedMicros, isNowSlow);
    }

    NodeTime clampTo(ClockSample bounds) {
        return new NodeTime(
                bounds.clampOffset(earliestMicros),
                bounds.clampOffset(latestMicros),
                bounds.clampOffset(estimateMicros),
                unconfirmedMicros,
                isSlow);
    }
}
