package io.rangeview.view.gate;

import io.rangeview.request.ReadRequest;
import io.rangeview.request.Reply;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.view.stream.ProbeStamp;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * What the proofs of a view range must show before one read may pass the gate (invariant I8). Any thread may use it.
 *
 * @param arrival when the read reached this replica; a later proof satisfies any read, including a {@code SERIAL} one
 * @param arrivalSeconds the coordinator's {@link ReadRequest#nowSeconds}, which precedes {@code arrival}
 * @param expirySeconds the expiry that the replica's oldest proof must follow, or 0
 */
record ProofRequirement(
        ShardRuntime runtime,
        ReadRequest request,
        int viewRange,
        long maxProofAgeNanos,
        ProbeStamp arrival,
        long arrivalSeconds,
        long expirySeconds) {
    /** A result from proofs of this age carries a warning. */
    static final long WARNING_PROOF_AGE_NANOS = TimeUnit.SECONDS.toNanos(8);

    /** Creates the requirement of a {@code request} that arrives now. */
    ProofRequirement(ShardRuntime runtime, ReadRequest request, int viewRange, long maxProofAgeNanos) {
        this(
                runtime,
                request,
                viewRange,
                maxProofAgeNanos,
                ProbeStamp.readClock(runtime.clock()),
                request.nowSeconds(),
                0);
    }

    ProofRequirement withExpirySeconds(long seconds) {
        return new ProofRequirement(runtime, request, viewRange, maxProofAgeNanos, arrival, arrivalSeconds, seconds);
    }

    ProofRequirement withNowSeconds(long seconds) {
        return new ProofRequirement(
                runtime,
                request.withNowSeconds(seconds),
                viewRange,
                maxProofAgeNanos,
                arrival,
                arrivalSeconds,
                expirySeconds);
    }

    /** Also requires a proof of the second at which the read's values expire. */
    ProofRequirement withCurrentSecond() {
        return withExpirySeconds(request.nowSeconds());
    }

    boolean isSatisfiedBy(GateStatus status) {
        boolean isRecent = request.isSerial()
                ? isProvenAfterArrival(status.withSerialProofs())
                : isProvenAfterArrival(status) || isFresh(status, maxProofAgeNanos);
        return isRecent && (expirySeconds == 0 || expirySeconds <= computeProvenSeconds(status));
    }

    boolean isFresh(GateStatus status, long maxAgeNanos) {
        return status.isReady() && ProofAge.computeNanos(runtime, status.oldestProof(), request) < maxAgeNanos;
    }

    /**
     * Returns the second that the probes of {@code readyStatus} have carried to the leaders. The replica has every write whose
     * conditions can find a value live that expires up to then.
     */
    long computeProvenSeconds(GateStatus readyStatus) {
        GateStatus status = readyStatus.withoutPartialProofs();
        if (!status.isReady()) {
            return 0;
        }
        ProbeStamp proof = status.oldestProof();
        OptionalLong carriedSeconds = proof == null
                ? OptionalLong.empty()
                : runtime.clusterClock().findReachedSecondsAt(proof.monotonicNanos());
        if (carriedSeconds.isPresent() && runtime.clusterClock().agreesWith(arrivalSeconds)) {
            return carriedSeconds.getAsLong();
        }
        long proofSeconds = carriedSeconds.orElseGet(() -> TimeUnit.MICROSECONDS.toSeconds(computeProofMicros(status)));
        return isProvenAfterArrival(status) ? Math.max(proofSeconds, arrivalSeconds) : proofSeconds;
    }

    private long computeProofMicros(GateStatus status) {
        ClusterClock clock = runtime.clusterClock();
        long nowMicros =
                clock.isSynchronized() ? clock.getTimeMicros() : TimeUnit.SECONDS.toMicros(request.nowSeconds());
        return nowMicros - TimeUnit.NANOSECONDS.toMicros(ProofAge.computeNanos(runtime, status.oldestProof()));
    }

    List<String> createWarnings(GateStatus status) {
        return isProvenAfterArrival(status) || isFresh(status, WARNING_PROOF_AGE_NANOS)
                ? List.of()
                : List.of("Rows from view range " + viewRange + " may be stale: " + describeStatus(status));
    }

    Reply createRefusal(GateStatus status) {
        if (expirySeconds != 0
                && isProvenAfterArrival(status.withSerialProofs())
                && !isProvenAfterArrival(status.withoutPartialProofs())) {
            return Reply.createUnavailable(
                    "a value has expired while a base range has no leader, and may have been renewed");
        }
        boolean awaitsBatch = isProvenAfterArrival(status) && !isProvenAfterArrival(status.withSerialProofs());
        return Reply.createUnavailable(
                awaitsBatch ? "it waits for an unfinished logged batch" : describeStatus(status));
    }

    private boolean isProvenAfterArrival(GateStatus status) {
        return status.isReady()
                && status.oldestProof() != null
                && status.oldestProof().isAfter(arrival);
    }

    private String describeStatus(GateStatus status) {
        long pauseSeconds = TimeUnit.NANOSECONDS.toSeconds(ProofAge.computeNanos(runtime, status.oldestProof(), request)
                - status.computeProofAgeNanos(runtime.clock()));
        return status.describeRefusal(runtime.clock())
                + (pauseSeconds <= 0
                        ? ""
                        : "; neither the driver timestamp nor the peers rule out that another " + pauseSeconds
                                + " s have passed");
    }
}
