package io.rangeview.table.replay;

import io.rangeview.request.Attempt;
import io.rangeview.request.Condition;
import io.rangeview.request.Conditions;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.IssueTime;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ResendHash;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Column;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.Table;
import io.rangeview.schema.Tokens;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.command.Command;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.entry.RangeSchema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Generates ordinary traffic to a {@link RandomTable} in entry format 7: mostly timely updates of few columns. It reads no outcome. */
final class TableLogGenerator {
    static final RangeKeyspace KEYSPACE = new RangeKeyspace(new RangeLayout(4), 1);

    private static final int SESSION_COUNT = 3;
    private static final int CLUSTERING_VALUE_COUNT = 3;

    private record SentWrite(WriteId id, PartitionWrite write) {}

    private final Random random;
    private final RandomTable tables;
    private final List<byte[]> payloads = new ArrayList<>();
    private final List<List<byte[]>> partitionKeys = new ArrayList<>();
    private final List<SentWrite> delayedWrites = new ArrayList<>();
    private final long[] sequences = new long[SESSION_COUNT];
    private final int delayedPercent;
    private final int ttlPercent;
    private final int valueCount;
    private final int writerCount;
    private long nowMicros = 1_750_000_000_000_000L;

    private TableLogGenerator(int seed) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        tables = new RandomTable(random);
        delayedPercent = tables.pickOne(List.of(0, 1, 5, 25));
        ttlPercent = tables.pickOne(List.of(0, 0, 5, 60));
        valueCount = tables.pickOne(List.of(3, 10, 1000));
        writerCount = tables.pickOne(List.of(1, 2, 7));
        int partitionCount = tables.pickOne(List.of(2, 20, 300));
        while (partitionKeys.size() < partitionCount) {
            List<byte[]> key = drawKey(tables.getTable().partitionKey(), 1000);
            if (KEYSPACE.layout().getRange(Tokens.computeToken(Tokens.serializePartitionKey(key)))
                    == KEYSPACE.range()) {
                partitionKeys.add(key);
            }
        }
    }

    static List<byte[]> generatePayloads(int seed, int entryCount) {
        TableLogGenerator generator = new TableLogGenerator(seed);
        generator.appendSchema();
        while (generator.payloads.size() < entryCount) {
            generator.runStep();
        }
        return generator.payloads;
    }

    private void runStep() {
        nowMicros += random.nextInt(500) == 0 ? 1L << (20 + random.nextInt(21)) : random.nextInt(3000);
        if (random.nextInt(1500) == 0) {
            tables.applyRandomChange(nowMicros);
            appendSchema();
        } else if (random.nextInt(100) == 0) {
            appendEntry(Command.encodeExpireRows(nowMicros));
            appendEntry(Command.encodeContinueSweep(nowMicros));
        } else if (!delayedWrites.isEmpty() && random.nextInt(4) == 0) {
            appendWrite(delayedWrites.remove(random.nextInt(delayedWrites.size())));
        } else {
            sendWrite(drawWrite());
        }
    }

    /** A delayed write arrives late, or again as a coordinator's retry or a driver's resend. */
    private void sendWrite(PartitionWrite write) {
        WriteTimestamp timestamp = write.timestamp();
        long resendHash = timestamp.source() == WriteTimestamp.Source.DRIVER && timestamp.writerId() % 2 == 1
                ? ResendHash.createHash(timestamp.writerId(), timestamp.micros(), random.nextLong())
                : 0;
        SentWrite sent = new SentWrite(createWriteId(resendHash), write);
        boolean isDelayed = random.nextInt(100) < delayedPercent;
        if (!isDelayed || random.nextInt(3) == 0) {
            appendWrite(sent);
        }
        if (isDelayed) {
            delayedWrites.add(random.nextBoolean() ? sent : new SentWrite(createWriteId(resendHash), write));
        }
    }

    private WriteId createWriteId(long resendHash) {
        int session = random.nextInt(SESSION_COUNT);
        long sequence = ++sequences[session];
        return new WriteId(session + 1, sequence, Math.max(0, sequence - 20), resendHash);
    }

    private PartitionWrite drawWrite() {
        List<RowOperation> operations = new ArrayList<>();
        do {
            operations.add(drawOperation());
        } while (random.nextInt(12) == 0);
        WriteTimestamp timestamp = drawTimestamp();
        PartitionWrite write = new PartitionWrite(
                tables.getTable().id(),
                tables.getSchema().version(),
                tables.pickOne(partitionKeys),
                operations,
                timestamp,
                true);
        if (random.nextInt(25) != 0 || timestamp.source() == WriteTimestamp.Source.EXPLICIT) {
            return write;
        }
        Condition condition = new Condition.RowExists(drawClustering(), random.nextInt(4) != 0);
        return write.withConditions(new Conditions(
                List.of(condition), List.of(tables.drawBusyColumn().id())));
    }

    private WriteTimestamp drawTimestamp() {
        int choice = random.nextInt(40);
        if (choice < 2) {
            return choice == 0
                    ? WriteTimestamp.NONE
                    : WriteTimestamp.ofExplicit(nowMicros - random.nextInt(3) * 50_000L);
        }
        int writerId = 1 + random.nextInt(writerCount);
        long micros = nowMicros - 300 + (writerId > 5 ? 40_000 : 0);
        Attempt.Declaration declaration = Attempt.Declaration.values()[(writerId - 1) % 4];
        boolean isMonotonic =
                declaration == Attempt.Declaration.MONOTONIC || declaration == Attempt.Declaration.SEQUENTIAL;
        IssueTime issueTime = isMonotonic
                ? IssueTime.createMonotonic(nowMicros)
                : new IssueTime(nowMicros, IssueTime.MIN_UNCERTAINTY_MICROS + random.nextInt(2) * 500);
        return WriteTimestamp.ofDriver(micros, writerId)
                .withIssueTime(issueTime)
                .withAttempt(new Attempt(writerId, micros, declaration, false, Attempt.Confirmation.NONE));
    }

    private RowOperation drawOperation() {
        Table table = tables.getTable();
        int choice = random.nextInt(100);
        if (choice < 4) {
            return new RowOperation.DeleteRow(choice == 0 ? List.of() : drawClustering());
        }
        boolean isStatic = choice < 10 && table.hasStaticColumns();
        boolean isInsert = !isStatic && choice < 22;
        List<Column> columns = isStatic
                ? List.of(tables.pickOne(table.staticColumns()))
                : isInsert
                        ? table.regularColumns().stream()
                                .filter(_ -> random.nextInt(8) != 0)
                                .toList()
                        : Stream.generate(tables::drawBusyColumn)
                                .limit(1 + random.nextInt(3))
                                .distinct()
                                .toList();
        List<RowOperation.Assignment> assignments = new ArrayList<>();
        List<ElementUpdate> updates = new ArrayList<>();
        for (Column column : columns) {
            byte[] value = tables.drawCellValue(column, valueCount);
            if (column.type().isMultiCell() && !isInsert) {
                ElementUpdate.Kind kind = random.nextInt(3) == 0 ? ElementUpdate.Kind.REMOVE : ElementUpdate.Kind.ADD;
                updates.add(new ElementUpdate(column.id(), kind, null, value));
            } else {
                assignments.add(new RowOperation.Assignment(column.id(), random.nextInt(15) == 0 ? null : value));
            }
        }
        int ttlSeconds = random.nextInt(100) < ttlPercent ? tables.pickOne(List.of(1, 3, 3600)) : 0;
        return new RowOperation.Upsert(
                isStatic ? List.of() : drawClustering(), isInsert, assignments, updates, ttlSeconds);
    }

    private List<byte[]> drawClustering() {
        return drawKey(tables.getTable().clusteringKey(), CLUSTERING_VALUE_COUNT);
    }

    private List<byte[]> drawKey(List<Column> columns, int keyValueCount) {
        return columns.stream()
                .map(column -> tables.drawShortValue(column.type(), keyValueCount, true))
                .toList();
    }

    private void appendSchema() {
        appendEntry(Command.encodeSetSchema(nowMicros, new RangeSchema(tables.getSchema())));
    }

    private void appendWrite(SentWrite sent) {
        BitSet laggingViewRanges = random.nextInt(60) == 0 ? BitSet.valueOf(new byte[] {4}) : null;
        EncodedWrite write = RandomClients.encodeWrite(sent.write());
        appendEntry(Command.encodeWrite(nowMicros, sent.id(), write, laggingViewRanges, random.nextInt(80) / 79));
    }

    private void appendEntry(byte[] payload) {
        EntryFormat.FORMAT_7.writeFormat(payload);
        payloads.add(payload);
    }
}
