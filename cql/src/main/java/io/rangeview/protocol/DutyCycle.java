package io.rangeview.protocol;

import io.netty.util.concurrent.EventExecutor;
import io.rangeview.coordinator.admission.BulkWindow;
import io.rangeview.flow.ServiceLimits;
import java.util.concurrent.TimeUnit;

/**
 * Runs one connection's low-priority requests in small rounds, each followed by a pause in proportion to its duration. All such
 * connections of a node are together busy for a fixed share of the time, whatever their requests cost, and they slow down
 * as the cluster does. Confined to the connection's event loop.
 */
final class DutyCycle {
    /** Rounds run during one part in this many of the time. */
    static final int TIME_SHARE_DIVISOR = 8;

    private final EventExecutor loop;
    private final ClientActivity activity;
    private final Runnable resumeListener;
    private int roundWeight;
    private long roundStartNanos;
    private boolean isPaused;

    DutyCycle(EventExecutor loop, ClientActivity activity, Runnable resumeListener) {
        this.loop = loop;
        this.activity = activity;
        this.resumeListener = resumeListener;
    }

    boolean hasRoom() {
        return !isPaused && roundWeight < BulkWindow.MIN_SIZE;
    }

    void addRequest(int weight) {
        if (roundWeight == 0) {
            roundStartNanos = loop.ticker().nanoTime();
            activity.addRounds(1);
        }
        roundWeight += weight;
    }

    /** Starts the pause of the current round, if there is one. Call this when no request of the connection is running. */
    void finishRound() {
        if (roundWeight == 0 || isPaused) {
            return;
        }
        isPaused = true;
        // A longer round has waited for an election or a timeout, which is no load.
        long durationNanos = Math.min(loop.ticker().nanoTime() - roundStartNanos, ServiceLimits.MAX_QUEUE_DELAY_NANOS);
        long pauseNanos = durationNanos * ((long) TIME_SHARE_DIVISOR * activity.getRoundCount() - 1);
        var _ = loop.schedule(this::endPause, pauseNanos, TimeUnit.NANOSECONDS);
    }

    private void endPause() {
        isPaused = false;
        roundWeight = 0;
        activity.addRounds(-1);
        resumeListener.run();
    }
}
