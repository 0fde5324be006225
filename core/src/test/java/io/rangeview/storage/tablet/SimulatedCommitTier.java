package io.rangeview.storage.tablet;

import io.rangeview.simulation.SimulatedTier;
import io.rangeview.storage.BulkWriteTarget;
import io.rangeview.storage.BulkWriter;
import io.rangeview.storage.CheckpointSource;
import io.rangeview.storage.CommitTier;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.TierSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.WriteSetBulkWriter;

/** A {@link SimulatedTier} below tablets. Its bulk writers pass all records to the memory layer. */
record SimulatedCommitTier(SimulatedTier tier) implements CommitTier {
    SimulatedCommitTier() {
        this(new SimulatedTier(Runnable::run));
    }

    /** Returns the tier that a restart after a crash now would find. */
    SimulatedCommitTier reopenTier() {
        return new SimulatedCommitTier(tier.reopenTier());
    }

    @Override
    public TierSnapshot getSnapshot() {
        return tier.getSnapshot();
    }

    @Override
    public void writeCheckpoint(CheckpointSource source) {
        tier.writeCheckpoint(source);
    }

    @Override
    public void commitWrites(WriteSet writes) {
        tier.commitWrites(writes);
    }

    @Override
    public BulkWriter openBulkWriter(RangeBounds range, BulkWriteTarget target) {
        return new WriteSetBulkWriter(new WriteSet(), writes -> {
            if (!writes.isEmpty()) {
                target.writePlanned(_ -> writes);
            }
        });
    }

    @Override
    public long getDiskBytes() {
        return tier.getDiskBytes();
    }

    @Override
    public void close() {
        tier.close();
    }
}
