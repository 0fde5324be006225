package io.rangeview.simulation.backup;

import static io.rangeview.simulation.backup.BackupFixtures.WHOLE_BACKUP;
import static io.rangeview.simulation.backup.BackupFixtures.awaitJob;
import static io.rangeview.simulation.backup.BackupFixtures.changeSchema;
import static io.rangeview.simulation.backup.BackupFixtures.findJob;
import static io.rangeview.simulation.backup.BackupFixtures.getMetadata;
import static io.rangeview.simulation.backup.BackupFixtures.startJob;
import static io.rangeview.simulation.backup.BackupFixtures.submitCommand;
import static io.rangeview.simulation.cluster.ClusterFixtures.findMetadataLeader;
import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobState;
import io.rangeview.cluster.role.Grant;
import io.rangeview.cluster.role.Permission;
import io.rangeview.cluster.role.Role;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.MemoryBackupStorage;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The roles of a backup, when its restore is interrupted. */
final class RestoredRoleTest {
    private static final Role ROLE = new Role("reader", null, List.of(), true);

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3);

    @BeforeEach
    void backUpAndDropEverything() {
        cluster.createView(DRIVER_VIEW);
        cluster.writeRows(cluster.getMachine(0), 100, 1, 10);
        submitCommand(cluster, new MetadataCommand.CreateRole(ROLE));
        assertThat(awaitJob(cluster, startJob(cluster, JobKind.BACKUP, WHOLE_BACKUP))
                        .state())
                .isEqualTo(JobState.DONE);
        submitCommand(cluster, new MetadataCommand.DropRole(ROLE.name()));
        changeSchema(cluster, Schema.EMPTY);
    }

    @Test
    void roleThatIsDroppedDuringTheViewBuildStaysDropped() {
        cluster.getMachines()
                .forEach(machine -> machine.callNode(node -> {
                    node.getFaultInjector().setChunkDivisor(Integer.MAX_VALUE);
                    node.getFaultInjector().setCopyChunkDelay(Duration.ofMillis(400));
                }));
        long jobId = startJob(cluster, JobKind.RESTORE, WHOLE_BACKUP);
        cluster.waitUntil("the role is restored", () -> getMetadata(cluster).findRole(ROLE.name()) != null);
        cluster.runFor(Duration.ofSeconds(1));

        submitCommand(cluster, new MetadataCommand.DropRole(ROLE.name()));
        assertThat(getMetadata(cluster).roles()).isEmpty();
        Machine leader = findMetadataLeader(cluster);
        leader.getProcess().kill();
        leader.start();

        assertThat(awaitJob(cluster, jobId).state()).isEqualTo(JobState.DONE);
        assertThat(getMetadata(cluster).roles()).as("roles after the restore").isEmpty();
    }

    @Test
    void grantOnASkippedViewDoesNotReachATableOfThatName() {
        awaitJob(cluster, startJob(cluster, JobKind.RESTORE, WHOLE_BACKUP));
        var tableGrant = new Grant(Permission.READ, Shipments.KEYSPACE, "shipments");
        var viewGrant = new Grant(Permission.ADMIN, Shipments.KEYSPACE, DRIVER_VIEW.name());
        submitCommand(
                cluster,
                new MetadataCommand.CreateRole(new Role("viewer", null, List.of(tableGrant, viewGrant), false)));
        awaitJob(cluster, startJob(cluster, JobKind.BACKUP, new BackupOptions("/other", "first", null, null, false)));
        submitCommand(cluster, new MetadataCommand.DropRole("viewer"));
        Schema schema = getMetadata(cluster).schema();
        Table unrelatedTable = schema.findTable(Shipments.KEYSPACE, "shipments")
                .withId(schema.nextTableId())
                .withName(Shipments.KEYSPACE, DRIVER_VIEW.name());
        changeSchema(cluster, schema.withTables(List.of()));
        changeSchema(cluster, schema.withTables(List.of(unrelatedTable)));

        awaitJob(cluster, startJob(cluster, JobKind.RESTORE, new BackupOptions("/other", "first", null, null, true)));

        assertThat(getMetadata(cluster).findRole("viewer").grants()).containsExactly(tableGrant);
    }

    @Test
    void cancellationBeforeTheTablesAppearLeavesNoRole() {
        // The cancellation commits while phase 2 reads the manifest, and before the job's next tick.
        cluster.getCluster().getBackupStorage().setLatency(Duration.ofMillis(40));
        long jobId = startJob(cluster, JobKind.RESTORE, WHOLE_BACKUP);
        cluster.waitUntil("phase 2 is committed", () -> findJob(cluster, jobId).phase() == 2);
        MemoryBackupStorage storage = cluster.getCluster().getBackupStorage();
        storage.takeReadFileNames();
        cluster.waitUntil(
                "the manifest is being read", () -> !storage.takeReadFileNames().isEmpty());

        submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.CANCELLED));
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(getMetadata(cluster).schema().tables()).isEmpty();
        assertThat(getMetadata(cluster).roles())
                .as("roles after the cancellation")
                .isEmpty();
    }
}
