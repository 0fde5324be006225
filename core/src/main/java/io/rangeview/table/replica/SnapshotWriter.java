package io.rangeview.table.replica;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Schema;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.apply.RangeState;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.row.RowStorage;
import io.rangeview.table.snapshot.SnapshotMessage;
import java.util.Optional;

/**
 * Stores the chunks of one snapshot transfer. One worker uses it at a time.
 *
 * <p>A replica that has rows keeps them until the whole snapshot is on its disk, because they may be the range's last
 * copy. So it first stages the encoded chunks, and installs them after the last one. A restart completes an interrupted
 * installation, and discards any other staged chunks. A replica without rows installs each chunk at once.
 *
 * <pre>
 * key in LARGE_CELLS   0x80, which follows all table ids; the range's first token (8 bytes); chunk sequence (4)
 * </pre>
 */
final class SnapshotWriter {
    private static final int STAGING_TAG = 0x80;

    private final Store store;
    private final RangeKeyspace keyspace;
    private final StoredRange marker;
    private final boolean isDrifted;
    private boolean hasStarted;
    private boolean isStaging;
    private int nextStagedSequence;

    SnapshotWriter(Store store, RangeKeyspace keyspace, StoredRange marker, boolean isDrifted) {
        this.store = store;
        this.keyspace = keyspace;
        this.marker = marker;
        this.isDrifted = isDrifted;
    }

    /** Stores the next chunk. After the last one, {@link #installStagedChunk} makes the snapshot the range. */
    void storeChunk(SnapshotMessage.Chunk chunk) {
        if (chunk.isEmpty()) {
            return;
        }
        WriteSet writes = new WriteSet();
        if (!hasStarted) {
            startTransfer(chunk, writes);
        }
        if (isStaging) {
            stageChunk(chunk, writes);
        } else {
            addChunk(store, keyspace, chunk, writes);
            store.write(writes);
        }
    }

    /** Installs the next staged chunk and returns it, or returns nothing if the snapshot is installed. */
    Optional<SnapshotMessage.Chunk> installStagedChunk() {
        Optional<SnapshotMessage.Chunk> chunk =
                isStaging ? installChunkFrom(store, keyspace, nextStagedSequence) : Optional.empty();
        chunk.ifPresent(installed -> nextStagedSequence = installed.sequence() + 1);
        return chunk;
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
            Optional<SnapshotMessage.Chunk> chunk = installChunkFrom(store, keyspace, 0);
            while (chunk.isPresent()) {
                chunk = installChunkFrom(store, keyspace, chunk.get().sequence() + 1);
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

    private void startTransfer(SnapshotMessage.Chunk chunk, WriteSet writes) {
        hasStarted = true;
        isStaging = store.get(Family.STATE, keyspace.getStateKey(RangeKeyspace.StateRecord.CHECKPOINT)) != null;
        deleteStagedChunks(store, keyspace, writes);
        if (!isStaging) {
            discardOldRange(chunk, writes);
        } else if (isDrifted) {
            marker.writeRestoreMarker(keyspace, writes);
        }
    }

    private void stageChunk(SnapshotMessage.Chunk chunk, WriteSet writes) {
        writes.put(Family.LARGE_CELLS, encodeStagingKey(keyspace, chunk.sequence()), chunk.toBytes());
        if (chunk.isLast()) {
            discardOldRange(chunk, writes);
        }
        store.write(writes);
    }

    private void discardOldRange(SnapshotMessage.Chunk chunk, WriteSet writes) {
        if (!chunk.isIncremental()) {
            writes.addAll(StoredRange.planTableDeletion(store, keyspace, _ -> true));
        }
        StoredRange.deleteState(
                keyspace, chunk.isIncremental() ? marker.position().index() + 1 : 0, writes);
        marker.writeRestoreMarker(keyspace, writes);
    }

    /** Every write is blind, so this may be repeated. It reads with an iterator, because that verifies checksums. */
    private static Optional<SnapshotMessage.Chunk> installChunkFrom(
            Store store, RangeKeyspace keyspace, int minSequence) {
        KeyRange keys = getStagingKeys(keyspace).withStart(encodeStagingKey(keyspace, minSequence));
        SnapshotMessage.Chunk chunk;
        try (StoreIterator chunks = store.openIterator(Family.LARGE_CELLS, keys.start(), keys.end(), false, false)) {
            if (!chunks.next()) {
                return Optional.empty();
            }
            chunk = decodeChunk(chunks.getValue());
        }
        WriteSet writes = new WriteSet();
        addChunk(store, keyspace, chunk, writes);
        store.write(writes);
        return Optional.of(chunk);
    }

    private static void addChunk(Store store, RangeKeyspace keyspace, SnapshotMessage.Chunk chunk, WriteSet writes) {
        chunk.rows().forEach(row -> row.addTo(writes));
        for (byte[] record : chunk.changeLogRecords()) {
            writes.put(
                    Family.CHANGE_LOG,
                    keyspace.getChangeLogKey(ChangeLogRecord.decode(record).getLastIndex()),
                    record);
        }
        RangeState state = chunk.decodeState(keyspace);
        if (state != null) {
            Schema schema = state.getSchema().getSchema();
            writes.addAll(StoredRange.planTableDeletion(
                    store, keyspace, tableId -> !InternalTables.isStored(tableId, schema)));
            writes.delete(Family.STATE, keyspace.getStateKey(RangeKeyspace.StateRecord.RESTORE_MARKER));
            deleteStagedChunks(store, keyspace, writes);
            state.writeCheckpointIfDue(writes);
        }
    }

    private static SnapshotMessage.Chunk decodeChunk(byte[] record) {
        return (SnapshotMessage.Chunk) SnapshotMessage.readFrom(new ByteReader(record));
    }

    private static KeyRange getStagingKeys(RangeKeyspace keyspace) {
        return new KeyRange(encodeStagingKey(keyspace, 0), encodeStagingKey(keyspace, Integer.MAX_VALUE));
    }

    private static byte[] encodeStagingKey(RangeKeyspace keyspace, int sequence) {
        return new ByteWriter()
                .writeByte(STAGING_TAG)
                .writeLong(keyspace.layout().getFirstToken(keyspace.range()))
                .writeInt(sequence)
                .toByteArray();
    }
}
