package io.rangeview.flow;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Decides from periodic samples whether this shard is slow. Slowness is relative, so a cluster that is overloaded everywhere
 * has no slow node. Not thread-safe.
 *
 * <p>It is a cumulative sum test. Each sample adds the binary logarithm of the ratio of its delay to the tolerated one, which is 2.5 times the peers' typical
 * delay. So a node with 10 times their delay is slow after 6 samples and one with 4 times after 18, and noise that only sometimes exceeds the tolerance cancels out.
 *
 * <pre>
 * healthy -> slow   the sum reaches its maximum
 * slow -> healthy   it has not done so for the recovery interval, although only 1.5 times the peers' delay is tolerated
 * </pre>
 *
 * <p>A slow node may look healthy only because it has handed over its work. So the recovery interval doubles each time
 * that the node is slow again soon.
 */
final class SlownessDetector {
    static final long MIN_RECOVERY_NANOS = ServiceLimits.MAX_VIEW_LAG_NANOS;

    private static final long MAX_RECOVERY_NANOS = TimeUnit.MINUTES.toNanos(5);
    private static final long MIN_SLOW_DELAY_NANOS = ServiceLimits.WRITE_LATENCY_NANOS / 2;
    private static final double HEALTHY_TOLERANCE_FACTOR = 2.5;
    private static final double SLOW_TOLERANCE_FACTOR = 1.5;
    private static final double MIN_INCREMENT = -1;
    private static final double MAX_INCREMENT = 2;

    /** A stall of under six samples makes no node with idle CPU time slow. */
    private static final double MAX_SUM = 6 * MAX_INCREMENT;

    /**
     * A queue in front of saturated CPUs does not end as a stall of the disk does, and grows to the clients' timeout within about a second. It
     * also delays the samples. So each such interval between two samples counts as one.
     */
    private static final long STARVED_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

    /** The latest comes first. */
    private final long[] recentDelaysNanos = new long[8];

    private long typicalDelayNanos;
    private double sum;
    private long lastSampleNanos;
    private boolean wasToleranceExceeded;
    private boolean isSlow;
    private long lastSlowNanos;
    private long recoveryNanos;

    boolean isSlow() {
        return isSlow;
    }

    /**
     * Returns the delay with which peers compare theirs: the median of the recent samples. It follows a rise after two samples, so that an
     * overload of all nodes makes none slow.
     */
    long getTypicalDelayNanos() {
        return typicalDelayNanos;
    }

    boolean exceedsTolerance(long delayNanos, long peerDelayNanos) {
        return delayNanos > computeToleratedNanos(peerDelayNanos);
    }

    /**
     * @param peerDelayNanos a {@link #getTypicalDelayNanos}
     * @param isCpuSaturated is asked only about samples that exceed the tolerance, and the first of those only starts its measurement
     */
    void addSample(long nowNanos, long delayNanos, long peerDelayNanos, BooleanSupplier isCpuSaturated) {
        double ratio = Math.max(1, delayNanos) / computeToleratedNanos(peerDelayNanos);
        double increment = Math.clamp(StrictMath.log(ratio) / StrictMath.log(2), MIN_INCREMENT, MAX_INCREMENT);
        boolean isStarved = increment > 0 && isCpuSaturated.getAsBoolean() && wasToleranceExceeded;
        double weight = isStarved ? (double) (nowNanos - lastSampleNanos) / STARVED_SAMPLE_NANOS : 1;
        sum = Math.clamp(sum + weight * increment, 0, MAX_SUM);
        lastSampleNanos = nowNanos;
        wasToleranceExceeded = increment > 0;
        long healthyNanos = nowNanos - lastSlowNanos;
        if (sum == MAX_SUM) {
            if (!isSlow) {
                boolean isRepeated = healthyNanos < 3 * recoveryNanos;
                recoveryNanos = Math.clamp(isRepeated ? 2 * recoveryNanos : 0, MIN_RECOVERY_NANOS, MAX_RECOVERY_NANOS);
            }
            isSlow = true;
            lastSlowNanos = nowNanos;
        } else if (healthyNanos > recoveryNanos) {
            isSlow = false;
        }
    }

    private double computeToleratedNanos(long peerDelayNanos) {
        double factor = isSlow ? SLOW_TOLERANCE_FACTOR : HEALTHY_TOLERANCE_FACTOR;
        return Math.max((double) MIN_SLOW_DELAY_NANOS, factor * peerDelayNanos);
    }

    /** Call it once for each sample. */
    void updateTypicalDelay(long delayNanos) {
        System.arraycopy(recentDelaysNanos, 0, recentDelaysNanos, 1, recentDelaysNanos.length - 1);
        recentDelaysNanos[0] = delayNanos;
        long[] sortedNanos = recentDelaysNanos.clone();
        Arrays.sort(sortedNanos);
        typicalDelayNanos = Math.max(sortedNanos[sortedNanos.length / 2], Math.min(delayNanos, recentDelaysNanos[1]));
    }
}
