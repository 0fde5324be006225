package io.rangeview.table.changelog;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.storage.Family;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;

/**
 * The keys of one base range in the base store. A range is named by its token bounds, with the sign bits inverted.
 *
 * <pre>
 * STATE         first token (8 bytes), last token (8), {@link StateRecord} ordinal (1)
 * CHANGE_LOG    first token (8), last log index of the record (8)
 * </pre>
 */
public record RangeKeyspace(RangeLayout layout, int range) {
    /** The records of a range in the STATE family. */
    public enum StateRecord {
        CHECKPOINT,
        SCHEMA,
        /** Present while the range's rows have drifted, or instead of the others while they are a partial snapshot. */
        RESTORE_MARKER,
        /** Beside the marker of a partial snapshot: its epoch, and the rows that it holds. */
        SNAPSHOT_PROGRESS,
        /** Beside the marker if the change log after the checkpoint is lost: the last index that the rows contain. */
        STALE_CHECKPOINT,
        /** The tables whose rows did not match their digests in the latest scrub, which was a dry run. */
        DRIFTED_TABLES,
        /** An index at which the delta chain has matched another voter's. */
        VERIFIED_INDEX,
        /** Present from the detection of drift until the metadata has applied its report. A snapshot keeps it. */
        PENDING_DRIFT_REPORT,
        /** With witnesses: up to this index, the replica has merged every write after the verified index into its rows. */
        MERGED_INDEX,
        /** From feature version 7: the candidates for a missed update among the trimmed entries that no majority had verified. */
        TRIMMED_CANDIDATES,
        /** From feature version 8: the digests of the token slices of large tables, at an earlier index. */
        SLICE_DIGESTS,

        /** From feature version 8: the bulk loads that this replica has started or finished. */
        BULK_LOADS
    }

    public RangeBounds getBounds() {
        return RangeBounds.ofRange(layout, range);
    }

    public KeyRange getRowKeys(int tableId) {
        return RowKeys.getKeyRange(tableId, layout, range);
    }

    public byte[] getStateKey(StateRecord record) {
        return startKey()
                .writeLong(layout.getLastToken(range) ^ Long.MIN_VALUE)
                .writeEnum(record)
                .toByteArray();
    }

    public byte[] getChangeLogKey(long lastIndex) {
        return startKey().writeLong(lastIndex).finishArray();
    }

    /** Returns the keys of the change log records that hold {@code firstIndex} or a later index. */
    public KeyRange getChangeLogKeys(long firstIndex) {
        return new KeyRange(getChangeLogKey(firstIndex), getChangeLogKey(Long.MAX_VALUE));
    }

    /** Returns the ranges that have any record in the STATE family of {@code store}. */
    public static Set<Integer> listStoredRanges(StoreReader store, RangeLayout layout) {
        Set<Integer> ranges = new TreeSet<>();
        byte[] end = new byte[2 * Long.BYTES + 1];
        Arrays.fill(end, (byte) 0xFF);
        try (StoreIterator iterator = store.openIterator(Family.STATE, new byte[0], end, false, false)) {
            while (iterator.next()) {
                if (iterator.getKey().length == end.length) {
                    ranges.add(layout.getRange(new ByteReader(iterator.getKey()).readLong() ^ Long.MIN_VALUE));
                }
            }
        }
        return ranges;
    }

    private ByteWriter startKey() {
        return new ByteWriter(2 * Long.BYTES).writeLong(layout.getFirstToken(range) ^ Long.MIN_VALUE);
    }
}
