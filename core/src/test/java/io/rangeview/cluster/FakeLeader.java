package io.rangeview.cluster;

import io.rangeview.raft.AppliedPosition;
import io.rangeview.raft.Entry;
import io.rangeview.raft.Membership;
import io.rangeview.replication.QuorumStatus.WaitCause;
import io.rangeview.replication.RaftGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** The replica of node 1, which always leads and records the changes that it is asked for. It has no log. */
final class FakeLeader implements RaftGroup, LocalReplica {
    final List<Membership> changes = new ArrayList<>();
    final List<Long> transferTargetIds = new ArrayList<>();
    Membership membership = Membership.ofVoters(1, List.of(1L, 2L, 3L));
    boolean isCommitted = true;
    boolean arePeersCaughtUp;

    @Override
    public RaftGroup getRaftGroup() {
        return this;
    }

    @Override
    public boolean isReadyForPromotion() {
        return true;
    }

    @Override
    public boolean isLeader() {
        return true;
    }

    @Override
    public void reportWait(WaitCause cause, List<Long> nodeIds) {}

    @Override
    public void reportMismatch() {}

    @Override
    public void addExpiryBarrier(long index, long timeMicros) {}

    @Override
    public boolean hasCaughtUp() {
        return true;
    }

    @Override
    public boolean isExclusionWaived(long nodeId) {
        return false;
    }

    @Override
    public boolean isVerified() {
        return true;
    }

    @Override
    public long getLeaderId() {
        return 1;
    }

    @Override
    public long getTerm() {
        return 1;
    }

    @Override
    public Membership getMembership() {
        return membership;
    }

    @Override
    public Membership getMembershipWithoutWitnesses() {
        return getMembership().withoutWitnesses();
    }

    @Override
    public long computeRedundantIndex() {
        return getCommitIndex();
    }

    @Override
    public boolean isMembershipCommitted() {
        return isCommitted;
    }

    @Override
    public boolean isCaughtUp(long nodeId) {
        return arePeersCaughtUp;
    }

    @Override
    public boolean changeMembership(Membership target) {
        changes.add(target);
        membership = target;
        isCommitted = false;
        return true;
    }

    @Override
    public boolean transferLeadership(long nodeId) {
        return transferTargetIds.add(nodeId);
    }

    @Override
    public long getLastIndex() {
        throw new UnsupportedOperationException();
    }

    @Override
    public long getCommitIndex() {
        throw new UnsupportedOperationException();
    }

    @Override
    public long propose(byte[] command) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isLogFull() {
        return false;
    }

    @Override
    public long getUncommittedBytes() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void setReplacementLogStart(long index) {}

    @Override
    public void retainEntriesAfter(long index) {}

    @Override
    public boolean hasLoggingReplacement() {
        return false;
    }

    @Override
    public boolean hasRoomForReplacementLog() {
        return true;
    }

    @Override
    public boolean isFencedSurvivor() {
        return false;
    }

    @Override
    public void requestFencedReadIndex(LongConsumer callback) {
        requestReadIndex(callback);
    }

    @Override
    public long getLeaderCommitIndex() {
        return getCommitIndex();
    }

    @Override
    public void requestReadIndex(LongConsumer callback) {
        throw new UnsupportedOperationException();
    }

    @Override
    public List<Entry> getCommittedEntries(long afterIndex, int maxBytes) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void setAppliedIndex(long index) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void setDurableIndex(long index) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void restoreFromSnapshot(AppliedPosition position) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void setEligibleForLeadership(boolean isEligible) {
        throw new UnsupportedOperationException();
    }
}
