package io.rangeview.view.subscriber;

import io.rangeview.runtime.ShardRuntime;
import io.rangeview.storage.Store;
import java.util.stream.Stream;

/** Measures the free disk space while one shard builds or rebuilds segments, so that they pause at the reserve. */
final class CopyDiskGuard {
    private static final long SAMPLE_INTERVAL_BYTES = 1 << 20;

    private final ShardRuntime runtime;
    private final SubscriberEnvironment environment;
    private final Store store;
    private final CopiedBytesCounter copiedBytes;
    private final FeedRegistry registry;
    private final Runnable changeListener;
    private long unsampledBytes;
    private boolean isSampling;
    private boolean isReserveReached;

    CopyDiskGuard(
            SubscriberEnvironment environment, ViewStorage storage, FeedRegistry registry, Runnable changeListener) {
        this.runtime = environment.runtime();
        this.environment = environment;
        this.store = storage.getStore();
        this.copiedBytes = storage.getCopiedBytes();
        this.registry = registry;
        this.changeListener = changeListener;
    }

    boolean isReserveReached() {
        return isReserveReached;
    }

    void recordCopiedBytes(long byteCount) {
        copiedBytes.addBytes(runtime.shardIndex(), byteCount);
        unsampledBytes += byteCount;
        sampleIfDue();
    }

    void handleTick() {
        if (copiedBytes.isCopying(runtime.shardIndex())
                && streamIncompleteGroups().findAny().isEmpty()) {
            copiedBytes.markIdle(runtime.shardIndex());
        }
        sampleIfDue();
    }

    private Stream<SegmentGroup> streamIncompleteGroups() {
        return registry.listGroups().stream().filter(group -> !group.isCompletionFlushed());
    }

    /** Such segments have no other replica to serve their reads. A rebuild has checked the compaction's space before it cleared them. */
    private boolean isRebuildingOnlySoleReplicas() {
        return environment.getMetadata().members().size() == 1
                && streamIncompleteGroups()
                        .noneMatch(group -> group.getFeed().getGenerations().isEmpty());
    }

    private void sampleIfDue() {
        if (isSampling || (!isReserveReached && unsampledBytes < SAMPLE_INTERVAL_BYTES)) {
            return;
        }
        isSampling = true;
        unsampledBytes = 0;
        long jobBytes = isRebuildingOnlySoleReplicas() ? 0 : copiedBytes.getByteCount();
        runtime.foregroundWorkers().submit(() -> store.measureFreeDiskBytes(jobBytes), freeBytes -> {
            isSampling = false;
            if (isReserveReached != (freeBytes < Store.DISK_RESERVE_BYTES)) {
                isReserveReached = !isReserveReached;
                changeListener.run();
            }
        });
    }
}
