package io.rangeview.coordinator;

import io.rangeview.coordinator.message.RangeRequest;
import io.rangeview.request.CutKeys;
import io.rangeview.request.CutOperation;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.request.RetainedCut;
import io.rangeview.request.SnapshotId;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.ViewBuckets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ViewCut} whose snapshots a {@link DistributedCut} has opened, on this or another coordinator.
 *
 * @param sealFailure if not null, the failure of each read, because a new cut may succeed as after any lost snapshot
 */
record SealedCut(
        ReadRouter router,
        RangeLayout layout,
        @Nullable ViewBuckets buckets,
        ReadRequest request,
        RetainedCut snapshots,
        @Nullable Throwable sealFailure)
        implements ViewCut {

    @Override
    public CompletableFuture<ReadResult> read(ReadRequest read) {
        if (sealFailure != null) {
            return CompletableFuture.failedFuture(sealFailure);
        }
        List<SnapshotId> ids = new ArrayList<>();
        for (long token : CutKeys.listStoredTokens(buckets, read.keys().start())) {
            SnapshotId id = findSnapshotId(layout.getRange(token));
            if (id == null) {
                return failWhenReachable(read);
            }
            ids.add(id);
        }
        return router.readRows(read.withSnapshots(SnapshotRetention.CUT, ids))
                .thenApply(result -> result.withSnapshotIds(List.of()));
    }

    @Override
    public RetainedCut retainSnapshots() {
        var _ = runOnAllSnapshots(CutOperation.RETAIN, 0);
        return snapshots;
    }

    @Override
    public CompletableFuture<Void> resumeSnapshots() {
        return runOnAllSnapshots(CutOperation.RESUME, 0);
    }

    @Override
    public CompletableFuture<Boolean> hasAllKeysOf(RetainedCut earlierCut) {
        List<SnapshotId> earlierIds = earlierCut.listIds();
        List<SnapshotId> ids = snapshots.listIds();
        boolean hasOneClock = Stream.concat(earlierIds.stream(), ids.stream())
                        .map(SnapshotId::nodeId)
                        .distinct()
                        .count()
                == 1;
        long marginMicros = hasOneClock ? 0 : ClusterClock.MAX_DIFFERENCE_MICROS;
        long earlierOpenMicros =
                earlierIds.stream().mapToLong(SnapshotId::openMicros).max().orElse(Long.MAX_VALUE);
        // A lagging replica has not recorded the deletes that the earlier cut already reflects.
        boolean mayLag = !hasOneClock && getProvenMicros(ids) - marginMicros < earlierOpenMicros;
        if (sealFailure != null || mayLag) {
            return CompletableFuture.completedFuture(false);
        }
        return runOnAllSnapshots(CutOperation.CHECK_DELETES, getProvenMicros(earlierIds) - marginMicros)
                .handle((_, failure) -> failure == null);
    }

    @Override
    public void close() {
        router.releaseSnapshots(snapshots.listIds());
    }

    private static long getProvenMicros(List<SnapshotId> ids) {
        return ids.stream().mapToLong(SnapshotId::provenMicros).min().orElse(0);
    }

    private CompletableFuture<Void> runOnAllSnapshots(CutOperation operation, long sinceMicros) {
        return CompletableFuture.allOf(snapshots.listIds().stream()
                .map(id -> router.startRead(
                        id.viewRange(),
                        new RangeRequest.CutPaging(
                                request.withSnapshots(SnapshotRetention.CUT, List.of(id)), operation, sinceMicros)))
                .toArray(CompletableFuture<?>[]::new));
    }

    private @Nullable SnapshotId findSnapshotId(int viewRange) {
        return snapshots.members().stream()
                .filter(member -> member.viewRanges().get(viewRange))
                .map(RetainedCut.Member::id)
                .findFirst()
                .orElse(null);
    }

    /** Waits for a replica of a view range that the cut lacks, as any read does. If one answers, a new cut may have it. */
    private CompletableFuture<ReadResult> failWhenReachable(ReadRequest read) {
        return router.readRows(read.withSnapshots(SnapshotRetention.NEVER, List.of()))
                .thenCompose(_ -> CompletableFuture.failedFuture(new RequestException(
                        RequestException.Kind.UNAVAILABLE,
                        "One of the selected view partitions had no reachable replica that has the same writes as"
                                + " those of the others; retry the read, or read one partition at a time")));
    }
}
