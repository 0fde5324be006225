package io.rangeview.admin.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobState;
import io.rangeview.cluster.job.JobTotals;
import io.rangeview.runtime.netty.SystemClock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class FailedVerificationBannerTest {
    private static final String FAILURE_HEADLINE = "A backup failed its verification";
    private static final String LOCATION = "/backups";

    private final List<Job> jobs = new ArrayList<>();

    @BeforeEach
    void failVerification() {
        addJob(JobKind.BACKUP, LOCATION, JobState.DONE);
        assertThat(readHeadline()).isEqualTo("Healthy");
        addJob(JobKind.RESTORE, LOCATION, JobState.FAILED);
    }

    @Test
    void reportsTheFailureUntilTheNextBackupToItsLocation() {
        addJob(JobKind.BACKUP, "/other", JobState.DONE);
        addJob(JobKind.RESTORE, LOCATION, JobState.CANCELLED);
        assertThat(readHeadline()).isEqualTo(FAILURE_HEADLINE);

        addJob(JobKind.BACKUP, LOCATION, JobState.DONE);

        assertThat(readHeadline()).isEqualTo("Healthy");
    }

    @Test
    void reportsTheFailureUntilAVerificationOfItsLocationSucceeds() {
        addJob(JobKind.RESTORE, "/other", JobState.DONE);
        assertThat(readHeadline()).isEqualTo(FAILURE_HEADLINE);

        addJob(JobKind.RESTORE, LOCATION, JobState.DONE);

        assertThat(readHeadline()).isEqualTo("Healthy");
    }

    /** A restore is only a verification. */
    private void addJob(JobKind kind, String location, JobState state) {
        var options = new BackupOptions(location, "first", null, null, false);
        long id = jobs.size() + 1L;
        jobs.add(new Job(
                id,
                JobSpecification.createBackupJob(kind, 2, options, kind == JobKind.RESTORE),
                false,
                state,
                0,
                Map.of(),
                1000 * id,
                1000 * id + 1,
                JobTotals.ZERO,
                state == JobState.FAILED ? "a file is missing" : null));
    }

    private String readHeadline() {
        FakeNode node = new FakeNode();
        ClusterMetadata metadata = node.getMetadata();
        node.metadataOverride = new ClusterMetadata(
                1,
                metadata.identity(),
                metadata.members(),
                metadata.ranges(),
                metadata.schema(),
                jobs,
                metadata.roles(),
                List.of(),
                JobTotals.ZERO);
        return new ClusterMonitor(node, new SystemClock())
                .getDashboard()
                .join()
                .availability()
                .headline();
    }
}
