package io.rangeview.view.gate;

import static io.rangeview.flow.ServiceLimits.PREFERRED_PROOF_AGE_NANOS;
import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.LocalSite;
import io.rangeview.cluster.MetadataService;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.Reply;
import io.rangeview.request.RequestException;
import io.rangeview.request.SnapshotId;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.runtime.Clock;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.runtime.EventLoop;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.table.read.ReadThrottle;
import io.rangeview.table.replica.CheckedRead;
import io.rangeview.table.row.OmittedRowException;
import io.rangeview.table.row.UnprovenExpiryException;
import io.rangeview.view.paging.RetainedSnapshots;
import io.rangeview.view.paging.ViewSnapshot;
import io.rangeview.view.segment.ViewGenerations;
import io.rangeview.view.stream.ProbeStamp;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers view reads from this node's replicas, each page through the gate (invariant I8). One per shard. */
public final class ViewReader {
    private static final long WARNING_PROOF_AGE_NANOS = TimeUnit.SECONDS.toNanos(8);
    /** The coordinator asks other replicas meanwhile, but each of those has to wait for a new proof from the start. */
    private static final long SERIAL_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1300);

    private static final long EXPIRING_VIEW_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

    private static final long OPTIONAL_PROOF_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final ShardRuntime runtime;
    private final EventLoop loop;
    private final Supplier<ClusterMetadata> shardMetadata;
    private final MetadataService metadataService;
    private final LocalSite localSite;
    private final ReadThrottle readThrottle;
    private final Clock clock;
    private final ClusterClock clusterClock;
    private final Store store;
    private final ViewGate gate;
    private final ViewReplicaControl control;
    private final BooleanSupplier isIsolated;
    private final RetainedSnapshots retainedSnapshots;
    private final ArrayDeque<GatedRead> waitingReads = new ArrayDeque<>();
    private final ArrayDeque<OptionalWait> optionalWaits = new ArrayDeque<>();
    private final Map<Integer, Long> unprovenExpiryNanosByViewId = new ConcurrentHashMap<>();
    private volatile boolean hasWaitingReads;
    private volatile boolean hasOptionalWaits;
    private boolean isExpiryScheduled;
    private boolean isOptionalTimeoutScheduled;

    /** A read that starts with a proof of its {@link ReadRequest#nowSeconds}, or at {@code endNanos} without one. */
    private record OptionalWait(GatedRead read, long endNanos) {}

    /**
     * @param arrivalSeconds the coordinator's {@link ReadRequest#nowSeconds}, which precedes {@code arrival}
     * @param expirySeconds the expiry that the replica's oldest proof must follow, or 0
     */
    private record GatedRead(
            ReadRequest request,
            int viewRange,
            long maxProofAgeNanos,
            ProbeStamp arrival,
            long arrivalSeconds,
            long deadlineNanos,
            Consumer<Reply> callback,
            long expirySeconds) {
        GatedRead(
                ReadRequest request,
                int viewRange,
                long maxProofAgeNanos,
                Clock clock,
                long deadlineNanos,
                Consumer<Reply> callback) {
            this(
                    request,
                    viewRange,
                    maxProofAgeNanos,
                    ProbeStamp.readClock(clock),
                    request.nowSeconds(),
                    deadlineNanos,
                    callback,
                    0);
        }

        GatedRead withExpirySeconds(long newExpirySeconds) {
            return copyRead(request, callback, newExpirySeconds);
        }

        GatedRead withCallback(Consumer<Reply> newCallback) {
            return copyRead(request, newCallback, expirySeconds);
        }

        GatedRead withNowSeconds(long nowSeconds) {
            return copyRead(request.withNowSeconds(nowSeconds), callback, expirySeconds);
        }

        private GatedRead copyRead(ReadRequest newRequest, Consumer<Reply> newCallback, long newExpirySeconds) {
            return new GatedRead(
                    newRequest,
                    viewRange,
                    maxProofAgeNanos,
                    arrival,
                    arrivalSeconds,
                    deadlineNanos,
                    newCallback,
                    newExpirySeconds);
        }
    }

    /**
     * A worker's reply, and the open snapshot if that must be retained.
     *
     * @param unprovenExpirySeconds unless 0, the read waits for a proof after that time instead of replying
     * @param unprovenSnapshotSeconds unless 0, the snapshot's values expire at this second, which began after the read's was proven
     */
    private record ReadOutcome(
            Reply reply, @Nullable ViewSnapshot snapshot, long unprovenExpirySeconds, long unprovenSnapshotSeconds) {
        ReadOutcome(Reply reply, @Nullable ViewSnapshot snapshot) {
            this(reply, snapshot, 0, 0);
        }
    }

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
            BooleanSupplier isIsolated) {
        this.runtime = runtime;
        this.loop = runtime.loop();
        this.shardMetadata = shardMetadata;
        this.metadataService = metadataService;
        this.localSite = new LocalSite(runtime.nodeId(), metadataService::getMetadata);
        this.readThrottle = readThrottle;
        this.clock = runtime.clock();
        this.clusterClock = runtime.clusterClock();
        this.store = store;
        this.gate = gate;
        this.control = control;
        this.isIsolated = isIsolated;
        this.retainedSnapshots = new RetainedSnapshots(runtime, gate.getReclaimableSnapshots());
        gate.addListener(() -> {
            if (hasWaitingReads) {
                loop.execute(this::resumeWaitingReads);
            }
            if (hasOptionalWaits) {
                loop.execute(this::resumeOptionalWaits);
            }
        });
    }

    /** Reads within {@code viewRange}. With {@code isRecentProofRequired}, a replica that lags by 2 s or more declines. */
    public void readView(
            ReadRequest request,
            int viewRange,
            boolean isRecentProofRequired,
            long deadlineNanos,
            Consumer<Reply> callback) {
        Schema schema = shardMetadata.get().schema();
        Table view = schema.findTable(request.tableId());
        if (view == null || view.view() == null) {
            callback.accept(
                    request.tableId() < schema.nextTableId()
                            ? new Reply.Failure(RequestException.createStaleSchema(request.tableId()))
                            : Reply.createUnavailable("its replica lacks schema version " + request.schemaVersion()));
            return;
        }
        if (!view.hasCurrentFormat()) {
            callback.accept(Reply.createUnavailable("the view is being upgraded from release 0.1.0"));
            return;
        }
        long maxAgeNanos = TimeUnit.MILLISECONDS.toNanos(view.view().maxStalenessMillis());
        if (request.retention().startsPage() && !request.snapshotIds().isEmpty()) {
            PageBoundary boundary = new PageBoundary(runtime, gate, request, viewRange);
            startPage(boundary, maxAgeNanos, isRecentProofRequired, deadlineNanos, callback);
            return;
        }
        long requiredAgeNanos = isRecentProofRequired ? Math.min(maxAgeNanos, PREFERRED_PROOF_AGE_NANOS) : maxAgeNanos;
        GatedRead read = new GatedRead(request, viewRange, requiredAgeNanos, clock, deadlineNanos, callback);
        if (!request.snapshotIds().isEmpty()) {
            ViewSnapshot snapshot = renewSnapshot(request.snapshotIds().getFirst());
            if (request.retention().endsPage()) {
                retainBetweenPages(request, maxAgeNanos);
            }
            continueSnapshot(read, snapshot, List.of());
            return;
        }
        GateStatus status = getStatus(read);
        if (!status.isReady()) {
            callback.accept(createRefusal(read, status));
        } else if (request.isSerial() || (requiredAgeNanos == maxAgeNanos && !isFresh(read, status, maxAgeNanos))) {
            awaitNewProofs(read);
        } else if (shouldProveCurrentSecond(read, status)) {
            repeatOnceProven(read.withExpirySeconds(request.nowSeconds()));
        } else if (canProveCurrentSecond(read, status) && computeProvenSeconds(read, status) < request.nowSeconds()) {
            startRead(read.withCallback(reply -> repeatIfRetained(read, reply)));
        } else {
            startRead(read);
        }
    }

    public @Nullable ViewSnapshot renewSnapshot(SnapshotId snapshotId) {
        return retainedSnapshots.renewSnapshot(snapshotId);
    }

    public void releaseSnapshot(SnapshotId snapshotId) {
        retainedSnapshots.releaseOrSupersede(snapshotId);
    }

    /**
     * A later page can neither wait for a proof nor start again if its snapshot proves to have an unproven expiry. So while a view has
     * those, a snapshot that another page may need waits for a proof of the second at which its values expire, unless the replica lags.
     */
    private boolean shouldProveCurrentSecond(GatedRead read, GateStatus status) {
        Long lastNanos = unprovenExpiryNanosByViewId.get(read.request().tableId());

        return lastNanos != null
                && clock.getMonotonicNanos() - lastNanos < EXPIRING_VIEW_TIMEOUT_NANOS
                && canProveCurrentSecond(read, status);
    }

    private boolean canProveCurrentSecond(GatedRead read, GateStatus status) {
        SnapshotRetention retention = read.request().retention();
        return (retention == SnapshotRetention.IF_KEYS_REMAIN || retention == SnapshotRetention.ALWAYS)
                && isFresh(read, status, PREFERRED_PROOF_AGE_NANOS / 2);
    }

    /** Any view may have an expiry among its unread rows. But most have none, so a missing proof only delays this read. */
    private void repeatIfRetained(GatedRead read, Reply reply) {
        List<SnapshotId> ids = reply instanceof Reply.Success success
                ? requireNonNull(success.result()).snapshotIds()
                : List.of();
        if (ids.isEmpty()) {
            read.callback().accept(reply);
            return;
        }

        ids.forEach(this::releaseSnapshot);
        hasOptionalWaits = true;
        if (isCurrentSecondProven(read)) {
            startRead(read);
            return;
        }
        optionalWaits.addLast(new OptionalWait(read, clock.getMonotonicNanos() + OPTIONAL_PROOF_TIMEOUT_NANOS));
        scheduleOptionalTimeout();
        control.requestProofs(read.request().tableId());
    }

    private void resumeOptionalWaits() {
        for (int remainingCount = optionalWaits.size(); remainingCount > 0; remainingCount--) {
            OptionalWait wait = optionalWaits.removeFirst();
            if (clock.getMonotonicNanos() - wait.endNanos() >= 0 || isCurrentSecondProven(wait.read())) {
                startRead(wait.read());
            } else {
                optionalWaits.addLast(wait);
            }
        }
        hasOptionalWaits = !optionalWaits.isEmpty();
    }

    private void scheduleOptionalTimeout() {
        if (!isOptionalTimeoutScheduled && !optionalWaits.isEmpty()) {
            isOptionalTimeoutScheduled = true;
            loop.schedule(Math.max(1, optionalWaits.getFirst().endNanos() - clock.getMonotonicNanos()), () -> {
                isOptionalTimeoutScheduled = false;
                resumeOptionalWaits();
                scheduleOptionalTimeout();
            });
        }
    }

    private boolean isCurrentSecondProven(GatedRead read) {
        return mayPass(read.withExpirySeconds(read.request().nowSeconds()), getStatus(read));
    }

    /** Checks the boundary again after the read of a new snapshot, because a row can cross it in between. */
    private void startPage(
            PageBoundary boundary,
            long maxAgeNanos,
            boolean isRecentProofRequired,
            long deadlineNanos,
            Consumer<Reply> callback) {
        ReadRequest request = boundary.request();
        GatedRead read = new GatedRead(request, boundary.viewRange(), maxAgeNanos, clock, deadlineNanos, callback);
        GateStatus status = getStatus(read);
        boolean needsProofs = boundary.mayLagPreviousSnapshot(status);
        if (boundary.mayHaveBeenCrossed() || (needsProofs && !isFresh(read, status, WARNING_PROOF_AGE_NANOS))) {
            continuePreviousPage(boundary, read);
            return;
        }

        ReadRequest newRequest = request.withSnapshots(SnapshotRetention.ALWAYS, List.of());
        readView(
                needsProofs ? newRequest.withSerial() : newRequest,
                read.viewRange(),
                isRecentProofRequired,
                deadlineNanos,
                reply -> {
                    if (reply instanceof Reply.Success success) {
                        finishPageStart(boundary, read, requireNonNull(success.result()));
                    } else {
                        callback.accept(reply);
                    }
                });
    }

    private void finishPageStart(PageBoundary boundary, GatedRead read, ReadResult result) {
        if (boundary.mayHaveBeenCrossed()) {
            result.snapshotIds().forEach(this::releaseSnapshot);
            continuePreviousPage(boundary, read);
            return;
        }
        SnapshotId id = retainedSnapshots.setOrigin(result.snapshotIds().getFirst(), boundary.getOriginMicros());
        read.callback().accept(new Reply.Success(result.withSnapshotIds(List.of(id))));
    }

    private void continuePreviousPage(PageBoundary boundary, GatedRead read) {
        ViewSnapshot snapshot = renewSnapshot(boundary.getPreviousId());
        if (snapshot == null || !boundary.allowsPreviousSnapshot(snapshot, getStatus(read), read.maxProofAgeNanos())) {
            read.callback().accept(new Reply.Retry(RequestException.createExpiredPage(), ShardRuntime.NO_NODE));
            return;
        }

        retainBetweenPages(read.request(), read.maxProofAgeNanos());
        long ageNanos = ProofAge.computeNanos(runtime, snapshot.getProof(), read.request());
        continueSnapshot(
                read,
                snapshot,
                ageNanos < WARNING_PROOF_AGE_NANOS
                        ? List.of()
                        : List.of("Rows from view range " + read.viewRange()
                                + " may be stale: this page continues a partition in its snapshot of "
                                + TimeUnit.NANOSECONDS.toMillis(ageNanos) + " ms ago"));
    }

    private void retainBetweenPages(ReadRequest request, long maxAgeNanos) {
        SnapshotId id = request.snapshotIds().getFirst();
        byte[] tokenPrefix = Arrays.copyOf(request.keys().start(), RowKeys.TOKEN_PREFIX_BYTES);
        retainedSnapshots.retainBetweenPages(
                id,
                maxAgeNanos,
                request.retention() != SnapshotRetention.PAGE_END,
                () -> gate.getMoveHistory().mayHaveMoved(id.viewRange(), tokenPrefix, id.provenMicros(), clusterClock));
    }

    private void continueSnapshot(GatedRead read, @Nullable ViewSnapshot snapshot, List<String> warnings) {
        submitRead(
                read,
                throttledRead ->
                        new ReadOutcome(readRetainedSnapshot(read.request(), snapshot, throttledRead, warnings), null));
    }

    private void awaitNewProofs(GatedRead read) {
        if (isIsolated.getAsBoolean() && !getStatus(read).isFresh(clock, PREFERRED_PROOF_AGE_NANOS)) {
            read.callback().accept(createRefusal(read, getStatus(read)));
            return;
        }
        if (!isExpiryScheduled) {
            isExpiryScheduled = true;
            loop.schedule(SERIAL_TIMEOUT_NANOS, this::expireWaitingReads);
        }
        waitingReads.addLast(read);
        hasWaitingReads = true;
        // Periodic probes normally keep a longer limit. If they fail to, more probes only add to the overload.
        if (read.request().isSerial()
                || read.maxProofAgeNanos() < PREFERRED_PROOF_AGE_NANOS
                || (read.expirySeconds() != 0 && getStatus(read).isFresh(clock, PREFERRED_PROOF_AGE_NANOS))) {
            control.requestProofs(read.request().tableId());
        }
    }

    private void resumeWaitingReads() {
        for (int remainingCount = waitingReads.size(); remainingCount > 0; remainingCount--) {
            GatedRead read = waitingReads.removeFirst();
            GateStatus status = getStatus(read);
            if (mayPass(read, status)) {
                startRead(read);
            } else if (status.condition().compareTo(GateStatus.Condition.BUILDING) >= 0) {
                // The replica was cleared or has moved away, so no proof is coming.
                read.callback().accept(createRefusal(read, status));
            } else {
                waitingReads.addLast(read);
            }
        }
        hasWaitingReads = !waitingReads.isEmpty();
    }

    private void expireWaitingReads() {
        while (!waitingReads.isEmpty() && getRemainingNanos(waitingReads.getFirst()) <= 0) {
            GatedRead read = waitingReads.removeFirst();
            read.callback().accept(createRefusal(read, getStatus(read)));
        }
        hasWaitingReads = !waitingReads.isEmpty();
        isExpiryScheduled = hasWaitingReads;
        if (isExpiryScheduled) {
            loop.schedule(getRemainingNanos(waitingReads.getFirst()), this::expireWaitingReads);
        }
    }

    private long getRemainingNanos(GatedRead read) {
        return read.arrival().monotonicNanos() + SERIAL_TIMEOUT_NANOS - clock.getMonotonicNanos();
    }

    private void startRead(GatedRead read) {
        submitRead(read, throttledRead -> readNewSnapshot(read, throttledRead));
    }

    private void submitRead(GatedRead read, Function<ReadThrottle.Read, ReadOutcome> reader) {
        ReadThrottle.Read throttledRead =
                readThrottle.createRead(read.request(), read.deadlineNanos(), read.callback());
        Supplier<ReadOutcome> task = () -> {
            try {
                return reader.apply(throttledRead);
            } catch (OmittedRowException omission) {
                Schema schema = metadataService.getMetadata().schema();
                RequestException refusal =
                        omission.createRefusal(schema, read.request().tableId());
                return new ReadOutcome(new Reply.Failure(refusal), null);
            } catch (UnprovenExpiryException expiry) {
                long nowNanos = clock.getMonotonicNanos();
                unprovenExpiryNanosByViewId
                        .values()
                        .removeIf(lastNanos -> nowNanos - lastNanos >= EXPIRING_VIEW_TIMEOUT_NANOS);
                unprovenExpiryNanosByViewId.put(read.request().tableId(), nowNanos);
                RequestException refusal = new RequestException(
                        RequestException.Kind.UNPROVEN_EXPIRY,
                        "A value may have been renewed since the view snapshot of this page; retry the read");
                boolean canWait = read.request().snapshotIds().isEmpty();
                return new ReadOutcome(new Reply.Failure(refusal), null, canWait ? expiry.getExpirySeconds() : 0, 0);
            }
        };
        throttledRead.submit(() -> CheckedRead.run(task), result -> {
            ReadOutcome outcome = result.value();
            if (outcome != null && outcome.unprovenExpirySeconds() != 0) {
                repeatOnceProven(read.withExpirySeconds(outcome.unprovenExpirySeconds()));
            } else if (outcome != null
                    && outcome.unprovenSnapshotSeconds() != 0
                    && read.request().nowSeconds() == read.arrivalSeconds()
                    && canProveCurrentSecond(read, getStatus(read))) {
                repeatIfRetained(read.withNowSeconds(outcome.unprovenSnapshotSeconds()), finishRead(read, result));
            } else {
                read.callback().accept(finishRead(read, result));
            }
        });
    }

    private void repeatOnceProven(GatedRead read) {
        if (mayPass(read, getStatus(read))) {
            startRead(read);
        } else {
            awaitNewProofs(read);
        }
    }

    private Reply finishRead(GatedRead read, CheckedRead<ReadOutcome> checkedRead) {
        ReadOutcome outcome = checkedRead.value();
        if (outcome == null) {
            control.replaceViewRange(
                    read.request().tableId(), read.viewRange(), String.valueOf(checkedRead.driftCause()));
            return Reply.createUnavailable("its replica has a damaged row");
        }
        return retainSnapshot(read.viewRange(), outcome.snapshot(), outcome.reply());
    }

    /** Takes over {@code snapshot}, if any, and returns {@code reply} with its id. */
    public Reply retainSnapshot(int range, @Nullable ViewSnapshot snapshot, Reply reply) {
        if (snapshot == null) {
            return reply;
        }
        SnapshotId snapshotId = retainedSnapshots.retainSnapshot(range, snapshot);
        if (snapshotId == null) {
            String cause = "its replica has " + RetainedSnapshots.MAX_SNAPSHOT_COUNT + " snapshots of unfinished pages";
            return new Reply.Retry(new RequestException(RequestException.Kind.OVERLOADED, cause), ShardRuntime.NO_NODE);
        }
        if (!(reply instanceof Reply.Success success)) {
            releaseSnapshot(snapshotId);
            return reply;
        }
        return new Reply.Success(requireNonNull(success.result()).withSnapshotIds(List.of(snapshotId)));
    }

    /** The snapshot passed the gate with the first read of the page. */
    private static Reply readRetainedSnapshot(
            ReadRequest request,
            @Nullable ViewSnapshot snapshot,
            ReadThrottle.Read throttledRead,
            List<String> warnings) {
        ReadResult result = snapshot == null ? null : snapshot.readRows(request, throttledRead);
        if (result == null) {
            return new Reply.Failure(new RequestException(
                    RequestException.Kind.UNAVAILABLE,
                    "The view snapshot of this page has expired, or its replica is unreachable; retry the read"));
        }
        return new Reply.Success(result.withWarnings(warnings).withSnapshotIds(request.snapshotIds()));
    }

    private ReadOutcome readNewSnapshot(GatedRead read, ReadThrottle.Read throttledRead) {
        while (true) {
            long closeCount = gate.getCloseCount();
            GateStatus status = getStatus(read);
            boolean isProvenAfterArrival = isProvenAfterArrival(read, status);
            if (!mayPass(read, status)) {
                return new ReadOutcome(createRefusal(read, status), null);
            }
            long provenSeconds = computeProvenSeconds(read, status);
            ViewGenerations generations = gate.getGenerations(read.request().tableId());
            StoreSnapshot snapshot = shouldUseCache(read) ? store.openCachingSnapshot() : store.openSnapshot();
            ViewSnapshot retainedSnapshot = null;
            try {
                if (gate.getCloseCount() == closeCount) {
                    ReadRequest request = advanceToCurrentSecond(read.request()).withProvenSeconds(provenSeconds);
                    List<String> warnings = isProvenAfterArrival ? List.of() : createWarnings(read, status);
                    ReadResult result = throttledRead.readRows(generations.maskHiddenRows(snapshot), request, warnings);
                    if (request.requiresRetention(result)) {
                        retainedSnapshot = new ViewSnapshot(
                                snapshot,
                                getRetainedKeys(read),
                                createPageReader(generations, request),
                                status.oldestProof(),
                                closeCount);
                    }
                    boolean isProofOutdated =
                            read.arrivalSeconds() <= provenSeconds && provenSeconds < request.nowSeconds();
                    return new ReadOutcome(
                            new Reply.Success(result), retainedSnapshot, 0, isProofOutdated ? request.nowSeconds() : 0);
                }
            } finally {
                if (retainedSnapshot == null) {
                    snapshot.close();
                }
            }
        }
    }

    /** A snapshot that was just opened may have a write that depends on an expiry after the start of {@code request}. */
    private ReadRequest advanceToCurrentSecond(ReadRequest request) {
        long nowSeconds = TimeUnit.MICROSECONDS.toSeconds(clusterClock.getTimeMicros());
        return nowSeconds > request.nowSeconds() && clusterClock.isSynchronized()
                ? request.withNowSeconds(nowSeconds)
                : request;
    }

    /** The values of a snapshot expire at the time of its first read. It gets no later proof to wait for. */
    private ViewSnapshot.PageReader createPageReader(ViewGenerations generations, ReadRequest firstRequest) {
        long nowSeconds = firstRequest.nowSeconds();
        long provenSeconds = firstRequest.provenSeconds();
        return (snapshot, _, request, read) -> read.readRows(
                generations.maskHiddenRows(snapshot),
                request.withNowSeconds(nowSeconds).withProvenSeconds(provenSeconds),
                List.of());
    }

    /** The reads that another replica sheds for a few seconds would displace this one's rows for minutes. */
    private boolean shouldUseCache(GatedRead read) {
        return !store.exceedsScanCache()
                || CacheAffinity.findCachingReplica(
                                metadataService.getMetadata(), localSite, read.viewRange(), read.request())
                        == runtime.nodeId();
    }

    private KeyRange getRetainedKeys(GatedRead read) {
        return ViewSnapshot.getRetainedKeys(
                read.request(),
                RowKeys.getKeyRange(
                        read.request().tableId(), metadataService.getMetadata().getLayout(), read.viewRange()));
    }

    private List<String> createWarnings(GatedRead read, GateStatus status) {
        if (isFresh(read, status, WARNING_PROOF_AGE_NANOS)) {
            return List.of();
        }
        return List.of("Rows from view range " + read.viewRange() + " may be stale: " + describeStatus(read, status));
    }

    private boolean mayPass(GatedRead read, GateStatus status) {
        return (isProvenAfterArrival(read, status)
                        || (!read.request().isSerial() && isFresh(read, status, read.maxProofAgeNanos())))
                && (read.expirySeconds() == 0 || read.expirySeconds() <= computeProvenSeconds(read, status));
    }

    /** Returns a cluster time before which every acknowledged write is in a replica with the ready {@code status}. */
    private long computeProvenSeconds(GatedRead read, GateStatus status) {
        long nowMicros = clusterClock.isSynchronized()
                ? clusterClock.getTimeMicros()
                : TimeUnit.SECONDS.toMicros(read.request().nowSeconds());
        long proofSeconds = TimeUnit.MICROSECONDS.toSeconds(
                nowMicros - TimeUnit.NANOSECONDS.toMicros(ProofAge.computeNanos(runtime, status.oldestProof())));
        return isProvenAfterArrival(read, status) ? Math.max(proofSeconds, read.arrivalSeconds()) : proofSeconds;
    }

    private static boolean isProvenAfterArrival(GatedRead read, GateStatus status) {
        return status.isReady()
                && status.oldestProof() != null
                && status.oldestProof().isAfter(read.arrival());
    }

    private GateStatus getStatus(GatedRead read) {
        return gate.getStatus(read.request().tableId(), read.viewRange());
    }

    private boolean isFresh(GatedRead read, GateStatus status, long maxAgeNanos) {
        return status.isReady() && ProofAge.computeNanos(runtime, status.oldestProof(), read.request()) < maxAgeNanos;
    }

    private String describeStatus(GatedRead read, GateStatus status) {
        long pauseSeconds =
                TimeUnit.NANOSECONDS.toSeconds(ProofAge.computeNanos(runtime, status.oldestProof(), read.request())
                        - status.computeProofAgeNanos(clock));
        return status.describeRefusal(clock)
                + (pauseSeconds <= 0
                        ? ""
                        : "; neither the driver timestamp nor the peers rule out that another " + pauseSeconds
                                + " s have passed");
    }

    private Reply createRefusal(GatedRead read, GateStatus status) {
        return Reply.createUnavailable(describeStatus(read, status));
    }
}
