package io.rangeview.storage.buffer;

import io.rangeview.storage.ForwardingRangeStore;
import io.rangeview.storage.IncomingFiles;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.RangeCheckpoint;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.TierRange;
import java.util.List;
import java.util.Optional;

/** One range of a {@link BufferedStore}. */
final class BufferedRange extends ForwardingRangeStore {
    private final BufferedStore stores;
    private final TierRange files;
    private final RangeBounds bounds;

    BufferedRange(BufferedStore stores, TierRange files, RangeBounds bounds) {
        super(stores);
        this.stores = stores;
        this.files = files;
        this.bounds = bounds;
    }

    @Override
    public StoreSnapshot openSnapshot() {
        return stores.openSnapshot(routing -> List.of(routing.getStore(bounds.firstToken())));
    }

    @Override
    public boolean hasOwnFiles() {
        return files.hasOwnFiles();
    }

    @Override
    public Optional<RangeCheckpoint> openCheckpoint() {
        stores.flush();
        return files.openCheckpoint();
    }

    @Override
    public boolean canInstallFiles() {
        return files.canInstallFiles();
    }

    @Override
    public boolean isQuarantined() {
        return files.isQuarantined();
    }

    @Override
    public IncomingFiles openIncomingFiles() {
        return files.openIncomingFiles(stores::installStore);
    }

    @Override
    public void deleteIncomingFiles() {
        files.deleteIncomingFiles();
    }
}
