package io.rangeview.simulation.load;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static io.rangeview.simulation.cluster.ShipmentCluster.createUpsert;
import static io.rangeview.simulation.cluster.ShipmentCluster.listValues;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.flow.LoadReport;
import io.rangeview.flow.NodePhase;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.StoreIterator;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Load refuses only the requests that it concerns (invariant I11), and retries stay bounded (I16). Times are simulated. */
final class LocalAdmissionTest {
    private ShipmentCluster cluster;

    @Test
    void twoSlowNodesRefuseOnlyWritesThatChangeAViewRangeWhichTheyShare() {
        cluster = new ShipmentCluster(1, 9, 32);
        cluster.createView(DRIVER_VIEW);
        List<Long> slowIds = getReplicaIds(DRIVER_VIEW, 0).subList(0, 2);
        int id = findKey(Shipments.TABLE, replicaIds -> Collections.disjoint(replicaIds, slowIds));
        int freshDriver = findKey(
                DRIVER_VIEW, replicaIds -> replicaIds.contains(slowIds.getFirst()) && !replicaIds.containsAll(slowIds));
        Machine coordinator = findMachine(getReplicaIds(Shipments.TABLE, id).getFirst());
        slowIds.forEach(nodeId -> findMachine(nodeId)
                .getDisk()
                .setLatencyNanos(Duration.ofSeconds(4).toNanos()));

        List<CompletableFuture<Void>> laggingWrites = new ArrayList<>();
        List<CompletableFuture<Void>> freshWrites = new ArrayList<>();
        for (int stop = 0; stop < 6000; stop += 2) {
            laggingWrites.add(cluster.startWrite(coordinator, id, List.of(createUpsert(stop, 0, 1))));
            freshWrites.add(cluster.startWrite(coordinator, id, List.of(createUpsert(stop + 1, freshDriver, 1))));
            cluster.runFor(Duration.ofMillis(2));
        }
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(listFailures(freshWrites)).isEmpty();
        List<RequestException> refusals = listFailures(laggingWrites);
        assertThat(refusals).hasSizeGreaterThan(300).allSatisfy(refusal -> {
            assertThat(refusal.getKind()).isEqualTo(RequestException.Kind.OVERLOADED);
            assertThat(refusal).hasMessageContaining(DRIVER_VIEW.name());
        });
        slowIds.forEach(nodeId -> findMachine(nodeId)
                .getDisk()
                .setLatencyNanos(Duration.ofMillis(1).toNanos()));
        cluster.runFor(Duration.ofSeconds(5));
        cluster.assertConvergence(6000 - refusals.size());
    }

    @Test
    void doesNotAnswerARetryWithTheRefusalOfAnEarlierLeadersEntry() {
        cluster = new ShipmentCluster(1, 3);
        cluster.createView(DRIVER_VIEW);
        Machine leader = findLeader(0);
        Machine coordinator = cluster.getMachines().stream()
                .filter(machine -> machine != leader)
                .findFirst()
                .orElseThrow();
        cluster.getMachines()
                .forEach(machine ->
                        machine.getDisk().setLatencyNanos(Duration.ofMillis(100).toNanos()));

        List<CompletableFuture<Void>> writes = new ArrayList<>();
        for (int stop = 0; stop < 200; stop++) {
            reportViewLagTo(leader);
            writes.add(cluster.startWrite(coordinator, 0, List.of(createUpsert(stop, 0, 1))));
            cluster.runFor(Duration.ofMillis(5));
        }
        leader.crash();
        cluster.runFor(Duration.ofSeconds(5));

        List<Integer> storedStops = listValues(cluster.listStoredRows(coordinator, Shipments.TABLE), Shipments.STOP);
        assertThat(storedStops).isNotEmpty().noneMatch(stop -> isRefused(writes.get(stop)));
    }

