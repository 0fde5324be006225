package io.rangeview.simulation.repair;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobState;
import io.rangeview.metrics.Counters.Counter;
import io.rangeview.node.NodeOptions;
import io.rangeview.repair.DriftInjector;
import io.rangeview.repair.DriftKind;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.cluster.ClusterFixtures;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ScriptedCluster;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Views that are created after a dry run has reported a drifted base replica. */
final class BuildAfterDryRunTest {
    private static final int ROW_COUNT = 20;
    private static final Duration BUILD_TIMEOUT = Duration.ofSeconds(40);
    private static final Table INTACT_TABLE = Shipments.createTable(3);
    private static final Table NEW_VIEW = Shipments.createDriverView(4);

    @Test
    void copiesNoDriftAfterARestart() {
        ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);
        Machine drifted = cluster.getMachine(2);
        cluster.createView(DRIVER_VIEW);
        long jobId = injectAndDetectDrift(cluster, List.of(drifted));
        cluster.waitUntil(
                "the dry run has ended",
                () -> drifted.getMetadata().findJob(jobId).state().isTerminal());

        drifted.crash();
        drifted.start();
        cluster.runFor(Duration.ofSeconds(15));
        cluster.createView(NEW_VIEW);
        cluster.runFor(BUILD_TIMEOUT);

        assertThat(cluster.listStoredRows(cluster.getMachine(0), NEW_VIEW)).hasSize(ROW_COUNT);
        assertThat(cluster.listStoredRows(drifted, NEW_VIEW).size())
                .as("rows of the new view")
                .isEqualTo(ROW_COUNT);
    }

    @Test
    void buildsFromATableCreatedAfterTheDryRun() {
        ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);
        cluster.createView(DRIVER_VIEW);
        injectAndDetectDrift(cluster, cluster.getMachines());

        assertBuildFromIntactTable(cluster);
    }

    @Test
    void buildsFromAnIntactTableCreatedBeforeTheDryRun() {
        ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);
        Machine machine = cluster.getMachine(0);
        cluster.createView(DRIVER_VIEW);
        cluster.waitFor(cluster.call(
                machine, node -> node.getDatabase().changeSchema(schema -> schema.withTable(INTACT_TABLE))));
        injectAndDetectDrift(cluster, cluster.getMachines());

        assertBuildFromIntactTable(cluster);
    }

    @Test
    void endsADryRunThatFindsEveryReplicaDrifted() {
        ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);
        cluster.createView(DRIVER_VIEW);
        long jobId = injectAndDetectDrift(cluster, cluster.getMachines());

        cluster.runFor(Duration.ofMinutes(3));

        assertThat(cluster.getMachine(0).getMetadata().findJob(jobId).state()).isEqualTo(JobState.DONE);
    }

    @Test
    void comparesTheViewsOfIntactTablesIfEveryReplicaHasDrifted() {
        Table view = NEW_VIEW.withView(NEW_VIEW.view().withBaseTableId(INTACT_TABLE.id()));
        ScriptedCluster cluster =
                new ScriptedCluster(1, Duration.ofDays(1), List.of(Shipments.TABLE, DRIVER_VIEW, INTACT_TABLE, view));
        Machine machine = cluster.getMachine(0);
        for (Table table : List.of(Shipments.TABLE, INTACT_TABLE)) {
            cluster.write(table, List.of(Values.encodeInt(0)), List.of(ShipmentCluster.createUpsert(0, 1, 10)));
        }
        cluster.runFor(Duration.ofSeconds(10));
        cluster.allowDrift();
        removeRows(machine, Shipments.TABLE, 1);
        removeRows(machine, view, 1);

        var command = new MetadataCommand.StartJob(
                new JobSpecification(JobKind.REPAIR, JobSpecification.ALL_VIEWS, 0, 0, true));
        long jobId = cluster.callNode(0, node -> node.getMetadataService().submit(command))
                .jobId();
        cluster.runFor(BUILD_TIMEOUT);

        assertThat(machine.getMetadata().findJob(jobId).state()).isEqualTo(JobState.DONE);
        assertThat(cluster.countRows(0, view)).isEqualTo(1);
        assertThat(cluster.countRows(0, DRIVER_VIEW)).isEqualTo(1);
    }

    @Test
    void copiesNoDriftAfterAnOutageThatNeedsASnapshot() {
        ShipmentCluster cluster =
                new ShipmentCluster(1, 3, 1, NodeOptions.DEFAULT.queueBytes(), SimulatedProcess.SMALL_LOG_OPTIONS);
        Machine drifted = cluster.getMachine(2);
        cluster.createView(DRIVER_VIEW);
        injectAndDetectDrift(cluster, List.of(drifted));
        cluster.waitUntilHealthy();
        drifted.getProcess().kill();
        for (int driver = 0; driver < 20; driver++) {
            cluster.waitFor(cluster.startWrite(
                    cluster.getMachine(0), ROW_COUNT, List.of(ShipmentCluster.createUpsert(0, driver, 40_000))));
            cluster.runFor(Duration.ofSeconds(1));
        }
        drifted.start();
        cluster.waitUntilHealthy();
        assertThat(cluster.getCounter(drifted, Counter.RESTORED_BYTES)).isPositive();

        cluster.createView(NEW_VIEW);

        assertThat(cluster.listStoredRows(drifted, NEW_VIEW)).hasSize(ROW_COUNT + 1);
    }

    private static void removeRows(Machine machine, Table table, int rowCount) {
        SimulatedDisk disk = machine.getDisk();
        DriftInjector.injectDrift(
                disk.getBaseStore(), disk.getViewStore(), machine.getMetadata(), table, DriftKind.MISSING, rowCount);
        disk.getBaseStore().flush();
    }

    private static void assertBuildFromIntactTable(ShipmentCluster cluster) {
        Machine machine = cluster.getMachine(0);
        Table view = NEW_VIEW.withView(NEW_VIEW.view().withBaseTableId(INTACT_TABLE.id()));
        cluster.waitFor(cluster.call(
                machine,
                node -> node.getDatabase().changeSchema(schema -> schema.withTables(List.of(INTACT_TABLE, view)))));
        cluster.runFor(BUILD_TIMEOUT);

        assertThat(ClusterFixtures.isSuccessful(cluster, cluster.startRead(machine, view, 0, false)))
                .as("the view of the intact table is readable")
                .isTrue();
    }

    private static long injectAndDetectDrift(ShipmentCluster cluster, List<Machine> driftedMachines) {
        driftedMachines.forEach(cluster.getCluster()::allowDriftMarks);
        Machine machine = cluster.getMachine(0);
        cluster.writeRows(machine, ROW_COUNT, 1, 10);
        cluster.assertConvergence(ROW_COUNT);
        driftedMachines.forEach(drifted -> removeRows(drifted, Shipments.TABLE, ROW_COUNT / 2));
        var command = new MetadataCommand.StartJob(new JobSpecification(JobKind.REPAIR, DRIVER_VIEW.id(), 0, 0, true));
        long jobId = cluster.waitFor(
                        cluster.call(machine, node -> node.getMetadataService().submit(command)))
                .jobId();
        cluster.waitUntil(
                "the dry run has reported drift",
                () -> !machine.getMetadata()
                        .findJob(jobId)
                        .getTotals()
                        .driftedBaseRanges()
                        .isEmpty());
        return jobId;
    }
}
