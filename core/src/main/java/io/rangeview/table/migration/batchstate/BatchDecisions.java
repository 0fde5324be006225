package io.rangeview.table.migration.batchstate;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.LongPredicate;

/** The ids of the batches that a range is delivering, and of the latest that it has aborted. It is replicated state. */
public final class BatchDecisions implements Encodable {
    /** A coordinator that pauses for more aborts can still log its batch, which then takes effect out of order. */
    private static final int MAX_ABORTED_COUNT = 4096;

    /** Also holds finished batches, until they outnumber the others. */
    private final Map<Long, Long> logIndexesByBatchId = new LinkedHashMap<>();

    private final SequencedSet<Long> abortedBatchIds = new LinkedHashSet<>();

    public boolean isAborted(long batchId) {
        return abortedBatchIds.contains(batchId);
    }

    public boolean isPending(long batchId, LongPredicate isPendingLogIndex) {
        Long logIndex = logIndexesByBatchId.get(batchId);
        return logIndex != null && isPendingLogIndex.test(logIndex);
    }

    public void addDecision(BatchDecision decision, int pendingCount, LongPredicate isPendingLogIndex) {
        if (logIndexesByBatchId.size() > 2 * pendingCount) {
            logIndexesByBatchId.values().removeIf(logIndex -> !isPendingLogIndex.test(logIndex));
        }
        putDecision(decision);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        List<BatchDecision> decisions = new ArrayList<>();
        logIndexesByBatchId.forEach((batchId, logIndex) -> decisions.add(new BatchDecision(batchId, logIndex)));
        abortedBatchIds.forEach(batchId -> decisions.add(new BatchDecision(batchId, BatchDecision.ABORTED)));
        writer.writeList(decisions, BatchDecision::writeTo);
    }

    public void readDecisions(ByteReader reader) {
        reader.readList(BatchDecision::readFrom).forEach(this::putDecision);
    }

    private void putDecision(BatchDecision decision) {
        if (decision.logIndex() != BatchDecision.ABORTED) {
            logIndexesByBatchId.put(decision.batchId(), decision.logIndex());
        } else if (abortedBatchIds.add(decision.batchId()) && abortedBatchIds.size() > MAX_ABORTED_COUNT) {
            abortedBatchIds.removeFirst();
        }
    }
}
