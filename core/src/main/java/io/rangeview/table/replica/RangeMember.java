package io.rangeview.table.replica;

import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.metrics.Counters;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.replication.RaftGroup;
import io.rangeview.replication.StateMachine;
import io.rangeview.table.apply.RangeState;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.snapshot.SnapshotBase;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's membership of one base range's Raft group, in one epoch. It has exactly one of two states until it closes:
 *
 * <ul>
 *   <li>serving, with a {@link BaseReplica}; drift, a long absence or a log that no longer reaches back makes it restore;
 *   <li>restoring, with a {@link SnapshotReceiver}; a flushed snapshot makes it serve.
 * </ul>
 *
 * In both states the group appends and votes, so replacing the rows never takes back a promise made to a leader.
 */
public final class RangeMember implements StateMachine {
    private static final Logger LOGGER = LoggerFactory.getLogger(RangeMember.class);

    /** Up to this many missed entries cost less to apply than the flush and the round trips of a snapshot. */
    private static final int MAX_REPLAYED_ENTRIES = 2048;

    private final ReplicaEnvironment environment;
    private final ReplicaHost host;
    private final RangeKeyspace keyspace;
    private final int epoch;
    private final WriteBarrier barrier;
    private final ChangeLogTrimmer trimmer;
    private final AbsenceDetector absenceDetector;
    private final RaftGroup group;
    private @Nullable BaseReplica replica;
    private @Nullable SnapshotReceiver receiver;
    private boolean isClosed;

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
        this.trimmer = new ChangeLogTrimmer(environment.runtime());
        this.absenceDetector = new AbsenceDetector(environment.runtime().getNowNanos());
        this.group = host.getRaftHost().openGroup(keyspace.range(), epoch, stored.position(), this);
        if (stored.state() == null) {
            startRestoring(stored.position(), null, false);
        } else {
            startServing(stored.state());
        }
    }

    public RaftGroup getRaftGroup() {
        return group;
    }

    /** Returns the replica, or null while it is being restored. */
    public @Nullable BaseReplica getReplica() {
        return replica;
    }

    public RangeKeyspace getKeyspace() {
        return keyspace;
    }

    @Override
    public void handleCommit() {
        if (replica != null) {
            host.getApplyScheduler().scheduleApply(replica);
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
            startRestoring(
                    replica.getPosition(),
                    SnapshotBase.ofIntactReplica(replica.getAppliedIndex(), replica.getAppliedChain()),
                    false);
            // A worker may still be applying a batch, and the snapshot must cover the rows that it changes.
            requireNonNull(receiver).requireIndex(group.getCommitIndex());
        }
        if (receiver != null) {
            receiver.requireIndex(minIndex);
        }
    }

    @Override
    public void handleFlushRequired() {
        host.flushReplicas();
    }

    ProposalPrefetcher getProposalPrefetcher() {
        return host.getProposalPrefetcher();
    }

    int getEpoch() {
        return epoch;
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
     * does hardly faster than new ones arrive. An incremental snapshot writes each changed row once, and reads nothing.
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
                handleSnapshotRequired(replica.getAppliedIndex() + 1);
            }
        }
    }

    void handleDrift(String cause) {
        LOGGER.warn("Range {}: this replica has drifted and will be replaced: {}", keyspace.range(), cause);
        environment.counters().increment(Counters.Counter.DRIFTED_BASE_REPLICAS);
        environment
                .metadataService()
                .submit(new MetadataCommand.ReportDriftedReplica(
                        environment.runtime().nodeId(), keyspace.range()));
        startRestoring(requireNonNull(replica).getPosition(), null, true);
    }

    void handleSnapshotStored(RangeState state) {
        host.startSnapshotTransfers();
        host.getFlusher().flushStore(() -> {
            if (!isClosed) {
                LOGGER.info(
                        "Range {}: restored from a snapshot at index {}",
                        keyspace.range(),
                        state.getPosition().index());
                group.restoreFromSnapshot(state.getPosition());
                startServing(state);
            }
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

    private void startServing(RangeState state) {
        receiver = null;
        replica = host.createReplica(this, state);
        group.setEligibleForLeadership(true);
        handleCommit();
    }

    private void startRestoring(AppliedPosition position, @Nullable SnapshotBase base, boolean isDrifted) {
        closeReplica();
        receiver = new SnapshotReceiver(environment, host.getStore(), this, position, base, isDrifted);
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
