package io.rangeview.table.replica;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Schema;
import io.rangeview.storage.Family;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.drift.OldRowCheck;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.row.RowStorage;
import io.rangeview.table.snapshot.ChangedRowCheck;
import io.rangeview.table.snapshot.RowDigestCheck;
import io.rangeview.table.snapshot.SnapshotBase;
import io.rangeview.table.snapshot.SnapshotChunk;
import io.rangeview.table.state.RangeState;
import io.rangeview.transport.transfer.ChunkSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Stores the chunks of one snapshot transfer. One worker uses it at a time.
 *
 * <p>A replica that has rows keeps them until the whole snapshot is on its disk, because they may be the range's last
 * copy. So it first stages the encoded chunks, and installs them after the last one. A restart completes an interrupted
 * installation, and discards any other staged chunks.
 *
 * <p>A replica without rows installs each chunk at once, atomically with its progress, from which a later transfer
 * resumes. The rows of such a transfer come from several sources, so they are checked before the state is stored.
 *
 * <pre>
 * key in LARGE_CELLS   0x80, which follows all table ids; the range's first token (8 bytes); chunk sequence (4)
 * </pre>
 */
final class SnapshotWriter {

    private final Store store;
    private final RangeKeyspace keyspace;
    private final StoredRange marker;
    private final boolean isDrifted;
    private final OldRowCheck oldRowCheck;
    private Set<Integer> keptTableIds = Set.of();
    private boolean hasStarted;
    private boolean isOldRowCheckSkipped;
    private boolean isStaging;
    private boolean isAbandoned;
    private int stagedChunkCount;
    private int nextInstalledSequence;

    /** Set by the first chunk of an incremental transfer. */
    private @Nullable ChangedRowCheck changedRowCheck;

    /** The last chunk, while it waits for {@link #oldRowCheck}. Staging it gives up the old rows. */
    private @Nullable SnapshotChunk deferredChunk;

    /** Set by the last chunk of a resumed transfer. */
    private @Nullable PendingState pendingState;

    private record PendingState(RangeState state, RowDigestCheck check) {}

    /** The cost of one part of the installation. */
    record Step(long byteCount, int rowCount, boolean isLast) {}

    private record StagedChunk(int sequence, SnapshotChunk chunk) {}

    SnapshotWriter(Store store, RangeKeyspace keyspace, StoredRange marker, boolean isDrifted) {
        this.store = store;
        this.keyspace = keyspace;
        this.marker = marker;
        this.isDrifted = isDrifted;
        this.oldRowCheck = new OldRowCheck(store, keyspace);
    }

    /** Exempts {@code tableIds} from the replacement if the store has a state of the range, and returns the digests of the exempt tables. */
    Map<Integer, Long> keepTables(Set<Integer> tableIds) {
        RangeState state = tableIds.isEmpty() ? null : RangeState.load(store, keyspace);
        if (state == null) {
            return Map.of();
        }
        keptTableIds = tableIds;
        return tableIds.stream().collect(Collectors.toMap(tableId -> tableId, state::getTableDigest));
    }

    /** Call this if the range is already reported as drifted. */
    void skipOldRowCheck() {
        isOldRowCheckSkipped = true;
    }

    /** Returns what interrupted transfers of this epoch have installed. */
    Optional<SnapshotBase> loadProgress() {
        return Optional.ofNullable(store.get(Family.STATE, getProgressKey(keyspace)))
                .map(ByteReader::new)
                .filter(reader -> reader.readVarInt() == marker.epoch())
                .map(SnapshotBase::readFrom);
    }

    /**
     * Stores the next chunk, and returns its size. After the last one, {@link #installNextPart} makes the snapshot the range.
     *
     * @throws DriftException if an incremental snapshot does not match its digests; the old rows are then unchanged
     */
    long storeChunk(SnapshotChunk chunk) {
        if (chunk.isEmpty()) {
            return 0;
        }
        WriteSet writes = new WriteSet();
        if (!hasStarted) {
            startTransfer(chunk, writes);
        }
        if (changedRowCheck != null) {
            changedRowCheck.checkChunk(chunk);
        }
        if (isStaging && chunk.isLast() && mayEraseDrift()) {
            deferredChunk = chunk;
        } else if (isStaging) {
            stageChunk(chunk, writes);
        } else {
            installChunk(chunk, writes);
        }
        store.write(writes);
        return chunk.countBytes();
    }

