package io.rangeview.raft;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** One {@link RaftNode} with a disk that loses unsynced writes in a crash, and a state machine that applies at once. */
final class SimulatedReplica implements RaftOutput, FenceEnvironment {
    private record Read(long readId, long commitIndexAtRequest) {}

    final long id;

    private final SimulatedGroup group;
    private final ArrayDeque<Consumer<DiskImage>> unsyncedWrites = new ArrayDeque<>();
    private final ArrayDeque<Read> reads = new ArrayDeque<>();
    private final ArrayDeque<Read> fencedReads = new ArrayDeque<>();
    private final Set<LogPosition> syncedPositions = new HashSet<>();
    private long highestSnapshotIndex;
    private long logBaseIndex;
    private DiskImage durableImage;
    private DiskImage currentImage;
    private RaftNode node;
    private AppliedPosition applied;
    private int incarnation;
    private long writeCount;
    private long lastSyncMillis;
    private int extraSyncMillis;
    private boolean isFlushScheduled;
    private boolean isPullingSnapshot;
    private boolean isEligible = true;
    private boolean isDiskProven;
    private int completedReadCount;
    private int restoredSnapshotCount;
    private int fencedReadCount;
    private long wallClockOffsetMillis;

    SimulatedReplica(SimulatedGroup group, long id, AppliedPosition initialPosition) {
        this.group = group;
        this.id = id;
        durableImage = new DiskImage(initialPosition);
    }

    boolean isRunning() {
        return node != null;
    }

    boolean isWitness() {
        return group.witnessIds.contains(id);
    }

    /** Returns whether any of this node's disks has held the committed entry at {@code index}. */
    boolean hasSynced(long index) {
        return index <= highestSnapshotIndex || syncedPositions.contains(group.checker.getCommittedLogPosition(index));
    }

    /** Returns whether this learner logs after a {@link Message.LogBase}, and has no snapshot that the log continues. */
    boolean lacksSnapshot() {
        return logBaseIndex > highestSnapshotIndex;
    }

    RaftNode getNode() {
        return node;
    }

    AppliedPosition getApplied() {
        return applied;
    }

    int getCompletedReadCount() {
        return completedReadCount;
    }

    int getFencedReadCount() {
        return fencedReadCount;
    }

    void setWallClockOffsetMillis(long offsetMillis) {
        wallClockOffsetMillis = offsetMillis;
    }

    int getRestoredSnapshotCount() {
        return restoredSnapshotCount;
    }

    DiskImage copyDisk() {
        return durableImage.createCopy();
    }

    void start() {
        currentImage = durableImage.createCopy();
        applied = isWitness() ? durableImage.applied.advanceToBase(durableImage.base) : durableImage.applied;
        node = new RaftNode(
                id,
                group.options,
                currentImage.recoverState(),
                applied,
                this,
                group.random,
                group.lostNodeIds::contains);
        if (isWitness()) {
            node.becomeWitness(currentImage.releasableIndex, this::saveWitnessPosition);
        }
        node.setFenceEnvironment(this);
        node.setDiskStallDetector(group.stalledNodeIds::contains);
        node.setConnectionDetector(
                nodeId -> (group.areProofsEnabled || group.knowsConnections) && group.isConnected(id, nodeId));
        node.enableWitnessDeferral(nodeId -> nodeId == group.distantNodeId ? 1 : 0);
        node.enableHedging(_ -> group.hedgeMillis > 0);
        node.setReturnDetector(group.returningNodeIds::contains);
        if (isDiskProven) {
            node.markDiskCurrent();
        }
        node.setEligibleForLeadership(isEligible);
        scheduleFlush();
    }

    /** Stops the replica. A random prefix of its unsynced writes survives. */
    void crash() {
        persistWrites(group.random.nextInt(unsyncedWrites.size() + 1));
        unsyncedWrites.clear();
        reads.clear();
        fencedReads.clear();
        node = null;
        incarnation++;
        isFlushScheduled = false;
        isPullingSnapshot = false;
    }

    /** Makes the next start of a stopped replica follow a reboot. */
    void eraseDiskProof() {
        isDiskProven = false;
    }

    void replaceDisk(DiskImage image) {
        durableImage = image.createCopy();
        isDiskProven = false;
    }

    /** Deletes everything but the hard state from a stopped replica that has left the group. */
    void discardLog() {
        isDiskProven = false;
        HardState hardState = durableImage.hardState;
        durableImage = new DiskImage(AppliedPosition.EMPTY);
        durableImage.hardState = new HardState(hardState.term(), hardState.votedFor(), true);
    }

