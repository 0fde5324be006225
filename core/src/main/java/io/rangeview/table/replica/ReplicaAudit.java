package io.rangeview.table.replica;

import io.rangeview.table.changelog.ChangeLog;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Checks a replica against its own records while a voter contradicts it and no third one decides. Each cause of drift leaves a trace. A
 * missed update is a successful write without a row change. A row that changed in the store keeps its table from matching the digest,
 * also after it is overwritten.
 *
 * <p>A failure alone proves nothing, because a write can rightly have no effect. So one that had none on either side does not count, and a replica is replaced only by one that has passed.
 */
final class ReplicaAudit {
    /** A third voter that is running decides sooner, and without a scan. */
    private static final long DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final ReplicaEnvironment environment;
    private final BaseReplica replica;

    /** Null while the replica has no unresolved mismatch. */
    private @Nullable Attempt attempt;

    enum Result {
        UNKNOWN,
        PASSED,
        FAILED
    }

    private static final class Attempt {
        final long verifiedIndex;
        boolean isFinished;

        /** Null if they cannot be listed. */
        @Nullable
        List<Long> candidateIndexes;

        Attempt(long verifiedIndex) {
            this.verifiedIndex = verifiedIndex;
        }
    }

    ReplicaAudit(ReplicaEnvironment environment, BaseReplica replica) {
        this.environment = environment;
        this.replica = replica;
    }

    Result getResult() {
        if (replica.getMember().isSuspect()) {
            return Result.FAILED;
        }
        if (attempt == null || !isCurrent(attempt) || !attempt.isFinished) {
            return Result.UNKNOWN;
        }
        List<Long> indexes = attempt.candidateIndexes;
        return indexes != null && replica.getVerifier().areCandidatesShared(indexes) ? Result.PASSED : Result.FAILED;
    }

    void handleTick() {
        ChainVerifier verifier = replica.getVerifier();
        if (!verifier.hasUnresolvedMismatch() || replica.getMember().isSuspect()) {
            attempt = null;
        } else if (attempt == null || !isCurrent(attempt)) {
            Attempt newAttempt = new Attempt(verifier.getVerifiedIndex());
            attempt = newAttempt;
            environment.runtime().loop().schedule(DELAY_NANOS, () -> checkRows(newAttempt));
        }
    }

    private boolean isCurrent(Attempt candidate) {
        return !replica.isClosed()
                && candidate.verifiedIndex == replica.getVerifier().getVerifiedIndex();
    }

    private void checkRows(Attempt current) {
        if (!isCurrent(current)) {
            return;
        }
        new SelfCheck(environment, replica.getStore(), replica.getMember(), check -> {
                    if (check == null || !check.damagedTables().isEmpty()) {
                        replica.reportDrift(
                                "its delta chain differs from another replica's, and its rows do not match their digests");
                    } else if (isCurrent(current)) {
                        checkChangeLog(current);
                    }
                })
                .startCheck(true);
    }

    private void checkChangeLog(Attempt current) {
        MissedUpdates.listUnverifiedCandidates(
                replica,
                new ChangeLog(replica.getStore(), replica.getKeyspace()),
                environment.runtime().backgroundWorkers(),
                indexes -> {
                    current.isFinished = true;
                    current.candidateIndexes = indexes;
                    if (indexes != null && isCurrent(current)) {
                        replica.getVerifier().setCandidateIndexes(indexes);
                    }
                });
    }
}
