package io.rangeview.table.edit;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.LargeCellKeys;
import io.rangeview.table.row.LargeCells;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.RowScratch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The row writes of one batch of entries, and reads that see them before they reach the store. */
public final class RowBuffer {
    /** Above the key bytes of any step, so that {@link #listKeys} includes the first key of the next step. */
    private static final long MAX_LISTED_KEY_BYTES = PartitionEditor.MAX_DELETED_BYTES_PER_ENTRY + (1 << 20);

    private static final int MAX_UNINDEXED_COUNT = 256;
    private static final long[] NO_FINGERPRINTS = {};
    private static final RowMutation[] NO_MUTATIONS = {};

    private final StoreReader store;
    private final ApplyBudget budget;
    /** The latest mutations, oldest first. Most batches have few, and so need no index. */
    private RowMutation[] unindexedMutations = NO_MUTATIONS;

    /** For each of those, some bytes of its key, so that a search compares few keys. */
    private long[] fingerprints = NO_FINGERPRINTS;

    private int unindexedCount;

    private @Nullable Index index;
    private final RowScratch scratch;
    private final ReadPartitions readPartitions = new ReadPartitions();
    private @Nullable WriteSet writes;
    private @Nullable LargeCellKeys lastCellKeys;

    /** An interval in which the store has no row. */
    private @Nullable KeyRange absentKeys;

    /** By row key, the batch's last mutation and its large values by column id. */
    private record Index(
            NavigableMap<byte[], RowMutation> lastMutations, NavigableMap<byte[], Map<Integer, byte[]>> largeValues) {}

    public RowBuffer(StoreReader store, ApplyBudget budget) {
        this(store, budget, RowScratch.createEmpty());
    }

    public RowBuffer(StoreReader store, ApplyBudget budget, RowScratch scratch) {
        this.scratch = scratch;

        this.store = store;
        this.budget = budget;
    }

    /** Returns the space of the rows that editors open. They are valid until the next entry starts. */
    public RowScratch getScratch() {
        return scratch;
    }

    /** Makes {@link #addMutation} append to {@code newWrites}. A buffer that is only read needs none. */
    public void setWrites(WriteSet newWrites) {
        writes = newWrites;
    }

    public StoreReader getStore() {
        return store;
    }

    public ApplyBudget getBudget() {
        return budget;
    }

    public ReadPartitions getReadPartitions() {
        return readPartitions;
    }

    public byte @Nullable [] getRecord(byte[] key) {
        readPartitions.addKey(key);
        RowMutation mutation = findMutation(key);
        if (mutation != null) {
            return mutation.record();
        }
        return absentKeys != null && absentKeys.contains(key) ? null : store.get(Family.ROWS, key);
    }

    /** Replaces the store's reads of {@code keys} by one seek, if it has no row there and would search its files for each. It changes no result. */
    public void probeKeys(KeyRange keys) {
        if (store instanceof Store files && files.exceedsScanCache()) {
            try (StoreIterator rows = store.openIterator(Family.ROWS, keys.start(), keys.end(), false, false)) {
                absentKeys = rows.next() ? null : keys;
            }
        }
    }

    /** Returns the value of a live cell of the record that {@link #getRecord} returns. */
    public byte[] loadValue(byte[] rowKey, Cell cell) {
        byte[] value = hasMutations()
                ? updateIndex().largeValues().getOrDefault(rowKey, Map.of()).get(cell.columnId())
                : null;
        lastCellKeys = LargeCellKeys.reuseOrCreate(lastCellKeys, rowKey);
        return value == null ? LargeCells.loadValue(store, lastCellKeys, cell) : value;
    }

