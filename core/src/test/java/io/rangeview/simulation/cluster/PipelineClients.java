package io.rangeview.simulation.cluster;

import io.rangeview.codec.ByteReader;
import io.rangeview.coordinator.Database;
import io.rangeview.request.Attempt;
import io.rangeview.request.Condition;
import io.rangeview.request.ConditionResult;
import io.rangeview.request.ConditionalBatchResult;
import io.rangeview.request.Conditions;
import io.rangeview.request.IssueTime;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedClock;
import io.rangeview.simulation.Simulator;
import io.rangeview.table.transaction.SerialOrderSearch;
import io.rangeview.table.transaction.SerialOrderSearch.CellId;
import io.rangeview.table.transaction.SerialOrderSearch.Operation;
import io.rangeview.table.transaction.SerialOrderSearch.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Short episodes on new rows. One client with the client jar issues several writes and batches at once, whose attempts are delayed and
 * duplicated on their way to different nodes, while other clients write and test the same rows. {@link SerialOrderSearch} checks each episode.
 */
final class PipelineClients {
    private static final long MEAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
    private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
    private static final long MAX_CLOCK_OFFSET_MICROS = TimeUnit.MILLISECONDS.toMicros(300);
    private static final int PARTITION_COUNT = 3;
    private static final int ROW_COUNT = 2;
    private static final String KEYSPACE = "pipelines";
    private static final Column KEY = new Column(0, "route", ScalarType.INT, ColumnKind.PARTITION_KEY, false);
    private static final Column STOP = new Column(1, "stop", ScalarType.INT, ColumnKind.CLUSTERING, false);
    private static final Column DEPOT = new Column(2, "depot", ScalarType.TEXT, ColumnKind.REGULAR, false);
    private static final Column NOTE = new Column(3, "note", ScalarType.TEXT, ColumnKind.REGULAR, false);

    private record Episode(int firstPartition, boolean hasOtherClients, List<Operation> operations) {}

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final Clients clients;
    private final SplittableRandom random;
    private final List<Episode> episodes = new ArrayList<>();
    private boolean isStopped;

    PipelineClients(SimulatedCluster cluster, Clients clients) {
        this.cluster = cluster;
        this.simulator = cluster.getSimulator();
        this.clients = clients;
        this.random = simulator.getRandom().split();
    }

    static Schema addTable(Schema schema) {
        List<Keyspace> keyspaces = new ArrayList<>(schema.keyspaces());
        keyspaces.add(new Keyspace(KEYSPACE, Map.of(), true));
        return schema.withKeyspaces(keyspaces)
                .withTable(new Table(
                        schema.nextTableId(),
                        KEYSPACE,
                        "stops",
                        List.of(KEY),
                        List.of(STOP),
                        List.of(DEPOT, NOTE),
                        Map.of(),
                        null));
    }

    void start() {
        simulator.schedule(random.nextLong(2 * MEAN_INTERVAL_NANOS), () -> {
            if (!isStopped) {
                startEpisode();
                start();
            }
        });
    }

    void stop() {
        isStopped = true;
    }

    /** Reads the rows of every episode. The cluster must be available. */
    void checkEpisodes() {
        for (Episode episode : episodes) {
            Map<CellId, String> storedValues = new HashMap<>();
            List<Integer> readPartitions = new ArrayList<>();
            for (int index = 0; index < PARTITION_COUNT; index++) {
                readPartition(episode.firstPartition() + index, storedValues, readPartitions);
            }
            simulator.runUntil(() -> readPartitions.size() == PARTITION_COUNT, Duration.ofSeconds(2));
            if (readPartitions.size() < PARTITION_COUNT) {
                continue;
            }
            cluster.countEvent("checked_episode");
            if (!new SerialOrderSearch(episode.operations(), storedValues).hasSerialOrder()) {
                throw new AssertionError("no serial order gives " + storedValues
                        + episode.operations().stream()
                                .map(operation -> "\n  " + operation)
                                .collect(Collectors.joining()));
            }
        }
    }

