package io.rangeview.replication;

import io.rangeview.codec.FeatureVersions;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryLoad;
import io.rangeview.raft.HardState;
import io.rangeview.raft.LogPosition;
import io.rangeview.raft.Membership;
import io.rangeview.raft.Message;
import io.rangeview.raft.RaftNode;
import io.rangeview.raft.RaftOutput;
import io.rangeview.raft.RecoveredState;
import io.rangeview.raft.SyncPoint;
import io.rangeview.raft.WitnessPosition;
import io.rangeview.replication.QuorumStatus.WaitCause;
import io.rangeview.runtime.ShardRuntime;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Connects one {@link RaftNode} to its host and its state machine. Every input schedules the group for the end of the
 * loop turn. Once closed, the group has no effect on the log, the network or the state machine.
 */
final class HostedGroup implements RaftGroup {
    private final HostContext host;
    private final int groupId;
    private final int epoch;
    private final GroupLog log;
    private final PendingReads reads = new PendingReads();
    private final PendingReads fencedReads = new PendingReads();
    private final CommitStallDetector stallDetector = new CommitStallDetector();
    private final StateMachineNotifier notifier;
    private final CommittedEntryLoader loader;
    private final RaftNode node;

    /** Without it, a read could hide a value that an earlier entry then finds live. */
    private final ReadBarrier expiryBarrier =
            new ReadBarrier(TimeUnit.SECONDS.toMicros(1), TimeUnit.MILLISECONDS.toMicros(100));

    private final QuorumWait quorumWait;
    private final LogCopier logCopier;
    private final HedgeTimer.Hedge hedge;
    private final ReplacementLogLimit.Share replacementLog;
    private long appliedIndex;
    private long durableIndex;
    private long retainedIndex = Long.MAX_VALUE;
    private long announcedTerm;
    private boolean isScheduled;
    private @Nullable PendingResend pendingResend;
    private boolean isOpen = true;

    private record PendingResend(long leaderId, Message.Append emptyAppend) {}

    HostedGroup(
            HostContext host,
            int groupId,
            int epoch,
            GroupLog log,
            AppliedPosition position,
            StateMachine stateMachine) {
        this.host = host;
        this.groupId = groupId;
        this.epoch = epoch;
        this.log = log;
        ShardRuntime runtime = host.runtime();
        notifier = new StateMachineNotifier(stateMachine, reads, () -> isOpen);
        loader = new CommittedEntryLoader(
                log, host.entryBudget(), runtime.foregroundWorkers(), this::handleLoadedCommits);
        RecoveredState state = log.recoverState(epoch);
        boolean isWitness = stateMachine instanceof WitnessStateMachine;
        WitnessPosition witnessPosition = log.findWitnessPosition().orElse(new WitnessPosition(position, 0));
        AppliedPosition applied = isWitness ? witnessPosition.committed().advanceToBase(state.base()) : position;
        quorumWait = new QuorumWait(groupId, state.hardState().term() == 0, host.availability(), host.diskEvidence());
        node = new RaftNode(
                runtime.nodeId(),
                host.options(),
                state,
                applied,
                new Output(),
                runtime.random(),
                quorumWait::isExcused);
        if (isWitness) {
            node.becomeWitness(witnessPosition.releasableIndex(), log::saveWitnessPosition);
        } else {
            log.removeWitnessPosition();
        }
        if (groupId >= 0) {
            node.setFenceEnvironment(new FencedReads(
                    runtime.clock(), () -> host.featureVersion().getAsInt() >= FeatureVersions.DATA_PATH, fencedReads));
        }
        node.setFailureDetector(host.availability()::hasFailed);
        node.setDiskStallDetector(host.availability()::isDiskStalled);
        node.setReadBarrier(this::getReadBarrierIndex);
        node.setConnectionDetector(host.availability()::isReachable);
        node.enableWitnessDeferral(host.availability()::getDistanceNanos);
        node.enableHedging(host.availability()::hasFewSharedWrites);
        hedge = host.hedgeTimer().new Hedge(this::handleHedgeTimeout);
        node.setReturnDetector(_ -> host.isDiskNeverRestored());
        // A new epoch has term 0. Raft takes no membership from a state machine that is behind the log's base.
        if (host.isDiskNeverRestored() && state.hardState().term() > 0) {
            node.markDiskCurrent();
        }
        quorumWait.verifySoleVoter(node);
        replacementLog = host.replacementLogLimit().new Share();
        logCopier = new LogCopier(host, groupId, node, log, this::sendExtension);
        appliedIndex = applied.index();
        durableIndex = applied.index();
    }

    @Override
    public boolean isLeader() {
        return isOpen && node.isLeader();
    }

