package io.rangeview.table.replay;

import static io.rangeview.table.replay.RandomClients.TICK_MICROS;

import io.rangeview.request.EncodedWrite;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.apply.RowRestorer;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.command.Command;
import io.rangeview.table.command.RestoredRows;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.LargeCells;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.RowStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Generates the logs of {@link RecordedLogTest} from fixed seeds. {@code scripts/record-version} runs it. */
public final class LogGenerator {
    private static final List<String> ALL_COLUMNS =
            List.of("depot", "depot", "note", "truck", "tags", "fees", "events", "events", "size", "crew");
    private static final List<String> SCALAR_COLUMNS = List.of("depot", "note", "note", "truck");
    private static final List<String> LIST_COLUMNS = List.of("events", "events", "events", "crew", "depot");
    private static final int ROUTE_COUNT = 3;
    private static final int LARGE_PARTITION_ROW_COUNT = 1100;
    private static final long PURGE_DELAY_MICROS = TimeUnit.DAYS.toMicros(11);

    private final LogRecorder recorder = new LogRecorder();
    private final Random random;
    private final RandomSchema schema;
    private final RandomOperations operations;
    private final RandomClients clients;
    private final RandomBatches batches;
    private final RandomTransactions transactions;
    private int batchPercent = 8;
    private int copyInterval = 15;
    private int schemaChangeInterval = 150;

    private LogGenerator(long seed, EntryFormat format, List<String> columnNames, int writerCount) {
        recorder.setFormat(format);
        random = new Random(seed);
        schema = new RandomSchema(
                recorder, random, format == EntryFormat.FORMAT_3 && seed % 2 == 1 ? 1 : Table.FORMAT_VERSION);
        operations = new RandomOperations(random, schema, columnNames);
        clients = new RandomClients(recorder, random, schema, writerCount);
        batches = new RandomBatches(recorder, random, clients);
        transactions = new RandomTransactions(recorder, random, clients);
    }

    /** Writes the recording to the file {@code arguments[0]}. */
    public static void main(String[] arguments) throws IOException {
        EntryFormat current = EntryFormat.CURRENT;
        List<RecordedLog> logs = List.of(
                new LogGenerator(1, EntryFormat.FORMAT_3, ALL_COLUMNS, 6)
                        .generateUpgrade("upgrade from format 1", true),
                new LogGenerator(2, EntryFormat.FORMAT_3, ALL_COLUMNS, 4)
                        .generateUpgrade("upgrade from format 3", false),
                new LogGenerator(17, EntryFormat.FORMAT_4, ALL_COLUMNS, 4)
                        .generateUpgrade("upgrade from format 4", false),
                new LogGenerator(18, EntryFormat.FORMAT_5, ALL_COLUMNS, 4)
                        .generateUpgrade("upgrade from format 5", false),
                new LogGenerator(19, current, SCALAR_COLUMNS, 1).generateCounters("counters"),
                new LogGenerator(3, current, ALL_COLUMNS, 6).generateWrites("all columns", 8, 2000),
                new LogGenerator(4, current, SCALAR_COLUMNS, 2).generateWrites("scalars", 5, 1000),
                new LogGenerator(5, current, LIST_COLUMNS, 2).generateWrites("lists", 5, 1800),
                new LogGenerator(14, current, List.of("events"), 3).generateWrites("one list", 3, 1500),
                new LogGenerator(15, current, List.of("depot", "tags"), 2).generateCopies("copies"),
                new LogGenerator(16, current, List.of("events"), 2).generateCopies("copies of lists"),
                new LogGenerator(6, current, SCALAR_COLUMNS, 4).generateWrites("batches", 50, 700),
                new LogGenerator(7, current, LIST_COLUMNS, 2).generateWrites("batches of lists", 40, 600),
                new LogGenerator(12, current, List.of("depot", "note"), 3).generateContention("contended batches"),
                new LogGenerator(8, current, ALL_COLUMNS, 2).generateSchemaChanges("schema changes and restores"),
                new LogGenerator(9, current, LIST_COLUMNS, 5).generateEvictions("evictions"),
                new LogGenerator(10, EntryFormat.FORMAT_3, ALL_COLUMNS, 4)
                        .generateLargeDeletes("large deletes of format 3", 5),
                new LogGenerator(11, current, ALL_COLUMNS, 4).generateLargeDeletes("large deletes", 8),
                new LogGenerator(13, current, SCALAR_COLUMNS, 1).generateReorderedDeletes("reordered large deletes"));
        RecordedLog.writeLogs(logs, Files.newOutputStream(Path.of(arguments[0])));
    }

