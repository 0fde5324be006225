package io.rangeview.table.replica;

import io.rangeview.cluster.RangePlacement;
import io.rangeview.table.changelog.ChangeLog;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Checks that a replica holds every acknowledged write intact, before its range gives up the only other one. It needs no majority. */
public final class SurvivorCheck {
    /** A result that is not polled for this long is discarded, so that a later removal reads the rows again. */
    private static final long RESULT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final ReplicaEnvironment environment;
    private final BaseReplica replica;
    private @Nullable Result result;
    private List<Long> unreachableIdsAtStart = List.of();
    private long lastUseNanos;

    /** The ordinal is part of the wire format. */
    public enum Result {
        RUNNING,
        INTACT,
        /** The replica is not open, is being restored, or has rows that are wrong or suspect. */
        DAMAGED,
        /** The node has restarted, and no other voter has shown that its disk is not an old copy. */
        UNVERIFIED_DISK,
        /** No other voter has confirmed one of its {@link MissedUpdates} candidates. */
        UNVERIFIED_WRITE
    }

    SurvivorCheck(ReplicaEnvironment environment, BaseReplica replica) {
        this.environment = environment;
        this.replica = replica;
    }

    /** Starts a check unless one is running or has a current result. */
    public Result pollResult() {
        if (hasKnownDamage()) {
            return Result.DAMAGED;
        }
        if (!replica.getRaftGroup().isVerified()) {
            return Result.UNVERIFIED_DISK;
        }
        boolean isOutdated = environment.runtime().getNowNanos() - lastUseNanos > RESULT_TIMEOUT_NANOS
                || !unreachableIdsAtStart.containsAll(listUnreachableReplicas());
        if (result == null || (result != Result.RUNNING && isOutdated)) {
            startCheck();
            return Result.RUNNING;
        }
        lastUseNanos = environment.runtime().getNowNanos();
        return result;
    }

    /**
     * Returns false while the range's move would leave only this replica, and damage has been found since the check. It starts to replace
     * rows that a dry run has marked, because no later repair could.
     */
    public boolean prepareShrink() {
        RangePlacement placement = environment.getMetadata().ranges().get(replica.getRange());
        if (placement.replicas().size() == 1 || placement.getReplicasAfterMove().size() > 1) {
            return true;
        }
        if (hasDriftMarks() && !replica.getMember().isSuspect()) {
            replica.reportDrift("a dry run has found drift, and the only other replica is leaving");
        }
        return !hasKnownDamage();
    }

    private boolean hasKnownDamage() {
        return replica.getMember().isSuspect()
                || replica.isDamaged()
                || replica.getVerifier().hasUnresolvedMismatch()
                || hasDriftMarks();
    }

    private boolean hasDriftMarks() {
        return replica.getSchema().listBaseTableIds().stream().anyMatch(replica::isMarkedAsDrifted);
    }

    private void startCheck() {
        setResult(Result.RUNNING);
        unreachableIdsAtStart = listUnreachableReplicas();
        new SelfCheck(environment, replica.getStore(), replica.getMember(), this::handleSelfCheck).startCheck(true);
    }

    private void handleSelfCheck(SelfCheck.@Nullable Result check) {
        if (check == null || !check.damagedTables().isEmpty() || replica.isClosed()) {
            setResult(Result.DAMAGED);
            replica.reportDrift("its rows do not match their digests");
            return;
        }
        MissedUpdates.listUnverifiedCandidates(
                replica,
                new ChangeLog(replica.getStore(), replica.getKeyspace()),
                environment.runtime().backgroundWorkers(),
                this::verifyCandidates);
    }

    private void verifyCandidates(@Nullable List<Long> indexes) {
        if (indexes != null && indexes.isEmpty()) {
            setResult(Result.INTACT);
            return;
        }
        replica.getVerifier()
                .awaitVerified(
                        indexes == null ? replica.getAppliedIndex() : indexes.getLast(),
                        isVerified -> setResult(isVerified ? Result.INTACT : Result.UNVERIFIED_WRITE));
    }

    private void setResult(Result newResult) {
        result = newResult;
        lastUseNanos = environment.runtime().getNowNanos();
    }

    private List<Long> listUnreachableReplicas() {
        return environment.getMetadata().getReplicas(replica.getRange()).stream()
                .filter(nodeId -> !environment.transport().isReachable(nodeId))
                .toList();
    }
}
