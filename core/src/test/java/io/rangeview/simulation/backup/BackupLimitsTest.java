package io.rangeview.simulation.backup;

import static io.rangeview.simulation.backup.BackupFixtures.TABLE_COPY;
import static io.rangeview.simulation.backup.BackupFixtures.WHOLE_BACKUP;
import static io.rangeview.simulation.backup.BackupFixtures.awaitJob;
import static io.rangeview.simulation.backup.BackupFixtures.completeJob;
import static io.rangeview.simulation.backup.BackupFixtures.getFiles;
import static io.rangeview.simulation.backup.BackupFixtures.listRows;
import static io.rangeview.simulation.backup.BackupFixtures.startJob;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.backup.format.BackupFile;
import io.rangeview.backup.format.Manifest;
import io.rangeview.backup.format.RangeImage;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobState;
import io.rangeview.schema.KeyRange;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.table.apply.PendingDeleteFixtures;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;

final class BackupLimitsTest {
    private static final int KEY_BYTES = 20_000;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3, 2);
    private boolean isChangingSchema = true;

    @Test
    void backupEndsAlthoughTheSchemaChangesDuringEveryCut() {
        cluster.writeRows(cluster.getMachine(0), 10, 1, 10);
        long jobId = startJob(cluster, JobKind.BACKUP, WHOLE_BACKUP);
        for (int clientIndex = 0; clientIndex < 4; clientIndex++) {
            changeSchemaRepeatedly();
        }
        cluster.getMachines()
                .forEach(machine -> cluster.getCluster()
                        .getNetwork()
                        .setSlowLink(machine.getAddress(), Duration.ofMillis(10).toNanos(), 0));

        Job job = awaitJob(cluster, jobId);

        assertThat(job.state()).as(job.failure()).isEqualTo(JobState.DONE);
        isChangingSchema = false;
        completeJob(cluster, JobKind.RESTORE, TABLE_COPY);
        assertThat(listRows(cluster, "copy")).hasSize(10);
    }

    @Test
    void restoreReplicatesNoPendingDeleteThatCoversNoRow() {
        cluster.writeRows(cluster.getMachine(0), 10, 1, 10);
        completeJob(cluster, JobKind.BACKUP, WHOLE_BACKUP);
        setPendingDeletes(
                PendingDeleteFixtures.encodeDeletes(new KeyRange(new byte[KEY_BYTES], new byte[KEY_BYTES + 1])));
        var raftMessageSizes = new IntSummaryStatistics();
        cluster.getCluster().getNetwork().setFilter((_, _, channel, message) -> {
            if (channel == Channel.RAFT) {
                raftMessageSizes.accept(message.length);
            }
            return false;
        });

        completeJob(cluster, JobKind.RESTORE, TABLE_COPY);

        assertThat(listRows(cluster, "copy")).hasSize(10);
        assertThat(raftMessageSizes.getMax()).isBetween(1, KEY_BYTES);
    }

    private void changeSchemaRepeatedly() {
        if (!isChangingSchema) {
            return;
        }
        cluster.call(
                        cluster.getMachine(0),
                        node -> node.getDatabase()
                                .changeSchema(schema -> schema.withContent(schema.keyspaces(), schema.tables())))
                .whenComplete((_, _) -> changeSchemaRepeatedly());
    }

    private void setPendingDeletes(byte[] pendingDeletes) {
        String name = Manifest.getFileName(WHOLE_BACKUP.backupName());
        Manifest manifest = BackupFile.decodeJson(name, getFiles(cluster).get(name), Manifest.class);
        List<RangeImage> images = manifest.ranges().stream()
                .map(image -> new RangeImage(
                        image.epoch(),
                        image.index(),
                        image.chain(),
                        image.schemaVersion(),
                        image.tableDigests(),
                        pendingDeletes,
                        image.layers(),
                        true))
                .toList();
        getFiles(cluster)
                .put(
                        name,
                        BackupFile.encodeJson(
                                name,
                                new Manifest(manifest.schema(), manifest.roles(), images, manifest.timeMicros())));
    }
}