    /**
     * Returns the commands of one of the scenarios above, in entry format 7. {@link GeneratedLogTest} has recorded their digests, so
     * the generators of this package must keep the random numbers that they draw in that format.
     */
    static List<byte[]> generateFormat7Payloads(int seed) {
        Function<List<String>, LogGenerator> factory =
                columnNames -> new LogGenerator(seed, EntryFormat.FORMAT_7, columnNames, 1 + seed / 16 % 6);
        RecordedLog log = switch (seed % 16) {
            case 0 -> factory.apply(SCALAR_COLUMNS).generateCounters("");
            case 1 -> factory.apply(SCALAR_COLUMNS).generateWrites("", 5, 2000);
            case 2 -> factory.apply(LIST_COLUMNS).generateWrites("", 5, 1500);
            case 3 -> factory.apply(List.of("depot", "tags", "fees")).generateCopies("");
            case 4 -> factory.apply(List.of("events")).generateCopies("");
            case 5 -> factory.apply(SCALAR_COLUMNS).generateWrites("", 50, 700);
            case 6 -> factory.apply(LIST_COLUMNS).generateWrites("", 40, 600);
            case 7 -> factory.apply(List.of("depot", "note")).generateContention("");
            case 8 -> factory.apply(ALL_COLUMNS).generateSchemaChanges("");
            case 9 ->
                factory.apply(seed % 32 < 16 ? LIST_COLUMNS : SCALAR_COLUMNS).generateEvictions("");
            case 10 -> factory.apply(ALL_COLUMNS).generateLargeDeletes("", 5);
            case 11 -> factory.apply(SCALAR_COLUMNS).generateReorderedDeletes("");
            default -> factory.apply(ALL_COLUMNS).generateWrites("", 8, 2000);
        };
        return log.payloads();
    }

    private RecordedLog generateUpgrade(String name, boolean startsInFormat1) {
        clients.setFormat1Timestamps(startsInFormat1);
        runSteps(300);
        clients.setFormat1Timestamps(false);
        runSteps(400);
        recordImageWithUnfinishedBatch();
        recorder.setFormat(EntryFormat.CURRENT);
        runSteps(200);
        return finishLog(name);
    }

    private RecordedLog generateWrites(String name, int newBatchPercent, int stepCount) {
        batchPercent = newBatchPercent;
        runSteps(stepCount / 2);
        recordImageWithUnfinishedBatch();
        runSteps(stepCount / 2);
        return finishLog(name);
    }

    private RecordedLog generateCopies(String name) {
        copyInterval = 2;
        return generateWrites(name, 3, 700);
    }

    /** Has no pauses, and all batches write the same rows. */
    private RecordedLog generateContention(String name) {
        for (int stepIndex = 0; stepIndex < 500; stepIndex++) {
            WriteTimestamp timestamp = clients.createDriverTimestamp(random.nextInt(3));
            submitBatch(IntStream.range(0, 2)
                    .mapToObj(route -> clients.createWrite(
                            route, List.of(operations.drawUpsert(0, RowOperation.NO_READ_TIME)), timestamp))
                    .toList());
            recorder.advanceTime(random.nextInt(4) * (stepIndex < 250 ? 64L : 4L) * TICK_MICROS);
            if (stepIndex == 300) {
                recordImageWithUnfinishedBatch();
            }
        }
        return finishLog(name);
    }

    private RecordedLog generateSchemaChanges(String name) {
        schemaChangeInterval = 20;
        for (int round = 0; round < 4; round++) {
            runSteps(120);
            restoreTable(round == 2);
        }
        runSteps(100);
        return finishLog(name);
    }

