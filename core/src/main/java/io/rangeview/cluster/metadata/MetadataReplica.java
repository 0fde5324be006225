package io.rangeview.cluster.metadata;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.FeatureState;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.role.MissedRevocation;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.raft.Entry;
import io.rangeview.raft.Membership;
import io.rangeview.replication.NodeAvailability;
import io.rangeview.replication.RaftGroup;
import io.rangeview.replication.RaftHost;
import io.rangeview.replication.RecoveryFence;
import io.rangeview.replication.StateMachine;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.storage.DurableFile;
import io.rangeview.storage.log.StoredGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's replica of the metadata group. It applies committed entries in memory and writes the result to the
 * metadata file on a worker, one write at a time. Only the written state is visible. Not thread-safe.
 *
 * <p>A joining node has no Raft group until it has received a snapshot that lists it, so it never sees the history
 * before its join.
 */
final class MetadataReplica implements StateMachine {
    static final int GROUP_ID = -1;

    private static final Logger LOGGER = LoggerFactory.getLogger(MetadataReplica.class);
    private static final int MAX_APPLY_BYTES = 1 << 20;

    /** The pause after a write, which limits rewrites of a large file to 10 MB/s. */
    private static final long WRITE_PAUSE_NANOS_PER_BYTE = 100;

    private final ShardRuntime runtime;
    private final RaftHost raftHost;
    private final DurableFile file;
    private final RangeSchemaSource rangeSchemas;
    private final VersionSupport versionSupport;
    private final RevocationSender revocationSender;
    private final List<Runnable> changeListeners = new ArrayList<>();
    private final VoterObservations voterObservations = new VoterObservations();
    private final AdoptedEpoch adoptedEpoch = new AdoptedEpoch();
    private @Nullable RaftGroup group;
    private int groupEpoch;
    private @Nullable MetadataSnapshot applied;
    private @Nullable MetadataSnapshot durable;
    private byte[] durableBytes = new byte[0];
    private long requiredIndex;

    /** The log at a start without a state after the founding one. The node has already acted on its later entries. */
    private StoredGroup replayedLog = StoredGroup.EMPTY;

    private boolean isWriting;
    private boolean isCheckingRecovery;

    /** Whether {@code applied} did not come from the log, and the group has not been told yet. */
    private boolean isInstalling;

    /** Reads {@code file}, and so blocks. */
    MetadataReplica(
            ShardRuntime runtime,
            RaftHost raftHost,
            DurableFile file,
            RangeSchemaSource rangeSchemas,
            VersionSupport versionSupport,
            RevocationSender revocationSender) {
        this.runtime = runtime;
        this.raftHost = raftHost;
        this.file = file;
        this.rangeSchemas = rangeSchemas;
        this.versionSupport = versionSupport;
        this.revocationSender = revocationSender;
        byte[] content = file.read();
        if (content != null) {
            durableBytes = content;
            durable = MetadataSnapshot.readFrom(new ByteReader(content));
            applied = durable;
            adoptedEpoch.recordDurableState(durable);
            versionSupport.markDirectory(durable.getMetadata().features());
        }
    }

    void start(MetadataOptions options) {
        if (durable == null || durable.position().index() == 0) {
            replayedLog = raftHost.getRaftLog().getGroup(GROUP_ID);
        }
        if (durable != null) {
            openGroup(durable);
        } else if (hasLogDroppedEntries()) {
            LOGGER.error(
                    "The file 'metadata' is missing from the data directory, and the log cannot replace it. This node waits to copy it from another member. Without one, stop the node and put the file back, or restore a backup into a new cluster");
        } else if (options.isFounder()) {
            AppliedPosition position = new AppliedPosition(0, 0, Membership.ofVoters(1, List.of(runtime.nodeId())));
            FeatureState features = FeatureState.createActive(
                    replayedLog.lastIndex() == 0 ? versionSupport.versions().latest() : FeatureVersions.FIRST);
            installSnapshot(new MetadataSnapshot(
                    0,
                    position,
                    MetadataState.createFounding(options.identity(), options.self(), List.of(), features)));
        }
    }

    /** Adds a listener for changes of the durable state or the leader. */
    void addChangeListener(Runnable listener) {
        changeListeners.add(listener);
    }

    @Nullable
    RaftGroup getGroup() {
        return group;
    }

    /** Thread-safe. */
    RecoveryFence getRecoveryFence() {
        return adoptedEpoch;
    }

    VoterObservations getVoterObservations() {
        return voterObservations;
    }

