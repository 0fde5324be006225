package io.rangeview.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.InternalCommand;
import io.rangeview.cluster.InternalCommand.StartBackgroundRepair;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MetadataCommand.RecordFailedJob;
import io.rangeview.cluster.MetadataCommand.ReportBaseDrift;
import io.rangeview.cluster.MetadataCommand.ReportDriftedReplica;
import io.rangeview.cluster.MetadataCommand.ReportJobProgress;
import io.rangeview.cluster.MetadataCommand.ReportSegmentDrift;
import io.rangeview.cluster.MetadataCommand.SetJobState;
import io.rangeview.cluster.MetadataCommand.StartJob;
import io.rangeview.cluster.MetadataCommand.UpdateSchema;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobProgress;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobState;
import io.rangeview.cluster.job.JobTotals;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.codec.Json;
import io.rangeview.schema.Schema;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JobTransitionsTest {
    private MetadataFixture cluster = new MetadataFixture("abc", 8);

    @Test
    void buildsANewViewAndEndsItsJobsWhenItIsDropped() {
        Schema schema = MetadataFixture.addView(Schema.EMPTY);
        long buildId = cluster.submit(new UpdateSchema(0, schema)).jobId();
        long rebuildId = cluster.submit(new StartJob(new JobSpecification(JobKind.REBUILD, 2, 0, 7, false)))
                .jobId();
        assertThat(getJob(buildId).specification()).isEqualTo(new JobSpecification(JobKind.BUILD, 2, 0, 7, false));
        assertThat(cluster.submit(new SetJobState(buildId, JobState.CANCELLED)).message())
                .contains("drop the view");
        cluster.submit(new UpdateSchema(1, schema.withTables(List.of())));
        assertThat(List.of(getJob(buildId), getJob(rebuildId))).allMatch(job -> job.state() == JobState.CANCELLED);
    }

    @Test
    void keepsTheNameOfADroppedViewInItsEndedAndUnfinishedJobs() {
        Schema schema = MetadataFixture.addView(Schema.EMPTY);
        String viewName = schema.findTable(2).getQualifiedName();
        long buildId =
                finishJob(cluster.submit(new UpdateSchema(0, schema)).jobId()).id();
        long rebuildId = cluster.submit(new StartJob(new JobSpecification(JobKind.REBUILD, 2, 0, 7, false)))
                .jobId();

        cluster.submit(new UpdateSchema(1, schema.withTables(List.of())));

        assertThat(getJob(buildId).specification().droppedViewName()).isEqualTo(viewName);
        assertThat(getJob(rebuildId).failure()).isEqualTo("view " + viewName + " was dropped or truncated");
    }

    @Test
    void keepsTheLastBackupOfEachLocationInAFullHistory() {
        cluster = new MetadataFixture("abc", 8, ReplicaLayout.THREE_REPLICAS, FeatureVersions.CORRECTED_APPLY);
        long weeklyId = finishBackup("/weekly");
        long firstDailyId = finishBackup("/daily");

        for (int count = 0; count < JobScheduler.HISTORY_LENGTH; count++) {
            finishBackup("/daily");
        }

        assertThat(getJob(weeklyId)).isNotNull();
        assertThat(getJob(firstDailyId)).isNull();
    }

    private long finishBackup(String location) {
        JobSpecification backup = JobSpecification.createBackupJob(
                JobKind.BACKUP, 8, BackupOptions.createForBackup(location, "name", 0), false);
        long jobId = cluster.submit(new StartJob(backup)).jobId();
        while (getJob(jobId).state() == JobState.RUNNING) {
            reportFinished(jobId, cluster.getMetadata().members().getFirst().getId(), 0);
        }
        return jobId;
    }

    @Test
    void keepsTheLatestFailedBackupInAFullHistory() {
        JobSpecification backup = JobSpecification.createBackupJob(
                JobKind.BACKUP, 8, BackupOptions.createForBackup("/backups", "", 0), false);
        long firstId =
                cluster.submit(new RecordFailedJob(backup, "first cause")).jobId();
        long secondId =
                cluster.submit(new RecordFailedJob(backup, "second cause")).jobId();

        for (int count = 0; count < JobScheduler.HISTORY_LENGTH; count++) {
            finishJob(startJob(JobKind.REPAIR, true));
        }

        assertThat(getJob(firstId)).isNull();
        assertThat(getJob(secondId).state()).isEqualTo(JobState.FAILED);
        assertThat(getJob(secondId).failure()).isEqualTo("second cause");
    }

    @Test
    void endsAPhaseWhenAllMembersHaveFinishedIt() {
        long jobId = startJob(JobKind.REPAIR, false);
        reportFinished(jobId, 1, 2);
        reportFinished(jobId, 1, 2);
        reportFinished(jobId, 2, 0);
        assertThat(getJob(jobId).phase()).isZero();
        JobProgress earlierPhase = getJob(jobId).progress().get(1L);
        reportFinished(jobId, 3, 1);
        assertThat(cluster.submit(new ReportJobProgress(jobId, 1, earlierPhase)).isAccepted())
                .isFalse();
        assertThat(finishJob(jobId).getTotals().driftedSegmentCount()).isEqualTo(3);
    }

    @Test
    void advancesAPausedJobOnlyWhenItIsResumed() {
        long jobId = startJob(JobKind.REPAIR, false);
        cluster.submit(new SetJobState(jobId, JobState.PAUSED));
        finishPhase(jobId);
        assertThat(getJob(jobId).phase()).isZero();
        cluster.submit(new SetJobState(jobId, JobState.RUNNING));
        assertThat(getJob(jobId).phase()).isEqualTo(1);
    }

    @Test
    void runsOneRebuildAtATime() {
        long firstId = startJob(JobKind.REBUILD, false);
        long secondId = startJob(JobKind.REBUILD, false);
        cluster.submit(new SetJobState(firstId, JobState.PAUSED));
        cluster.submit(new SetJobState(secondId, JobState.RUNNING));
        assertThat(getJob(secondId).state()).isEqualTo(JobState.QUEUED);
        cluster.submit(new SetJobState(firstId, JobState.CANCELLED));
        assertThat(getJob(secondId).state()).isEqualTo(JobState.RUNNING);
    }

    @Test
    void answersARepeatedRebuildRequestWithTheQueuedJobButNeverTheRunningOne() {
        long runningId = startJob(JobKind.REBUILD, false);
        long queuedId = startJob(JobKind.REBUILD, false);
        assertThat(queuedId).isNotEqualTo(runningId);
        assertThat(startJob(JobKind.REBUILD, false)).isEqualTo(queuedId);
        finishJob(runningId);
        assertThat(startJob(JobKind.REBUILD, false)).isGreaterThan(queuedId);
    }

    @Test
    void repairWaitsUntilTheRestoredRangesAreScanned() {
        long targetId = cluster.replaceDisk(3);
        long jobId = startJob(JobKind.REPAIR, false);
        LongStream.of(1, 2, targetId).forEach(nodeId -> reportFinished(jobId, nodeId, 0));
        cluster.advanceTime(MetadataFixture.NODE_DOWN_TIMEOUT);
        cluster.runUntilStable();
        assertThat(getJob(jobId).state()).isEqualTo(JobState.RUNNING);
        assertThat(getJob(jobId).phase()).isZero();
        reportFinished(jobId, targetId, 0);
        assertThat(getJob(jobId).phase()).isEqualTo(1);
    }

    @Test
    void keepsARepairAndFinishesABuildWhenADeadNodeCannotBeReplaced() {
        long buildId = cluster.submit(new UpdateSchema(0, MetadataFixture.addView(Schema.EMPTY)))
                .jobId();
        long repairId = startJob(JobKind.REPAIR, false);
        reportFinished(buildId, 1, 0);
        reportFinished(buildId, 2, 0);
        cluster.stopNodes(3);
        assertThat(cluster.runPlanner()).isEmpty();
        cluster.advanceTime(MetadataFixture.NODE_DOWN_TIMEOUT);
        cluster.runUntilStable();
        assertThat(getJob(buildId).state()).isEqualTo(JobState.DONE);
        assertThat(getJob(repairId).state()).isEqualTo(JobState.RUNNING);
    }

    @Test
    void continuesARebuildInItsPhaseAfterAnOutageLongerThanTheTimeout() {
        long jobId = startJob(JobKind.REBUILD, false);
        finishPhase(jobId);
        reportFinished(jobId, 1, 0);
        Job expectedJob = getJob(jobId);

        cluster.stopNodes(3);
        cluster.advanceTime(MetadataFixture.NODE_DOWN_TIMEOUT);
        cluster.runUntilStable();

        assertThat(getJob(jobId)).isEqualTo(expectedJob);
        finishJob(jobId);
    }

    @Test
    void replaysAnExclusionOfFormatOneAsTheFailureOfARepair() {
        long jobId = startJob(JobKind.REPAIR, false);
        MetadataState state = cluster.getState();
        var batch = new CommandBatch(
                1, state.getSession(1).sequence() + 1, 1, List.of(new InternalCommand.ExcludeFromJobs(3)));

        Job job = state.applyEntry(new MetadataEntry(1, 0, true, List.of(3L), batch))
                .metadata()
                .findJob(jobId);

        assertThat(job.state()).isEqualTo(JobState.FAILED);
        assertThat(job.failure()).contains("127.0.0.3 is down");
    }

    @Test
    void finishesABuildOnlyOnceTheSecondOutageThatPreventsReplacementHasTimedOut() {
        cluster.addNode('a');
        cluster.addNode('b');
        cluster.runUntilStable();
        long jobId = cluster.submit(new UpdateSchema(0, MetadataFixture.addView(Schema.EMPTY)))
                .jobId();
        List.of(1L, 2L, 4L, 5L).forEach(nodeId -> reportFinished(jobId, nodeId, 0));
        cluster.stopNodes(3);
        cluster.advanceTime(MetadataFixture.NODE_DOWN_TIMEOUT);
        cluster.stopNodes(4);
        cluster.runUntilStable();
        assertThat(getJob(jobId).state()).isEqualTo(JobState.RUNNING);
        cluster.advanceTime(MetadataFixture.NODE_DOWN_TIMEOUT);
        cluster.runUntilStable();
        assertThat(getJob(jobId).state()).isEqualTo(JobState.DONE);
    }

    @Test
    void repairWaitsForARestoreThatFollowsACancelledMove() {
        MetadataFixture oneRange = new MetadataFixture("aab", 1);
        oneRange.addNode('c');
        oneRange.addNode('c');
        oneRange.runPlanner();
        assertThat(oneRange.listMoves()).hasSize(1);
        long jobId = oneRange.submit(new StartJob(new JobSpecification(JobKind.REPAIR, 0, 0, 0, false)))
                .jobId();
        oneRange.stopNodes(3);
        oneRange.advanceTime(MetadataFixture.NODE_DOWN_TIMEOUT);
        oneRange.runUntilStable();
        assertThat(oneRange.getMetadata().findJob(jobId).state()).isEqualTo(JobState.RUNNING);
    }

    @Test
    void reportsSelfRepairedDriftInDryRunsAndInOneRepair() {
        cluster.submit(new ReportBaseDrift(1, 5));
        cluster.submit(new ReportSegmentDrift(2, 3, 40));
        Job automatic = cluster.getMetadata().jobs().getLast();
        assertThat(automatic.isAutomatic()).isTrue();
        assertThat(automatic.specification()).isEqualTo(new JobSpecification(JobKind.REPAIR, 0, 5, 5, false));
        reportFinished(automatic.id(), 1, 1);
        reportFinished(automatic.id(), 1, 2);
        JobTotals expected = new JobTotals(List.of(5), 5, 40, 0);
        assertThat(finishJob(startJob(JobKind.REPAIR, true)).getTotals()).isEqualTo(expected);
        assertThat(finishJob(startJob(JobKind.REPAIR, false)).getTotals()).isEqualTo(expected);
        finishJob(automatic.id());
        assertThat(finishJob(startJob(JobKind.REPAIR, false)).getTotals().hasDrift())
                .isFalse();
    }

    @Test
    void mergesWaitingAutomaticRepairsAndNeverQueuesAnOperatorsRepair() {
        IntStream.range(0, 8).forEach(range -> cluster.submit(new ReportBaseDrift(1, range)));
        assertThat(cluster.getMetadata().jobs()).hasSize(JobScheduler.MAX_RUNNING_AUTOMATIC_JOBS + 1);
        assertThat(cluster.getMetadata().jobs().getLast().specification())
                .isEqualTo(new JobSpecification(JobKind.REPAIR, 0, 4, 7, false));
        assertThat(getJob(startJob(JobKind.REPAIR, false)).state()).isEqualTo(JobState.RUNNING);
    }

    @Test
    void rebuildsOnlyTheDriftedBaseRangesInOneJob() {
        cluster.submit(new ReportDriftedReplica(1, 7));
        cluster.submit(new ReportDriftedReplica(2, 0));

        assertThat(cluster.getMetadata().jobs()).singleElement().satisfies(job -> {
            assertThat(job.isAutomaticRebuild()).isTrue();
            assertThat(job.specification().getRanges().stream()).containsExactly(0, 7);
            assertThat(job.specification().containsRange(3)).isFalse();
        });
    }

    @Test
    void cancelsRebuildAfterDriftOnceAnOperatorsRepairScansTheViews() {
        cluster.submit(new ReportDriftedReplica(1, 5));
        long rebuildId = cluster.getMetadata().jobs().getLast().id();

        finishJob(startJob(JobKind.REPAIR, true));
        assertThat(getJob(rebuildId).state()).isEqualTo(JobState.RUNNING);
        Job repair = finishJob(startJob(JobKind.REPAIR, false));

        assertThat(getJob(rebuildId).state()).isEqualTo(JobState.CANCELLED);
        assertThat(repair.getTotals().driftedBaseRanges()).containsExactly(5);
    }

    @Test
    void restartsRebuildAfterDriftIfTheRepairThatReplacedItIsCancelled() {
        cluster.submit(new ReportDriftedReplica(1, 5));
        long repairId = startJob(JobKind.REPAIR, false);
        finishPhase(repairId);

        cluster.submit(new SetJobState(repairId, JobState.CANCELLED));

        assertThat(cluster.getMetadata().jobs())
                .filteredOn(job -> job.isAutomaticRebuild() && job.state() == JobState.RUNNING)
                .map(job -> job.specification().selectedRanges())
                .containsExactly(List.of(5));
    }

    @Test
    void restartsOneRebuildAfterDriftIfTheRepairThatReplacedItIsPaused() {
        cluster.submit(new ReportDriftedReplica(1, 5));
        long repairId = startJob(JobKind.REPAIR, false);
        finishPhase(repairId);

        cluster.submit(new SetJobState(repairId, JobState.PAUSED));
        cluster.submit(new SetJobState(repairId, JobState.RUNNING));
        cluster.submit(new SetJobState(repairId, JobState.PAUSED));

        assertThat(cluster.getMetadata().jobs())
                .filteredOn(job -> job.isAutomaticRebuild() && !job.state().isTerminal())
                .map(job -> job.specification().selectedRanges())
                .containsExactly(List.of(5));
    }

    @Test
    void queuesAResumedRebuildBehindTheAutomaticOneThatPassedIt() {
        long pausedId = startJob(JobKind.REBUILD, false);
        long queuedId = startJob(JobKind.REBUILD, false);
        cluster.submit(new ReportDriftedReplica(1, 5));
        long automaticId = cluster.getMetadata().jobs().getLast().id();
        assertThat(getJob(automaticId).state()).isEqualTo(JobState.QUEUED);

        cluster.submit(new SetJobState(pausedId, JobState.PAUSED));
        cluster.submit(new SetJobState(pausedId, JobState.RUNNING));

        assertThat(getJob(automaticId).state()).isEqualTo(JobState.RUNNING);
        assertThat(getJob(pausedId).state()).isEqualTo(JobState.QUEUED);
        finishJob(automaticId);
        assertThat(getJob(pausedId).state()).isEqualTo(JobState.RUNNING);
        assertThat(getJob(queuedId).state()).isEqualTo(JobState.QUEUED);
    }

    @ParameterizedTest(name = "paused in phase {0}")
    @ValueSource(ints = {0, 1, 2})
    void startsANewRebuildInsteadOfJoiningAResumedOne(int phase) {
        long resumedId = startJob(JobKind.REBUILD, false);
        IntStream.range(0, phase).forEach(_ -> finishPhase(resumedId));
        cluster.submit(new SetJobState(resumedId, JobState.PAUSED));
        cluster.submit(new ReportDriftedReplica(1, 5));
        cluster.submit(new SetJobState(resumedId, JobState.RUNNING));
        assertThat(getJob(resumedId).state()).isEqualTo(JobState.QUEUED);

        long newId = startJob(JobKind.REBUILD, false);

        assertThat(newId).isGreaterThan(resumedId);
        assertThat(startJob(JobKind.REBUILD, false)).isEqualTo(newId);
    }

    @Test
    void readsSpecificationOfFormat1AsAnInterval() {
        String json = """
                {"kind":"REPAIR","view_id":0,"first_range":2,"last_range":4,"is_dry_run":false}""";

        JobSpecification specification = Json.decode(json.getBytes(StandardCharsets.UTF_8), JobSpecification.class);

        assertThat(specification.getRanges().stream()).containsExactly(2, 3, 4);
    }

    @Test
    void startsOneBackgroundRepairPerInterval() {
        assertThat(cluster.submit(new StartBackgroundRepair(1000)).isAccepted()).isFalse();
        cluster.advanceTime(Duration.ofSeconds(1));
        cluster.submit(new StartBackgroundRepair(1000));
        cluster.submit(new StartBackgroundRepair(1000));
        assertThat(cluster.getMetadata().jobs()).singleElement().matches(Job::isAutomatic);
    }

    @Test
    void boundsTheHistory() {
        for (int count = 0; count < 2 * JobScheduler.HISTORY_LENGTH; count++) {
            finishJob(startJob(JobKind.REPAIR, false));
        }
        assertThat(cluster.getMetadata().jobs()).hasSize(JobScheduler.HISTORY_LENGTH);
    }

    @Test
    void keepsTheLatestFullRepairInTheHistory() {
        long fullRepairId = finishJob(startJob(JobKind.REPAIR, false)).id();
        for (int count = 0; count < 2 * JobScheduler.HISTORY_LENGTH; count++) {
            finishJob(startJob(JobKind.REPAIR, true));
        }
        assertThat(cluster.getMetadata().findJob(fullRepairId)).isNotNull();
    }

    @Test
    void refusesInvalidSpecifications() {
        assertThat(cluster.submit(new StartJob(new JobSpecification(JobKind.REPAIR, 0, 2, 8, false)))
                        .message())
                .isEqualTo("ranges must be an interval within 0-7, got 2-8");
        assertThat(cluster.submit(new StartJob(new JobSpecification(JobKind.REBUILD, 9, 0, 7, false)))
                        .message())
                .isEqualTo("view 9 does not exist");
        assertThat(cluster.submit(new StartJob(new JobSpecification(JobKind.BUILD, 0, 0, 7, false)))
                        .isAccepted())
                .isFalse();
    }

    private long startJob(JobKind kind, boolean isDryRun) {
        return cluster.submit(new StartJob(new JobSpecification(kind, JobSpecification.ALL_VIEWS, 0, 7, isDryRun)))
                .jobId();
    }

    private Job finishJob(long jobId) {
        while (getJob(jobId).state() == JobState.RUNNING) {
            finishPhase(jobId);
        }
        assertThat(getJob(jobId).state()).isEqualTo(JobState.DONE);
        return getJob(jobId);
    }

    private void finishPhase(long jobId) {
        Job job = getJob(jobId);
        cluster.getMetadata().members().stream()
                .map(Member::getId)
                .filter(nodeId -> !job.isPhaseFinishedBy(nodeId))
                .forEach(nodeId -> reportFinished(jobId, nodeId, 0));
    }

    private void reportFinished(long jobId, long nodeId, long driftedSegmentCount) {
        JobProgress progress = new JobProgress(
                getJob(jobId).phase(), true, 1, 1, List.of(), List.of(), driftedSegmentCount, 0, 0, null);
        assertThat(cluster.submit(new ReportJobProgress(jobId, nodeId, progress))
                        .isAccepted())
                .isTrue();
    }

    private Job getJob(long jobId) {
        return cluster.getMetadata().findJob(jobId);
    }
}
