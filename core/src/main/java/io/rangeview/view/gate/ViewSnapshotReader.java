package io.rangeview.view.gate;

import io.rangeview.cluster.LocalSite;
import io.rangeview.cluster.MetadataService;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.request.CutKeys;
import io.rangeview.request.CutPosition;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.Reply;
import io.rangeview.request.RequestException;
import io.rangeview.request.SnapshotId;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.storage.ResidentAccess;
import io.rangeview.storage.ResidentSnapshot;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.table.read.ReadThrottle;
import io.rangeview.table.replica.CheckedRead;
import io.rangeview.table.row.OmittedRowException;
import io.rangeview.table.row.UnprovenExpiryException;
import io.rangeview.view.paging.FrameRecorder;
import io.rangeview.view.paging.FrameRecorders;
import io.rangeview.view.paging.RetainedSnapshots;
import io.rangeview.view.paging.ViewSnapshot;
import io.rangeview.view.segment.ViewGenerations;
import io.rangeview.view.watch.WatchedRead;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes one attempt to read a view snapshot, on the loop or on a worker, and retains the snapshot if the request needs it. One per shard. */
final class ViewSnapshotReader {
    private static final long EXPIRING_VIEW_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

    private final ShardRuntime runtime;
    private final MetadataService metadataService;
    private final LocalSite localSite;
    private final ReadThrottle readThrottle;
    private final Store store;
    private final @Nullable ResidentAccess loopAccess;
    private final ViewGate gate;
    private final ViewReplicaControl control;
    private final RetainedSnapshots retainedSnapshots;
    private final MemoryAccount cutMemory;
    private final SharedReads sharedReads;
    private final RepeatedReads divertedReads = new RepeatedReads();
    private final Map<Integer, Long> unprovenExpiryNanosByViewId = new ConcurrentHashMap<>();

    /**
     * @param unprovenExpirySeconds unless 0, the read has failed at a value that expires then, and may have been renewed
     * @param unprovenSnapshotSeconds unless 0, the snapshot's values expire at this second, which began after the read's was proven
     */
    record Outcome(Reply reply, long unprovenExpirySeconds, long unprovenSnapshotSeconds) {
        Outcome(Reply reply) {
            this(reply, 0, 0);
        }
    }

    /** @param snapshot open, and null unless it must be retained */
    private record WorkerResult(Outcome outcome, @Nullable ViewSnapshot snapshot) {
        WorkerResult(Reply reply) {
            this(new Outcome(reply), null);
        }
    }

    ViewSnapshotReader(
            ShardRuntime runtime,
            MetadataService metadataService,
            ReadThrottle readThrottle,
            Store store,
            ViewGate gate,
            ViewReplicaControl control,
            RetainedSnapshots retainedSnapshots,
            MemoryAccount cutMemory) {
        this.runtime = runtime;
        this.metadataService = metadataService;
        this.localSite = new LocalSite(runtime.nodeId(), metadataService::getMetadata);
        this.readThrottle = readThrottle;
        this.store = store;
        this.loopAccess = store.openResidentAccess();
        this.gate = gate;
        this.control = control;
        this.retainedSnapshots = retainedSnapshots;
        this.cutMemory = cutMemory;
        this.sharedReads = new SharedReads(
                (requirement, runStarter, deadlineNanos, callback) ->
                        submitScan(requirement, runStarter, null, deadlineNanos, callback),
                readThrottle::chargeSharedResult);
    }

    /** The read checks {@code requirement} again as it opens the snapshot. */
    void readNewSnapshot(
            ProofRequirement requirement,
            @Nullable WatchedRead watchedRead,
            long deadlineNanos,
            Consumer<Outcome> callback) {
        if (watchedRead == null && !requirement.request().retention().isUnconditional() && readThrottle.isQueueing()) {
            sharedReads.startRead(requirement, deadlineNanos, callback);
        } else {
            submitScan(requirement, () -> requirement, watchedRead, deadlineNanos, callback);
        }
    }

