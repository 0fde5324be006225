package io.rangeview.table.transaction;

import static io.rangeview.table.apply.TestRange.DEPOT;
import static io.rangeview.table.apply.TestRange.NOTE;
import static io.rangeview.table.apply.TestRange.update;

import io.rangeview.request.Attempt;
import io.rangeview.request.ConditionalBatchResult;
import io.rangeview.request.IssueTime;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.SessionSequence;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Values;
import io.rangeview.table.apply.TestRange;
import io.rangeview.table.transaction.SerialOrderSearch.CellId;
import io.rangeview.table.transaction.SerialOrderSearch.Operation;
import io.rangeview.table.transaction.SerialOrderSearch.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A few writes on new rows of {@link ScriptedRanges}, whose attempts and messages arrive in a random order. */
final class PipelineHistory {
    private static final int RANGE_COUNT = 4;
    private static final int MAX_READ_COUNT = 3;
    private static final long MAX_NODE_OFFSET_MICROS = 200_000;
    private static final long CLIENT_OFFSET_MICROS = 300_000;

    private static final long FAST_CLIENT_OFFSET_MICROS = 1_000_000;

    enum Feature {
        /** Writes to one partition. */
        SINGLES,
        BATCHES,
        /** Client 1 issues its writes before any is delivered, and the others write afterwards. */
        PIPELINE,
        /** Each write has one cell in each of its partitions, which gives long chains instead of direct conflicts. */
        SPARSE,
        OTHER_CLIENTS,
        CONDITIONS,
        DUPLICATES,
        /** The nodes' clocks differ, and a range's clock changes as with a new leader. */
        SKEW,
        EVICTION,
        /** Client 1 is an ordered session whose writes time out. */
        ORDERED_SESSION,
        /** No client declares its timestamps. */
        STOCK_DRIVER,
        /** Writes append to a list instead of setting the second column. */
        LISTS,
        /** The two cells of a row are elements of one map. */
        MAPS,
        /** Other clients read single partitions. */
        READS,
        /** The nodes' clocks agree, and the clients' are a second ahead, so that only the arrivals bound a write's issue. */
        FAST_CLIENTS
    }

    private record Request(Operation operation, WriteTimestamp timestamp, long issueMicros) {}

    private final ScriptedRanges ranges = new ScriptedRanges();
    private final List<Operation> operations = new ArrayList<>();
    private final List<Operation> reads = new ArrayList<>();
    private final List<Request> undeliveredAttempts = new ArrayList<>();
    private final Map<CellId, String> storedValues = new HashMap<>();
    private final Random random;
    private final Set<Feature> features;
    private final int usedRangeCount;
    private final int stopCount;
    private final int firstColumn;
    private final int secondColumn;
    private int step;

    PipelineHistory(long seed, int featureVersion, Set<Feature> features) {
        this.random = new Random(seed * 0x9E3779B97F4A7C15L);
        this.features = features;
        this.usedRangeCount = has(Feature.SPARSE) ? RANGE_COUNT : has(Feature.BATCHES) ? 2 + random.nextInt(3) : 1;
        this.stopCount = has(Feature.SPARSE) ? 1 : 1 + random.nextInt(2);
        ranges.featureVersion = featureVersion;
        ranges.checksRecovery = seed % 50 == 0;
        this.firstColumn = has(Feature.MAPS) ? ScriptedRanges.TAGS : DEPOT;
        this.secondColumn =
                has(Feature.MAPS) ? ScriptedRanges.TAGS + 1 : has(Feature.LISTS) ? ScriptedRanges.WAYPOINTS : NOTE;
        if (has(Feature.MAPS)) {
            ranges.addMapColumn();
        }
        if (has(Feature.LISTS)) {
            ranges.addListColumn();
        }
        runHistory();
    }

    boolean hasSerialOrder() {
        return new SerialOrderSearch(listAllOperations(), storedValues).hasSerialOrder();
    }

    long countFailedWrites() {
        return operations.stream()
                .filter(operation -> operation.outcome == Outcome.REFUSED || operation.outcome == Outcome.UNKNOWN)
                .count();
    }

    @Override
    public String toString() {
        return storedValues
                + listAllOperations().stream()
                        .map(operation -> "\n  " + operation)
                        .collect(Collectors.joining());
    }

    private List<Operation> listAllOperations() {
        return Stream.concat(operations.stream(), reads.stream()).toList();
    }

