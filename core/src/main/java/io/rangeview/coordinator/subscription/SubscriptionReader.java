package io.rangeview.coordinator.subscription;

import io.rangeview.codec.DecodingException;
import io.rangeview.coordinator.message.RangeRequest;
import io.rangeview.coordinator.read.ReferenceResolver;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.request.subscription.WatchPosition;
import io.rangeview.request.subscription.WatchResult;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.ComparableDecoding;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.schema.ViewBuckets;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.ViewFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the queries of subscriptions: it reads each bucket from the replica that the cursor names. Thread-safe. */
public final class SubscriptionReader {
    private static final int MAX_EMPTY_READ_COUNT = 200;
    private static final long EMPTY_READ_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final ShardRuntime runtime;
    private final RangeLayout layout;
    private final RangeReader reader;
    private final Function<ReadRequest, CompletableFuture<ReadRequest>> timeSetter;
    private final BiFunction<Table, ReadRequest, ReferenceResolver> resolverFactory;
    private final MemoryAccount bucketMemory;
    private final ChangePoller poller;

    /**
     * @param timeSetter gives a request the current cluster time
     * @param resolverFactory takes the base table and a read of its view
     * @param bucketMemory bounds the results of buckets that wait for others
     */
    public SubscriptionReader(
            ShardRuntime runtime,
            RangeLayout layout,
            RangeReader reader,
            Function<ReadRequest, CompletableFuture<ReadRequest>> timeSetter,
            BiFunction<Table, ReadRequest, ReferenceResolver> resolverFactory,
            MemoryAccount bucketMemory) {
        this.runtime = runtime;
        this.layout = layout;
        this.reader = reader;
        this.timeSetter = timeSetter;
        this.resolverFactory = resolverFactory;
        this.bucketMemory = bucketMemory;
        this.poller = new ChangePoller(runtime, reader);
    }

    /** See {@code Database.waitForPartitionChange}. */
    public CompletableFuture<Void> waitForChange(Table view, ReadRequest request, SubscriptionCursor cursor) {
        List<ReadRequest> bucketReads = createBucketReads(view, request);
        if (!cursor.matchesQuery(hashSelection(request), bucketReads.size())) {
            return CompletableFuture.completedFuture(null);
        }
        return poller.waitForChange(IntStream.range(0, bucketReads.size())
                .mapToObj(bucket -> new ChangePoller.Target(
                        getRange(bucketReads.get(bucket)), cursor.positions().get(bucket)))
                .toList());
    }

    /** See {@code Database.readPartitionChanges}. */
    public CompletableFuture<PartitionChanges> readChanges(
            Table baseTable, Table view, ReadRequest request, @Nullable SubscriptionCursor cursor) {
        Query query = new Query(baseTable, view, request);
        return cursor != null && cursor.matchesQuery(query.selectionHash, query.bucketReads.size())
                ? query.continuePositions(cursor.positions(), MAX_EMPTY_READ_COUNT)
                : query.readBuckets(List.of());
    }

    private static List<ReadRequest> createBucketReads(Table view, ReadRequest request) {
        ViewBuckets buckets = ViewBuckets.findBuckets(view);
        return buckets == null
                ? List.of(request)
                : IntStream.range(0, buckets.getBucketCount())
                        .mapToObj(bucket -> request.createBucketRead(
                                buckets.toStoredKeys(request.keys(), bucket),
                                Math.ceilDiv(request.rowLimit(), buckets.getBucketCount()),
                                buckets.getBucketCount()))
                        .toList();
    }

    private static long hashSelection(ReadRequest request) {
        long hash = request.tableId();
        for (ReadRequest.Selector selector : request.selectors()) {
            hash = Hashes.combine(hash, selector.columnId());
        }
        return hash;
    }

    private int getRange(ReadRequest bucketRead) {
        return layout.getRange(RowKeys.getToken(bucketRead.keys().start()));
    }

    private static boolean isReplicaFailure(Throwable failure) {
        return (failure instanceof CompletionException ? failure.getCause() : failure)
                        instanceof RequestException refusal
                && (refusal.getKind() == RequestException.Kind.UNAVAILABLE
                        || refusal.getKind() == RequestException.Kind.TIMEOUT);
    }

    /** The answer of one bucket. */
    private record Part(WatchResult result, List<String> warnings) {}

    private final class Query {
        private final Table baseTable;
        private final Table view;
        private final List<ReadRequest> bucketReads;
        private final long selectionHash;

        Query(Table baseTable, Table view, ReadRequest request) {
            this.baseTable = baseTable;
            this.view = view;
            this.bucketReads = createBucketReads(view, request);
            this.selectionHash = hashSelection(request);
        }

        /**
         * A result needs a row for its cursor. A read can be empty without reaching the end: at an unfinished write, while its replica searches
         * for expiries, or while that lags behind a referenced row.
         */
        CompletableFuture<PartitionChanges> continuePositions(List<WatchPosition> positions, int remainingReadCount) {
            if (remainingReadCount == 0) {
                return CompletableFuture.failedFuture(new RequestException(
                        RequestException.Kind.TIMEOUT,
                        "View " + view.getQualifiedName() + " returned no row in " + MAX_EMPTY_READ_COUNT + " reads"));
            }
            return readBuckets(positions).thenCompose(changes -> {
                if (!changes.isEmpty()) {
                    return CompletableFuture.completedFuture(changes);
                }
                CompletableFuture<Boolean> delay = new CompletableFuture<>();
                runtime.loop()
                        .execute(() -> runtime.loop().schedule(EMPTY_READ_DELAY_NANOS, () -> delay.complete(true)));
                return delay.thenCompose(_ -> continuePositions(changes.cursor().positions(), remainingReadCount - 1));
            });
        }

