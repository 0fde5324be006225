package io.rangeview.table.replica;

import io.rangeview.codec.ByteReader;
import io.rangeview.request.BatchRank;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.Reply;
import io.rangeview.request.RequestException;
import io.rangeview.table.changelog.WriteId;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The parts of logged batches that apply has deferred behind other batches. When another part arrives, the leader proposes
 * them again in the order of their ranks, so that a whole queue resolves in one round. Their senders retry them too, but in
 * no common order, and only those retries are needed for correctness.
 */
final class DeferredParts {
    private static final int MAX_PART_COUNT = 256;
    private static final long MAX_BYTES = 1 << 20;

    private final Proposer proposer;
    private final long nodeId;
    private final Map<WriteId, Part> partsById = new LinkedHashMap<>();
    private long byteCount;
    private int inFlightCount;
    private boolean isRoundDue;

    interface Proposer {
        void proposeWrite(WriteId id, EncodedWrite write, Consumer<Reply> callback);
    }

    private record Part(WriteId id, EncodedWrite write, BatchRank rank) {}

    DeferredParts(Proposer proposer, long nodeId) {
        this.proposer = proposer;
        this.nodeId = nodeId;
    }

    /** Proposes a sender's attempt of a part. */
    void proposePart(WriteId id, EncodedWrite write, Consumer<Reply> callback) {
        proposer.proposeWrite(id, write, callback.andThen(reply -> {
            if (isDeferral(reply)) {
                isRoundDue |= addPart(id, write);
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
        List<Part> parts = partsById.values().stream()
                .sorted(Comparator.comparing(Part::rank, BatchRank.ORDER))
                .toList();
        inFlightCount = parts.size();
        for (Part part : parts) {
            proposer.proposeWrite(part.id(), part.write(), reply -> {
                inFlightCount--;
                if (!isDeferral(reply)) {
                    removePart(part.id());
                }
                startRoundIfDue();
            });
        }
    }

    private boolean isDeferral(Reply reply) {
        return reply instanceof Reply.Retry retry
                && retry.cause().getKind() == RequestException.Kind.UNAVAILABLE
                && retry.leaderId() == nodeId;
    }

    /** Returns whether the part is new, and fits. */
    private boolean addPart(WriteId id, EncodedWrite write) {
        if (partsById.containsKey(id.withoutLowWaterMark())
                || partsById.size() == MAX_PART_COUNT
                || byteCount + write.payload().length > MAX_BYTES) {
            return false;
        }
        BatchRank rank =
                PartitionWrite.readFrom(new ByteReader(write.payload())).batchRank();
        if (rank != null) {
            partsById.put(id.withoutLowWaterMark(), new Part(id, write, rank));
            byteCount += write.payload().length;
        }
        return rank != null;
    }

    private void removePart(WriteId id) {
        Part part = partsById.remove(id.withoutLowWaterMark());
        byteCount -= part == null ? 0 : part.write().payload().length;
    }
}
