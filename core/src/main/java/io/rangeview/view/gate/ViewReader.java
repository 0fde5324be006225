package io.rangeview.view.gate;

import static io.rangeview.flow.ServiceLimits.PREFERRED_PROOF_AGE_NANOS;
import static io.rangeview.view.gate.ProofRequirement.WARNING_PROOF_AGE_NANOS;
import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.MetadataService;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.request.CutOperation;
import io.rangeview.request.CutPosition;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.Reply;
import io.rangeview.request.RequestException;
import io.rangeview.request.SnapshotId;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.request.subscription.WatchPosition;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.storage.Store;
import io.rangeview.table.read.ReadThrottle;
import io.rangeview.view.paging.KeyChangeLog;
import io.rangeview.view.paging.RetainedSnapshots;
import io.rangeview.view.paging.ViewSnapshot;
import io.rangeview.view.watch.WatchedRead;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers view reads from this node's replicas. One per shard. It chooses the snapshot of each read:
 *
 * <pre>
 * the request names                  snapshot
 * no snapshot                        a new one, through the gate ({@link GatedRead})
 * that of its page's earlier reads   that one
 * one of a cut                       that one ({@link CutReader})
 * that of the previous page          a new one unless a row may have crossed the {@link PageBoundary}, otherwise that one
 * </pre>
 */
public final class ViewReader {
    private final ShardRuntime runtime;
    private final Supplier<ClusterMetadata> shardMetadata;
    private final ViewGate gate;
    private final ReadThrottle readThrottle;
    private final RetainedSnapshots retainedSnapshots;
    private final ViewSnapshotReader snapshotReader;
    private final GatedRead.Environment environment;
    private final MemoryAccount watchMemory;

    /** The arguments of {@link #readView}, and the view's {@code max_staleness}. */
    private record ViewRead(
            ReadRequest request,
            int viewRange,
            long maxStalenessNanos,
            boolean isRecentProofRequired,
            long deadlineNanos,
            Consumer<Reply> callback) {}

    /**
     * @param shardMetadata returns the metadata that the shard has been told of, on its loop
     * @param isIsolated whether the shard reaches no majority, so that no read should wait for a proof
     */
    public ViewReader(
            ShardRuntime runtime,
            Supplier<ClusterMetadata> shardMetadata,
            MetadataService metadataService,
            ReadThrottle readThrottle,
            Store store,
            ViewGate gate,
            ViewReplicaControl control,
            MemoryAccount cutMemory,
            MemoryAccount watchMemory,
            BooleanSupplier isIsolated) {
        this.runtime = runtime;
        this.shardMetadata = shardMetadata;
        this.gate = gate;
        this.watchMemory = watchMemory;
        this.readThrottle = readThrottle;
        this.retainedSnapshots = new RetainedSnapshots(runtime, gate.getReclaimableSnapshots());
        this.snapshotReader = new ViewSnapshotReader(
                runtime, metadataService, readThrottle, store, gate, control, retainedSnapshots, cutMemory);
        this.environment = new GatedRead.Environment(
                runtime, gate, new ProofWaitQueue(runtime, gate), snapshotReader, control, isIsolated);
    }

    /** Returns the shard's snapshots, whose limits cover base reads too. */
    public RetainedSnapshots getRetainedSnapshots() {
        return retainedSnapshots;
    }

    /** Reads within {@code viewRange}. With {@code isRecentProofRequired}, a replica that lags by 2 s or more declines. */
    public void readView(
            ReadRequest request,
            int viewRange,
            boolean isRecentProofRequired,
            long deadlineNanos,
            Consumer<Reply> callback) {
        Table view = findViewOrRefuse(request, callback);
        if (view == null) {
            return;
        }
        long maxStalenessNanos = TimeUnit.MILLISECONDS.toNanos(Schema.getMaxStalenessMillis(view));
        ViewRead read =
                new ViewRead(request, viewRange, maxStalenessNanos, isRecentProofRequired, deadlineNanos, callback);
        if (request.retention() == SnapshotRetention.CUT_START) {
            readNewSnapshot(read, request, reply -> finishCutStart(read, reply));
        } else if (request.snapshotIds().isEmpty()) {
            readNewSnapshot(read, request, callback);
        } else if (request.retention().startsPage()) {
            startLaterPage(read);
        } else {
            continuePage(read);
        }
    }

