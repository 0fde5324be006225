package io.rangeview.table.migration.batchlog;

import io.rangeview.request.BatchRank;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.runtime.EventLoop;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.migration.batchrecord.BatchLog;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the parts of the batches in one range's {@link BatchLog} while this replica leads it, and then proposes their removal. A part's
 * id does not depend on its sender, so its range applies it once.
 *
 * <p>A part waits for those of lower ranks. So a pass first reads the rank of each batch, and then delivers them in that order.
 */
public final class BatchLogDelivery {
    private static final int MAX_PARALLEL_BATCHES = 8;

    /** The replica, as far as the delivery uses it. */
    public interface Replica {
        RangeKeyspace getKeyspace();

        /** Returns the unfinished batches in log order, or none unless this replica can read them and propose entries. */
        List<BatchLog.Key> listDeliverableBatches();

        /** Passes null to {@code callback} if the record is gone. */
        void loadRecord(BatchLog.Key batch, Consumer<byte @Nullable []> callback);

        void proposeRemoval(BatchLog.Key batch);
    }

    private final Replica replica;
    private final EventLoop loop;
    private final BatchPartSender sender;
    private final Map<BatchLog.Key, @Nullable BatchRank> ranksByBatch = new HashMap<>();
    private final ArrayDeque<BatchLog.Key> waitingBatches = new ArrayDeque<>(0);
    private int runningTaskCount;

    public BatchLogDelivery(Replica replica, EventLoop loop, BatchPartSender sender) {
        this.replica = replica;
        this.loop = loop;
        this.sender = sender;
    }

    /** Starts a pass, unless one is running. */
    public void handleTick() {
        if (runningTaskCount == 0) {
            runningTaskCount = 1;
            loadNextRank();
        }
    }

    private void loadNextRank() {
        List<BatchLog.Key> batches = replica.listDeliverableBatches();
        BatchLog.Key unreadBatch = batches.stream()
                .filter(batch -> !ranksByBatch.containsKey(batch))
                .findFirst()
                .orElse(null);
        if (unreadBatch != null) {
            replica.loadRecord(unreadBatch, record -> {
                ranksByBatch.put(
                        unreadBatch,
                        record == null
                                ? null
                                : BatchLog.decodeParts(record).getFirst().batchRank());
                loadNextRank();
            });
            return;
        }
        batches.stream()
                .sorted(Comparator.comparing(ranksByBatch::get, Comparator.nullsFirst(BatchRank.ORDER)))
                .forEach(waitingBatches::addLast);
        ranksByBatch.clear();
        runningTaskCount = Math.min(batches.size(), MAX_PARALLEL_BATCHES);
        for (int remainingCount = runningTaskCount; remainingCount > 0; remainingCount--) {
            deliverNextBatch();
        }
    }

    private void deliverNextBatch() {
        BatchLog.Key batch = waitingBatches.pollFirst();
        if (batch == null) {
            runningTaskCount--;
            return;
        }
        replica.loadRecord(batch, record -> {
            List<BatchLog.Key> batches = replica.listDeliverableBatches();
            if (record == null || !batches.contains(batch)) {
                loop.execute(this::deliverNextBatch);
                return;
            }
            var _ = sendParts(
                            batch,
                            BatchLog.decodeParts(record),
                            batches.getFirst().index())
                    .thenAccept(areApplied -> loop.execute(() -> {
                        if (areApplied) {
                            replica.proposeRemoval(batch);
                        }
                        deliverNextBatch();
                    }));
        });
    }

    private CompletableFuture<Boolean> sendParts(BatchLog.Key batch, List<PartitionWrite> parts, long lowestIndex) {
        RangeKeyspace keyspace = replica.getKeyspace();
        return IntStream.range(0, parts.size())
                .mapToObj(partIndex -> {
                    PartitionWrite part = parts.get(partIndex);
                    WriteId id = batch.createPartId(keyspace.range(), partIndex, lowestIndex);
                    return sender.sendPart(keyspace.layout().getRange(part.computeToken()), id, part)
                            .handle((_, failure) -> failure == null || isFinal(failure));
                })
                .reduce((left, right) -> left.thenCombine(right, Boolean::logicalAnd))
                .orElseThrow();
    }

    /** Returns whether the part's table was dropped, or release 0.1.0 recorded a refusal that a retry would repeat. */
    private static boolean isFinal(Throwable failure) {
        return failure instanceof RequestException exception
                && (exception.getKind() == RequestException.Kind.STALE_SCHEMA
                        || exception.getKind() == RequestException.Kind.INVALID);
    }
}
