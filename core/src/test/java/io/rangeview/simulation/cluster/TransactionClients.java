package io.rangeview.simulation.cluster;

import static io.rangeview.simulation.serializability.Transaction.ABSENT;
import static io.rangeview.simulation.serializability.TransactionTables.ROUTE_COUNT;
import static io.rangeview.simulation.serializability.TransactionTables.STOP_COUNT;
import static io.rangeview.simulation.serializability.TransactionTables.TABLE_COUNT;

import io.rangeview.coordinator.Database;
import io.rangeview.request.Attempt.Confirmation;
import io.rangeview.request.ConditionResult;
import io.rangeview.request.IssueTime;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.request.ResendHash;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.simulation.SimulatedClock;
import io.rangeview.simulation.Simulator;
import io.rangeview.simulation.serializability.RowId;
import io.rangeview.simulation.serializability.Transaction;
import io.rangeview.simulation.serializability.TransactionHistory;
import io.rangeview.simulation.serializability.TransactionPart;
import io.rangeview.simulation.serializability.TransactionTables;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * The workload on the {@link TransactionTables}: writes, deletes and logged batches with and without conditions, reads of the
 * same rows, column changes and backups. It runs beside the {@link Clients}, and sends through them.
 *
 * <p>A writer has one request at a time, and is replaced after a timeout, because an overtaken write may precede its overtake.
 */
final class TransactionClients {
    private static final long MEAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    private static final long MAX_CLOCK_OFFSET_MICROS = TimeUnit.MILLISECONDS.toMicros(300);

    /** With {@link #MAX_CLOCK_OFFSET_MICROS}, an answer within this time leaves no reason to refuse a timestamp. */
    private static final long TIMELY_ANSWER_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** As in the query layer. Only a read without a key list needs them, because it waits for no stalled batch. */
    private static final int MAX_RESTART_COUNT = 2;

    private static final RowId FILLED_PARTITION = new RowId(1, 0, 0);

    private record Writer(long id, long clockOffsetMicros) {}

    /** @param writer null if the writes have no timestamp */
    private record Attempt(
            Transaction transaction,
            List<TransactionPart> parts,
            List<PartitionWrite> writes,
            Writer writer,
            long startNanos,
            Role role) {}

    private enum Role {
        ONLY,
        /** Its client has lost the connection, and takes the answer of the {@link #RESEND}. */
        ABANDONED,
        RESEND
    }

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final Clients clients;
    private final SplittableRandom random;
    private final TransactionHistory history = new TransactionHistory();
    private final TransactionSnapshots snapshots;
    private final Map<RowId, Integer> lastSeenVersions = new HashMap<>();
    private final Map<RowId, Integer> lastSentVersions = new HashMap<>();
    private final Map<Integer, List<RowId>> partitionsByUnseenBatchId = new HashMap<>();
    private final ArrayDeque<Writer> idleWriters = new ArrayDeque<>();
    private final int routeCount;
    private boolean isStopped;
    private int stopListReadCount;

    TransactionClients(SimulatedCluster cluster, Clients clients, boolean isArchived) {
        this.cluster = cluster;
        this.simulator = cluster.getSimulator();
        this.clients = clients;
        this.random = simulator.getRandom().split();
        this.snapshots = new TransactionSnapshots(cluster, history, isArchived);
        this.routeCount = random.nextInt(2, ROUTE_COUNT + 1);
    }

    void start() {
        simulator.schedule(random.nextLong(2 * MEAN_INTERVAL_NANOS), () -> {
            if (!isStopped) {
                // The requests of a burst meet each other's locks.
                for (int count = random.nextInt(8) == 0 ? 10 : 1; count > 0; count--) {
                    simulator.schedule(random.nextLong(8_000_000), () -> sendRequest(cluster.drawMachine()));
                }
                start();
            }
        });
    }

    void stop() {
        isStopped = true;
    }

    /** Checks every answer, the stored rows and the backups. It adds tables. */
    void checkHistory() {
        snapshots.addStoredRows();
        snapshots.addBackups();
        history.check();
    }

