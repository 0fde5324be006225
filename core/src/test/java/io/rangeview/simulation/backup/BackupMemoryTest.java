package io.rangeview.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.backup.format.BackupFile;
import io.rangeview.backup.format.RangeImage;
import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.memory.MemoryUse;
import io.rangeview.node.NodeOptions;
import io.rangeview.simulation.RetainedBytes;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.snapshot.RangeScan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class BackupMemoryTest {
    private static final int RANGE_COUNT = 64;

    @Test
    void scansOfOneCutShareTheSchema() {
        ShipmentCluster cluster = new ShipmentCluster(1, 3, RANGE_COUNT);
        long initialSchemaCount = RetainedBytes.countInstances(cluster, RangeSchema.class);
        long jobId = BackupFixtures.startJob(cluster, JobKind.BACKUP, BackupFixtures.WHOLE_BACKUP);
        cluster.getCluster().getBackupStorage().setLatency(Duration.ofMillis(200));
        cluster.waitUntil(
                "the cut starts", () -> BackupFixtures.findJob(cluster, jobId).phase() == 1);

        while (RetainedBytes.countInstances(cluster, RangeScan.class) < RANGE_COUNT / 2) {
            assertThat(BackupFixtures.findJob(cluster, jobId).state().isTerminal())
                    .isFalse();
            cluster.runFor(Duration.ofMillis(200));
        }

        assertThat(RetainedBytes.countInstances(cluster, RangeSchema.class) - initialSchemaCount)
                .as("additional schemas")
                .isLessThan(RANGE_COUNT / 4);
    }

    @Test
    void archiveReservesMemoryForALargeImage() {
        int cellBytes = 2 << 20;
        ShipmentCluster cluster = new ShipmentCluster(
                1,
                new ClusterIdentity(new UUID(0, 1), "archive", 1, 1, 3),
                NodeOptions.DEFAULT,
                ShipmentCluster.LARGE_LOG_OPTIONS);
        List<MemoryAccounts> accounts = new ArrayList<>();
        cluster.getCluster()
                .getMachines()
                .forEach(machine ->
                        machine.callNode(node -> accounts.add(node.getDatabase().getMemoryAccounts())));
        ArchiveFixtures.startArchive(cluster);
        cluster.getCluster().getBackupStorage().setLatency(Duration.ofMillis(200));
        cluster.writeRows(cluster.getMachine(0), 1, 1, cellBytes);
        long writeMicros = ArchiveFixtures.markTime(cluster);
        LongSummaryStatistics reservedBytes = new LongSummaryStatistics();

        cluster.waitUntil("the row is archived", () -> {
            accounts.forEach(memory -> reservedBytes.accept(memory.sumUsedBytes(MemoryUse.BACKUP_READERS)));
            return ArchiveFixtures.getProgress(cluster).endMicros() >= writeMicros;
        });

        assertThat(reservedBytes.getMax()).isGreaterThan(2L * cellBytes);
    }

    @Test
    void decodedImageRetainsNoObjectForEachTable() {
        Map<Integer, Long> digests = IntStream.range(1, 1000)
                .boxed()
                .collect(Collectors.toMap(tableId -> tableId, tableId -> -1000L * tableId));
        byte[] file =
                BackupFile.encodeJson("checkpoint", new RangeImage(0, 1, 2, 3, digests, new byte[0], List.of(), true));

        RangeImage image = BackupFile.decodeJson("checkpoint", file, RangeImage.class);

        assertThat(digests).isEqualTo(image.tableDigests());
        assertThat(image.tableDigests()).doesNotContainKey(0);
        assertThat(image.tableDigests().get(500))
                .as("boxed digest")
                .isNotSameAs(image.tableDigests().get(500));
    }
}
