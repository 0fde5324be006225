package io.rangeview.coordinator.admission;

import io.rangeview.flow.ServiceLimits;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.Table;
import io.rangeview.view.gate.GateSample;
import io.rangeview.view.gate.GateStatus;
import io.rangeview.view.stream.StreamTiming;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * Measures the lag of one shard's views that refusing writes can cure, whatever queue causes it: the age of the gate's proofs, also
 * while feeds catch up. See journal/design/late-sources.md.
 *
 * <p>Every view range depends on every base range, so one slow source ages the oldest proof of all its subscribers. The lag is therefore that of the median
 * base range. The oldest proof counts only once its feed and its leadership have had time to move, shortly before reads would be refused.
 *
 * <p>Faults age proofs too, and refusing writes cures none of them. So that age counts only while the node's own queues show
 * load, not while ranges elect the successors of a lost peer, and never for a range without a leader. A view that is being built has no lag.
 */
public final class ViewLagMeter {
    /** Probes, rounds and deferral make proofs this old without any lag. */
    private static final long NORMAL_PROOF_AGE_NANOS =
            ServiceLimits.PREFERRED_PROOF_AGE_NANOS - ServiceLimits.MIN_REFUSAL_LAG_NANOS;

    private static final long TOLERATED_OLDEST_PROOF_AGE_NANOS =
            StreamTiming.MAX_OVERLOADED_PROOF_AGE_NANOS - ServiceLimits.FULL_REFUSAL_LAG_NANOS;

    private static final long LOAD_MEMORY_NANOS = 2 * ServiceLimits.VIEW_LAG_NANOS;
    private static final long FAILOVER_NANOS = ServiceLimits.MAX_VIEW_LAG_NANOS / 2;
    private static final int QUEUE_SAMPLE_WEIGHT = 10;

    private final ShardRuntime runtime;
    private final IntFunction<GateSample> gateSampler;
    private final ProofTimes medianProofs = new ProofTimes(NORMAL_PROOF_AGE_NANOS);
    private final ProofTimes oldestProofs = new ProofTimes(TOLERATED_OLDEST_PROOF_AGE_NANOS);
    private long averageQueueNanos;
    private long loadEndNanos;
    private long failoverEndNanos;
    private long absenceEndNanos;

    /** @param gateSampler takes the id of a view */
    public ViewLagMeter(ShardRuntime runtime, IntFunction<GateSample> gateSampler) {
        this.runtime = runtime;
        this.gateSampler = gateSampler;
        this.loadEndNanos = runtime.getNowNanos();
        this.failoverEndNanos = runtime.getNowNanos();
        this.absenceEndNanos = runtime.getNowNanos();
    }

    public void recordPeerLoss() {
        failoverEndNanos = runtime.getNowNanos() + FAILOVER_NANOS;
    }

    /** Records that this shard is cut off or out of service now. */
    public void recordAbsence() {
        absenceEndNanos = runtime.getNowNanos();
    }

    /**
     * Takes a sample of the node's {@code queueNanos}, and returns the lag. If that dates from an absence of this shard, it is {@link
     * ServiceLimits#MAX_VIEW_LAG_NANOS}, which counts as a fault. Otherwise it is at most the one at which all writes are refused.
     */
    public long measureLagNanos(List<Table> views, long queueNanos) {
        long nowNanos = runtime.getNowNanos();
        averageQueueNanos += (queueNanos - averageQueueNanos) / QUEUE_SAMPLE_WEIGHT;
        if (averageQueueNanos >= ServiceLimits.WRITE_LATENCY_NANOS) {
            loadEndNanos = nowNanos + LOAD_MEMORY_NANOS;
        }
        Map<Integer, GateSample> samplesByViewId = new HashMap<>();
        views.forEach(view -> samplesByViewId.put(view.id(), gateSampler.apply(view.id())));
        long lagNanos = Math.max(
                medianProofs.measureLagNanos(samplesByViewId, GateSample::median, nowNanos),
                oldestProofs.measureLagNanos(samplesByViewId, GateSample::worst, nowNanos));
        boolean isCausedByLoad = nowNanos - loadEndNanos < 0 && nowNanos - failoverEndNanos >= 0;
        return isCausedByLoad ? lagNanos : 0;
    }

    /** The time of one proof of each view. It is kept while that view's status has no proof. */
    private final class ProofTimes {
        private final long toleratedAgeNanos;
        private final Map<Integer, Long> provenNanosByViewId = new HashMap<>();

        ProofTimes(long toleratedAgeNanos) {
            this.toleratedAgeNanos = toleratedAgeNanos;
        }

        long measureLagNanos(
                Map<Integer, GateSample> samplesByViewId, Function<GateSample, GateStatus> selector, long nowNanos) {
            provenNanosByViewId.keySet().retainAll(samplesByViewId.keySet());
            samplesByViewId.forEach((viewId, sample) -> {
                GateStatus status = selector.apply(sample);
                if (status.isReady()) {
                    provenNanosByViewId.put(viewId, nowNanos - status.computeProofAgeNanos(runtime.clock()));
                } else if (!status.isComplete()) {
                    provenNanosByViewId.remove(viewId);
                }
            });
            long ageNanos = provenNanosByViewId.values().stream()
                    .mapToLong(nanos -> nowNanos - nanos)
                    .max()
                    .orElse(0);
            long lagNanos = Math.clamp(ageNanos - toleratedAgeNanos, 0, ServiceLimits.FULL_REFUSAL_LAG_NANOS);
            return lagNanos > 0 && ageNanos > nowNanos - absenceEndNanos ? ServiceLimits.MAX_VIEW_LAG_NANOS : lagNanos;
        }
    }
}
