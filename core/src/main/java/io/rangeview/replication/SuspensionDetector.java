package io.rangeview.replication;

import io.rangeview.runtime.ClusterClock;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2LongHashMap;

/**
 * Detects that this node's monotonic clock has missed time. Its machine was then suspended, or reverted to a snapshot that includes memory, and
 * the node cannot tell which. The clock continues while only the process is paused, so that is not detected.
 *
 * <p>Every Raft batch carries its sender's cluster time, so the check precedes each quorum. An offset is a cluster time minus the monotonic clock.
 * A delayed batch only lowers it.
 */
final class SuspensionDetector {
    private static final long MIN_SUSPENSION_MICROS = TimeUnit.SECONDS.toMicros(1);
    private static final long NO_OFFSET = Long.MIN_VALUE;

    private final ClusterClock clock;
    private final Runnable listener;
    /** The offsets of the peers that are ahead of this node's cluster time, so that one suspension counts once. */
    private final Long2LongHashMap leadingOffsetsByPeerId = new Long2LongHashMap(NO_OFFSET);

    private long ownOffsetMicros = NO_OFFSET;

    SuspensionDetector(ClusterClock clock, Runnable listener) {
        this.clock = clock;
        this.listener = listener;
    }

    /** Detects a suspension that the clock synchronization has corrected before any batch showed it. */
    void checkOwnTime() {
        if (!clock.hasAgreement()) {
            return;
        }
        long offsetMicros = clock.getOffsetMicros() + clock.getUncertaintyMicros();
        if (offsetMicros == ownOffsetMicros) {
            return;
        }
        boolean isSuspended = isAheadOfKnownOffsets(offsetMicros);
        ownOffsetMicros = offsetMicros;
        leadingOffsetsByPeerId.values().removeIfLong(peerOffset -> peerOffset - offsetMicros < MIN_SUSPENSION_MICROS);
        if (isSuspended) {
            listener.run();
        }
    }

    void checkPeerTime(long peerId, long timeMicros) {
        long offsetMicros = timeMicros - clock.getMonotonicMicros();
        if (ownOffsetMicros != NO_OFFSET && offsetMicros - ownOffsetMicros >= MIN_SUSPENSION_MICROS) {
            boolean isSuspended = isAheadOfKnownOffsets(offsetMicros);
            leadingOffsetsByPeerId.put(peerId, Math.max(offsetMicros, leadingOffsetsByPeerId.get(peerId)));
            if (isSuspended) {
                listener.run();
            }
        }
    }

    void removePeer(long peerId) {
        leadingOffsetsByPeerId.remove(peerId);
    }

    private boolean isAheadOfKnownOffsets(long offsetMicros) {
        return ownOffsetMicros != NO_OFFSET
                && offsetMicros - leadingOffsetsByPeerId.values().stream().reduce(ownOffsetMicros, Math::max)
                        >= MIN_SUSPENSION_MICROS;
    }
}