    NodeAvailability getAvailability() {
        return raftHost.getAvailability();
    }

    /** Returns the members of {@code metadata} that are unreachable or have a stalled disk. */
    List<Long> listUnavailableIds(ClusterMetadata metadata) {
        return metadata.members().stream()
                .map(Member::getId)
                .filter(nodeId -> !getAvailability().isAvailable(nodeId))
                .toList();
    }

    long getLeaderId() {
        return group == null ? ShardRuntime.NO_NODE : group.getLeaderId();
    }

    @Nullable
    MetadataSnapshot getApplied() {
        return applied;
    }

    @Nullable
    MetadataSnapshot getDurable() {
        return durable;
    }

    /** Returns the encoding of {@link #getDurable}. */
    byte[] getDurableBytes() {
        return durableBytes;
    }

    /** Returns the least index of the snapshot that the group waits for, or 0. */
    long getRequiredIndex() {
        return applied != null && applied.position().index() < requiredIndex ? requiredIndex : 0;
    }

    /** Replaces the state with {@code snapshot} if that is newer. */
    void installSnapshot(MetadataSnapshot snapshot) {
        if (applied == null || snapshot.recoveryHistory().isEmpty() || snapshot.epoch() <= applied.epoch()) {
            installIfNewer(snapshot);
            return;
        }
        if (isCheckingRecovery) {
            return;
        }
        if (snapshot.getMetadata().findRemovedNode(runtime.nodeId()) == null) {
            checkRecovery(applied, snapshot, snapshot.recoveryHistory().findBranchPoint(applied));
        } else {
            // A removed node refuses no recovery, but may hold the only record of a revocation.
            isCheckingRecovery = true;
            sendRevocations(applied, snapshot, () -> {
                isCheckingRecovery = false;
                installIfNewer(snapshot);
            });
        }
    }

    /** Installs {@code snapshot} of a new epoch, or stops the node if it lacks a change that this node knows. */
    private void checkRecovery(
            MetadataSnapshot localSnapshot, MetadataSnapshot snapshot, RecoveryPoint recoveredPoint) {
        ClusterMetadata local = localSnapshot.getMetadata();
        List<RangePlacement> ranges = snapshot.getMetadata().ranges();
        boolean revertsOverride = IntStream.range(
                        0, Math.min(ranges.size(), local.ranges().size()))
                .anyMatch(range ->
                        local.ranges().get(range).epoch() > ranges.get(range).epoch());
        isCheckingRecovery = true;
        adoptedEpoch.startAdoption();
        runtime.backgroundWorkers()
                .submit(() -> MetadataRecovery.findRecoveryPoint(localSnapshot.state(), rangeSchemas), localPoint -> {
                    if (RecoveryHistory.hasChangeOnOtherBranch(localSnapshot, localPoint, snapshot)) {
                        refuseRecovery(
                                localSnapshot,
                                snapshot,
                                new OutdatedRecoveryException(
                                        localSnapshot.recoveryHistory().findBranchPoint(snapshot),
                                        recoveredPoint,
                                        localPoint));
                    } else if (revertsOverride || !recoveredPoint.includesChangesOf(localPoint)) {
                        refuseRecovery(
                                localSnapshot, snapshot, new OutdatedRecoveryException(recoveredPoint, localPoint));
                    } else {
                        isCheckingRecovery = false;
                        installIfNewer(snapshot.withPendingRevocations(
                                RecoveryHistory.listMissedRevocations(localSnapshot, snapshot)));
                    }
                });
    }

    private void refuseRecovery(MetadataSnapshot local, MetadataSnapshot recovered, OutdatedRecoveryException cause) {
        sendRevocations(local, recovered, () -> {
            throw cause;
        });
    }

    private void sendRevocations(MetadataSnapshot local, MetadataSnapshot recovered, Runnable callback) {
        var report = new MetadataMessage.RevocationReport(
                recovered.epoch(), RecoveryHistory.listMissedRevocations(local, recovered));
        revocationSender.sendReport(report, callback);
    }

    /** Starts to store the revocations of {@code report} if it is for this epoch, and returns whether the durable state has them. */
    boolean storeRevocations(MetadataMessage.RevocationReport report) {
        if (applied == null || applied.epoch() != report.epoch()) {
            return false;
        }
        applied = applied.withPendingRevocations(report.revocations());
        writeState();
        return durable != null
                && durable.epoch() == report.epoch()
                && durable.withPendingRevocations(report.revocations())
                        .recoveryHistory()
                        .equals(durable.recoveryHistory());
    }

