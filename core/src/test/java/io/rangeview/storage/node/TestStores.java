package io.rangeview.storage.node;

import io.rangeview.storage.blob.BlobStore;
import io.rangeview.storage.range.RangeOptions;
import io.rangeview.storage.range.StoreRouter;
import io.rangeview.storage.resident.ResidentOptions;
import io.rangeview.storage.resident.ResidentStore;
import io.rangeview.storage.tier.RocksTier;
import java.util.concurrent.Executor;

/** Opens single stores over RocksDB, which nothing ticks. */
final class TestStores {
    private static final long CAPACITY_BYTES = 512 << 10;

    private TestStores() {}

    static ResidentStore openStore(BlobStore files, long checkpointBytes) {
        Executor newThreads = task -> Thread.ofPlatform().daemon().start(task);
        return new ResidentStore(
                new RocksTier(new StoreRouter(files, RangeOptions.SHARED_ONLY), Runnable::run),
                new ResidentOptions(
                        CAPACITY_BYTES,
                        CAPACITY_BYTES,
                        checkpointBytes,
                        Long.MAX_VALUE,
                        false,
                        ResidentOptions.DEFAULT_PAGE_BYTES,
                        new ResidentOptions.Environment(System::nanoTime, newThreads, newThreads, false, null)));
    }
}
