package io.rangeview.view.gate;

/** What a view read may ask of all shards of its node. Thread-safe. */
public interface ViewReplicaControl {
    /** Obtains proofs for the view that are stamped after this call. */
    void requestProofs(int viewId);

    /** Rebuilds a view range in which a read found a damaged row. */
    void rebuildViewRange(int viewId, int viewRange);
}