    /**
     * As {@link #readView}, for a subscription to the stored partition that {@code request} reads. If {@code position} names this node, it accepts
     * any lag within {@code max_staleness}, and its refusal is final, because another replica has to reset the subscriber.
     */
    public void readWatchedPartition(
            ReadRequest request,
            @Nullable WatchPosition position,
            int viewRange,
            boolean isRecentProofRequired,
            long deadlineNanos,
            Consumer<Reply> callback) {
        boolean isOwnPosition = position != null && position.nodeId() == runtime.nodeId();
        Consumer<Reply> replier = reply -> callback.accept(
                isOwnPosition
                                && reply instanceof Reply.Retry retry
                                && retry.cause().getKind() == RequestException.Kind.UNAVAILABLE
                        ? new Reply.Failure(retry.cause())
                        : reply);
        Table view = findViewOrRefuse(request, replier);
        if (view == null) {
            return;
        }
        WatchedRead watchedRead = WatchedRead.createRead(
                runtime,
                gate.getPartitionWatches(),
                watchMemory,
                view,
                request.keys().start(),
                position);
        if (watchedRead == null) {
            RequestException cause = new RequestException(
                    RequestException.Kind.OVERLOADED, "its replica has no memory for a further subscribed partition");
            callback.accept(new Reply.Retry(cause, ShardRuntime.NO_NODE));
            return;
        }
        long maxStalenessNanos = TimeUnit.MILLISECONDS.toNanos(Schema.getMaxStalenessMillis(view));
        ViewRead read = new ViewRead(
                request, viewRange, maxStalenessNanos, isRecentProofRequired && !isOwnPosition, deadlineNanos, replier);
        readNewSnapshot(read, request, watchedRead, replier);
    }

    /** Returns, as the rows of a result, a bit set of the indexes of those {@code positions} that have changes. */
    public Reply pollWatches(List<WatchPosition> positions) {
        BitSet indexes = new BitSet();
        for (int index = 0; index < positions.size(); index++) {
            indexes.set(index, gate.getPartitionWatches().hasChanges(positions.get(index)));
        }
        return new Reply.Success(new ReadResult(0, indexes.toByteArray(), null, List.of()));
    }

    /** Returns null after it has passed a refusal to {@code callback}. */
    private @Nullable Table findViewOrRefuse(ReadRequest request, Consumer<Reply> callback) {
        Schema schema = shardMetadata.get().schema();
        Table view = schema.findTable(request.tableId());
        if (view == null || view.view() == null) {
            callback.accept(
                    request.tableId() < schema.nextTableId()
                            ? new Reply.Failure(RequestException.createStaleSchema(request.tableId()))
                            : Reply.createUnavailable("its replica lacks schema version " + request.schemaVersion()));
            return null;
        }
        if (!view.hasCurrentFormat()) {
            callback.accept(Reply.createUnavailable("the view is being upgraded from release 0.1.0"));
            return null;
        }
        return view;
    }

    /** Advances the snapshot of a cut that {@code request} names to {@code cursors}, none of which is below its own. */
    public void sealCut(ReadRequest request, List<Long> cursors, long deadlineNanos, Consumer<Reply> callback) {
        SnapshotId id = request.snapshotIds().getFirst();
        ViewSnapshot snapshot = retainedSnapshots.renewSnapshot(id);
        if (snapshot == null || !(snapshot.getReader() instanceof CutReader reader)) {
            callback.accept(createSealFailure("has lost its snapshot, or is unreachable"));
            return;
        }
        BitSet viewRanges = reader.getPosition().viewRanges();
        Supplier<Reply> sealer = () -> {
            boolean isSealed = viewRanges.stream()
                            .noneMatch(range ->
                                    gate.hasBuildStartedSince(request.tableId(), range, snapshot.getCloseCount()))
                    && reader.finishSeal(
                            runtime.clusterClock().isSynchronized()
                                    ? runtime.clusterClock().getCausalSeconds()
                                    : 0);
            return isSealed ? Reply.DONE : createSealFailure("is catching up, or lags too far behind the others");
        };
        retainedSnapshots.extendIdleTimeout(id);
        reader.startSeal(cursors);
        environment
                .control()
                .awaitCutPosition(
                        request.tableId(),
                        new CutPosition(viewRanges, cursors),
                        deadlineNanos,
                        isReached -> runtime.loop().execute(() -> {
                            if (isReached) {
                                runtime.foregroundWorkers().submit(sealer, callback);
                            } else {
                                callback.accept(createSealFailure("lags too far behind the others"));
                            }
                        }));
    }

