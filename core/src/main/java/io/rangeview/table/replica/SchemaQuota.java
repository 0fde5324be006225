package io.rangeview.table.replica;

import io.rangeview.memory.MemoryAccount;
import io.rangeview.runtime.ShardRuntime;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the uncommitted schema entries of all ranges that one shard leads, each of which holds a copy of the whole schema. Only the
 * shard's event loop calls it.
 *
 * <p>Entries that no client waits for are also paced by the loop's delay, so that those of hundreds of ranges do not queue in front of requests.
 */
public final class SchemaQuota {
    private static final int MAX_PROPOSALS_PER_STEP = 16;
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final ShardRuntime runtime;
    private final MemoryAccount memory;
    private final SequencedSet<Runnable> waitingProposals = new LinkedHashSet<>();

    private int remainingProposalCount = MAX_PROPOSALS_PER_STEP;
    private boolean isStepScheduled;

    public SchemaQuota(ShardRuntime runtime, MemoryAccount memory) {
        this.runtime = runtime;
        this.memory = memory;
    }

    boolean isExhausted(boolean isUrgent) {
        return !memory.hasRoomFor(1) || (!isUrgent && remainingProposalCount <= 0);
    }

    /** Runs {@code proposal} once after a release. An urgent one, for which a write waits, goes before the others. */
    void addWaiter(Runnable proposal, boolean isUrgent) {
        if (isUrgent) {
            waitingProposals.addFirst(proposal);
        } else {
            waitingProposals.add(proposal);
        }
    }

    void reserveBytes(long byteCount) {
        memory.addBytes(byteCount);
        remainingProposalCount--;
        if (!isStepScheduled) {
            isStepScheduled = true;
            long startNanos = runtime.getNowNanos();
            runtime.loop().schedule(STEP_NANOS, () -> startStep(runtime.getNowNanos() - startNanos));
        }
    }

    void releaseBytes(long byteCount) {
        memory.releaseBytes(byteCount);
        runWaitingProposals();
    }

    private void startStep(long previousStepNanos) {
        isStepScheduled = false;
        remainingProposalCount = Math.clamp(
                MAX_PROPOSALS_PER_STEP * STEP_NANOS / Math.max(1, previousStepNanos), 1, MAX_PROPOSALS_PER_STEP);
        runWaitingProposals();
    }

    private void runWaitingProposals() {
        while (!isExhausted(false) && !waitingProposals.isEmpty()) {
            waitingProposals.removeFirst().run();
        }
    }
}
