package io.rangeview.storage.resident;

import io.rangeview.storage.BulkWriter;
import io.rangeview.storage.ForwardingRangeStore;
import io.rangeview.storage.IncomingFiles;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.RangeCheckpoint;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.TierRange;
import java.util.Optional;

/** One range of a {@link ResidentStore}. */
final class ResidentRange extends ForwardingRangeStore {
    private final ResidentStore store;
    private final RangeBounds bounds;
    private final TierRange files;

    ResidentRange(ResidentStore store, RangeBounds bounds, TierRange files) {
        super(store);
        this.store = store;
        this.bounds = bounds;
        this.files = files;
    }

    @Override
    public StoreSnapshot openSnapshot() {
        return store.openSnapshot(bounds, false);
    }

    @Override
    public StoreSnapshot openCachingSnapshot() {
        return store.openSnapshot(bounds, true);
    }

    @Override
    public BulkWriter openBulkWriter(long precedingFlushNumber) {
        return store.openBulkWriter(bounds, precedingFlushNumber);
    }

    @Override
    public int getBulkWriteBytes() {
        return store.getBulkWriteBytes();
    }

    @Override
    public boolean hasOwnFiles() {
        return files.hasOwnFiles();
    }

    @Override
    public boolean isQuarantined() {
        return files.isQuarantined();
    }

    @Override
    public Optional<RangeCheckpoint> openCheckpoint() {
        store.flush();
        return files.openCheckpoint();
    }

    @Override
    public boolean canInstallFiles() {
        return files.canInstallFiles();
    }

    @Override
    public IncomingFiles openIncomingFiles() {
        return files.openIncomingFiles(commit -> store.installFiles(bounds, commit));
    }

    @Override
    public void deleteIncomingFiles() {
        files.deleteIncomingFiles();
    }
}
