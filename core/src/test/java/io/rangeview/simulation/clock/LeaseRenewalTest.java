package io.rangeview.simulation.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.Condition;
import io.rangeview.request.ConditionResult;
import io.rangeview.request.ConditionalBatchResult;
import io.rangeview.request.Conditions;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RowOperation;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ScriptedCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class LeaseRenewalTest {
    private static final List<byte[]> KEY = List.of(Values.encodeInt(1));
    private static final Table VIEW = Shipments.createDriverView(Shipments.TABLE.id() + 1);
    private static final CollectionType OWNERS_TYPE = CollectionType.ofList(ScalarType.INT);
    private static final Table LEASES = new Table(
            VIEW.id() + 1,
            VIEW.keyspace(),
            "leases",
            List.of(new Column(0, "id", ScalarType.INT, ColumnKind.PARTITION_KEY, false)),
            List.of(),
            List.of(new Column(1, "owners", OWNERS_TYPE, ColumnKind.REGULAR, false)),
            Map.of(),
            null);

    private final ScriptedCluster cluster =
            new ScriptedCluster(3, Duration.ofDays(1), List.of(Shipments.TABLE, VIEW, LEASES));

    @ParameterizedTest(name = "readsView = {0}")
    @ValueSource(booleans = {false, true})
    void readAfterTheExpirySeesAnUncommittedRenewal(boolean readsView) {
        advanceToMillisOfSecond(100);
        cluster.write(Shipments.TABLE, KEY, createAssignment(1));
        advanceToMillisOfSecond(900);
        delayDisks();
        PartitionWrite renewal = new PartitionWrite(
                        Shipments.TABLE.id(), 1, KEY, createAssignment(600), WriteTimestamp.NONE, true)
                .withConditions(new Conditions(List.of(new Condition.RowExists(KEY, true)), List.of()));
        CompletableFuture<ConditionResult> result = cluster.callNode(
                0, node -> CompletableFuture.completedFuture(node.getDatabase().writeIf(renewal)));
        advanceToMillisOfSecond(20);
        assertThat(result).isNotDone();

        int rowCount = cluster.countRows(1, readsView ? VIEW : Shipments.TABLE);

        assertThat(cluster.callNode(0, _ -> result).isApplied()).isTrue();
        assertThat(rowCount).isOne();
    }

    @Test
    void readAfterTheExpirySeesAnUncommittedRenewalOfALeaderWhoseClocksHaveStopped() {
        int leaderIndex = cluster.findLeaderIndex();
        advanceToMillisOfSecond(100);
        cluster.write(Shipments.TABLE, KEY, createAssignment(1));
        advanceToMillisOfSecond(990);
        cluster.getMachine(leaderIndex).getProcess().getClock().shiftClocks(Duration.ofMillis(-800));
        delayDisks();
        PartitionWrite renewal = new PartitionWrite(
                        Shipments.TABLE.id(), 1, KEY, createAssignment(600), WriteTimestamp.NONE, true)
                .withConditions(new Conditions(List.of(new Condition.RowExists(KEY, true)), List.of()));
        CompletableFuture<ConditionResult> result = cluster.callNode(
                leaderIndex,
                node -> CompletableFuture.completedFuture(node.getDatabase().writeIf(renewal)));
        cluster.runFor(Duration.ofMillis(20));

        int rowCount = cluster.countRows((leaderIndex + 1) % 3, Shipments.TABLE);

        assertThat(cluster.callNode(leaderIndex, _ -> result).isApplied()).isTrue();
        assertThat(rowCount).isOne();
    }

    @Test
    void readAfterTheExpirySeesAnUncommittedIndexWrite() {
        advanceToMillisOfSecond(100);
        cluster.write(
                LEASES,
                KEY,
                createListEdit(new ElementUpdate(1, ElementUpdate.Kind.ADD, null, OWNERS_TYPE.encodeElements(KEY)), 1));
        advanceToMillisOfSecond(900);
        delayDisks();
        var update = new ElementUpdate(1, ElementUpdate.Kind.SET, Values.encodeInt(0), Values.encodeInt(7));
        var renewal = new PartitionWrite(LEASES.id(), 1, KEY, createListEdit(update, 600), WriteTimestamp.NONE, true);
        CompletableFuture<?> result = cluster.callNode(
                0, node -> CompletableFuture.completedFuture(node.getDatabase().write(renewal)));
        advanceToMillisOfSecond(20);
        assertThat(result).isNotDone();

        int rowCount = cluster.countRows(1, LEASES);

        cluster.callNode(0, _ -> result);
        assertThat(rowCount).isOne();
    }

    @ParameterizedTest(name = "readsView = {0}")
    @ValueSource(booleans = {false, true})
    void delayedReadShowsNoExpiredRowBesideItsSuccessor(boolean readsView) {
        int leaderIndex = cluster.findLeaderIndex();
        int readerIndex = (leaderIndex + 1) % 3;
        advanceToMillisOfSecond(100);
        // The expiry steps must not have removed all rows when the read opens its snapshot.
        cluster.write(
                Shipments.TABLE,
                KEY,
                IntStream.rangeClosed(1, 3000)
                        .mapToObj(stop -> createLease(stop, 1))
                        .toList());
        advanceToMillisOfSecond(997);
        cluster.getCluster()
                .getNetwork()
                .setSlowLink(cluster.getMachine(readerIndex).getAddress(), TimeUnit.MILLISECONDS.toNanos(20), 0);
        CompletableFuture<ReadResult> read = cluster.startScan(readerIndex, readsView ? VIEW : Shipments.TABLE);
        cluster.runFor(Duration.ofMillis(4));
        PartitionWrite takeover = new PartitionWrite(
                        Shipments.TABLE.id(), 1, KEY, List.of(createLease(0, 600)), WriteTimestamp.NONE, true)
                .withConditions(new Conditions(List.of(new Condition.RowExists(KEY, false)), List.of()));

        ConditionResult result =
                cluster.callNode(leaderIndex, node -> node.getDatabase().writeIf(takeover));

        assertThat(result.isApplied()).isTrue();
        assertThat(cluster.callNode(readerIndex, _ -> read).rowCount()).isOne();
    }

    @ParameterizedTest(name = "readsView = {0}, skewMillis = {1}")
    @CsvSource({"false, 80", "true, 80", "false, -80", "true, -80"})
    void readAndConditionAgreeOnAnExpiryAlthoughTheirClocksDiffer(boolean readsView, int skewMillis) {
        int leaderIndex = cluster.findLeaderIndex();
        int readerIndex = (leaderIndex + 1) % 3;
        Table table = readsView ? VIEW : Shipments.TABLE;
        advanceToMillisOfSecond(100);
        cluster.write(Shipments.TABLE, KEY, createAssignment(1));
        advanceToMillisOfSecond(skewMillis > 0 ? 930 : 1);
        cluster.getMachine(readerIndex).getProcess().getClock().shiftClocks(Duration.ofMillis(skewMillis));

        boolean isLiveFirst = skewMillis > 0 ? cluster.countRows(readerIndex, table) == 1 : renewLease(leaderIndex);
        boolean isLiveLater = skewMillis > 0 ? renewLease(leaderIndex) : cluster.countRows(readerIndex, table) == 1;

        assertThat(isLiveLater).as("lease after a request found it expired").isEqualTo(isLiveFirst);
    }

    /** The reader's cluster time is ahead by more than any round trip. */
    @Test
    void readAndConditionAgreeOnAnExpiryAlthoughTheirClocksDifferMuch() {
        int leaderIndex = cluster.findLeaderIndex();
        int readerIndex = (leaderIndex + 1) % 3;
        advanceToMillisOfSecond(100);
        cluster.write(Shipments.TABLE, KEY, createAssignment(1));
        advanceToMillisOfSecond(700);
        cluster.getMachine(readerIndex).getProcess().getClock().shiftClocks(Duration.ofMillis(470));

        boolean isLive = cluster.countRows(readerIndex, Shipments.TABLE) == 1;

        assertThat(renewLease(leaderIndex) && !isLive)
                .as("renewal after a read found the lease expired")
                .isFalse();
    }

    /** The clocks jump, or have drifted while their process was stopped. */
    @ParameterizedTest(name = "readsView = {0}")
    @ValueSource(booleans = {false, true})
    void oneFastNodeExpiresNoLeaseEarlyOnTheOthers(boolean readsView) {
        int leaderIndex = cluster.findLeaderIndex();
        int fastIndex = (leaderIndex + 1) % 3;
        Table table = readsView ? VIEW : Shipments.TABLE;
        advanceToMillisOfSecond(100);
        // The others take the jump for their own suspension, so the lease must outlast an election.
        cluster.write(Shipments.TABLE, KEY, createAssignment(2));
        cluster.getMachine(fastIndex).getProcess().getClock().shiftClocks(Duration.ofMillis(1950));
        var _ = cluster.startScan(fastIndex, table);
        cluster.runFor(Duration.ofMillis(400));

        ClusterClock leaderClock =
                cluster.getMachine(leaderIndex).getProcess().getShard(0).clusterClock();
        assertThat(leaderClock.getCausalTimeMicros()).isEqualTo(leaderClock.getTimeMicros());
        assertThat(cluster.countRows(leaderIndex, table)).as("live leases").isOne();
        assertThat(renewLease(leaderIndex)).isTrue();
    }

    @Test
    @ExpectedFailure(message = "[live leases after the short jump]")
    void shortJumpOfOneClockExpiresNoLeaseEarlyOnTheOthers() {
        int leaderIndex = cluster.findLeaderIndex();
        int fastIndex = (leaderIndex + 1) % 3;
        advanceToMillisOfSecond(100);
        cluster.write(Shipments.TABLE, KEY, createAssignment(1));
        advanceToMillisOfSecond(880);
        assertThat(cluster.countRows(leaderIndex, Shipments.TABLE)).isOne();

        cluster.getMachine(fastIndex).getProcess().getClock().shiftClocks(Duration.ofMillis(150));
        cluster.countRows(fastIndex, Shipments.TABLE);
        int rowCount = cluster.countRows(leaderIndex, Shipments.TABLE);

        long nowMicros = cluster.getMachine(leaderIndex)
                .getProcess()
                .getShard(0)
                .clusterClock()
                .getTimeMicros();
        assertThat(nowMicros / 1000 % 1000)
                .as("millisecond of the second before the expiry")
                .isBetween(880L, 950L);
        assertThat(rowCount).as("live leases after the short jump").isOne();
    }

    @Test
    void nodeThatHasDriftedInAPartitionPassesOnNoEarlySecond() {
        Machine fastMachine = cluster.getMachine((cluster.findLeaderIndex() + 1) % 3);
        ClusterClock leaderClock = cluster.getMachine(cluster.findLeaderIndex())
                .getProcess()
                .getShard(0)
                .clusterClock();
        cluster.getCluster().getNetwork().isolate(fastMachine.getAddress());
        for (int step = 0; step < 100; step++) {
            cluster.runFor(Duration.ofMillis(100));
            fastMachine.getProcess().getClock().shiftClocks(Duration.ofMillis(12));
        }

        cluster.getCluster().getNetwork().healPartitions();

        for (int step = 0; step < 300; step++) {
            fastMachine.getProcess().getShard(0).clusterClock().reachCurrentSecond();
            cluster.runFor(Duration.ofMillis(10));
            assertThat(leaderClock.getCausalTimeMicros() - leaderClock.getTimeMicros())
                    .as("lead of the time that decides expiries")
                    .isLessThan(TimeUnit.MILLISECONDS.toMicros(200));
        }
    }

    @Test
    void fastLeaderRemovesNoLeaseEarly() {
        int leaderIndex = cluster.findLeaderIndex();
        advanceToMillisOfSecond(100);
        cluster.write(Shipments.TABLE, KEY, createAssignment(1));
        // The slow link delays the vote that corrects its time.
        cluster.getCluster()
                .getNetwork()
                .setSlowLink(cluster.getMachine(leaderIndex).getAddress(), TimeUnit.MILLISECONDS.toNanos(200), 0);
        cluster.getMachine(leaderIndex).getProcess().getClock().shiftClocks(Duration.ofMillis(1800));
        cluster.runFor(Duration.ofMillis(400));

        assertThat(cluster.countRows((leaderIndex + 1) % 3, Shipments.TABLE))
                .as("live leases")
                .isOne();
    }

    @Test
    void fastLeaderRenewsALeaseThatHasNotExpired() {
        int leaderIndex = cluster.findLeaderIndex();
        advanceToMillisOfSecond(100);
        cluster.write(Shipments.TABLE, KEY, createAssignment(1));
        cluster.getMachine(leaderIndex).getProcess().getClock().shiftClocks(Duration.ofMillis(1800));
        cluster.runFor(Duration.ofMillis(20));

        boolean isRenewed = renewLease(leaderIndex);

        assertThat(isRenewed).as("renewal before the expiry").isTrue();
    }

    /** Each node's clocks stop for up to 0.9 s, which no peer takes for a pause. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void noRequestFindsALeaseLiveAfterAnotherFoundItExpired(int seed) {
        Random random = new Random(seed);
        for (int episode = 0; episode < 10; episode++) {
            advanceToMillisOfSecond(100);
            cluster.write(Shipments.TABLE, KEY, createAssignment(1));
            advanceToMillisOfSecond(950);
            cluster.getMachine(random.nextInt(3))
                    .getProcess()
                    .getClock()
                    .shiftClocks(Duration.ofMillis(-random.nextInt(900)));
            List<Boolean> answers = new ArrayList<>();
            for (int request = 0; request < 30; request++) {
                int machineIndex = random.nextInt(3);
                answers.add(
                        switch (random.nextInt(3)) {
                            case 0 -> cluster.countRows(machineIndex, Shipments.TABLE) == 1;
                            case 1 -> cluster.countRows(machineIndex, VIEW) == 1;
                            default ->
                                writeIfLeased(machineIndex, List.of(new RowOperation.Upsert(KEY, false, List.of())));
                        });
                cluster.runFor(Duration.ofMillis(10));
            }

            assertThat(answers)
                    .as("whether the lease is live")
                    .contains(true, false)
                    .isSortedAccordingTo(Comparator.reverseOrder());
            cluster.runFor(Duration.ofSeconds(3));
        }
    }

    @Test
    void laterReadOfAViewSnapshotHidesNoLeaseThatAConditionThenRenews() {
        int leaderIndex = cluster.findLeaderIndex();
        int readerIndex = (leaderIndex + 1) % 3;
        advanceToMillisOfSecond(100);
        cluster.write(Shipments.TABLE, KEY, List.of(createLease(0, 600), createLease(1, 1)));
        advanceToMillisOfSecond(930);
        cluster.getMachine(readerIndex).getProcess().getClock().shiftClocks(Duration.ofMillis(80));
        ReadRequest scan = cluster.createScan(readerIndex, VIEW);
        ReadRequest firstRequest = new ReadRequest(
                        VIEW.id(), scan.schemaVersion(), scan.keys(), false, List.of(), 1, true)
                .withSnapshots(SnapshotRetention.ALWAYS, List.of());
        ReadResult firstResult =
                cluster.callNode(readerIndex, node -> node.getDatabase().read(firstRequest));
        ReadRequest laterRequest = scan.withSnapshots(SnapshotRetention.NEVER, firstResult.snapshotIds());

        assertThat(cluster.callNode(readerIndex, node -> node.getDatabase().read(laterRequest))
                        .rowCount())
                .isOne();
        assertThat(renewLease(leaderIndex)).as("renewal of a hidden lease").isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {940, 955, 970})
    void readHidesNoLeaseThatABatchInABusyRowRenews(int renewalMillis) {
        cluster.getCluster()
                .getMachines()
                .forEach(machine -> machine.getDisk().setLatencyNanos(TimeUnit.MILLISECONDS.toNanos(10)));
        advanceToMillisOfSecond(100);
        cluster.write(Shipments.TABLE, KEY, createAssignment(1));
        List<CompletableFuture<ReadResult>> reads = new ArrayList<>();
        advanceToMillisOfSecond(renewalMillis - 30);
        var _ = startBatch(new RowOperation.Upsert(KEY, false, List.of(), List.of(), 0));
        for (int read = 0; read < 10; read++) {
            cluster.runFor(Duration.ofMillis(3));
            reads.add(cluster.startScan(1, Shipments.TABLE));
        }

        CompletableFuture<ConditionalBatchResult> renewal = startBatch(createLease(1, 600));
        for (int write = 0; write < 40; write++) {
            cluster.runFor(Duration.ofMillis(3));
            reads.add(cluster.startScan(write % 3, Shipments.TABLE));
            var unrelatedWrite = new PartitionWrite(
                    LEASES.id(), 1, KEY, List.of(new RowOperation.DeleteRow(List.of())), WriteTimestamp.NONE, true);
            cluster.getMachine(0).callNode(node -> node.getDatabase().write(unrelatedWrite));
        }

        boolean wasHidden =
                reads.stream().anyMatch(read -> cluster.callNode(1, _ -> read).rowCount() == 0);
        assertThat(wasHidden && cluster.callNode(0, _ -> renewal).isApplied())
                .as("renewal of a hidden lease")
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"2, false", "3, true"})
    void readOfAKeyListWaitsOnlyForExpiriesOfItsKeys(int expiringStop, boolean isDelayed) {
        advanceToMillisOfSecond(100);
        cluster.write(Shipments.TABLE, KEY, List.of(createLease(expiringStop, 1)));
        advanceToMillisOfSecond(990);
        // The next second begins while the read confirms its freshness.
        cluster.getCluster()
                .getNetwork()
                .setSlowLink(cluster.getMachine(0).getAddress(), TimeUnit.MILLISECONDS.toNanos(30), 0);
        List<KeyRange> keyRanges = IntStream.of(1, 3)
                .mapToObj(stop ->
                        KeyRange.ofPrefix(RowKeys.encodeRowKey(Shipments.TABLE, KEY, List.of(Values.encodeInt(stop)))))
                .toList();
        ReadRequest request = cluster.createScan(0, Shipments.TABLE)
                .withKeys(keyRanges.getFirst())
                .withSubranges(keyRanges)
                .withSnapshots(SnapshotRetention.ALWAYS, List.of());

        CompletableFuture<ReadResult> read = cluster.callNode(
                0, node -> CompletableFuture.completedFuture(node.getDatabase().read(request)));
        cluster.runFor(Duration.ofMillis(50));

        assertThat(!read.isDone()).as("delay of the first read").isEqualTo(isDelayed);
        ReadRequest laterRequest = request.withKeys(keyRanges.getLast())
                .withSubranges(List.of())
                .withSnapshots(
                        SnapshotRetention.NEVER, cluster.callNode(0, _ -> read).snapshotIds());
        assertThat(cluster.callNode(0, node -> node.getDatabase().read(laterRequest))
                        .rowCount())
                .isZero();
    }

    private CompletableFuture<ConditionalBatchResult> startBatch(RowOperation operation) {
        List<PartitionWrite> parts = List.of(
                new PartitionWrite(Shipments.TABLE.id(), 1, KEY, List.of(operation), WriteTimestamp.NONE, false)
                        .withConditions(new Conditions(List.of(new Condition.RowExists(KEY, true)), List.of())),
                new PartitionWrite(
                        LEASES.id(),
                        1,
                        List.of(Values.encodeInt(2)),
                        List.of(new RowOperation.DeleteRow(List.of())),
                        WriteTimestamp.NONE,
                        false));
        return cluster.callNode(
                0, node -> CompletableFuture.completedFuture(node.getDatabase().writeBatchIf(parts)));
    }

    private boolean renewLease(int machineIndex) {
        return writeIfLeased(machineIndex, createAssignment(600));
    }

    private boolean writeIfLeased(int machineIndex, List<RowOperation> operations) {
        PartitionWrite renewal = new PartitionWrite(Shipments.TABLE.id(), 1, KEY, operations, WriteTimestamp.NONE, true)
                .withConditions(new Conditions(List.of(new Condition.RowExists(KEY, true)), List.of()));
        return cluster.callNode(machineIndex, node -> node.getDatabase().writeIf(renewal))
                .isApplied();
    }

    private static List<RowOperation> createListEdit(ElementUpdate update, int ttlSeconds) {
        return List.of(new RowOperation.Upsert(List.of(), false, List.of(), List.of(update), ttlSeconds));
    }

    private void delayDisks() {
        cluster.getCluster()
                .getMachines()
                .forEach(machine -> machine.getDisk().setLatencyNanos(TimeUnit.MILLISECONDS.toNanos(300)));
    }

    private void advanceToMillisOfSecond(int millis) {
        long nowMicros =
                cluster.getMachine(0).getProcess().getShard(0).clusterClock().getTimeMicros();
        cluster.runFor(Duration.ofMillis(Math.floorMod(millis - nowMicros / 1000, 1000)));
    }

    private static List<RowOperation> createAssignment(int ttlSeconds) {
        return List.of(createLease(1, ttlSeconds));
    }

    private static RowOperation createLease(int stop, int ttlSeconds) {
        var assignment = new RowOperation.Assignment(Shipments.DRIVER, Values.encodeInt(7));
        return new RowOperation.Upsert(
                List.of(Values.encodeInt(stop)), false, List.of(assignment), List.of(), ttlSeconds);
    }
}
