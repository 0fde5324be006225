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
import java.util.function.Function;
import java.util.function.LongFunction;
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

    /** The key changes that all snapshots together may return without a reservation. */
    private static final int UNRESERVED_CHANGE_BYTES = 32 << 10;

    private static final int MAX_CHANGE_BYTES_PER_SNAPSHOT = 2 << 20;

    /** The reply, the decoded changes, and the sets of their row IDs. */
    private static final int PEAK_BYTES_PER_CHANGE_BYTE = 4;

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
        var _ = runOnAllSnapshots(request, CutOperation.RETAIN, 0, List.of());
        return snapshots;
    }

    @Override
    public CompletableFuture<Void> resumeSnapshots() {
        return runOnAllSnapshots(request, CutOperation.RESUME, 0, List.of()).thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<Boolean> hasAllKeysOf(RetainedCut earlierCut) {
        return queryHistory(
                        earlierCut,
                        Long.MAX_VALUE,
                        sinceMicros -> runOnAllSnapshots(request, CutOperation.CHECK_DELETES, sinceMicros, List.of()))
                .thenApply(Optional::isPresent);
    }

    @Override
    public CompletableFuture<Optional<List<ViewKeyChange>>> listChangesOfRemovedRows(
            RetainedCut earlierCut, List<Long> removedRowIds) {
        // The cut of an isolated node can have no snapshot. It then lacks ranges, and runs no query.
        int maxResultBytes =
                UNRESERVED_CHANGE_BYTES / Math.max(1, snapshots.members().size());
        return queryHistory(
                earlierCut,
                Long.MAX_VALUE,
                sinceMicros -> listChanges(CutOperation.LIST_DELETES, sinceMicros, List.of(), maxResultBytes)
                        .thenCompose(deletes -> {
                            List<Long> rowIds = Stream.concat(
                                            deletes.stream().map(ViewKeyChange::rowId), removedRowIds.stream())
                                    .toList();
                            return listChanges(CutOperation.LIST_INSERTS, sinceMicros, rowIds, maxResultBytes)
                                    .thenApply(inserts -> Stream.concat(deletes.stream(), inserts.stream())
                                            .toList());
                        }));
    }

    @Override
    public <T> CompletableFuture<Optional<T>> evaluateKeyChanges(
            RetainedCut earlierCut, long originMicros, Function<List<ViewKeyChange>, T> evaluator) {
        int snapshotCount = snapshots.members().size();
        long peakBytes = (long) snapshotCount * MAX_CHANGE_BYTES_PER_SNAPSHOT * PEAK_BYTES_PER_CHANGE_BYTE;
        return queryHistory(
                earlierCut,
                originMicros,
                sinceMicros -> listChanges(
                                CutOperation.LIST_CHANGES,
                                sinceMicros,
                                List.of(),
                                UNRESERVED_CHANGE_BYTES / snapshotCount)
                        .thenApply(evaluator)
                        .exceptionallyCompose(failure -> failure.getCause() instanceof RequestException cause
                                        && cause.getKind() == RequestException.Kind.EXPIRED_PAGE
                                ? router.runWithKeyChangeMemory(
                                        peakBytes,
                                        () -> listChanges(
                                                        CutOperation.LIST_CHANGES,
                                                        sinceMicros,
                                                        List.of(),
                                                        MAX_CHANGE_BYTES_PER_SNAPSHOT)
                                                .thenApply(evaluator))
                                : CompletableFuture.failedFuture(failure)));
    }

    @Override
    public void close() {
        router.releaseSnapshots(snapshots.listIds());
    }

    private CompletableFuture<List<ViewKeyChange>> listChanges(
            CutOperation operation, long sinceMicros, List<Long> rowIds, int maxResultBytes) {
        return runOnAllSnapshots(request.withMaxResultBytes(maxResultBytes), operation, sinceMicros, rowIds)
                .thenApply(this::decodeChanges);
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

    /** Passes the start time to {@code query}. The result is empty unless the snapshots' nodes know all changes of the selected keys. */
    private <T> CompletableFuture<Optional<T>> queryHistory(
            RetainedCut earlierCut, long originMicros, LongFunction<CompletableFuture<T>> query) {
        boolean hasOneClock = Stream.concat(earlierCut.listIds().stream(), snapshots.listIds().stream())
                        .map(SnapshotId::nodeId)
                        .distinct()
                        .count()
                == 1;
        long marginMicros = hasOneClock ? 0 : ClusterClock.MAX_DIFFERENCE_MICROS;
        // A lagging replica has not recorded the changes that the earlier cut already reflects. A serial cut has all
        // earlier writes, by any clock.
        boolean mayLag = !hasOneClock
                && !request.isSerial()
                && snapshots.getProvenMicros() - marginMicros < earlierCut.getOpenMicros();
        if (sealFailure != null || !hasAllRanges || mayLag) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        long sinceMicros = Math.min(
                earlierCut.getProvenMicros() - marginMicros, originMicros - ClusterClock.MAX_DIFFERENCE_MICROS);
        return query.apply(sinceMicros)
                .handle((results, failure) -> failure == null ? Optional.of(results) : Optional.empty());
    }

    private CompletableFuture<List<ReadResult>> runOnAllSnapshots(
            ReadRequest template, CutOperation operation, long sinceMicros, List<Long> rowIds) {
        List<CompletableFuture<@Nullable ReadResult>> results = new ArrayList<>();
        for (SnapshotId id : snapshots.listIds()) {
            ReadRequest read = template.withSnapshots(SnapshotRetention.CUT, List.of(id));
            results.add(
                    router.startRead(id.viewRange(), new RangeRequest.CutPaging(read, operation, sinceMicros, rowIds)));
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
