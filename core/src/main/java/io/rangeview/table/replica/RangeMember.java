package io.rangeview.table.replica;

import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.RangePlacement;
import io.rangeview.metrics.Counters;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.raft.Entry;
import io.rangeview.raft.RaftNode;
import io.rangeview.replication.QuorumStatus.WaitCause;
import io.rangeview.replication.RaftGroup;
import io.rangeview.replication.StateMachine;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.drift.AbsenceDetector;
import io.rangeview.table.drift.ApplyFailures;
import io.rangeview.table.drift.ChainReport;
import io.rangeview.table.drift.DamagedTables;
import io.rangeview.table.drift.DriftMarks;
import io.rangeview.table.entry.SchemaCache;
import io.rangeview.table.snapshot.SnapshotBase;
import io.rangeview.table.state.RangeState;
import io.rangeview.transport.Channel;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's membership of one base range's Raft group, in one epoch. It has exactly one of two states until it closes:
 *
 * <ul>
 *   <li>serving, with a {@link BaseReplica}; drift, a long absence or a log that no longer reaches back makes it restore;
 *   <li>restoring, with a {@link SnapshotReceiver}; a flushed snapshot makes it serve. If no other replica sends one, a
 *       {@link SelfCheck} does: the drift may be an error that all replicas meet, or affect only some tables.
 * </ul>
 *
 * In both states the group appends and votes, so replacing the rows never takes back a promise made to a leader.
 */
public final class RangeMember implements StateMachine {
    private static final Logger LOGGER = LoggerFactory.getLogger(RangeMember.class);

    /** Up to this many missed entries cost less to apply than the flush and the round trips of a snapshot. */
    private static final int MAX_REPLAYED_ENTRIES = 2048;

    /** The second copy has only the changes during the first. If it misses the log too, the writes are about as fast as the budget. */
    private static final int MAX_PACED_COPY_COUNT = 2;

    private static final long MIN_SOURCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long MAX_SOURCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(40);

    private final ReplicaEnvironment environment;
    private final ReplicaHost host;
    private final RangeKeyspace keyspace;
    private final int epoch;
    private final WriteBarrier barrier;
    private final ChangeLogTrimmer trimmer;
    private final AbsenceDetector absenceDetector;
    private final ApplyFailures applyFailures = new ApplyFailures();
    private final RaftGroup group;
    private @Nullable BaseReplica replica;
    private @Nullable SnapshotReceiver receiver;
    private boolean isClosed;
    private long servingStartNanos;
    private long restoreStartNanos;

    /** The consecutive restores after which the member needed a snapshot again, in less time than they had taken. */
    private int outdatedCopyCount;

    /** Set from a report of drift until a snapshot is installed, or a clean self-check and a majority have confirmed the rows. */
    private boolean isSuspect;

    /** Set while the member serves from stored rows whose image logs have a gap, and will ask for a snapshot once a peer serves. */
    private boolean needsImages;

    /** It asks once, because the peers may have no snapshot to give, and it does not serve meanwhile. */
    private boolean hasRequestedImages;

    /** The position of the stored rows while this member is restoring and could return to them; otherwise null. */
    private @Nullable AppliedPosition fallbackPosition;

    /** How long the member seeks a source before a self-check. */
    private long sourceTimeoutNanos = MIN_SOURCE_TIMEOUT_NANOS;

    /** Set from a self-check that found no usable state, or from a gap before the log of a sole replica, until a snapshot is installed. */
    private boolean isStateLost;

    /** The next snapshot starts only above this much free space, also after a self-check. It is 0 unless one was abandoned for space. */
    private long requiredFreeBytes;

    /** From this time on, a snapshot starts below {@link #requiredFreeBytes} too, because the range may have shrunk. */
    private long spaceProbeNanos;

    /** Whether {@link #requiredFreeBytes} is the size of a copy of files. */
    private boolean isFileSpaceRequired;

    /** The {@link DriftMarks}. */
    private Set<Integer> driftedTableIds;

    RangeMember(
            ReplicaEnvironment environment,
            ReplicaHost host,
            RangeKeyspace keyspace,
            WriteBarrier barrier,
            StoredRange stored) {
        this.environment = environment;
        this.host = host;
        this.keyspace = keyspace;
        this.epoch = stored.epoch();
        this.barrier = barrier;
        this.driftedTableIds = stored.driftedTableIds();
        this.trimmer = new ChangeLogTrimmer(environment.runtime());
        this.absenceDetector = new AbsenceDetector(environment.runtime().getNowNanos());
        this.restoreStartNanos = environment.runtime().getNowNanos();
        this.group = host.getRaftHost().openGroup(keyspace.range(), epoch, stored.position(), this);
        if (stored.hasPendingDriftReport()) {
            host.getDriftReporter(keyspace.range()).resumeReport();
        }
        if (stored.state() == null) {
            isSuspect = stored.position().index() > 0;
            startRestoring(stored.position(), null, isSuspect);
        } else {
            startServing(stored.state());
        }
    }

