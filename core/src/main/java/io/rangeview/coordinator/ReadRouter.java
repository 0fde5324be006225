package io.rangeview.coordinator;

import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.MetadataService;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.coordinator.message.RangeRequest;
import io.rangeview.coordinator.read.BucketMemory;
import io.rangeview.coordinator.read.BucketMerger;
import io.rangeview.coordinator.read.BucketReader;
import io.rangeview.coordinator.read.ReferenceMemory;
import io.rangeview.coordinator.read.ReferenceResolver;
import io.rangeview.coordinator.subscription.SubscriptionReader;
import io.rangeview.coordinator.trace.TraceRecorder;
import io.rangeview.flow.MemoryQueue;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.memory.MemoryUse;
import io.rangeview.request.CutKeys;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.request.RetainedCut;
import io.rangeview.request.SnapshotId;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.runtime.EventLoop;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.ViewBuckets;
import io.rangeview.schema.ViewDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns one {@link ReadRequest} into calls of the {@link ShardCoordinator}s: one for the first range of its keys, or one for each
 * bucket of a view, and further ones for referenced cells. Thread-safe.
 */
final class ReadRouter {
    private static final long CLOCK_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    private static final int MAX_CLOCK_POLL_COUNT = 40;

    private final MetadataService metadataService;
    private final IntFunction<ShardCoordinator> coordinatorsByRange;
    private final RangeLayout layout;
    private final ClusterClock clock;
    private final EventLoop loop;
    private final BucketMemory bucketMemory;
    private final ReferenceMemory referenceMemory;
    private final MemoryQueue keyChangeMemory;
    private final SubscriptionReader subscriptionReader;

    ReadRouter(
            MetadataService metadataService,
            CoordinatorEnvironment firstShard,
            IntFunction<ShardCoordinator> coordinatorsByRange) {
        MemoryAccounts memory = firstShard.memory();
        this.metadataService = metadataService;
        this.coordinatorsByRange = coordinatorsByRange;
        this.layout = metadataService.getMetadata().getLayout();
        this.clock = firstShard.runtime().clusterClock();
        this.loop = firstShard.runtime().loop();
        this.bucketMemory = new BucketMemory(memory, loop);
        this.keyChangeMemory = new MemoryQueue(memory.getAccount(MemoryUse.KEY_CHANGE_LISTS));
        this.referenceMemory = new ReferenceMemory(
                memory.getAccount(MemoryUse.REFERENCED_VALUES), memory.getAccount(MemoryUse.WAITING_VIEW_ROWS));
        this.subscriptionReader = new SubscriptionReader(
                firstShard.runtime(),
                layout,
                this::startRead,
                request -> readWhenSynchronized(request, MAX_CLOCK_POLL_COUNT, CompletableFuture::completedFuture),
                this::createResolver,
                memory.getAccount(MemoryUse.BUCKET_RESULTS));
    }

    SubscriptionReader getSubscriptionReader() {
        return subscriptionReader;
    }

    CompletableFuture<ReadResult> readRows(ReadRequest plannedRequest) {
        return readWhenSynchronized(plannedRequest, MAX_CLOCK_POLL_COUNT, this::readFirstRange);
    }

    /** See {@link Database#openViewCut}. */
    CompletableFuture<ViewCut> openViewCut(ReadRequest plannedRequest, List<KeyRange> keyRanges) {
        Table view = metadataService.getMetadata().schema().findTable(plannedRequest.tableId());
        if (view == null) {
            return CompletableFuture.failedFuture(RequestException.createStaleSchema(plannedRequest.tableId()));
        }
        CutKeys keys = CutKeys.fromPlainKeys(view, keyRanges, layout);
        ShardCoordinator coordinator = coordinatorsByRange.apply(
                layout.getRange(RowKeys.getToken(keyRanges.getFirst().start())));
        Executor executor = TraceRecorder.bindExecutor(
                coordinator.getEnvironment().runtime().loop());
        return readWhenSynchronized(
                plannedRequest,
                MAX_CLOCK_POLL_COUNT,
                request -> CompletableFuture.completedFuture(request)
                        .thenComposeAsync(
                                _ -> new DistributedCut(this, coordinator, executor, view, request, keys).openCut(),
                                executor));
    }

    /** See {@link Database#findViewCut}. Each read of a dropped view fails. */
    ViewCut findViewCut(ReadRequest request, RetainedCut cut) {
        Table view = metadataService.getMetadata().schema().findTable(request.tableId());
        return new SealedCut(
                this, layout, view == null ? null : ViewBuckets.findBuckets(view), request, cut, false, null);
    }