    @Override
    public long getLeaderId() {
        return isOpen ? node.getLeaderId() : ShardRuntime.NO_NODE;
    }

    @Override
    public long getTerm() {
        return node.getTerm();
    }

    @Override
    public long getLastIndex() {
        return node.getLastIndex();
    }

    @Override
    public long getCommitIndex() {
        return node.getCommitIndex();
    }

    @Override
    public Membership getMembership() {
        return node.getMembership();
    }

    @Override
    public Membership getMembershipWithoutWitnesses() {
        return node.getMembershipWithoutWitnesses();
    }

    @Override
    public long computeRedundantIndex() {
        return node.computeRedundantIndex();
    }

    @Override
    public void retainEntriesAfter(long index) {
        retainedIndex = index;
    }

    @Override
    public void setReplacementLogStart(long index) {
        if (host.featureVersion().getAsInt() >= FeatureVersions.DATA_PATH) {
            node.setReplacementLogStart(index);
            replacementLog.setCounting(index != RaftNode.NO_REPLACEMENT_LOG);
        }
    }

    @Override
    public boolean hasLoggingReplacement() {
        return isOpen && node.hasLoggingReplacement();
    }

    @Override
    public boolean hasRoomForReplacementLog() {
        return replacementLog.hasRoom();
    }

    @Override
    public boolean isMembershipCommitted() {
        return node.isMembershipCommitted();
    }

    @Override
    public boolean isVerified() {
        return node.isVerified();
    }

    @Override
    public boolean hasCaughtUp() {
        return node.hasCaughtUp();
    }

    @Override
    public boolean isExclusionWaived(long nodeId) {
        return node.isExclusionWaived(nodeId);
    }

    @Override
    public void reportWait(WaitCause cause, List<Long> nodeIds) {
        quorumWait.reportWait(cause, nodeIds);
    }

    @Override
    public void reportMismatch() {
        quorumWait.reportMismatch();
    }

    @Override
    public long propose(byte[] command) {
        if (command.length > RaftHost.MAX_COMMAND_BYTES) {
            throw new IllegalArgumentException(
                    "command must have at most " + RaftHost.MAX_COMMAND_BYTES + " bytes, got " + command.length);
        }
        scheduleFlush();
        replacementLog.addEntry(command.length);
        return isOpen ? node.proposeCommand(command) : -1;
    }

    @Override
    public long getUncommittedBytes() {
        return node.getUncommittedBytes();
    }

    @Override
    public void addExpiryBarrier(long index, long timeMicros) {
        expiryBarrier.addEntry(index, timeMicros);
    }

    private long getReadBarrierIndex() {
        return expiryBarrier.getIndex(host.runtime().clusterClock().getCausalTimeMicros());
    }

    @Override
    public boolean isLogFull() {
        return host.entryBudget().isLogFullForLeaders();
    }

    @Override
    public void requestReadIndex(LongConsumer callback) {
        reads.addRead(node.requestReadIndex(), callback);
        if (!isOpen) {
            reads.failReads();
        }
        scheduleFlush();
    }

    @Override
    public boolean isFencedSurvivor() {
        return isOpen && node.isFencedSurvivor();
    }

    @Override
    public void requestFencedReadIndex(LongConsumer callback) {
        if (isFencedSurvivor()) {
            fencedReads.addRead(node.requestFencedReadIndex(), callback);
            scheduleFlush();
        } else {
            requestReadIndex(callback);
        }
    }

    @Override
    public long getLeaderCommitIndex() {
        return node.getLeaderCommitIndex();
    }

    @Override
    public List<Entry> getCommittedEntries(long afterIndex, int maxBytes) {
        if (!isOpen || afterIndex >= node.getCommitIndex()) {
            return List.of();
        }
        if (hasCachedEntriesAfter(afterIndex)) {
            return node.getCommittedEntries(afterIndex, maxBytes);
        }
        if (afterIndex < node.getBaseIndex()) {
            return List.of(); // maintainLog requires a snapshot.
        }
        long lastIndex = Math.min(node.getCommitIndex(), node.getFirstCachedIndex() - 1);
        return loader.takeEntries(afterIndex + 1, lastIndex, maxBytes);
    }

    @Override
    public boolean hasCachedEntriesAfter(long afterIndex) {
        return afterIndex + 1 >= node.getFirstCachedIndex();
    }

    @Override
    public void setAppliedIndex(long index) {
        appliedIndex = index;
        node.setAppliedIndex(index);
    }

    @Override
    public void setDurableIndex(long index) {
        durableIndex = index;
    }

