package io.rangeview.coordinator;

import static java.util.Objects.requireNonNull;

import io.rangeview.request.BatchRank;
import io.rangeview.request.ConditionResult;
import io.rangeview.request.Conditions;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.request.WriteKind;
import io.rangeview.request.transaction.TransactionRequest;
import io.rangeview.schema.RangeLayout;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.replica.PartSender;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Hands a node's writes to the coordinators of the shards that own their ranges. Thread-safe. */
final class WriteRouter implements PartSender {

    private static final int MAX_PARALLEL_ABORTS = 1024;

    private final Set<PartKey> abortingParts = ConcurrentHashMap.newKeySet();

    private final RangeLayout layout;
    private final IntFunction<ShardCoordinator> coordinatorOfRange;
    private final LongPredicate reachabilityTest;

    WriteRouter(RangeLayout layout, IntFunction<ShardCoordinator> coordinatorOfRange, LongPredicate reachabilityTest) {
        this.reachabilityTest = reachabilityTest;
        this.layout = layout;
        this.coordinatorOfRange = coordinatorOfRange;
    }

    <T> CompletableFuture<T> write(PartitionWrite write, T result) {
        return submitWrite(write, EncodedWrite.create(WriteKind.PLAIN, write), _ -> result);
    }

    /** The check has no resend hash, which would make the write itself a resend. */
    CompletableFuture<Void> checkWrite(PartitionWrite write) {
        return submitWrite(write.withResendHash(0), EncodedWrite.create(WriteKind.CHECK, write), _ -> null);
    }

    CompletableFuture<ConditionResult> writeIf(PartitionWrite write) {
        Conditions conditions = requireNonNull(write.conditions());
        return submitWrite(
                write,
                EncodedWrite.create(WriteKind.CONDITIONAL, write),
                currentRows -> ConditionResult.decode(currentRows, conditions));
    }

    @Override
    public CompletableFuture<@Nullable ReadResult> sendRequest(int range, TransactionRequest request, long resendHash) {
        int tableId = request instanceof TransactionRequest.Prepare prepare
                ? prepare.write().tableId()
                : 0;
        return submitRequest(
                range,
                new WriteRequest<@Nullable ReadResult>(
                        tableId,
                        request.toEncodedWrite(),
                        null,
                        resendHash,
                        result -> result,
                        new CompletableFuture<>()));
    }

    @Override
    public boolean isReachable(long nodeId) {
        return reachabilityTest.test(nodeId);
    }

    @Override
    public void abortBatch(PartitionWrite emptyPart) {
        BatchRank rank = requireNonNull(emptyPart.batchRank());
        PartKey key = new PartKey(rank.batchId(), emptyPart.tableId(), emptyPart.computeToken());
        if (abortingParts.size() >= MAX_PARALLEL_ABORTS || !abortingParts.add(key)) {
            return;
        }
        EncodedWrite abort = new EncodedWrite(WriteKind.BATCH_ABORT, 0, rank.toBytes());
        var _ = submitRequest(
                        rank.logRange(),
                        new WriteRequest<Boolean>(0, abort, null, 0, Objects::isNull, new CompletableFuture<>()))
                .thenCompose(isAborted -> isAborted ? cancelPart(emptyPart) : CompletableFuture.completedFuture(false))
                .whenComplete((_, _) -> abortingParts.remove(key));
    }

    @Override
    public CompletableFuture<?> sendPart(int range, WriteId id, PartitionWrite part) {
        EncodedWrite write = EncodedWrite.create(WriteKind.BATCH_PART, part);
        return submitRequest(
                range, new WriteRequest<>(part.tableId(), write, id, 0, _ -> true, new CompletableFuture<>()));
    }

    CompletableFuture<?> writeRestoredRows(int range, EncodedWrite write) {
        return submitRequest(range, new WriteRequest<>(0, write, null, 0, _ -> true, new CompletableFuture<>()));
    }

    private record PartKey(long batchId, int tableId, long token) {}

    private CompletableFuture<Boolean> cancelPart(PartitionWrite emptyPart) {
        return submitWrite(emptyPart, EncodedWrite.create(WriteKind.BATCH_PART, emptyPart), _ -> true);
    }

    private <T extends @Nullable Object> CompletableFuture<T> submitWrite(
            PartitionWrite target, EncodedWrite write, Function<@Nullable ReadResult, T> resultDecoder) {
        if (write.payload().length > PartitionWrite.MAX_BYTES) {
            return refuseSize("write", write.payload().length, "bytes", PartitionWrite.MAX_BYTES);
        }
        return submitRequest(
                layout.getRange(target.computeToken()),
                new WriteRequest<T>(
                        target.tableId(), write, null, target.resendHash(), resultDecoder, new CompletableFuture<>()));
    }

    private <T extends @Nullable Object> CompletableFuture<T> submitRequest(int range, WriteRequest<T> request) {
        coordinatorOfRange.apply(range).submitWrite(range, request);
        return request.future();
    }

    private static <T extends @Nullable Object> CompletableFuture<T> refuseSize(
            String subject, int size, String unit, int limit) {
        return CompletableFuture.failedFuture(new RequestException(
                RequestException.Kind.INVALID,
                "The " + subject + " has " + size + " " + unit + "; the limit is " + limit));
    }
}