    private void startEpisode() {
        Episode episode = new Episode(PARTITION_COUNT * episodes.size(), random.nextInt(4) != 0, new ArrayList<>());
        episodes.add(episode);
        long client = random.nextLong(1, Long.MAX_VALUE);
        long offsetMicros = random.nextLong(-MAX_CLOCK_OFFSET_MICROS, MAX_CLOCK_OFFSET_MICROS);
        for (int index = random.nextInt(3, 5); index > 0; index--) {
            simulator.schedule(10_000L * index, () -> issueWrite(episode, client, offsetMicros, false));
        }
        for (int count = episode.hasOtherClients() ? random.nextInt(1, 4) : 0; count > 0; count--) {
            simulator.schedule(
                    random.nextLong(MAX_DELAY_NANOS),
                    () -> issueWrite(
                            episode,
                            random.nextLong(1, Long.MAX_VALUE),
                            random.nextLong(-MAX_CLOCK_OFFSET_MICROS, MAX_CLOCK_OFFSET_MICROS),
                            random.nextInt(3) == 0));
        }
    }

    private void issueWrite(Episode episode, long client, long offsetMicros, boolean hasCondition) {
        boolean isDelete = !hasCondition && random.nextInt(8) == 0;
        List<CellId> cells = new ArrayList<>();
        for (int index : random.ints(0, PARTITION_COUNT)
                .distinct()
                .limit(random.nextInt(1, 3))
                .toArray()) {
            for (int row : random.ints(0, ROW_COUNT)
                    .distinct()
                    .limit(random.nextInt(4) == 0 ? ROW_COUNT : 1)
                    .toArray()) {
                for (int column : random.ints(DEPOT.id(), NOTE.id() + 1)
                        .distinct()
                        .limit(isDelete ? 2 : random.nextInt(1, 3))
                        .toArray()) {
                    cells.add(new CellId(episode.firstPartition() + index, row, column));
                }
            }
        }
        List<Operation> operations = episode.operations();
        Operation operation =
                new Operation(client, isDelete ? null : "w" + operations.size(), cells, simulator.getNowNanos());
        if (hasCondition) {
            operation.testedCell = cells.getFirst();
            operation.expectedValue = random.nextBoolean() ? null : "w" + random.nextInt(operations.size() + 1);
        }
        operations.add(operation);
        long micros = getTrueMicros() + offsetMicros;
        for (int count = random.nextInt(4) == 0 ? 2 : 1; count > 0; count--) {
            long delayNanos = random.nextBoolean() ? random.nextLong(MAX_DELAY_NANOS) : 0;
            simulator.schedule(delayNanos, () -> sendAttempt(episode, operation, micros, Attempt.Confirmation.NONE));
        }
    }

    private void sendAttempt(Episode episode, Operation operation, long micros, Attempt.Confirmation confirmation) {
        Machine machine = cluster.drawMachine();
        Schema schema = machine.getMetadata().schema();
        Table table = schema.findTable(KEYSPACE, "stops");
        if (!clients.canSend(machine) || table == null) {
            return;
        }
        // No node can see the delay.
        WriteTimestamp timestamp = WriteTimestamp.ofDriver(micros, operation.client)
                .withIssueTime(IssueTime.createMonotonic(getTrueMicros()))
                .withAttempt(new Attempt(operation.client, micros, Attempt.Declaration.MONOTONIC, false, confirmation));
        List<PartitionWrite> writes = operation.cells.stream()
                .map(CellId::partition)
                .distinct()
                .map(partition -> createWrite(table, schema.version(), operation, partition, timestamp))
                .toList();
        clients.send(
                machine,
                table.id(),
                "pipelined write " + operation,
                database -> submitWrites(database, writes),
                isApplied -> {
                    if (operation.outcome == Outcome.PENDING) {
                        operation.outcome = isApplied ? Outcome.APPLIED : Outcome.CONDITION_FAILED;
                        operation.answerStep = simulator.getNowNanos();
                    }
                },
                failure -> handleFailure(episode, operation, micros, failure));
    }