    /** Exceeds the limits of the recent writes, the resend hashes and the sessions while other writes are delayed. */
    private RecordedLog generateEvictions(String name) {
        for (int round = 0; round < 8; round++) {
            runSteps(80);
            for (int writeIndex = 0; writeIndex < 40; writeIndex++) {
                appendPlainWrite(ROUTE_COUNT + writeIndex, operations.createInserts(0, 60, 0), 0);
            }
            runSteps(20);
        }
        List<RowOperation> insert = operations.createInserts(0, 1, 0);
        WriteId idOfEvictedSession = clients.createWriteId(0);
        EncodedWrite retriedWrite = RandomClients.encodeWrite(clients.createWrite(0, insert, WriteTimestamp.NONE));
        clients.appendWrite(idOfEvictedSession, retriedWrite);
        for (int writeIndex = 0; writeIndex < 4200; writeIndex++) {
            clients.startSession();
            recorder.advanceTime(1);
            WriteTimestamp timestamp = WriteTimestamp.ofDriver(recorder.getNowMicros(), 1 + writeIndex % 2);
            appendPlainWrite(ROUTE_COUNT, insert, clients.createResendHash(timestamp));
        }
        clients.appendWrite(idOfEvictedSession, retriedWrite);
        runSteps(200);
        recorder.advanceTime(TimeUnit.SECONDS.toMicros(130));
        runSteps(100);
        schema.publishStagedTable(schema.addStagedTable());
        recordImageWithUnfinishedBatch();
        runSteps(200);
        return finishLog(name);
    }

    private RecordedLog generateLargeDeletes(String name, int roundCount) {
        schemaChangeInterval = Integer.MAX_VALUE;
        boolean needsImage = false;
        for (int round = 0; round < roundCount; round++) {
            recorder.advanceTime(TimeUnit.SECONDS.toMicros(round % 2 == 0 ? 40 : 1));
            appendPlainWrite(0, operations.createInserts(0, LARGE_PARTITION_ROW_COUNT, round == 3 ? 2 : 0), 0);
            recorder.advanceTime(TICK_MICROS);
            RowOperation delete = random.nextBoolean()
                    ? new RowOperation.DeleteRow(List.of())
                    : operations.createRangeDelete(0, 1, LARGE_PARTITION_ROW_COUNT);
            PartitionWrite write = clients.createWrite(0, List.of(delete), clients.drawTimestamp());
            if (round % 3 == 2) {
                submitBatch(List.of(write, clients.createWrite(1, drawOperations(1), write.timestamp())));
            } else if (round != 3) {
                clients.submitWrite(write);
            }
            // A round's delete can be refused.
            needsImage |= round == 1;
            for (int stepIndex = 0; stepIndex < 200 && (stepIndex < 30 || needsImage || hasDeletes()); stepIndex++) {
                submitWriteBeyondFirstStep();
                recorder.advanceTime(random.nextInt(4) == 0 ? clients.drawDelayMicros() : TICK_MICROS);
                if (hasDeletes() && random.nextInt(20) == 0) {
                    recorder.appendEntry(Command.encodeContinueDelete(recorder.getNowMicros()));
                    if (needsImage) {
                        recorder.recordImage();
                        needsImage = false;
                    }
                }
            }
            if (round == 3) {
                schema.applyRandomChange();
                runSteps(20);
            }
        }
        return finishLog(name);
    }

    /** One client's writes around a large delete arrive in a random order. */
    private RecordedLog generateReorderedDeletes(String name) {
        for (int round = 0; round < 24; round++) {
            recorder.advanceTime(TimeUnit.SECONDS.toMicros(1));
            appendPlainWrite(0, operations.createInserts(0, 520, 0), 0);
            List<RowOperation> delete = new ArrayList<>(List.of(new RowOperation.DeleteRow(List.of())));
            if (round % 6 == 5) {
                delete.add(new RowOperation.Timestamped(
                        recorder.getNowMicros() + 2 * TICK_MICROS,
                        operations.createInserts(519, 520, 0).getFirst()));
            }
            List<PartitionWrite> writes = new ArrayList<>();
            for (int writeIndex = 0; writeIndex < 6; writeIndex++) {
                recorder.advanceTime(TICK_MICROS);
                List<RowOperation> upsert =
                        List.of(operations.drawUpsert(518 + writeIndex % 2, RowOperation.NO_READ_TIME));
                PartitionWrite write =
                        clients.createWrite(0, writeIndex == 3 ? delete : upsert, clients.createDriverTimestamp(0));
                writes.add(writeIndex != 3 && random.nextInt(6) == 0 ? addConditions(write, 517) : write);
            }
            Collections.shuffle(writes, random);
            writes.forEach(write -> clients.appendWrite(clients.createWriteId(0), RandomClients.encodeWrite(write)));
            if (round == 20) {
                recorder.recordImage();
            } else if (round == 22) {
                schema.publishStagedTable(schema.addStagedTable());
            }
            recorder.appendEntry(Command.encodeContinueDelete(recorder.getNowMicros()));
        }
        return finishLog(name);
    }

