package io.rangeview.view.gate;

import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.table.read.ReadThrottle;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A store snapshot of one view range that has passed the gate, or of base rows, that serves several reads. The monitor
 * prevents closing or narrowing it during a read, so only workers may call the synchronized methods.
 */
public final class ViewSnapshot {
    private final StoreSnapshot snapshot;
    private final PageReader reader;
    private final KeyRange keys;
    private boolean isNarrowed;
    private boolean isClosed;

    /** Reads the visible rows of a snapshot, or returns null if it must not be used any more. */
    @FunctionalInterface
    public interface PageReader {
        @Nullable
        ReadResult readRows(StoreReader snapshot, boolean isNarrowed, ReadRequest request, ReadThrottle.Read read);
    }

    /** Takes over {@code snapshot}. {@code keys} include those of all later reads. */
    public ViewSnapshot(StoreSnapshot snapshot, KeyRange keys, PageReader reader) {
        this.snapshot = snapshot;
        this.reader = reader;
        this.keys = keys;
    }

    /** Returns the result of {@code request}, or null if the snapshot is closed or does not cover its keys. */
    public synchronized @Nullable ReadResult readRows(ReadRequest request, ReadThrottle.Read read) {
        KeyRange readKeys = request.keys();
        boolean isReadable = !isClosed && keys.intersect(readKeys).equals(readKeys);
        return isReadable ? reader.readRows(snapshot, isNarrowed, request, read) : null;
    }

    /** Never blocks. It must not be called once {@link #narrowToRange} may have started. */
    boolean pinsObsoleteMemory() {
        return snapshot.pinsObsoleteMemory();
    }

    /** Closes the snapshot if the store has neither memory nor disk space for it. */
    synchronized void narrowToRange() {
        if (!isClosed) {
            isNarrowed = true;
            var rangesByFamily = Map.of(Family.ROWS, List.of(keys), Family.LARGE_CELLS, List.of(keys));
            if (!snapshot.tryRetainRanges(rangesByFamily) && !snapshot.trySpillRanges(rangesByFamily)) {
                close();
            }
        }
    }

    synchronized void close() {
        if (!isClosed) {
            isClosed = true;
            snapshot.close();
        }
    }
}