    /** Passes the node to {@code input} if it is running, and flushes it soon after. */
    void handleInput(Consumer<RaftNode> input) {
        if (isRunning()) {
            input.accept(node);
            scheduleFlush();
        }
    }

    void handleTick(long tickNumber) {
        if (isRunning() && node.isUnverifiedSoleVoter()) {
            handleInput(RaftNode::markVerified); // No scenario restores the disk of a sole voter.
        }
        if (isRunning() && node.handleTick(tickNumber)) {
            scheduleFlush();
        }
    }

    void setExtraSyncMillis(int millis) {
        extraSyncMillis = millis;
    }

    void setEligible(boolean newIsEligible) {
        isEligible = newIsEligible;
        handleInput(raftNode -> raftNode.setEligibleForLeadership(newIsEligible));
    }

    void startRead() {
        // A fenced survivor's own commit index can be the higher one.
        handleInput(raftNode -> reads.add(new Read(
                raftNode.requestReadIndex(),
                Math.max(group.checker.getHighestCommitIndex(), raftNode.getCommitIndex()))));
    }

    void startFencedRead() {
        if (isRunning() && node.isFencedSurvivor()) {
            handleInput(raftNode -> fencedReads.add(
                    new Read(raftNode.requestFencedReadIndex(), group.checker.getHighestCommitIndex())));
        }
    }

    /** Makes the state machine durable, and deletes all but {@code retainedCount} of the entries that it covers. */
    void compactLog(int retainedCount) {
        if (!isWitness()) {
            durableImage.applied = applied;
            highestSnapshotIndex = Math.max(highestSnapshotIndex, applied.index());
        }
        long index = node.computeReleasableIndex(applied.index()) - retainedCount;
        if (unsyncedWrites.isEmpty() && index > currentImage.base.index()) {
            durableImage.compactTo(index);
            currentImage.compactTo(index);
            handleInput(raftNode -> raftNode.compactTo(index));
        }
    }

    @Override
    public void sendMessage(long recipientId, Message message) {
        group.sendMessage(id, recipientId, message);
    }

    @Override
    public void saveHardState(HardState hardState) {
        write(image -> image.hardState = hardState);
    }

    @Override
    public void appendEntries(List<Entry> entries) {
        for (Entry entry : entries) {
            group.checker.checkWrittenEntry(entry, currentImage.getTerm(entry.index() - 1));
            write(image -> {
                image.appendEntry(entry);
                if (image.equals(durableImage)) {
                    syncedPositions.add(new LogPosition(entry.index(), entry.term()));
                }
            });
        }
    }

    @Override
    public void resetLog(LogPosition base) {
        if (!isWitness() && base.index() > applied.index()) {
            logBaseIndex = base.index();
        }
        write(image -> image.resetLog(base));
    }

    @Override
    public void loadEntries(EntryLoad load) {
        scheduleWhileRunning(group.random.nextInt(10), () -> {
            List<Entry> entries = currentImage.readEntries(load.firstIndex(), load.lastIndex());
            handleInput(raftNode -> raftNode.handleLoadedEntries(load, entries));
        });
    }

    @Override
    public void requireSnapshot(long minIndex) {
        if (isPullingSnapshot || group.areSnapshotsDelayed) {
            return;
        }
        AppliedPosition snapshot = group.findSnapshot(minIndex);
        if (snapshot != null) {
            isPullingSnapshot = true;
            scheduleWhileRunning(group.random.nextInt(1000), () -> restoreSnapshot(snapshot));
        }
    }

    @Override
    public void completeReads(long readId, long readIndex) {
        while (!reads.isEmpty() && reads.getFirst().readId() <= readId) {
            group.checker.checkReadIndex(id, reads.removeFirst().commitIndexAtRequest(), readIndex);
            completedReadCount++;
        }
    }

    @Override
    public boolean isFencingEnabled() {
        return group.isFencingEnabled;
    }

    @Override
    public long getWallClockMicros() {
        return getMonotonicMicros() + 1000 * wallClockOffsetMillis;
    }

    @Override
    public long getMonotonicMicros() {
        return 1000 * group.getNowMillis();
    }

    @Override
    public void completeFencedReads(long readId, long readIndex) {
        while (!fencedReads.isEmpty() && fencedReads.getFirst().readId() <= readId) {
            group.checker.checkReadIndex(id, fencedReads.removeFirst().commitIndexAtRequest(), readIndex);
            fencedReadCount++;
        }
    }

