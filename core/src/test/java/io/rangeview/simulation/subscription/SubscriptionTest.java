package io.rangeview.simulation.subscription;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.cluster.job.JobKind;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.coordinator.Database;
import io.rangeview.coordinator.subscription.PartitionChanges;
import io.rangeview.coordinator.subscription.SubscriptionCursor;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.memory.MemoryUse;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.request.subscription.WatchPosition;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Cargo;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.WriteSet;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Subscriptions to depot 0 of each {@link ViewKind}, through random coordinators. */
class SubscriptionTest {
    private static final int ID_COUNT = 8;
    private static final int LEG_COUNT = 4;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 4);
    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @EnumSource
    void copyEqualsAReadAfterRandomWritesAndExpiries(ViewKind kind) {
        createView(kind);
        compareAfterRandomWrites();
    }

    @ParameterizedTest
    @EnumSource
    void copyEqualsAReadWhileWatchesAndBucketsLackMemory(ViewKind kind) {
        createView(kind);
        fillAccount(MemoryUse.PARTITION_WATCHES, 2);
        fillAccount(MemoryUse.BUCKET_RESULTS, 0);
        compareAfterRandomWrites();
    }

    @ParameterizedTest
    @EnumSource(names = {"PLAIN", "TOTALS"})
    void followsMoreExpiriesThanItsWatchHoldsWithoutAReset(ViewKind kind) {
        createView(kind);
        fillAccount(MemoryUse.PARTITION_WATCHES, 2);
        writeRows(
                0,
                IntStream.range(0, 900)
                        .mapToObj(leg -> Cargo.createInsert(leg, 0, leg + 1, BigInteger.ONE, leg % 3 * 10))
                        .toList());
        Subscriber subscriber = new Subscriber(50);
        followToEnd(subscriber);
        assertThat(subscriber.rowsByKey).hasSize(900);

        Set<Integer> rowCounts = new HashSet<>();
        for (int count = 0; count < 100 && !rowCounts.contains(300); count++) {
            followToEnd(subscriber);
            rowCounts.add(subscriber.rowsByKey.size());
        }

        assertThat(rowCounts).containsExactlyInAnyOrder(900, 600, 300);
        assertThat(subscriber.resetCount).isEqualTo(1);
    }

    /** A step examines 50,000 records. */
    @Test
    void eachQueryOfAScanOverHiddenRowsReturnsItsCursor() {
        createView(ViewKind.WITHOUT_FEE);
        for (int id = 0; id < 110; id++) {
            writeRows(
                    id,
                    IntStream.range(0, 1000)
                            .boxed()
                            .flatMap(leg -> Stream.of(createInsert(leg, 1, 1), Cargo.createFeeUpdate(leg, 3600)))
                            .toList());
        }
        writeRows(110, List.of(createInsert(0, 1, 1)));
        Subscriber subscriber = new Subscriber(100);

        assertThat(subscriber.applyChanges(runQuery(subscriber))).isFalse();
        assertThat(subscriber.applyChanges(runQuery(subscriber))).isFalse();
        assertThat(subscriber.rowsByKey).isEmpty();
        assertThat(subscriber.applyChanges(runQuery(subscriber))).isTrue();
        assertThat(subscriber.rowsByKey.values()).hasSize(1);
    }

    /** Leaves one part in {@code freeDivisor} of each node's account free, or nothing if that is 0. */
    private void fillAccount(MemoryUse use, int freeDivisor) {
        for (Machine machine : cluster.getMachines()) {
            cluster.waitFor(cluster.call(machine, node -> {
                MemoryAccount account = node.getDatabase().getMemoryAccounts().getAccount(use);
                long maxBytes = account.getMaxBytes();
                account.addBytes(freeDivisor == 0 ? maxBytes : maxBytes - maxBytes / freeDivisor);
                return CompletableFuture.completedFuture(true);
            }));
        }
    }

    private void compareAfterRandomWrites() {
        List<Subscriber> subscribers = new ArrayList<>(List.of(new Subscriber(1000), new Subscriber(3)));
        int comparedRowCount = 0;
        for (int round = 0; round < 60; round++) {
            for (int count = round % 8 < 4 ? 12 : 0; count > 0; count--) {
                writeRows(random.nextInt(ID_COUNT), List.of(drawOperation()));
            }
            if (round == 25) {
                subscribers.add(new Subscriber(2));
            }
            for (Subscriber subscriber : subscribers) {
                cluster.runFor(Duration.ofMillis(random.nextInt(200)));
                if (random.nextInt(5) == 0) {
                    runQuery(subscriber); // The client loses this result, and repeats its cursor.
                }
                followToEnd(subscriber);
                List<List<Long>> expectedRows = readPartition();
                long nowSeconds =
                        TimeUnit.MICROSECONDS.toSeconds(callDatabase(database -> CompletableFuture.completedFuture(
                                database.findClusterTimeMicros().orElseThrow())));
                if (subscriber.cursor.positions().stream().allMatch(position -> position.readSeconds() == nowSeconds)) {
                    assertThat(subscriber.rowsByKey.values())
                            .as("round %d", round)
                            .containsExactlyInAnyOrderElementsOf(expectedRows);
                    comparedRowCount += expectedRows.size();
                }
            }
        }
        assertThat(comparedRowCount).isGreaterThan(100);
        assertThat(subscribers).allMatch(subscriber -> subscriber.resetCount == 1);
    }

    @ParameterizedTest
    @EnumSource(names = {"PLAIN", "TOTALS"})
    void eachEndIsOneStateBesideWrites(ViewKind kind) {
        List<Subscriber> subscribers = runCheckedLoad(kind, 2500, _ -> {});

        assertThat(subscribers).allMatch(subscriber -> subscriber.resetCount == 1);
    }

    @ParameterizedTest
    @EnumSource(names = {"PLAIN", "TOTALS"})
    void eachEndIsOneStateBesideCrashesAndPauses(ViewKind kind) {
        List<Subscriber> subscribers = runCheckedLoad(kind, 24_000, step -> {
            Machine machine = cluster.getMachine(step / 3000 % 4);
            boolean isCrash = step / 3000 < 4;
            if (step % 3000 == 500) {
                (isCrash ? (Runnable) machine::crash : (Runnable) machine.getProcess()::pause).run();
            } else if (step % 3000 == 1700) {
                (isCrash ? (Runnable) machine::start : (Runnable) machine.getProcess()::resume).run();
            }
        });

        assertThat(subscribers).allMatch(subscriber -> subscriber.resetCount > 1);
    }

    @Test
    void sendsOnlyChangedRowsAndOtherwiseWaitsOneSecond() {
        createView(ViewKind.PLAIN);
        writeRows(
                0,
                IntStream.range(0, 500).mapToObj(leg -> createInsert(leg, 1, 1)).toList());
        Subscriber subscriber = new Subscriber(100);
        followToEnd(subscriber);
        assertThat(subscriber.changeCount).isEqualTo(500);

        CompletableFuture<PartitionChanges> idleQuery = startQuery(subscriber, cluster.getMachine(3), false);
        writeRows(1, List.of(Cargo.createInsert(0, 1, 1, BigInteger.ONE, 0)));
        cluster.runFor(Duration.ofMillis(800));
        assertThat(idleQuery).isNotDone();
        assertThat(subscriber.applyChanges(cluster.waitFor(idleQuery))).isTrue();
        assertThat(subscriber.changeCount).isEqualTo(500);

        CompletableFuture<PartitionChanges> query = startQuery(subscriber, cluster.getMachine(2), false);
        writeRows(0, List.of(createInsert(7, 2, 1)));
        cluster.runFor(Duration.ofMillis(100));
        assertThat(query).isDone();
        assertThat(subscriber.applyChanges(query.join())).isTrue();
        assertThat(subscriber.changeCount).isEqualTo(502);
        assertThat(subscriber.rowsByKey.values()).containsExactlyInAnyOrderElementsOf(readPartition());
    }

    @Test
    void rebuildReplacesARowThatNoFrameDeletes() {
        createView(ViewKind.PLAIN);
        writeRows(0, List.of(createInsert(0, 1, 1), createInsert(1, 1, 1)));
        cluster.runFor(Duration.ofSeconds(1));
        Map<Store, WriteSet> rowsByStore = new LinkedHashMap<>();
        for (Machine machine : cluster.getMachines()) {
            KeyRange keys = Subscriber.createRead(getSchema(), 1, false).keys();
            Store store = machine.getDisk().getViewStore();
            WriteSet writes = rowsByStore.computeIfAbsent(store, _ -> new WriteSet());
            try (StoreIterator rows = store.openIterator(Family.ROWS, keys.start(), keys.end(), false, false)) {
                while (rows.next()) {
                    writes.put(Family.ROWS, rows.getKey(), rows.getValue());
                }
            }
        }
        writeRows(0, List.of(new RowOperation.DeleteRow(List.of(Values.encodeInt(1)))));
        cluster.runFor(Duration.ofSeconds(1));
        List<List<Long>> expectedRows = readPartition();
        cluster.getCluster().markDriftInjected();
        rowsByStore.forEach(Store::write);
        Subscriber subscriber = new Subscriber(100);
        followToEnd(subscriber);
        assertThat(subscriber.rowsByKey).hasSize(2);

        cluster.runJob(JobKind.REBUILD, getView().id());
        followToEnd(subscriber);

        assertThat(subscriber.rowsByKey.values()).containsExactlyElementsOf(expectedRows);
    }

    @Test
    void releasesTheMemoryOfAnAbandonedSubscriptionAndThenResetsIt() {
        createView(ViewKind.PLAIN);
        Subscriber subscriber = new Subscriber(100);
        followToEnd(subscriber);
        writeRows(0, List.of(Cargo.createInsert(0, 0, 1, BigInteger.ONE, 3600)));
        followToEnd(subscriber);
        assertThat(sumWatchBytes()).isPositive();

        cluster.runFor(Duration.ofSeconds(61));
        assertThat(sumWatchBytes()).isZero();

        writeRows(0, List.of(createInsert(0, 2, 1)));
        followToEnd(subscriber);
        assertThat(subscriber.resetCount).isEqualTo(2);
        assertThat(subscriber.rowsByKey.values()).containsExactlyElementsOf(readPartition());
    }

    @Test
    void resetsCursorsThatNoReplicaHasIssued() {
        createView(ViewKind.PLAIN);
        writeRows(0, List.of(createInsert(0, 1, 1)));
        Subscriber subscriber = new Subscriber(100);
        followToEnd(subscriber);
        long hash = subscriber.cursor.selectionHash();
        WatchPosition valid = subscriber.cursor.positions().getFirst();
        List<SubscriptionCursor> cursors = new ArrayList<>(List.of(
                new SubscriptionCursor(hash + 1, true, List.of(valid)),
                new SubscriptionCursor(hash, true, List.of()),
                new SubscriptionCursor(hash, true, List.of(valid, valid))));
        for (WatchPosition position : List.of(
                new WatchPosition(0, 0, 0, 0, null),
                new WatchPosition(-1, 1, 0, 0, null),
                new WatchPosition(valid.nodeId(), valid.watchId() + 1, valid.sequence(), 0, null),
                new WatchPosition(valid.nodeId(), valid.watchId(), Long.MAX_VALUE, 0, null),
                new WatchPosition(valid.nodeId(), valid.watchId(), valid.sequence(), Long.MAX_VALUE, null))) {
            cursors.add(new SubscriptionCursor(hash, true, List.of(position)));
        }

        for (SubscriptionCursor cursor : cursors) {
            subscriber.cursor = cursor;
            PartitionChanges changes = runQuery(subscriber);
            assertThat(changes.isReset()).as("%s", cursor).isTrue();
            assertThat(changes.upsertedRows()).hasSize(1);
        }
    }

    @Test
    void resetOfOneBucketSendsAllBuckets() {
        createView(ViewKind.BUCKETS);
        IntStream.range(0, 30).forEach(id -> writeRows(id, List.of(createInsert(0, 1, 1))));
        Subscriber subscriber = new Subscriber(100);
        followToEnd(subscriber);

        for (int bucket = 0; bucket < subscriber.cursor.positions().size(); bucket++) {
            List<WatchPosition> positions = new ArrayList<>(subscriber.cursor.positions());
            WatchPosition position = positions.get(bucket);
            positions.set(bucket, new WatchPosition(position.nodeId(), position.watchId() + 1, 0, 0, null));
            subscriber.cursor = new SubscriptionCursor(subscriber.cursor.selectionHash(), true, positions);

            PartitionChanges changes = runQuery(subscriber);

            assertThat(changes.isReset()).isTrue();
            assertThat(changes.upsertedRows()).hasSize(30);
            subscriber.applyChanges(changes);
        }
    }

    @Test
    void refusesDamagedCursorsAndAnEndWithinAScan() {
        WatchPosition position = new WatchPosition(1, 2, 3, 4, new byte[] {5});
        byte[] text = Values.encodeText(new SubscriptionCursor(6, false, List.of(position)).formatText());
        assertThat(SubscriptionCursor.parseText(text)).isNotNull();

        for (int index = 0; index < text.length - 1; index++) {
            byte[] damagedText = text.clone();
            damagedText[index] = (byte) (text[index] == 'A' ? 'B' : 'A');
            assertThat(SubscriptionCursor.parseText(damagedText)).isNull();
            assertThat(SubscriptionCursor.parseText(Arrays.copyOf(text, index))).isNull();
        }
        String endText = new SubscriptionCursor(6, true, List.of(position)).formatText();
        assertThat(SubscriptionCursor.parseText(Values.encodeText(endText))).isNull();
    }

    @Test
    void needsFeatureVersion8() {
        ShipmentCluster oldCluster = ShipmentCluster.createWithFeatureVersion(1, 3, 4, FeatureVersions.DATA_PATH - 1);
        Machine machine = oldCluster.getMachine(0);
        oldCluster.waitFor(oldCluster.call(machine, node -> node.getDatabase().changeSchema(Cargo::addTable)));
        oldCluster.waitFor(oldCluster.call(machine, node -> node.getDatabase().changeSchema(ViewKind.PLAIN::addView)));

        assertThatThrownBy(() -> oldCluster.waitFor(
                        oldCluster.call(machine, node -> new Subscriber(1).startQuery(node.getDatabase(), false))))
                .hasMessageContaining("upgrade --finalize");
    }

    /**
     * Each write gives all legs of an id one status, and a rising weight. So a mixture of two states has a wrong row count, or legs that differ. The workers
     * are slow, so that reads overlap the writes of view rows.
     */
    private List<Subscriber> runCheckedLoad(ViewKind kind, int stepCount, IntConsumer faults) {
        createView(kind);
        long[] sentWeights = new long[ID_COUNT];
        long[] acknowledgedWeights = new long[ID_COUNT];
        long[] writeSteps = new long[ID_COUNT];
        for (int id = 0; id < ID_COUNT; id++) {
            writeRows(id, createLegs(0));
        }
        cluster.runFor(Duration.ofSeconds(1));
        List<Subscriber> subscribers = List.of(new Subscriber(1000), new Subscriber(1000), new Subscriber(24));
        List<PendingQuery> queries = new ArrayList<>();
        subscribers.forEach(subscriber -> queries.add(startCheckedQuery(subscriber, 0, acknowledgedWeights)));
        int endCount = 0;
        for (int step = 0; step < stepCount; step++) {
            faults.accept(step);
            cluster.getMachines().stream().filter(Machine::isAlive).forEach(machine -> {
                machine.getProcess().setInlineUrgencies(Set.of());
                machine.getProcess().setWorkerDelayNanos(TimeUnit.MILLISECONDS.toNanos(2));
            });
            int id = random.nextInt(ID_COUNT);
            // A write starts only once its predecessor is acknowledged or past its timeout, so that the weights rise.
            if (sentWeights[id] == acknowledgedWeights[id] || step - writeSteps[id] > 2500) {
                long weight = ++sentWeights[id];
                writeSteps[id] = step;
                PartitionWrite write = createWrite(id, createLegs(weight));
                var _ = cluster.call(drawMachine(), node -> node.getDatabase().write(write))
                        .thenRun(() -> acknowledgedWeights[id] = Math.max(weight, acknowledgedWeights[id]));
            }
            cluster.runFor(Duration.ofMillis(4));
            for (int index = 0; index < queries.size(); index++) {
                PendingQuery query = queries.get(index);
                Subscriber subscriber = subscribers.get(index);
                if (query.future().isCompletedExceptionally()) {
                    assertThat(query.future().exceptionNow()).isInstanceOf(RequestException.class);
                    assertThat(((RequestException) query.future().exceptionNow()).getKind())
                            .isNotEqualTo(RequestException.Kind.INVALID);
                } else if (query.future().isDone()
                        && subscriber.applyChanges(query.future().join())) {
                    checkState(kind, subscriber.rowsByKey.values(), query.minWeights(), sentWeights);
                    endCount++;
                }
                if (query.future().isDone() || step - query.startStep() > 1000) {
                    queries.set(index, startCheckedQuery(subscriber, step, acknowledgedWeights));
                }
            }
        }
        assertThat(endCount).isGreaterThan(stepCount / 20);
        return subscribers;
    }

    /** @param minWeights by id, the weight that was acknowledged before a {@code SERIAL} query, and otherwise 0 */
    private record PendingQuery(CompletableFuture<PartitionChanges> future, int startStep, long[] minWeights) {}

    private PendingQuery startCheckedQuery(Subscriber subscriber, int step, long[] acknowledgedWeights) {
        boolean isSerial = random.nextInt(4) == 0;
        return new PendingQuery(
                startQuery(subscriber, drawMachine(), isSerial),
                step,
                isSerial ? acknowledgedWeights.clone() : new long[ID_COUNT]);
    }

    private static void checkState(ViewKind kind, Collection<List<Long>> rows, long[] minWeights, long[] maxWeights) {
        if (kind == ViewKind.TOTALS) {
            assertThat(rows.stream().mapToLong(row -> row.get(1)).sum()).isEqualTo(ID_COUNT * LEG_COUNT);
            assertThat(rows.stream().mapToLong(row -> row.get(2)).sum() / LEG_COUNT)
                    .isBetween(
                            Arrays.stream(minWeights).sum(),
                            Arrays.stream(maxWeights).sum());
            return;
        }
        assertThat(rows).hasSize(ID_COUNT * LEG_COUNT);
        rows.stream().collect(groupingBy(row -> row.get(1).intValue())).forEach((id, legs) -> {
            long weight = legs.getFirst().getLast();
            assertThat(legs).hasSize(LEG_COUNT).allMatch(leg -> leg.getLast() == weight);
            assertThat(weight).isBetween(minWeights[id], maxWeights[id]);
        });
    }

    private List<RowOperation> createLegs(long weight) {
        int status = 1 + random.nextInt(20);
        return IntStream.range(0, LEG_COUNT)
                .mapToObj(leg -> createInsert(leg, status, weight))
                .toList();
    }

    private static RowOperation createInsert(int leg, int status, long weight) {
        return Cargo.createInsert(leg, 0, status, BigInteger.valueOf(weight), 0);
    }

    private RowOperation drawOperation() {
        int leg = random.nextInt(LEG_COUNT);
        int ttlSeconds = random.nextInt(3) == 0 ? 0 : 1 + random.nextInt(8);
        List<byte[]> clustering = List.of(Values.encodeInt(leg));
        return switch (random.nextInt(8)) {
            case 0 -> new RowOperation.DeleteRow(random.nextInt(4) == 0 ? List.of() : clustering);
            case 1, 2 -> Cargo.createFeeUpdate(leg, ttlSeconds);
            case 3 ->
                new RowOperation.Upsert(
                        clustering,
                        false,
                        List.of(new RowOperation.Assignment(Cargo.STATUS, Values.encodeInt(random.nextInt(4)))),
                        List.of(),
                        ttlSeconds);
            default ->
                Cargo.createInsert(
                        leg,
                        random.nextInt(4) / 3,
                        random.nextInt(4),
                        BigInteger.valueOf(random.nextInt(100)),
                        ttlSeconds);
        };
    }

    private void createView(ViewKind kind) {
        callDatabase(database -> database.changeSchema(Cargo::addTable));
        callDatabase(database -> database.changeSchema(kind::addView));
        cluster.runFor(Duration.ofSeconds(1));
        cluster.waitUntilHealthy();
    }

    private void followToEnd(Subscriber subscriber) {
        for (int queryCount = 0; !subscriber.applyChanges(runQuery(subscriber)); queryCount++) {
            assertThat(queryCount).isLessThan(100);
        }
    }

    private PartitionChanges runQuery(Subscriber subscriber) {
        return cluster.waitFor(startQuery(subscriber, drawMachine(), true));
    }

    private CompletableFuture<PartitionChanges> startQuery(Subscriber subscriber, Machine machine, boolean isSerial) {
        return cluster.call(machine, node -> subscriber.startQuery(node.getDatabase(), isSerial));
    }

    private List<List<Long>> readPartition() {
        ReadResult result = callDatabase(database -> database.read(Subscriber.createRead(getSchema(), 10_000, true)));
        assertThat(result.remainingKeys()).isNull();
        return Subscriber.decodeRows(result);
    }

    private long sumWatchBytes() {
        return cluster.getMachines().stream()
                .mapToLong(machine -> cluster.waitFor(cluster.call(
                        machine,
                        node -> CompletableFuture.completedFuture(
                                node.getDatabase().getMemoryAccounts().sumUsedBytes(MemoryUse.PARTITION_WATCHES)))))
                .sum();
    }

    private void writeRows(int id, List<RowOperation> operations) {
        callDatabase(database -> database.write(createWrite(id, operations)));
    }

    private PartitionWrite createWrite(int id, List<RowOperation> operations) {
        Schema schema = getSchema();
        return new PartitionWrite(
                Cargo.findTable(schema).id(),
                schema.version(),
                List.of(Values.encodeInt(id)),
                operations,
                WriteTimestamp.NONE,
                true);
    }

    private Machine drawMachine() {
        List<Machine> machines =
                cluster.getMachines().stream().filter(Machine::isRunning).toList();
        return machines.get(random.nextInt(machines.size()));
    }

    private Table getView() {
        return Cargo.listAllViews(getSchema()).getFirst();
    }

    private Schema getSchema() {
        return cluster.getCluster().getLatestMetadata().schema();
    }

    private <T> T callDatabase(Function<Database, CompletableFuture<T>> call) {
        return cluster.waitFor(cluster.call(cluster.getMachine(0), node -> call.apply(node.getDatabase())));
    }
}
