package io.rangeview.view.gate;

import static io.rangeview.flow.ServiceLimits.PREFERRED_PROOF_AGE_NANOS;
import static java.util.Objects.requireNonNull;

import io.rangeview.request.ReadRequest;
import io.rangeview.request.Reply;
import io.rangeview.request.SnapshotId;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.view.watch.WatchedRead;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One read of a new view snapshot, from the gate to its reply. Used on the shard's loop only.
 *
 * <p>It alternates between a wait for proofs and a read on a worker. {@link #handleOutcome} is the only place that repeats it:
 *
 * <pre>
 * the read                                       waits for               if that proof is late
 * is SERIAL, or its replica's proofs are old     a newer proof           it is refused
 * has met a value that may have been renewed     a proof of that expiry  it is refused
 * retains a snapshot whose second is unproven    a proof of that second  it is repeated without
 * </pre>
 *
 * All waits that end in a refusal share one deadline, counted from the read's arrival.
 */
final class GatedRead {
    /** The coordinator asks other replicas meanwhile, but each of those has to wait for a new proof from the start. */
    private static final long REQUIRED_PROOF_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1300);

    private static final long OPTIONAL_PROOF_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Environment environment;
    private final @Nullable WatchedRead watchedRead;
    private final long deadlineNanos;
    private final Consumer<Reply> callback;
    private ProofRequirement requirement;

    /** The requirement of a read that has started without a proof of its second, until it is repeated for that reason. */
    private @Nullable ProofRequirement unprovenStart;

    /** @param isIsolated whether the shard reaches no majority, so that no read should wait for a proof */
    record Environment(
            ShardRuntime runtime,
            ViewGate gate,
            ProofWaitQueue waitQueue,
            ViewSnapshotReader snapshotReader,
            ViewReplicaControl control,
            BooleanSupplier isIsolated) {}

    /**
     * @param watchedRead null unless the read belongs to a subscription
     * @param deadlineNanos the coordinator's, after which no worker starts the read
     */
    GatedRead(
            Environment environment,
            ProofRequirement requirement,
            @Nullable WatchedRead watchedRead,
            long deadlineNanos,
            Consumer<Reply> callback) {
        this.environment = environment;
        this.requirement = requirement;
        this.watchedRead = watchedRead;
        this.deadlineNanos = deadlineNanos;
        this.callback = callback;
    }

    /** Without {@code waitsIfStale}, a replica with old proofs declines, so that the coordinator asks another. */
    void startRead(boolean waitsIfStale) {
        GateStatus status = getStatus();
        ReadRequest request = requirement.request();
        if (!status.isReady()) {
            callback.accept(requirement.createRefusal(status));
        } else if (request.isSerial()
                || (waitsIfStale && !requirement.isFresh(status, requirement.maxProofAgeNanos()))) {
            awaitRequiredProof(status);
        } else if (!canProveCurrentSecond(status)) {
            readSnapshot();
        } else if (environment.snapshotReader().hasRecentUnprovenExpiry(request.tableId())) {
            // A later page can neither wait for a proof nor start again if it meets such an expiry.
            requirement = requirement.withCurrentSecond();
            awaitRequiredProof(status);
        } else {
            unprovenStart = requirement.computeProvenSeconds(status) < request.nowSeconds() ? requirement : null;
            readSnapshot();
        }
    }

    private void readSnapshot() {
        environment.snapshotReader().readNewSnapshot(requirement, watchedRead, deadlineNanos, this::handleOutcome);
    }

    private void handleOutcome(ViewSnapshotReader.Outcome outcome) {
        List<SnapshotId> retainedIds = outcome.reply() instanceof Reply.Success success
                ? requireNonNull(success.result()).snapshotIds()
                : List.of();
        if (outcome.unprovenExpirySeconds() != 0) {
            requirement = requirement.withExpirySeconds(outcome.unprovenExpirySeconds());
            awaitRequiredProof(getStatus());
        } else if (!retainedIds.isEmpty()
                && outcome.unprovenSnapshotSeconds() != 0
                && requirement.request().nowSeconds() == requirement.arrivalSeconds()
                && canProveCurrentSecond(getStatus())) {
            requirement = requirement.withNowSeconds(outcome.unprovenSnapshotSeconds());
            awaitOptionalProof(retainedIds);
        } else if (!retainedIds.isEmpty() && unprovenStart != null) {
            requirement = unprovenStart;
            unprovenStart = null;
            awaitOptionalProof(retainedIds);
        } else {
            callback.accept(outcome.reply());
        }
    }

    private void awaitRequiredProof(GateStatus status) {
        boolean hasRecentProofs = status.isFresh(environment.runtime().clock(), PREFERRED_PROOF_AGE_NANOS);
        if (requirement.isSatisfiedBy(status) || (environment.isIsolated().getAsBoolean() && !hasRecentProofs)) {
            readOrRefuse(status);
            return;
        }
        long waitDeadlineNanos = requirement.arrival().monotonicNanos() + REQUIRED_PROOF_TIMEOUT_NANOS;
        environment.waitQueue().waitUntil(this::isWaitDecided, waitDeadlineNanos, () -> readOrRefuse(getStatus()));
        // Periodic probes normally keep a longer limit. If they fail to, more probes only add to the overload.
        if (requirement.request().isSerial()
                || requirement.maxProofAgeNanos() < PREFERRED_PROOF_AGE_NANOS
                || (requirement.expirySeconds() != 0 && hasRecentProofs)) {
            environment.control().requestProofs(requirement.request().tableId());
        }
    }

    /** No proof is coming for a replica that was cleared or has moved away. */
    private boolean isWaitDecided() {
        GateStatus status = getStatus();
        return requirement.isSatisfiedBy(status) || !status.isComplete();
    }

    private void readOrRefuse(GateStatus status) {
        if (requirement.isSatisfiedBy(status)) {
            readSnapshot();
        } else {
            callback.accept(requirement.createRefusal(status));
        }
    }

    /** Any view may have an expiry among its unread rows. But most have none, so a missing proof only delays this read. */
    private void awaitOptionalProof(List<SnapshotId> discardedIds) {
        environment.snapshotReader().releaseSnapshots(discardedIds);
        ProofRequirement optionalRequirement = requirement.withCurrentSecond();
        BooleanSupplier isProven = () -> optionalRequirement.isSatisfiedBy(getStatus());
        if (isProven.getAsBoolean()) {
            readSnapshot();
            return;
        }
        long waitDeadlineNanos = environment.runtime().getNowNanos() + OPTIONAL_PROOF_TIMEOUT_NANOS;
        environment.waitQueue().waitUntil(isProven, waitDeadlineNanos, this::readSnapshot);
        environment.control().requestProofs(requirement.request().tableId());
    }

    /** Returns whether another read may need this one's snapshot, and the replica does not lag. */
    private boolean canProveCurrentSecond(GateStatus status) {
        SnapshotRetention retention = requirement.request().retention();
        return (retention == SnapshotRetention.IF_KEYS_REMAIN
                        || retention == SnapshotRetention.ALWAYS
                        || retention == SnapshotRetention.CUT_START)
                && requirement.isFresh(status.withoutPartialProofs(), PREFERRED_PROOF_AGE_NANOS / 2);
    }

    private GateStatus getStatus() {
        return environment.gate().getStatus(requirement.request().tableId(), requirement.viewRange());
    }
}
