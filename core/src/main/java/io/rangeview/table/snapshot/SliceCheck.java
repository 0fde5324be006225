package io.rangeview.table.snapshot;

import static java.util.Objects.requireNonNull;

import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.changelog.EntryChanges;
import io.rangeview.table.changelog.RowChange;
import io.rangeview.table.changelog.WriteOutcome;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.state.SliceDigests;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Compares with their {@link SliceDigests} the slices that a range's last entries have changed, instead of their whole tables. One worker uses
 * it at a time.
 *
 * <p>Invariant: the slices include every row on which the chain of those entries depends. An entry reads only the partitions that it changes,
 * and a partition lies in one slice. An entry that has failed or changed the chain, but has changed no row of a schema's table, names no partition,
 * so nothing is skipped then.
 */
public final class SliceCheck {
    private final StoreReader snapshot;
    private final SliceDigests digests;
    private final NavigableMap<Integer, BitSet> remainingSlicesByTableId = new TreeMap<>();
    private long previousChain;
    private boolean areChangesLocated = true;

    /** Null between two slices. */
    private @Nullable KeyRange remainingKeys;

    private long sliceDigest;

    private SliceCheck(RangeScan scan, SliceDigests digests, long confirmedChain) {
        this.snapshot = scan.getSnapshot();
        this.digests = digests;
        this.previousChain = confirmedChain;
        for (int tableId : digests.listTableIds()) {
            if (digests.sumDigests(tableId) == scan.getState().getTableDigest(tableId)) {
                remainingSlicesByTableId.put(tableId, new BitSet());
            }
        }
    }

    /**
     * Takes the tables that have slices out of {@code scan}, which has not started, and returns their check. It blocks on the disk.
     *
     * @param confirmedChain the delta chain at {@code confirmedIndex}, the last entry that needs no check
     * @return empty if {@code scan} must read all tables
     */
    public static Optional<SliceCheck> takeTables(RangeScan scan, long confirmedIndex, long confirmedChain) {
        SliceDigests digests = scan.getState().getSliceDigests();
        if (digests == null || digests.listTableIds().isEmpty()) {
            return Optional.empty();
        }
        SliceCheck check = new SliceCheck(scan, digests, confirmedChain);
        boolean isUntrimmed = scan.getChangeLog().visitEntries(confirmedIndex, (_, changes) -> check.addEntry(changes));
        if (!isUntrimmed
                || !check.areChangesLocated
                || check.previousChain != scan.getState().getChain()) {
            return Optional.empty();
        }
        scan.rewind(check.remainingSlicesByTableId.keySet());
        check.remainingSlicesByTableId.values().removeIf(BitSet::isEmpty);
        return Optional.of(check);
    }

    public boolean hasRemainingSlices() {
        return !remainingSlicesByTableId.isEmpty();
    }

    /**
     * Hashes up to about {@code maxBytes} of the next slice, and returns how many it has read.
     *
     * @throws DriftException if that slice does not match its digest
     */
    public long checkChunk(int maxBytes) {
        int tableId = remainingSlicesByTableId.firstKey();
        BitSet slices = requireNonNull(remainingSlicesByTableId.get(tableId));
        int sliceIndex = slices.nextSetBit(0);
        HashedChunk chunk = HashedChunk.hashRows(
                snapshot, remainingKeys == null ? digests.getKeys(tableId, sliceIndex) : remainingKeys, maxBytes);
        sliceDigest += chunk.digest();
        remainingKeys = chunk.remainingKeys();
        if (remainingKeys == null) {
            if (sliceDigest != digests.getDigest(tableId, sliceIndex)) {
                throw new DriftException("the stored rows of slice " + sliceIndex + " of table " + tableId
                        + " do not match their digest");
            }
            sliceDigest = 0;
            slices.clear(sliceIndex);
            remainingSlicesByTableId.values().removeIf(BitSet::isEmpty);
        }
        return chunk.byteCount();
    }

    /** Continues after the table in which {@link #checkChunk} has failed, and returns its id. */
    public int skipTable() {
        remainingKeys = null;
        sliceDigest = 0;
        return remainingSlicesByTableId.pollFirstEntry().getKey();
    }

    private boolean addEntry(EntryChanges changes) {
        // A drifted row can make a write fail, which leaves the chain unchanged.
        WriteOutcome outcome = changes.outcome();
        boolean isLocated = changes.chain() == previousChain && (outcome == null || outcome.failure() == null);
        for (RowChange change : changes.rowChanges()) {
            int tableId = RowKeys.getTableId(change.rowKey());
            isLocated |= !InternalTables.isInternal(tableId);
            BitSet slices = remainingSlicesByTableId.get(tableId);
            if (slices != null) {
                slices.set(digests.getSliceIndex(change.rowKey()));
            }
        }
        previousChain = changes.chain();
        areChangesLocated &= isLocated;
        return isLocated;
    }
}
