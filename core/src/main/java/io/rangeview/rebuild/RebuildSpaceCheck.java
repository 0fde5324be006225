package io.rangeview.rebuild;

import io.rangeview.runtime.WorkerPool;
import io.rangeview.schema.RowKeys;
import io.rangeview.storage.Store;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Compares this node's free disk space with what a rebuild needs until the old rows are compacted away. */
public record RebuildSpaceCheck(WorkerPool workers, Store viewStore) {
    /** Passes the cause to {@code callback} if {@code rowFraction} of the views' rows cannot be written again. */
    void checkSpace(List<Integer> viewIds, double rowFraction, Consumer<Optional<String>> callback) {
        workers.submit(() -> findShortage(viewIds, rowFraction), callback);
    }

    private Optional<String> findShortage(List<Integer> viewIds, double rowFraction) {
        viewStore.flush();
        long rowBytes = (long) (rowFraction
                * viewIds.stream()
                        .map(viewId -> RowKeys.getTokenKeyRange(viewId, Long.MIN_VALUE, Long.MAX_VALUE))
                        .mapToLong(keys -> viewStore.estimateOverwriteBytes(keys.start(), keys.end()))
                        .sum());
        long freeBytes = viewStore.measureFreeDiskBytes(rowBytes);
        if (rowBytes >> 20 == 0 || freeBytes - rowBytes >= Store.DISK_RESERVE_BYTES) {
            return Optional.empty();
        }
        return Optional.of("the rebuild needs " + (rowBytes >> 20) + " MiB of disk space and a reserve of "
                + (Store.DISK_RESERVE_BYTES >> 20) + " MiB, but " + (freeBytes >> 20)
                + " MiB are free beside the space for a compaction; the view is unchanged");
    }
}
