package io.rangeview.backup;

import io.rangeview.backup.format.ArchiveSegment;
import io.rangeview.backup.format.ArchiveSeries;
import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.BackupFile;
import io.rangeview.backup.format.BackupStorage;
import io.rangeview.backup.format.Manifest;
import io.rangeview.backup.task.Steps;
import io.rangeview.backup.task.Task;
import io.rangeview.backup.task.TaskChannel;
import io.rangeview.backup.task.TaskEnvironment;
import io.rangeview.backup.task.TaskResult;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.Job;
import io.rangeview.coordinator.Database;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.schema.Schema;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** What one attempt at one phase of a backup or restore job works with. */
public record Driver(TaskEnvironment environment, TaskChannel channel, Job job, PhaseProgress progress, Steps steps) {
    public BackupOptions getOptions() {
        return Objects.requireNonNull(job.specification().backup());
    }

    public BackupStorage getStorage() {
        return environment.storage();
    }

    Database getDatabase() {
        return environment.database();
    }

    public ClusterMetadata getMetadata() {
        return getDatabase().getMetadata();
    }

    /** Returns a driver whose finished tasks count for no progress of the job. */
    public Driver withSeparateProgress() {
        PhaseProgress separateProgress = new PhaseProgress(job);
        separateProgress.clearFinishedRanges();
        return new Driver(environment, channel, job, separateProgress, steps);
    }

    <T> CompletableFuture<T> readJsonFile(String name, Class<T> type) {
        return steps.awaitResult(getStorage().readFile(getOptions().location(), name))
                .thenCompose(file -> steps.runOnWorker(() -> BackupFile.decodeJson(name, file, type)));
    }

    public CompletableFuture<Manifest> readManifest(String backupName) {
        return readJsonFile(Manifest.getFileName(backupName), Manifest.class);
    }

    CompletableFuture<Schema> readArchivedSchema(String segmentName, long version) {
        return steps.awaitResult(getStorage().readFile(getOptions().location(), segmentName))
                .thenCompose(file -> steps.runOnWorker(() -> ArchiveSegment.decodeSchema(segmentName, file, version)));
    }

    public CompletableFuture<ArchiveSeries> listRounds(String backupName) {
        return steps.awaitResult(
                ArchiveSeries.listRounds(getStorage(), getOptions().location(), backupName));
    }

    public CompletableFuture<Map<String, Long>> listFiles(String directory) {
        return steps.awaitResult(getStorage().listFiles(getOptions().location(), directory));
    }

    public CompletableFuture<ClusterMetadata> refreshMetadata() {
        return steps.awaitResult(getDatabase().refreshMetadata());
    }

    long getClusterTimeMicros() {
        return getDatabase()
                .findClusterTimeMicros()
                .orElseThrow(() -> BackupException.createUnavailable("it " + ClusterClock.UNSYNCHRONIZED_CAUSE));
    }

    public List<Long> listReachableReplicas(int range) {
        return getMetadata().ranges().get(range).replicas().stream()
                .filter(channel::isReachable)
                .toList();
    }

    public List<Long> listReachableMembers() {
        return getMetadata().members().stream()
                .map(Member::getId)
                .filter(channel::isReachable)
                .toList();
    }

    CompletableFuture<TaskResult> runTask(long nodeId, Task task) {
        return channel.runTask(nodeId, task, steps)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(attributeFailure(nodeId, failure)));
    }

    /** Classifies {@code failure}, and names {@code nodeId} as its origin unless it has one. */
    BackupException attributeFailure(long nodeId, Throwable failure) {
        Member member = getMetadata().findMember(nodeId);
        return BackupException.fromFailure(failure)
                .withNodeName(
                        member == null ? Long.toString(nodeId) : member.info().address());
    }
}