    private void sendRequest(Machine machine) {
        Schema schema = machine.getMetadata().schema();
        if (!clients.canSend(machine) || TransactionTables.findView(schema) == null) {
            return;
        }
        int choice = random.nextInt(1000);
        if (choice < 3) {
            int tableIndex = random.nextInt(TABLE_COUNT);
            new Operator(cluster).changeSchema(latest -> TransactionTables.addOrDropColumn(latest, tableIndex));
        } else if (choice < 5) {
            snapshots.startBackup(machine);
        } else if (choice < 8) {
            writeFillerRows(machine, schema);
        } else if (choice < 50) {
            readView(machine, schema);
        } else if (choice < 400) {
            readPartition(machine, schema, new RowId(random.nextInt(TABLE_COUNT), random.nextInt(routeCount), 0));
        } else {
            List<RowId> partitions = random.ints(0, TABLE_COUNT * routeCount)
                    .distinct()
                    .limit(random.nextInt(3) == 0 ? 1 : random.nextInt(2, 5))
                    .mapToObj(index -> new RowId(index % TABLE_COUNT, index / TABLE_COUNT, 0))
                    .toList();
            startTransaction(machine, schema, partitions, random.nextBoolean());
        }
    }

    private void startTransaction(Machine machine, Schema schema, List<RowId> partitions, boolean isConditional) {
        int partCount = partitions.size();
        long startNanos = simulator.getNowNanos();
        Writer writer = random.nextInt(4) == 0 ? null : takeWriter();
        Transaction transaction = history.startTransaction("write of " + writer + " through " + machine, startNanos);
        List<TransactionPart> parts = new ArrayList<>();
        for (RowId partition : partitions) {
            TransactionPart part = new TransactionPart(transaction, schema, partition, random);
            boolean isTested = isConditional && (parts.isEmpty() || random.nextBoolean());
            if (isTested) {
                part.drawConditions(this::guessVersion);
            }
            if (!isTested || random.nextInt(4) != 0) {
                part.drawOperations();
            }
            parts.add(random.nextInt(parts.size() + 1), part);
        }
        transaction.putWrittenVersions(lastSentVersions);
        if (partCount > 1) {
            partitionsByUnseenBatchId.put(transaction.getId(), partitions);
        }
        WriteTimestamp timestamp = createTimestamp(writer);
        List<PartitionWrite> writes = parts.stream()
                .map(part -> part.createWrite(timestamp, partCount == 1))
                .toList();
        if (writer == null || random.nextInt(10) != 0) {
            sendAttempt(machine, new Attempt(transaction, parts, writes, writer, startNanos, Role.ONLY));
            return;
        }
        List<PartitionWrite> hashedWrites = IntStream.range(0, partCount)
                .mapToObj(index -> writes.get(index)
                        .withResendHash(ResendHash.createHash(writer.id(), timestamp.micros(), random.nextLong())))
                .toList();
        sendAttempt(machine, new Attempt(transaction, parts, hashedWrites, writer, startNanos, Role.ABANDONED));
        simulator.schedule(simulator.drawDelayNanos(100_000, 100_000_000), () -> {
            Machine otherMachine = cluster.drawMachine();
            if (clients.canSend(otherMachine)) {
                cluster.countEvent("resent_transaction");
                sendAttempt(
                        otherMachine, new Attempt(transaction, parts, hashedWrites, writer, startNanos, Role.RESEND));
            }
        });
    }

    private void sendAttempt(Machine machine, Attempt attempt) {
        clients.send(
                machine,
                attempt.writes().getFirst().tableId(),
                attempt.role() + " attempt of " + attempt.transaction(),
                database -> submitAttempt(database, attempt),
                failures -> handleResult(attempt, failures),
                failure -> handleFailure(attempt, failure));
    }

    private static CompletableFuture<Map<Integer, ConditionResult>> submitAttempt(Database database, Attempt attempt) {
        CompletableFuture<Map<Integer, ConditionResult>> result = submitWrites(database, attempt.writes());
        return attempt.role() == Role.ABANDONED
                ? result
                : Clients.answerChallenge(
                        result,
                        () -> submitWrites(
                                database,
                                attempt.writes().stream()
                                        .map(write -> write.withConfirmation(Confirmation.AWAITED))
                                        .toList()));
    }

    /** Returns the results of the parts whose conditions failed. */
    private static CompletableFuture<Map<Integer, ConditionResult>> submitWrites(
            Database database, List<PartitionWrite> writes) {
        if (writes.stream().allMatch(write -> write.conditions() == null)) {
            return database.writeBatch(writes).thenApply(_ -> Map.of());
        }
        return writes.size() == 1
                ? database.writeIf(writes.getFirst())
                        .thenApply(result -> result.isApplied() ? Map.of() : Map.of(0, result))
                : database.writeBatchIf(writes).thenApply(result -> result.failuresByPartIndex());
    }