    @Override
    public void restoreFromSnapshot(AppliedPosition position) {
        if (isOpen) {
            node.compactTo(log.getBaseIndex());
            node.restoreFromSnapshot(position);
            appliedIndex = position.index();
            durableIndex = position.index();
            notifier.handleRestore();
            maintainLog();
            scheduleFlush();
        }
    }

    @Override
    public void setEligibleForLeadership(boolean isEligible) {
        node.setEligibleForLeadership(isEligible);
        scheduleFlush();
    }

    @Override
    public boolean changeMembership(Membership target) {
        scheduleFlush();
        return isOpen && node.changeMembership(target);
    }

    @Override
    public boolean transferLeadership(long nodeId) {
        scheduleFlush();
        return isOpen && node.transferLeadership(nodeId);
    }

    @Override
    public boolean isCaughtUp(long nodeId) {
        return isOpen && node.isCaughtUp(nodeId);
    }

    long getCachedBytes() {
        return node.getCachedBytes();
    }

    void limitCachedBytes(long byteCount) {
        node.limitCachedBytes(byteCount);
    }

    void handleMessage(long senderId, int messageEpoch, Message message) {
        if (messageEpoch != epoch) {
            return;
        }
        if (message instanceof Message.Append append) {
            stallDetector.recordAppend(append, host.runtime().getNowNanos());
        }
        if (message instanceof Message.Append append
                && !append.entries().isEmpty()
                && !mayAppend(append.entries().getLast().index() < append.commitIndex())) {
            return;
        }
        if (message instanceof Message.Append append
                && !append.entries().isEmpty()
                && host.entryBudget().isLogFullForFollowers()) {
            dropEntries(senderId, append);
        } else {
            node.handleMessage(senderId, message);
            scheduleFlush();
        }
    }

    void handleExtension(long senderId, int messageEpoch, ExtensionMessage message) {
        if (messageEpoch != epoch) {
            return;
        }
        switch (message) {
            case ExtensionMessage.LogRequest request -> logCopier.handleRequest(senderId, request);
            case ExtensionMessage.LogResponse response ->
                logCopier.handleResponse(
                        senderId, response, !host.entryBudget().isLogFullForFollowers() && mayAppend(true));
        }
        scheduleFlush();
    }

    void handleTick(long tickNumber) {
        boolean isFlushRequired = node.handleTick(tickNumber);
        boolean hasExpiredReads = reads.handleTick();
        hasExpiredReads |= fencedReads.handleTick();
        boolean isUnverified = !node.isVerified();
        quorumWait.handleTick(node);
        logCopier.handleTick();
        if (isFlushRequired || hasExpiredReads || isUnverified) {
            scheduleFlush();
        }
    }

    void handleReachabilityChange(long nodeId, boolean isReachable) {
        if (isReachable) {
            node.handleConnection(nodeId);
            quorumWait.handleConnection(nodeId);
        } else {
            node.handleDisconnection(nodeId);
            if (node.getMembership().isVoter(nodeId)) {
                stallDetector.expectCommit(host.runtime().getNowNanos());
            }
        }
        scheduleFlush();
    }

    void handlePeerStart(long nodeId) {
        quorumWait.handlePeerStart(nodeId, node);
    }

    void markUnverified() {
        quorumWait.revokeConfirmation();
        node.markUnverified();
        scheduleFlush();
    }

    void requestExclusion() {
        node.requestExclusion();
    }

    void confirmDisks() {
        quorumWait.confirmDisks(node);
        scheduleFlush();
    }

    @Nullable
    QuorumStatus findQuorumStatus() {
        return quorumWait.findStatus(node, logCopier.isCopyPending());
    }

    void handleSync(SyncPoint point) {
        if (isOpen) {
            node.handleSync(point);
            logCopier.sendDueRequests();
            scheduleFlush();
        }
    }

    /** Asks for a flush if that would release entries. It would not while a snapshot is being copied. */
    void requireFlush() {
        if (Math.min(appliedIndex, retainedIndex) > durableIndex) {
            notifier.requireFlush();
            scheduleFlush();
        }
    }

    /** Releases the entries that are no longer needed, and learns which ones the log has deleted. */
    void maintainLog() {
        log.pinEntries(node.computePinnedIndex());
        log.releaseEntries(
                node.computeReleasableIndex(Math.min(durableIndex, retainedIndex)), node.getReplicatedIndex());
        node.compactTo(log.getBaseIndex());
        if (appliedIndex < Math.min(node.getBaseIndex(), node.getFirstCachedIndex() - 1)) {
            notifier.requireSnapshot(node.getBaseIndex());
            scheduleFlush();
        }
    }

