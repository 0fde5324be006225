package io.rangeview.table.state;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.table.migration.batchstate.BatchDecision;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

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

    public boolean isPending(long batchId, PendingWork pendingWork) {
        Long logIndex = logIndexesByBatchId.get(batchId);
        return logIndex != null && pendingWork.findBatch(logIndex) != null;
    }

    void addDecision(BatchDecision decision, PendingWork pendingWork) {
        if (logIndexesByBatchId.size() > 2 * pendingWork.getBatchCount()) {
            logIndexesByBatchId.values().removeIf(logIndex -> pendingWork.findBatch(logIndex) == null);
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

    void readDecisions(ByteReader reader) {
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
