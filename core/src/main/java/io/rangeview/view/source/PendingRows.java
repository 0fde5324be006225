package io.rangeview.view.source;

import static java.util.Objects.requireNonNull;

import io.rangeview.schema.Values;
import io.rangeview.table.changelog.ColumnMask;
import io.rangeview.table.changelog.EntryChanges;
import io.rangeview.table.changelog.RowChange;
import io.rangeview.table.changelog.SegmentChange;
import io.rangeview.table.row.IndexFunction;
import io.rangeview.table.row.ViewFunction;
import io.rangeview.table.row.ViewRow;
import io.rangeview.view.stream.FeedPosition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The base rows whose changes one catching-up feed has not been sent, merged over all scanned change log entries, in the
 * order of their first unsent change.
 *
 * <p>Invariant: under each view key, the subscriber holds the state of one index from the feed's cursor to its
 * high-water mark. So it may hold a row under each key that the row left up to the initial high-water mark, and under
 * the key that the row had there, or when it was last sent. It never holds a key that the row entered later. In an index of a collection, a
 * row has many keys at once. Each key that it left is then deleted, and each that it has gained since the cursor is sent.
 *
 * <p>Once the rows take three quarters of {@code maxBytes}, no further entry adds one, but the scan goes on for those that
 * are pending. The cursor then stops before the first omitted change, and a new instance continues from there. The last
 * quarter is for removed keys, which the caller sends early if they fill it. One entry can exceed either limit. It can remove 750,000
 * index entries, so those are kept as term hashes, and become keys only in the chunk that sends them.
 */
final class PendingRows {
    private static final long NO_INDEX = Long.MAX_VALUE;

    /** The heap that a pending row takes besides its key's bytes. */
    private static final int ROW_OVERHEAD_BYTES = 170;

    private static final int REMOVED_KEY_OVERHEAD_BYTES = 100;
    private static final long HASH_SET_BYTES = 120;
    private static final long HASH_BYTES = 24;

    /** A quarter of a row's most entries. */
    private static final int MAX_INSERTED_HASH_COUNT = IndexFunction.MAX_TERMS_PER_ROW / 4;

    private final int viewId;
    private final BitSet viewRanges;
    private final long initialHighWaterMark;
    private final long maxRowBytes;
    private final long maxRemovedKeyBytes;
    private final SequencedMap<ByteBuffer, Row> rowsByKey = new LinkedHashMap<>();

    /** The removed keys of all rows, except in an index. Two base rows never share a view key. */
    private final Set<ByteBuffer> allRemovedKeys = new HashSet<>();

    private long rowBytes;
    private long removedKeyBytes;
    private long scannedIndex;
    private long scannedChain;
    private long firstOmittedIndex = NO_INDEX;

    /** The merged changes of one base row. */
    static final class Row {
        final byte[] baseKey;
        final long firstIndex;

        /** The distinct view keys that the row has left, and under which the subscriber may hold it. */
        private List<byte[]> removedKeys = List.of();

        /** Replaces {@link #removedKeys} in an index. */
        private @Nullable LongHashSet removedTermHashes;

        /** In an index of a collection, the hashes of the entries that the row has gained. Null if any may be missing. */
        private @Nullable LongHashSet insertedHashes;

        /** The heap that the removed keys take once they are derived. */
        private long removedKeyBytes;

        /** The large cells that the subscriber may lack under the row's current view key. */
        ColumnMask largeColumns = ColumnMask.NONE;

        /** Whether the row is in the subscribed view ranges at the scanned index. */
        boolean isPresent;

        /** The {@link RowChange#rowHash} of the base record at the scanned index. */
        long rowHash;

        /** The first entry after the initial high-water mark in which the row has entered or left a key. One entry can remove several. */
        private long keyChangeIndex = NO_INDEX;

        private Row(byte[] baseKey, long firstIndex) {
            this.baseKey = baseKey;
            this.firstIndex = firstIndex;
        }

        /** Returns false if the subscriber has {@code viewRow} under every state that it can hold. */
        boolean mayLackRow(ViewRow viewRow) {
            return insertedHashes == null || insertedHashes.contains(viewRow.computeHash());
        }

        private long countBytes() {
            return ROW_OVERHEAD_BYTES
                    + baseKey.length
                    + (insertedHashes == null ? 0 : HASH_SET_BYTES + HASH_BYTES * insertedHashes.size());
        }

        List<byte[]> listRemovedKeys(ViewFunction view) {
            if (removedTermHashes == null) {
                return removedKeys;
            }
            IndexFunction index = requireNonNull(view.getIndex());
            return removedTermHashes.stream()
                    .map(termHash -> index.deriveKey(termHash, baseKey))
                    .toList();
        }
    }

    PendingRows(int viewId, BitSet viewRanges, FeedPosition position, long maxBytes) {
        this.viewId = viewId;
        this.viewRanges = viewRanges;
        this.initialHighWaterMark = position.highWaterMark();
        this.maxRemovedKeyBytes = Math.ceilDiv(maxBytes, 4);
        this.maxRowBytes = 3 * maxRemovedKeyBytes;
        this.scannedIndex = position.cursor();
    }

    long getScannedIndex() {
        return scannedIndex;
    }

    /** Returns the delta chain at the scanned index. An entry must have been added. */
    long getScannedChain() {
        return scannedChain;
    }

    boolean hasTooManyRemovedKeys() {
        return removedKeyBytes >= maxRemovedKeyBytes;
    }

