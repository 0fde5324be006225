package io.rangeview.backup.task;

import io.rangeview.backup.format.RangeImage;
import io.rangeview.schema.RowKeys;
import io.rangeview.storage.Family;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.ColumnMask;
import io.rangeview.table.changelog.RowChange;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.ValueLoader;
import io.rangeview.table.snapshot.RangeScan;
import io.rangeview.table.state.RangeState;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a snapshot that its change log names after an index, with only the large cells that have changed. It checks each
 * against the hash of its last change. It holds a bounded part of the keys, and reads the change log again for the higher ones.
 */
final class ChangedRows implements RowSource {
    private static final long MAX_RETAINED_BYTES = 16 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 96;

    private final RangeScan scan;
    private final long sinceIndex;
    private final NavigableMap<byte[], MergedChange> changedRows = new TreeMap<>(Arrays::compareUnsigned);
    private long retainedBytes;
    private byte[] lastKey = new byte[0];

    /** The lowest key that is left to the next pass over the change log. */
    private byte @Nullable [] deferredKey;

    private record MergedChange(ColumnMask largeColumns, long rowHash) {
        MergedChange addChange(MergedChange later) {
            return new MergedChange(largeColumns.addColumns(later.largeColumns), later.rowHash);
        }
    }

    ChangedRows(RangeScan scan, long sinceIndex) {
        this.scan = scan;
        this.sinceIndex = sinceIndex;
    }

    /** Visits the row changes after {@code sinceIndex}, and returns false if the change log lacks some. */
    static boolean visitChanges(ChangeLog changeLog, long sinceIndex, Consumer<RowChange> visitor) {
        return changeLog.visitEntries(sinceIndex, (_, changes) -> {
            changes.rowChanges().forEach(visitor);
            return true;
        });
    }

    /**
     * Returns whether the change log leads from {@code image} to the snapshot. Dropping a table does not change the delta chain, so
     * only the digests show that a cluster has returned to a copy of its disks from before the drop.
     */
    static boolean canExtendImage(RangeScan scan, RangeImage image, Map<Integer, Long> tableDigests) {
        RangeState state = scan.getState();
        if (image.epoch() != state.getEpoch()
                || image.index() > state.getPosition().index()
                || !Objects.equals(scan.getChangeLog().findChain(image.index()), image.chain())) {
            return false;
        }
        Map<Integer, Long> expectedDigests = new HashMap<>(image.tableDigests());
        boolean[] lacksHash = {false};
        boolean isComplete = visitChanges(scan.getChangeLog(), image.index(), change -> {
            expectedDigests.merge(RowKeys.getTableId(change.rowKey()), change.digestDelta(), Long::sum);
            lacksHash[0] |= change.rowHash() == RowChange.UNKNOWN_HASH;
        });
        return isComplete
                && !lacksHash[0]
                && tableDigests.entrySet().stream()
                        .allMatch(entry -> entry.getValue().equals(expectedDigests.getOrDefault(entry.getKey(), 0L)));
    }

    @Override
    public boolean readRows(List<RowMutation> rows) {
        if (changedRows.isEmpty()) {
            deferredKey = null;
            retainedBytes = 0;
            if (!visitChanges(scan.getChangeLog(), sinceIndex, this::addChange)) {
                throw new DriftException("the change log has a gap after index " + sinceIndex);
            }
        }
        long byteCount = 0;
        while (byteCount < INCREMENT_FILE_BYTES && !changedRows.isEmpty()) {
            Map.Entry<byte[], MergedChange> change = changedRows.pollFirstEntry();
            lastKey = change.getKey();
            rows.add(readRow(lastKey, change.getValue()));
            byteCount += rows.getLast().getByteCount();
        }
        return deferredKey != null || !changedRows.isEmpty();
    }

    private RowMutation readRow(byte[] key, MergedChange change) {
        byte[] record = scan.getSnapshot().get(Family.ROWS, key);
        if (Hashes.hashRow(key, record) != change.rowHash()) {
            throw new DriftException("the stored row of table " + RowKeys.getTableId(key) + " at token "
                    + RowKeys.getToken(key) + " does not match its hash in the change log");
        }
        ValueLoader loader = ValueLoader.forStoredRow(scan.getSnapshot(), key);
        return change.largeColumns()
                .createMutation(key, record, BaseRow.decodeLiveCells(record).cells(), List.of(), loader);
    }

    private void addChange(RowChange change) {
        byte[] key = change.rowKey();
        if (scan.getState().getSchema().getSchema().findStoredTable(RowKeys.getTableId(key)) == null
                || Arrays.compareUnsigned(key, lastKey) <= 0
                || (deferredKey != null && Arrays.compareUnsigned(key, deferredKey) >= 0)) {
            return;
        }
        int oldKeyCount = changedRows.size();
        changedRows.merge(key, new MergedChange(change.largeColumns(), change.rowHash()), MergedChange::addChange);
        if (changedRows.size() > oldKeyCount) {
            retainedBytes += key.length + ENTRY_OVERHEAD_BYTES;
        }
        while (retainedBytes > MAX_RETAINED_BYTES) {
            deferredKey = changedRows.pollLastEntry().getKey();
            retainedBytes -= deferredKey.length + ENTRY_OVERHEAD_BYTES;
        }
    }
}