    private void handleResult(Attempt attempt, Map<Integer, ConditionResult> failuresByPartIndex) {
        Transaction transaction = attempt.transaction();
        boolean isConditional = attempt.writes().stream().anyMatch(write -> write.conditions() != null);
        if (isConditional && attempt.writes().size() > 1) {
            cluster.countEvent(
                    failuresByPartIndex.isEmpty() ? "committed_conditional_batch" : "failed_conditional_batch");
        }
        releaseWriter(attempt);
        partitionsByUnseenBatchId.remove(transaction.getId());
        if (failuresByPartIndex.isEmpty()) {
            history.recordCommit(transaction, simulator.getNowNanos());
            transaction.putWrittenVersions(lastSeenVersions);
        } else if (attempt.role() != Role.ABANDONED) {
            history.recordAbort(transaction, simulator.getNowNanos());
            addFailedConditions(attempt, failuresByPartIndex);
        }
    }

    private void addFailedConditions(Attempt attempt, Map<Integer, ConditionResult> failuresByPartIndex) {
        Transaction reader = history.addReader(
                "failed conditions of #" + attempt.transaction().getId(),
                attempt.startNanos(),
                simulator.getNowNanos());
        for (int index = 0; index < attempt.parts().size(); index++) {
            TransactionPart part = attempt.parts().get(index);
            ConditionResult failure = failuresByPartIndex.get(index);
            if (failure == null) {
                part.getExpectedVersions().forEach((row, version) -> history.addVersion(reader, row, version));
                continue;
            }
            Map<RowId, List<Integer>> writersByRow =
                    TransactionTables.decodeWriters(part.getTableIndex(), failure.rows());
            part.getExpectedVersions().keySet().forEach(row -> addRow(reader, row, writersByRow));
            if (lastSeenVersions
                    .entrySet()
                    .containsAll(part.getExpectedVersions().entrySet())) {
                throw new AssertionError("the conditions of " + attempt.transaction() + " failed on " + writersByRow);
            }
        }
    }

    /** Returns whether {@code failure} is the right answer. */
    private boolean handleFailure(Attempt attempt, RequestException failure) {
        RequestException.Kind kind = failure.getKind();
        if (kind == RequestException.Kind.TIMEOUT) {
            return attempt.role() != Role.ONLY;
        }
        if (attempt.role() == Role.ONLY) {
            history.recordAbort(attempt.transaction(), simulator.getNowNanos());
        }
        releaseWriter(attempt);
        if (isRefusedByPendingDelete(failure) && attempt.transaction().writesPartitionOf(FILLED_PARTITION)) {
            return true;
        }
        if (kind == RequestException.Kind.INVALID) {
            cluster.countEvent("refused_timestamp");
            return attempt.writer() != null
                    && (simulator.getNowNanos() - attempt.startNanos() > TIMELY_ANSWER_NANOS
                            || cluster.getClockFaults().getAllowedErrorMicros() > 0);
        }
        return attempt.writes().stream()
                .anyMatch(write -> isStalePlan(failure, write.tableId(), write.schemaVersion()));
    }

    private void writeFillerRows(Machine machine, Schema schema) {
        PartitionWrite write = new PartitionWrite(
                TransactionTables.findTable(schema, FILLED_PARTITION.tableIndex())
                        .id(),
                schema.version(),
                TransactionTables.encodeKey(FILLED_PARTITION.route()),
                TransactionTables.createFillerRows(),
                WriteTimestamp.NONE,
                true);
        clients.send(
                machine,
                write.tableId(),
                "filler rows",
                database -> database.write(write),
                _ -> cluster.countEvent("filler_rows"),
                failure -> isRefusedByPendingDelete(failure)
                        || isStalePlan(failure, write.tableId(), write.schemaVersion()));
    }

    /** A delete of several steps refuses a write that it would remove. {@code LargeDeleteTest} bounds for how long. */
    private static boolean isRefusedByPendingDelete(RequestException failure) {
        return failure.getKind() == RequestException.Kind.OVERLOADED
                && failure.getMessage().contains("an earlier delete");
    }