    private void submitScan(
            ProofRequirement requirement,
            Supplier<ProofRequirement> runStarter,
            @Nullable WatchedRead watchedRead,
            long deadlineNanos,
            Consumer<Outcome> callback) {
        boolean startsCut = requirement.request().retention() == SnapshotRetention.CUT_START;
        boolean fillsCache = shouldFillCache(requirement);
        submitRead(
                requirement.request(),
                requirement.viewRange(),
                deadlineNanos,
                fillsCache && !startsCut,
                read -> startsCut
                        ? openCut(requirement, fillsCache)
                        : openAndReadSnapshot(runStarter.get(), watchedRead, fillsCache, read),
                callback);
    }

    /** {@code snapshot} passed the gate with its first read. It is null if it has expired. */
    void readRetainedSnapshot(
            ReadRequest request,
            int viewRange,
            @Nullable ViewSnapshot snapshot,
            List<String> warnings,
            long deadlineNanos,
            Consumer<Reply> callback) {
        Function<ReadThrottle.Read, WorkerResult> reader = read -> {
            ReadResult result = snapshot == null ? null : snapshot.readRows(request, read);
            if (result == null) {
                return new WorkerResult(new Reply.Failure(new RequestException(
                        RequestException.Kind.UNAVAILABLE,
                        "The view snapshot of this page has expired, or its replica is unreachable; retry the read")));
            }
            return new WorkerResult(
                    new Reply.Success(result.withWarnings(warnings).withSnapshotIds(request.snapshotIds())));
        };
        submitRead(request, viewRange, deadlineNanos, false, reader, outcome -> callback.accept(outcome.reply()));
    }

    void releaseSnapshots(List<SnapshotId> ids) {
        ids.forEach(retainedSnapshots::releaseOrSupersede);
    }

    boolean hasRecentUnprovenExpiry(int viewId) {
        Long lastNanos = unprovenExpiryNanosByViewId.get(viewId);
        return lastNanos != null && runtime.getNowNanos() - lastNanos < EXPIRING_VIEW_TIMEOUT_NANOS;
    }

    private void submitRead(
            ReadRequest request,
            int viewRange,
            long deadlineNanos,
            boolean mayRunOnLoop,
            Function<ReadThrottle.Read, WorkerResult> reader,
            Consumer<Outcome> callback) {
        Table view = metadataService.getMetadata().schema().findTable(request.tableId());
        if (view == null) {
            callback.accept(new Outcome(new Reply.Failure(RequestException.createStaleSchema(request.tableId()))));
            return;
        }
        ReadThrottle.Read read =
                readThrottle.createRead(request, deadlineNanos, refusal -> callback.accept(new Outcome(refusal)));
        if (view.isAggregateView()) {
            read.setAggregateView(view);
        }
        if (mayRunOnLoop && loopAccess != null) {
            read.allowLoop(loopAccess);
        }
        Supplier<WorkerResult> task = () -> {
            try {
                return reader.apply(read);
            } catch (OmittedRowException omission) {
                Schema schema = metadataService.getMetadata().schema();
                return new WorkerResult(new Reply.Failure(omission.createRefusal(schema, request.tableId())));
            } catch (UnprovenExpiryException expiry) {
                recordUnprovenExpiry(request.tableId());
                Reply refusal = new Reply.Failure(new RequestException(
                        RequestException.Kind.UNPROVEN_EXPIRY,
                        "A value may have been renewed since the view snapshot of this page; retry the read"));
                return new WorkerResult(new Outcome(refusal, expiry.getExpirySeconds(), 0), null);
            }
        };
        read.submit(
                () -> CheckedRead.run(task),
                result -> callback.accept(finishRead(request.tableId(), viewRange, result)));
    }

    private void recordUnprovenExpiry(int viewId) {
        long nowNanos = runtime.getNowNanos();
        unprovenExpiryNanosByViewId.values().removeIf(lastNanos -> nowNanos - lastNanos >= EXPIRING_VIEW_TIMEOUT_NANOS);
        unprovenExpiryNanosByViewId.put(viewId, nowNanos);
    }