    private void runHistory() {
        IntStream.range(0, RANGE_COUNT).forEach(range -> ranges.leaderOffsetsMicros[range] = drawNodeOffsetMicros());
        int writeCount = 4 + random.nextInt(4);
        if (has(Feature.PIPELINE)) {
            int pipelinedCount = 3 + random.nextInt(3);
            writeCount = pipelinedCount + (has(Feature.OTHER_CLIENTS) ? 1 + random.nextInt(2) : 0);
            for (; step < pipelinedCount; step++) {
                ranges.advanceTime(10);
                issueWrite(1);
            }
        }
        int evictionCount = has(Feature.EVICTION) ? 2 : 0;
        while (operations.size() < writeCount || !undeliveredAttempts.isEmpty() || !ranges.messages.isEmpty()) {
            step++;
            ranges.advanceTime(random.nextInt(10) == 0 ? 3_000 : 10);
            if (has(Feature.READS) && reads.size() < MAX_READ_COUNT && random.nextInt(4) == 0) {
                readPartition(random.nextInt(usedRangeCount));
            }
            int choice = random.nextInt(10);
            if (choice < 3 && operations.size() < writeCount) {
                boolean isOther = has(Feature.OTHER_CLIENTS) && (has(Feature.PIPELINE) || random.nextBoolean());
                issueWrite(isOther ? 2 + random.nextInt(4) / 3 : 1);
            } else if (choice < 6 && !undeliveredAttempts.isEmpty()) {
                // The youngest attempt is preferred, so that the others become late.
                int count = undeliveredAttempts.size();
                deliverAttempt(undeliveredAttempts.remove(random.nextBoolean() ? count - 1 : random.nextInt(count)));
            } else if (choice == 6) {
                // One transaction may stall while the others finish.
                long stalledNonce = random.nextInt(2 * writeCount);
                ranges.deliverAll(TestWrites.isOfAttempt(stalledNonce).negate());
            } else if (choice == 7 && evictionCount > 0 && operations.size() > 2) {
                evictionCount--;
                ranges.evictRecentWrites(random.nextInt(usedRangeCount));
            } else if (choice == 8 && random.nextInt(4) == 0) {
                ranges.leaderOffsetsMicros[random.nextInt(RANGE_COUNT)] = drawNodeOffsetMicros();
            } else {
                for (int count = 0; count < 4 && !ranges.messages.isEmpty(); count++) {
                    ranges.deliverRandomMessage(random);
                }
            }
        }
        ranges.assertNothingIsUnfinished();
        for (Operation operation : operations) {
            operation.cells.forEach(
                    cell -> storedValues.put(cell, ranges.readValue(cell.partition(), cell.row(), cell.column())));
        }
        storedValues.values().removeIf(Objects::isNull);
    }

    /** A read would wait for the partition's intents. One between an overtake and its late write misses that write, which is a known issue. */
    private void readPartition(int partition) {
        boolean hasLateWrite = operations.stream()
                .anyMatch(late -> late.outcome == Outcome.PENDING
                        && operations.stream()
                                .anyMatch(later -> later.client == late.client
                                        && later.issueStep > late.issueStep
                                        && !later.deliverySteps.isEmpty()));
        if (hasLateWrite || ranges.getIntents(partition).hasIntents()) {
            return;
        }
        Operation read = new Operation(-1 - reads.size(), null, List.of(), step);
        for (int stop = 1; stop <= stopCount; stop++) {
            for (int column : List.of(firstColumn, secondColumn)) {
                read.readValues.put(new CellId(partition, stop, column), ranges.readValue(partition, stop, column));
            }
        }
        read.outcome = Outcome.APPLIED;
        read.answerStep = step++;
        reads.add(read);
    }

    private void issueWrite(long client) {
        boolean hasCondition = has(Feature.CONDITIONS) && random.nextInt(5) == 0;
        boolean isOrdered = has(Feature.ORDERED_SESSION) && client == 1;
        // Outside an ordered session, a pipelined conditional write has no promised order.
        long writerId = hasCondition && !isOrdered ? 10 + operations.size() : client;
        boolean isDelete = !hasCondition && random.nextInt(8) == 0;
        Operation operation =
                new Operation(writerId, isDelete ? null : "w" + operations.size(), drawCells(isDelete), step);
        operation.appendedCells = operation.cells.stream()
                .filter(cell -> !isDelete && cell.column() == ScriptedRanges.WAYPOINTS)
                .toList();
        if (hasCondition) {
            operation.testedCell = new CellId(operation.cells.getFirst().partition(), TestWrites.STOP, firstColumn);
            operation.expectedValue = ranges.readValue(operation.testedCell.partition(), TestWrites.STOP, firstColumn);
        }
        if (isOrdered) {
            operation.ordersPartitions = true;
            operations.stream()
                    .filter(earlier -> earlier.client == client && earlier.outcome == Outcome.PENDING)
                    .forEach(earlier -> earlier.outcome = Outcome.UNKNOWN);
        }
        long micros = ranges.getNowMicros()
                + (has(Feature.FAST_CLIENTS) ? FAST_CLIENT_OFFSET_MICROS : (writerId % 3 - 1) * CLIENT_OFFSET_MICROS);
        Attempt.Declaration declaration =
                has(Feature.STOCK_DRIVER) ? Attempt.Declaration.NONE : Attempt.Declaration.MONOTONIC;
        Attempt attempt = new Attempt(
                writerId,
                micros,
                declaration,
                false,
                Attempt.Confirmation.NONE,
                isOrdered ? new SessionSequence(client, micros) : null);
        Request request = new Request(
                operation, WriteTimestamp.ofDriver(micros, writerId).withAttempt(attempt), ranges.getNowMicros());
        operations.add(operation);
        undeliveredAttempts.add(request);
        if (has(Feature.DUPLICATES) && random.nextInt(3) == 0) {
            undeliveredAttempts.add(request);
        }
    }

