package io.rangeview.coordinator.subscription;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.DecodingException;
import io.rangeview.coordinator.message.RangeRequest;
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
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the queries of subscriptions: it waits for a change, and then reads each bucket from the replica that the cursor names. Thread-safe. */
public final class SubscriptionReader {
    private static final int MAX_EMPTY_READ_COUNT = 200;
    private static final long EMPTY_READ_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final ShardRuntime runtime;
    private final RangeLayout layout;
    private final RangeReader reader;
    private final Function<ReadRequest, CompletableFuture<ReadRequest>> timeSetter;
    private final ChangePoller poller;

    /** @param timeSetter gives a request the current cluster time */
    public SubscriptionReader(
            ShardRuntime runtime,
            RangeLayout layout,
            RangeReader reader,
            Function<ReadRequest, CompletableFuture<ReadRequest>> timeSetter) {
        this.runtime = runtime;
        this.layout = layout;
        this.reader = reader;
        this.timeSetter = timeSetter;
        this.poller = new ChangePoller(runtime, reader);
    }

    /** See {@code Database.readPartitionChanges}. */
    public CompletableFuture<PartitionChanges> readChanges(
            Table view, ReadRequest request, @Nullable SubscriptionCursor cursor) {
        Query query = new Query(view, request);
        if (cursor == null
                || cursor.selectionHash() != query.selectionHash
                || cursor.positions().size() != query.bucketReads.size()) {
            return query.readBuckets(List.of());
        }
        List<WatchPosition> positions = cursor.positions();
        if (!cursor.isAtEnd()) {
            return query.continuePositions(positions, MAX_EMPTY_READ_COUNT);
        }
        List<ChangePoller.Target> targets = IntStream.range(0, positions.size())
                .mapToObj(bucket -> new ChangePoller.Target(query.getRange(bucket), positions.get(bucket)))
                .toList();
        return poller.waitForChange(targets)
                .thenCompose(waitNanos -> query.continuePositions(positions, MAX_EMPTY_READ_COUNT)
                        .thenApply(changes -> changes.withWaitNanos(waitNanos)));
    }

    private static boolean isReplicaFailure(Throwable failure) {
        return (failure instanceof CompletionException ? failure.getCause() : failure)
                        instanceof RequestException refusal
                && (refusal.getKind() == RequestException.Kind.UNAVAILABLE
                        || refusal.getKind() == RequestException.Kind.TIMEOUT);
    }

    private final class Query {
        private final Table view;
        private final List<ReadRequest> bucketReads;
        private final long selectionHash;

        Query(Table view, ReadRequest request) {
            this.view = view;
            ViewBuckets buckets = ViewBuckets.findBuckets(view);
            this.bucketReads = buckets == null
                    ? List.of(request)
                    : IntStream.range(0, buckets.getBucketCount())
                            .mapToObj(bucket -> request.createBucketRead(
                                    buckets.toStoredKeys(request.keys(), bucket),
                                    Math.ceilDiv(request.rowLimit(), buckets.getBucketCount()),
                                    buckets.getBucketCount()))
                            .toList();
            this.selectionHash = request.selectors().stream()
                    .mapToLong(ReadRequest.Selector::columnId)
                    .reduce(view.id(), Hashes::combine);
        }

        int getRange(int bucket) {
            return layout.getRange(
                    RowKeys.getToken(bucketReads.get(bucket).keys().start()));
        }

        /** A read can be empty without reaching the end, if it meets only hidden rows or an unfinished write. A result needs a row for its cursor. */
        CompletableFuture<PartitionChanges> continuePositions(List<WatchPosition> positions, int remainingReadCount) {
            if (remainingReadCount == 0) {
                return CompletableFuture.failedFuture(new RequestException(
                        RequestException.Kind.TIMEOUT,
                        "View " + view.getQualifiedName() + " returned no row in " + MAX_EMPTY_READ_COUNT + " reads"));
            }
            return readBuckets(positions)
                    .exceptionallyCompose(failure -> isReplicaFailure(failure)
                            ? readBuckets(List.of())
                            : CompletableFuture.failedFuture(failure))
                    .thenCompose(changes -> {
                        if (!changes.isEmpty()) {
                            return CompletableFuture.completedFuture(changes);
                        }
                        CompletableFuture<Boolean> delay = new CompletableFuture<>();
                        runtime.loop()
                                .execute(() ->
                                        runtime.loop().schedule(EMPTY_READ_DELAY_NANOS, () -> delay.complete(true)));
                        return delay.thenCompose(
                                _ -> continuePositions(changes.cursor().positions(), remainingReadCount - 1));
                    });
        }

        /** Without {@code positions}, it starts a scan on any replicas. */
        CompletableFuture<PartitionChanges> readBuckets(List<WatchPosition> positions) {
            List<CompletableFuture<ReadResult>> reads = IntStream.range(0, bucketReads.size())
                    .mapToObj(bucket -> readBucket(bucket, positions.isEmpty() ? null : positions.get(bucket)))
                    .toList();
            return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
                    .thenCompose(_ -> {
                        List<ReadResult> results =
                                reads.stream().map(CompletableFuture::resultNow).toList();
                        List<WatchResult> parts = results.stream()
                                .map(WatchResult::fromReadResult)
                                .toList();
                        // A reset discards the rows of all buckets.
                        return parts.stream()
                                                .map(WatchResult::isReset)
                                                .distinct()
                                                .count()
                                        > 1
                                ? readBuckets(List.of())
                                : CompletableFuture.completedFuture(mergeParts(parts, results));
                    });
        }

        private CompletableFuture<ReadResult> readBucket(int bucket, @Nullable WatchPosition position) {
            return timeSetter
                    .apply(bucketReads.get(bucket))
                    .thenCompose(read ->
                            reader.startRead(getRange(bucket), new RangeRequest.WatchRead(read, position, false)))
                    .thenApply(result -> requireNonNull(result));
        }

        private PartitionChanges mergeParts(List<WatchResult> parts, List<ReadResult> results) {
            int valueCount = bucketReads.getFirst().selectors().size();
            int fieldCount = bucketReads.size() == 1 ? valueCount : valueCount + 1;
            List<List<byte @Nullable []>> deletedKeys = new ArrayList<>();
            List<List<byte @Nullable []>> rows = new ArrayList<>();
            for (WatchResult part : parts) {
                part.deletedSuffixes().forEach(suffix -> addDeletedKey(suffix, deletedKeys));
                List<byte @Nullable []> fields = Values.decodeFields(part.rows());
                for (int index = 0; index < part.rowCount(); index++) {
                    rows.add(fields.subList(index * fieldCount, index * fieldCount + valueCount));
                }
            }
            SubscriptionCursor cursor = new SubscriptionCursor(
                    selectionHash,
                    parts.stream().allMatch(WatchResult::isEnd),
                    parts.stream().map(WatchResult::position).toList());
            List<String> warnings = results.stream()
                    .flatMap(result -> result.warnings().stream())
                    .distinct()
                    .toList();
            return new PartitionChanges(parts.getFirst().isReset(), deletedKeys, rows, cursor, warnings, 0);
        }

        /** Skips the key of an {@link io.rangeview.table.row.OmittedRow}, which no subscriber has received. */
        private void addDeletedKey(byte[] suffix, List<List<byte @Nullable []>> deletedKeys) {
            try {
                List<byte @Nullable []> values = ComparableDecoding.decodeClustering(view.clusteringKey(), suffix);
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
