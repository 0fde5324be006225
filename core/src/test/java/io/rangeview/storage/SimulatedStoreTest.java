package io.rangeview.storage;

import io.rangeview.simulation.SimulatedStore;
import java.util.SplittableRandom;

final class SimulatedStoreTest extends StoreContract {
    private final SimulatedStore store = new SimulatedStore(new SplittableRandom(1));

    SimulatedStoreTest() {
        store.setAutomaticFlushProbability(0);
    }

    @Override
    protected Store getStore() {
        return store;
    }

    @Override
    protected Store recoverFromCrash() {
        store.crash();
        return store;
    }
}