    private Outcome finishRead(int viewId, int viewRange, CheckedRead<WorkerResult> checkedRead) {
        WorkerResult result = checkedRead.value();
        if (result == null) {
            control.replaceViewRange(viewId, viewRange, String.valueOf(checkedRead.driftCause()));
            return new Outcome(Reply.createUnavailable("its replica has a damaged row"));
        }
        Outcome outcome = result.outcome();
        Reply reply = retainedSnapshots.attachSnapshot(viewRange, result.snapshot(), outcome.reply());
        return new Outcome(reply, outcome.unprovenExpirySeconds(), outcome.unprovenSnapshotSeconds());
    }

    /** Opens snapshots until the gate has not closed between its check and the opening. */
    private WorkerResult openAndReadSnapshot(
            ProofRequirement requirement,
            @Nullable WatchedRead watchedRead,
            boolean fillsCache,
            ReadThrottle.Read read) {
        int viewId = requirement.request().tableId();
        while (true) {
            long closeCount = gate.getCloseCount();
            GateStatus status = gate.getStatus(viewId, requirement.viewRange());
            if (!requirement.isSatisfiedBy(status)) {
                return new WorkerResult(requirement.createRefusal(status));
            }
            long provenSeconds = requirement.computeProvenSeconds(status);
            ViewGenerations generations = gate.getGenerations(viewId);
            if (watchedRead != null) {
                provenSeconds = watchedRead.prepareRead(
                        requirement.request().withProvenSeconds(provenSeconds),
                        closeCount,
                        oldCloseCount -> gate.hasBuildStartedSince(viewId, requirement.viewRange(), oldCloseCount));
            }

            ResidentSnapshot loopSnapshot = read.openSnapshotIfOnLoop();
            StoreSnapshot snapshot = loopSnapshot != null ? loopSnapshot : openSnapshot(fillsCache);
            StoreReader rows = loopSnapshot != null ? read.preventBlocking(loopSnapshot) : snapshot;
            ViewSnapshot retainedSnapshot = null;
            try {
                if (gate.getCloseCount() == closeCount) {
                    ReadRequest request =
                            advanceToCurrentSecond(requirement.request()).withProvenSeconds(provenSeconds);
                    StoreReader visibleRows = generations.maskHiddenRows(rows);
                    List<String> warnings = requirement.createWarnings(status);
                    ReadResult result = watchedRead == null
                            ? read.readRows(visibleRows, request, warnings)
                            : watchedRead.readChanges(visibleRows, request, read, warnings);
                    if (request.requiresRetention(result)) {
                        retainedSnapshot = new ViewSnapshot(
                                snapshot,
                                List.of(getRetainedKeys(request, requirement.viewRange())),
                                createPageReader(generations, request),
                                status.oldestProof(),
                                closeCount);
                    }
                    return new WorkerResult(createOutcome(requirement, request, result), retainedSnapshot);
                }
            } finally {
                if (retainedSnapshot == null) {
                    snapshot.close();
                }
            }
        }
    }

