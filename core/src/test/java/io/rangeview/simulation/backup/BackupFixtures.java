package io.rangeview.simulation.backup;

import static io.rangeview.simulation.cluster.ShipmentCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.backup.format.Manifest;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobState;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.cluster.StoredRows;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.Shipments;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Starts backups and restores in a {@link ShipmentCluster}, and reads their results. */
public final class BackupFixtures {
    public static final BackupOptions WHOLE_BACKUP = new BackupOptions("/backups", "first", null, null, false);
    public static final BackupOptions TABLE_COPY =
            new BackupOptions("/backups", "first", "freight.shipments", "freight.copy", false);

    private BackupFixtures() {}

    static PartitionWrite createWrite(
            ShipmentCluster cluster, Table table, int id, int driver, WriteTimestamp timestamp) {
        return new PartitionWrite(
                table.id(),
                getMetadata(cluster).schema().version(),
                List.of(Values.encodeInt(id)),
                List.of(createUpsert(0, driver, 10)),
                timestamp,
                true);
    }

    static void changeSchema(ShipmentCluster cluster, Schema content) {
        cluster.waitFor(cluster.call(
                cluster.getMachine(0),
                node -> node.getDatabase()
                        .changeSchema(schema -> schema.withContent(content.keyspaces(), content.tables()))));
    }

    /** Lets change logs with a retention of 3 s be trimmed. The schema change writes the checkpoint that this needs. */
    static void expireChangeLogs(ShipmentCluster cluster) {
        changeSchema(cluster, getMetadata(cluster).schema());
        cluster.runFor(Duration.ofSeconds(8));
    }

    /** A backup never overwrites a manifest, so this removes an earlier one of the same name. */
    public static long startJob(ShipmentCluster cluster, JobKind kind, BackupOptions options) {
        if (kind == JobKind.BACKUP) {
            getFiles(cluster).remove(Manifest.getFileName(options.backupName()));
        }
        if (kind != JobKind.RESTORE) {
            cluster.getCluster()
                    .getBackupStorage()
                    .reserveLocation(getMetadata(cluster).identity().clusterId());
        }
        return submitCommand(
                cluster,
                new MetadataCommand.StartJob(
                        JobSpecification.createBackupJob(kind, cluster.getRangeCount(), options, false)));
    }

    public static long submitCommand(ShipmentCluster cluster, MetadataCommand command) {
        return cluster.waitFor(cluster.call(
                        cluster.getMachine(0), node -> node.getMetadataService().submit(command)))
                .jobId();
    }

    /** Runs a job, and requires that it succeeds. */
    public static Job completeJob(ShipmentCluster cluster, JobKind kind, BackupOptions options) {
        Job job = awaitJob(cluster, startJob(cluster, kind, options));
        assertThat(job.state()).as(job.failure()).isEqualTo(JobState.DONE);
        return job;
    }

    public static Job awaitJob(ShipmentCluster cluster, long jobId) {
        cluster.waitUntil(
                "job " + jobId + " ends", () -> findJob(cluster, jobId).state().isTerminal());
        return findJob(cluster, jobId);
    }

    public static Job findJob(ShipmentCluster cluster, long jobId) {
        return getMetadata(cluster).findJob(jobId);
    }

    public static ClusterMetadata getMetadata(ShipmentCluster cluster) {
        return cluster.getCluster().getLatestMetadata();
    }

    static Map<String, byte[]> getFiles(ShipmentCluster cluster) {
        return cluster.getCluster().getBackupStorage().getFiles();
    }

    static List<ModelRow> listRows(ShipmentCluster cluster, String tableName) {
        cluster.waitUntilHealthy();
        StoredRows.checkReplicasAreEqual(cluster.getCluster());
        return cluster.listRows(getMetadata(cluster).schema().findTable(Shipments.KEYSPACE, tableName));
    }

    static List<String> describeRows(ShipmentCluster cluster, String tableName) {
        return listRows(cluster, tableName).stream()
                .map(ModelRow::toString)
                .sorted()
                .toList();
    }
}