    private RecordedLog generateCounters(String name) {
        Table table = schema.addCounterTable();
        for (int stepIndex = 0; stepIndex < 400; stepIndex++) {
            List<RowOperation> drawn = IntStream.rangeClosed(0, random.nextInt(3))
                    .mapToObj(_ -> operations.drawCounterOperation(table))
                    .toList();
            clients.submitWrite(new PartitionWrite(
                    table.id(), schema.getVersion(), RandomOperations.encodeKey(0), drawn, WriteTimestamp.NONE, true));
            recorder.advanceTime(random.nextInt(3) * TICK_MICROS);
            if (stepIndex == 200) {
                recorder.recordImage();
            }
        }
        return finishLog(name);
    }

    private void submitBatch(List<PartitionWrite> writes) {
        if (!recorder.hasFormat5()) {
            batches.submitBatch(writes);
            return;
        }
        List<PartitionWrite> conditionalWrites =
                writes.stream().map(write -> addConditions(write, 0)).toList();
        boolean isConditional =
                random.nextInt(4) == 0 && conditionalWrites.stream().allMatch(write -> write.conditions() != null);
        transactions.submitTransaction(isConditional ? conditionalWrites : writes);
    }

    private boolean hasDeletes() {
        return recorder.getPendingWork().hasDeletes();
    }

    private void submitWriteBeyondFirstStep() {
        int firstStop = LARGE_PARTITION_ROW_COUNT - 3;
        RowOperation upsert = operations.drawUpsert(firstStop + random.nextInt(3), RowOperation.NO_READ_TIME);
        PartitionWrite write = clients.createWrite(0, List.of(upsert), clients.drawTimestamp());
        switch (random.nextInt(8)) {
            case 0, 1, 2 -> clients.submitWrite(addConditions(write, firstStop));
            case 3 -> submitBatch(List.of(write, clients.createWrite(1, drawOperations(1), write.timestamp())));
            case 4 -> {
                List<RowOperation> deletes = IntStream.range(0, random.nextInt(8) == 0 ? 20 : 1)
                        .mapToObj(index ->
                                operations.createRangeDelete(0, firstStop - 2 * index, firstStop - 2 * index + 1))
                        .toList();
                clients.submitWrite(clients.createWrite(0, deletes, write.timestamp()));
            }
            default -> clients.submitWrite(write);
        }
    }

    private void runSteps(int stepCount) {
        for (int stepIndex = 0; stepIndex < stepCount; stepIndex++) {
            submitRandomRequest();
            proposeMaintenance();
            int pauseTicks = random.nextInt(60) == 0 ? 1 << (6 + random.nextInt(12)) : random.nextInt(3);
            recorder.advanceTime(pauseTicks * TICK_MICROS);
        }
    }

    private void submitRandomRequest() {
        int route = random.nextInt(ROUTE_COUNT) * random.nextInt(2);
        WriteTimestamp timestamp = clients.drawTimestamp();
        if (random.nextInt(100) < batchPercent) {
            submitBatch(IntStream.of(route, (route + 1) % ROUTE_COUNT)
                    .mapToObj(partRoute -> clients.createWrite(partRoute, drawOperations(partRoute), timestamp))
                    .toList());
        } else if (recorder.hasFormat4() && random.nextInt(copyInterval) == 0) {
            long micros = clients.drawExplicitMicros();
            long readMicros = random.nextInt(4) == 0
                    ? RowOperation.REPLACEMENT_READ_TIME
                    : micros + random.nextInt(2) * 4096L * TICK_MICROS;
            RowOperation copy = operations.drawUpsert(random.nextInt(3), readMicros);
            clients.submitWrite(clients.createWrite(route, List.of(copy), WriteTimestamp.ofExplicit(micros)));
        } else {
            PartitionWrite write = clients.createWrite(route, drawOperations(route), timestamp);
            clients.submitWrite(random.nextInt(6) == 0 ? addConditions(write, 0) : write);
        }
    }

    /** A conditional write cannot have {@code USING TIMESTAMP}. */
    private PartitionWrite addConditions(PartitionWrite write, int firstStop) {
        boolean hasExplicitTimestamp = write.timestamp().source() == WriteTimestamp.Source.EXPLICIT
                || write.operations().stream().anyMatch(RowOperation.Timestamped.class::isInstance);
        return hasExplicitTimestamp ? write : write.withConditions(operations.drawConditions(firstStop));
    }

