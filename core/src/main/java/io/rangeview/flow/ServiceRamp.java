package io.rangeview.flow;

import java.util.concurrent.TimeUnit;

/**
 * Raises the work of a shard that returns to a loaded cluster. Cold code is several times slower than compiled code, and only
 * traffic gets it compiled. So each kind of work starts with a small share. Not thread-safe. See journal/design/planned-events.md.
 *
 * <pre>
 * progress    the shard
 * 0           only follows
 * 1/8 to 5/8  accepts from none to all of its leaderships
 * 1/2         accepts clients
 * 1           is warm, and another node may stop
 * </pre>
 */
public final class ServiceRamp {
    static final long MIN_DURATION_NANOS = TimeUnit.SECONDS.toNanos(8);

    /** The duration on a node that is busy throughout. */
    static final long MAX_DURATION_NANOS = TimeUnit.SECONDS.toNanos(64);

    private static final double LEADERSHIP_START = 0.125;
    private static final double LEADERSHIP_END = 0.625;
    private static final double CLIENT_START = 0.5;

    private double progress;

    /** @param isBusy whether the JIT compiler or a backlog has occupied the node during {@code elapsedNanos} */
    public void advance(long elapsedNanos, boolean isBusy) {
        progress = Math.min(1, progress + (double) elapsedNanos / (isBusy ? MAX_DURATION_NANOS : MIN_DURATION_NANOS));
    }

    public void restart() {
        progress = 0;
    }

    public void finish() {
        progress = 1;
    }

    public boolean isFinished() {
        return progress == 1;
    }

    public boolean acceptsClients() {
        return progress >= CLIENT_START;
    }

    public int getLeadershipPercent() {
        return Math.clamp(
                Math.round(100 * (progress - LEADERSHIP_START) / (LEADERSHIP_END - LEADERSHIP_START)), 0, 100);
    }
}