    @Nullable
    SyncPoint flush() {
        isScheduled = false;
        if (!isOpen) {
            return null;
        }
        SyncPoint point = node.flush();
        hedge.handleFlush(node);
        if (point != null
                && node.getMembership()
                        .hasMajority(nodeId -> nodeId == host.runtime().nodeId())) {
            // This sync alone commits, so no other voter could restore its entries, or show that they were lost.
            log.requireDurableSyncCount();
        }
        return point;
    }

    void notifyStateMachine() {
        notifier.notifyChanges(node);
        fencedReads.runCallbacks();
        if (isLeader() && !node.isWitness() && announcedTerm != node.getTerm()) {
            announcedTerm = node.getTerm();
            host.leadershipListener().accept(groupId);
        }
    }

    void scheduleFlush() {
        if (!isScheduled) {
            isScheduled = true;
            host.scheduler().scheduleGroup(this);
        }
    }

    void close() {
        node.prepareToClose();
        isOpen = false;
        replacementLog.setCounting(false);
        loader.releaseBudget();
        reads.failReads();
        fencedReads.failReads();
        scheduleFlush();
    }

    /**
     * Once the log has space, handles an empty append that follows the dropped one. Its rejection makes the leader send the
     * entries again without waiting for a heartbeat.
     */
    private void dropEntries(long leaderId, Message.Append append) {
        if (pendingResend == null) {
            host.entryBudget().runWhenFollowersMayAppend(this::requestResend);
        }
        Entry lastEntry = append.entries().getLast();
        LogPosition end = new LogPosition(lastEntry.index(), lastEntry.term());
        pendingResend = new PendingResend(
                leaderId, new Message.Append(append.term(), append.generation(), end, append.commitIndex(), List.of()));
    }

    /** The metadata group is small, and every node needs it. */
    private boolean mayAppend(boolean isCatchingUp) {
        return groupId < 0
                || host.entryBudget()
                        .getAppendPolicy()
                        .mayAppend(
                                node.getMembership(),
                                isCatchingUp,
                                stallDetector.isCommitStalled(host.runtime().getNowNanos()));
    }

    private void sendExtension(long recipientId, ExtensionMessage message) {
        if (isOpen) {
            host.outbox()
                    .addMessage(recipientId, groupId + ExtensionMessage.GROUP_ID_OFFSET, epoch, message.toCarrier());
            scheduleFlush();
        }
    }

    private void requestResend() {
        PendingResend resend = Objects.requireNonNull(pendingResend);
        pendingResend = null;
        if (isOpen) {
            handleMessage(resend.leaderId(), epoch, resend.emptyAppend());
        }
    }

    private void handleHedgeTimeout() {
        if (isOpen) {
            node.handleHedgeTimeout();
            scheduleFlush();
        }
    }

    private void handleLoadedCommits() {
        if (isOpen) {
            notifier.repeatCommit();
            maintainLog();
            scheduleFlush();
        }
    }

    private final class Output implements RaftOutput {
        @Override
        public void sendMessage(long recipientId, Message message) {
            // A rejection would make the leader send entries that are dropped again.
            if (!(message instanceof Message.Rejection
                    && (host.entryBudget().isLogFullForFollowers() || !mayAppend(false)))) {
                host.outbox().addMessage(recipientId, groupId, epoch, message);
            }
        }

        @Override
        public void saveHardState(HardState hardState) {
            log.saveHardState(hardState);
        }

        @Override
        public void appendEntries(List<Entry> entries) {
            log.appendEntries(entries);
            notifier.notifyAppend(entries);
            host.runtime().loop().recordEntries(entries.size());
            host.entryBudget().markCacheChanged();
        }

        @Override
        public void resetLog(LogPosition base) {
            log.resetTo(base);
        }

        @Override
        public void loadEntries(EntryLoad load) {
            Supplier<List<Entry>> read = () -> log.readEntries(load.firstIndex(), load.lastIndex(), load.maxBytes());
            Consumer<List<Entry>> callback = entries -> {
                if (isOpen) {
                    node.compactTo(log.getBaseIndex());
                    node.handleLoadedEntries(load, entries);
                    scheduleFlush();
                }
            };
            if (mayDelayCommits(load.followerId())) {
                host.runtime().foregroundWorkers().submit(read, callback);
            } else {
                host.backgroundLoads().addLoad(read, callback);
            }
        }

        private boolean mayDelayCommits(long followerId) {
            Membership membership = node.getMembership();
            return membership.isVoter(followerId)
                    && !membership.hasMajority(nodeId -> nodeId != followerId && node.isCaughtUp(nodeId));
        }

        @Override
        public void requireSnapshot(long minIndex) {
            notifier.requireSnapshot(minIndex);
        }

        @Override
        public void completeReads(long readId, long readIndex) {
            reads.completeReads(readId, readIndex);
        }
    }
}
