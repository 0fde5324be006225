package io.rangeview.view.gate;

import io.rangeview.request.CutPosition;
import io.rangeview.storage.StoreReader;
import java.util.BitSet;
import java.util.function.Consumer;

/** What a view read may ask of all shards of its node. Thread-safe. */
public interface ViewReplicaControl {
    /** Obtains proofs for the view that are stamped after this call. */
    void requestProofs(int viewId);

    /** Replaces the rows of a view range in which a read found a damaged row, which {@code cause} describes. */
    void replaceViewRange(int viewId, int viewRange, String cause);

    /**
     * Returns the cursors of {@code viewRange} in {@code snapshot}, and those of {@code viewRanges} that have the same. It blocks on the disk.
     */
    CutPosition loadCutPosition(StoreReader snapshot, int viewId, int viewRange, BitSet viewRanges);

    /** Gives {@code callback}, on any event loop, the {@link CutPosition#stalledBaseRanges} of {@code viewRanges}. */
    void findStalledBaseRanges(int viewId, BitSet viewRanges, Consumer<BitSet> callback);

    /**
     * Waits until the node has stored and recorded all frames up to {@code position}, whose indexes must be committed. Then, or at {@code
     * deadlineNanos}, it tells {@code callback} on any event loop whether it has.
     */
    void awaitCutPosition(int viewId, CutPosition position, long deadlineNanos, Consumer<Boolean> callback);
}