    /** Takes the removed keys from the first rows, until they have {@code maxBytes}. The caller must send their deletion before any further row. */
    List<byte[]> takeRemovedKeys(ViewFunction view, long maxBytes) {
        List<byte[]> keys = new ArrayList<>();
        long endBytes = Math.max(0, removedKeyBytes - maxBytes);
        for (Iterator<Row> rows = rowsByKey.values().iterator(); removedKeyBytes > endBytes; ) {
            Row row = rows.next();
            keys.addAll(row.listRemovedKeys(view));
            releaseRemovedKeys(row);
            row.removedKeys = List.of();
            row.removedTermHashes = null;
        }
        return keys;
    }

    /** Returns the feed's cursor once all removed rows are sent. */
    long getCursor() {
        return isEmpty()
                ? Math.min(scannedIndex, firstOmittedIndex - 1)
                : rowsByKey.firstEntry().getValue().firstIndex - 1;
    }

    boolean isEmpty() {
        return rowsByKey.isEmpty();
    }

    /** Removes the row with the oldest unsent change. The caller must send its state at the scanned index. */
    Row removeFirstRow() {
        Row row = rowsByKey.pollFirstEntry().getValue();
        rowBytes -= row.countBytes();
        releaseRemovedKeys(row);
        return row;
    }

    /** Merges the entry at {@code index}, which must follow the scanned index. */
    void addEntry(long index, EntryChanges changes, ViewFunction view) {
        scannedIndex = index;
        scannedChain = changes.chain();
        if (firstOmittedIndex == NO_INDEX && rowBytes >= maxRowBytes) {
            firstOmittedIndex = index;
        }
        for (RowChange rowChange : changes.rowChanges()) {
            for (SegmentChange change : rowChange.segmentChanges()) {
                if (change.viewId() == viewId && viewRanges.get(change.viewRange())) {
                    addChange(index, rowChange, change, view);
                }
            }
            Row row = rowsByKey.get(ByteBuffer.wrap(rowChange.rowKey()));
            if (row != null) {
                row.rowHash = rowChange.rowHash();
            }
        }
    }

    private void releaseRemovedKeys(Row row) {
        row.removedKeys.forEach(key -> allRemovedKeys.remove(ByteBuffer.wrap(key)));
        removedKeyBytes -= row.removedKeyBytes;
        row.removedKeyBytes = 0;
    }

    /** Beyond its memory, the row is sent with all its entries. */
    private void addInsertedEntry(Row row, long entryHash) {
        rowBytes -= row.countBytes();
        LongHashSet hashes = row.isPresent ? row.insertedHashes : new LongHashSet();
        row.isPresent = true;
        row.insertedHashes =
                hashes != null && hashes.size() < MAX_INSERTED_HASH_COUNT && rowBytes < maxRowBytes ? hashes : null;
        if (row.insertedHashes != null) {
            row.insertedHashes.add(entryHash);
        }
        rowBytes += row.countBytes();
    }

    /** Returns false if {@code row} already has {@code key}. */
    private boolean addRemovedKey(Row row, byte[] key, SegmentChange change, ViewFunction view) {
        if (view.getIndex() != null) {
            if (row.removedTermHashes == null) {
                row.removedTermHashes = new LongHashSet();
            }
            return row.removedTermHashes.add(Values.decodeInteger(requireNonNull(change.removedKey())));
        }
        if (row.removedKeys.isEmpty()) {
            row.removedKeys = new ArrayList<>(1);
        }
        return allRemovedKeys.add(ByteBuffer.wrap(key)) && row.removedKeys.add(key);
    }

    private void addChange(long index, RowChange rowChange, SegmentChange change, ViewFunction view) {
        ByteBuffer key = ByteBuffer.wrap(rowChange.rowKey());
        Row row = rowsByKey.get(key);
        if (row == null) {
            if (firstOmittedIndex != NO_INDEX) {
                return;
            }
            row = new Row(rowChange.rowKey(), index);
            rowsByKey.put(key, row);
            rowBytes += row.countBytes();
        }
        byte[] removedKey = findRemovedKey(rowChange, change, view);
        if (removedKey != null && index <= row.keyChangeIndex && addRemovedKey(row, removedKey, change, view)) {
            row.removedKeyBytes += REMOVED_KEY_OVERHEAD_BYTES + removedKey.length;
            removedKeyBytes += REMOVED_KEY_OVERHEAD_BYTES + removedKey.length;
        }
        if (view.getIndex() != null && view.getIndex().isMultiValued()) {
            if (removedKey == null) {
                addInsertedEntry(row, change.digestDelta());
            }
            return;
        }
        boolean isUpdate = change.kind() == SegmentChange.Kind.UPDATE;
        if (!isUpdate && index > initialHighWaterMark) {
            row.keyChangeIndex = Math.min(row.keyChangeIndex, index);
        }
        row.largeColumns = isUpdate ? row.largeColumns.addColumns(rowChange.largeColumns()) : ColumnMask.ALL;
        row.isPresent = change.kind() != SegmentChange.Kind.DELETE;
    }

    private static byte @Nullable [] findRemovedKey(RowChange rowChange, SegmentChange change, ViewFunction view) {
        if (view.getIndex() != null && change.removedKey() != null) {
            return view.getIndex().deriveKey(Values.decodeInteger(change.removedKey()), rowChange.rowKey());
        }
        return change.hasDerivedKey()
                ? view.deriveKey(rowChange.rowKey(), rowChange.oldKeyValues())
                : change.removedKey();
    }
}
