package io.rangeview.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's cluster time: its monotonic clock plus an offset on which a majority of the cluster's wall clocks agree. A
 * step of this node's wall clock does not move it. Thread-safe.
 *
 * <p>The clock is unsynchronized until the first agreement. It is also unsynchronized from a forward step of the wall
 * clock until the next agreement, because the step can mean that the monotonic clock stopped during a suspension.
 * A recorded pause has the same effect.
 *
 * <p>The package {@code io.rangeview.cluster.time} describes the protocol that sets it.
 */
public final class ClusterClock {
    /** Why a node cannot use an unsynchronized clock, for error messages. */
    public static final String UNSYNCHRONIZED_CAUSE = "has not found a majority of clocks that agree on the time";

    /** Clocks that are further apart than this disagree. */
    public static final long TOLERANCE_MICROS = TimeUnit.SECONDS.toMicros(2);

    /** Bounds the difference between the cluster times of two nodes. */
    public static final long MAX_DIFFERENCE_MICROS = 2 * TOLERANCE_MICROS;

    /**
     * The pause that a node assumes if no other clock confirms its time. It is the default {@code max_staleness} and the default
     * role lease, so that it ends both.
     */
    public static final long UNCONFIRMED_PAUSE_MICROS = TimeUnit.SECONDS.toMicros(8);

    private static final long MIN_STEP_MICROS = TimeUnit.MILLISECONDS.toMicros(500);

    private static final int MAX_PAUSE_COUNT = 8;

    private final Clock localClock;
    private final ReachedSeconds reachedSeconds;
    private volatile List<Pause> pauses = List.of();
    private volatile Supplier<CompletableFuture<OptionalLong>> peerTimeSource =
            () -> CompletableFuture.completedFuture(OptionalLong.empty());
    private volatile LongConsumer failureListener = _ -> {};
    private volatile @Nullable Agreement agreement;
    private volatile long confirmedUntilMicros = Long.MAX_VALUE;

    /** The cluster time and the local wall clock, each minus the monotonic clock, when the majority was asked. */
    private record Agreement(
            long clusterOffsetMicros, long uncertaintyMicros, long wallOffsetMicros, boolean isValid) {}

    /** Time that the monotonic clock missed at some point before it showed {@code detectionNanos}. */
    private record Pause(long detectionNanos, long durationNanos) {}

    public ClusterClock(Clock localClock) {
        this.localClock = localClock;
        this.reachedSeconds = new ReachedSeconds(localClock);
    }

    /** Returns whether {@link #getTimeMicros} may decide an expiry or be stored. */
    public boolean isSynchronized() {
        Agreement latest = agreement;
        return latest != null && latest.isValid() && !hasSteppedSince(latest.wallOffsetMicros());
    }

    /** Returns whether there has been an agreement, so that the time is no longer that of the local wall clock. */
    public boolean hasAgreement() {
        return agreement != null;
    }

    /** Returns the time since the Unix epoch. While clocks disagree, it is the earliest that may be right. */
    public long getTimeMicros() {
        return getOffsetMicros() + getMonotonicMicros();
    }

    /** Returns how far the true time may be after {@link #getTimeMicros}. It is 0 unless clocks disagree and no majority decides. */
    public long getUncertaintyMicros() {
        Agreement latest = agreement;
        return latest == null ? 0 : latest.uncertaintyMicros();
    }

    /** Returns {@link #getUncertaintyMicros}, rounded up. */
    public long getUncertaintySeconds() {
        return Math.ceilDiv(getUncertaintyMicros(), TimeUnit.SECONDS.toMicros(1));
    }

    /**
     * Returns the time that decides expiries: {@link #getTimeMicros}, or the start of a later second that this node or a peer has
     * already used. Every later message of this node carries that second, unless only an unconfirmed clock has reached it.
     */
    public long getCausalTimeMicros() {
        long timeMicros = getTimeMicros();
        reachSecondOf(timeMicros);
        return Math.max(timeMicros, TimeUnit.SECONDS.toMicros(reachedSeconds.getSeconds()));
    }

    /** Returns whether only this node's unconfirmed clock has reached the second of {@link #getCausalTimeMicros}. */
    public boolean isSecondUnconfirmed() {
        return getCausalSeconds() > getReachedSeconds();
    }

    /** Makes all later messages of this node carry the current second. */
    public void reachCurrentSecond() {
        reachSecondOf(getTimeMicros());
    }

    /** Lets this node's own time raise {@link #getReachedSeconds} only until the monotonic clock shows {@code monotonicMicros}. */
    public void setConfirmedUntil(long monotonicMicros) {
        confirmedUntilMicros = monotonicMicros;
    }

    private void reachSecondOf(long timeMicros) {
        long offsetMicros = getOffsetMicros();
        long seconds = TimeUnit.MICROSECONDS.toSeconds(
                offsetMicros + Math.min(timeMicros - offsetMicros, confirmedUntilMicros));
        long lastSeconds = reachedSeconds.getSeconds();
        if (hasAgreement() && (lastSeconds < seconds || lastSeconds > ReachedSeconds.computeMaxSeconds(timeMicros))) {
            reachedSeconds.addSeconds(seconds, this);
        }
    }