    @Test
    void reportsARefusalThatOutlastsTheAttemptTimeoutAsNotApplied() {
        cluster = new ShipmentCluster(1, 3);
        cluster.createView(DRIVER_VIEW);
        Machine leader = findLeader(0);
        cluster.getMachines()
                .forEach(machine ->
                        machine.getDisk().setLatencyNanos(Duration.ofMillis(300).toNanos()));

        List<CompletableFuture<Void>> writes = new ArrayList<>();
        for (int tick = 0; tick < 60; tick++) {
            cluster.getMachines().forEach(this::reportViewLagTo);
            if (tick == 5) {
                writes.add(cluster.startWrite(leader, 0, List.of(createUpsert(0, 0, 1))));
            }
            cluster.runFor(Duration.ofMillis(50));
        }

        assertThat(writes).singleElement().matches(LocalAdmissionTest::isRefused);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "40, true"})
    void refusesWritesForOldProofsOnlyUnderLoadAndThenAtTheCoordinator(int diskLatencyMillis, boolean isRefusing) {
        cluster = new ShipmentCluster(1, 6, 8);
        cluster.createView(DRIVER_VIEW);
        cluster.runFor(Duration.ofSeconds(5));
        long latencyNanos = Duration.ofMillis(diskLatencyMillis).toNanos();
        cluster.getMachines().forEach(machine -> machine.getDisk().setLatencyNanos(latencyNanos));
        // No probe arrives, so each gate ages while no queue grows.
        cluster.getCluster().getNetwork().setFilter((_, _, channel, _) -> channel == Channel.FEED_SOURCE);

        List<CompletableFuture<Void>> writes = new ArrayList<>();
        for (int stop = 0; stop < 6000; stop++) {
            writes.add(cluster.startWrite(cluster.getMachine(0), stop % 16, List.of(createUpsert(stop, stop % 7, 1))));
            cluster.runFor(Duration.ofMillis(1));
        }
        cluster.runFor(Duration.ofSeconds(2));

        List<String> messages =
                listFailures(writes).stream().map(RequestException::getMessage).toList();
        assertThat(messages.stream().anyMatch(message -> message.contains("whose replicas lag")))
                .isEqualTo(isRefusing);
        assertThat(messages.stream().anyMatch(message -> message.contains("the coordinator has reached")))
                .isEqualTo(isRefusing);
    }

    enum Outage {
        TWO_REPLICAS_DIE,
        ALL_REPLICAS_DIE,
        ONE_RESTARTS_AS_ONE_DIES
    }

    @ParameterizedTest
    @EnumSource
    void stoppedRangeRefusesNoWriteToOtherRanges(Outage outage) {
        List<CompletableFuture<Void>> writes = writeBesideStoppedRange(outage, () -> {});

        assertThat(listFailures(writes)).isEmpty();
    }

    @Test
    void stoppedRangeHidesNoLagOfOtherRanges() {
        List<CompletableFuture<Void>> writes = writeBesideStoppedRange(
                Outage.TWO_REPLICAS_DIE,
                () -> cluster.getCluster()
                        .getNetwork()
                        .setFilter((_, _, channel, _) -> channel == Channel.FEED_SOURCE));

        assertThat(listFailures(writes))
                .anyMatch(refusal -> refusal.getMessage().contains("whose replicas lag"));
    }

    /** Stops the range of id 0, and writes to another while every disk is slow enough to count as load. */
    private List<CompletableFuture<Void>> writeBesideStoppedRange(Outage outage, Runnable laterFault) {
        cluster = new ShipmentCluster(1, 9, 16);
        cluster.createView(DRIVER_VIEW);
        cluster.runFor(Duration.ofSeconds(5));
        List<Long> stoppedIds = getReplicaIds(Shipments.TABLE, 0);
        int id = findKey(Shipments.TABLE, replicaIds -> Collections.disjoint(replicaIds, stoppedIds));
        Machine coordinator = findMachine(getReplicaIds(Shipments.TABLE, id).getFirst());
        cluster.getMachines()
                .forEach(machine ->
                        machine.getDisk().setLatencyNanos(Duration.ofMillis(40).toNanos()));
        stoppedIds
                .subList(0, outage == Outage.ALL_REPLICAS_DIE ? 3 : 2)
                .forEach(nodeId -> findMachine(nodeId).crash());
        if (outage == Outage.ONE_RESTARTS_AS_ONE_DIES) {
            findMachine(stoppedIds.getFirst()).start();
        }

        List<CompletableFuture<Void>> writes = new ArrayList<>();
        for (int stop = 0; stop < 3000; stop++) {
            if (stop == 2000) {
                laterFault.run();
            }
            writes.add(cluster.startWrite(coordinator, id, List.of(createUpsert(stop, stop % 7, 1))));
            cluster.runFor(Duration.ofMillis(5));
        }
        CompletableFuture<Void> stoppedWrite = cluster.startWrite(coordinator, 0, List.of(createUpsert(0, 0, 1)));
        cluster.runFor(Duration.ofSeconds(3));
        assertThat(stoppedWrite).isCompletedExceptionally();
        return writes;
    }

    @Test
    void refusesWritesToARangeWhoseFollowersBothLag() {
        cluster = new ShipmentCluster(1, 3);
        cluster.createView(DRIVER_VIEW);
        cluster.getCluster().getNetwork().setFilter((_, _, channel, _) -> channel == Channel.CHAIN);

        List<CompletableFuture<Void>> writes = new ArrayList<>();
        for (int stop = 0; stop < 2500; stop++) {
            writes.add(cluster.startWrite(cluster.getMachine(0), 0, List.of(createUpsert(stop, 0, 1))));
            cluster.runFor(Duration.ofMillis(1));
        }
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(listFailures(writes.subList(0, 600))).isEmpty();
        assertThat(listFailures(writes))
                .isNotEmpty()
                .allSatisfy(refusal ->
                        assertThat(refusal).hasMessageContaining("did not apply the write: its followers are"));
    }

    @Test
    void repeatsOnlyAShareOfTheRequestsThatGetNoReply() {
        cluster = new ShipmentCluster(1, 4);
        List<Long> replicaIds = getReplicaIds(Shipments.TABLE, 0);
        Machine coordinator = cluster.getMachines().stream()
                .filter(machine -> !replicaIds.contains(machine.getDisk().getNodeId()))
                .findFirst()
                .orElseThrow();
        AtomicInteger attemptCount = new AtomicInteger();
        cluster.getCluster()
                .getNetwork()
                .setFilter((_, _, channel, _) -> channel == Channel.REQUEST && attemptCount.incrementAndGet() > 0);

        for (int stop = 0; stop < 2000; stop++) {
            var _ = cluster.startWrite(coordinator, 0, List.of(createUpsert(stop, 0, 1)));
            cluster.runFor(Duration.ofMillis(4));
        }
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(attemptCount.get()).isBetween(2200, 2200 + 512);
    }

    @Test
    void deletesALargePartitionInBoundedRecordsAndNamesTheCauseOfItsTimeout() {
        cluster = new ShipmentCluster(1, 3);
        Machine coordinator = cluster.getMachine(0);
        for (int firstStop = 0; firstStop < 12_000; firstStop += 500) {
            List<RowOperation> upserts = IntStream.range(firstStop, firstStop + 500)
                    .mapToObj(stop -> createUpsert(stop, 0, 1))
                    .toList();
            cluster.waitFor(cluster.startWrite(coordinator, 0, upserts));
        }
        cluster.getMachines()
                .forEach(machine ->
                        machine.getDisk().setLatencyNanos(Duration.ofMillis(50).toNanos()));
        Machine follower = findMachine(getReplicaIds(Shipments.TABLE, 0).getLast());
        follower.getDisk().setLatencyNanos(Duration.ofSeconds(3).toNanos());

        byte[] prefix = RowKeys.encodeRowKey(Shipments.TABLE, List.of(Values.encodeInt(0)), List.of());
        var delete =
                cluster.startWrite(coordinator, 0, List.of(new RowOperation.DeleteRange(KeyRange.ofPrefix(prefix))));
        cluster.runFor(Duration.ofSeconds(8));
        follower.getDisk().setLatencyNanos(Duration.ofMillis(1).toNanos());
        cluster.runFor(Duration.ofSeconds(8));

        assertThat(listFailures(List.of(delete)))
                .singleElement()
                .satisfies(failure -> assertThat(failure).hasMessageContaining("it deletes many rows in steps"));
        assertThat(cluster.listStoredRows(follower, Shipments.TABLE)).isEmpty();
        assertThat(findLargestRecordRowCount(follower)).isBetween(512, 1024 + 514);
    }

    /** Makes {@code machine} believe that the two other nodes lag so far that it must refuse every write. */
    private void reportViewLagTo(Machine machine) {
        LoadReport report = new LoadReport(Duration.ofSeconds(5).toNanos(), NodePhase.SERVING, 100);
        for (Machine peer : cluster.getMachines()) {
            if (peer != machine) {
                machine.getProcess()
                        .getTransport(0)
                        .injectMessage(peer.getDisk().getNodeId(), Channel.LOAD, report.toBytes());
            }
        }
    }

    private Machine findLeader(int id) {
        return findMachine(cluster.getStatus(cluster.getMachine(0)).replicas().stream()
                .filter(replica -> replica.range() == getRange(Shipments.TABLE, id))
                .findFirst()
                .orElseThrow()
                .leaderId());
    }

    private static boolean isRefused(CompletableFuture<Void> write) {
        return write.isCompletedExceptionally()
                && ((RequestException) write.exceptionNow()).getKind() == RequestException.Kind.OVERLOADED;
    }

    private int findLargestRecordRowCount(Machine machine) {
        RangeKeyspace keyspace =
                new RangeKeyspace(cluster.getCluster().getLatestMetadata().getLayout(), getRange(Shipments.TABLE, 0));
        int largestCount = 0;
        try (StoreIterator iterator =
                new ChangeLog(machine.getDisk().getBaseStore(), keyspace).openIterator(0, false)) {
            while (iterator.next()) {
                int rowCount = ChangeLogRecord.decode(iterator.getValue()).entries().stream()
                        .mapToInt(entry -> entry.rowChanges().size())
                        .sum();
                largestCount = Math.max(largestCount, rowCount);
            }
        }
        return largestCount;
    }

    private static List<RequestException> listFailures(List<CompletableFuture<Void>> writes) {
        assertThat(writes).allMatch(CompletableFuture::isDone);
        return writes.stream()
                .filter(CompletableFuture::isCompletedExceptionally)
                .map(write -> (RequestException) write.exceptionNow())
                .toList();
    }

    private int findKey(Table table, Predicate<List<Long>> replicaPredicate) {
        return IntStream.range(0, 1000)
                .filter(key -> replicaPredicate.test(getReplicaIds(table, key)))
                .findFirst()
                .orElseThrow();
    }

    private int getRange(Table table, int key) {
        long token = RowKeys.getToken(RowKeys.encodePartitionPrefix(table, List.of(Values.encodeInt(key))));
        return cluster.getCluster().getLatestMetadata().getLayout().getRange(token);
    }

    private List<Long> getReplicaIds(Table table, int key) {
        return cluster.getCluster()
                .getLatestMetadata()
                .ranges()
                .get(getRange(table, key))
                .replicas();
    }

    private Machine findMachine(long nodeId) {
        return cluster.getMachines().stream()
                .filter(machine -> machine.getDisk().getNodeId() == nodeId)
                .findFirst()
                .orElseThrow();
    }
}