    private List<RowOperation> drawOperations(int route) {
        List<RowOperation> drawn = new ArrayList<>();
        do {
            RowOperation operation = operations.drawOperation(route);
            boolean hasOwnTimestamp = !drawn.isEmpty() && random.nextInt(4) == 0;
            drawn.add(
                    hasOwnTimestamp
                            ? new RowOperation.Timestamped(clients.drawExplicitMicros(), operation)
                            : operation);
        } while (random.nextInt(6) == 0);
        // Many statements on one list or partition take indexed paths.
        return random.nextInt(40) == 0 ? Collections.nCopies(20, drawn.getFirst()) : drawn;
    }

    private void proposeMaintenance() {
        transactions.advanceIntents();
        long nowMicros = recorder.getNowMicros();
        if (random.nextInt(schemaChangeInterval) == 0) {
            schema.applyRandomChange();
        } else if (recorder.getPendingWork().hasSweeps()) {
            recorder.appendEntry(Command.encodeContinueSweep(nowMicros));
        } else if (hasDeletes()) {
            recorder.appendEntry(Command.encodeContinueDelete(nowMicros));
        } else if (recorder.getPendingWork().nextExpirySeconds() <= TimeUnit.MICROSECONDS.toSeconds(nowMicros)
                && random.nextInt(10) == 0) {
            recorder.appendEntry(Command.encodeExpireRows(nowMicros));
        }
    }

    private void appendPlainWrite(int route, List<RowOperation> rowOperations, long resendHash) {
        WriteTimestamp timestamp = WriteTimestamp.ofDriver(recorder.getNowMicros(), 0x7777_7777_7777_7777L);
        PartitionWrite write = new PartitionWrite(
                schema.getTable().id(),
                schema.getVersion(),
                RandomOperations.encodeKey(route),
                rowOperations,
                timestamp,
                true);
        clients.appendWrite(clients.createWriteId(resendHash), EncodedWrite.create(WriteKind.PLAIN, write));
    }

    private void recordImageWithUnfinishedBatch() {
        while (recorder.getPendingWork().batches().isEmpty()
                && !recorder.getRange().getState().getIntents().hasIntents()) {
            runSteps(1);
        }
        recorder.recordImage();
    }

    /** Restores the table's own rows, each large cell in a part of its own. */
    private void restoreTable(boolean recordsImage) {
        List<RowMutation> rows = listRows();
        Table stagedTable = schema.addStagedTable();
        byte[] pendingDeletes =
                RowRestorer.encodePendingDeletes(recorder.getRange().getState());
        EncodedWrite write = new EncodedWrite(
                WriteKind.RESTORE,
                schema.getVersion(),
                new RestoredRows(stagedTable.id(), rows, pendingDeletes).toBytes());
        clients.appendWrite(clients.createWriteId(0), write);
        if (recordsImage) {
            recorder.recordImage();
        }
        clients.appendWrite(clients.createWriteId(0), write);
        schema.publishStagedTable(stagedTable);
        clients.appendWrite(clients.createWriteId(0), write);
    }

    private List<RowMutation> listRows() {
        StoreReader store = recorder.getRange().getStore();
        List<RowMutation> rows = new ArrayList<>();
        try (StoreIterator iterator = RowStorage.scanRows(
                store, ReplayedRange.KEYSPACE.getRowKeys(schema.getTable().id()))) {
            while (iterator.next()) {
                byte[] key = iterator.getKey();
                byte[] record = iterator.getValue();
                rows.add(new RowMutation(key, record, List.of(), List.of()));
                List<Cell> cells = RowKeys.isPartitionHeaderKey(key)
                        ? List.of()
                        : BaseRow.decodeLiveCells(record).cells();
                for (int columnId : LargeCells.listColumnIds(cells)) {
                    var value = new RowMutation.LargeValue(columnId, LargeCells.findStoredValue(store, key, columnId));
                    rows.add(new RowMutation(key, record, List.of(value), List.of()));
                }
            }
        }
        return rows;
    }

    /** Lets the delayed requests arrive, and purges the tombstones. */
    private RecordedLog finishLog(String name) {
        recorder.advanceTime(PURGE_DELAY_MICROS);
        List<byte[]> keys = listRows().stream()
                .map(RowMutation::key)
                .limit(Command.MAX_PURGED_KEYS)
                .toList();
        recorder.appendEntry(Command.encodePurgeTombstones(recorder.getNowMicros(), keys));
        runSteps(30);
        recorder.advanceTime(PURGE_DELAY_MICROS);
        return recorder.finishLog(name);
    }
}
