package io.rangeview.storage.resident;

import io.rangeview.runtime.ThreadPriority;
import io.rangeview.storage.DiskTier;
import io.rangeview.storage.TierSnapshot;
import io.rangeview.storage.resident.StoreState.Bypass;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Runs the commits that give the tier records without a checkpoint. From before such a commit, no new reader uses what is cached of its
 * keys, and no load adds to that. Older snapshots may still need those records, so they are discarded only when the last of them has
 * ended. Thread-safe.
 */
final class Bypasses {
    private record CommittedBypass(Bypass bypass, long tierVersion) {}

    private final ResidentMemory memory;
    private final DiskTier tier;
    private final Evictor evictor;
    private final Queue<CommittedBypass> committedBypasses = new ArrayDeque<>();

    Bypasses(ResidentMemory memory, DiskTier tier, Evictor evictor) {
        this.memory = memory;
        this.tier = tier;
        this.evictor = evictor;
    }

    /** {@code commit} first makes the earlier writes of the keys durable. */
    void runCommit(Bypass bypass, Runnable commit) {
        memory.epochs().addBypass(bypass);
        try {
            commit.run();
        } finally {
            finishCommit(bypass);
        }
    }

    /** Call it once the tier has the records of {@code bypass}, which {@link Epochs} has. */
    void finishCommit(Bypass bypass) {
        if (memory.health().isUsable()) {
            ThreadPriority.runInForeground(() -> {
                addCommittedBypass(bypass);
                endBypasses();
            });
        }
    }

    /** Ends the bypasses that no snapshot predates. */
    synchronized void endBypasses() {
        long minTierVersion = memory.epochs().findMinTierVersion();
        while (!committedBypasses.isEmpty() && committedBypasses.element().tierVersion() <= minTierVersion) {
            CommittedBypass committed = committedBypasses.remove();
            memory.changeLeaves(() -> evictor.discardCachedKeys(committed.bypass()));
            memory.epochs().removeBypass(committed.bypass(), committed.tierVersion());
        }
    }

    private synchronized void addCommittedBypass(Bypass bypass) {
        try (TierSnapshot snapshot = tier.getSnapshot()) {
            committedBypasses.add(new CommittedBypass(bypass, snapshot.getVersion()));
        }
    }
}