    /**
     * Checks the next old rows, installs the next staged chunk, or checks the next rows of a resumed transfer.
     *
     * @param installationListener gets the size of a staged chunk once the store counts it as a pending write
     * @throws DriftException if those do not match their digests; the next transfer then starts from nothing
     */
    Step installNextPart(LongConsumer installationListener) {
        if (pendingState != null) {
            return checkNextRows(pendingState);
        }
        if (deferredChunk != null) {
            return checkOldRows(deferredChunk);
        }
        StagedChunk staged = isStaging ? installChunkFrom(store, keyspace, nextInstalledSequence) : null;
        if (staged == null) {
            return new Step(0, 0, true);
        }
        nextInstalledSequence = staged.sequence() + 1;
        installationListener.accept(staged.chunk().countBytes());
        return new Step(staged.chunk().countBytes(), staged.chunk().rows().size(), false);
    }

    /** Returns whether the store has a state of the range, so that a transfer stages its chunks. */
    boolean requiresStaging() {
        return hasStarted
                ? isStaging
                : store.get(Family.STATE, keyspace.getStateKey(RangeKeyspace.StateRecord.CHECKPOINT)) != null;
    }

    /** Deletes the staged chunks. No further chunk may be stored. */
    void abandonTransfer() {
        isAbandoned = true;
        WriteSet writes = new WriteSet();
        deleteStagedChunks(store, keyspace, writes);
        store.write(writes);
    }

    boolean isAbandoned() {
        return isAbandoned;
    }

    boolean hasReplacedDriftedRows() {
        return oldRowCheck.hasFoundDrift();
    }

    /** Completes an installation that a crash interrupted, or else discards the staged chunks. */
    static void recoverStagedChunks(Store store, RangeKeyspace keyspace) {
        KeyRange keys = getStagingKeys(keyspace);
        boolean isComplete;
        try (StoreIterator chunks = store.openIterator(Family.LARGE_CELLS, keys.start(), keys.end(), true, false)) {
            if (!chunks.next()) {
                return;
            }
            isComplete = decodeChunk(chunks.getValue()).isLast();
        }
        if (isComplete) {
            StagedChunk staged = installChunkFrom(store, keyspace, 0);
            while (staged != null) {
                staged = installChunkFrom(store, keyspace, staged.sequence() + 1);
            }
            store.flush();
        } else {
            WriteSet writes = new WriteSet();
            deleteStagedChunks(store, keyspace, writes);
            store.write(writes);
        }
    }

    static void deleteStagedChunks(StoreReader store, RangeKeyspace keyspace, WriteSet writes) {
        KeyRange keys = getStagingKeys(keyspace);
        if (RowStorage.hasRecords(store, keys)) {
            writes.deleteRange(Family.LARGE_CELLS, keys.start(), keys.end());
        }
    }

    private void startTransfer(SnapshotChunk chunk, WriteSet writes) {
        isStaging = requiresStaging();
        hasStarted = true;
        deleteStagedChunks(store, keyspace, writes);
        RangeState oldState = chunk.mode() == SnapshotChunk.Mode.INCREMENTAL ? RangeState.load(store, keyspace) : null;
        changedRowCheck = oldState == null ? null : new ChangedRowCheck(store, oldState);
        if (!isStaging) {
            discardOldRange(chunk, writes);
        } else if (isDrifted) {
            marker.writeRestoreMarker(keyspace, writes);
        }
    }

    private boolean mayEraseDrift() {
        return !isDrifted && !isOldRowCheckSkipped && (changedRowCheck == null || changedRowCheck.hasSkippedRows());
    }

    private Step checkOldRows(SnapshotChunk lastChunk) {
        if (oldRowCheck.checkChunk(ChunkSource.CHUNK_BYTES)) {
            return new Step(ChunkSource.CHUNK_BYTES, 0, false);
        }
        WriteSet writes = new WriteSet();
        stageChunk(lastChunk, writes);
        if (oldRowCheck.hasFoundDrift()) {
            DriftReporter.writePendingReport(keyspace, writes);
        }
        store.write(writes);
        deferredChunk = null;
        return new Step(0, 0, false);
    }

    private void stageChunk(SnapshotChunk chunk, WriteSet writes) {
        writes.put(Family.LARGE_CELLS, encodeStagingKey(keyspace, stagedChunkCount++), chunk.toBytes());
        if (chunk.isLast()) {
            discardOldRange(chunk, writes);
        }
    }

    private void installChunk(SnapshotChunk chunk, WriteSet writes) {
        addRecords(keyspace, chunk, writes);
        if (chunk.progress() != null) {
            ByteWriter writer = new ByteWriter().writeVarLong(marker.epoch());
            chunk.progress().writeTo(writer);
            writes.put(Family.STATE, getProgressKey(keyspace), writer.toByteArray());
        }
        RangeState state = chunk.decodeState(keyspace);
        if (state != null && chunk.mode() == SnapshotChunk.Mode.RESUMED) {
            pendingState = new PendingState(state, new RowDigestCheck(store, state));
        } else if (state != null) {
            addState(store, state, writes);
            if (chunk.mode() == SnapshotChunk.Mode.DAMAGED) {
                new StoredRange(marker.epoch(), state.getPosition(), null).writeRestoreMarker(keyspace, writes);
            }
        }
    }