        /** Without {@code positions}, it starts a scan on any replicas. */
        CompletableFuture<PartitionChanges> readBuckets(List<WatchPosition> positions) {
            AtomicLong heldBytes = new AtomicLong();
            List<CompletableFuture<@Nullable Part>> reads = IntStream.range(0, bucketReads.size())
                    .mapToObj(bucket -> readBucket(
                            bucketReads.get(bucket), positions.isEmpty() ? null : positions.get(bucket), heldBytes))
                    .toList();
            return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
                    .whenComplete((_, _) -> bucketMemory.releaseBytes(heldBytes.get()))
                    .thenCompose(_ -> {
                        List<Part> parts = reads.stream()
                                .flatMap(read -> Stream.ofNullable(read.resultNow()))
                                .toList();
                        long resetCount = parts.stream()
                                .filter(part -> part.result().isReset())
                                .count();
                        // A reset discards the rows of all buckets.
                        return parts.size() == reads.size() && (resetCount == 0 || resetCount == parts.size())
                                ? CompletableFuture.completedFuture(mergeParts(parts))
                                : readBuckets(List.of());
                    });
        }

        /** Completes with null if the replica of {@code position} has failed. The failure of a base range causes no reset. */
        private CompletableFuture<@Nullable Part> readBucket(
                ReadRequest plannedRead, @Nullable WatchPosition position, AtomicLong heldBytes) {
            return timeSetter.apply(plannedRead).thenCompose(read -> {
                CompletableFuture<@Nullable ReadResult> reply = reader.startRead(
                                getRange(read), new RangeRequest.WatchRead(read, position, false))
                        .exceptionallyCompose(failure -> position != null && isReplicaFailure(failure)
                                ? CompletableFuture.completedFuture(null)
                                : CompletableFuture.failedFuture(failure));
                return reply.thenCompose(viewResult -> {
                    if (viewResult == null) {
                        return CompletableFuture.<@Nullable Part>completedFuture(null);
                    }
                    List<String> warnings = viewResult.warnings();
                    return resolveReferences(read, WatchResult.fromReadResult(viewResult), position)
                            .<@Nullable Part>thenApply(
                                    result -> new Part(holdResult(result, position, heldBytes), warnings));
                });
            });
        }

        private CompletableFuture<WatchResult> resolveReferences(
                ReadRequest read, WatchResult result, @Nullable WatchPosition oldPosition) {
            if (result.referencingRows().length == 0) {
                return CompletableFuture.completedFuture(result);
            }
            WatchReferences references = new WatchReferences(read, result, oldPosition);
            return references.resolveRows(
                    resolverFactory.apply(baseTable, references.createKeyedRead()),
                    getRange(read),
                    runtime.clusterClock().getTimeMicros());
        }

        /** Counts the result of one of several buckets. If it does not fit, and is not the first with rows, the next query reads it again. */
        private WatchResult holdResult(WatchResult result, @Nullable WatchPosition oldPosition, AtomicLong heldBytes) {
            long byteCount = bucketReads.size() == 1 ? 0 : result.countBytes();
            if (byteCount == 0) {
                return result;
            }
            if (heldBytes.compareAndSet(0, byteCount)) {
                bucketMemory.addBytes(byteCount);
            } else if (bucketMemory.tryReserveBytes(byteCount)) {
                heldBytes.addAndGet(byteCount);
            } else {
                return result.discardChanges(oldPosition);
            }
            return result;
        }

        private PartitionChanges mergeParts(List<Part> parts) {
            int valueCount = bucketReads.getFirst().selectors().size();
            int fieldCount = bucketReads.size() == 1 ? valueCount : valueCount + 1;
            List<List<byte @Nullable []>> deletedKeys = new ArrayList<>();
            List<List<byte @Nullable []>> rows = new ArrayList<>();
            List<WatchResult> results = parts.stream().map(Part::result).toList();
            for (WatchResult result : results) {
                result.deletedSuffixes().forEach(suffix -> addDeletedKey(suffix, deletedKeys));
                List<byte @Nullable []> fields = Values.decodeFields(result.rows());
                for (int index = 0; index < result.rowCount(); index++) {
                    rows.add(fields.subList(index * fieldCount, index * fieldCount + valueCount));
                }
            }
            SubscriptionCursor cursor = new SubscriptionCursor(
                    selectionHash,
                    results.stream().allMatch(WatchResult::isEnd),
                    results.stream().map(WatchResult::position).toList());
            List<String> warnings = parts.stream()
                    .flatMap(part -> part.warnings().stream())
                    .distinct()
                    .toList();
            return new PartitionChanges(results.getFirst().isReset(), deletedKeys, rows, cursor, warnings);
        }

        /** Skips the key of an {@link io.rangeview.table.row.OmittedRow}, which no subscriber has received. */
        private void addDeletedKey(byte[] suffix, List<List<byte @Nullable []>> deletedKeys) {
            int baseKeySize = ViewFunction.needsKeySuffix(baseTable, view)
                    ? baseTable.partitionKey().size()
                    : 0;
            try {
                List<byte @Nullable []> values =
                        ComparableDecoding.decodeClustering(view.clusteringKey(), baseKeySize, suffix);
                if (values.stream()
                        .allMatch(value -> value == null || value.length <= ViewFunction.MAX_KEY_VALUE_BYTES)) {
                    deletedKeys.add(values);
                }
            } catch (DecodingException failure) {
                if (suffix.length <= ViewFunction.MAX_KEY_VALUE_BYTES) {
                    throw failure;
                }
            }
        }
    }
}
