package io.rangeview.table.replica;

import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.metrics.Counters;
import io.rangeview.raft.Entry;
import io.rangeview.storage.Family;
import io.rangeview.storage.KeyBatch;
import io.rangeview.storage.ResidentAccess;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.apply.ReadSet;
import io.rangeview.table.state.RangeState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Copies of the records that one batch will read. Apply changes the {@link RangeState} in the middle of an entry, so it cannot give up at a miss.
 * The records are therefore copied first, and no eviction can make apply wait for the disk. Any other read blocks on the store, is correct, and
 * counts as {@link Counters.Counter#LOOP_BLOCKING_READS}. Reusable; not thread-safe.
 */
final class ResidentRows implements StoreReader {
    private static final int MAX_KEY_COUNT = 128;

    /** With {@link ReadSet#MAX_SMALL_WRITE_BYTES}, this bounds the time and memory of an entry on the loop. */
    private static final int MAX_RECORD_BYTES = 64 << 10;

    private static final int ABSENT_LENGTH = -1;

    private final ResidentAccess access;
    private final StoreReader store;
    private final Counters counters;
    private final ReadSet readSet;
    private final ByteSlice keySlice = new ByteSlice();
    private final int[] recordOffsets = new int[MAX_KEY_COUNT];
    private final int[] recordLengths = new int[MAX_KEY_COUNT];
    private ByteWriter records = new ByteWriter();
    private final IntFunction<byte @Nullable []> recordFinder = this::copyRecord;

    /** The partial rows of aggregate views that the batch may read, and their records. */
    private List<byte[]> partialKeys = List.of();

    private final List<byte @Nullable []> partialRecords = new ArrayList<>(0);
    private int startKeyIndex;
    private int endKeyIndex;

    ResidentRows(ResidentAccess access, StoreReader store, Counters counters, ReadSet readSet) {
        this.readSet = readSet;
        this.access = access;
        this.store = store;
        this.counters = counters;
    }

    void clearKeys() {
        readSet.clearKeys();
    }

    int getKeyCount() {
        return readSet.getKeys().getKeyCount();
    }

    /** Adds the keys of {@code entries}, which follow the position of {@code state}, and returns whether all are small and read only those. */
    boolean tryListKeys(List<Entry> entries, RangeState state) {
        int maxKeyCount = getKeyCount() + MAX_KEY_COUNT;
        for (int entryIndex = 0; entryIndex < entries.size(); entryIndex++) {
            if (!readSet.addEntry(entries.get(entryIndex), state) || getKeyCount() > maxKeyCount) {
                return false;
            }
        }
        return true;
    }

    /** Brings the records of all listed keys, and the states of their ranges, into the processor's cache together. */
    void prefetchRecords() {
        access.prefetchRows(readSet.getKeys());
        readSet.prefetchStates();
    }

    /** Replaces the copies by those of one batch, which has listed the keys in {@code [startIndex, endIndex)}. Returns whether that suffices. */
    boolean tryCopyRecords(int startIndex, int endIndex) {
        records.truncate(0);
        startKeyIndex = startIndex;
        endKeyIndex = endIndex;
        for (int keyIndex = startIndex; keyIndex < endIndex; keyIndex++) {
            if (!tryCopyRecord(keyIndex)) {
                return false;
            }
        }
        return tryCopyPartialRows();
    }

    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        int keyIndex = family == Family.ROWS ? findKeyIndex(key) : -1;
        if (keyIndex >= 0) {
            return copyRecord(keyIndex);
        }
        for (int index = 0; family == Family.ROWS && index < partialKeys.size(); index++) {
            if (Arrays.equals(partialKeys.get(index), key)) {
                return partialRecords.get(index);
            }
        }
        counters.increment(Counters.Counter.LOOP_BLOCKING_READS);
        return store.get(family, key);
    }

    private byte @Nullable [] copyRecord(int keyIndex) {
        int offset = recordOffsets[keyIndex - startKeyIndex];
        int length = recordLengths[keyIndex - startKeyIndex];
        return length == ABSENT_LENGTH ? null : Arrays.copyOfRange(records.getArray(), offset, offset + length);
    }

    @Override
    public StoreIterator openIterator(Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
        counters.increment(Counters.Counter.LOOP_BLOCKING_READS);
        return store.openIterator(family, start, end, isReversed, isBulkScan);
    }

    private boolean tryCopyRecord(int keyIndex) {
        int offset = records.getLength();
        ResidentAccess.Lookup lookup =
                access.findRecord(Family.ROWS, readSet.getKeys().getKey(keyIndex, keySlice), records);
        if (records.getLength() > MAX_RECORD_BYTES) {
            records = new ByteWriter();
            return false;
        }
        recordOffsets[keyIndex - startKeyIndex] = offset;
        recordLengths[keyIndex - startKeyIndex] =
                lookup == ResidentAccess.Lookup.FOUND ? records.getLength() - offset : ABSENT_LENGTH;
        return lookup == ResidentAccess.Lookup.FOUND
                ? !readSet.refersToOtherKeys(
                        keyIndex, records.getArray(), offset, recordLengths[keyIndex - startKeyIndex])
                : lookup == ResidentAccess.Lookup.ABSENT;
    }

    private boolean tryCopyPartialRows() {
        List<byte[]> keys = readSet.listPartialKeys(startKeyIndex, endKeyIndex, recordFinder);
        if (keys == null) {
            return false;
        }
        if (keys.isEmpty() && partialKeys.isEmpty()) {
            return true;
        }
        partialKeys = keys;
        partialRecords.clear();
        int offset = records.getLength();
        for (byte[] key : keys) {
            ResidentAccess.Lookup lookup =
                    access.findRecord(Family.ROWS, keySlice.setBytes(key, 0, key.length), records);
            if (lookup != ResidentAccess.Lookup.FOUND && lookup != ResidentAccess.Lookup.ABSENT) {
                return false;
            }
            partialRecords.add(
                    lookup == ResidentAccess.Lookup.FOUND
                            ? Arrays.copyOfRange(records.getArray(), offset, records.getLength())
                            : null);
            records.truncate(offset);
        }
        return true;
    }

    private int findKeyIndex(byte[] key) {
        KeyBatch keys = readSet.getKeys();
        for (int keyIndex = startKeyIndex; keyIndex < endKeyIndex; keyIndex++) {
            keys.getKey(keyIndex, keySlice);
            int offset = keySlice.getOffset();
            if (Arrays.equals(keySlice.getArray(), offset, offset + keySlice.getLength(), key, 0, key.length)) {
                return keyIndex;
            }
        }
        return -1;
    }
}