    /** Applies {@code operation} to the sealed snapshot of a cut that {@code request} names. */
    public Reply applyCutOperation(ReadRequest request, CutOperation operation, long sinceMicros) {
        SnapshotId id = request.snapshotIds().getFirst();
        ViewSnapshot snapshot = retainedSnapshots.renewSnapshot(id);
        Table view = shardMetadata.get().schema().findTable(request.tableId());
        if (snapshot == null
                || !(snapshot.getReader() instanceof CutReader reader)
                || view == null
                || view.view() == null) {
            return new Reply.Failure(RequestException.createExpiredPage());
        }
        long maxStalenessNanos = TimeUnit.MILLISECONDS.toNanos(view.view().maxStalenessMillis());
        boolean isSuccessful = switch (operation) {
            case RETAIN -> retainCut(id, reader, maxStalenessNanos, false);
            case RESUME ->
                reader.getPosition().viewRanges().stream()
                                .allMatch(range -> new PageBoundary(runtime, gate, request, range)
                                        .allowsPreviousSnapshot(
                                                snapshot, gate.getStatus(view.id(), range), maxStalenessNanos))
                        && retainCut(id, reader, maxStalenessNanos, true);
            case LIST_CHANGES, LIST_DELETES, LIST_INSERTS ->
                throw new IllegalArgumentException(operation + " needs listKeyChanges");
            case CHECK_DELETES -> snapshot.getKeyRanges().stream().noneMatch(keys -> mayHaveDeleted(keys, sinceMicros));
        };
        return isSuccessful ? Reply.DONE : new Reply.Failure(RequestException.createExpiredPage());
    }

    /** Answers an {@code operation} that {@linkplain CutOperation#listsChanges lists changes}. */
    public void listKeyChanges(
            ReadRequest request,
            CutOperation operation,
            long sinceMicros,
            List<Long> rowIds,
            long deadlineNanos,
            Consumer<Reply> callback) {
        ViewSnapshot snapshot =
                retainedSnapshots.renewSnapshot(request.snapshotIds().getFirst());
        RangeLayout layout = shardMetadata.get().getLayout();
        ReadThrottle.Read read = readThrottle.createRead(request, deadlineNanos, callback);
        Supplier<Reply> task = () -> {
            byte[] changes = snapshot == null
                    ? null
                    : gate.getMoveHistory()
                            .encodeKeyChanges(
                                    snapshot.getKeyRanges(),
                                    layout,
                                    sinceMicros,
                                    runtime.clusterClock(),
                                    KeyChangeLog.createFilter(operation, rowIds),
                                    request.maxResultBytes());
            return changes == null
                    ? new Reply.Failure(RequestException.createExpiredPage())
                    : new Reply.Success(read.countResult(new ReadResult(0, changes, null, List.of())));
        };
        read.submit(task, callback);
    }

    /** Returns whether the snapshot is retained. The cuts of unfinished reads must leave memory for new ones. */
    private boolean retainCut(SnapshotId id, CutReader reader, long maxStalenessNanos, boolean isRequired) {
        if (!isRequired && reader.holdsScarceMemory()) {
            retainedSnapshots.releaseOrSupersede(id);
            return false;
        }
        retainedSnapshots.retainCutBetweenPages(id, maxStalenessNanos, isRequired);
        return true;
    }

    private boolean mayHaveDeleted(KeyRange keys, long sinceMicros) {
        int viewRange = shardMetadata.get().getLayout().getRange(RowKeys.getToken(keys.start()));
        return gate.getMoveHistory().mayHaveDeleted(viewRange, keys, sinceMicros, runtime.clusterClock());
    }

    /** Adds the stalled base ranges to the position in {@code reply}. A snapshot with recent proofs has none. */
    private void finishCutStart(ViewRead read, Reply reply) {
        List<SnapshotId> ids = reply instanceof Reply.Success success
                ? requireNonNull(success.result()).snapshotIds()
                : List.of();
        ViewSnapshot snapshot = ids.isEmpty() ? null : retainedSnapshots.renewSnapshot(ids.getFirst());
        if (snapshot == null
                || !(snapshot.getReader() instanceof CutReader reader)
                || ProofAge.computeNanos(runtime, snapshot.getProof()) < PREFERRED_PROOF_AGE_NANOS) {
            read.callback().accept(reply);
            return;
        }
        CutPosition position = reader.getPosition();
        environment.control().findStalledBaseRanges(read.request().tableId(), position.viewRanges(), baseRanges -> {
            byte[] encodedPosition = position.withStalledBaseRanges(baseRanges).toBytes();
            ReadResult result = new ReadResult(0, encodedPosition, null, List.of(), false, ids);
            runtime.loop().execute(() -> read.callback().accept(new Reply.Success(result)));
        });
    }

    private static Reply createSealFailure(String cause) {
        return new Reply.Failure(new RequestException(
                RequestException.Kind.UNAVAILABLE,
                "The replica of one of the selected view partitions " + cause + "; retry the read"));
    }

    private void readNewSnapshot(ViewRead read, ReadRequest request, Consumer<Reply> callback) {
        readNewSnapshot(read, request, null, callback);
    }

    private void readNewSnapshot(
            ViewRead read, ReadRequest request, @Nullable WatchedRead watchedRead, Consumer<Reply> callback) {
        long maxProofAgeNanos = read.isRecentProofRequired()
                ? Math.min(read.maxStalenessNanos(), PREFERRED_PROOF_AGE_NANOS)
                : read.maxStalenessNanos();
        var requirement = new ProofRequirement(runtime, request, read.viewRange(), maxProofAgeNanos);
        boolean waitsIfStale = maxProofAgeNanos == read.maxStalenessNanos();
        new GatedRead(environment, requirement, watchedRead, read.deadlineNanos(), callback).startRead(waitsIfStale);
    }

