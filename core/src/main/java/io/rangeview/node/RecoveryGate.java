package io.rangeview.node;

import io.rangeview.flow.LoadDirectory;
import io.rangeview.flow.NodePhase;
import io.rangeview.transport.Transport;
import io.rangeview.view.gate.GateStatus;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps clients away from a shard that has replayed its log, while its peers replay theirs or its views catch up. After a restart of all
 * nodes, the first would otherwise get all clients, whose requests would fail and take the CPU time of that work.
 *
 * <p>The wait lasts at most as long as the shard's own replay did, so it hardly delays a short start. Not thread-safe.
 */
final class RecoveryGate {
    private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Transport transport;
    private final LoadDirectory loads;
    private final Supplier<Stream<GateStatus>> viewStatuses;
    private final long startNanos;
    private long deadlineNanos;

    RecoveryGate(long nowNanos, Transport transport, LoadDirectory loads, Supplier<Stream<GateStatus>> viewStatuses) {
        this.transport = transport;
        this.loads = loads;
        this.viewStatuses = viewStatuses;
        this.startNanos = nowNanos;
        this.deadlineNanos = nowNanos;
    }

    /** Returns whether clients may connect. Call it from the start of the replay on. */
    boolean pollGate(long nowNanos, boolean isReplaying) {
        if (isReplaying) {
            deadlineNanos = nowNanos + Math.min(nowNanos - startNanos, MAX_WAIT_NANOS);
            return false;
        }
        return nowNanos - deadlineNanos >= 0 || !(isAnyPeerReplaying() || isAnyViewBehind());
    }

    private boolean isAnyPeerReplaying() {
        return transport.getReachablePeers().stream().anyMatch(peerId -> loads.getPhase(peerId) == NodePhase.REPLAYING);
    }

    private boolean isAnyViewBehind() {
        return viewStatuses.get().anyMatch(status -> switch (status.condition()) {
            case UNPROVEN, CATCHING_UP -> true;
            case READY, BUILDING, NOT_HELD -> false;
        });
    }
}
