package io.rangeview.table.replica;

import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.RangePlacement;
import io.rangeview.codec.DecodingException;
import io.rangeview.metrics.Counters;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.raft.Entry;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.log.RaftLog;
import io.rangeview.table.FaultInjector;
import io.rangeview.table.apply.BatchApplier;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.drift.ApplyFailures;
import io.rangeview.table.drift.DriftMarks;
import io.rangeview.table.drift.StaleCheckpoint;
import io.rangeview.table.image.ImageLog;
import io.rangeview.table.load.StoredLoads;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.state.DigestRebuilder;
import io.rangeview.table.state.RangeState;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides, on a worker, what a node starts from when it opens a range that {@code placement} gives it. */
record RangeLoader(Store store, RaftLog raftLog, RangeKeyspace keyspace, RangePlacement placement, long nodeId) {
    private static final int REPLAY_BATCH_BYTES = 1 << 20;
    private static final Logger LOGGER = LoggerFactory.getLogger(RangeLoader.class);

    StoredRange loadRange() {
        boolean hasPendingDriftReport = DriftReporter.hasPendingReport(store, keyspace);
        StoredRange stored = loadCurrentEpoch();
        if (stored.state() != null) {
            StoredLoads.deleteDroppedLoads(store, keyspace, stored.state().getSchema());
        }
        return hasPendingDriftReport ? stored.withPendingDriftReport() : stored;
    }

    /** Changes and returns nothing if {@link #loadRange} would accept damaged or missing rows without an operator's consent. */
    Optional<StoredRange> loadRangeIfPermitted() {
        return isOverrideRequired() ? Optional.empty() : Optional.of(loadRange());
    }

    private boolean isOverrideRequired() {
        if (!placement.requiresIntactFounder() || !placement.founders().contains(nodeId)) {
            return false;
        }
        SnapshotWriter.recoverStagedChunks(store, keyspace);
        StoredRange stored = StoredRange.load(store, keyspace);
        if (stored == null) {
            return true;
        }
        RangeState state = stored.state();
        return stored.epoch() != placement.epoch()
                && (state == null
                        || !Collections.disjoint(
                                stored.driftedTableIds(), state.getSchema().listBaseTableIds()));
    }

    private StoredRange loadCurrentEpoch() {
        SnapshotWriter.recoverStagedChunks(store, keyspace);
        StoredRange stored = StoredRange.load(store, keyspace);
        int epoch = placement.epoch();
        if (stored != null && stored.epoch() == epoch) {
            return stored;
        }
        if (!placement.founders().contains(nodeId)) {
            return new StoredRange(epoch, AppliedPosition.EMPTY, null);
        }
        // Drifted rows keep their state, and are better than none.
        RangeState state = RangeState.load(store, keyspace);
        if (state == null && epoch == 0) {
            // Stored at once, because after the range's first move nothing else shows that this node was a founder.
            state = new RangeState(keyspace, epoch, placement.getInitialPosition(nodeId));
            flushCheckpoint(state);
        } else {
            if (state != null
                    && stored != null
                    && (stored.state() == null || !stored.driftedTableIds().isEmpty())) {
                skipAppliedEntries(state);
                new DigestRebuilder(store, state).rebuildDigests();
                restartImageLogs(state);
            }
            state = startEpoch(state);
        }
        return new StoredRange(epoch, state.getPosition(), state);
    }

    /** Carries out the operator's override: this replica's rows and log become the range. */
    private RangeState startEpoch(@Nullable RangeState survivingState) {
        RangeState state = survivingState;
        if (state == null) {
            // The log may still hold the whole history. The replay keeps an earlier epoch,
            // so that a crash in it repeats the override.
            store.write(StoredRange.planDeletion(store, keyspace));
            state = new RangeState(keyspace, placement.epoch() - 1, AppliedPosition.EMPTY);
        }
        // The target of an unfinished move can have rows of an earlier epoch than its log.
        if (raftLog.getGroup(keyspace.range()).hardState().epoch() <= state.getEpoch()) {
            state = applyRemainingEntries(state);
        }
        LOGGER.warn(
                "Range {}: starting epoch {} from index {}",
                keyspace.range(),
                placement.epoch(),
                state.getPosition().index());
        state.startEpoch(placement.epoch(), placement.getInitialPosition(nodeId).membership());
        flushCheckpoint(state);
        return state;
    }

    /** Moves a stale checkpoint to the index of the rows. If that is unknown, they may contain any entry of the log. */
    private void skipAppliedEntries(RangeState state) {
        StaleCheckpoint stale = StaleCheckpoint.loadRecord(store, keyspace);
        if (stale != null) {
            state.skipToIndex(
                    stale.appliedIndex() == StaleCheckpoint.UNKNOWN_INDEX
                            ? raftLog.getGroup(keyspace.range()).lastIndex()
                            : stale.appliedIndex());
        }
    }

    /** The images of a damaged or drifted replica do not lead to its rows. */
    private void restartImageLogs(RangeState state) {
        WriteSet writes = new WriteSet();
        for (int logId : state.getSchema().listImageLogIds()) {
            ImageLog log = new ImageLog(store, keyspace, logId);
            log.deleteLog(writes);
            log.startAfterEntry(state.getPosition().index(), writes);
        }
        store.write(writes);
    }

    private void storeCheckpoint(RangeState state) {
        WriteSet writes = new WriteSet();
        state.writeCheckpointIfDue(writes);
        store.write(writes);
    }

    private void flushCheckpoint(RangeState state) {
        WriteSet writes = new WriteSet();
        writes.delete(Family.STATE, keyspace.getStateKey(RangeKeyspace.StateRecord.RESTORE_MARKER));
        writes.delete(Family.STATE, keyspace.getStateKey(RangeKeyspace.StateRecord.STALE_CHECKPOINT));
        DriftMarks.writeTableIds(Set.of(), keyspace, writes);
        state.writeCheckpointIfDue(writes);
        store.write(writes);
        store.flush();
    }

    /**
     * Applies the rest of the survivor's log before the new epoch discards it. Without a majority the survivor cannot learn
     * which entries were committed, and after a restart that may be all since the store's last flush. An entry that cannot be applied
     * is skipped, and the state is then loaded again.
     */
    private RangeState applyRemainingEntries(RangeState initialState) {
        RangeState state = initialState;
        storeCheckpoint(state);
        long lastIndex = raftLog.getGroup(keyspace.range()).lastIndex();
        Set<Long> skippedIndexes = new HashSet<>();
        while (state.getPosition().index() < lastIndex) {
            AppliedPosition position = state.getPosition();
            List<Entry> entries =
                    raftLog.readEntries(keyspace.range(), position.index() + 1, lastIndex, REPLAY_BATCH_BYTES).stream()
                            .map(entry ->
                                    skippedIndexes.contains(entry.index()) ? ApplyFailures.removeCommand(entry) : entry)
                            .toList();
            if (entries.isEmpty() || entries.getFirst().term() < position.term()) {
                break;
            }
            try {
                WriteSet writes = new WriteSet();
                new BatchApplier(store, state, new FaultInjector(), new Counters()).applyEntries(entries, writes);
                store.write(writes);
            } catch (DriftException | DecodingException failure) {
                long failedIndex = state.getPosition().index() + 1;
                LOGGER.error("Range {}: skipping entry {}: {}", keyspace.range(), failedIndex, failure.getMessage());
                skippedIndexes.add(failedIndex);
                state = requireNonNull(RangeState.load(store, keyspace));
            }
        }
        return state;
    }
}
