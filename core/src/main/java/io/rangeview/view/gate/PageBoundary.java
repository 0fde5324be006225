package io.rangeview.view.gate;

import io.rangeview.request.ReadRequest;
import io.rangeview.request.SnapshotId;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.view.paging.MoveHistory;
import io.rangeview.view.paging.ViewSnapshot;
import io.rangeview.view.stream.ProbeStamp;
import java.util.concurrent.TimeUnit;

/**
 * Decides on one replica in which snapshot a later page may start. A newer snapshot returns each remaining row once if no row
 * has crossed the boundary in between, so the previous one is needed only otherwise. See journal/design/paged-view-reads.md.
 *
 * @param request a read whose retention {@linkplain SnapshotRetention#startsPage starts a page}
 */
record PageBoundary(ShardRuntime runtime, ViewGate gate, ReadRequest request, int viewRange) {

    SnapshotId getPreviousId() {
        return request.snapshotIds().getFirst();
    }

    /** Covers every snapshot of this replica that was opened before the call. */
    boolean mayHaveBeenCrossed() {
        byte[] boundaryKey =
                request.isReversed() ? request.keys().end() : request.keys().start();
        long sinceMicros = getPreviousId().provenMicros() - getClockMarginMicros();
        MoveHistory history = gate.getMoveHistory();
        return history.mayHaveCrossed(viewRange, boundaryKey, sinceMicros, runtime.clusterClock())
                || history.mayHaveReturned(viewRange, boundaryKey, sinceMicros, getOriginMicros());
    }

    /** Returns the {@link SnapshotId#originMicros} of a new snapshot in which this page starts. */
    long getOriginMicros() {
        return getPreviousId().originMicros() - getClockMarginMicros();
    }

    /** Returns whether this replica may lack a move that the previous snapshot had, and so needs new proofs. */
    boolean mayLagPreviousSnapshot(GateStatus status) {
        long provenMicros = runtime.clusterClock().getTimeMicros()
                - TimeUnit.NANOSECONDS.toMicros(ProofAge.computeNanos(runtime, status.oldestProof()));

        return !isPreviousSnapshotLocal()
                && (!status.isReady()
                        || provenMicros - ClusterClock.MAX_DIFFERENCE_MICROS
                                < getPreviousId().openMicros());
    }

    /** A view range that has been or is being built again may have been incomplete when {@code snapshot} was opened. */
    boolean allowsPreviousSnapshot(ViewSnapshot snapshot, GateStatus status, long maxAgeNanos) {
        ProbeStamp proof = snapshot.getProof();
        return proof != null
                && !gate.hasBuildStartedSince(request.tableId(), viewRange, snapshot.getCloseCount())
                && status.isComplete()
                && ProofAge.computeNanos(runtime, proof, request) < maxAgeNanos;
    }

    private long getClockMarginMicros() {
        return isPreviousSnapshotLocal() ? 0 : ClusterClock.MAX_DIFFERENCE_MICROS;
    }

    private boolean isPreviousSnapshotLocal() {
        return getPreviousId().nodeId() == runtime.nodeId();
    }
}
