package io.rangeview.storage.tier;

import io.rangeview.runtime.ThreadPriority;
import io.rangeview.storage.DiskTier;
import io.rangeview.storage.Family;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.TierSnapshot;
import io.rangeview.storage.io.BlockReader;
import io.rangeview.storage.io.DirectDirectory;
import io.rangeview.storage.rocks.RocksStore;
import io.rangeview.storage.tablet.TabletOptions;
import io.rangeview.storage.tablet.TabletTier;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a node's stores keep their rows in tablets, and owns the threads of those. Thread-safe.
 *
 * <p>Invariant: a store gets tablets only while it has no row and no range store, after {@link #allowNewStores}, and after its {@code FORMAT}
 * file says so. It keeps them for ever.
 */
public final class TabletTiers implements AutoCloseable {
    public static final String MERGE_THREAD_NAME = "tablet-merge";

    private final TabletTier.WritePacer writePacer;
    private final List<ExecutorService> mergeThreads = new ArrayList<>();
    private final Map<Path, TabletTier> tiersByDirectory = new HashMap<>();
    private volatile boolean allowsNewStores;
    private @Nullable BlockReader reader;

    TabletTiers(TabletTier.WritePacer writePacer) {
        this.writePacer = writePacer;
    }

    /** Declares that no build without tablets will open the data directory again. */
    void allowNewStores() {
        allowsNewStores = true;
    }

    /** Returns {@code tier}, or one that takes it over. With {@code isRequested}, a store without rows may get tablets. */
    DiskTier openTier(RocksTier tier, TabletOptions options, boolean isRequested) {
        if (getDatabase(tier).hasTablets()) {
            tier.getRouter().keepRangesShared();
            return openTablets(tier, options);
        }
        if (!isRequested || !isWithoutRows(tier)) {
            return tier;
        }
        tier.getRouter().keepRangesShared();
        return new DeferredTier(tier, () -> {
            if (!allowsNewStores) {
                return tier;
            }
            getDatabase(tier).markTablets();
            return openTablets(tier, options);
        });
    }

    synchronized Optional<TabletTier> findTier(Path storeDirectory) {
        return Optional.ofNullable(tiersByDirectory.get(storeDirectory));
    }

    /** The tiers must be closed. */
    @Override
    public synchronized void close() {
        mergeThreads.forEach(ExecutorService::close);
        if (reader != null) {
            reader.close();
        }
    }

    private static RocksStore getDatabase(RocksTier tier) {
        return tier.getRouter().getRouting().getSharedStore().getDatabase();
    }

    private static boolean isWithoutRows(RocksTier tier) {
        try (TierSnapshot snapshot = tier.getSnapshot();
                StoreIterator rows =
                        snapshot.openIterator(Family.ROWS, new byte[0], RangeBounds.getEndOfKeys(), false, false)) {
            return tier.getRouter().readCatalog().isEmpty() && !rows.next();
        }
    }

    private synchronized TabletTier openTablets(RocksTier tier, TabletOptions options) {
        reader = reader == null ? BlockReader.openReader() : reader;
        ExecutorService mergeThread = Executors.newSingleThreadExecutor(
                task -> Thread.ofPlatform().name(MERGE_THREAD_NAME).daemon().unstarted(() -> {
                    ThreadPriority.BACKGROUND.applyToCurrentThread();
                    task.run();
                }));
        mergeThreads.add(mergeThread);
        var tablets = new TabletTier(
                tier,
                new DirectDirectory(getDatabase(tier).getDirectory(), reader),
                options,
                new SplittableRandom(new SecureRandom().nextLong()),
                mergeThread,
                writePacer);
        tiersByDirectory.put(getDatabase(tier).getDirectory(), tablets);
        return tablets;
    }
}
