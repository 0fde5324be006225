package io.rangeview.replication;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.raft.Entry;
import io.rangeview.raft.HardState;
import io.rangeview.raft.LogPosition;
import io.rangeview.raft.RecoveredState;
import io.rangeview.raft.WitnessPosition;
import io.rangeview.replication.audit.NodeValueKeys;
import io.rangeview.storage.log.RaftLog;
import io.rangeview.storage.log.StoredGroup;
import io.rangeview.storage.log.StoredHardState;
import java.util.List;
import java.util.Optional;

/** One group's part of the shared {@link RaftLog}, in the Raft core's types. */
final class GroupLog {
    private final RaftLog raftLog;
    private final int groupId;
    private final long discardedLogKey;
    private int epoch;
    private boolean isDiscarded;

    GroupLog(RaftLog raftLog, NodeValueKeys keys, int groupId) {
        this.raftLog = raftLog;
        this.groupId = groupId;
        discardedLogKey = keys.getDiscardedLogKey(groupId);
        isDiscarded = raftLog.getNodeValues().containsKey(discardedLogKey);
    }

    /** Returns the stored state, after discarding that of an epoch below {@code openedEpoch}. */
    RecoveredState recoverState(int openedEpoch) {
        epoch = openedEpoch;
        int storedEpoch = raftLog.getGroup(groupId).hardState().epoch();
        if (epoch < storedEpoch) {
            throw new IllegalArgumentException(
                    "epoch of group " + groupId + " must be at least " + storedEpoch + ", got " + epoch);
        }
        if (epoch > storedEpoch) {
            removeWitnessPosition();
            raftLog.removeEntries(groupId);
            saveHardState(HardState.INITIAL);
        }
        StoredGroup stored = raftLog.getGroup(groupId);
        return new RecoveredState(
                new HardState(stored.hardState().term(), stored.hardState().votedFor(), isDiscarded),
                new LogPosition(stored.baseIndex(), stored.baseTerm()),
                stored.lastIndex(),
                stored.termStarts().stream()
                        .map(start -> new LogPosition(start.index(), start.term()))
                        .toList(),
                stored.membershipEntries());
    }

    /** Returns whether nothing but the hard state is left after {@link #discardEntries}. */
    boolean isRemoved() {
        return isDiscarded && raftLog.getGroup(groupId).lastIndex() == 0 && raftLog.getGroupValue(groupId).length == 0;
    }

    /** Deletes the entries, after recording that the replica has lost what it acknowledged. */
    void discardEntries() {
        if (!isRemoved() && raftLog.getGroupIds().contains(groupId)) {
            isDiscarded = true;
            raftLog.saveNodeValue(discardedLogKey, 1);
            removeWitnessPosition();
            raftLog.removeEntries(groupId);
        }
    }

    void saveHardState(HardState hardState) {
        raftLog.saveHardState(groupId, new StoredHardState(epoch, hardState.term(), hardState.votedFor()));
        if (isDiscarded && !hardState.isLogDiscarded()) {
            isDiscarded = false;
            raftLog.removeNodeValue(discardedLogKey);
        }
    }

    void saveWitnessPosition(WitnessPosition position) {
        ByteWriter writer = new ByteWriter();
        Memberships.writePosition(position.committed(), writer);
        writer.writeVarLong(position.releasableIndex());
        raftLog.saveGroupValue(groupId, writer.toByteArray());
    }

    /** Release 0.4.0 neither writes nor reads the releasable index. */
    Optional<WitnessPosition> findWitnessPosition() {
        byte[] value = raftLog.getGroupValue(groupId);
        if (value.length == 0) {
            return Optional.empty();
        }
        ByteReader reader = new ByteReader(value);
        AppliedPosition committed = Memberships.readPosition(reader);
        return Optional.of(new WitnessPosition(committed, reader.hasRemaining() ? reader.readVarLong() : 0));
    }

    void removeWitnessPosition() {
        if (raftLog.getGroupValue(groupId).length > 0) {
            raftLog.saveGroupValue(groupId, new byte[0]);
        }
    }

    void appendEntries(List<Entry> entries) {
        raftLog.append(groupId, entries);
    }

    void requireDurableSyncCount() {
        raftLog.requireDurableSyncCount();
    }

    void resetTo(LogPosition base) {
        raftLog.resetToSnapshot(groupId, base.index(), base.term());
    }

    /** Blocks on the disk. Thread-safe. */
    List<Entry> readEntries(long firstIndex, long lastIndex, int maxBytes) {
        return raftLog.readEntries(groupId, firstIndex, lastIndex, maxBytes);
    }

    void pinEntries(long pinnedIndex) {
        raftLog.pinEntries(groupId, pinnedIndex);
    }

    void releaseEntries(long durableIndex, long replicatedIndex) {
        raftLog.release(groupId, durableIndex, replicatedIndex);
    }

    long getBaseIndex() {
        return raftLog.getBaseIndex(groupId);
    }
}