    private Step checkNextRows(PendingState pending) {
        WriteSet writes = new WriteSet();
        try {
            if (pending.check().checkChunk(ChunkSource.CHUNK_BYTES)) {
                return new Step(ChunkSource.CHUNK_BYTES, 0, false);
            }
        } catch (DriftException mismatch) {
            writes.delete(Family.STATE, getProgressKey(keyspace));
            store.write(writes);
            throw mismatch;
        }
        addState(store, pending.state(), writes);
        store.write(writes);
        return new Step(0, 0, true);
    }

    private void discardOldRange(SnapshotChunk chunk, WriteSet writes) {
        if (chunk.mode() == SnapshotChunk.Mode.FULL || chunk.mode() == SnapshotChunk.Mode.DAMAGED) {
            writes.addAll(StoredRange.planTableDeletion(store, keyspace, tableId -> !keptTableIds.contains(tableId)));
        }
        boolean keepsChangeLog = chunk.mode() == SnapshotChunk.Mode.INCREMENTAL;
        if (!keepsChangeLog) {
            StoredRange.deleteImageLogs(store, keyspace, List.of(), writes);
        }
        StoredRange.deleteState(keyspace, keepsChangeLog ? marker.position().index() + 1 : 0, writes);
        marker.writeRestoreMarker(keyspace, writes);
    }

    /** Every write is blind, so this may be repeated. It reads with an iterator, because that verifies checksums. */
    private static @Nullable StagedChunk installChunkFrom(Store store, RangeKeyspace keyspace, int minSequence) {
        KeyRange keys = getStagingKeys(keyspace).withStart(encodeStagingKey(keyspace, minSequence));
        StagedChunk staged;
        try (StoreIterator chunks = store.openIterator(Family.LARGE_CELLS, keys.start(), keys.end(), false, false)) {
            if (!chunks.next()) {
                return null;
            }
            byte[] key = chunks.getKey();
            int sequence = new ByteReader(key, key.length - Integer.BYTES, Integer.BYTES).readInt();
            staged = new StagedChunk(sequence, decodeChunk(chunks.getValue()));
        }
        WriteSet writes = new WriteSet();
        addRecords(keyspace, staged.chunk(), writes);
        RangeState state = staged.chunk().decodeState(keyspace);
        if (state != null) {
            addState(store, state, writes);
        }
        store.write(writes);
        return staged;
    }

    private static void addRecords(RangeKeyspace keyspace, SnapshotChunk chunk, WriteSet writes) {
        chunk.rows().forEach(row -> row.addTo(writes));
        chunk.imageRecords().forEach(record -> writes.put(Family.CHANGE_LOG, record.key(), record.value()));
        for (byte[] record : chunk.changeLogRecords()) {
            long lastIndex = ChangeLogRecord.decode(record).getLastIndex();
            writes.put(Family.CHANGE_LOG, keyspace.getChangeLogKey(lastIndex), record);
        }
    }

    private static void addState(Store store, RangeState state, WriteSet writes) {
        RangeKeyspace keyspace = state.getKeyspace();
        Schema schema = state.getSchema().getSchema();
        writes.addAll(
                StoredRange.planTableDeletion(store, keyspace, tableId -> !InternalTables.isStored(tableId, schema)));
        StoredRange.deleteImageLogs(store, keyspace, state.getSchema().listImageLogIds(), writes);
        writes.delete(Family.STATE, keyspace.getStateKey(RangeKeyspace.StateRecord.RESTORE_MARKER));
        writes.delete(Family.STATE, getProgressKey(keyspace));
        deleteStagedChunks(store, keyspace, writes);
        state.writeCheckpointIfDue(writes);
    }

    private static byte[] getProgressKey(RangeKeyspace keyspace) {
        return keyspace.getStateKey(RangeKeyspace.StateRecord.SNAPSHOT_PROGRESS);
    }

    private static SnapshotChunk decodeChunk(byte[] record) {
        return SnapshotChunk.readFrom(new ByteReader(record));
    }

    private static KeyRange getStagingKeys(RangeKeyspace keyspace) {
        return new KeyRange(encodeStagingKey(keyspace, 0), encodeStagingKey(keyspace, Integer.MAX_VALUE));
    }

    private static byte[] encodeStagingKey(RangeKeyspace keyspace, int sequence) {
        return new ByteWriter()
                .writeByte(Byte.toUnsignedInt(RangeBounds.STAGING_TAG))
                .writeLong(keyspace.layout().getFirstToken(keyspace.range()))
                .writeInt(sequence)
                .toByteArray();
    }
}
