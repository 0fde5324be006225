package io.rangeview.view.paging;

import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.table.read.ReadThrottle;
import io.rangeview.view.stream.ProbeStamp;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A store snapshot of one view range that has passed the gate, or of base rows, that serves several reads. The lock
 * prevents closing or narrowing it during a read, so only workers may do any of the three.
 */
public final class ViewSnapshot {
    private final StoreSnapshot snapshot;
    private final PageReader reader;
    private final List<KeyRange> keyRanges;
    private final ReadWriteLock lock = new ReentrantReadWriteLock();
    private final @Nullable ProbeStamp proof;
    private final long closeCount;
    private boolean isNarrowed;
    private volatile boolean isClosed;

    /** Reads the visible rows of a snapshot, or returns null if it must not be used any more. */
    @FunctionalInterface
    public interface PageReader {
        @Nullable
        ReadResult readRows(StoreReader snapshot, boolean isNarrowed, ReadRequest request, ReadThrottle.Read read);

        /** Releases what the reader holds besides the snapshot. */
        default void close() {}
    }

    /** Takes over {@code snapshot}. {@code keys} include those of all later reads. */
    public ViewSnapshot(StoreSnapshot snapshot, KeyRange keys, PageReader reader) {
        this(snapshot, List.of(keys), reader, null, 0);
    }

    /**
     * @param keyRanges ascending and disjoint. The keys of each later read are within one of them
     * @param proof the oldest proof of the view range when the snapshot was opened
     * @param closeCount the {@link ViewGate#getCloseCount} at that time
     */
    public ViewSnapshot(
            StoreSnapshot snapshot,
            List<KeyRange> keyRanges,
            PageReader reader,
            @Nullable ProbeStamp proof,
            long closeCount) {
        this.proof = proof;
        this.closeCount = closeCount;
        this.snapshot = snapshot;
        this.reader = reader;
        this.keyRanges = keyRanges;
    }

    /** Returns the keys that the reads after {@code request} can need: {@code rangeKeys} for a scan, and otherwise its partition. */
    public static KeyRange getRetainedKeys(ReadRequest request, KeyRange rangeKeys) {
        long token = RowKeys.getToken(request.keys().start());
        return request.isScan() ? rangeKeys : RowKeys.getTokenKeyRange(request.tableId(), token, token);
    }

    /** Returns the result of {@code request}, or null if the snapshot is closed or does not cover its keys. */
    public @Nullable ReadResult readRows(ReadRequest request, ReadThrottle.Read read) {
        KeyRange readKeys = request.keys();
        boolean isCovered =
                keyRanges.stream().anyMatch(keys -> keys.intersect(readKeys).equals(readKeys));
        lock.readLock().lock();
        try {
            return isCovered && !isClosed ? reader.readRows(snapshot, isNarrowed, request, read) : null;
        } finally {
            lock.readLock().unlock();
        }
    }

    public List<KeyRange> getKeyRanges() {
        return keyRanges;
    }

    public PageReader getReader() {
        return reader;
    }

    /** Returns null for base rows. Never blocks. */
    public @Nullable ProbeStamp getProof() {
        return proof;
    }

    public long getCloseCount() {
        return closeCount;
    }

    /** Never blocks. It must not be called once {@link #narrowToRange} may have started. */
    boolean pinsObsoleteMemory() {
        return snapshot.pinsObsoleteMemory();
    }

    /** Closes the snapshot if the store has neither memory nor disk space for it. */
    void narrowToRange() {
        narrowToRange(true);
    }

    /** Without {@code maySpill}, closes the snapshot if the store has no memory for it. Returns whether it is open. */
    boolean narrowToRange(boolean maySpill) {
        return callExclusively(() -> {
            if (!isClosed && !tryNarrowInMemory() && !(maySpill && snapshot.trySpillRanges(getRangesByFamily()))) {
                close();
            }
            return !isClosed;
        });
    }

    /** Returns false if the snapshot is closed, or if the store has no memory for it. Then it stays open. */
    boolean tryNarrowInMemory() {
        return callExclusively(() -> {
            isNarrowed = true;
            return !isClosed && snapshot.tryRetainRanges(getRangesByFamily());
        });
    }

    /** Never blocks. */
    boolean isClosed() {
        return isClosed;
    }

    private Map<Family, List<KeyRange>> getRangesByFamily() {
        return Map.of(Family.ROWS, keyRanges, Family.LARGE_CELLS, keyRanges);
    }

    void close() {
        callExclusively(() -> {
            if (!isClosed) {
                isClosed = true;
                snapshot.close();
                reader.close();
            }
            return true;
        });
    }

    private boolean callExclusively(BooleanSupplier action) {
        lock.writeLock().lock();
        try {
            return action.getAsBoolean();
        } finally {
            lock.writeLock().unlock();
        }
    }
}
