package io.rangeview.view.subscriber;

import io.rangeview.schema.RowKeys;
import io.rangeview.view.paging.MoveHistory;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The view keys that one shard's live frames have deleted last, so that a row that returns to its partition counts as moved. The
 * {@link MoveHistory} keeps hashes of the earlier ones.
 */
final class RecentDeletes {
    private static final long MAX_BYTES = 512 << 10;
    private static final int DELETE_OVERHEAD_BYTES = 200;

    private final MoveHistory history;

    /** Oldest first. */
    private final SequencedMap<RowId, Delete> deletesByRow = new LinkedHashMap<>();

    private long byteCount;

    /** One base row in one view partition. */
    private record RowId(int viewId, long token, long baseKeyHash) {
        RowId(byte[] key, long baseKeyHash) {
            this(RowKeys.getTableId(key), RowKeys.getToken(key), baseKeyHash);
        }
    }

    /** @param hasOtherKeys whether the row has also left other keys of the partition since it last entered one */
    record Delete(byte[] key, long baseKeyHash, long timeMicros, boolean hasOtherKeys) {
        long countBytes() {
            return (long) DELETE_OVERHEAD_BYTES + key.length;
        }
    }

    RecentDeletes(MoveHistory history) {
        this.history = history;
    }

    /** The latest delete stays whatever its size, because the row that directly follows it may be the other half of a move. */
    void addDelete(byte[] key, long baseKeyHash, long nowMicros) {
        RowId rowId = new RowId(key, baseKeyHash);
        Delete delete = new Delete(key, baseKeyHash, nowMicros, deletesByRow.containsKey(rowId));
        byteCount += delete.countBytes();
        Delete replacedDelete = deletesByRow.putLast(rowId, delete);
        if (replacedDelete != null) {
            recordEviction(replacedDelete);
        }
        while (byteCount > MAX_BYTES && deletesByRow.size() > 1) {
            recordEviction(deletesByRow.pollFirstEntry().getValue());
        }
    }

    /** Removes and returns the latest delete of the base row with {@code baseKeyHash} from the partition of {@code key}. */
    @Nullable
    Delete takeDelete(byte[] key, long baseKeyHash) {
        Delete delete = deletesByRow.remove(new RowId(key, baseKeyHash));
        if (delete != null) {
            byteCount -= delete.countBytes();
        }
        return delete;
    }

    private void recordEviction(Delete delete) {
        byteCount -= delete.countBytes();
        history.recordDeparture(delete.key(), delete.baseKeyHash(), delete.timeMicros());
    }
}
