package io.rangeview.simulation.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.backup.Undrop;
import io.rangeview.cluster.CommandOrigin;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.coordinator.Database;
import io.rangeview.metrics.Counters.Counter;
import io.rangeview.repair.DriftInjector;
import io.rangeview.repair.DriftKind;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Removal;
import io.rangeview.schema.Removals;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.backup.BackupFixtures;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.cluster.StoredRows;
import io.rangeview.simulation.cluster.StoredTotals;
import io.rangeview.simulation.model.Cargo;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.state.DigestRebuilder;
import io.rangeview.table.state.RangeState;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Builds, repairs, undrops and restores of an aggregate view. */
class AggregateViewMaintenanceTest {
    private static final String TABLE_NAME = Cargo.KEYSPACE + ".cargo";
    private static final int PARTITION_COUNT = 16;
    private static final int LEG_COUNT = 600;
    private static final long ROW_COUNT = PARTITION_COUNT * LEG_COUNT;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3);

    /** Each leg is a group, so the sweep of a range takes several steps. */
    @BeforeEach
    void insertRows() {
        changeSchema(Cargo::addTable);
        for (int id = 0; id < PARTITION_COUNT; id++) {
            List<RowOperation> inserts = IntStream.range(0, LEG_COUNT)
                    .mapToObj(leg -> Cargo.createInsert(leg, 0, leg + 1, BigInteger.TWO, 0))
                    .toList();
            writeRows(id, inserts);
        }
    }

    @Test
    void givesNoPartialAnswerWhileItsSweepOutlastsACrash() {
        Machine machine = cluster.getMachine(2);
        var _ = cluster.call(machine, node -> node.getDatabase().changeSchema(Cargo::createOrDropView));
        cluster.waitUntil("a sweep has started", () -> hasSweep(machine));
        machine.crash();
        List<CompletableFuture<ReadResult>> reads = new ArrayList<>();
        while (reads.size() < 30) {
            cluster.runFor(Duration.ofMillis(100));
            reads.add(startRead(false));
        }
        machine.start();

        assertConvergence();
        assertThat(reads)
                .filteredOn(read -> !read.isCompletedExceptionally())
                .isNotEmpty()
                .allMatch(read -> countRows(read.getNow(null)) == ROW_COUNT);
    }

    @ParameterizedTest
    @EnumSource
    void repairRemovesInjectedDrift(DriftKind kind) {
        createView();
        cluster.getCluster().markDriftInjected();
        Machine machine = cluster.getMachine(1);
        stopMachine(machine);
        SimulatedDisk disk = machine.getDisk();
        assertThat(DriftInjector.injectDrift(
                        disk.getBaseStore(), disk.getViewStore(), machine.getMetadata(), getView(), kind, 2))
                .isEqualTo(2);
        machine.start();
        cluster.waitUntilHealthy();

        assertThat(cluster.runJob(JobKind.REPAIR, JobSpecification.ALL_VIEWS)
                        .getTotals()
                        .driftedSegmentCount())
                .isPositive();
        assertConvergence();
    }

    @Test
    void repairReplacesWrongPartialRowsOnWhichAllReplicasAgree() {
        createView();
        cluster.getCluster().markDriftInjected();
        Table view = getView();
        RangeKeyspace keyspace =
                new RangeKeyspace(cluster.getMachine(0).getMetadata().getLayout(), 1);
        cluster.getMachines().forEach(this::stopMachine);
        cluster.getMachines()
                .forEach(machine -> removePartialRow(machine.getDisk().getBaseStore(), keyspace, view));
        cluster.getMachines().forEach(Machine::start);
        cluster.waitUntilHealthy();
        cluster.runJob(JobKind.REBUILD, view.id());
        assertThat(countRows(cluster.waitFor(startRead(true)))).isLessThan(ROW_COUNT);

        assertThat(cluster.runJob(JobKind.REPAIR, JobSpecification.ALL_VIEWS)
                        .getTotals()
                        .driftedBaseRanges())
                .containsExactly(keyspace.range());
        StoredTotals.checkViews(cluster.getCluster(), 1);
        assertConvergence();
    }

    @Test
    void readSkipsTheRowsOfClearedSegments() {
        createView();
        cluster.getCluster().markDriftInjected();
        for (Machine machine : cluster.getMachines()) {
            stopMachine(machine);
            SimulatedDisk disk = machine.getDisk();
            DriftInjector.injectDrift(
                    disk.getBaseStore(), disk.getViewStore(), machine.getMetadata(), getView(), DriftKind.EXTRA, 2);
            machine.start();
            cluster.waitUntilHealthy();
        }

        cluster.runJob(JobKind.REBUILD, getView().id());

        assertThat(StoredRows.findGarbage(cluster.getCluster())).isNotNull();
        assertConvergence();
        assertThat(cluster.sumCounter(Counter.DRIFTED_SEGMENTS)).isZero();
    }

    @Test
    void undropBuildsItAgainFromRowsThatExpiredMeanwhile() {
        createView();
        writeRows(PARTITION_COUNT, List.of(Cargo.createInsert(0, 0, 1, BigInteger.ONE, 3)));
        changeSchema(schema -> Removals.retainRemovedTables(
                schema, schema.withTables(listOtherTables(schema)), Removal.UNKNOWN_TIME_MILLIS));
        cluster.runFor(Duration.ofSeconds(5));

        callDatabase(database -> new Undrop(database, CommandOrigin.INTERNAL).undropTable(TABLE_NAME, TABLE_NAME));

        assertConvergence();
    }

    @Test
    void undropOfATruncationFillsTheSuccessorsView() {
        createView();
        changeSchema(schema -> {
            Table successor = Cargo.createTable(schema.nextTableId());
            List<Table> tables = new ArrayList<>(listOtherTables(schema));
            tables.addAll(List.of(successor, Cargo.createView(successor.id() + 1, successor.id())));
            return Removals.retainRemovedTables(schema, schema.withTables(tables), Removal.UNKNOWN_TIME_MILLIS);
        });
        cluster.waitUntilHealthy();
        assertThat(countRows(cluster.waitFor(startRead(true)))).isZero();

        callDatabase(database -> new Undrop(database, CommandOrigin.INTERNAL).undropTable(TABLE_NAME, TABLE_NAME));

        assertConvergence();
    }

    @Test
    void restoreBuildsItFromTheRowsOfTheBackup() {
        createView();
        BackupFixtures.completeJob(cluster, JobKind.BACKUP, BackupFixtures.WHOLE_BACKUP);
        writeRows(PARTITION_COUNT, List.of(Cargo.createInsert(0, 0, 1, BigInteger.ONE, 0)));
        changeSchema(schema -> schema.withContent(List.of(), List.of()));

        BackupFixtures.completeJob(cluster, JobKind.RESTORE, BackupFixtures.WHOLE_BACKUP);

        assertConvergence();
    }

    private static List<Table> listOtherTables(Schema schema) {
        return schema.tables().stream()
                .filter(table -> !table.keyspace().equals(Cargo.KEYSPACE))
                .toList();
    }

    /** Leaves a replica whose rows match its digests, as a defect of apply would. */
    private static void removePartialRow(Store store, RangeKeyspace keyspace, Table view) {
        int tableId = InternalTables.getPartialTableId(view.id());
        KeyRange keys = keyspace.getRowKeys(tableId);
        WriteSet writes = new WriteSet();
        try (StoreIterator rows = store.openIterator(Family.ROWS, keys.start(), keys.end(), false, false)) {
            assertThat(rows.next()).isTrue();
            writes.delete(Family.ROWS, rows.getKey());
        }
        store.write(writes);
        RangeState state = RangeState.load(store, keyspace);
        new DigestRebuilder(store, state).rebuildDigests();
        assertThat(state.getPendingWork().hasSweep(tableId)).isTrue();
        state.setSweep(tableId, null);
        WriteSet checkpoint = new WriteSet();
        state.writeCheckpoint(checkpoint);
        store.write(checkpoint);
        store.flush();
    }

    private static boolean hasSweep(Machine machine) {
        var keyspace = new RangeKeyspace(machine.getMetadata().getLayout(), ShipmentCluster.RANGE_COUNT - 1);
        return RangeState.load(machine.getDisk().getBaseStore(), keyspace)
                .getPendingWork()
                .getSummary()
                .hasSweeps();
    }

    private void stopMachine(Machine machine) {
        machine.getDisk().getBaseStore().flush();
        machine.getDisk().getViewStore().flush();
        machine.crash();
    }

    private void createView() {
        changeSchema(Cargo::createOrDropView);
        assertConvergence();
    }

    private void assertConvergence() {
        cluster.runFor(Duration.ofSeconds(1));
        cluster.waitUntilHealthy();
        assertThat(countRows(cluster.waitFor(startRead(true)))).isEqualTo(ROW_COUNT);
        cluster.runFor(Duration.ofSeconds(1));
        StoredTotals.checkViews(cluster.getCluster(), 1);
    }

    private CompletableFuture<ReadResult> startRead(boolean isSerial) {
        Table view = getView();
        KeyRange keys = KeyRange.ofPrefix(RowKeys.encodeRowKey(view, List.of(Values.encodeInt(0)), List.of()));
        ReadRequest request = Cargo.createRead(view, getSchema().version(), keys, false, Integer.MAX_VALUE, isSerial);
        return cluster.call(cluster.getMachine(0), node -> node.getDatabase().read(request));
    }

    private long countRows(ReadResult result) {
        return Cargo.decodeGroups(getView(), result).stream()
                .mapToLong(Cargo.Group::rowCount)
                .sum();
    }

    private void writeRows(int id, List<RowOperation> operations) {
        Schema schema = getSchema();
        var write = new PartitionWrite(
                Cargo.findTable(schema).id(),
                schema.version(),
                List.of(Values.encodeInt(id)),
                operations,
                WriteTimestamp.NONE,
                true);
        callDatabase(database -> database.write(write));
    }

    private Table getView() {
        return Cargo.listViews(getSchema()).getFirst();
    }

    private Schema getSchema() {
        return cluster.getCluster().getLatestMetadata().schema();
    }

    private void changeSchema(UnaryOperator<Schema> change) {
        callDatabase(database -> database.changeSchema(change));
    }

    private <T> void callDatabase(Function<Database, CompletableFuture<T>> call) {
        cluster.waitFor(cluster.call(cluster.getMachine(0), node -> call.apply(node.getDatabase())));
    }
}
