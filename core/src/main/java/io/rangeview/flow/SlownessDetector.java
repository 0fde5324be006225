package io.rangeview.flow;

import java.util.concurrent.TimeUnit;

/**
 * Decides from periodic samples whether this node is slow. Slowness is relative, so a cluster that is overloaded everywhere
 * has no slow node. Not thread-safe.
 *
 * <pre>
 * healthy -> slow   in 6 of the last 8 samples, the delay matters to clients and is 4 times that of the peers
 * slow -> healthy   that has not been so for the recovery interval
 * </pre>
 *
 * <p>A slow node may look healthy only because it has handed over its work. So the recovery interval doubles each time
 * that the node is slow again soon.
 */
final class SlownessDetector {
    static final long MIN_RECOVERY_NANOS = ServiceLimits.MAX_VIEW_LAG_NANOS;
    static final int MIN_SLOW_RATIO = 4;

    private static final long MAX_RECOVERY_NANOS = TimeUnit.MINUTES.toNanos(5);
    private static final long MIN_SLOW_DELAY_NANOS = ServiceLimits.WRITE_LATENCY_NANOS / 2;
    private static final int WINDOW_MASK = 0xFF;
    private static final int MIN_SLOW_SAMPLE_COUNT = 6;

    /** One bit for each recent sample, set if it was slow. */
    private int slowSamples;

    private boolean isSlow;
    private long lastSlowNanos;
    private long recoveryNanos;

    boolean isSlow() {
        return isSlow;
    }

    void addSample(long nowNanos, long delayNanos, long peerDelayNanos) {
        boolean isSlowSample = delayNanos > Math.max(MIN_SLOW_DELAY_NANOS, MIN_SLOW_RATIO * peerDelayNanos);
        slowSamples = (slowSamples << 1 | (isSlowSample ? 1 : 0)) & WINDOW_MASK;
        long healthyNanos = nowNanos - lastSlowNanos;
        if (Integer.bitCount(slowSamples) >= MIN_SLOW_SAMPLE_COUNT) {
            if (!isSlow) {
                boolean isRepeated = healthyNanos < 3 * recoveryNanos;
                recoveryNanos = Math.clamp(isRepeated ? 2 * recoveryNanos : 0, MIN_RECOVERY_NANOS, MAX_RECOVERY_NANOS);
            }
            isSlow = true;
            lastSlowNanos = nowNanos;
        } else if (healthyNanos >= recoveryNanos) {
            isSlow = false;
        }
    }
}