    SchemaCache getSchemaCache() {
        return host.getSchemaCache();
    }

    int getRange() {
        return keyspace.range();
    }

    public RaftGroup getRaftGroup() {
        return group;
    }

    /** Returns the replica, or null while it is being restored. */
    public @Nullable BaseReplica getReplica() {
        return replica;
    }

    /** Returns whether the member needs a snapshot for which the disk has no room. */
    public boolean isAwaitingSpace() {
        return receiver != null && receiver.isAwaitingSpace();
    }

    public RangeKeyspace getKeyspace() {
        return keyspace;
    }

    /** A restart forgets which entries only this replica and the witnesses hold. */
    @Override
    public boolean retainsLogAtOpening() {
        List<RangePlacement> ranges = environment.getMetadata().ranges();
        return !ranges.isEmpty() && !ranges.get(keyspace.range()).witnesses().isEmpty();
    }

    @Override
    public void handleCommit() {
        if (replica != null) {
            host.getApplyScheduler().scheduleApply(replica);
            replica.getProposer().handleCommit();
        }
    }

    @Override
    public void handleAppend(List<Entry> entries) {
        if (replica != null) {
            getRowLoader().addEntries(replica, entries);
        }
    }

    @Override
    public void handleLeaderChange() {
        if (replica != null) {
            replica.getProposer().abandonProposals();
            replica.getProposer().proposeMaintenance();
        }
    }

    @Override
    public void handleSnapshotRequired(long minIndex) {
        if (replica != null && replica.getAppliedIndex() < minIndex) {
            LOGGER.info(
                    "Range {}: copying the changes after index {} from a snapshot",
                    keyspace.range(),
                    replica.getAppliedIndex());
            long servingNanos = environment.runtime().getNowNanos() - servingStartNanos;
            outdatedCopyCount = servingNanos < servingStartNanos - restoreStartNanos ? outdatedCopyCount + 1 : 0;
            startRestoring(
                    replica.getPosition(),
                    isSuspect || !driftedTableIds.isEmpty()
                            ? null
                            : SnapshotBase.ofIntactReplica(replica.getAppliedIndex(), replica.getAppliedChain()),
                    isSuspect);
            // A worker may still be applying a batch, and the snapshot must cover the rows that it changes.
            requireNonNull(receiver).requireIndex(group.getCommitIndex());
            if (!driftedTableIds.isEmpty()) {
                // The snapshot erases the drift, and the dry run may not have compared every view.
                requireNonNull(receiver).requestViewRebuild();
            }
        }
        if (receiver != null) {
            receiver.requireIndex(minIndex);
            fallbackPosition = isSuspect ? fallbackPosition : null;
            if (!isStateLost && getReplicaIds().equals(List.of(getNodeId()))) {
                LOGGER.error(
                        "Range {}: the base store lacks the rows up to index {}, which the log has dropped, and there is no other replica. Were files in base/ deleted?",
                        keyspace.range(),
                        minIndex);
                isStateLost = true;
            }
        }
    }

    @Override
    public void handleFlushRequired() {
        host.flushReplicas();
    }

    RowLoader getRowLoader() {
        return host.getRowLoader();
    }

    boolean needsUnpacedCopy() {
        return outdatedCopyCount >= MAX_PACED_COPY_COUNT;
    }

    long getRequiredFreeBytes() {
        return requiredFreeBytes;
    }

    /** Returns the size of the copy of files that waits for space, or 0. The wait lasts through a short return to the stored rows. */
    long getAwaitedFileBytes() {
        return isFileSpaceRequired && (receiver != null || !isSpaceProbeDue()) ? requiredFreeBytes : 0;
    }

    void setRequiredFileBytes(long byteCount, long probeDelayNanos) {
        setRequiredFreeBytes(byteCount, probeDelayNanos);
        isFileSpaceRequired = true;
    }

    void setRequiredFreeBytes(long byteCount, long probeDelayNanos) {
        isFileSpaceRequired = false;
        requiredFreeBytes = byteCount;
        spaceProbeNanos = environment.runtime().getNowNanos() + probeDelayNanos;
    }

    boolean isSpaceProbeDue() {
        return environment.runtime().getNowNanos() - spaceProbeNanos >= 0;
    }