    List<MissedRevocation> getPendingRevocations() {
        return applied == null ? List.of() : applied.recoveryHistory().pendingRevocations();
    }

    private boolean hasLogDroppedEntries() {
        StoredGroup stored = raftHost.getRaftLog().getGroup(GROUP_ID);
        return stored.baseIndex() > 0 || stored.hardState().epoch() > 0;
    }

    private void installIfNewer(MetadataSnapshot snapshot) {
        if (applied != null) {
            boolean isLeaderWithLog =
                    getLeaderId() == runtime.nodeId() && snapshot.epoch() == applied.epoch() && getRequiredIndex() == 0;
            if (isLeaderWithLog
                    || !snapshot.isAfter(applied.epoch(), applied.position().index())) {
                return;
            }
        }
        applied = snapshot.withPendingRevocations(getPendingRevocations());
        isInstalling = true;
        writeState();
    }

    @Override
    public void handleCommit() {
        if (group == null || applied == null || isInstalling) {
            return;
        }
        MetadataSnapshot snapshot = applied;
        List<Entry> entries = group.getCommittedEntries(snapshot.position().index(), MAX_APPLY_BYTES);
        if (entries.isEmpty()) {
            return;
        }
        for (Entry entry : entries) {
            snapshot = snapshot.applyEntry(entry);
        }
        applied = snapshot;
        group.setAppliedIndex(snapshot.position().index());
        writeState();
        if (snapshot.position().index() < group.getCommitIndex()) {
            runtime.loop().execute(this::handleCommit);
        }
    }

    @Override
    public void handleLeaderChange() {
        changeListeners.forEach(Runnable::run);
    }

    @Override
    public void handleSnapshotRequired(long minIndex) {
        requiredIndex = minIndex;
    }

    @Override
    public void handleFlushRequired() {
        // Every applied entry is already being written.
    }

    @SuppressWarnings("ReferenceEquality") // Snapshots are immutable, and comparing their content is slow.
    private void writeState() {
        MetadataSnapshot snapshot = applied;
        if (isWriting || snapshot == null || snapshot == durable || isReplayUnfinished(snapshot)) {
            return;
        }
        isWriting = true;
        raftHost.getStallDetector().startFileWrite();
        runtime.foregroundWorkers()
                .submit(
                        () -> {
                            byte[] content = snapshot.toBytes();
                            versionSupport.markDirectory(snapshot.getMetadata().features());
                            file.write(content);
                            return content;
                        },
                        content -> handleWritten(snapshot, content, snapshot == applied));
    }

    /** An entry of a later term follows every stored entry that was committed. */
    private boolean isReplayUnfinished(MetadataSnapshot snapshot) {
        return !isInstalling
                && snapshot.epoch() == replayedLog.hardState().epoch()
                && snapshot.position().index() < replayedLog.lastIndex()
                && !replayedLog.termStarts().isEmpty()
                && snapshot.position().term()
                        <= replayedLog.termStarts().getLast().term();
    }

    private void handleWritten(MetadataSnapshot snapshot, byte[] content, boolean isLatest) {
        raftHost.getStallDetector().finishFileWrite();
        durable = snapshot;
        adoptedEpoch.recordDurableState(snapshot);
        durableBytes = content;
        if (isInstalling && isLatest) {
            finishInstall(snapshot);
        } else if (!isInstalling && group != null) {
            group.setDurableIndex(snapshot.position().index());
        }
        changeListeners.forEach(Runnable::run);
        long pauseNanos = content.length * WRITE_PAUSE_NANOS_PER_BYTE;
        runtime.loop().schedule(pauseNanos, () -> {
            isWriting = false;
            writeState();
        });
    }

    private void finishInstall(MetadataSnapshot snapshot) {
        isInstalling = false;
        if (group != null && groupEpoch == snapshot.epoch()) {
            group.restoreFromSnapshot(snapshot.position());
            runtime.loop().execute(this::handleCommit);
            return;
        }
        if (group != null) {
            raftHost.closeGroup(GROUP_ID);
        }
        openGroup(snapshot);
    }

    private void openGroup(MetadataSnapshot snapshot) {
        requiredIndex = 0;
        groupEpoch = snapshot.epoch();
        group = raftHost.openGroup(GROUP_ID, groupEpoch, snapshot.position(), this);
        runtime.loop().execute(this::handleCommit);
    }
}
