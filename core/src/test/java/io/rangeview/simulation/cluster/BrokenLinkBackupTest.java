package io.rangeview.simulation.cluster;

import static io.rangeview.simulation.cluster.BackupFixtures.TABLE_COPY;
import static io.rangeview.simulation.cluster.BackupFixtures.WHOLE_BACKUP;
import static io.rangeview.simulation.cluster.BackupFixtures.completeJob;
import static io.rangeview.simulation.cluster.BackupFixtures.createWrite;
import static io.rangeview.simulation.cluster.BackupFixtures.describeRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.job.JobKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.simulation.model.Shipments;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The metadata leader and one other node cannot reach each other, and both lead ranges. */
final class BrokenLinkBackupTest {
    private static final int ROW_COUNT = 60;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3, 16);

    @Test
    void restoreLoadsAllRanges() {
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 1, 10);
        completeJob(cluster, JobKind.BACKUP, WHOLE_BACKUP);
        breakLink();

        completeJob(cluster, JobKind.RESTORE, TABLE_COPY);

        assertCopyIsExact();
    }

    @Test
    void loggedBatchesFinishSoThatTheBackupDoes() {
        Machine coordinator = breakLink();
        for (int id = 0; id < ROW_COUNT; id += 2) {
            var parts = List.of(
                    createWrite(cluster, Shipments.TABLE, id, 1, WriteTimestamp.NONE),
                    createWrite(cluster, Shipments.TABLE, id + 1, 1, WriteTimestamp.NONE));
            cluster.waitFor(cluster.call(coordinator, node -> node.getDatabase().writeBatch(parts)));
        }

        completeJob(cluster, JobKind.BACKUP, WHOLE_BACKUP);

        completeJob(cluster, JobKind.RESTORE, TABLE_COPY);
        assertCopyIsExact();
    }

    /** Returns the machine that reaches both others. */
    private Machine breakLink() {
        Machine leader = ClusterFixtures.findMetadataLeader(cluster);
        List<Machine> others = ClusterFixtures.listOthers(cluster, leader);
        cluster.getCluster()
                .getNetwork()
                .partition(
                        List.of(leader.getAddress()), List.of(others.getFirst().getAddress()));
        cluster.runFor(Duration.ofSeconds(10));
        return others.getLast();
    }

    private void assertCopyIsExact() {
        cluster.getCluster().getNetwork().healPartitions();
        assertThat(describeRows(cluster, "copy")).hasSize(ROW_COUNT).isEqualTo(describeRows(cluster, "shipments"));
    }
}
