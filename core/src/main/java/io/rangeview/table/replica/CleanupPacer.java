package io.rangeview.table.replica;

import java.util.LinkedHashSet;
import java.util.concurrent.TimeUnit;

/**
 * Runs the expiry and sweep steps of all ranges that one shard leads, in turn and one at a time.
 *
 * <p>No admission control sees these steps, and each changes hundreds of rows. Unpaced, a mass expiry outruns the view
 * replicas until their reads are refused. So a step must be confirmed by a follower, and is followed by a pause.
 */
final class CleanupPacer {
    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final int PAUSE_PER_STEP_DURATION = 2;

    private final ShardContext context;
    private final LinkedHashSet<BaseReplica> waitingReplicas = new LinkedHashSet<>();
    private boolean isBusy;

    CleanupPacer(ShardContext context) {
        this.context = context;
    }

    /** Calls {@link WriteProposer#proposeCleanup} of {@code replica} when it is its turn. */
    void requestStep(BaseReplica replica) {
        waitingReplicas.add(replica);
        startNextStep();
    }

    private void startNextStep() {
        while (!isBusy && !waitingReplicas.isEmpty()) {
            BaseReplica replica = waitingReplicas.removeFirst();
            long index = replica.getProposer().proposeCleanup();
            if (index >= 0) {
                isBusy = true;
                long startNanos = context.getNowNanos();
                replica.getVerifier().awaitVerified(index, _ -> pauseAfterStep(replica, startNanos));
            }
        }
    }

    private void pauseAfterStep(BaseReplica replica, long startNanos) {
        boolean hasBacklog = context.getReplicas(replica.getRange()).stream().anyMatch(context::hasBacklog);
        long pauseNanos = Math.min(PAUSE_PER_STEP_DURATION * (context.getNowNanos() - startNanos), MAX_PAUSE_NANOS);
        context.getRuntime().loop().schedule(hasBacklog ? MAX_PAUSE_NANOS : pauseNanos, () -> {
            isBusy = false;
            startNextStep();
        });
    }
}