    /**
     * Returns the lowest keys in {@code keys} that have a record: {@code maxCount}, unless there are no more. It omits
     * keys deleted in this batch, because the result must not depend on how a replica divides entries into batches. The
     * list also ends with the first key that follows {@link #MAX_LISTED_KEY_BYTES} of others.
     */
    public List<byte[]> listKeys(KeyRange keys, int maxCount) {
        readPartitions.addKey(keys.start());
        NavigableMap<byte[], RowMutation> lastMutations = updateIndex().lastMutations();
        long maxBytes = budget.hasLimits() ? MAX_LISTED_KEY_BYTES : Long.MAX_VALUE;
        NavigableSet<byte[]> candidates = new TreeSet<>(Arrays::compareUnsigned);
        try (StoreIterator iterator = store.openIterator(Family.ROWS, keys.start(), keys.end(), false, false)) {
            long byteCount = 0;
            while (candidates.size() < maxCount && iterator.next()) {
                byte[] key = iterator.getKey();
                if (!lastMutations.containsKey(key)) {
                    candidates.add(key);
                    if (byteCount >= maxBytes) {
                        break;
                    }
                    byteCount += key.length;
                    budget.reserveUnchargedBytes(byteCount);
                }
            }
        }
        for (RowMutation mutation :
                lastMutations.subMap(keys.start(), keys.end()).values()) {
            if (mutation.record() != null) {
                candidates.add(mutation.key());
            }
        }
        return takeFirstKeys(candidates, maxCount, maxBytes);
    }

    private static List<byte[]> takeFirstKeys(NavigableSet<byte[]> candidates, int maxCount, long maxBytes) {
        List<byte[]> keys = new ArrayList<>();
        long byteCount = 0;
        for (byte[] key : candidates) {
            keys.add(key);
            if (keys.size() == maxCount || byteCount >= maxBytes) {
                break;
            }
            byteCount += key.length;
        }
        return keys;
    }

    public void addMutation(RowMutation mutation) {
        readPartitions.addKey(mutation.key());
        if (unindexedCount == MAX_UNINDEXED_COUNT) {
            updateIndex();
        } else if (unindexedCount == unindexedMutations.length) {
            unindexedMutations =
                    unindexedCount == 0 ? new RowMutation[4] : Arrays.copyOf(unindexedMutations, 4 * unindexedCount);
            fingerprints = unindexedCount == 0 ? new long[4] : Arrays.copyOf(fingerprints, 4 * unindexedCount);
        }
        fingerprints[unindexedCount] = computeFingerprint(mutation.key());
        unindexedMutations[unindexedCount++] = mutation;
        mutation.addTo(getWrites());
    }

    private @Nullable RowMutation findMutation(byte[] key) {
        long fingerprint = computeFingerprint(key);
        for (int mutationIndex = unindexedCount - 1; mutationIndex >= 0; mutationIndex--) {
            if (fingerprints[mutationIndex] == fingerprint
                    && Arrays.equals(unindexedMutations[mutationIndex].key(), key)) {
                return unindexedMutations[mutationIndex];
            }
        }
        return index == null ? null : index.lastMutations().get(key);
    }

    /** Combines the token with the end of the key, in which the rows of one partition mostly differ. */
    private static long computeFingerprint(byte[] key) {
        return key.length < RowKeys.TOKEN_PREFIX_BYTES
                ? 0
                : ByteReader.getLong(key, Integer.BYTES) + ByteReader.getLong(key, key.length - Long.BYTES);
    }

    private boolean hasMutations() {
        return index != null || unindexedCount > 0;
    }

    private Index updateIndex() {
        if (index == null) {
            index = new Index(new TreeMap<>(Arrays::compareUnsigned), new TreeMap<>(Arrays::compareUnsigned));
        }
        for (int mutationIndex = 0; mutationIndex < unindexedCount; mutationIndex++) {
            RowMutation mutation = unindexedMutations[mutationIndex];
            index.lastMutations().put(mutation.key(), mutation);
            for (RowMutation.LargeValue largeValue : mutation.largeValues()) {
                index.largeValues()
                        .computeIfAbsent(mutation.key(), _ -> new HashMap<>())
                        .put(largeValue.columnId(), largeValue.value());
            }
        }
        unindexedCount = 0;
        return index;
    }

    public WriteSet getWrites() {
        return requireNonNull(writes);
    }
}