    private void readPartition(Machine machine, Schema schema, RowId partition) {
        Table table = TransactionTables.findTable(schema, partition.tableIndex());
        int firstStop = random.nextBoolean() ? RowId.STATIC_STOP : random.nextInt(STOP_COUNT);
        if (random.nextInt(4) == 0) {
            readStopList(machine, schema, table, partition);
            return;
        }
        boolean isWhole = firstStop == RowId.STATIC_STOP;
        int endStop = isWhole ? STOP_COUNT : random.nextInt(firstStop, STOP_COUNT) + 1;
        KeyRange keys = isWhole
                ? KeyRange.ofPrefix(
                        RowKeys.encodePartitionPrefix(table, TransactionTables.encodeKey(partition.route())))
                : TransactionTables.getStopKeys(table, partition.route(), firstStop, endStop);
        sendRead(
                machine,
                schema,
                table,
                keys,
                IntStream.range(firstStop, endStop)
                        .mapToObj(partition::withStop)
                        .toList());
    }

    /** Reads the first and the last stop from one snapshot, with a request for each, as for a clustering {@code IN}. */
    private void readStopList(Machine machine, Schema schema, Table table, RowId partition) {
        List<RowId> rows = List.of(partition.withStop(0), partition.withStop(STOP_COUNT - 1));
        List<ReadRequest> requests = rows.stream()
                .map(row -> TransactionTables.createRead(
                        table,
                        schema.version(),
                        TransactionTables.getStopKeys(table, row.route(), row.stop(), row.stop() + 1)))
                .toList();
        long startNanos = simulator.getNowNanos();
        // A coordinator of release 0.4.0 lists no keys.
        List<KeyRange> snapshotKeys = stopListReadCount++ % 2 == 0
                ? requests.stream().map(ReadRequest::keys).toList()
                : List.of();
        String description = "read of two stops of " + table.name() + " through " + machine;
        clients.send(
                machine,
                table.id(),
                description,
                database -> readInOneSnapshot(
                        database, requests, snapshotKeys, snapshotKeys.isEmpty() ? MAX_RESTART_COUNT : 0),
                results -> {
                    if (cluster.wasDamagedSince(startNanos)) {
                        return;
                    }
                    cluster.countEvent("stop_list_read");
                    Map<RowId, List<Integer>> writersByRow = TransactionTables.decodeWriters(
                            partition.tableIndex(),
                            results.stream()
                                    .flatMap(
                                            result -> TransactionTables.splitRows(requests.getFirst(), result).stream())
                                    .toList());
                    rows.forEach(row -> writersByRow.putIfAbsent(row, List.of()));
                    addRead(description, false, startNanos, writersByRow);
                },
                failure -> isStalePlan(failure, table.id(), schema.version()));
    }

    /** Starts again up to {@code restartCount} times if the second request meets locked rows while a member is stopped. */
    private CompletableFuture<List<ReadResult>> readInOneSnapshot(
            Database database, List<ReadRequest> requests, List<KeyRange> snapshotKeys, int restartCount) {
        return database.read(requests.getFirst()
                        .withSnapshots(SnapshotRetention.ALWAYS, List.of())
                        .withSubranges(snapshotKeys))
                .thenCompose(first -> database.read(
                                requests.getLast().withSnapshots(SnapshotRetention.NEVER, first.snapshotIds()))
                        .whenComplete((_, _) -> database.releaseSnapshots(first.snapshotIds()))
                        .thenApply(last -> List.of(first, last))
                        .exceptionallyCompose(failure -> restartCount > 0
                                        && String.valueOf(failure.getMessage()).contains("has locked rows")
                                        && hasStoppedMember()
                                ? readInOneSnapshot(database, requests, snapshotKeys, restartCount - 1)
                                : CompletableFuture.failedFuture(failure)));
    }

    private boolean hasStoppedMember() {
        return cluster.getLatestMetadata().members().stream()
                .anyMatch(member -> cluster.getMachines().stream()
                        .noneMatch(machine ->
                                machine.isRunning() && machine.getDisk().getNodeId() == member.getId()));
    }

    private void readView(Machine machine, Schema schema) {
        Table view = TransactionTables.findView(schema);
        int stop = random.nextInt(STOP_COUNT);
        KeyRange keys = KeyRange.ofPrefix(RowKeys.encodeRowKey(view, TransactionTables.encodeKey(stop), List.of()));
        sendRead(
                machine,
                schema,
                view,
                keys,
                IntStream.range(0, routeCount)
                        .mapToObj(route -> new RowId(0, route, stop))
                        .toList());
    }

