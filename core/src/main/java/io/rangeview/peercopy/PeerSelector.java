package io.rangeview.peercopy;

import io.rangeview.cluster.LocalSite;
import io.rangeview.cluster.ReplicaLayout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the peers for each attempt of one peer copy. The rows that are already copied stay through all modes but the last.
 *
 * <pre>
 * CONFIRMED    -> UNCONFIRMED  only one peer is left, or the attempts have failed for a minute
 * UNCONFIRMED  -> FROM_BASE    no peer is left, or none delivers rows
 * </pre>
 *
 * An unreachable peer still counts until it leaves the cluster or {@link #ABSENCE_TIMEOUT_NANOS} has passed, because both other modes
 * cost a scan of the whole base table.
 */
final class PeerSelector {
    static final long ABSENCE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(5);

    /** The delay doubles after each failure, so the attempts span about a minute. */
    private static final long FIRST_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final int MAX_FAILURE_COUNT = 8;

    /** After that minute, each peer gets two attempts by itself. */
    private static final int MAX_FURTHER_FAILURE_COUNT = 3;

    enum Mode {
        /** A second peer confirms the source's segments. */
        CONFIRMED,
        /** One peer is copied, and a repair compares the copy with the base afterwards. */
        UNCONFIRMED,
        FROM_BASE
    }

    private final PeerCopyEnvironment environment;
    private final int range;
    private final LocalSite localSite;
    private Mode mode = Mode.CONFIRMED;
    private int nextSlot;
    private int failureCount;
    private int maxFailureCount = MAX_FAILURE_COUNT;
    private long retryNanos;
    private @Nullable Long absenceStartNanos;

    PeerSelector(PeerCopyEnvironment environment, int range) {
        this.environment = environment;
        this.range = range;
        this.localSite = new LocalSite(environment.runtime().nodeId(), environment::getMetadata);
        this.nextSlot = environment.runtime().random().nextInt(2 * ReplicaLayout.VIEW_SLOT_COUNT);
        this.retryNanos = getNowNanos();
    }

    Mode getMode() {
        return mode;
    }

    /** Returns whether the copy should not start. In a small cluster a range with one replica means growth, and one scan then serves all ranges. */
    boolean hasTooFewPeers() {
        boolean isSmallCluster = environment.getMetadata().members().size() <= ReplicaLayout.VIEW_SLOT_COUNT;
        return listPeers().size() < (isSmallCluster ? 2 : 1);
    }

    /** Updates the mode, and returns the reachable peers, starting with the source, which is in this site and not slow unless an attempt has failed. The result is empty while no attempt is due. */
    List<Long> selectPeers() {
        if (getNowNanos() - retryNanos < 0) {
            return List.of();
        }
        List<Long> peerIds = new ArrayList<>(listPeers());
        peerIds.removeIf(nodeId -> !environment.transport().isReachable(nodeId));
        if (peerIds.size() >= (mode == Mode.CONFIRMED ? 2 : 1)) {
            absenceStartNanos = null;
        } else if (isAwaitingPeer()) {
            return List.of();
        } else if (!peerIds.isEmpty()) {
            enterMode(Mode.UNCONFIRMED);
        } else if (environment
                .getMetadata()
                .ranges()
                .get(range)
                .hasLiveMajority(environment.transport()::isReachable)) {
            // Without that majority no rebuild could end, and it may be this node that is cut off.
            enterMode(Mode.FROM_BASE);
        }
        Collections.rotate(peerIds, nextSlot++);
        if (failureCount == 0) {
            Collections.rotate(peerIds, -localSite.findNearestSlot(peerIds, 0));
            peerIds.sort(Comparator.comparing(environment.isSlow()::test));
        }
        return peerIds;
    }

    void recordProgress() {
        failureCount = 0;
        maxFailureCount = MAX_FAILURE_COUNT;
    }

    /** An attempt that a busy peer refused does not count toward the next mode. */
    void recordFailure(boolean isPeerBusy) {
        retryNanos = getNowNanos() + (FIRST_RETRY_DELAY_NANOS << failureCount);
        if (!isPeerBusy && ++failureCount > maxFailureCount) {
            maxFailureCount = MAX_FURTHER_FAILURE_COUNT;
            enterMode(mode == Mode.CONFIRMED ? Mode.UNCONFIRMED : Mode.FROM_BASE);
        }
    }

    /** Returns whether another failure ends the current mode. */
    boolean isLastAttempt() {
        return failureCount == maxFailureCount;
    }

    private void enterMode(Mode nextMode) {
        mode = nextMode;
        failureCount = 0;
        retryNanos = getNowNanos();
    }

    private boolean isAwaitingPeer() {
        if (absenceStartNanos == null) {
            absenceStartNanos = getNowNanos();
        }
        return getNowNanos() - absenceStartNanos < ABSENCE_TIMEOUT_NANOS
                && listPeers().stream()
                        .filter(nodeId -> !environment.transport().isReachable(nodeId))
                        .map(environment.getMetadata()::findMember)
                        .anyMatch(member -> member != null && member.isActive());
    }

    private List<Long> listPeers() {
        return environment.getMetadata().getViewReplicas(range).stream()
                .filter(nodeId -> nodeId != environment.runtime().nodeId())
                .toList();
    }

    private long getNowNanos() {
        return environment.runtime().getNowNanos();
    }
}
