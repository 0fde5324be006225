package io.rangeview.view.subscriber;

import static java.util.Objects.requireNonNull;

import io.rangeview.runtime.ShardRuntime;
import io.rangeview.view.stream.ProbeStamp;
import io.rangeview.view.stream.StreamTiming;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A segment group's feed as its subscriber sees it, the group's proof, and the history by which it chooses its next source.
 *
 * <pre>
 * INACTIVE  -> JOINING   a source was chosen
 * JOINING   -> QUEUED    Queued, or a copy or catch-up frame
 * JOINING, QUEUED -> LIVE   Live
 * LIVE      -> COVERED   the stream's latest proof does not except the base range
 * COVERED   -> LIVE      the stream's latest proof excepts it
 * any       -> INACTIVE  a rejection, a timeout, the end of the stream, or a change of the group
 * </pre>
 *
 * While it is {@code COVERED}, its proof is the stream's. It leaves that stage with the stream's stamp of that moment, which
 * remains true whatever follows, because a group's cursor only advances.
 */
final class Subscription {
    private static final long JOIN_TIMEOUT_NANOS = StreamTiming.PROBE_INTERVAL_NANOS;
    private static final long CATCH_UP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long SHORT_CATCH_UP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_TIMEOUT_FACTOR = 4;
    /** By then a source that has just started has the deltas after any live cursor. */
    private static final long MIN_PAIRING_DELAY_NANOS =
            StreamTiming.CURSOR_INTERVAL_NANOS + StreamTiming.PROBE_INTERVAL_NANOS;

    private static final long MAX_PAIRING_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

    private Stage stage = Stage.INACTIVE;
    private long sourceId = ShardRuntime.NO_NODE;
    private int feedNumber;
    private @Nullable ProbeStamp ownProof;
    private @Nullable ProbeStamp partialProof;
    private @Nullable ProbeStamp fencedProof;
    private @Nullable StreamProof streamProof;
    private long lastProgressNanos;
    private int failureCount;
    private int slotOffset;
    private long catchUpTimeoutNanos = CATCH_UP_TIMEOUT_NANOS;
    private long pairingDelayNanos = MIN_PAIRING_DELAY_NANOS;
    private long pairingDelayStartNanos;
    private Set<Long> trimmedSourceIds = Set.of();

    enum Stage {
        INACTIVE,
        JOINING,
        QUEUED,
        LIVE,
        COVERED
    }

    Stage getStage() {
        return stage;
    }

    boolean isActive() {
        return stage != Stage.INACTIVE;
    }

    boolean isLive() {
        return stage == Stage.LIVE || stage == Stage.COVERED;
    }

    long getSourceId() {
        return sourceId;
    }

    int getFeedNumber() {
        return feedNumber;
    }

    /** Returns the latest proof since the node started, complete or partial, or null. */
    @Nullable
    ProbeStamp getProof() {
        return selectLater(partialProof, getSerialProof());
    }

    /** Returns the latest proof that includes the parts of unfinished batches, or null. */
    @Nullable
    ProbeStamp getSerialProof() {
        return selectLater(fencedProof, getCompleteProof());
    }

    private static @Nullable ProbeStamp selectLater(@Nullable ProbeStamp first, @Nullable ProbeStamp second) {
        return first != null && (second == null || first.isAfter(second)) ? first : second;
    }

    /** As {@link #getSerialProof}, but a leader has confirmed it, so it also proves expiries. */
    @Nullable
    ProbeStamp getCompleteProof() {
        return streamProof == null ? ownProof : streamProof.getStamp();
    }

    /** Returns the proof that covers this subscription, or null if its stage is not {@code COVERED}. */
    @Nullable
    StreamProof getStreamProof() {
        return streamProof;
    }

    /** Returns the number of subscriptions that have failed since one made progress. */
    int getFailureCount() {
        return failureCount;
    }

    /** Returns how many slots after the paired one the next source is. */
    int getSlotOffset() {
        return slotOffset;
    }

    void start(long newSourceId, int newFeedNumber, long nowNanos) {
        changeStage(stage == Stage.INACTIVE, Stage.JOINING);
        sourceId = newSourceId;
        feedNumber = newFeedNumber;
        pairingDelayStartNanos = nowNanos;
        lastProgressNanos = nowNanos;
    }

    void markQueued() {
        changeStage(stage == Stage.JOINING || stage == Stage.QUEUED, Stage.QUEUED);
    }

    void recordBulkFrame(long nowNanos) {
        markQueued();
        lastProgressNanos = nowNanos;
        recordSuccess();
    }

    void markLive(long nowNanos) {
        changeStage(stage == Stage.JOINING || stage == Stage.QUEUED, Stage.LIVE);
        catchUpTimeoutNanos = CATCH_UP_TIMEOUT_NANOS;
        lastProgressNanos = nowNanos;
    }

