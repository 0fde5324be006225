package io.rangeview.view.gate;

/** What a view read may ask of all shards of its node. Thread-safe. */
public interface ViewReplicaControl {
    /** Obtains proofs for the view that are stamped after this call. */
    void requestProofs(int viewId);

    /** Replaces the rows of a view range in which a read found a damaged row, which {@code cause} describes. */
    void replaceViewRange(int viewId, int viewRange, String cause);
}
