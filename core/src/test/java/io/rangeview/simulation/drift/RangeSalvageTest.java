package io.rangeview.simulation.drift;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.rangeview.cluster.DiskUsage;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.node.Node;
import io.rangeview.replication.QuorumStatus;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.SimulatedStore;
import io.rangeview.simulation.cluster.ClusterFixtures;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ScriptedCluster;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.Family;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.space.DiskReservations;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.replica.RangeSalvage;
import io.rangeview.table.state.RangeState;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One record of a replica's store is unreadable. */
final class RangeSalvageTest {
    private static final int ROW_COUNT = 20;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);
    private final SimulatedStore source = cluster.getMachine(0).getDisk().getBaseStore();
    private final SimulatedStore target = new SimulatedStore(new SplittableRandom(1));
    private final RangeKeyspace keyspace =
            new RangeKeyspace(cluster.getMachine(0).getMetadata().getLayout(), 0);

    @BeforeEach
    void writeRows() {
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 1, 2_000);
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 2, 2_000);
        cluster.waitUntilHealthy();
    }

    @Test
    void anOldChangeLogRecordCostsOnlyItself() {
        assertThat(salvageWithout(Family.CHANGE_LOG, 0)).isTrue();

        assertThat(listKeys(target, Family.ROWS)).hasSize(ROW_COUNT);
        assertThat(RangeState.load(target, keyspace).encodeCheckpoint())
                .isEqualTo(RangeState.load(source, keyspace).encodeCheckpoint());
        assertThat(new ChangeLog(target, keyspace).visitEntries(0, (_, _) -> true))
                .isFalse();
    }

    @Test
    void aRecordAfterTheCheckpointKeepsTheRowsAndRequiresASnapshot() {
        assertThat(salvageWithout(
                        Family.CHANGE_LOG, listKeys(source, Family.CHANGE_LOG).size() - 1))
                .isFalse();

        assertThat(listKeys(target, Family.ROWS)).hasSize(ROW_COUNT);
        assertRestoreMarkerExists();
    }

    @ParameterizedTest
    @EnumSource(names = {"ROWS", "CHANGE_LOG"})
    void aReadErrorEndsTheCopyUnlessItMayBeSkipped(Family family) {
        var failure = new CorruptionException("Input/output error").markAsReadError(null);
        StoreReader unreadable =
                new DamagedReader(source, listKeys(source, family).getLast(), failure);

        assertThatCode(() -> new RangeSalvage(unreadable, _ -> {}, keyspace).copyRange())
                .isSameAs(failure);
        assertThat(new RangeSalvage(unreadable, target::write, keyspace)
                        .setSkipsReadErrors(true)
                        .copyRange())
                .isFalse();
    }

    @Test
    void aRowKeepsThoseOnBothSidesAndRequiresASnapshot() {
        assertThat(salvageWithout(Family.ROWS, ROW_COUNT / 2)).isFalse();

        assertThat(listKeys(target, Family.ROWS)).hasSize(ROW_COUNT - 1);
        assertRestoreMarkerExists();
    }

    @Test
    @ExpectedFailure(message = "[failed reads]")
    void theThirdReplicaServesReadsWhileTwoHaveNoSpace() {
        restartTwoMachinesWithoutSpace();

        assertThat(ClusterFixtures.listFailedReads(cluster, cluster.getMachine(0), Shipments.TABLE))
                .as("failed reads")
                .isEmpty();
    }

    @Test
    @ExpectedFailure(message = "[write after one without effect]")
    void theThirdReplicaAcknowledgesWritesWhileTwoHaveNoSpace() {
        restartTwoMachinesWithoutSpace();
        var outdatedUpdate = new RowOperation.Timestamped(1, ShipmentCluster.createUpsert(0, 4, 10));
        var _ = cluster.startWrite(cluster.getMachine(0), 0, List.of(outdatedUpdate));
        cluster.runFor(Duration.ofSeconds(1));

        assertThatCode(() -> cluster.writeRows(cluster.getMachine(0), 1, 5, 10))
                .as("write after one without effect")
                .doesNotThrowAnyException();
    }

    @Test
    void aQuarantinedRangeDelaysNoReplayAndOpensAfterItsSalvage() {
        Machine machine = cluster.getMachine(2);
        machine.getProcess().kill();
        var quarantinedRanges = machine.getDisk().getBaseStore().getRangeFiles().getQuarantinedRanges();
        quarantinedRanges.add(keyspace.getBounds());
        machine.start();
        cluster.runFor(Duration.ofSeconds(5));
        cluster.writeRows(machine, ROW_COUNT + 1, 3, 10);

        var replay = cluster.call(machine, Node::awaitReplay);
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(replay).isCompleted();
        assertThat(cluster.getStatus(machine).replicas()).isEmpty();
        quarantinedRanges.clear();
        cluster.waitUntilHealthy();
        assertThat(cluster.listStoredRows(machine, Shipments.TABLE)).hasSize(ROW_COUNT + 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 30})
    void aReplicaWithoutAStateKeepsItsNodeIdAndFetchesItsRows(int roundCount) {
        var smallLogCluster = new ShipmentCluster(1, 3, 1, 64 << 20, SimulatedProcess.SMALL_LOG_OPTIONS);
        Machine machine = smallLogCluster.getMachine(2);
        long nodeId = ClusterFixtures.getNodeId(machine);
        for (int driver = 0; driver < roundCount; driver++) {
            smallLogCluster.runFor(Duration.ofSeconds(5));
            smallLogCluster.writeRows(smallLogCluster.getMachine(0), ROW_COUNT, driver, 8_000);
        }
        assertThat(machine.getProcess().getRaftLog().getBaseIndex(0) > 0).isEqualTo(roundCount > 1);
        machine.getProcess().kill();
        SimulatedStore store = machine.getDisk().getBaseStore();
        WriteSet writes = new WriteSet();
        for (Family family : Family.values()) {
            writes.deleteRange(family, new byte[0], RangeBounds.getEndOfKeys());
        }
        writes.addAll(RangeSalvage.planLostState(keyspace, 0));
        store.write(writes);
        store.flush();

        machine.start();
        smallLogCluster.runFor(Duration.ofSeconds(5));
        smallLogCluster.waitUntilHealthy();

        assertThat(ClusterFixtures.getNodeId(machine)).isEqualTo(nodeId);
        assertThat(smallLogCluster.listStoredRows(machine, Shipments.TABLE)).hasSize(ROW_COUNT);
    }

    @Test
    void aRangeWithoutSpaceDoesNotDelayTheEndOfTheReplay() {
        Machine machine = cluster.getMachine(2);
        restartWithoutSpace(machine);
        cluster.runFor(Duration.ofSeconds(10));

        var replay = cluster.call(machine, Node::awaitReplay);
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(replay).isCompleted();
    }

    @Test
    void theLogOfAnOmittedRangeStopsGrowingOnAFullDisk() {
        var smallLogCluster = new ShipmentCluster(1, 3, 1, 64 << 20, SimulatedProcess.SMALL_LOG_OPTIONS);
        Machine machine = smallLogCluster.getMachine(2);
        restartWithoutSpace(machine);
        var log = machine.getProcess().getRaftLog();
        long writableBytes = 1 << 20;
        machine.setFreeDiskBytes(() -> DiskReservations.MIN_WRITE_HEADROOM_BYTES + writableBytes - log.getDiskBytes());

        for (int driver = 0; driver < 30; driver++) {
            smallLogCluster.runFor(Duration.ofSeconds(5));
            smallLogCluster.writeRows(smallLogCluster.getMachine(0), ROW_COUNT, driver, 8_000);
        }

        assertThat(log.getDiskBytes()).isLessThan(2 * writableBytes);
        machine.setDiskUsage(DiskUsage.UNLIMITED);
        smallLogCluster.waitUntilHealthy();
        assertThat(smallLogCluster.listStoredRows(machine, Shipments.TABLE)).hasSize(ROW_COUNT);
    }

    @Test
    void anOmittedRangeWithUnappliedEntriesRestartsAndFetchesItsRows() {
        ShipmentCluster smallLogCluster = writeBesideOmittedRanges(1);
        Machine machine = smallLogCluster.getMachine(1);

        machine.getProcess().kill();
        machine.start();
        smallLogCluster.runFor(Duration.ofSeconds(10));
        smallLogCluster.getMachine(2).getProcess().kill();
        machine.setDiskUsage(DiskUsage.UNLIMITED);
        smallLogCluster.runFor(Duration.ofSeconds(20));
        smallLogCluster.writeRows(machine, ROW_COUNT + 1, 99, 10);

        assertThat(ClusterFixtures.listFailedReads(smallLogCluster, machine, Shipments.TABLE))
                .isEmpty();
        assertThat(smallLogCluster.listStoredRows(machine, Shipments.TABLE)).hasSize(ROW_COUNT + 1);
    }

    @Test
    void aRestartedOmittedRangeWithTheLongestLogHelpsToElectALeader() {
        ShipmentCluster smallLogCluster = writeBesideOmittedRanges(1);
        Machine restoring = smallLogCluster.getMachine(1);
        restoring.getProcess().kill();
        restoring.start();
        smallLogCluster.runFor(Duration.ofSeconds(15));
        Machine leader = ClusterFixtures.findMachine(
                smallLogCluster,
                smallLogCluster
                        .getStatus(smallLogCluster.getMachine(0))
                        .replicas()
                        .getFirst()
                        .leaderId());
        Machine follower =
                ClusterFixtures.listOthers(smallLogCluster, leader, restoring).getFirst();
        long followerId = ClusterFixtures.getNodeId(follower);

        smallLogCluster.getCluster().getNetwork().setFilter((_, targetId, _, _) -> targetId == followerId);
        smallLogCluster.writeRows(leader, 1, 99, 10);
        leader.getProcess().kill();
        smallLogCluster.runFor(Duration.ofMillis(300));
        smallLogCluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
        smallLogCluster.runFor(Duration.ofSeconds(30));

        assertThat(ShipmentCluster.listValues(
                        smallLogCluster.listStoredRows(follower, Shipments.TABLE), Shipments.DRIVER))
                .contains(99);
    }

    @Test
    void omittedRangesKeepTheEntriesThatOnlyOneReplicaHasApplied() {
        ShipmentCluster smallLogCluster = writeBesideOmittedRanges(2);

        assertThat(smallLogCluster.getMachines().subList(1, 3))
                .allMatch(machine -> machine.getProcess().getRaftLog().getBaseIndex(0) < ROW_COUNT);
    }

    @Test
    void twoReplicasWithoutSpaceVoteAndFetchTheirRowsOnceSpaceIsFree() {
        List<Machine> fullMachines = restartTwoMachinesWithoutSpace();

        cluster.writeRows(cluster.getMachine(0), ROW_COUNT + 1, 3, 10);
        for (Machine machine : fullMachines) {
            assertThat(cluster.listStoredRows(machine, Shipments.TABLE)).isEmpty();
            machine.setDiskUsage(DiskUsage.UNLIMITED);
        }
        cluster.waitUntilHealthy();
        for (Machine machine : fullMachines) {
            assertThat(cluster.listStoredRows(machine, Shipments.TABLE)).hasSize(ROW_COUNT + 1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void anOverrideAppliesNoEntryTwiceAfterTheLossOfARecentRecord(int offsetFromEnd) {
        ScriptedCluster soleCluster = salvageSoleReplica(offsetFromEnd);
        Machine machine = soleCluster.getMachine(0);
        assertThat(machine.getStatus().quorums())
                .extracting(QuorumStatus::waitCause)
                .contains(QuorumStatus.WaitCause.DAMAGED_ROWS);
        assertThat(machine.getStatus().counters().get("applied_entries")).isZero();

        var override = new MetadataCommand.OverrideRange(0, 0, machine.getDisk().getNodeId(), true);
        soleCluster.callNode(0, node -> node.getMetadataService().submit(override));
        soleCluster.waitUntilServing();

        assertThat(soleCluster.countRows(0, Shipments.TABLE)).isEqualTo(ROW_COUNT);
        SimulatedStore store = machine.getDisk().getBaseStore();
        assertThat(listKeys(store, Family.CHANGE_LOG))
                .flatMap(key -> ChangeLogRecord.decode(store.get(Family.CHANGE_LOG, key))
                        .entries())
                .isNotEmpty()
                .allMatch(entry -> entry.outcome() == null);
    }

    @Test
    @ExpectedFailure(message = "[read after the salvage]")
    void aSoleReplicaServesAfterTheLossOfARecentRecord() {
        ScriptedCluster soleCluster = salvageSoleReplica(1);

        assertThatCode(() -> soleCluster.countRows(0, Shipments.TABLE))
                .as("read after the salvage")
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void anIdleSoleReplicaServesAfterTheLossOfOneOfItsLastRecords(int offsetFromEnd) {
        ScriptedCluster soleCluster = startSoleReplica();
        soleCluster.runFor(Duration.ofMinutes(3));

        restartWithoutRecord(soleCluster, offsetFromEnd);

        soleCluster.write(
                Shipments.TABLE, List.of(Values.encodeInt(ROW_COUNT)), List.of(ShipmentCluster.createUpsert(0, 1, 10)));
        assertThat(soleCluster.countRows(0, Shipments.TABLE)).isEqualTo(ROW_COUNT + 1);
    }

    @Test
    void aCleanlyStoppedSoleReplicaServesAfterTheLossOfItsLastRecord() {
        ScriptedCluster soleCluster = startSoleReplica();
        soleCluster.callNode(0, Node::storeCheckpoints);

        restartWithoutRecord(soleCluster, 1);

        assertThat(soleCluster.countRows(0, Shipments.TABLE)).isEqualTo(ROW_COUNT);
    }

    private ShipmentCluster writeBesideOmittedRanges(int omittedCount) {
        var smallLogCluster = new ShipmentCluster(1, 3, 1, 64 << 20, SimulatedProcess.SMALL_LOG_OPTIONS);
        smallLogCluster.getMachines().subList(1, 1 + omittedCount).forEach(this::restartWithoutSpace);
        smallLogCluster.runFor(Duration.ofSeconds(30));
        for (int driver = 0; driver < 5; driver++) {
            smallLogCluster.writeRows(smallLogCluster.getMachine(0), ROW_COUNT, driver, 8_000);
        }
        smallLogCluster.runFor(Duration.ofSeconds(10));
        return smallLogCluster;
    }

    private List<Machine> restartTwoMachinesWithoutSpace() {
        List<Machine> fullMachines = cluster.getMachines().subList(1, 3);
        fullMachines.forEach(this::restartWithoutSpace);
        cluster.runFor(Duration.ofSeconds(30));
        cluster.writeRows(cluster.getMachine(0), 1, 3, 10);
        return fullMachines;
    }

    private void restartWithoutSpace(Machine machine) {
        SimulatedStore store = machine.getDisk().getBaseStore();
        store.flush();
        machine.getProcess().kill();
        new RangeSalvage(store.copy(), store::write, keyspace).omitRange(store);
        store.flush();
        machine.setDiskUsage(new DiskUsage(0, 0));
        machine.start();
    }

    /** Restarts a one-node cluster without one change log record; an {@code offsetFromEnd} of 1 selects the last. */
    private ScriptedCluster salvageSoleReplica(int offsetFromEnd) {
        ScriptedCluster soleCluster = startSoleReplica();
        assertThat(restartWithoutRecord(soleCluster, offsetFromEnd)).isFalse();
        return soleCluster;
    }

    private static ScriptedCluster startSoleReplica() {
        ScriptedCluster soleCluster = new ScriptedCluster(1, Duration.ofDays(1), List.of(Shipments.TABLE));
        for (int id = 0; id < ROW_COUNT; id++) {
            soleCluster.write(
                    Shipments.TABLE, List.of(Values.encodeInt(id)), List.of(ShipmentCluster.createUpsert(0, 1, 10)));
        }
        return soleCluster;
    }

    /** Returns the result of {@link RangeSalvage#copyRange}. */
    private boolean restartWithoutRecord(ScriptedCluster soleCluster, int offsetFromEnd) {
        Machine machine = soleCluster.getMachine(0);
        SimulatedStore store = machine.getDisk().getBaseStore();
        store.flush();
        machine.getProcess().kill();

        List<byte[]> keys = listKeys(store, Family.CHANGE_LOG);
        StoreReader damaged = new DamagedReader(store.copy(), keys.get(keys.size() - offsetFromEnd));
        WriteSet deletion = new WriteSet();
        keys.forEach(key -> deletion.delete(Family.CHANGE_LOG, key));
        store.write(deletion);
        boolean isIntact = new RangeSalvage(damaged, store::write, keyspace).copyRange();
        store.flush();

        soleCluster.startMachine(machine);
        soleCluster.runFor(Duration.ofSeconds(20));
        return isIntact;
    }

    private void assertRestoreMarkerExists() {
        assertThat(target.get(Family.STATE, keyspace.getStateKey(RangeKeyspace.StateRecord.RESTORE_MARKER)))
                .isNotNull();
    }

    private boolean salvageWithout(Family family, int recordIndex) {
        StoreReader damaged = new DamagedReader(source, listKeys(source, family).get(recordIndex));
        return new RangeSalvage(damaged, target::write, keyspace).copyRange();
    }

    private static List<byte[]> listKeys(StoreReader store, Family family) {
        List<byte[]> keys = new ArrayList<>();
        try (StoreIterator records = store.openIterator(family, new byte[0], new byte[] {-1}, false, true)) {
            while (records.next()) {
                keys.add(records.getKey());
            }
        }
        return keys;
    }

    record DamagedReader(StoreReader store, byte[] damagedKey, CorruptionException failure) implements StoreReader {
        DamagedReader(StoreReader store, byte[] damagedKey) {
            this(store, damagedKey, new CorruptionException("block checksum mismatch"));
        }

        @Override
        public byte[] get(Family family, byte[] key) {
            return store.get(family, key);
        }

        @Override
        public StoreIterator openIterator(
                Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
            return new DamagedIterator(
                    store.openIterator(family, start, end, isReversed, isBulkScan), damagedKey, failure);
        }
    }

    private record DamagedIterator(StoreIterator records, byte[] damagedKey, CorruptionException failure)
            implements StoreIterator {
        @Override
        public boolean next() {
            boolean hasRecord = records.next();
            if (hasRecord && Arrays.equals(getKey(), damagedKey)) {
                throw failure;
            }
            return hasRecord;
        }

        @Override
        public byte[] getKey() {
            return records.getKey();
        }

        @Override
        public byte[] getValue() {
            return records.getValue();
        }

        @Override
        public void close() {
            records.close();
        }
    }
}