    private void sendRead(Machine machine, Schema schema, Table table, KeyRange keys, List<RowId> coveredRows) {
        ReadRequest request = TransactionTables.createRead(table, schema.version(), keys);
        long startNanos = simulator.getNowNanos();
        String description = "read of " + table.name() + " through " + machine;
        clients.send(
                machine,
                table.id(),
                description,
                database -> database.read(request),
                result -> {
                    if (cluster.wasDamagedSince(startNanos)) {
                        return;
                    }
                    cluster.countEvent("transaction_read");
                    Map<RowId, List<Integer>> writersByRow = TransactionTables.decodeWriters(
                            coveredRows.getFirst().tableIndex(), TransactionTables.splitRows(request, result));
                    if (result.remainingKeys() == null) {
                        coveredRows.forEach(row -> writersByRow.putIfAbsent(row, List.of()));
                    }
                    addRead(description, table.isView(), startNanos, writersByRow);
                },
                failure -> isStalePlan(failure, table.id(), schema.version()));
    }

    /** Each row counts as a read of its own in a view, whose rows come from several base ranges. */
    private void addRead(String description, boolean isView, long startNanos, Map<RowId, List<Integer>> writersByRow) {
        Transaction reader = null;
        for (RowId row : writersByRow.keySet()) {
            if (reader == null || isView) {
                reader = history.addReader(description, startNanos, simulator.getNowNanos());
            }
            addRow(reader, row, writersByRow);
        }
    }

    private void addRow(Transaction reader, RowId row, Map<RowId, List<Integer>> writersByRow) {
        List<Integer> writerIds = writersByRow.getOrDefault(row, List.of());
        history.addRow(reader, row, writerIds);
        lastSeenVersions.put(row, writerIds.isEmpty() ? ABSENT : writerIds.getLast());
        writerIds.forEach(this::followUnansweredBatch);
    }

    /** Once a read has seen a part of a batch, every later request must follow all parts, also in rows that the batch has not locked. */
    private void followUnansweredBatch(int transactionId) {
        for (RowId partition :
                Objects.requireNonNullElse(partitionsByUnseenBatchId.remove(transactionId), List.<RowId>of())) {
            simulator.schedule(1, () -> {
                Machine machine = cluster.drawMachine();
                Schema schema = machine.getMetadata().schema();
                if (!isStopped && clients.canSend(machine) && TransactionTables.findView(schema) != null) {
                    cluster.countEvent("request_after_partial_batch");
                    if (random.nextBoolean()) {
                        startTransaction(machine, schema, List.of(partition), false);
                    } else {
                        readPartition(machine, schema, partition);
                    }
                }
            });
        }
    }

    /** A version that is still in flight can make a condition fail first and hold later. */
    private int guessVersion(RowId row) {
        return (random.nextInt(6) == 0 ? lastSentVersions : lastSeenVersions).getOrDefault(row, ABSENT);
    }

    private boolean isStalePlan(RequestException failure, int tableId, long schemaVersion) {
        return failure.getKind() == RequestException.Kind.STALE_SCHEMA
                && cluster.getLatestMetadata().schema().isPlanStale(tableId, schemaVersion);
    }

    private Writer takeWriter() {
        return idleWriters.isEmpty()
                ? new Writer(
                        random.nextLong(1, Long.MAX_VALUE),
                        random.nextLong(-MAX_CLOCK_OFFSET_MICROS, MAX_CLOCK_OFFSET_MICROS))
                : idleWriters.removeFirst();
    }

    private void releaseWriter(Attempt attempt) {
        if (attempt.writer() != null && attempt.role() == Role.ONLY) {
            idleWriters.addLast(attempt.writer());
        }
    }

    private WriteTimestamp createTimestamp(Writer writer) {
        long nowMicros = SimulatedClock.START_WALL_CLOCK_MICROS + simulator.getNowNanos() / 1000;
        return writer == null
                ? WriteTimestamp.NONE
                : WriteGenerator.createDriverTimestamp(nowMicros + writer.clockOffsetMicros(), writer.id(), nowMicros)
                        .withIssueTime(new IssueTime(nowMicros, 500));
    }
}
