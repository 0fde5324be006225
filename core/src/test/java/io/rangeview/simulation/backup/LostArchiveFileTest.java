package io.rangeview.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobState;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The location loses a file of the archive, which continues. */
final class LostArchiveFileTest {
    private final ShipmentCluster cluster = new ShipmentCluster(1, 3);

    @Test
    @ExpectedFailure(message = "[state of the restore]")
    void muchLaterTimeCanBeRestored() {
        ArchiveFixtures.startArchive(cluster);
        cluster.writeRows(cluster.getMachine(0), 20, 1, 10);
        ArchiveFixtures.waitUntilArchived(cluster);
        assertThat(BackupFixtures.getFiles(cluster).keySet().removeIf(name -> name.endsWith(".changes")))
                .isTrue();
        cluster.runFor(Duration.ofMinutes(10));
        cluster.writeRows(cluster.getMachine(0), 20, 2, 10);
        long timeMicros = ArchiveFixtures.markTime(cluster);
        ArchiveFixtures.waitUntilArchived(cluster);

        Job restore = ArchiveFixtures.runRestore(cluster, timeMicros, "copy");

        assertThat(restore.state()).as("state of the restore").isEqualTo(JobState.DONE);
    }
}
