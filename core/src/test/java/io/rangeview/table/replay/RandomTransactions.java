package io.rangeview.table.replay;

import io.rangeview.request.PartitionWrite;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.request.transaction.Decision;
import io.rangeview.request.transaction.PartId;
import io.rangeview.request.transaction.Position;
import io.rangeview.request.transaction.TransactionId;
import io.rangeview.request.transaction.TransactionRequest;
import io.rangeview.request.transaction.Vote;
import io.rangeview.table.changelog.WriteOutcome;
import io.rangeview.table.command.Command;
import io.rangeview.table.transaction.Intent;
import io.rangeview.table.transaction.IntentTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** Proposes the entries of transactions: prepares, confirmations, the decision, and commits or aborts. Some are resolved by another node meanwhile. */
final class RandomTransactions {
    private static final int MAX_ATTEMPT_COUNT = 3;
    private static final long RESOLUTION_DELAY_MICROS = 8192 * RandomClients.TICK_MICROS;

    private final LogRecorder recorder;
    private final Random random;
    private final RandomClients clients;
    private long transactionCount;

    RandomTransactions(LogRecorder recorder, Random random, RandomClients clients) {
        this.recorder = recorder;
        this.random = random;
        this.clients = clients;
    }

    void submitTransaction(List<PartitionWrite> parts) {
        TransactionId id = new TransactionId(1, ++transactionCount, recorder.getNowMicros(), 0);
        List<Vote> votes = new ArrayList<>();
        for (int index = 0; index < parts.size(); index++) {
            sendRequest(
                    new TransactionRequest.Prepare(new PartId(id, index), recorder.getNowMicros(), parts.get(index)),
                    0,
                    outcome -> {
                        if (outcome != null && outcome.failure() == null && outcome.currentRows() != null) {
                            votes.add(Vote.fromResult(outcome.currentRows()));
                            if (votes.size() == parts.size() && votes.stream().noneMatch(Vote::isFenced)) {
                                reserveRank(
                                        id,
                                        parts,
                                        votes.stream().reduce(Vote::mergeVote).orElseThrow());
                            }
                        }
                    });
        }
        recorder.scheduleTask(
                random.nextInt(6) == 0 ? clients.drawDelayMicros() : RESOLUTION_DELAY_MICROS,
                () -> resolveTransaction(id, parts.size()));
    }

    /** Does what a leader does for intents that remain: it runs one, or resolves its transaction if that is old. */
    void advanceIntents() {
        List<Intent> intents = List.copyOf(getIntents().getIntents());
        if (intents.isEmpty()) {
            return;
        }
        Intent intent = intents.get(random.nextInt(intents.size()));
        if (intent.isUndecided()
                && intent.getPartId().transactionId().initialRank()
                        < recorder.getNowMicros() - RESOLUTION_DELAY_MICROS) {
            resolveTransaction(intent.getPartId().transactionId(), 2);
        } else {
            recorder.appendEntry(Command.encodeRunIntent(recorder.getNowMicros(), intent.partition(), 0));
        }
    }

    private void reserveRank(TransactionId id, List<PartitionWrite> parts, Vote vote) {
        if (vote.contention() == Vote.Contention.NONE) {
            confirmParts(id, parts, vote);
            return;
        }
        for (int index = 0; vote.contention() == Vote.Contention.BLOCKED && index < parts.size(); index++) {
            appendRequest(new TransactionRequest.Await(new PartId(id, index)));
        }
        sendRequest(new TransactionRequest.ReserveRank(id, vote.rank()), 0, outcome -> {
            if (outcome != null && outcome.currentRows() != null) {
                confirmParts(id, parts, vote.mergeVote(Vote.fromResult(outcome.currentRows())));
            }
        });
    }

    private void confirmParts(TransactionId id, List<PartitionWrite> parts, Vote vote) {
        Position position = new Position(vote.rank(), vote.timeMicros());
        for (int index = 0; index < parts.size(); index++) {
            PartId partId = new PartId(id, index);
            appendRequest(new TransactionRequest.Confirm(partId, position));
            Intent part = getIntents().findPart(partId);
            if (part == null || part.awaitsEvaluation()) {
                return;
            }
        }
        WriteTimestamp timestamp = parts.getFirst().timestamp();
        TransactionRequest decision = parts.getFirst().conditions() != null && random.nextBoolean()
                ? new TransactionRequest.Reject(id, timestamp)
                : new TransactionRequest.Decide(
                        new Decision(id, position, Collections.nCopies(parts.size(), 0)), timestamp);
        sendRequest(decision, clients.drawResendHash(timestamp), _ -> resolveTransaction(id, parts.size()));
    }

    private void resolveTransaction(TransactionId id, int partCount) {
        appendRequest(new TransactionRequest.Resolve(id));
        Decision decision = getIntents().findDecision(id);
        for (int index = 0; index < partCount; index++) {
            PartId partId = new PartId(id, index);
            appendRequest(
                    decision == null
                            ? new TransactionRequest.Abort(partId)
                            : new TransactionRequest.Commit(partId, decision.position()));
        }
        if (decision != null) {
            sendRequest(new TransactionRequest.Forget(id), 0, _ -> {});
        }
    }

    private IntentTable getIntents() {
        return recorder.getRange().getState().getIntents();
    }

    private void appendRequest(TransactionRequest request) {
        clients.appendWrite(clients.createWriteId(0), request.toEncodedWrite());
    }

    private void sendRequest(TransactionRequest request, long resendHash, Consumer<WriteOutcome> callback) {
        clients.sendRequest(clients.createWriteId(resendHash), request.toEncodedWrite(), MAX_ATTEMPT_COUNT, callback);
    }
}