    int getEpoch() {
        return epoch;
    }

    boolean isClosed() {
        return isClosed;
    }

    public boolean isSuspect() {
        return isSuspect;
    }

    boolean isMarkedAsDrifted(int tableId) {
        return driftedTableIds.contains(tableId);
    }

    boolean hasDriftMarks(BaseReplica servingReplica) {
        return !driftedTableIds.isEmpty()
                && servingReplica.getSchema().listBaseTableIds().stream().anyMatch(driftedTableIds::contains);
    }

    /** {@code callback} runs once {@code tableIds} are durable. */
    void storeDriftMarks(Set<Integer> tableIds, Runnable callback) {
        if (tableIds.isEmpty() && driftedTableIds.isEmpty()) {
            callback.run();
            return;
        }
        driftedTableIds = Set.copyOf(tableIds);
        WriteSet writes = new WriteSet();
        DriftMarks.writeTableIds(tableIds, keyspace, writes);
        host.writeDurably(keyspace.range(), writes, callback);
    }

    ApplyFailures getApplyFailures() {
        return applyFailures;
    }

    WriteBarrier getBarrier() {
        return barrier;
    }

    ChangeLogTrimmer getChangeLogTrimmer() {
        return trimmer;
    }

    @Nullable
    SnapshotReceiver getReceiver() {
        return receiver;
    }

    /**
     * Skips the entries that a long absence has left. Applying one reads its row and derives its view rows, which a busy node
     * does hardly faster than new ones arrive. An incremental snapshot handles each changed row once.
     */
    void handleAppliedIndex(long nodeId, long appliedIndex) {
        if (!group.getMembership().isVoter(nodeId)) {
            return;
        }
        OptionalLong reachedIndex = absenceDetector.addReport(
                nodeId, appliedIndex, environment.runtime().getNowNanos());
        if (reachedIndex.isPresent() && replica != null && !group.isLeader()) {
            long missedEntryCount = reachedIndex.getAsLong() - replica.getAppliedIndex();
            if (missedEntryCount > environment.faults().getChunkSize(MAX_REPLAYED_ENTRIES)) {
                AppliedPosition position = replica.getPosition();
                handleSnapshotRequired(position.index() + 1);
                fallbackPosition = position;
            }
        }
    }

    void handleDrift(String cause) {
        LOGGER.warn("Range {}: this replica has drifted and will be replaced: {}", keyspace.range(), cause);
        environment.counters().increment(Counters.Counter.DRIFTED_BASE_REPLICAS);
        requestViewRebuild();
        BaseReplica driftedReplica = requireNonNull(replica);
        if (driftedReplica.getFailedIndex() != 0) {
            recordApplyFailure(driftedReplica);
        }
        setSuspect(true, driftedReplica.getPosition());
        startRestoring(driftedReplica.getPosition(), null, true);
    }

    /** Replaces the rows without a report of drift. {@link ApplyFailures} skips the seal only if every replica has failed at it. */
    void handleMissingLoad(String cause) {
        LOGGER.info("Range {}: this replica needs a full snapshot, because {}", keyspace.range(), cause);
        BaseReplica closingReplica = requireNonNull(replica);
        recordApplyFailure(closingReplica);
        handleSnapshotRequired(closingReplica.getFailedIndex());
        fallbackPosition = closingReplica.getPosition();
    }

    /** Has the range's view rows rebuilt, unless this is its sole replica, which has no better source. */
    void requestViewRebuild() {
        if (getReplicaIds().size() > 1) {
            host.getDriftReporter(keyspace.range()).startReport();
        }
    }

    void handleTick() {
        group.setReplacementLogStart(
                replica != null && replica.getDriftDetector().isSoleSurvivor()
                        ? replica.getDriftDetector().getConfirmedIndex()
                        : RaftNode.NO_REPLACEMENT_LOG);
        if (replica != null) {
            replica.handleTick();
        } else if (receiver != null) {
            receiver.pinChangeLogsIfDue();
        }
        retainUnconfirmedEntries();
        if (replica != null && hasDriftMarks(replica)) {
            group.reportWait(WaitCause.DAMAGED_ROWS, List.of(getNodeId()));
        }
        if (replica != null && isSuspect) {
            reviewSuspectReplica(replica);
        } else if (receiver != null && fallbackPosition != null) {
            announceApplyFailure(fallbackPosition);
            boolean hasRunSelfCheck = sourceTimeoutNanos > MIN_SOURCE_TIMEOUT_NANOS;
            if (hasRunSelfCheck
                    && applyFailures.hasFailedSealAfter(fallbackPosition.index())
                    && receiver.hasFailedFor(0)) {
                group.reportWait(WaitCause.DAMAGED_ROWS, List.of(getNodeId()));
            }
            if (receiver.hasFailedFor(selectSourceTimeoutNanos())) {
                receiver.close();
                startSelfCheck(fallbackPosition);
            }
        } else if (receiver != null && isStateLost && receiver.hasFailedFor(selectSourceTimeoutNanos())) {
            group.reportWait(WaitCause.DAMAGED_ROWS, List.of(getNodeId()));
        }
    }

