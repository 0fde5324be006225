package io.rangeview.replication;

import io.rangeview.raft.Entry;
import io.rangeview.raft.RaftNode;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Turns the changes of one loop turn into at most one call of each {@link StateMachine} method. */
final class StateMachineNotifier {
    private final StateMachine stateMachine;
    private final PendingReads reads;
    private final BooleanSupplier isOpen;
    private long notifiedLeaderId;
    private long notifiedTerm;
    private long notifiedCommitIndex;
    private long notifiedRedundantIndex;
    private long requiredSnapshotIndex;
    private boolean isFlushRequired;

    StateMachineNotifier(StateMachine stateMachine, PendingReads reads, BooleanSupplier isOpen) {
        this.stateMachine = stateMachine;
        this.reads = reads;
        this.isOpen = isOpen;
    }

    /** Reports the commit index again even if it has not changed, because entries up to it can now be fetched. */
    void repeatCommit() {
        notifiedCommitIndex = 0;
    }

    void requireSnapshot(long minIndex) {
        requiredSnapshotIndex = Math.max(requiredSnapshotIndex, minIndex);
    }

    void notifyAppend(List<Entry> entries) {
        stateMachine.handleAppend(entries);
    }

    void requireFlush() {
        isFlushRequired = true;
    }

    void handleRestore() {
        requiredSnapshotIndex = 0;
        repeatCommit();
    }

    /** Makes the calls. Each of them may remove the group. */
    void notifyChanges(RaftNode node) {
        if (isOpen.getAsBoolean() && (node.getLeaderId() != notifiedLeaderId || node.getTerm() != notifiedTerm)) {
            notifiedLeaderId = node.getLeaderId();
            notifiedTerm = node.getTerm();
            stateMachine.handleLeaderChange();
        }
        long redundantIndex = node.computeRedundantIndex();
        if (isOpen.getAsBoolean()
                && (node.getCommitIndex() > notifiedCommitIndex || redundantIndex != notifiedRedundantIndex)) {
            notifiedRedundantIndex = redundantIndex;
            notifiedCommitIndex = node.getCommitIndex();
            stateMachine.handleCommit();
        }
        if (requiredSnapshotIndex != 0 && isOpen.getAsBoolean()) {
            long minIndex = requiredSnapshotIndex;
            requiredSnapshotIndex = 0;
            stateMachine.handleSnapshotRequired(minIndex);
        }
        if (isFlushRequired && isOpen.getAsBoolean()) {
            isFlushRequired = false;
            stateMachine.handleFlushRequired();
        }
        reads.runCallbacks();
    }
}
