package io.rangeview.cluster.metadata;

import io.rangeview.codec.FeatureVersions;
import io.rangeview.replication.RecoveryFence;

/** The {@link RecoveryFence} of all shards of a node. Only {@link MetadataReplica} changes it. Thread-safe. */
final class AdoptedEpoch implements RecoveryFence {
    /** @param isStatedByAllPeers false while a node of feature version 6, which states no epoch, can be a member */
    private record State(int epoch, boolean isStatedByAllPeers, boolean isAdopting) {}

    private volatile State state = new State(0, false, false);

    /** Accepts no range message until a later epoch is stored, so that no schema arrives after the check of the recovery. */
    void startAdoption() {
        State current = state;
        state = new State(current.epoch(), current.isStatedByAllPeers(), true);
    }

    void recordDurableState(MetadataSnapshot snapshot) {
        State current = state;
        state = new State(
                snapshot.epoch(),
                snapshot.getMetadata().features().activeVersion() >= FeatureVersions.CORRECTED_APPLY,
                current.isAdopting() && snapshot.epoch() == current.epoch());
    }

    @Override
    public int getEpoch() {
        return state.epoch();
    }

    @Override
    public boolean acceptsRangeMessages(int senderEpoch) {
        State current = state;
        return !current.isAdopting()
                && (senderEpoch == current.epoch() || (senderEpoch == 0 && !current.isStatedByAllPeers()));
    }
}