    void handleSnapshotStored(RangeState state, boolean isDamaged) {
        requiredFreeBytes = 0;
        host.startSnapshotTransfers();
        if (isDamaged) {
            isSuspect = true;
            startSelfCheck(state.getPosition());
            return;
        }
        serveAfterFlush(state, _ -> {
            LOGGER.info(
                    "Range {}: restored from a snapshot at index {}",
                    keyspace.range(),
                    state.getPosition().index());
            isSuspect = false;
            isStateLost = false;
            hasRequestedImages = false;
            driftedTableIds = Set.of();
            sourceTimeoutNanos = MIN_SOURCE_TIMEOUT_NANOS;
        });
    }

    void close() {
        isClosed = true;
        if (receiver != null) {
            receiver.close();
            receiver = null;
        }
        closeReplica();
    }

    /** A sole survivor that turns out to have drifted sends no snapshot, so an intact replica that returns must replay its log. */
    private void retainUnconfirmedEntries() {
        if (replica != null && replica.getDriftDetector().isSoleSurvivor()) {
            group.retainEntriesAfter(replica.getDriftDetector().getConfirmedIndex());
        } else if ((!isSuspect && (replica == null || replica.getVerifier().wasVerifiedSinceOpening()))
                || (!group.isLeader() && getReplicaIds().contains(group.getLeaderId()))) {
            group.retainEntriesAfter(Long.MAX_VALUE);
        }
    }

    /** The restore marker keeps the suspicion through a restart. */
    private void setSuspect(boolean isNowSuspect, AppliedPosition position) {
        isSuspect = isNowSuspect;
        WriteSet writes = new WriteSet();
        if (isSuspect) {
            new StoredRange(epoch, position, null).writeRestoreMarker(keyspace, writes);
        } else {
            writes.delete(Family.STATE, keyspace.getStateKey(RangeKeyspace.StateRecord.RESTORE_MARKER));
        }
        host.writeDurably(keyspace.range(), writes, () -> {});
    }

    private void reviewSuspectReplica(BaseReplica suspectReplica) {
        if (suspectReplica.isDamaged()) {
            if (suspectReplica.getDriftDetector().getPeerDamage().hasUndamagedPeer()) {
                startRestoring(suspectReplica.getPosition(), null, true);
            } else if (!restoreFromDamagedPeer(suspectReplica)) {
                group.reportWait(WaitCause.DAMAGED_ROWS, List.of(getNodeId()));
            }
        } else if (needsImages && suspectReplica.getVerifier().wasVerifiedSinceOpening()) {
            hasRequestedImages = true;
            startRestoring(suspectReplica.getPosition(), null, true);
        } else if (suspectReplica.getVerifier().wasVerifiedSinceOpening()
                && suspectReplica.getAppliedIndex() >= applyFailures.getFailedIndex(getNodeId())) {
            setSuspect(false, suspectReplica.getPosition());
            sourceTimeoutNanos = MIN_SOURCE_TIMEOUT_NANOS;
        }
    }

    /** Copies the tables that are intact on a damaged peer, if the others are intact here, and returns whether it does. */
    private boolean restoreFromDamagedPeer(BaseReplica damagedReplica) {
        if (environment.runtime().getNowNanos() - servingStartNanos < sourceTimeoutNanos) {
            return false;
        }
        Optional<DamagedTables> sourceDamage = damagedReplica
                .getDriftDetector()
                .getPeerDamage()
                .findSourceDamage(
                        damagedReplica.getDamagedTables(),
                        nodeId -> getReplicaIds().contains(nodeId)
                                && environment.transport().isReachable(nodeId));
        if (sourceDamage.isEmpty()) {
            return false;
        }
        startRestoring(damagedReplica.getPosition(), null, true);
        requireNonNull(receiver).keepTables(sourceDamage.get().tableIds());
        return true;
    }

