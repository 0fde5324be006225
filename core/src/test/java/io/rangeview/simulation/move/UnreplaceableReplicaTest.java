package io.rangeview.simulation.move;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobState;
import io.rangeview.repair.DriftInjector;
import io.rangeview.repair.DriftKind;
import io.rangeview.replication.QuorumStatus;
import io.rangeview.replication.QuorumStatus.WaitCause;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Column;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.schema.ViewDefinition;
import io.rangeview.simulation.backup.BackupFixtures;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ScriptedCluster;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.cluster.StoredRows;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.row.RowStorage;
import io.rangeview.table.state.RangeState;
import io.rangeview.testing.ExpectedFailure;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas report drift while no other one can send a snapshot. */
final class UnreplaceableReplicaTest {
    private static final int ROW_COUNT = 5;
    private static final byte[] MALFORMED_RECORD = {-1, -1, -1};
    private static final Table TABLE = Shipments.TABLE;
    private static final Table OTHER_TABLE = new Table(
            2,
            Shipments.KEYSPACE,
            "returns",
            TABLE.partitionKey(),
            TABLE.clusteringKey(),
            TABLE.regularColumns(),
            Map.of(),
            null);
    private static final byte[] ROW_KEY =
            RowKeys.encodeRowKey(TABLE, List.of(Values.encodeInt(0)), List.of(Values.encodeInt(0)));

