package io.rangeview.view.subscriber;

import io.rangeview.runtime.ShardRuntime;
import io.rangeview.view.stream.SubscriberMessage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** A segment group's current subscription, if it has one, and the history by which it chooses its next source. */
final class Subscription {
    private static final long FIRST_FRAME_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long PROGRESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int MAX_TIMEOUT_FACTOR = 4;
    private static final long MIN_PAIRING_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long MAX_PAIRING_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

    private long id;
    private long sourceId = ShardRuntime.NO_NODE;
    private long frameCount;
    private long lastProgressNanos;
    private int failureCount;
    private int slotOffset;
    private long pairingDelayNanos = MIN_PAIRING_DELAY_NANOS;
    private long pairingDelayStartNanos;
    private final Set<Long> trimmedSourceIds = new HashSet<>();

    boolean isActive() {
        return sourceId != ShardRuntime.NO_NODE;
    }

    long getId() {
        return id;
    }

    long getSourceId() {
        return sourceId;
    }

    long getFrameCount() {
        return frameCount;
    }

    /** Returns the number of subscriptions that have failed since one made progress. */
    int getFailureCount() {
        return failureCount;
    }

    /** Returns how many slots after the paired one the next source is. */
    int getSlotOffset() {
        return slotOffset;
    }

    void start(long newId, long newSourceId, long nowNanos) {
        id = newId;
        sourceId = newSourceId;
        frameCount = 0;
        pairingDelayStartNanos = nowNanos;
        lastProgressNanos = nowNanos;
    }

    void stop() {
        sourceId = ShardRuntime.NO_NODE;
    }

    /** Counts a frame. Live frames without a timely proof are no progress, because a source that is cut off still sends them. */
    void recordFrame(SubscriberMessage.Frame frame, boolean hasTimelyProof, long nowNanos) {
        frameCount++;
        if (frame.kind() == SubscriberMessage.FrameKind.LIVE && !hasTimelyProof) {
            return;
        }
        lastProgressNanos = nowNanos;
        if (frame.kind() != SubscriberMessage.FrameKind.KEEP_ALIVE) {
            failureCount = 0;
            trimmedSourceIds.clear();
            if (slotOffset == 0) {
                pairingDelayNanos = MIN_PAIRING_DELAY_NANOS;
            }
        }
    }

    void recordFailure() {
        failureCount++;
        slotOffset++;
    }

    /** Records that the source's change log is too short, and returns whether that is so for all of {@code sourceIds}. */
    boolean recordTrimmedSource(List<Long> sourceIds) {
        trimmedSourceIds.add(sourceId);
        return trimmedSourceIds.containsAll(sourceIds);
    }

    /** In a large cluster the request and the first frame may both be deferred, so that frame gets no shorter timeout. */
    boolean hasTimedOut(long nowNanos, boolean isClusterLarge) {
        long timeoutNanos = frameCount == 0 && !isClusterLarge ? FIRST_FRAME_TIMEOUT_NANOS : PROGRESS_TIMEOUT_NANOS;
        return nowNanos - lastProgressNanos >= timeoutNanos * Math.min(failureCount + 1, MAX_TIMEOUT_FACTOR);
    }

    /**
     * Returns whether to try the paired source again, and if so prepares that attempt. {@code isPairReady} must hold for
     * the whole delay, because a node that has just started is reachable before it reports its backlog.
     */
    boolean startPairingIfDue(boolean isPairReady, long nowNanos) {
        if (!isPairReady) {
            pairingDelayStartNanos = nowNanos;
        }
        if (failureCount > 0 || nowNanos - pairingDelayStartNanos < pairingDelayNanos) {
            return false;
        }
        pairingDelayNanos = Math.min(2 * pairingDelayNanos, MAX_PAIRING_DELAY_NANOS);
        slotOffset = 0;
        return true;
    }
}
