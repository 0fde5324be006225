package io.rangeview.table.slice;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.changelog.RowChange;
import io.rangeview.table.snapshot.HashedChunk;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Compares some slices of one table with their digests, in one store snapshot. One thread uses it at a time. */
public final class SliceCheck implements AutoCloseable {
    private final Store store;
    private final RangeKeyspace keyspace;
    private final long digestIndex;
    private final NavigableMap<byte[], Slice> remainingSlicesByStart = new TreeMap<>(Arrays::compareUnsigned);
    private @Nullable StoreSnapshot snapshot;

    /** The result of {@link #checkChunk}. */
    public enum Status {
        RUNNING,
        MATCHED,
        /** The rows have drifted, the table was dropped, or the digests are outdated. */
        MISMATCHED
    }

    private static final class Slice {
        KeyRange remainingKeys;
        int remainingDigest;

        Slice(KeyRange keys, int digest) {
            remainingKeys = keys;
            remainingDigest = digest;
        }
    }

    /** The store must hold the entries up to {@code digestIndex}, and may hold later ones. */
    public SliceCheck(Store store, RangeKeyspace keyspace, long digestIndex) {
        this.store = store;
        this.keyspace = keyspace;
        this.digestIndex = digestIndex;
    }

    /** Adds a slice before the first chunk. {@code digests} must be those at {@code digestIndex}. */
    public void addSlice(SliceDigests digests, int tableId, int sliceIndex) {
        KeyRange keys = digests.getKeys(tableId, sliceIndex);
        remainingSlicesByStart.put(keys.start(), new Slice(keys, digests.getDigest(tableId, sliceIndex)));
    }

    /** Hashes about {@code maxBytes} of records. It blocks on the disk. */
    public Status checkChunk(int maxBytes) {
        if (snapshot == null) {
            snapshot = store.openSnapshot();
            new ChangeLog(snapshot, keyspace).visitEntries(digestIndex, (_, changes) -> {
                changes.rowChanges().forEach(this::addChange);
                return true;
            });
        }
        long byteCount = 0;
        while (!remainingSlicesByStart.isEmpty() && byteCount < maxBytes) {
            Slice slice = remainingSlicesByStart.firstEntry().getValue();
            HashedChunk chunk = HashedChunk.hashRows(snapshot, slice.remainingKeys, maxBytes);
            byteCount += chunk.byteCount();
            slice.remainingDigest -= (int) chunk.digest();
            if (chunk.remainingKeys() != null) {
                slice.remainingKeys = chunk.remainingKeys();
            } else if (slice.remainingDigest == 0) {
                remainingSlicesByStart.pollFirstEntry();
            } else {
                return Status.MISMATCHED;
            }
        }
        return remainingSlicesByStart.isEmpty() ? Status.MATCHED : Status.RUNNING;
    }

    @Override
    public void close() {
        if (snapshot != null) {
            snapshot.close();
        }
    }

    private void addChange(RowChange change) {
        Map.Entry<byte[], Slice> entry = remainingSlicesByStart.floorEntry(change.rowKey());
        if (entry != null && entry.getValue().remainingKeys.contains(change.rowKey())) {
            entry.getValue().remainingDigest += (int) change.digestDelta();
        }
    }
}
