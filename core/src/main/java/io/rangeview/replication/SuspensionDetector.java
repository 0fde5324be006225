package io.rangeview.replication;

import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Detects that this node's monotonic clock has missed time. Its machine was then suspended, or reverted to a snapshot that includes memory, and
 * the node cannot tell which. The clock continues while only the process is paused, so that is not detected.
 *
 * <p>The peers share a <em>running time</em>, which no wall clock affects. It starts at a node's first contact, advances with its monotonic clock, and rises to
 * each later one that a peer states. That absorbs drift in small steps, and a delayed batch has no effect. Every Raft batch carries it, so the check precedes each quorum.
 */
final class SuspensionDetector {
    private static final long MIN_SUSPENSION_MILLIS = TimeUnit.SECONDS.toMillis(1);

    /** Linux lets a time daemon change a clock's rate by about a tenth. */
    private static final int MAX_RATE_ERROR_DIVISOR = 8;

    private final LongSupplier monotonicNanosSupplier;
    private final Runnable listener;
    private boolean hasContact;
    private long lastContactMillis;
    /** The running time minus the monotonic clock. */
    private long offsetMillis;

    SuspensionDetector(LongSupplier monotonicNanosSupplier, Runnable listener) {
        this.monotonicNanosSupplier = monotonicNanosSupplier;
        this.listener = listener;
    }

    /** Returns nothing before the first contact. */
    OptionalLong getRunningMillis() {
        return hasContact ? OptionalLong.of(offsetMillis + getMonotonicMillis()) : OptionalLong.empty();
    }

    /** Starts the running time after a batch that had none. */
    void recordContact() {
        if (!hasContact) {
            checkPeerTime(0);
        }
    }

    void checkPeerTime(long runningMillis) {
        long nowMillis = getMonotonicMillis();
        // Both nodes have rounded down. Without the margin, each exchange could advance the time by a millisecond.
        long peerOffsetMillis = Math.max(0, runningMillis - 1) - nowMillis;
        long leadMillis = hasContact ? peerOffsetMillis - offsetMillis : 0;
        if (leadMillis >= 0) {
            offsetMillis = peerOffsetMillis;
            hasContact = true;
        }
        // While no peer was heard, drift can have added up.
        long maxDriftMillis = (nowMillis - lastContactMillis) / MAX_RATE_ERROR_DIVISOR;
        lastContactMillis = nowMillis;
        if (leadMillis >= Math.max(MIN_SUSPENSION_MILLIS, maxDriftMillis)) {
            listener.run();
        }
    }

    private long getMonotonicMillis() {
        return Math.floorDiv(monotonicNanosSupplier.getAsLong(), TimeUnit.MILLISECONDS.toNanos(1));
    }
}
