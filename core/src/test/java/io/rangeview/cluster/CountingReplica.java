package io.rangeview.cluster;

import io.rangeview.raft.AppliedPosition;
import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.replication.RaftGroup;
import io.rangeview.replication.StateMachine;
import java.util.List;

/** A range replica whose state is the number of commands that it has applied. Its state is durable at once. */
final class CountingReplica implements LocalReplica, StateMachine {
    /** What a replica holds. */
    record State(int epoch, AppliedPosition position, long commandCount) {}

    private final SimulatedMember member;
    private final int range;
    private final RaftGroup group;
    private State state;
    private boolean isOpen = true;

    CountingReplica(SimulatedMember member, int range, State state) {
        this.member = member;
        this.range = range;
        this.state = state;
        this.group = member.getRaftHost(range).openGroup(range, state.epoch(), state.position(), this);
    }

    State getState() {
        return state;
    }

    void closeGroup() {
        isOpen = false;
        member.getRaftHost(range).removeGroup(range);
    }

    @Override
    public RaftGroup getRaftGroup() {
        return group;
    }

    @Override
    public boolean isReadyForPromotion() {
        return state.position().membership().isMember(member.getNodeId());
    }

    @Override
    public void handleCommit() {
        while (isOpen) {
            List<Entry> entries = group.getCommittedEntries(state.position().index(), 1 << 20);
            if (entries.isEmpty()) {
                return;
            }
            for (Entry entry : entries) {
                long commandCount = state.commandCount() + (entry.type() == EntryType.COMMAND ? 1 : 0);
                storeState(new State(state.epoch(), state.position().advance(entry), commandCount));
            }
            group.setAppliedIndex(state.position().index());
            group.setDurableIndex(state.position().index());
        }
    }

    @Override
    public void handleSnapshotRequired(long minIndex) {
        State snapshot = member.getCluster().findSnapshot(range, state.epoch(), minIndex);
        if (isOpen
                && snapshot != null
                && snapshot.position().index() > state.position().index()) {
            storeState(snapshot);
            group.restoreFromSnapshot(snapshot.position());
            handleCommit();
        }
    }

    @Override
    public void handleLeaderChange() {
        // The workload asks the group who leads.
    }

    @Override
    public void handleFlushRequired() {
        // The state is always durable.
    }

    private void storeState(State newState) {
        state = newState;
        member.getStoredStates().put(range, newState);
        member.getCluster().getHistory().recordApplied(range, newState);
    }
}