    private void continuePage(ViewRead read) {
        ViewSnapshot snapshot =
                retainedSnapshots.renewSnapshot(read.request().snapshotIds().getFirst());
        if (read.request().retention().endsPage()) {
            retainBetweenPages(read);
        }
        // The read that opened the snapshot may have had only internal results. Equal warnings of a page are merged.
        boolean isStale = snapshot != null
                && ProofAge.computeNanos(runtime, snapshot.getProof(), read.request()) >= WARNING_PROOF_AGE_NANOS;
        readRetainedSnapshot(
                read,
                snapshot,
                isStale
                        ? List.of("Rows from view range " + read.viewRange() + " may be stale: their snapshot is over "
                                + TimeUnit.NANOSECONDS.toSeconds(WARNING_PROOF_AGE_NANOS) + " s old")
                        : List.of());
    }

    private void startLaterPage(ViewRead read) {
        ReadRequest request = read.request();
        PageBoundary boundary = new PageBoundary(runtime, gate, request, read.viewRange());
        GateStatus status = getStatus(read);
        boolean needsProofs = boundary.mayLagPreviousSnapshot(status);
        GateStatus serialStatus = status.withSerialProofs();
        boolean isLagging = !serialStatus.isReady()
                || ProofAge.computeNanos(runtime, serialStatus.oldestProof(), request) >= WARNING_PROOF_AGE_NANOS;
        if (boundary.mayHaveBeenCrossed() || (needsProofs && isLagging)) {
            continuePreviousPage(read, boundary);
            return;
        }
        ReadRequest newRequest = request.withSnapshots(SnapshotRetention.ALWAYS, List.of());
        readNewSnapshot(read, needsProofs ? newRequest.withSerial() : newRequest, reply -> {
            if (reply instanceof Reply.Success success) {
                finishPageStart(read, boundary, requireNonNull(success.result()));
            } else {
                read.callback().accept(reply);
            }
        });
    }

    /** Checks the boundary again, because a row can cross it before the new snapshot opens. */
    private void finishPageStart(ViewRead read, PageBoundary boundary, ReadResult result) {
        if (boundary.mayHaveBeenCrossed()) {
            snapshotReader.releaseSnapshots(result.snapshotIds());
            continuePreviousPage(read, boundary);
            return;
        }
        SnapshotId id = retainedSnapshots.setOrigin(result.snapshotIds().getFirst(), boundary.getOriginMicros());
        read.callback().accept(new Reply.Success(result.withSnapshotIds(List.of(id))));
    }

    private void continuePreviousPage(ViewRead read, PageBoundary boundary) {
        ViewSnapshot snapshot = retainedSnapshots.renewSnapshot(boundary.getPreviousId());
        if (snapshot == null || !boundary.allowsPreviousSnapshot(snapshot, getStatus(read), read.maxStalenessNanos())) {
            read.callback().accept(new Reply.Retry(RequestException.createExpiredPage(), ShardRuntime.NO_NODE));
            return;
        }
        retainBetweenPages(read);
        long ageNanos = ProofAge.computeNanos(runtime, snapshot.getProof(), read.request());
        List<String> warnings = ageNanos < WARNING_PROOF_AGE_NANOS
                ? List.of()
                : List.of("Rows from view range " + read.viewRange()
                        + " may be stale: this page continues a partition in its snapshot of "
                        + TimeUnit.NANOSECONDS.toMillis(ageNanos) + " ms ago");
        readRetainedSnapshot(read, snapshot, warnings);
    }

    private void retainBetweenPages(ViewRead read) {
        ReadRequest request = read.request();
        SnapshotId id = request.snapshotIds().getFirst();
        byte[] tokenPrefix = Arrays.copyOf(request.keys().start(), RowKeys.TOKEN_PREFIX_BYTES);
        retainedSnapshots.retainBetweenPages(
                id,
                read.maxStalenessNanos(),
                request.retention() != SnapshotRetention.PAGE_END,
                () -> gate.getMoveHistory()
                        .mayHaveMoved(id.viewRange(), tokenPrefix, id.provenMicros(), runtime.clusterClock()));
    }

    private void readRetainedSnapshot(ViewRead read, @Nullable ViewSnapshot snapshot, List<String> warnings) {
        snapshotReader.readRetainedSnapshot(
                read.request(), read.viewRange(), snapshot, warnings, read.deadlineNanos(), read.callback());
    }

    private GateStatus getStatus(ViewRead read) {
        return gate.getStatus(read.request().tableId(), read.viewRange());
    }
}