    /** Takes a proof of the stream that does not except this feed, and follows {@code latest} if that has the same stamp. */
    void addProof(ProbeStamp stamp, StreamProof latest) {
        if (ownProof != null && ownProof.isAfter(stamp)) {
            return;
        }
        boolean isLatest = stamp.equals(latest.getStamp());
        changeStage(stage == Stage.LIVE, isLatest ? Stage.COVERED : Stage.LIVE);
        ownProof = stamp;
        recordTimelyProof(stamp, latest.getStamp());
        if (isLatest) {
            streamProof = latest;
            partialProof = null;
            fencedProof = null;
            recordSuccess();
        }
    }

    /** Every source would wait for the same batches or leader, so this counts as progress. */
    void addPartialProof(ProbeStamp stamp, boolean hasParts, ProbeStamp latestStamp) {
        if (hasParts) {
            fencedProof = selectLater(stamp, fencedProof);
        }
        if (partialProof == null || stamp.isAfter(partialProof)) {
            partialProof = stamp;
            recordTimelyProof(stamp, latestStamp);
        }
    }

    private void recordTimelyProof(ProbeStamp stamp, ProbeStamp latestStamp) {
        long latestNanos = latestStamp.monotonicNanos();
        if (latestNanos - stamp.monotonicNanos() < StreamTiming.MAX_PROOF_DELAY_NANOS
                && latestNanos - lastProgressNanos > 0) {
            lastProgressNanos = latestNanos;
        }
    }

    /** Keeps the stream's current stamp, and takes no later one from it. */
    void removeCoverage() {
        changeStage(stage == Stage.COVERED, Stage.LIVE);
        ownProof = requireNonNull(streamProof).getStamp();
        streamProof = null;
        lastProgressNanos = ownProof.monotonicNanos();
    }

    void stop() {
        if (stage == Stage.COVERED) {
            removeCoverage();
        }
        stage = Stage.INACTIVE;
        sourceId = ShardRuntime.NO_NODE;
    }

    /** Makes the proof of an inactive subscription no newer than {@code other}, because its group has gained segments. */
    void limitProof(ProbeStamp other) {
        changeStage(stage == Stage.INACTIVE, Stage.INACTIVE);
        ownProof = requireNonNull(ownProof).combineOldest(other);
        partialProof = null;
        fencedProof = null;
    }

    /**
     * Makes the next catch-up leave a source that does not serve it promptly. The segments of a peer copy need one if their source is late, so a slow
     * source would queue those of a whole restore.
     */
    void shortenCatchUpTimeout() {
        catchUpTimeoutNanos = SHORT_CATCH_UP_TIMEOUT_NANOS;
    }

    /** A shortened timeout doubles instead of counting as a failure, so the catch-up ends however long all queues are. */
    void recordFailure() {
        if (stage == Stage.QUEUED && catchUpTimeoutNanos < CATCH_UP_TIMEOUT_NANOS) {
            catchUpTimeoutNanos = Math.min(2 * catchUpTimeoutNanos, CATCH_UP_TIMEOUT_NANOS);
        } else {
            failureCount++;
        }
        slotOffset++;
    }

    void resetSlotOffset() {
        slotOffset = 0;
    }

    boolean hasTrimmedSource() {
        return !trimmedSourceIds.isEmpty();
    }

    /** Records that the source's change log is too short, and returns whether that is so for all of {@code sourceIds}. */
    boolean recordTrimmedSource(List<Long> sourceIds) {
        trimmedSourceIds = new HashSet<>(trimmedSourceIds);
        trimmedSourceIds.add(sourceId);
        return trimmedSourceIds.containsAll(sourceIds);
    }

    /**
     * Returns whether the source has failed this feed although it has answered a probe sent at {@code provenNanos}. That time stands
     * still while the stream's events wait for this node, so its own backlog moves no feed. A copy may wait for its turn.
     *
     * <p>The timeout grows with failures, in case all sources are slow. A source that {@code isLeaderless} is not slow, and another replica may be a
     * fenced survivor, so only a catch-up waits longer there.
     */
    boolean hasTimedOut(long provenNanos, boolean isCopying, boolean isLeaderless) {
        long timeoutNanos = switch (stage) {
            case JOINING -> JOIN_TIMEOUT_NANOS;
            case QUEUED -> isCopying ? 0 : catchUpTimeoutNanos;
            case LIVE -> StreamTiming.PROOF_TIMEOUT_NANOS;
            case INACTIVE, COVERED -> 0;
        };
        int factor = isLeaderless && stage != Stage.QUEUED ? 1 : Math.min(failureCount + 1, MAX_TIMEOUT_FACTOR);
        return timeoutNanos > 0 && provenNanos - lastProgressNanos >= timeoutNanos * factor;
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

    private void recordSuccess() {
        failureCount = 0;
        trimmedSourceIds = Set.of();
        if (slotOffset == 0) {
            pairingDelayNanos = MIN_PAIRING_DELAY_NANOS;
        }
    }

    private void changeStage(boolean isAllowed, Stage nextStage) {
        if (!isAllowed) {
            throw new IllegalStateException("feed " + feedNumber + " cannot go from " + stage + " to " + nextStage);
        }
        stage = nextStage;
    }
}