    /** As {@link #openAndReadSnapshot}, for all view ranges of a cut that pass the gate and have the cursors of the requirement's. */
    private WorkerResult openCut(ProofRequirement requirement, boolean fillsCache) {
        int viewId = requirement.request().tableId();
        RangeLayout layout = metadataService.getMetadata().getLayout();
        CutKeys keys = new CutKeys(requirement.request().subranges());
        BitSet requestedRanges = keys.computeViewRanges(layout);
        while (true) {
            long closeCount = gate.getCloseCount();
            GateStatus status = gate.getStatus(viewId, requirement.viewRange());
            if (!requirement.isSatisfiedBy(status)) {
                return new WorkerResult(requirement.createRefusal(status));
            }
            BitSet openRanges = new BitSet();
            for (int range : requestedRanges.stream().toArray()) {
                GateStatus rangeStatus = gate.getStatus(viewId, range);
                if (requirement.isSatisfiedBy(rangeStatus)) {
                    openRanges.set(range);
                    status = status.combine(rangeStatus);
                }
            }
            ViewGenerations generations = gate.getGenerations(viewId);
            FrameRecorders recorders = gate.getFrameRecorders();
            FrameRecorder recorder = new FrameRecorder(viewId, keys, cutMemory);
            StoreSnapshot snapshot = null;
            ViewSnapshot retainedSnapshot = null;
            try {
                recorders.addRecorder(recorder);
                snapshot = openSnapshot(fillsCache);
                if (gate.getCloseCount() == closeCount) {
                    CutPosition position =
                            control.loadCutPosition(snapshot, viewId, requirement.viewRange(), openRanges);
                    if (!position.viewRanges().get(requirement.viewRange())) {
                        return new WorkerResult(Reply.createUnavailable("its replica has no stored position"));
                    }
                    ReadRequest request = advanceToCurrentSecond(requirement.request())
                            .withProvenSeconds(requirement.computeProvenSeconds(status));
                    CutReader reader = new CutReader(recorders, recorder, generations, position, request);
                    if (position.viewRanges().equals(requestedRanges)) {
                        reader.sealUnchanged();
                    }
                    retainedSnapshot = new ViewSnapshot(
                            snapshot,
                            keys.listKeysIn(position.viewRanges(), layout),
                            reader,
                            status.oldestProof(),
                            closeCount);
                    ReadResult result = new ReadResult(0, position.toBytes(), null, List.of());
                    return new WorkerResult(createOutcome(requirement, request, result), retainedSnapshot);
                }
            } finally {
                if (retainedSnapshot == null) {
                    recorders.removeRecorder(recorder);
                    recorder.close();
                    if (snapshot != null) {
                        snapshot.close();
                    }
                }
            }
        }
    }

    /** {@code request} has the times of the new snapshot. */
    private static Outcome createOutcome(ProofRequirement requirement, ReadRequest request, ReadResult result) {
        long provenSeconds = request.provenSeconds();
        boolean isProofOutdated = requirement.arrivalSeconds() <= provenSeconds && provenSeconds < request.nowSeconds();
        return new Outcome(new Reply.Success(result), 0, isProofOutdated ? request.nowSeconds() : 0);
    }

    /** A snapshot that was just opened may have a write, or follow a read, that depends on an expiry after the start of {@code request}. */
    private ReadRequest advanceToCurrentSecond(ReadRequest request) {
        long nowSeconds = runtime.clusterClock().getCausalSeconds();
        return nowSeconds > request.nowSeconds() && runtime.clusterClock().isSynchronized()
                ? request.withNowSeconds(nowSeconds)
                : request;
    }

    /** The values of a snapshot expire at the time of its first read. It gets no later proof to wait for. */
    private static ViewSnapshot.PageReader createPageReader(ViewGenerations generations, ReadRequest firstRequest) {
        long nowSeconds = firstRequest.nowSeconds();
        long provenSeconds = firstRequest.provenSeconds();
        return (snapshot, _, request, read) -> read.readRows(
                generations.maskHiddenRows(snapshot),
                request.withNowSeconds(nowSeconds).withProvenSeconds(provenSeconds),
                List.of());
    }

    private StoreSnapshot openSnapshot(boolean fillsCache) {
        return fillsCache ? store.openCachingSnapshot() : store.openNonFillingSnapshot();
    }

    /** The reads that another replica sheds for a few seconds would displace this one's rows for minutes. Every replica caches single rows, and the busiest pages. */
    private boolean shouldFillCache(ProofRequirement requirement) {
        return !store.exceedsScanCache()
                || requirement.request().keys().isSingleKey()
                || CacheAffinity.findCachingReplica(
                                metadataService.getMetadata(),
                                localSite,
                                requirement.viewRange(),
                                requirement.request())
                        == runtime.nodeId()
                || divertedReads.recordRead(requirement.request());
    }

    private KeyRange getRetainedKeys(ReadRequest request, int viewRange) {
        return ViewSnapshot.getRetainedKeys(
                request,
                RowKeys.getKeyRange(
                        request.tableId(), metadataService.getMetadata().getLayout(), viewRange));
    }
}
