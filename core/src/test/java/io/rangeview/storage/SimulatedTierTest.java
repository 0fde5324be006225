package io.rangeview.storage;

import io.rangeview.simulation.SimulatedTier;

class SimulatedTierTest extends DiskTierContract {
    private SimulatedTier lastTier = new SimulatedTier(Runnable::run);

    @Override
    protected DiskTier openTier() {
        lastTier = lastTier.reopenTier();
        return lastTier;
    }
}