    /** Applying the log is slower than a snapshot, so an intact replica waits longer while all the others are reachable. */
    private long selectSourceTimeoutNanos() {
        if (getReplicaIds().size() == 1) {
            return 0;
        }
        if (receiver != null && receiver.hasKeptTables()) {
            // The source may have no other voter that confirms its intact tables meanwhile.
            return MIN_SOURCE_TIMEOUT_NANOS;
        }
        boolean isSnapshotPreferred =
                !isSuspect && getReplicaIds().stream().allMatch(environment.transport()::isReachable);
        return isSnapshotPreferred ? MAX_SOURCE_TIMEOUT_NANOS : sourceTimeoutNanos;
    }

    private void recordApplyFailure(BaseReplica failedReplica) {
        applyFailures.recordFailure(getNodeId(), failedReplica.getFailedIndex());
        if (failedReplica.hasFailedAtSeal()) {
            applyFailures.recordSealFailure(failedReplica.getFailedIndex());
        }
    }

    private void announceApplyFailure(AppliedPosition position) {
        long failedIndex = applyFailures.getFailedIndex(getNodeId());
        if (failedIndex > position.index()) {
            broadcastIndex(ChainReport.Kind.APPLY_FAILURE, failedIndex);
        }
    }

    void broadcastIndex(ChainReport.Kind kind, long index) {
        var report = ChainReport.createIndexReport(kind, keyspace.range(), epoch, index);
        getReplicaIds().stream()
                .filter(nodeId -> nodeId != getNodeId())
                .forEach(nodeId -> environment.transport().send(nodeId, Channel.CHAIN, report));
    }

    private void startSelfCheck(AppliedPosition position) {
        new SelfCheck(environment, host.getStore(keyspace), this, result -> handleSelfCheck(position, result))
                .startCheck(isSuspect);
    }

    private void handleSelfCheck(AppliedPosition position, SelfCheck.@Nullable Result result) {
        if (result == null) {
            LOGGER.error(
                    "Range {}: this replica waits for a snapshot, because its change log is damaged or its rows are incomplete",
                    keyspace.range());
            isStateLost = true;
            startRestoring(position, null, false);
            return;
        }
        needsImages =
                result.hasImageGap() && !hasRequestedImages && getReplicaIds().size() > 1;
        sourceTimeoutNanos = Math.min(2 * sourceTimeoutNanos, MAX_SOURCE_TIMEOUT_NANOS);
        serveAfterFlush(result.state(), reopened -> {
            long skippedIndex = applyFailures.findSkippedIndex(
                    getNodeId(), getReplicaIds(), result.damagedTables().isEmpty());
            reopened.restrictAfterSelfCheck(result.damagedTables(), skippedIndex);
            LOGGER.warn(
                    "Range {}: no replica sends a snapshot, so this one continues from its own rows", keyspace.range());
            if (reopened.isDamaged()) {
                LOGGER.error(
                        "Range {}: refusing some requests, because {}", keyspace.range(), reopened.describeDamage());
            }
            if (skippedIndex > reopened.getAppliedIndex()) {
                LOGGER.error(
                        "Range {}: no replica can apply entry {}, so it has no effect unless it changes the schema",
                        keyspace.range(),
                        skippedIndex);
            }
        });
    }

    /** {@code initializer} runs before the replica applies an entry or gets a request. */
    private void serveAfterFlush(RangeState state, Consumer<BaseReplica> initializer) {
        host.getFlusher().flushStore(() -> {
            if (!isClosed) {
                group.restoreFromSnapshot(state.getPosition());
                startServing(state);
                initializer.accept(requireNonNull(replica));
            }
        });
    }

    private List<Long> getReplicaIds() {
        return environment.getMetadata().getReplicas(keyspace.range());
    }

    private long getNodeId() {
        return environment.runtime().nodeId();
    }

    private void startServing(RangeState state) {
        receiver = null;
        servingStartNanos = environment.runtime().getNowNanos();
        replica = host.createReplica(this, state);
        group.setEligibleForLeadership(true);
        handleCommit();
    }

    private void startRestoring(AppliedPosition position, @Nullable SnapshotBase base, boolean isDrifted) {
        closeReplica();
        needsImages = false;
        restoreStartNanos = environment.runtime().getNowNanos();
        outdatedCopyCount = isDrifted ? 0 : outdatedCopyCount;
        requiredFreeBytes = isDrifted ? requiredFreeBytes : 0;
        fallbackPosition = isDrifted ? position : null;
        receiver = new SnapshotReceiver(environment, host.getStore(keyspace), this, position, base, isDrifted);
        group.setEligibleForLeadership(false);
    }

    private void closeReplica() {
        BaseReplica closingReplica = replica;
        replica = null;
        if (closingReplica != null) {
            closingReplica.close();
            host.getObserver().handleClose(closingReplica);
        }
    }
}
