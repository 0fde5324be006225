package io.rangeview.table.replica;

import io.rangeview.codec.ByteReader;
import io.rangeview.request.BatchRank;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.Reply;
import io.rangeview.request.RequestException;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.table.changelog.WriteId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The parts of logged batches that apply has deferred behind other batches. When another part arrives, the leader proposes
 * them again in the order of their ranks, so that a whole queue resolves in one round. Their senders retry them too, but in
 * no common order, and only those retries are needed for correctness.
 *
 * <p>Each deferral costs a log entry. So a round proposes only the head of each partition's queue unless the previous round made progress, and a
 * sender's early retry gets the previous reply.
 */
final class DeferredParts {
    private static final int MAX_PART_COUNT = 1024;
    private static final long MAX_BYTES = 1 << 20;
    private static final int MIN_ROUND_PART_COUNT = 2;
    private static final long MIN_RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** With up to this many parts, every round and retry proposes them all. */
    private static final int SHORT_QUEUE_PART_COUNT = 8;

    private final Proposer proposer;
    private final ShardRuntime runtime;
    private final Map<WriteId, Part> partsById = new LinkedHashMap<>();
    private long byteCount;
    private int inFlightCount;
    private int appliedCount;
    private boolean isRoundDue;

    interface Proposer {
        void proposeWrite(WriteId id, EncodedWrite write, Consumer<Reply> callback);
    }

    private record Part(WriteId id, EncodedWrite write, BatchRank rank, Partition partition, Attempt attempt) {}

    private record Partition(int tableId, long token) {}

    /** The sender's latest attempt that was proposed. */
    private record Attempt(Consumer<Reply> callback, Reply deferral, long replyNanos) {}

    DeferredParts(Proposer proposer, ShardRuntime runtime) {
        this.proposer = proposer;
        this.runtime = runtime;
    }

    /** Proposes a sender's attempt of a part. */
    void proposePart(WriteId id, EncodedWrite write, Consumer<Reply> callback) {
        Part part = partsById.size() <= SHORT_QUEUE_PART_COUNT ? null : partsById.get(id.withoutLowWaterMark());
        if (part != null && runtime.getNowNanos() - part.attempt().replyNanos() < MIN_RETRY_INTERVAL_NANOS) {
            callback.accept(part.attempt().deferral());
            return;
        }
        proposer.proposeWrite(id, write, callback.andThen(reply -> {
            if (isDeferral(reply)) {
                isRoundDue |= addPart(id, write, new Attempt(callback, reply, runtime.getNowNanos()));
            } else {
                removePart(id);
                isRoundDue |= reply instanceof Reply.Success;
            }
            startRoundIfDue();
        }));
    }

    void forgetParts() {
        partsById.clear();
        byteCount = 0;
    }

    private void startRoundIfDue() {
        if (!isRoundDue || inFlightCount > 0) {
            return;
        }
        isRoundDue = false;
        List<Part> parts = listRoundParts();
        appliedCount = 0;
        inFlightCount = parts.size();
        for (Part part : parts) {
            proposer.proposeWrite(part.id(), part.write(), reply -> {
                inFlightCount--;
                if (!isDeferral(reply)) {
                    removePart(part.id());
                }
                if (reply instanceof Reply.Success) {
                    // The sender accepts a second reply to its attempt, and so need not wait for its next retry.
                    part.attempt().callback().accept(reply);
                    appliedCount++;
                    isRoundDue = true;
                }
                startRoundIfDue();
            });
        }
    }

    private List<Part> listRoundParts() {
        int maxCount = partsById.size() <= SHORT_QUEUE_PART_COUNT
                ? SHORT_QUEUE_PART_COUNT
                : MIN_ROUND_PART_COUNT + 4 * appliedCount;
        Map<Partition, Integer> countsByPartition = new HashMap<>();
        List<Part> parts = new ArrayList<>();
        for (Part part : partsById.values().stream()
                .sorted(Comparator.comparing(Part::rank, BatchRank.ORDER))
                .toList()) {
            if (countsByPartition.merge(part.partition(), 1, Integer::sum) <= maxCount) {
                parts.add(part);
            }
        }
        return parts;
    }

    private boolean isDeferral(Reply reply) {
        return reply instanceof Reply.Retry retry
                && retry.cause().getKind() == RequestException.Kind.UNAVAILABLE
                && retry.leaderId() == runtime.nodeId();
    }

    /** Returns whether the part is new, and fits. */
    private boolean addPart(WriteId id, EncodedWrite write, Attempt attempt) {
        boolean isNew = !partsById.containsKey(id.withoutLowWaterMark());
        removePart(id);
        if (partsById.size() == MAX_PART_COUNT || byteCount + write.payload().length > MAX_BYTES) {
            return false;
        }
        PartitionWrite decoded = PartitionWrite.readFrom(new ByteReader(write.payload()));
        BatchRank rank = decoded.batchRank();
        if (rank == null) {
            return false;
        }
        Partition partition = new Partition(decoded.tableId(), decoded.computeToken());
        partsById.put(id.withoutLowWaterMark(), new Part(id, write, rank, partition, attempt));
        byteCount += write.payload().length;
        return isNew;
    }

    private void removePart(WriteId id) {
        Part part = partsById.remove(id.withoutLowWaterMark());
        byteCount -= part == null ? 0 : part.write().payload().length;
    }
}
