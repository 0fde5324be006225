package io.rangeview.admin.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.admin.JobStatus;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobProgress;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobState;
import io.rangeview.cluster.job.JobTotals;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class RestoreProgressTest {
    private static final JobSpecification BUILD = new JobSpecification(JobKind.BUILD, FakeNode.VIEW_ID, 0, 1, false);
    private static final JobSpecification RESTORE = JobSpecification.createBackupJob(
            JobKind.RESTORE, 2, new BackupOptions("/backups", "first", null, null, false), false);

    @Test
    void lastPhaseCountsTheUnitsOfTheLaterBuilds() {
        JobStatus restore = describeRestore(createJob(2, RESTORE, 3, 0, 0));

        assertThat(List.of(restore.completedUnitCount(), restore.totalUnitCount()))
                .containsExactly(5L, 24L);
    }

    @Test
    void earlierPhaseCountsItsOwnUnits() {
        JobStatus restore = describeRestore(createJob(2, RESTORE, 1, 1, 2));

        assertThat(List.of(restore.completedUnitCount(), restore.totalUnitCount()))
                .containsExactly(1L, 2L);
    }

    private static JobStatus describeRestore(Job restore) {
        ClusterMetadata base = new FakeNode().getMetadata();
        List<Job> jobs = List.of(
                createJob(1, BUILD, 0, 100, 200), restore, createJob(3, BUILD, 0, 2, 8), createJob(4, BUILD, 0, 3, 16));
        return JobOperations.describeJobs(new ClusterMetadata(
                        base.version(),
                        base.identity(),
                        base.members(),
                        base.ranges(),
                        base.schema(),
                        jobs,
                        base.roles(),
                        base.removedNodes(),
                        base.unreportedDrift(),
                        base.features(),
                        base.replicaLayout(),
                        null))
                .get(1);
    }

    private static Job createJob(
            long id, JobSpecification specification, int phase, int completedCount, int totalCount) {
        var progress = new JobProgress(phase, false, completedCount, totalCount, List.of(), List.of(), 0, 0, 0, null);
        return new Job(
                id, specification, false, JobState.RUNNING, phase, Map.of(1L, progress), 1, 0, JobTotals.ZERO, null);
    }
}
