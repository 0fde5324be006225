package io.rangeview.table.snapshot;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.state.RangeState;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Compares the stored records of a range that nobody writes with the digests of a state that is not stored yet. It reads no
 * large cell: each source has checked those that it sent against the hashes in these records.
 */
public final class RowDigestCheck {
    private final StoreReader store;
    private final RangeState state;
    private final ArrayDeque<Integer> remainingTableIds;
    private @Nullable KeyRange remainingKeys;
    private long tableDigest;

    public RowDigestCheck(StoreReader store, RangeState state) {
        this.store = store;
        this.state = state;
        this.remainingTableIds = new ArrayDeque<>(state.listDigestedTableIds());
    }

    /**
     * Hashes up to about {@code maxBytes} of the next table, and returns whether more remain.
     *
     * @throws DriftException if that table does not match its digest
     */
    public boolean checkChunk(int maxBytes) {
        int tableId = remainingTableIds.getFirst();
        KeyRange keys = remainingKeys == null ? state.getKeyspace().getRowKeys(tableId) : remainingKeys;
        HashedChunk chunk = HashedChunk.hashRows(store, keys, maxBytes);
        tableDigest += chunk.digest();
        remainingKeys = chunk.remainingKeys();
        if (remainingKeys != null) {
            return true;
        }
        if (tableDigest != state.getTableDigest(tableId)) {
            throw new DriftException("the copied rows of table " + tableId + " do not match their digest at index "
                    + state.getPosition().index());
        }
        remainingTableIds.removeFirst();
        tableDigest = 0;
        return !remainingTableIds.isEmpty();
    }
}
