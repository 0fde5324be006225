package io.rangeview.simulation;

import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.storage.Family;
import io.rangeview.storage.KeyBatch;
import io.rangeview.storage.ResidentAccess;
import io.rangeview.storage.ResidentSnapshot;
import io.rangeview.storage.Scan;
import io.rangeview.storage.WriteSet;
import org.jspecify.annotations.Nullable;

/** Access to a {@link SimulatedStore} in which some lookups miss. It draws no random number, so that it changes no run that does not use it. */
final class SimulatedResidentAccess implements ResidentAccess {
    private static final int LOOKUPS_PER_MISS = 7;

    private final SimulatedStore store;
    private long lookupCount;

    SimulatedResidentAccess(SimulatedStore store) {
        this.store = store;
    }

    @Override
    public Lookup findRecord(Family family, ByteSlice key, ByteWriter value) {
        if (++lookupCount % LOOKUPS_PER_MISS == 0) {
            return Lookup.NOT_RESIDENT;
        }
        byte[] record = store.get(family, key.toByteArray());
        if (record == null) {
            return Lookup.ABSENT;
        }
        value.writeRaw(record, 0, record.length);
        return Lookup.FOUND;
    }

    @Override
    public boolean hasRoomForBatch() {
        return !store.isNearWriteStall();
    }

    @Override
    public void write(WriteSet writes) {
        store.write(writes);
    }

    @Override
    public @Nullable ResidentSnapshot tryOpenSnapshot() {
        return null;
    }

    @Override
    public void loadKeys(KeyBatch keys, LoadCallback callback) {
        callback.handleLoadEnd(null);
    }

    @Override
    public void loadInterval(Scan scan, int maxRecordCount, LoadCallback callback) {
        callback.handleLoadEnd(null);
    }
}
