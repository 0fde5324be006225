package io.rangeview.table.state;

import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.edit.ApplyBudget;
import io.rangeview.table.edit.MaskedRowReader;
import io.rangeview.table.edit.PendingDelete;
import io.rangeview.table.edit.PendingDeleteMask;
import io.rangeview.table.edit.RowBuffer;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.entry.RangeSchema;
import java.util.Collection;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Tells the reads of one replica whether their store snapshot may have an unfinished delete of their keys. Only those decode
 * the snapshot's checkpoint, which every step rewrites. One thread at a time updates it, and any thread may read.
 */
public final class PendingDeleteTracker {
    private final RangeState state;
    private volatile Partitions partitions = new Partitions(0, List.of());

    /** Includes every partition that has an unfinished delete in the store while this version is current. */
    private record Partitions(long version, List<KeyRange> keyRanges) {}

    public PendingDeleteTracker(RangeState state) {
        this.state = state;
        finishStoreWrite();
    }

    /** Must follow the apply of a batch, before its writes reach the store. */
    public void prepareStoreWrite() {
        updatePartitions(partitions.keyRanges());
    }

    /** Forgets the deletes that have finished. The store must hold all applied entries. */
    public void finishStoreWrite() {
        updatePartitions(List.of());
    }

    public long getVersion() {
        return partitions.version();
    }

    /**
     * Returns the function that makes a reader of {@code snapshot} apply the unfinished deletes of the partitions in {@code
     * keys}. It blocks on the disk.
     *
     * @param initialVersion the result of {@link #getVersion} before {@code snapshot} was opened
     */
    public UnaryOperator<StoreReader> loadMask(StoreReader snapshot, long initialVersion, KeyRange keys) {
        Partitions current = partitions;
        boolean mayHaveDeletes = current.version() != initialVersion;
        for (KeyRange partitionKeys : current.keyRanges()) {
            mayHaveDeletes |= !partitionKeys.intersect(keys).isEmpty();
        }
        if (!mayHaveDeletes) {
            return UnaryOperator.identity();
        }
        RangeKeyspace keyspace = state.getKeyspace();
        byte[] checkpoint = snapshot.get(Family.STATE, keyspace.getStateKey(RangeKeyspace.StateRecord.CHECKPOINT));
        BaseTable table = state.getSchema().findBaseTable(RowKeys.getTableId(keys.start()));
        if (checkpoint == null || table == null) {
            // The replica is closed or the table dropped, so the result of the read is discarded.
            return UnaryOperator.identity();
        }
        Collection<PendingDelete> deletes = RangeState.decode(
                        keyspace, checkpoint, new RangeSchema(Schema.EMPTY).getEncodedSchema())
                .getPendingWork()
                .getDeletes();
        return rows -> new MaskedRowReader(
                rows, new PendingDeleteMask(new RowBuffer(rows, new ApplyBudget(_ -> {})), table, deletes));
    }

    private void updatePartitions(List<KeyRange> keptRanges) {
        Collection<PendingDelete> deletes = state.getPendingDeletes();
        Partitions current = partitions;
        if (deletes.isEmpty() && current.keyRanges().isEmpty()) {
            return;
        }
        List<KeyRange> keyRanges = Stream.concat(
                        keptRanges.stream(), deletes.stream().map(PendingDeleteTracker::getTokenKeys))
                .distinct()
                .toList();
        if (!keyRanges.equals(current.keyRanges())) {
            partitions = new Partitions(current.version() + 1, keyRanges);
        }
    }

    /** Partitions with equal tokens share a retained snapshot, and so its mask. */
    private static KeyRange getTokenKeys(PendingDelete delete) {
        byte[] partitionPrefix = delete.getPartitionPrefix();
        long token = RowKeys.getToken(partitionPrefix);
        return RowKeys.getTokenKeyRange(RowKeys.getTableId(partitionPrefix), token, token);
    }
}
