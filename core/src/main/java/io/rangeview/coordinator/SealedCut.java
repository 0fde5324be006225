package io.rangeview.coordinator;

import io.rangeview.codec.ByteReader;
import io.rangeview.coordinator.message.RangeRequest;
import io.rangeview.request.CutKeys;
import io.rangeview.request.CutOperation;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.request.RetainedCut;
import io.rangeview.request.SnapshotId;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.request.ViewKeyChange;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.ViewBuckets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ViewCut} whose snapshots a {@link DistributedCut} has opened, on this or another coordinator.
 *
 * @param hasAllRanges whether the snapshots are known to have all selected keys, which an outage can prevent
 * @param sealFailure if not null, the failure of each read, because a new cut may succeed as after any lost snapshot
 */
record SealedCut(
        ReadRouter router,
        RangeLayout layout,
        @Nullable ViewBuckets buckets,
        ReadRequest request,
        RetainedCut snapshots,
        boolean hasAllRanges,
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
        return runOnAllSnapshots(CutOperation.RESUME, 0).thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<Boolean> hasAllKeysOf(RetainedCut earlierCut) {
        return queryHistory(CutOperation.CHECK_DELETES, earlierCut, Long.MAX_VALUE)
                .thenApply(Optional::isPresent);
    }

    @Override
    public CompletableFuture<Optional<List<ViewKeyChange>>> listKeyChanges(RetainedCut earlierCut, long originMicros) {
        return queryHistory(CutOperation.LIST_CHANGES, earlierCut, originMicros)
                .thenApply(results -> results.map(this::decodeChanges));
    }

    @Override
    public void close() {
        router.releaseSnapshots(snapshots.listIds());
    }

    private List<ViewKeyChange> decodeChanges(List<ReadResult> results) {
        List<ViewKeyChange> changes = new ArrayList<>();
        for (ReadResult result : results) {
            ByteReader reader = new ByteReader(result.rows());
            while (reader.hasRemaining()) {
                ViewKeyChange change = ViewKeyChange.readFrom(reader);
                changes.add(
                        buckets == null
                                ? change
                                : new ViewKeyChange(
                                        ViewBuckets.toPlainKey(change.key()), change.rowId(), change.isDelete()));
            }
        }
        return changes;
    }

    /** The result has the rows that the snapshots' nodes return. It is empty unless they know all changes of the selected keys. */
    private CompletableFuture<Optional<List<ReadResult>>> queryHistory(
            CutOperation operation, RetainedCut earlierCut, long originMicros) {
        boolean hasOneClock = Stream.concat(earlierCut.listIds().stream(), snapshots.listIds().stream())
                        .map(SnapshotId::nodeId)
                        .distinct()
                        .count()
                == 1;
        long marginMicros = hasOneClock ? 0 : ClusterClock.MAX_DIFFERENCE_MICROS;
        // A lagging replica has not recorded the changes that the earlier cut already reflects.
        boolean mayLag = !hasOneClock && snapshots.getProvenMicros() - marginMicros < earlierCut.getOpenMicros();
        if (sealFailure != null || !hasAllRanges || mayLag) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        long sinceMicros = Math.min(
                earlierCut.getProvenMicros() - marginMicros, originMicros - ClusterClock.MAX_DIFFERENCE_MICROS);
        return runOnAllSnapshots(operation, sinceMicros)
                .handle((results, failure) -> failure == null ? Optional.of(results) : Optional.empty());
    }

    private CompletableFuture<List<ReadResult>> runOnAllSnapshots(CutOperation operation, long sinceMicros) {
        List<CompletableFuture<@Nullable ReadResult>> results = new ArrayList<>();
        for (SnapshotId id : snapshots.listIds()) {
            ReadRequest read = request.withSnapshots(SnapshotRetention.CUT, List.of(id));
            results.add(router.startRead(id.viewRange(), new RangeRequest.CutPaging(read, operation, sinceMicros)));
        }
        return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> results.stream()
                        .flatMap(result -> Stream.ofNullable(result.resultNow()))
                        .toList());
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