    /** Returns whether {@code failure} is a right answer. As a driver does, the client takes the first, and answers a challenge. */
    private boolean handleFailure(Episode episode, Operation operation, long micros, RequestException failure) {
        boolean isChallenge = failure.getCode() == RequestException.Code.UNCONFIRMED_ATTEMPT;
        boolean isRefusal = failure.getKind() == RequestException.Kind.INVALID;
        if (operation.outcome == Outcome.PENDING && isChallenge) {
            sendAttempt(episode, operation, micros, Attempt.Confirmation.AWAITED);
        } else if (operation.outcome == Outcome.PENDING) {
            operation.outcome = isRefusal ? Outcome.REFUSED : Outcome.UNKNOWN;
        }
        if (isRefusal) {
            cluster.countEvent("refused_late_write");
        }
        return isChallenge
                || (isRefusal && episode.hasOtherClients())
                || failure.getCode() == RequestException.Code.EARLIER_ATTEMPT;
    }

    private static PartitionWrite createWrite(
            Table table, long schemaVersion, Operation operation, int partition, WriteTimestamp timestamp) {
        List<RowOperation> rows = new ArrayList<>();
        for (CellId cell : operation.cells) {
            List<byte[]> clustering = List.of(Values.encodeInt(cell.row()));
            if (cell.partition() == partition && operation.value != null) {
                rows.add(new RowOperation.Upsert(
                        clustering,
                        false,
                        List.of(new RowOperation.Assignment(cell.column(), Values.encodeText(operation.value))),
                        List.of(),
                        0));
            } else if (cell.partition() == partition && cell.column() == DEPOT.id()) {
                rows.add(new RowOperation.DeleteRow(clustering));
            }
        }
        PartitionWrite write = new PartitionWrite(
                table.id(), schemaVersion, List.of(Values.encodeInt(partition)), rows, timestamp, false);
        CellId tested = operation.testedCell;
        if (tested == null || tested.partition() != partition) {
            return write;
        }
        byte[] expected = operation.expectedValue == null ? null : Values.encodeText(operation.expectedValue);
        Condition condition = new Condition.ColumnMatches(
                List.of(Values.encodeInt(tested.row())),
                tested.column(),
                null,
                io.rangeview.schema.Operator.EQUAL,
                Collections.singletonList(expected));
        return write.withConditions(new Conditions(List.of(condition), List.of(tested.column())));
    }

    private static CompletableFuture<Boolean> submitWrites(Database database, List<PartitionWrite> writes) {
        if (writes.getFirst().conditions() == null) {
            return database.writeBatch(writes).thenApply(_ -> true);
        }
        return writes.size() == 1
                ? database.writeIf(writes.getFirst()).thenApply(ConditionResult::isApplied)
                : database.writeBatchIf(writes).thenApply(ConditionalBatchResult.APPLIED::equals);
    }

    private void readPartition(int partition, Map<CellId, String> storedValues, List<Integer> readPartitions) {
        Machine machine = cluster.drawMachine();
        Schema schema = machine.getMetadata().schema();
        Table table = schema.findTable(KEYSPACE, "stops");
        KeyRange keys = KeyRange.ofPrefix(RowKeys.encodePartitionPrefix(table, List.of(Values.encodeInt(partition))));
        List<ReadRequest.Selector> selectors = List.of(STOP, DEPOT, NOTE).stream()
                .map(column -> new ReadRequest.Selector(column.id(), false))
                .toList();
        ReadRequest request =
                new ReadRequest(table.id(), schema.version(), keys, false, selectors, ROW_COUNT + 1, false);
        clients.send(
                machine,
                table.id(),
                "read of pipelined partition " + partition,
                database -> database.read(request),
                result -> {
                    for (ByteReader reader = new ByteReader(result.rows()); reader.hasRemaining(); ) {
                        int row = (int) Values.decodeInteger(reader.readRaw(reader.readInt()));
                        for (Column column : List.of(DEPOT, NOTE)) {
                            int length = reader.readInt();
                            if (length >= 0) {
                                storedValues.put(
                                        new CellId(partition, row, column.id()),
                                        Values.decodeText(reader.readRaw(length)));
                            }
                        }
                    }
                    if (result.remainingKeys() == null) {
                        readPartitions.add(partition);
                    }
                },
                _ -> false);
    }

    private long getTrueMicros() {
        return SimulatedClock.START_WALL_CLOCK_MICROS + TimeUnit.NANOSECONDS.toMicros(simulator.getNowNanos());
    }
}