    /** Runs {@code task} while {@code byteCount} bytes of {@link MemoryUse#KEY_CHANGE_LISTS} are reserved, or fails as overloaded. */
    <T> CompletableFuture<T> runWithKeyChangeMemory(long byteCount, Supplier<CompletableFuture<T>> task) {
        CompletableFuture<Void> grant = keyChangeMemory.reserveBytes(
                byteCount,
                loop,
                () -> new RequestException(
                        RequestException.Kind.OVERLOADED,
                        "The coordinator has no " + byteCount + " bytes free for the key changes of a view"));
        return keyChangeMemory.runTask(grant.thenRunAsync(() -> {}, TraceRecorder.bindExecutor(loop)), byteCount, task);
    }

    /** The cluster time decides which values have expired. */
    private <T> CompletableFuture<T> readWhenSynchronized(
            ReadRequest plannedRequest, int remainingPollCount, Function<ReadRequest, CompletableFuture<T>> reader) {
        if (clock.isSynchronized()) {
            RequestException refusal = ModeGate.findReadRefusal(metadataService.getMetadata(), clock);
            if (refusal != null) {
                return CompletableFuture.failedFuture(refusal);
            }
            return reader.apply(plannedRequest
                    .withNowSeconds(clock.getCausalSeconds())
                    .withUncertainty(clock.getUncertaintySeconds()));
        }
        if (remainingPollCount == 0) {
            return CompletableFuture.failedFuture(new RequestException(
                    RequestException.Kind.UNAVAILABLE, "The coordinator " + ClusterClock.UNSYNCHRONIZED_CAUSE));
        }
        CompletableFuture<Boolean> delay = new CompletableFuture<>();
        loop.schedule(CLOCK_POLL_NANOS, () -> delay.complete(true));
        return delay.thenCompose(_ -> readWhenSynchronized(plannedRequest, remainingPollCount - 1, reader));
    }

    private CompletableFuture<ReadResult> readFirstRange(ReadRequest request) {
        Table table = metadataService.getMetadata().schema().findTable(request.tableId());
        if (table == null) {
            return CompletableFuture.failedFuture(RequestException.createStaleSchema(request.tableId()));
        }
        ViewBuckets buckets = ViewBuckets.findBuckets(table);
        if (buckets != null) {
            return readBuckets(table, buckets, request);
        }
        KeyRange keys = request.keys();
        int range = layout.getRange(RowKeys.getToken(keys.start()));
        ReadRequest rangeRead = request.withKeys(keys.intersect(RowKeys.getKeyRange(table.id(), layout, range)));
        CompletableFuture<@Nullable ReadResult> rangeResult = table.view() == null
                ? readRange(table, removeUnsupportedSubranges(rangeRead))
                : readWithRetention(rangeRead, read -> readRange(table, read));
        return rangeResult.thenApply(result -> addLaterRanges(requireNonNull(result), rangeRead, keys));
    }

    /** Before {@link FeatureVersions#CORRECTED_APPLY}, a replica may return the rows of a reversed read with subranges in ascending order. */
    private ReadRequest removeUnsupportedSubranges(ReadRequest request) {
        return request.isReversed()
                        && metadataService.getMetadata().features().activeVersion() < FeatureVersions.CORRECTED_APPLY
                ? request.withSubranges(List.of())
                : request;
    }

    void releaseSnapshots(List<SnapshotId> snapshotIds) {
        for (SnapshotId snapshotId : snapshotIds) {
            var _ = startRead(snapshotId.viewRange(), new RangeRequest.SnapshotRelease(snapshotId));
        }
    }

    /**
     * A replica cannot know that the coordinator will end a result early when it merges buckets or resolves references. If that
     * result needs snapshots, the read is repeated with unconditional retention.
     */
    private static CompletableFuture<@Nullable ReadResult> readWithRetention(
            ReadRequest request, Function<ReadRequest, CompletableFuture<@Nullable ReadResult>> reader) {
        if (request.retention() == SnapshotRetention.NEVER) {
            return reader.apply(request);
        }
        return reader.apply(request).thenCompose(result -> {
            boolean lacksSnapshots =
                    requireNonNull(result).snapshotIds().isEmpty() && request.requiresRetention(result);
            return lacksSnapshots
                    ? reader.apply(request.withSnapshots(SnapshotRetention.ALWAYS, List.of()))
                    : CompletableFuture.completedFuture(result);
        });
    }

    /** Reads all buckets at once, each through the gate of its own range. One refusal fails the read. */
    private CompletableFuture<ReadResult> readBuckets(Table view, ViewBuckets buckets, ReadRequest request) {
        // A client's paging state can start the keys at any bytes, even within the token.
        long firstToken = RowKeys.getToken(request.keys().start());
        KeyRange keys = request.keys().intersect(RowKeys.getTokenKeyRange(view.id(), firstToken, Long.MAX_VALUE));
        if (keys.isEmpty()) {
            return CompletableFuture.completedFuture(new ReadResult(0, new byte[0], null, List.of()));
        }
        ReadRequest mergedRead = request.withKeys(buckets.limitToOneRange(keys, layout));
        return readWithRetention(mergedRead, read -> readBucketShares(view, buckets, read))
                .thenApply(result -> addLaterRanges(requireNonNull(result), mergedRead, keys));
    }