    private ScriptedCluster cluster;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void damageOnAllReplicasRefusesOnlyItsTableAndFailsTheRepair(int nodeCount) {
        startCluster(nodeCount);
        replaceRecord(nodeCount, null);

        Job repair = runRepair();

        assertThat(repair.state()).isEqualTo(JobState.FAILED);
        assertThat(repair.toString()).contains("base range 0", "freight.shipments");
        assertThat(cluster.getMachine(0).getStatus().quorums())
                .extracting(QuorumStatus::waitCause)
                .contains(WaitCause.DAMAGED_ROWS);
        assertOnlyTheDamagedTableIsRefused();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void anOverrideContinuesWithTheRemainingRows(int nodeCount) {
        startCluster(nodeCount);
        replaceRecord(nodeCount, MALFORMED_RECORD);
        runRepair();

        var override = new MetadataCommand.OverrideRange(
                0, 0, cluster.getMachine(0).getDisk().getNodeId(), true);
        cluster.callNode(0, node -> node.getMetadataService().submit(override));
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(runRepair().state()).isEqualTo(JobState.DONE);
        assertThat(cluster.countRows(0, TABLE)).isEqualTo(ROW_COUNT - 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void anEntryThatNoReplicaCanApplyDoesNotBlockTheLog(int nodeCount) {
        startCluster(nodeCount);
        replaceRecord(nodeCount, MALFORMED_RECORD);

        assertThatThrownBy(() -> writeRow(TABLE, 0)).hasMessageContaining("may or may not have applied");
        cluster.runFor(Duration.ofSeconds(60));

        assertOnlyTheDamagedTableIsRefused();
    }

    @Test
    void replicasThatAllMetAnErrorServeAgainIfTheirRowsAreIntact() {
        startCluster(3);
        byte[] record = cluster.getMachine(0).getDisk().getBaseStore().get(Family.ROWS, ROW_KEY);
        replaceRecord(3, MALFORMED_RECORD);
        startRepair();
        cluster.runFor(Duration.ofSeconds(3));
        assertThat(IntStream.range(0, 3))
                .allMatch(index -> cluster.getMachine(index)
                        .getStatus()
                        .replicas()
                        .getFirst()
                        .isRestoring());

        replaceRecord(3, record);
        cluster.waitUntilServing();

        assertThat(cluster.countRows(0, TABLE)).isEqualTo(ROW_COUNT);
    }

    @Test
    void anIntactReplicaReplacesTheDamagedPairThatOutvotedIt() {
        startCluster(3);
        replaceRecord(2, null);
        writeRow(TABLE, 0);

        cluster.runFor(Duration.ofSeconds(90));

        assertThat(cluster.countRows(0, TABLE)).isEqualTo(ROW_COUNT);
        assertThat(runRepair().state()).isEqualTo(JobState.DONE);
    }

    @Test
    void aRestartDoesNotForgetDrift() {
        startCluster(3);
        replaceRecord(1, null);
        for (int index = 1; index < 3; index++) {
            cluster.getMachine(index)
                    .callNode(node -> node.getFaultInjector().dropMessages(Channel.SNAPSHOT, Integer.MAX_VALUE));
        }
        var cancellation = new MetadataCommand.SetJobState(startRepair(), JobState.CANCELLED);
        cluster.runFor(Duration.ofSeconds(2));
        cluster.callNode(0, node -> node.getMetadataService().submit(cancellation));

        cluster.getMachine(0).getProcess().kill();
        cluster.startMachine(cluster.getMachine(0));

        cluster.runFor(Duration.ofSeconds(2));

        assertThat(cluster.countRows(0, TABLE)).isEqualTo(ROW_COUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void refusesOnlyTheViewsOfADamagedTable(int nodeCount) {
        Table view = Shipments.createDriverView(3);
        Table otherView = Shipments.createDriverView(4)
                .withView(new ViewDefinition(OTHER_TABLE.id(), List.of(), "", false, 8_000));
        startCluster(nodeCount, view, otherView);
        replaceRecord(nodeCount, null);
        detectDamage();

        IntStream.range(0, 50).forEach(id -> writeRow(OTHER_TABLE, id));

        assertThat(cluster.countRows(0, otherView)).isEqualTo(50);
        assertThatThrownBy(() -> cluster.countRows(0, view)).hasCauseInstanceOf(RequestException.class);
    }

    @Test
    void damageInDifferentTablesLeavesAllRowsReadable() {
        List<Table> tables = damageOneTablePerReplica();

        tables.forEach(table -> assertThatThrownBy(() -> writeRow(table, 0)).hasMessageContaining("are damaged"));

        writeRow(OTHER_TABLE, 0);
        assertThat(cluster.countRows(0, OTHER_TABLE)).isEqualTo(1);
        assertThat(tables).allMatch(table -> cluster.countRows(0, table) == 1);
    }

    @Test
    void damageInDifferentTablesIsRepaired() {
        List<Table> tables = damageOneTablePerReplica();
        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);

        assertThat(runRepair().state()).as("state of the repair").isEqualTo(JobState.DONE);
        StoredRows.checkReplicasAreEqual(cluster.getCluster());
        tables.forEach(table -> writeRow(table, 1));
        assertThat(tables).allMatch(table -> cluster.countRows(0, table) == 2);
    }

    @Test
    @ExpectedFailure(message = "[read of the intact table]")
    void threeDifferentChainsDoNotBlockAnIntactTable() {
        List<Table> tables = deleteOneRowPerReplica();

        tables.forEach(table -> startWrite(table, 0));

        assertIntactTableStaysReadable();
    }

    @Test
    void theChainOfADamagedReplicaDoesNotBlockItsSource() {
        startCluster(3);
        cluster.getMachine(2).getProcess().kill();
        cluster.runFor(Duration.ofSeconds(10));
        replaceRecord(1, MALFORMED_RECORD);
        Machine source = cluster.getMachine(1);
        source.callNode(node -> node.getFaultInjector().dropMessages(Channel.SNAPSHOT, Integer.MAX_VALUE));
        writeRow(TABLE, 0);
        cluster.runFor(Duration.ofSeconds(1));
        replaceRecord(1, null);
        cluster.runFor(Duration.ofSeconds(90));

        assertThat(source.hasUnresolvedMismatch(0)).isFalse();
        source.callNode(node -> node.getFaultInjector().dropMessages(Channel.SNAPSHOT, 0));
        cluster.runFor(Duration.ofSeconds(60));

        assertThat(cluster.countRows(0, TABLE)).isEqualTo(ROW_COUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aSchemaChangeThatNoReplicaCanApplyDoesNotBlockOtherTables(int nodeCount) {
        startCluster(nodeCount);
        replaceRecord(nodeCount, MALFORMED_RECORD);
        Column column = TABLE.regularColumns().getLast();
        Table alteredTable = new Table(
                        TABLE.id(),
                        TABLE.keyspace(),
                        TABLE.name(),
                        TABLE.partitionKey(),
                        TABLE.clusteringKey(),
                        TABLE.regularColumns().stream()
                                .filter(other -> !other.equals(column))
                                .toList(),
                        Map.of(),
                        null)
                .withDroppedColumn(column, 1);

        cluster.getMachine(0).callNode(node -> {
            var _ = node.getDatabase().changeSchema(schema -> schema.withTable(alteredTable));
        });

        assertIntactTableStaysReadable();
    }

    @Test
    void aBatchRecordThatAllReplicasLoseDoesNotCloseTheRangeRepeatedly() {
        startCluster(1);
        Machine machine = cluster.getMachine(0);
        Store store = machine.getDisk().getBaseStore();
        KeyRange keys = RowKeys.getKeyRange(
                InternalTables.BATCH_LOG_ID, machine.getMetadata().getLayout(), 0);
        List<PartitionWrite> parts = IntStream.range(0, 2)
                .mapToObj(id -> new PartitionWrite(
                        TABLE.id(),
                        1,
                        List.of(Values.encodeInt(id)),
                        List.of(ShipmentCluster.createUpsert(0, 2, 10)),
                        WriteTimestamp.NONE,
                        true))
                .toList();
        machine.callNode(node -> {
            var _ = node.getDatabase().writeBatch(parts);
        });
        cluster.waitUntil("the batch is logged", Duration.ofSeconds(5), () -> RowStorage.hasRecords(store, keys));

        WriteSet writes = new WriteSet();
        RowStorage.deleteRows(keys, writes);
        store.write(writes);
        cluster.runFor(Duration.ofSeconds(60));

        // Each entry that was logged before the first report fails once: the two commits.
        assertThat(machine.getStatus().counters().get("drifted_base_replicas"))
                .as("reports of drift")
                .isEqualTo(2);
        writeRow(OTHER_TABLE, 0);
        assertThatThrownBy(() -> cluster.callNode(0, node -> node.getDatabase().writeBatch(parts)))
                .hasMessageContaining("the batch log are damaged");
    }

    @Test
    void aLargeDeleteThatNoReplicaCanFinishDoesNotCloseTheRangeRepeatedly() {
        startCluster(1);
        List<byte[]> partitionKey = List.of(Values.encodeInt(0));
        cluster.write(
                TABLE,
                partitionKey,
                IntStream.rangeClosed(-600, 600)
                        .mapToObj(stop -> ShipmentCluster.createUpsert(stop, 1, 10))
                        .toList());
        replaceRecord(1, MALFORMED_RECORD);

        assertThatThrownBy(() -> cluster.write(TABLE, partitionKey, List.of(new RowOperation.DeleteRow(List.of()))))
                .hasMessageContaining("may or may not have applied");

        assertIntactTableStaysReadable();
        assertThat(cluster.getMachine(0).getStatus().counters().get("drifted_base_replicas"))
                .isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aSuspendedDeleteDoesNotBlockTheDeletesOfAnIntactTable(int nodeCount) {
        Table otherView = Shipments.createDriverView(4)
                .withView(new ViewDefinition(OTHER_TABLE.id(), List.of(), "", false, 8_000));
        startCluster(nodeCount, otherView);
        List<byte[]> partitionKey = List.of(Values.encodeInt(0));
        List<RowOperation> upserts = IntStream.rangeClosed(-600, 600)
                .mapToObj(stop -> ShipmentCluster.createUpsert(stop, 1, 10))
                .toList();
        List<RowOperation> deletion = List.of(new RowOperation.DeleteRow(List.of()));
        cluster.write(TABLE, partitionKey, upserts);
        cluster.write(OTHER_TABLE, partitionKey, upserts);
        cluster.runFor(Duration.ofSeconds(1));
        replaceRecord(nodeCount, MALFORMED_RECORD);
        assertThatThrownBy(() -> cluster.write(TABLE, partitionKey, deletion))
                .hasMessageContaining("may or may not have applied");
        cluster.runFor(Duration.ofSeconds(60));

        cluster.write(OTHER_TABLE, partitionKey, deletion);

        assertThat(cluster.countRows(0, otherView)).isZero();
        assertThat(cluster.getMachine(0).getStatus().counters().get("drifted_base_replicas"))
                .isEqualTo(1);
    }

    @Test
    void twoReplicasCopyEachOthersIntactTableUnderWrites() {
        List<Table> tables = damageOneTablePerReplica();
        cluster.getMachine(2).getProcess().kill();
        cluster.runFor(Duration.ofSeconds(10));
        writeContinuously(Duration.ofSeconds(5));

        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
        writeContinuously(Duration.ofMinutes(2));

        tables.forEach(table -> writeRow(table, 1));
        assertThat(tables).allMatch(table -> cluster.countRows(0, table) == 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void damageInDifferentTablesIsRepairedAfterAWriteToALostRow(int machineIndex) {
        List<Table> tables = deleteOneRowPerReplica();
        cluster.getCluster().getNetwork().setFilter((_, _, channel, _) -> channel == Channel.SNAPSHOT);
        startWrite(tables.get(machineIndex), 0);
        cluster.runFor(Duration.ofSeconds(1));
        detectDamage();

        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
        writeContinuously(Duration.ofMinutes(2));

        tables.forEach(table -> writeRow(table, 1));
        assertThat(tables).allMatch(table -> cluster.countRows(0, table) == 2);
        cluster.runFor(Duration.ofSeconds(1));
        StoredRows.checkReplicasAreEqual(cluster.getCluster());
    }

    @Test
    void mutualCopyKeepsBothTablesThroughACrashAfterTheOldStateIsDiscarded() {
        List<Table> tables = damageOneTablePerReplica();
        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
        var keyspace = new RangeKeyspace(cluster.getMachine(0).getMetadata().getLayout(), 0);
        Predicate<Machine> hasNoState =
                machine -> RangeState.load(machine.getDisk().getBaseStore(), keyspace) == null;
        List<Machine> machines = cluster.getCluster().getMachines();
        cluster.waitUntil(
                "a replica discards its state",
                Duration.ofMinutes(2),
                () -> machines.stream().anyMatch(hasNoState));
        Machine receiver = machines.stream().filter(hasNoState).findFirst().orElseThrow();

        receiver.getDisk().getBaseStore().flush();
        receiver.getProcess().kill();
        assertThat(receiver).matches(hasNoState);
        cluster.startMachine(receiver);
        cluster.runFor(Duration.ofMinutes(3));

        StoredRows.checkReplicasAreEqual(cluster.getCluster());
        tables.forEach(table -> writeRow(table, 1));
        assertThat(tables).allMatch(table -> cluster.countRows(0, table) == 2);
    }

    private void writeContinuously(Duration duration) {
        Duration interval = Duration.ofMillis(50);
        for (int id = 0; id < duration.dividedBy(interval); id++) {
            startWrite(OTHER_TABLE, id);
            cluster.runFor(interval);
        }
    }

    private void startWrite(Table table, int id) {
        var write = new PartitionWrite(
                table.id(),
                cluster.getMachine(0).getMetadata().schema().version(),
                List.of(Values.encodeInt(id)),
                List.of(ShipmentCluster.createUpsert(0, 2, 10)),
                WriteTimestamp.NONE,
                true);
        cluster.getMachine(0).callNode(node -> {
            var _ = node.getDatabase().write(write);
        });
    }

    private void assertIntactTableStaysReadable() {
        cluster.runFor(Duration.ofSeconds(60));
        assertThatCode(() -> cluster.countRows(0, OTHER_TABLE))
                .as("read of the intact table")
                .doesNotThrowAnyException();
    }

    private List<Table> damageOneTablePerReplica() {
        List<Table> tables = deleteOneRowPerReplica();
        cluster.getCluster().getNetwork().setFilter((_, _, channel, _) -> channel == Channel.SNAPSHOT);
        detectDamage();
        return tables;
    }

    /** Each replica loses the only row of another table. */
    private List<Table> deleteOneRowPerReplica() {
        List<Table> tables =
                IntStream.range(3, 6).mapToObj(Shipments::createTable).toList();
        startCluster(3, tables.toArray(Table[]::new));
        tables.forEach(table -> writeRow(table, 0));
        cluster.runFor(Duration.ofSeconds(1));
        for (int index = 0; index < tables.size(); index++) {
            Machine machine = cluster.getMachine(index);
            DriftInjector.injectDrift(
                    machine.getDisk().getBaseStore(),
                    machine.getDisk().getViewStore(),
                    machine.getMetadata(),
                    tables.get(index),
                    DriftKind.MISSING,
                    1);
        }
        return tables;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aBackupOfADamagedTableFailsAndNamesIt(int nodeCount) {
        startCluster(nodeCount);
        replaceRecord(nodeCount, null);
        runRepair();

        cluster.getCluster()
                .getBackupStorage()
                .reserveLocation(
                        cluster.getCluster().getLatestMetadata().identity().clusterId());
        var command = new MetadataCommand.StartJob(
                JobSpecification.createBackupJob(JobKind.BACKUP, 1, BackupFixtures.WHOLE_BACKUP, false));
        long jobId = cluster.callNode(0, node -> node.getMetadataService().submit(command))
                .jobId();
        cluster.runFor(Duration.ofMinutes(2));

        Job backup = cluster.getMachine(0).getMetadata().findJob(jobId);
        assertThat(backup.state()).isEqualTo(JobState.FAILED);
        assertThat(backup.toString()).contains("freight.shipments");
    }

    /** Lets each replica scan its rows, fail to find a source, and serve again. */
    private void detectDamage() {
        long jobId = startRepair();
        cluster.runFor(Duration.ofSeconds(30));
        assertThat(cluster.getMachine(0).getMetadata().findJob(jobId).state()).isNotEqualTo(JobState.DONE);
    }

    private void startCluster(int nodeCount, Table... furtherTables) {
        List<Table> tables = Stream.concat(Stream.of(TABLE, OTHER_TABLE), Stream.of(furtherTables))
                .toList();
        cluster = new ScriptedCluster(nodeCount, Duration.ofDays(1), tables);
        cluster.allowDrift();
        IntStream.range(0, nodeCount).mapToObj(cluster::getMachine).forEach(Machine::allowJobFailures);
        IntStream.range(0, ROW_COUNT).forEach(id -> writeRow(TABLE, id));
        cluster.runFor(Duration.ofSeconds(1));
    }

    private void assertOnlyTheDamagedTableIsRefused() {
        writeRow(OTHER_TABLE, 0);
        assertThat(cluster.countRows(0, OTHER_TABLE)).isEqualTo(1);
        assertThatThrownBy(() -> cluster.countRows(0, TABLE)).hasMessageContaining("are damaged");
        assertThatThrownBy(() -> writeRow(TABLE, 1)).hasMessageContaining("are damaged");
    }

    private void writeRow(Table table, int id) {
        cluster.write(table, List.of(Values.encodeInt(id)), List.of(ShipmentCluster.createUpsert(0, 1, 10)));
    }

    /** Replaces or deletes the stored record of one row on the first {@code machineCount} machines. */
    private void replaceRecord(int machineCount, byte @Nullable [] record) {
        for (int index = 0; index < machineCount; index++) {
            WriteSet writes = new WriteSet();
            if (record == null) {
                writes.delete(Family.ROWS, ROW_KEY);
            } else {
                writes.put(Family.ROWS, ROW_KEY, record);
            }
            Store store = cluster.getMachine(index).getDisk().getBaseStore();
            store.write(writes);
            store.flush();
        }
    }

    private long startRepair() {
        var command = new MetadataCommand.StartJob(
                new JobSpecification(JobKind.REPAIR, JobSpecification.ALL_VIEWS, 0, 0, false));
        return cluster.callNode(0, node -> node.getMetadataService().submit(command))
                .jobId();
    }

    private Job runRepair() {
        long jobId = startRepair();
        cluster.waitUntil(
                "the repair ends",
                Duration.ofMinutes(5),
                () -> cluster.getMachine(0).getMetadata().findJob(jobId).state().isTerminal());
        return cluster.getMachine(0).getMetadata().findJob(jobId);
    }
}