    /** Returns the second of {@link #getCausalTimeMicros}. */
    public long getCausalSeconds() {
        return TimeUnit.MICROSECONDS.toSeconds(getCausalTimeMicros());
    }

    /** Returns the second that a transport passes to the {@link #addPeerSeconds} of a message's recipient, before that message. */
    public long getReachedSeconds() {
        return reachedSeconds.getSeconds();
    }

    /** Returns the second that the messages of {@code monotonicNanos} carried, unless that time is too long ago. */
    public OptionalLong findReachedSecondsAt(long monotonicNanos) {
        return reachedSeconds.findSecondsAt(monotonicNanos);
    }

    /** Returns whether the time is certain, and another node's time of {@code seconds} is not too far ahead of it to agree. */
    public boolean agreesWith(long seconds) {
        return isSynchronized()
                && getUncertaintyMicros() == 0
                && seconds <= ReachedSeconds.computeMaxSeconds(getTimeMicros());
    }

    /** Takes a peer's {@link #getReachedSeconds}, unless that disagrees with this clock. */
    public void addPeerSeconds(long seconds) {
        if (hasAgreement() && seconds > reachedSeconds.getSeconds()) {
            reachedSeconds.addSeconds(seconds, this);
        }
    }

    /** Returns how far the local wall clock is ahead of the cluster time. */
    public long getWallClockErrorMicros() {
        return getWallOffsetMicros() - getOffsetMicros();
    }

    public long getMonotonicMicros() {
        return TimeUnit.NANOSECONDS.toMicros(localClock.getMonotonicNanos());
    }

    /** Returns the cluster time minus {@link #getMonotonicMicros}. */
    public long getOffsetMicros() {
        Agreement latest = agreement;
        return latest == null ? getWallOffsetMicros() : latest.clusterOffsetMicros();
    }

    /** Returns the wall clock minus {@link #getMonotonicMicros}. A preemption between the two reads can only lower it. */
    public long getWallOffsetMicros() {
        return localClock.getWallClockMicros() - getMonotonicMicros();
    }

    /** Returns whether the wall clock has stepped forward since {@link #getWallOffsetMicros} returned the argument. */
    public boolean hasSteppedSince(long wallOffsetMicros) {
        return getWallOffsetMicros() - wallOffsetMicros >= MIN_STEP_MICROS;
    }

    /** Adopts {@code clusterOffsetMicros}, which was measured after the wall clock had {@code wallOffsetMicros}. */
    public void setAgreement(long clusterOffsetMicros, long uncertaintyMicros, long wallOffsetMicros) {
        agreement = new Agreement(clusterOffsetMicros, uncertaintyMicros, wallOffsetMicros, true);
    }

    /**
     * Returns the latest cluster time that a majority states after this call, or none if too few peers answer. It never fails. With a time,
     * {@link #computePauseNanosSince} includes every pause before this call.
     */
    public CompletableFuture<OptionalLong> confirmTimeMicros() {
        long startNanos = localClock.getMonotonicNanos();
        return peerTimeSource.get().thenApply(timeMicros -> {
            if (timeMicros.isEmpty()) {
                failureListener.accept(startNanos);
            }
            return timeMicros;
        });
    }

    /** Passes the monotonic start time of each failed {@link #confirmTimeMicros} to {@code listener}, on any thread, before its caller continues. */
    public void setConfirmationFailureListener(LongConsumer listener) {
        failureListener = listener;
    }

    public void setPeerTimeSource(Supplier<CompletableFuture<OptionalLong>> source) {
        peerTimeSource = source;
    }

    /** Returns how much time the monotonic clock may have missed, according to peers, since it showed {@code monotonicNanos}. */
    public long computePauseNanosSince(long monotonicNanos) {
        long totalNanos = 0;
        for (Pause pause : pauses) {
            totalNanos += pause.detectionNanos() - monotonicNanos > 0 ? pause.durationNanos() : 0;
        }
        return totalNanos;
    }

    /** Records that the monotonic clock has missed {@code durationNanos}. Only the thread that sets agreements may call this. */
    public void recordPause(long durationNanos) {
        Agreement latest = agreement;
        if (latest != null) {
            agreement = new Agreement(
                    latest.clusterOffsetMicros(), latest.uncertaintyMicros(), latest.wallOffsetMicros(), false);
        }
        List<Pause> newPauses = new ArrayList<>(pauses);
        if (newPauses.size() == MAX_PAUSE_COUNT) {
            long oldestNanos = newPauses.removeFirst().durationNanos();
            Pause next = newPauses.getFirst();
            newPauses.set(0, new Pause(next.detectionNanos(), next.durationNanos() + oldestNanos));
        }
        newPauses.add(new Pause(localClock.getMonotonicNanos(), durationNanos));
        pauses = List.copyOf(newPauses);
    }
}