    private List<CellId> drawCells(boolean isDelete) {
        boolean isBatch = has(Feature.BATCHES) && (!has(Feature.SINGLES) || random.nextBoolean());
        List<Integer> partitions = IntStream.range(0, usedRangeCount).boxed().collect(Collectors.toList());
        Collections.shuffle(partitions, random);
        List<CellId> cells = new ArrayList<>();
        for (int partition : partitions.subList(0, isBatch ? 2 : 1)) {
            int stopMask = 1 + random.nextInt((1 << stopCount) - 1);
            for (int stop = 1; stop <= stopCount; stop++) {
                int columnMask = isDelete ? 3 : has(Feature.SPARSE) ? 1 + random.nextInt(2) : 1 + random.nextInt(3);
                for (int bit = 0; bit < 2 && (stopMask >> (stop - 1) & 1) != 0; bit++) {
                    if ((columnMask >> bit & 1) != 0) {
                        cells.add(new CellId(partition, stop, bit == 0 ? firstColumn : secondColumn));
                    }
                }
            }
        }
        return cells;
    }

    private void deliverAttempt(Request request) {
        Operation operation = request.operation();
        operation.deliverySteps.add(step);
        ranges.coordinatorOffsetMicros = drawNodeOffsetMicros();
        // The jar's declaration hides a delay on the network. Without it, the connection's other requests show one.
        IssueTime issueTime = has(Feature.STOCK_DRIVER)
                ? new IssueTime(
                        request.issueMicros() + ranges.coordinatorOffsetMicros, IssueTime.MIN_UNCERTAINTY_MICROS)
                : IssueTime.createMonotonic((random.nextBoolean() ? ranges.getNowMicros() : request.issueMicros())
                        + ranges.coordinatorOffsetMicros);
        List<PartitionWrite> parts = new ArrayList<>();
        for (int partition :
                operation.cells.stream().map(CellId::partition).distinct().toList()) {
            RowOperation[] rows = operation.cells.stream()
                    .filter(cell ->
                            cell.partition() == partition && (operation.value != null || cell.column() == firstColumn))
                    .map(cell -> operation.value == null
                            ? new RowOperation.DeleteRow(List.of(Values.encodeInt(cell.row())))
                            : operation.appendedCells.contains(cell)
                                    ? TestWrites.createAppend(cell.row(), operation.value)
                                    : has(Feature.MAPS)
                                            ? TestWrites.createTagUpdate(cell.row(), cell.column(), operation.value)
                                            : update(cell.row(), cell.column(), operation.value))
                    .toArray(RowOperation[]::new);
            PartitionWrite part = new PartitionWrite(
                    TestRange.TABLE_ID,
                    has(Feature.LISTS) || has(Feature.MAPS) ? 2 : 1,
                    ScriptedRanges.getPartitionKey(partition),
                    List.of(rows),
                    request.timestamp().withIssueTime(issueTime),
                    false);
            parts.add(
                    operation.testedCell != null && parts.isEmpty()
                            ? TestWrites.requireValue(part, firstColumn, operation.expectedValue)
                            : part);
        }
        CompletableFuture<Boolean> result = parts.size() > 1
                ? ranges.startTransaction(parts.toArray(PartitionWrite[]::new))
                        .thenApply(ConditionalBatchResult.APPLIED::equals)
                : ranges.write(parts.getFirst()).thenApply(Objects::isNull);
        result.whenComplete((isApplied, failure) -> recordAnswer(operation, isApplied, failure));
    }

    /** As a driver does, the client takes the first answer. */
    private void recordAnswer(Operation operation, Boolean isApplied, Throwable failure) {
        if (operation.outcome != Outcome.PENDING) {
            return;
        }
        if (failure == null) {
            operation.outcome = isApplied ? Outcome.APPLIED : Outcome.CONDITION_FAILED;
            operation.answerStep = step;
        } else {
            RequestException refusal = (RequestException) TransactionAttempt.getCause(failure);
            operation.outcome = refusal.getKind() == RequestException.Kind.INVALID ? Outcome.REFUSED : Outcome.UNKNOWN;
        }
    }

    private long drawNodeOffsetMicros() {
        return has(Feature.SKEW) ? random.nextLong(-MAX_NODE_OFFSET_MICROS, MAX_NODE_OFFSET_MICROS) : 0;
    }

    private boolean has(Feature feature) {
        return features.contains(feature);
    }
}