    /** Asks each bucket for its share of the rows and, if those prove to be skewed, once more for all of them. */
    private CompletableFuture<@Nullable ReadResult> readBucketShares(
            Table view, ViewBuckets buckets, ReadRequest request) {
        int bucketRowLimit = BucketMerger.computeBucketRowLimit(request.rowLimit(), buckets.getBucketCount());
        return readEachBucket(view, buckets, request, bucketRowLimit).thenCompose(results -> {
            BucketMerger merger = new BucketMerger(request, results);
            ReadResult result = merger.mergeResults();
            if (!merger.isSkewed(result, bucketRowLimit)) {
                return CompletableFuture.completedFuture(result);
            }
            ReadRequest repeatedRead =
                    request.withSnapshots(request.retention().toContinuation(), result.snapshotIds());
            return readEachBucket(view, buckets, repeatedRead, request.rowLimit())
                    .thenApply(fullResults -> new BucketMerger(request, fullResults).mergeResults());
        });
    }

    /** All buckets retain their snapshots or none does, because the next read continues in each of them. */
    private CompletableFuture<List<ReadResult>> readEachBucket(
            Table view, ViewBuckets buckets, ReadRequest request, int rowLimit) {
        int bucketCount = buckets.getBucketCount();
        SnapshotRetention retention =
                request.retention().isUnconditional() ? request.retention() : SnapshotRetention.NEVER;
        List<ReadRequest> reads = new ArrayList<>(bucketCount);
        for (int bucket = 0; bucket < bucketCount; bucket++) {
            KeyRange storedKeys = buckets.toStoredKeys(request.keys(), bucket);
            List<SnapshotId> snapshotIds = request.snapshotIds().isEmpty()
                    ? List.of()
                    : List.of(request.snapshotIds().get(bucket));
            ReadRequest bucketRead = request.createBucketRead(storedKeys, rowLimit, bucketCount);
            reads.add(bucketRead.withSnapshots(retention, snapshotIds));
        }
        return new BucketReader(bucketMemory, read -> readRange(view, read).thenApply(result -> requireNonNull(result)))
                .readBuckets(request, reads);
    }

    /** Reads stored keys that lie within one range. */
    private CompletableFuture<@Nullable ReadResult> readRange(Table table, ReadRequest request) {
        int range = layout.getRange(RowKeys.getToken(request.keys().start()));
        ViewDefinition view = table.view();
        if (view == null) {
            return startRead(range, new RangeRequest.BaseRead(request));
        }
        if (!view.referencesLargeCells()) {
            return startRead(range, new RangeRequest.ViewRead(request, false));
        }
        Table baseTable = metadataService.getMetadata().schema().findTable(view.baseTableId());
        if (baseTable == null) {
            return CompletableFuture.failedFuture(RequestException.createStaleSchema(table.id()));
        }
        return createResolver(baseTable, request).readRows();
    }

    private ReferenceResolver createResolver(Table baseTable, ReadRequest request) {
        ShardCoordinator coordinator = coordinatorsByRange.apply(
                layout.getRange(RowKeys.getToken(request.keys().start())));
        return new ReferenceResolver(
                coordinator.getEnvironment().runtime().loop(),
                coordinator.getSelector()::chooseNode,
                this::startRead,
                referenceMemory,
                layout,
                baseTable,
                request);
    }

    private ReadResult addLaterRanges(ReadResult result, ReadRequest read, KeyRange requestedKeys) {
        KeyRange readKeys = read.keys();
        if (Arrays.equals(readKeys.end(), requestedKeys.end())) {
            return result;
        }
        KeyRange remainingKeys = result.remainingKeys();
        byte[] start = remainingKeys == null ? readKeys.end() : remainingKeys.start();
        ReadResult extendedResult = result.withRemainingKeys(requestedKeys.withStart(start));
        if (remainingKeys != null || read.retention().isUnconditional()) {
            return extendedResult;
        }
        // The next read starts in another range, and so in another partition.
        releaseSnapshots(result.snapshotIds());
        return extendedResult.withSnapshotIds(List.of());
    }

    CompletableFuture<@Nullable ReadResult> startRead(int range, RangeRequest request) {
        return request instanceof RangeRequest.ViewRead(ReadRequest read, boolean _)
                        && read.retention() == SnapshotRetention.CUT
                ? startRead(read.snapshotIds().getFirst().viewRange(), request, ShardRuntime.NO_NODE)
                : startRead(range, request, ShardRuntime.NO_NODE);
    }

    CompletableFuture<@Nullable ReadResult> startRead(int range, RangeRequest request, long preferredNodeId) {
        ReadOperation operation = new ReadOperation(request, preferredNodeId, new CompletableFuture<>());
        coordinatorsByRange.apply(range).submitRead(range, operation);
        return operation.future();
    }
}