    private void restoreSnapshot(AppliedPosition snapshot) {
        isPullingSnapshot = false;
        if (snapshot.index() > applied.index()) {
            applied = snapshot;
            durableImage.applied = snapshot;
            highestSnapshotIndex = Math.max(highestSnapshotIndex, snapshot.index());
            restoredSnapshotCount++;
            handleInput(raftNode -> raftNode.restoreFromSnapshot(snapshot));
        }
    }

    private void saveWitnessPosition(WitnessPosition position) {
        write(image -> {
            image.applied = position.committed();
            image.releasableIndex = position.releasableIndex();
        });
    }

    private void write(Consumer<DiskImage> change) {
        change.accept(currentImage);
        unsyncedWrites.add(change);
        writeCount++;
    }

    private void persistWrites(long count) {
        for (long index = 0; index < count; index++) {
            unsyncedWrites.removeFirst().accept(durableImage);
        }
    }

    private void scheduleFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            scheduleWhileRunning(group.random.nextInt(2), this::flushNode);
        }
    }

    private void flushNode() {
        isFlushScheduled = false;
        SyncPoint point = node.flush();
        if (point != null) {
            long syncedWriteCount = writeCount;
            lastSyncMillis = Math.max(lastSyncMillis, group.getNowMillis() + group.drawSyncMillis() + extraSyncMillis);
            scheduleWhileRunning(lastSyncMillis - group.getNowMillis(), () -> {
                persistWrites(syncedWriteCount - (writeCount - unsyncedWrites.size()));
                handleInput(raftNode -> raftNode.handleSync(point));
            });
        }
        if (node.needsHedge()) {
            long hedgedIndex = node.getLastIndex();
            scheduleWhileRunning(group.hedgeMillis, () -> {
                if (node.getCommitIndex() < hedgedIndex) {
                    handleInput(RaftNode::handleHedgeTimeout);
                }
            });
        }
        if (node.isLeader()) {
            group.checker.checkLeader(id, node.getTerm());
            group.checker.checkLeaderCompleteness(node.getTerm(), node.getCommitIndex());
        }
        isDiskProven |= group.areProofsEnabled && node.isDurablyVerified();
        group.checker.recordCommitIndex(node.getLeaderCommitIndex());
        if (node.getLeaderCommitIndex() < node.getCommitIndex()) {
            group.checker.checkFencedCommit(
                    node.findLastPositionAtMost(new LogPosition(node.getCommitIndex(), node.getTerm())));
        }
        if (isWitness()) {
            applied = applied.advanceToBase(currentImage.base); // It applies the rest only for the checker.
        }
        if (applied.index() < node.getBaseIndex() && lacksSnapshot()) {
            requireSnapshot(node.getBaseIndex());
        } else {
            applyCommittedEntries();
        }
        if (isWitness()) {
            group.checkRedundancy("released by a witness", node.computeReleasableIndex(0), true);
        } else if (!node.getMembership().witnesses().isEmpty() && !isUpToLogBase(node.computeRedundantIndex())) {
            group.checkRedundancy("acknowledged", node.computeRedundantIndex(), false);
        }
    }

    /** A learner acknowledges its log's base without that entry. No client still waits for so old an entry. */
    private boolean isUpToLogBase(long index) {
        return group.replicas.stream().anyMatch(replica -> replica.logBaseIndex == index && replica.lacksSnapshot());
    }

    private void applyCommittedEntries() {
        while (applied.index() < node.getCommitIndex()) {
            List<Entry> entries = applied.index() + 1 >= node.getFirstCachedIndex()
                    ? node.getCommittedEntries(applied.index(), 1000)
                    : currentImage.readEntries(applied.index() + 1, node.getCommitIndex());
            for (Entry entry : entries) {
                group.checker.checkAppliedEntry(id, entry);
                applied = applied.advance(entry);
            }
            if (entries.isEmpty()) {
                throw new AssertionError("node " + id + " cannot read committed index " + (applied.index() + 1));
            }
        }
        node.setAppliedIndex(applied.index());
    }

    private void scheduleWhileRunning(long delayMillis, Runnable task) {
        int scheduledIncarnation = incarnation;
        group.schedule(delayMillis, () -> {
            if (incarnation == scheduledIncarnation) {
                task.run();
            }
        });
    }
}
