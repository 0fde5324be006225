package io.rangeview.view.gate;

import io.rangeview.request.ReadResult;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.view.segment.ViewGenerations;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A store snapshot of one view range that has passed the gate, and serves several reads. The monitor prevents closing or
 * narrowing it during a read, so only workers may call the synchronized methods.
 */
final class ViewSnapshot {
    private final StoreSnapshot snapshot;
    private final ViewGenerations generations;
    private final KeyRange keys;
    private boolean isClosed;

    /** Takes over {@code snapshot}. {@code keys} are those of the view range. */
    ViewSnapshot(StoreSnapshot snapshot, ViewGenerations generations, KeyRange keys) {
        this.snapshot = snapshot;
        this.generations = generations;
        this.keys = keys;
    }

    /** Returns the result of {@code reader}, or null if the snapshot is closed or does not cover {@code readKeys}. */
    synchronized @Nullable ReadResult readRows(KeyRange readKeys, Function<StoreReader, ReadResult> reader) {
        boolean isReadable = !isClosed && keys.intersect(readKeys).equals(readKeys);
        return isReadable ? reader.apply(generations.maskHiddenRows(snapshot)) : null;
    }

    /** Never blocks. It must not be called once {@link #narrowToRange} may have started. */
    boolean pinsObsoleteMemory() {
        return snapshot.pinsObsoleteMemory();
    }

    synchronized void narrowToRange() {
        if (!isClosed) {
            snapshot.narrowTo(Map.of(Family.ROWS, List.of(keys), Family.LARGE_CELLS, List.of(keys)));
        }
    }

    synchronized void close() {
        isClosed = true;
        snapshot.close();
    }
}
