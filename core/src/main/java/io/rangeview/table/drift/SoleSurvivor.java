package io.rangeview.table.drift;

import io.rangeview.table.drift.ChainMatches.Match;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets a replica serve reads and proofs while witnesses keep its range's majority or it is a fenced survivor, and no other replica is left to match its delta chain.
 *
 * <pre>
 * inactive -> auditing  entries are unconfirmed, and it is fenced, or it leads and the other replicas are unreachable or have reported no chain for 2 s
 * auditing -> serving   it has obtained a read index, no entry since the last match of a majority is an unmerged candidate,
 *                       and the rows that unconfirmed entries have read match their digests. Each later entry is served after the same checks
 * any      -> inactive  another replica has matched all that it had served a tick ago, or it may no longer serve alone
 * </pre>
 *
 * <p>Invariant: the chain that it serves is no match. So it outvotes nobody, and a later audit covers all those entries.
 */
final class SoleSurvivor {

    static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private enum Stage {
        INACTIVE,
        AUDITING,
        SERVING
    }

    private Stage stage = Stage.INACTIVE;
    private @Nullable Long silenceStartNanos;
    private Match servedChain = Match.NONE;

    /** Under writes, the served chain is always ahead of another replica's. So a match need only reach its index of the previous tick. */
    private long requiredMatchIndex;

    private long indexAtLastTick;

    boolean isServing() {
        return stage == Stage.SERVING;
    }

    void handleTick() {
        requiredMatchIndex = indexAtLastTick;
        indexAtLastTick = servedChain.index();
    }

    boolean isActive() {
        return stage != Stage.INACTIVE;
    }

    /** Returns the last chain that the replica has served without a match, or {@link Match#NONE}. */
    Match getServedChain() {
        return servedChain;
    }

    /** Records a report of another replica, or that nothing waits for one. */
    void endSilence() {
        silenceStartNanos = null;
    }

    /** Records that entries wait for a match, and returns whether the audit must start. */
    boolean continueSilence(long nowNanos, boolean mayServeAlone, boolean hasReachablePeer) {
        if (silenceStartNanos == null) {
            silenceStartNanos = nowNanos;
        }
        if (isActive()
                || !mayServeAlone
                || (hasReachablePeer && nowNanos - silenceStartNanos < SILENCE_TIMEOUT_NANOS)) {
            return false;
        }
        stage = Stage.AUDITING;
        return true;
    }

    void handlePassedAudit() {
        if (stage == Stage.AUDITING) {
            stage = Stage.SERVING;
        }
    }

    /** Takes a chain up to which the replica has read no drifted row, and has applied no further unmerged candidate. */
    void handleAuditedChain(Match chain) {
        if (stage == Stage.SERVING) {
            servedChain = chain;
        }
    }

    void handleMatch(long index) {
        if (index >= (requiredMatchIndex == 0 ? servedChain.index() : requiredMatchIndex)) {
            deactivate();
        }
    }

    void deactivate() {
        stage = Stage.INACTIVE;
        servedChain = Match.NONE;
        requiredMatchIndex = 0;
        indexAtLastTick = 0;
    }
}
