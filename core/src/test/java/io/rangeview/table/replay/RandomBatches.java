package io.rangeview.table.replay;

import io.rangeview.request.BatchRank;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.table.apply.Format4Ranks;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.changelog.WriteOutcome;
import io.rangeview.table.command.Command;
import io.rangeview.table.migration.batchrecord.BatchLog;
import io.rangeview.table.migration.batchstate.LoggedBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Proposes the entries of logged batches: checks, the batch, its parts and its removal, or its abort. Some never finish. */
final class RandomBatches {
    private static final int MAX_ATTEMPT_COUNT = 4;

    private final LogRecorder recorder;
    private final Random random;
    private final RandomClients clients;
    private long batchCount;

    RandomBatches(LogRecorder recorder, Random random, RandomClients clients) {
        this.recorder = recorder;
        this.random = random;
        this.clients = clients;
    }

    void submitBatch(List<PartitionWrite> writes) {
        WriteTimestamp timestamp = writes.getFirst().timestamp();
        LoggedBatch batch = new LoggedBatch(
                writes.stream().map(write -> write.toBatchPart(timestamp)).toList());
        long resendHash = clients.drawResendHash(timestamp);
        checkParts(batch, resendHash);
        if (resendHash != 0 && random.nextInt(3) == 0) {
            recorder.scheduleTask(clients.drawDelayMicros(), () -> checkParts(batch, resendHash));
        }
    }

    private void checkParts(LoggedBatch unrankedBatch, long resendHash) {
        BatchRank rank = recorder.hasFormat4()
                ? Format4Ranks.createInitialRank(
                        unrankedBatch.parts().getFirst().timestamp(), ++batchCount, 0)
                : null;
        LoggedBatch batch = Format4Ranks.rankBatch(unrankedBatch, rank);
        List<WriteOutcome> outcomes = new ArrayList<>();
        for (PartitionWrite part : batch.parts()) {
            EncodedWrite check = EncodedWrite.create(WriteKind.BATCH_CHECK, part);
            clients.sendRequest(clients.createWriteId(0), check, MAX_ATTEMPT_COUNT, outcome -> {
                outcomes.add(outcome);
                if (outcomes.size() == batch.parts().size() && random.nextInt(25) != 0) {
                    decideBatch(batch, rank, outcomes, resendHash);
                }
            });
        }
        if (rank != null && random.nextInt(6) == 0) {
            EncodedWrite abort = new EncodedWrite(WriteKind.BATCH_ABORT, 0, rank.toBytes());
            clients.sendRequest(clients.createWriteId(0), abort, 1, outcome -> {
                if (outcome.currentRows() == null && random.nextBoolean()) {
                    cancelParts(batch);
                }
            });
        }
    }

    private void decideBatch(LoggedBatch batch, BatchRank initialRank, List<WriteOutcome> outcomes, long resendHash) {
        if (outcomes.stream().anyMatch(outcome -> outcome == null || outcome.failure() != null)) {
            cancelParts(batch);
            return;
        }
        BatchRank rank = initialRank == null
                ? null
                : outcomes.stream()
                        .map(outcome -> Format4Ranks.addCheckResult(initialRank, outcome.currentRows()))
                        .max(BatchRank.ORDER)
                        .orElseThrow();
        if (rank != null
                && outcomes.stream()
                        .anyMatch(outcome -> Format4Ranks.exceedsCheckResult(rank, outcome.currentRows()))) {
            cancelParts(batch);
            return;
        }
        EncodedWrite write = new EncodedWrite(
                WriteKind.BATCH_LOG,
                batch.parts().stream()
                        .mapToLong(PartitionWrite::schemaVersion)
                        .max()
                        .orElseThrow(),
                Format4Ranks.rankBatch(batch, rank).toBytes());
        WriteId id = clients.createWriteId(resendHash);
        clients.sendRequest(id, write, 1, outcome -> {
            if (random.nextInt(5) == 0) {
                clients.sendRequest(id, write, 1, _ -> {});
            }
            List<BatchLog.Key> keys = recorder.getPendingWork().batches();
            if (!keys.isEmpty() && keys.getLast().index() == recorder.getRange().getAppliedIndex()) {
                deliverParts(keys.getLast(), Format4Ranks.rankBatch(batch, rank));
            } else {
                cancelParts(batch);
            }
        });
    }

    private void deliverParts(BatchLog.Key key, LoggedBatch batch) {
        List<PartitionWrite> parts = BatchLog.decodeParts(BatchLog.encodeRecord(recorder.getNowMicros(), batch));
        List<WriteOutcome> outcomes = new ArrayList<>();
        for (int partIndex = 0; partIndex < parts.size(); partIndex++) {
            PartitionWrite part = parts.get(partIndex);
            WriteKind kind = part.timestamp().isFormat1() ? WriteKind.VERSION_1_BATCH_PART : WriteKind.BATCH_PART;
            long lowestIndex = recorder.getPendingWork().batches().getFirst().index();
            WriteId id = key.createPartId(0, partIndex, lowestIndex);
            EncodedWrite write = EncodedWrite.create(kind, part);
            if (random.nextInt(10) == 0) {
                clients.sendRequest(id, write, 1, _ -> {});
            }
            clients.sendRequest(id, write, MAX_ATTEMPT_COUNT, outcome -> {
                outcomes.add(outcome);
                if (outcomes.size() == parts.size()) {
                    do {
                        recorder.appendEntry(Command.encodeFinishBatch(recorder.getNowMicros(), key.index()));
                    } while (random.nextInt(20) == 0);
                }
            });
        }
    }

    private void cancelParts(LoggedBatch batch) {
        for (PartitionWrite part : batch.parts()) {
            if (part.batchRank() != null && random.nextInt(10) != 0) {
                EncodedWrite emptyPart = EncodedWrite.create(WriteKind.BATCH_PART, part.withoutOperations());
                clients.sendRequest(clients.createWriteId(0), emptyPart, 1, _ -> {});
            }
        }
    }
}
