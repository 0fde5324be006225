package io.rangeview.coordinator;

import static java.util.Objects.requireNonNull;

import io.rangeview.request.ConditionResult;
import io.rangeview.request.Conditions;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.LoggedBatch;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.request.WriteKind;
import io.rangeview.schema.RangeLayout;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.replica.PartSender;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Hands a node's writes to the coordinators of the shards that own their ranges. Thread-safe. */
final class WriteRouter implements PartSender {
    private static final int MAX_PARALLEL_CHECKS = 64;

    private final RangeLayout layout;
    private final IntFunction<ShardCoordinator> coordinatorOfRange;

    WriteRouter(RangeLayout layout, IntFunction<ShardCoordinator> coordinatorOfRange) {
        this.layout = layout;
        this.coordinatorOfRange = coordinatorOfRange;
    }

    CompletableFuture<Void> write(PartitionWrite write) {
        return submitWrite(write, EncodedWrite.create(WriteKind.PLAIN, write), _ -> null);
    }

    CompletableFuture<ConditionResult> writeIf(PartitionWrite write) {
        Conditions conditions = requireNonNull(write.conditions());
        return submitWrite(
                write,
                EncodedWrite.create(WriteKind.CONDITIONAL, write),
                currentRows -> ConditionResult.decode(currentRows, conditions));
    }

    /** Checks that no range would refuse its part, and then logs the batch in the range of the first part. */
    CompletableFuture<Void> writeBatch(List<PartitionWrite> writes) {
        if (writes.size() <= 1) {
            return writes.isEmpty() ? CompletableFuture.completedFuture(null) : write(writes.getFirst());
        }
        if (writes.size() > LoggedBatch.MAX_PARTS) {
            return refuseSize("logged batch", writes.size(), "partitions", LoggedBatch.MAX_PARTS);
        }
        LoggedBatch batch = new LoggedBatch(writes.stream()
                .map(write -> write.toBatchPart(write.timestamp()))
                .toList());
        EncodedWrite encodedBatch = new EncodedWrite(WriteKind.BATCH_LOG, batch.getSchemaVersion(), batch.toBytes());
        if (encodedBatch.payload().length > LoggedBatch.MAX_BYTES) {
            return refuseSize("logged batch", encodedBatch.payload().length, "bytes", LoggedBatch.MAX_BYTES);
        }
        return checkParts(batch.parts())
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(describeFailedCheck(failure)))
                .thenCompose(_ -> submitWrite(writes.getFirst(), encodedBatch, _ -> null));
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

    private CompletableFuture<Void> checkParts(List<PartitionWrite> parts) {
        int checkCount = Math.min(parts.size(), MAX_PARALLEL_CHECKS);
        CompletableFuture<Void> checks = CompletableFuture.allOf(parts.subList(0, checkCount).stream()
                .map(part -> submitWrite(part, EncodedWrite.create(WriteKind.BATCH_CHECK, part), _ -> true))
                .toArray(CompletableFuture<?>[]::new));
        return checkCount == parts.size()
                ? checks
                : checks.thenCompose(_ -> checkParts(parts.subList(checkCount, parts.size())));
    }

    /** A check changes nothing, so its timeout does not leave the outcome of the batch open. */
    private static Throwable describeFailedCheck(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? requireNonNull(failure.getCause()) : failure;
        if (cause instanceof RequestException exception && exception.getKind() == RequestException.Kind.TIMEOUT) {
            return new RequestException(
                    RequestException.Kind.UNAVAILABLE,
                    "The batch was not applied: the range of one of its partitions did not answer in time");
        }
        return cause;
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
