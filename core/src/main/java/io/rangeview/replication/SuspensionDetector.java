package io.rangeview.replication;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Detects that this node's monotonic clock has missed time. Its machine was then suspended, or reverted to a snapshot that includes memory, and
 * the node cannot tell which. The clock continues while only the process is paused, so that is not detected.
 *
 * <p>The peers share a <em>running time</em>, which no wall clock affects. It starts at a node's first contact, advances with its monotonic clock, and rises to
 * each later one that a peer states. That absorbs drift in small steps, and a delayed batch has no effect. Every Raft batch carries it, so the check precedes each quorum.
 *
 * <p>Nodes that restart together start a new time, so only times of one origin are compared. When two origins meet, the later time replaces the other.
 */
final class SuspensionDetector {
    private static final long MIN_SUSPENSION_MILLIS = TimeUnit.SECONDS.toMillis(1);

    /** Linux lets a time daemon change a clock's rate by about a tenth. */
    private static final int MAX_RATE_ERROR_DIVISOR = 8;

    /** Of two origins whose times differ by less, the one with the higher id remains, because delays hide which time is later. */
    private static final long MAX_TIE_MILLIS = 200;

    private static final int ORIGIN_ID_COUNT = 1 << 21;

    record RunningTime(long millis, long originId) {}

    private final LongSupplier monotonicNanosSupplier;
    private final Runnable listener;
    private boolean hasContact;
    private long originId;
    private long lastContactMillis;
    /** The running time minus the monotonic clock. */
    private long offsetMillis;

    SuspensionDetector(LongSupplier monotonicNanosSupplier, Runnable listener) {
        this.monotonicNanosSupplier = monotonicNanosSupplier;
        this.listener = listener;
    }

    /** Returns null before the first contact. */
    @Nullable
    RunningTime findRunningTime() {
        return hasContact ? new RunningTime(offsetMillis + getMonotonicMillis(), originId) : null;
    }

    /** Starts the running time after a batch that had none. */
    void recordContact() {
        if (!hasContact) {
            checkPeerTime(new RunningTime(0, Math.floorMod(monotonicNanosSupplier.getAsLong(), ORIGIN_ID_COUNT)));
        }
    }

    void checkPeerTime(RunningTime peerTime) {
        long nowMillis = getMonotonicMillis();
        // Both nodes have rounded down. Without the margin, each exchange could advance the time by a millisecond.
        long peerOffsetMillis = Math.max(0, peerTime.millis() - 1) - nowMillis;
        long leadMillis = hasContact ? peerOffsetMillis - offsetMillis : 0;
        boolean hasSameOrigin = peerTime.originId() == originId;
        if (!hasContact || leadMillis > MAX_TIE_MILLIS) {
            originId = peerTime.originId();
        } else if (leadMillis >= -MAX_TIE_MILLIS) {
            originId = Math.max(originId, peerTime.originId());
        }
        if (leadMillis >= 0) {
            offsetMillis = peerOffsetMillis;
            hasContact = true;
        }
        // While no peer was heard, drift can have added up.
        long maxDriftMillis = (nowMillis - lastContactMillis) / MAX_RATE_ERROR_DIVISOR;
        lastContactMillis = nowMillis;
        if (hasSameOrigin && leadMillis >= Math.max(MIN_SUSPENSION_MILLIS, maxDriftMillis)) {
            listener.run();
        }
    }

    private long getMonotonicMillis() {
        return Math.floorDiv(monotonicNanosSupplier.getAsLong(), TimeUnit.MILLISECONDS.toNanos(1));
    }
}
